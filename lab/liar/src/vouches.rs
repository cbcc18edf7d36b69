//! Lies about parents: forged and repeated vouches, in true groups and invented ones.

use thistle_crypto::hash;
use thistle_money::Address;
use thistle_overlay::GroupId;
use thistle_protocol::{Message, Record, Reply, SpendState};

use crate::{Scene, Tactic};

impl Scene<'_> {
    /// Answers check `id` in `group`, in groups that never were, and in `group` again. Each would be
    /// enough if it counted.
    pub(crate) fn vouch_often(&mut self, id: u64, group: GroupId, parent: Address) {
        let (state, invented) =
            (self.false_state(parent), |number: u8| GroupId(hash("thistle/liar-group", &number)));
        for group in [group, invented(0), group, invented(1), group] {
            self.answer(Message::Reply { id, group, body: Reply::State(state.clone()) });
        }
    }

    /// A forger also vouches for the parents of each spend that it has been shown.
    fn false_state(&self, address: Address) -> SpendState {
        let wanted = self.offers.wanted_at(address).filter(|_| self.tactic == Tactic::ForgeSaved);
        let held = self.false_record(address, None);
        held.as_ref()
            .map(Record::state)
            .or(wanted.map(SpendState::Marked))
            .unwrap_or(SpendState::Absent)
    }
}
