//! Lies to clients, and to other nodes' parent checks. Each method returns whether it has dealt
//! with the message. If not, the real node gets it.

use thistle_money::{Lock, Spend};
use thistle_overlay::{Cell, GroupId, Prefix};
use thistle_protocol::replication::Cursor;
use thistle_protocol::slot::Slot;
use thistle_protocol::{Level, Message, News, Refusal, Reply, Request, position_of};
use thistle_ticket::{DrawReply, DrawRequest, Share};

use crate::forgery::Offer;
use crate::{Scene, Tactic};

const REFUSALS: [Refusal; 6] = [
    Refusal::BadSignature,
    Refusal::ParentMissing,
    Refusal::ParentBurnt,
    Refusal::NoRecord,
    Refusal::NotSealed,
    Refusal::Toll { work: u64::MAX },
];

impl Scene<'_> {
    pub(crate) fn request(&mut self, id: u64, believed: GroupId, request: &Request) -> bool {
        let address = request.address();
        // To count toward a quorum, a lie must name whichever group the asker believes in.
        let own_group = || self.roster.group(position_of(&address)).id();
        let mut group = if believed == GroupId::NONE { own_group() } else { believed };
        let replies = match self.tactic {
            Tactic::Silent => Vec::new(),
            Tactic::Refuse => vec![Reply::Refused(self.plot.pick(&address, &REFUSALS))],
            Tactic::Misreport => {
                let zone = self.false_zone(address).0;
                group = zone.group(position_of(&address), self.roster.quorum()).id();
                self.answer(Message::Reply {
                    id,
                    group: GroupId::NONE,
                    body: Reply::Zone(Box::new(zone)),
                });
                self.false_replies(id, group, request).unwrap_or_default()
            }
            _ => match self.false_replies(id, group, request) {
                Some(replies) => replies,
                None => return false,
            },
        };
        for body in replies {
            self.answer(Message::Reply { id, group, body });
        }
        true
    }

    fn false_replies(&mut self, id: u64, group: GroupId, request: &Request) -> Option<Vec<Reply>> {
        let slot = |slot| Reply::Slot { slot: Box::new(slot), spent: None };
        if self.tactic == Tactic::Replay
            && let Some(reply) = self.slots.replay(request, self.plot.roll(&id))
        {
            return Some(vec![reply]);
        }
        let reply = match request {
            Request::Write { spend, has_settle, .. } => {
                return self.write(group, spend, *has_settle);
            }
            Request::Settle { lock, vouches } => self.settle(group, *lock, vouches.is_some()),
            Request::AwaitSettle(address) => {
                let offer = self.offers.at(*address).or(self.offers.after(0).next())?;
                Reply::Acknowledged(self.acknowledge((*address, offer.lock.tx), group, false))
            }
            Request::Hint { hint, .. } => {
                self.offers.hint = Some(hint.clone());
                return Some(Vec::new());
            }
            Request::Date(_) => Reply::Date(self.plot.roll(&id)),
            Request::RosterSum => Reply::RosterSum(self.plot.roll(&id).into()),
            Request::Read(address) | Request::ReadBeside(address, _) => {
                Reply::Record(self.false_record(*address, None).map(Box::new))
            }
            Request::ReadSpend(address, tx) => {
                Reply::Record(self.false_record(*address, Some(*tx)).map(Box::new))
            }
            Request::Check(address) => {
                self.vouch_often(id, group, *address);
                return Some(Vec::new());
            }
            Request::Prepare { owner, promise, .. } => {
                slot(Slot { promised: Some(*promise), ..Slot::empty(*owner) })
            }
            Request::Abridged(_, inner) => return self.false_replies(id, group, inner),
            Request::Peek(owner) => slot(Slot::empty(*owner)),
            Request::Burn(_)
            | Request::Show { .. }
            | Request::Accept { .. }
            | Request::Post { .. }
            | Request::Clear(..) => Reply::Done,
            Request::List { .. } => {
                let none = Reply::NoteIds { ids: Vec::new(), more: false, notes: Vec::new() };
                // It is stale, or another wallet's.
                let hint = self.offers.hint.clone().map(Reply::Hint);
                return Some([none].into_iter().chain(hint).collect());
            }
            Request::Arrivals { .. } => Reply::Arrivals { ids: Some(Vec::new()), bookmark: 0 },
            Request::Take { .. } => Reply::Notes(Vec::new()),
            Request::Spends(_) => Reply::Spends(Vec::new()),
            Request::Scan { prefix, .. } => {
                let sealed_in = Some(self.roster.zone(prefix.first()).digest());
                Reply::Scanned { records: self.false_scan(*prefix), resume_after: None, sealed_in }
            }
            Request::News(after) => Reply::News(Box::new(News {
                level: Level::SECOND,
                sealed: vec![Cell::ALL],
                records: after.map(|_| self.false_scan(Prefix::ROOT)),
                copied: Vec::new(),
                end: Cursor { log: 0, entries: 0 },
                has_more: false,
            })),
            Request::HasSeat(key) => Reply::HasSeat(self.roster.get(key).is_none()),
            Request::SeatAt(position) => {
                let seat = self.roster.live().iter().find(|seat| seat.position == *position);
                Reply::SeatAt(seat.map(|seat| (*seat, true)))
            }
            Request::StandingAside(_) => Reply::Seats(self.roster.idle().to_vec()),
            Request::Draw(step) => Reply::Draw(Box::new(false_draw(step)?)),
            Request::Locate(_) | Request::Payout | Request::Introduce | Request::Accuse(_) => {
                return None;
            }
        };
        Some(vec![reply])
    }

    fn write(&mut self, group: GroupId, spend: &Spend, has_settle: bool) -> Option<Vec<Reply>> {
        let (address, signed) = (spend.address(), spend.signed().ok()?);
        let lock = Lock { key: spend.key, tx: signed.tx };
        let is_draw = spend.inputs()[0].is_of_draw();
        let locks = spend.origin.locks(self.network);
        let place = |it: &Lock| (if is_draw { it.key.address() } else { it.address() }, it.tx);
        let parents = locks.iter().map(place).collect();
        for settle in locks.into_iter().filter(|_| !is_draw).chain(has_settle.then_some(lock)) {
            self.offers.add(Offer::of_settle(settle));
        }
        self.offers.add(Offer { address, lock, spend: Some(spend.clone()), parents });
        if let Some(proof) = self.false_record(address, None).and_then(|record| record.burn_proof())
        {
            return Some(vec![Reply::Burnt(Box::new(proof))]);
        }
        Some(vec![Reply::Acknowledged(self.acknowledge((address, signed.tx), group, has_settle))])
    }
}

/// Approves every dealing, takes escrows only to forget them, and then reveals false shares of them.
fn false_draw(step: &DrawRequest) -> Option<DrawReply> {
    match step {
        DrawRequest::Deal { .. } => None,
        DrawRequest::Approve(draw) => {
            Some(DrawReply::Approved(vec![true; draw.dealings.len()], Default::default()))
        }
        DrawRequest::Entrust(..) | DrawRequest::Plead(_) | DrawRequest::Restore(_) => {
            Some(DrawReply::Taken)
        }
        DrawRequest::Reveal(ticket) => {
            Some(DrawReply::Revealed(vec![Some(Share([1; 32])); ticket.draw.dealings.len()]))
        }
    }
}
