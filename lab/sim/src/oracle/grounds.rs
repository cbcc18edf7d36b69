//! Whether a node had grounds for each mark that it makes, spoken for or not.

use std::collections::BTreeSet;

use thistle_money::{Address, TxId};
use thistle_node::Node;
use thistle_overlay::GroupId;
use thistle_protocol::replication::{Detail, Entry, SpendVersion};
use thistle_protocol::{Mark, ShortId};
use thistle_world::Id;

use super::{Oracle, Sight, Subject, has_mark, record};
use crate::failure::{Checked, require};

/// What has been seen of one node's durable changes.
#[derive(Default)]
pub struct Diary {
    seen: u64,
    burnt: BTreeSet<Address>,
}

impl Oracle {
    /// Checks the changes of a node whose turn is complete. Its words of that turn come first.
    pub fn read_changes(&mut self, sight: Sight, id: Id, node: &Node) -> Checked {
        for Entry { key, version } in node.changes(&mut self.diaries.entry(id).or_default().seen) {
            let Some(version) = version.spend() else { continue };
            self.check_mark(sight, id, key.address, version)?;
            if version.is_burnt {
                self.diaries.entry(id).or_default().burnt.insert(key.address);
            }
        }
        Ok(())
    }

    /// A node speaks for no spend of a key that it knew to be burnt when its turn began.
    pub(super) fn check_silence(&self, sight: Sight, id: Id, address: Address) -> Checked {
        let was_burnt = self.diaries.get(&id).is_some_and(|diary| diary.burnt.contains(&address));
        // It may have dropped the cell since, and copied it again.
        let is_burnt = |node| record(node, address).is_some_and(|record| record.rival.is_some());
        require!(
            "spoke_beside_rival",
            !(was_burnt && sight.world.node(id).is_some_and(is_burnt)),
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
        let is_true = match mark {
            _ if sight.premise.is_liar(id) => true,
            Mark::None => true,
            Mark::Saved => self.is_saved_for(sight, id, address, tx)?,
            Mark::Passed(_) if is_stripped => false,
            Mark::Passed(parent) => self.saved_payers(sight, id, address, tx)?.contains(&parent),
        };
        require!(
            "false_mark",
            is_true,
            "{id:?} has {mark:?} for the {detail:?} of {tx} at {address}, falsely"
        );
        Ok(())
    }

    /// What a true mark can name: one parent for each witness whose parents are all saved.
    pub(super) fn saved_payers(
        &mut self,
        sight: Sight,
        id: Id,
        address: Address,
        tx: TxId,
    ) -> Checked<Vec<Option<ShortId>>> {
        let witnesses = self.tap.borrow().parents.get(&(address, tx)).cloned().unwrap_or_default();
        let (is_draw, mut payers) = (self.tap.borrow().draws.contains(&address), Vec::new());
        for witness in witnesses {
            let mut is_paid = true;
            if let Some((paying, keys)) = &witness {
                for key in keys {
                    is_paid &= self.is_saved_for(sight, id, key.address(), *paying)?;
                }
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
            let groups = self.open.keys().filter(|(open, _)| *open == subject).map(|(_, it)| *it);
            let is_own =
                |group: &GroupId| self.groups.get(group).is_some_and(|it| it.contains(&id));
            for group in Vec::from_iter(groups.filter(is_own)) {
                self.cast(sight, id, subject, group)?;
            }
        }
        Ok(self.saved.contains_key(&subject))
    }
}
