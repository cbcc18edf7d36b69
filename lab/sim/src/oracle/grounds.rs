//! Whether a node had grounds for each mark that it makes, spoken for or not.

use std::collections::BTreeSet;

use thistle_money::{Address, Lock, TxId};
use thistle_node::Node;
use thistle_overlay::{Group, Mandate};
use thistle_protocol::replication::{Detail, Entry, SpendVersion};
use thistle_protocol::{Mark, ShortId, position_of};
use thistle_world::Id;

use super::{Oracle, Sight, Subject, has_mark, members, record};
use crate::failure::{Checked, require};

/// What has been seen of one node's durable changes.
#[derive(Default)]
pub struct Diary {
    seen: u64,
    burnt: BTreeSet<Address>,
    marked: BTreeSet<(Address, TxId)>,
}

pub fn is_burnt(node: &Node, address: Address) -> bool {
    record(node, address).is_some_and(|record| record.rival.is_some())
}

impl Oracle {
    /// The node has started on another disk, and knows of the burns on that one.
    pub fn change_disk(&mut self, id: Id, node: &Node) {
        let tap = self.tap.borrow();
        let offered = tap.parents.keys().map(|(address, _)| *address);
        let diary = self.diaries.entry(id).or_default();
        diary.burnt = offered.filter(|address| is_burnt(node, *address)).collect();
        diary.seen = 0;
    }

    /// Checks the changes of a node whose turn is complete. Its words of that turn come first.
    pub fn read_changes(&mut self, sight: Sight, id: Id, node: &Node) -> Checked {
        let diary = self.diaries.entry(id).or_default();
        let before = diary.seen;
        let changes = node.changes(&mut diary.seen);
        if diary.seen != before {
            // It may have dropped a cell, and be copying it again.
            diary.burnt.retain(|address| is_burnt(node, *address));
        }
        for Entry { key, version } in changes {
            let Some(version) = version.spend() else { continue };
            self.check_mark(sight, id, key.address, version)?;
            if !sight.premise.is_liar(id) && !sight.mounts.is_away(id) {
                self.halves.note_record(id, key.address, version);
            }
            let diary = self.diaries.entry(id).or_default();
            diary.burnt.extend(version.is_burnt.then_some(key.address));
            diary.marked.extend(version.is_marked().then_some((key.address, version.tx)));
        }
        Ok(())
    }

    /// A node speaks for no spend of a key that it knew to be burnt when its turn began.
    pub(super) fn check_silence(&self, sight: Sight, id: Id, address: Address) -> Checked {
        let was_burnt = self.diaries.get(&id).is_some_and(|diary| diary.burnt.contains(&address));
        require!(
            "spoke_beside_rival",
            !(was_burnt && sight.world.node(id).is_some_and(|node| is_burnt(node, address))),
            "{id:?} spoke for a spend at {address}, which it knows to be burnt"
        );
        Ok(())
    }

    pub(super) fn check_mark(
        &mut self,
        sight: Sight,
        id: Id,
        address: Address,
        SpendVersion { tx, mark, detail, .. }: SpendVersion,
    ) -> Checked {
        let is_stripped =
            detail == Detail::Signature && self.tap.borrow().leads.contains(&(address, tx));
        let is_first = self.diaries.get(&id).is_none_or(|it| !it.marked.contains(&(address, tx)));
        let pardon = self.tap.borrow().pardons.get(&(address, tx)).copied();
        let is_true = match mark {
            _ if sight.premise.is_liar(id) => true,
            Mark::None => true,
            Mark::Saved if pardon.is_some_and(|(at, pardon)| self.saved_at(at) == Some(pardon)) => {
                self.saved_at(address).is_none_or(|saved| saved == tx)
            }
            // The mark that is in question must not count as its holder's word for itself.
            Mark::Saved if is_first => self.saved_at(address) == Some(tx),
            Mark::Saved => self.is_saved_for(sight, id, address, tx)?,
            Mark::Passed(_) | Mark::AfterSettles(_) if is_stripped => false,
            Mark::AfterSettles(parent) => {
                self.saved_payers(sight, id, address, tx)?.contains(&Some(parent))
            }
            // The mark of earlier releases says less than that, so the same words back it.
            Mark::Passed(parent) => self.saved_payers(sight, id, address, tx)?.contains(&parent),
        };
        require!(
            "false_mark",
            is_true,
            "{id:?} has {mark:?} for the {detail:?} of {tx} at {address}, falsely"
        );
        Ok(())
    }

    /// What a true mark can name: one parent for each witness whose parents are all saved. A settle
    /// names none, and needs its vouches.
    pub(super) fn saved_payers(
        &mut self,
        sight: Sight,
        id: Id,
        address: Address,
        tx: TxId,
    ) -> Checked<Vec<Option<ShortId>>> {
        let settle = self.tap.borrow().settles.get(&address).copied();
        if let Some(lock) = settle {
            let is_vouched = lock.tx == tx && self.is_vouched(sight, lock.key.address(), tx)?;
            return Ok(Vec::from_iter(is_vouched.then_some(None)));
        }
        let witnesses = self.tap.borrow().parents.get(&(address, tx)).cloned().unwrap_or_default();
        let (is_draw, mut payers) = (self.tap.borrow().draws.contains(&address), Vec::new());
        for witness in witnesses {
            let mut is_paid = true;
            for lock in witness.iter().flat_map(Lock::all) {
                let parent = if is_draw { lock.key.address() } else { lock.address() };
                is_paid &= self.is_saved_for(sight, id, parent, lock.tx)?;
            }
            let named = witness.filter(|_| !is_draw).map(|(paying, _)| ShortId::of(paying));
            payers.extend(is_paid.then_some(named));
        }
        Ok(payers)
    }

    /// Whether the spend is saved, given that `id` may have asked itself, which no wire shows.
    fn is_saved_for(&mut self, sight: Sight, id: Id, address: Address, tx: TxId) -> Checked<bool> {
        let subject = Subject::Spend(address, tx);
        if !self.saved.contains_key(&subject)
            && sight.world.node(id).is_none_or(|node| has_mark(node, address, tx))
        {
            let stems = self.open.keys().filter(|(open, _)| *open == subject);
            let groups = stems.filter_map(|(_, stem)| self.groups.get(stem));
            let own = groups.filter(|group| members(sight.world, group).contains(&id));
            // It may have got its mark after an older group was gone, so the present one comes first.
            let present =
                sight.world.node(id).map(|it| it.roster().group(position_of(&address)).id());
            let mut own = Vec::from_iter(own.map(Group::id));
            own.sort_by_key(|group| Some(*group) != present);
            let mandate = sight.world.node(id).and_then(|it| it.mandate(position_of(&address)));
            for group in own {
                let name = mandate.as_ref().map(Mandate::name).filter(|it| it.is_name_of(group));
                self.cast(sight, id, subject, name.unwrap_or(group))?;
            }
        }
        Ok(self.saved.contains_key(&subject))
    }
}
