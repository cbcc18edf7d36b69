//! Says what this node knows of the past of spends, for the [rulings](super::rulings) of its neighbours.

use thistle_crypto::Hash;
use thistle_money::Address;
use thistle_overlay::Stage;
use thistle_protocol::replication::Recollection;
use thistle_protocol::{ShortId, position_of};

use crate::Result;
use crate::records::SpendName;
use crate::shared::Shared;

/// The most spends in one question.
pub(super) const MAX_ASKED: usize = 128;
/// What answering for one spend costs, in listed entries.
pub(super) const COST: usize = 16;
/// Words prove nothing, so a liar can name any number of speakers. Only the nearest can have been members.
const MAX_SPEAKERS: usize = 48;

/// The first incarnation of this disk, and what it knows of each spend for which it has the asker's view.
pub(super) fn recall(
    shared: &Shared,
    asked: &[(Address, ShortId, Hash)],
) -> Result<(Option<Stage>, Vec<Option<Recollection>>)> {
    let recall = |&(address, tx, view): &(Address, ShortId, Hash)| {
        let has_view = shared.roster().view(position_of(&address)).digest() == view;
        has_view.then(|| recall_one(shared, (address, tx))).transpose()
    };
    let since = shared.handover.as_ref().and_then(|handover| handover.since());
    Ok((since, asked.iter().map(recall).collect::<Result<_>>()?))
}

fn recall_one(shared: &Shared, spend: SpendName) -> Result<Recollection> {
    let (is_marked, position) = (shared.records.has_mark(&spend)?, position_of(&spend.0));
    let unsaved_before = match shared.records.case(spend)? {
        _ if is_marked => None,
        Some(case) => case.unsaved_before,
        None => shared.last_sealed_view(&spend.0),
    };
    let mut speakers = shared.records.speakers(&spend)?;
    speakers.sort_by_cached_key(|key| {
        shared.roster().get(key).map_or(u64::MAX, |seat| seat.position.distance(position))
    });
    speakers.truncate(MAX_SPEAKERS);
    Ok(Recollection { is_marked, unsaved_before, speakers })
}
