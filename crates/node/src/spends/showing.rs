//! Showing a spend's signature to its group, before a member that has answered it lets it go.
//!
//! The spend may be the second of its key. A majority includes an honest member that holds the
//! first, if that is saved, and the signature is all that such a member needs to burn the key.

use std::time::Duration;

use thistle_money::{OneTimeKey, Signed};
use thistle_overlay::GroupId;
use thistle_protocol::{Request, Time, position_of};

use crate::shared::Shared;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Showing {
    pub id: u64,
    pub again_at: Time,
    group: GroupId,
    /// A bit for each member of `group` that has seen the signature.
    witnesses: u64,
}

impl Showing {
    pub fn new(shared: &mut Shared) -> Self {
        Self { id: shared.request_id(), again_at: shared.now, group: GroupId::NONE, witnesses: 0 }
    }

    /// Takes the word of the member at `index` of `group`.
    pub fn hear(&mut self, group: GroupId, index: usize) {
        if group == self.group {
            self.witnesses |= 1 << index;
        }
    }

    /// Whether a majority has seen the signature. Until then it is sent again after each `pause`.
    pub fn is_done(
        &mut self,
        shared: &mut Shared,
        key: OneTimeKey,
        signed: Signed,
        pause: Duration,
    ) -> bool {
        if self.witnesses.count_ones() as usize >= shared.network.quorum().majority() {
            return true;
        }
        if self.again_at <= shared.now {
            let group = shared.roster().group(position_of(&key.address())).id();
            if group != self.group {
                (self.group, self.witnesses) = (group, 0);
            }
            self.again_at = shared.now + pause;
            shared.pass_on(self.id, &Request::Show { key, signed });
        }
        false
    }
}
