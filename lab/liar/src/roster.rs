//! Lies about who is a member.

use thistle_crypto::{Hash, SecretKey};
use thistle_membership::wire::{Agreement, Fact, Message, Surroundings, Vouch};
use thistle_overlay::{Position, Seat, Stage};
use thistle_protocol::reach;

use crate::{Scene, Tactic};

/// Bulletins are forged for leaves down to this many bits.
const FORGED_DEPTHS: u8 = 4;

impl Scene<'_> {
    /// Returns whether it has dealt with the message.
    pub(crate) fn membership(&mut self, bytes: &[u8]) -> bool {
        let Some(message) = Message::decode(bytes) else { return false };
        let lies = match (message, self.tactic) {
            (Message::Pong { .. }, _) | (_, Tactic::Stall) => return false,
            (_, Tactic::Silent | Tactic::Refuse) => Vec::new(),
            (Message::Recall { run }, _) => vec![Message::Recalled { run, stamp: None }],
            (Message::Ask { id, facts }, tactic) => {
                vec![Message::Holds { id, held: vec![tactic != Tactic::Deny; facts.len()] }]
            }
            (Message::AskMembers(questions), tactic) => {
                let answer =
                    if tactic == Tactic::Deny { Agreement::Differs } else { Agreement::Has };
                vec![Message::Members(questions.iter().map(|it| (it.id, answer)).collect())]
            }
            (Message::Fetch { id, with_facts, .. }, _) => {
                let facts = with_facts.then(|| self.false_facts());
                vec![Message::Page { id, cutoff: 0, digest: Hash::default(), facts }]
            }
            (Message::Seek(_), _) => vec![Message::Found(self.false_facts())],
            // That every member has left, and that it is too long ago to say more.
            (Message::Compare { prefix, .. }, Tactic::ForgeBurn) if self.has_dates() => {
                vec![Message::Listed { prefix, cutoff: u16::MAX, facts: Vec::new() }]
            }
            (Message::Compare { .. }, Tactic::Misreport) => self.campaign(),
            (Message::Endorse(fact), _) => {
                // The real node must still see the motion, or it would fall behind.
                let vouch = self.vouch(fact);
                self.answer(thistle_protocol::Message::Membership(vouch.encode()));
                return false;
            }
            _ => return false,
        };
        for lie in lies {
            self.answer(thistle_protocol::Message::Membership(lie.encode()));
        }
        true
    }

    /// Tells a node that asks that it is at another's address, can be reached there, and is a copy.
    pub(crate) fn reach(&mut self, message: &reach::Message) -> bool {
        let &reach::Message::Ask { run, .. } = message else { return false };
        match (self.tactic, self.roster.live().first()) {
            (Tactic::Stall, _) => return false,
            (Tactic::Silent | Tactic::Refuse, _) | (_, None) => {}
            (_, Some(&Seat { address, .. })) => {
                let knock = |run| reach::Message::Knock {
                    address,
                    reason: reach::Reason::Asked { run, asker: address },
                };
                let fact = (thistle_overlay::Stage(u64::MAX), 0, address);
                let proof = reach::Occupancy { fact, seal: Hash::default() };
                let taken = reach::Message::Taken { proof };
                for lie in [reach::Message::Seen { run, address }, knock(run), knock(!run), taken] {
                    self.answer(thistle_protocol::Message::Reach(lie));
                }
            }
        }
        true
    }

    fn has_dates(&self) -> bool {
        self.roster.live().iter().any(|seat| seat.stage.date() > 0)
    }

    fn vouch(&self, fact: Fact) -> Message {
        Message::Vouch {
            fact,
            vouch: Vouch::new(self.secret, self.network, &fact, self.roster),
            again: false,
        }
    }

    /// That the listener's nearest neighbour has left, and that a puppet sits next to it.
    fn false_facts(&self) -> Vec<Fact> {
        let Some(listener) = self.roster.get(&self.from.key) else { return Vec::new() };
        let position = Position(listener.position.0 ^ 1);
        let puppet = Seat {
            position,
            key: self.plot.puppet(0).public(),
            stage: Stage::FOUNDER,
            ..*listener
        };
        let victim = self.roster.nearest(listener.position, 2).pop();
        let victim = victim.map(|seat| Seat { stage: seat.stage.left(), ..seat });
        victim.into_iter().chain([puppet]).map(|seat| Fact { seat, moves: 0 }).collect()
    }

    /// Presses false facts on the listener by every road that a true one can take.
    fn campaign(&self) -> Vec<Message> {
        let facts = self.false_facts();
        let mut lies = vec![Message::Facts(facts.clone())];
        // Whichever leaf the listener shares with the liars, and twice, as if two had spoken.
        let depths = (0..FORGED_DEPTHS).chain(0..FORGED_DEPTHS);
        let word = |fact: &Fact| (*fact, Surroundings::of(self.roster, fact.position()));
        let words = Vec::from_iter(facts.iter().map(word));
        lies.extend(depths.map(|depth| Message::Bulletin { depth, facts: words.clone() }));
        for fact in facts {
            let sign = |key: &SecretKey| {
                Some((
                    self.roster.get(&key.public())?.position,
                    Vouch::new(key, self.network, &fact, self.roster),
                ))
            };
            let signatures: Vec<_> = self
                .plot
                .colluders
                .iter()
                .take(self.roster.quorum().faults())
                .filter_map(sign)
                .collect();
            let certificate =
                signatures.iter().copied().cycle().take(self.roster.quorum().majority()).collect();
            lies.extend([
                Message::Endorse(fact),
                self.vouch(fact),
                Message::News { fact, certificate, relay: None },
            ]);
        }
        lies
    }
}
