//! Which settles a majority has vouched for. Only those may be marked.

use std::collections::BTreeMap;

use thistle_crypto::PublicKey;
use thistle_money::{Address, Lock, TxId};
use thistle_node::Node;
use thistle_overlay::GroupId;
use thistle_protocol::{Acknowledgement, Statement, position_of};
use thistle_store::Store;
use thistle_world::Id;

use super::grounds::is_burnt;
use super::names::{Speakers, have_majority, stem};
use super::{Oracle, Sight, Subject};
use crate::failure::{Checked, require};

/// What has become of the settle of one spend.
#[derive(Default)]
pub struct Backing {
    vouchers: BTreeMap<GroupId, Speakers>,
    is_vouched: bool,
    /// A read could have called its parent burnt before anyone sent it.
    is_late: bool,
}

impl Oracle {
    /// Whether all the settles of `tx` are saved.
    pub fn is_final(&self, tx: TxId) -> bool {
        let is_saved = |lock: &Lock| self.saved.contains_key(&Subject::Spend(lock.address(), tx));
        self.tap.borrow().locks.get(&tx).is_some_and(|locks| locks.iter().all(is_saved))
    }

    pub fn is_settle(&self, address: Address) -> bool {
        self.tap.borrow().settles.contains_key(&address)
    }

    pub fn late_settles(&self) -> u64 {
        self.backings.values().filter(|backing| backing.is_late).count() as u64
    }

    /// What `signer` has sent to anyone.
    pub fn overheard(
        &self,
        statement: Statement,
        is_vouch: bool,
        signer: PublicKey,
    ) -> Option<Acknowledgement> {
        self.tap.borrow().signed.get(&(statement, is_vouch, signer)).cloned()
    }

    pub(super) fn note_first_sending(&mut self, sight: Sight, lock: Lock) {
        let (world, parent) = (sight.world, lock.key.address());
        // A settle's answers show a burn over a bridge too.
        let shows_burn = |(id, node): (Id, &Node)| {
            let mandate = node.mandate(position_of(&parent))?;
            (!world.disk(id).is_dirty() && is_burnt(node, parent)).then_some((id, mandate))
        };
        let shown = Vec::from_iter(world.honest_nodes().filter_map(shows_burn));
        let speakers = Speakers::from_iter(shown.iter().map(|(id, it)| (*id, it.name())));
        self.backings.entry((parent, lock.tx)).or_default().is_late =
            shown.iter().any(|(_, it)| have_majority(sight, it.group(), &speakers));
    }

    pub(super) fn hear_vouch(
        &mut self,
        sight: Sight,
        id: Id,
        Statement { address, tx, group }: Statement,
        is_asked: bool,
    ) -> Checked {
        require!(
            "unasked_vouch",
            is_asked,
            "{id:?} vouched for {tx} at {address}, and was sent no settle"
        );
        self.learn_group(sight, id, address, group)?;
        // A second copy speaks for the seat of the first.
        let id = sight.world.id_of(&sight.world.peer(id).key).unwrap_or(id);
        self.backings
            .entry((address, tx))
            .or_default()
            .vouchers
            .entry(stem(group))
            .or_default()
            .insert((id, group));
        self.is_vouched(sight, address, tx).map(drop)
    }

    /// Whether the liars could complete the vouches for the settle of `tx` at `parent`. Each vouch is also a
    /// word for that spend, so `double_spend` sees to it that only one settle of a key gets so far.
    pub(super) fn is_vouched(&mut self, sight: Sight, parent: Address, tx: TxId) -> Checked<bool> {
        let Some(backing) = self.backings.get_mut(&(parent, tx)) else { return Ok(false) };
        backing.is_vouched |= backing.vouchers.iter().any(|(group, vouchers)| {
            self.groups.get(group).is_some_and(|group| have_majority(sight, group, vouchers))
        });
        require!(
            "late_settle",
            !(backing.is_vouched && backing.is_late),
            "the settle of {tx} has its vouches, and was first sent after {parent} read as burnt"
        );
        Ok(backing.is_vouched)
    }
}
