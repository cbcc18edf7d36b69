//! Gathers what single members tell of a record, until a majority of its group has told the same.

use std::collections::{BTreeMap, HashMap};

use thistle_money::{OneTimeKey, TxId};
use thistle_overlay::{Peer, Roster};
use thistle_protocol::{Mark, Scanned, position_of};

use crate::listing::Reports;

/// Of the records that fewer than `f+1` members tell of, so many of each member's are read in a round.
/// Liars can make those up, and a saved one comes to be marked by every honest member.
const LONE_READS: usize = 16;

struct Sighting {
    round: u64,
    /// `None` once a majority has agreed.
    reports: Option<Reports>,
}

/// By key, by the transaction if it is a settle, and by whether the key is burnt.
#[derive(Default)]
pub(crate) struct Sightings(HashMap<(OneTimeKey, Option<TxId>, bool), Sighting>);

impl Sightings {
    /// Gives the reports of the record's group, if this one completes a majority.
    pub fn add(
        &mut self,
        roster: &Roster,
        round: u64,
        from: Peer,
        record: Scanned,
    ) -> Option<Reports> {
        let name = (record.key, record.settles, record.is_burnt);
        let sighting = self.0.entry(name).or_insert(Sighting { round, reports: Some(Vec::new()) });
        let (reports, digest) = (sighting.reports.as_mut()?, record.digest);
        reports.retain(|(peer, _)| peer.key != from.key);
        reports.push((from, record));
        let is_agreed = |reports: &Reports| {
            let alike =
                reports.iter().filter(|(_, it)| it.mark != Mark::None && it.digest == digest);
            alike.count() >= roster.quorum().majority()
        };
        let agreed = is_agreed(reports).then(|| of_group(roster, reports)).filter(is_agreed)?;
        sighting.reports = None;
        Some(agreed)
    }

    /// Forgets the records that were first told of before `round`, and gives those that have no majority.
    pub fn expire(&mut self, round: u64) -> Vec<Reports> {
        let expired = self.0.extract_if(|_, sighting| sighting.round < round);
        let open = BTreeMap::from_iter(expired.filter_map(|(name, it)| Some((name, it.reports?))));
        open.into_values().collect()
    }
}

/// Those of `open` that deserve a read of their own.
pub(crate) fn worth_reading(roster: &Roster, mut open: Vec<Reports>) -> Vec<Reports> {
    let mut reads = HashMap::<_, usize>::new();
    open.retain(|reports| {
        of_group(roster, reports).len() >= roster.quorum().witnesses()
            || reports.iter().any(|(peer, _)| {
                let count = reads.entry(peer.key).or_default();
                *count += 1;
                *count <= LONE_READS
            })
    });
    open
}

/// Words from different groups never add up, since each may have its own liars.
fn of_group(roster: &Roster, reports: &Reports) -> Reports {
    let group = roster.nearest(position_of(&reports[0].1.address()), roster.quorum().size());
    let is_member = |peer: &Peer| group.iter().any(|seat| seat.key == peer.key);
    reports.iter().filter(|(peer, _)| is_member(peer)).cloned().collect()
}
