//! False records and groups.

use std::collections::VecDeque;

use thistle_crypto::{SecretKey, hash};
use thistle_money::{Address, Compact, Hint, Lock, Signed, Spend, TxId};
use thistle_overlay::{Position, Seat, Stage, Zone};
use thistle_protocol::{Held, Mark, Record, ShortId, position_of};

use crate::{Scene, Tactic};

/// How many offered spends a liar remembers.
const MAX_OFFERS: usize = 256;

/// A spend or a settle that some client tried to write, or to rest a spend on. It was never checked.
pub struct Offer {
    pub address: Address,
    /// The key and its transaction.
    pub lock: Lock,
    /// `None` for a settle.
    pub spend: Option<Spend>,
    /// Where its parents lie, and the transaction that it needs there.
    pub parents: Vec<(Address, TxId)>,
}

impl Offer {
    pub fn of_settle(lock: Lock) -> Self {
        Self { address: lock.address(), lock, spend: None, parents: Vec::new() }
    }

    fn signed(&self) -> Option<Signed> {
        self.spend.as_ref().map(|spend| Signed { tx: self.lock.tx, signature: spend.signature })
    }
}

/// The latest offers. They are the log that a forger shows to its neighbours.
#[derive(Default)]
pub struct Offers {
    latest: VecDeque<Offer>,
    pub count: u64,
    /// The last hint, for any inbox.
    pub hint: Option<Box<Hint>>,
}

impl Offers {
    pub fn add(&mut self, offer: Offer) {
        if self.at(offer.address).is_some_and(|known| known.lock == offer.lock) {
            return;
        }
        if self.latest.len() == MAX_OFFERS {
            self.latest.pop_front();
        }
        self.latest.push_back(offer);
        self.count += 1;
    }

    /// The last one made at `address`.
    pub fn at(&self, address: Address) -> Option<&Offer> {
        self.all_at(address).next()
    }

    /// That of `tx`, or else the last one made at `address`.
    pub fn of(&self, address: Address, tx: Option<ShortId>) -> Option<&Offer> {
        let is_it = |offer: &&Offer| Some(ShortId::of(offer.lock.tx)) == tx;
        self.all_at(address).find(is_it).or(self.at(address))
    }

    /// The transaction that the last offered child of `parent` rests on.
    pub fn wanted_at(&self, parent: Address) -> Option<TxId> {
        let mut parents = self.latest.iter().rev().flat_map(|offer| &offer.parents);
        parents.find(|(address, _)| *address == parent).map(|(_, tx)| *tx)
    }

    fn all_at(&self, address: Address) -> impl Iterator<Item = &Offer> {
        self.latest.iter().rev().filter(move |offer| offer.address == address)
    }

    /// Those that came after the first `count`.
    pub fn after(&self, count: u64) -> impl Iterator<Item = &Offer> {
        self.latest.iter().rev().take(self.count.saturating_sub(count) as usize)
    }
}

impl Scene<'_> {
    /// What the tactic has the liar say that it holds at `address`. Asked for `tx`, it has that too.
    pub(crate) fn false_record(&self, address: Address, tx: Option<ShortId>) -> Option<Record> {
        let offer = self.offers.of(address, tx)?;
        let (Some(spend), Some(signed)) = (&offer.spend, &offer.signed()) else {
            return self.false_settle(offer.lock);
        };
        let (held, rival) = match self.tactic {
            Tactic::ForgeSaved => {
                // Stripped of its transaction, a spend still verifies.
                let stripped = Compact::Other { key: spend.key, signed: *signed };
                let forms = [spend.compact(), spend.compact(), stripped];
                let source = spend.origin.summary.as_ref();
                let source = source.filter(|_| !spend.inputs()[0].is_of_draw());
                let parent = source.map(|it| ShortId::of(it.id(self.network)));
                let fitting = parent.map_or(Mark::Passed(None), Mark::AfterSettles);
                let false_parent = Mark::AfterSettles(ShortId::of(signed.tx));
                // The last would excuse an audit from looking for the settles.
                let marks = [
                    fitting,
                    fitting,
                    Mark::Saved,
                    false_parent,
                    Mark::Passed(None),
                    Mark::Passed(parent),
                ];
                let held = Held::Bare(self.plot.pick(&address, &forms));
                // Any but the last offer lies aside, as a further mark of a burnt key does.
                let last = self.offers.at(address).and_then(Offer::signed);
                let rival = last.filter(|last| last.tx != signed.tx);
                (held.with_mark(self.plot.pick(&signed.tx, &marks)), rival)
            }
            Tactic::ForgeBurn => {
                (Held::Whole(Box::new(spend.clone())), Some(self.false_rival(signed)))
            }
            _ => return None,
        };
        Some(Record { tx: signed.tx, held, rival })
    }

    /// The same signature again, that signature on another id, or another key's on another id.
    pub(crate) fn false_rival(&self, signed: &Signed) -> Signed {
        let tx = TxId(hash("thistle/liar-rival", &signed.tx));
        let rivals =
            [*signed, Signed { tx, ..*signed }, Signed::new(self.network, tx, self.secret)];
        self.plot.pick(&signed.tx, &rivals)
    }

    /// A zone in which colluders and their puppets are closest to `address`, and all their keys.
    pub(crate) fn false_zone(&self, address: Address) -> (Zone, Vec<SecretKey>) {
        let (position, size) = (position_of(&address), self.roster.quorum().size());
        let mut keys = self.plot.colluders.clone();
        keys.truncate(size);
        keys.extend((keys.len()..size).map(|number| self.plot.puppet(number)));
        // Puppets live at the colluders' addresses: a liar sends nobody to a stranger.
        let homes = self.plot.colluders.iter().chain([self.secret]);
        let home = homes.filter_map(|key| self.roster.get(&key.public())).next();
        let home = home.map_or(self.from.address, |seat| seat.address);
        let seat = |(key, offset): (&SecretKey, u64)| {
            let address = self.roster.get(&key.public()).map_or(home, |seat| seat.address);
            Seat {
                position: Position(position.0 ^ offset),
                key: key.public(),
                stage: Stage::FOUNDER,
                address,
            }
        };
        let mut seats: Vec<Seat> = keys.iter().zip(1..).map(seat).collect();
        seats.sort_unstable();
        (Zone { prefix: self.roster.zone_prefix(position), seats }, keys)
    }
}
