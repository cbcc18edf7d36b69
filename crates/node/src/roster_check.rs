//! Whether this node's roster is known to be current.
//!
//! A certificate counts only if its signers are in the roster's present group. Former members' keys could forge
//! one for a node whose roster is old, and such a node would never notice, since it asks nobody. So it takes
//! certificates only for a while after `f+1` members of its own group have shown the same whole roster.
//!
//! Otherwise it must read each parent from a majority. A node that can do neither acknowledges no spend, although it is
//! sealed. So the check also shows monitors where the node is of use.

use std::collections::BTreeSet;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_handover::Handover;
use thistle_overlay::{Cell, Group, GroupId, Seat};
use thistle_protocol::pace::back_off;
use thistle_protocol::{Message, Request, Time};

use crate::shared::Shared;

const HOLDS_FOR: Duration = Duration::from_secs(300);
const RENEW_AFTER: Duration = Duration::from_secs(180);
/// Rosters differ while a fact spreads, so a check may take several tries.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
/// After more, a node whose check has lapsed asks the members of all its cells, to see which answer.
const USUAL_TRIES: u32 = 4;
const _: () = assert!(RENEW_AFTER.as_secs() + 4 * LONGEST_PAUSE.as_secs() < HOLDS_FOR.as_secs());

struct Round {
    id: u64,
    /// An answer counts from when it was asked for, since it may have lain in a paused node's socket.
    began: Time,
    agreeing: BTreeSet<PublicKey>,
    tries: u32,
}

#[derive(Default)]
pub(crate) struct RosterCheck {
    holds_until: Time,
    ask_at: Time,
    round: Option<Round>,
    asked_at: Time,
    /// Since the last check that passed.
    tries: u32,
    /// Those who have not answered the last try, and those of them who had not answered the one before.
    awaited: BTreeSet<PublicKey>,
    silent: BTreeSet<PublicKey>,
}

fn own_group(shared: &Shared) -> Option<Group> {
    shared.handover.as_ref()?;
    Some(shared.roster().group(shared.roster().get_resident(&shared.key)?.position))
}

fn sealed_cells(shared: &Shared) -> impl Iterator<Item = Cell> {
    shared.handover.iter().flat_map(Handover::sealed_cells)
}

impl RosterCheck {
    /// The cells in which it is sealed, and either takes certificates or gets answers from a majority.
    pub fn working_cells(&mut self, shared: &Shared) -> Vec<Cell> {
        if self.holds(shared.now) {
            return sealed_cells(shared).collect();
        }
        // A monitor asks again, and must soon see that a route is back.
        self.ask_at = self.ask_at.min(self.asked_at + FIRST_PAUSE);
        let is_heard = |cell: &Cell| {
            let silent = shared.roster().group(cell.first()).count(|key| self.silent.contains(key));
            silent <= shared.network.quorum().faults()
        };
        sealed_cells(shared).filter(is_heard).collect()
    }

    pub fn holds(&self, now: Time) -> bool {
        now < self.holds_until
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.ask_at <= now
    }

    #[inline(never)]
    pub fn ask(&mut self, shared: &mut Shared) {
        let now = shared.now;
        let Some(group) = own_group(shared) else { return };
        self.round.take_if(|round| now - round.began >= RENEW_AFTER);
        let round = self.round.get_or_insert_with(|| Round {
            id: shared.request_id(),
            began: now,
            agreeing: BTreeSet::new(),
            tries: 0,
        });
        self.ask_at = now + back_off(FIRST_PAUSE, round.tries, LONGEST_PAUSE);
        round.tries += 1;
        self.tries += 1;
        let unconvinced = group.members().iter().filter(|seat| !round.agreeing.contains(&seat.key));
        let (id, mut asked) = (round.id, Vec::from_iter(unconvinced.map(Seat::peer)));
        if !self.holds(now) && self.tries > USUAL_TRIES {
            let groups = sealed_cells(shared).map(|cell| shared.roster().group(cell.first()));
            groups.for_each(|group| asked.extend(group.members().iter().map(Seat::peer)));
            asked.sort_unstable_by_key(|peer| peer.key);
            asked.dedup();
        }
        asked.retain(|peer| peer.key != shared.key);
        self.silent = std::mem::replace(&mut self.awaited, asked.iter().map(|it| it.key).collect());
        self.asked_at = now;
        for peer in asked {
            shared.outbox.send_now(peer, Message::request(id, GroupId::NONE, Request::RosterSum));
        }
    }

    pub fn hear(&mut self, shared: &Shared, from: PublicKey, id: u64, sum: u128) {
        let Some(round) = self.round.as_mut().filter(|round| round.id == id) else { return };
        self.awaited.remove(&from);
        self.silent.remove(&from);
        let Some(group) = own_group(shared).filter(|group| group.contains(&from)) else { return };
        if sum == shared.membership.roster_sum() {
            round.agreeing.insert(from);
        }
        if group.count(|key| round.agreeing.contains(key)) >= shared.network.quorum().witnesses() {
            (self.holds_until, self.ask_at) = (round.began + HOLDS_FOR, round.began + RENEW_AFTER);
            (self.round, self.tries) = (None, 0);
            self.awaited.clear();
            self.silent.clear();
        }
    }
}
