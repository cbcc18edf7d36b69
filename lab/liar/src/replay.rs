//! Lies about slots that use only what the owner has really signed, or that look as if they did.

use std::collections::{BTreeMap, VecDeque};

use thistle_crypto::PublicKey;
use thistle_protocol::slot::{Promise, Proposal, Slot};
use thistle_protocol::{Reply, Request};

/// How many of a slot's last proposals are remembered.
const PROPOSALS: usize = 8;

/// What each slot was offered.
#[derive(Default)]
pub(crate) struct Slots {
    offered: BTreeMap<PublicKey, (Option<Promise>, VecDeque<Proposal>)>,
    /// The last proposal for any slot.
    stray: Option<Proposal>,
}

impl Slots {
    /// A false answer to a request for a slot, chosen by `roll`.
    pub fn replay(&mut self, request: &Request, roll: u64) -> Option<Reply> {
        let Request::Abridged(known, inner) = request else { return self.show(request, roll) };
        let mut whole = Request::clone(inner);
        if let Request::Accept { owner, proposal, .. } = &mut whole {
            let mut held = self.offered.get(owner).into_iter().flat_map(|(_, proposals)| proposals);
            let start = held.find_map(|it| known.within(&it.value));
            proposal.value = [start.unwrap_or_default(), &proposal.value].concat();
        }
        match self.show(&whole, roll)? {
            // The value that it shows may have another start.
            Reply::Slot { mut slot, .. } if roll >> 63 == 0 => {
                if let Some(Proposal { value, .. }) = &mut slot.accepted {
                    value.drain(..value.len().min(known.bytes.into()));
                }
                Some(Reply::Abridged { slot, is_cut: true, had_voted: roll >> 61 != 0 })
            }
            reply => Some(reply),
        }
    }

    fn show(&mut self, request: &Request, roll: u64) -> Option<Reply> {
        let (Request::Prepare { owner, .. } | Request::Accept { owner, .. } | Request::Peek(owner)) =
            request
        else {
            return None;
        };
        let (promise, proposals) = self.offered.entry(*owner).or_default();
        let [what, which, how, ..] = roll.to_le_bytes().map(usize::from);
        let mut promised = promise.filter(|_| how % 4 == 0);
        match request {
            Request::Prepare { promise: new, .. } => {
                (*promise, promised) = (Some(*new), Some(*new))
            }
            Request::Accept { proposal, .. } => {
                proposals.truncate(PROPOSALS - 1);
                proposals.push_front(Proposal::clone(proposal));
                self.stray = proposals.front().cloned();
                if how % 4 < 3 {
                    return Some(Reply::Done);
                }
            }
            _ => {}
        }
        let newest = proposals.front().cloned();
        let accepted = match what % 8 {
            0 => self.stray.clone(),
            // An old value, under a ballot that the owner never signed it for.
            1 => newest
                .zip(proposals.back())
                .map(|(it, old)| Proposal { value: old.value.clone(), ..it }),
            2..=4 => newest,
            _ => proposals.get(which % PROPOSALS).cloned(),
        };
        Some(Reply::Slot {
            slot: Box::new(Slot { owner: *owner, promised, accepted }),
            spent: None,
        })
    }
}
