//! Gathers what single members tell of a record, until a majority of its group has told the same.

use std::collections::{BTreeMap, HashSet};

use foldhash::HashMap;
use thistle_crypto::PublicKey;
use thistle_money::{OneTimeKey, TxId};
use thistle_overlay::{Peer, Roster};
use thistle_protocol::{Mark, Scanned, position_of};

use crate::listing::Reports;

/// Of the records that fewer than `f+1` members tell of, so many of each member's are read in a round.
/// Liars can make those up, and a saved one comes to be marked by every honest member.
const LONE_READS: usize = 16;

/// The reports that no majority has agreed with yet. Each takes up to 400 bytes.
pub(crate) const MAX_OPEN_REPORTS: usize = 400_000;

struct Sighting {
    round: u64,
    /// `None` once a majority has agreed.
    reports: Option<Reports>,
}

#[derive(Default)]
pub(crate) struct Sightings {
    /// By key, by the transaction if it is a settle, and by whether the key is burnt.
    all: HashMap<(OneTimeKey, Option<TxId>, bool), Sighting>,
    open_reports: usize,
}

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
        let sighting =
            self.all.entry(name).or_insert(Sighting { round, reports: Some(Vec::new()) });
        let (reports, digest) = (sighting.reports.as_mut()?, record.digest);
        let before = reports.len();
        reports.retain(|(peer, _)| peer.key != from.key);
        // A record that one liar makes up takes the room of one report.
        reports.reserve_exact(if reports.len() == 2 { 3 } else { 1 });
        reports.push((from, record));
        self.open_reports += reports.len() - before;
        let is_agreed = |reports: &Reports| {
            let alike =
                reports.iter().filter(|(_, it)| it.mark != Mark::None && it.digest == digest);
            alike.count() >= roster.quorum().majority()
        };
        let agreed = is_agreed(reports).then(|| of_group(roster, reports)).filter(is_agreed)?;
        self.open_reports -= reports.len();
        sighting.reports = None;
        Some(agreed)
    }

    /// Forgets the records that were first told of before `round`, and gives those that have no majority.
    pub fn expire(&mut self, round: u64) -> Vec<Reports> {
        let expired = self.all.extract_if(|_, sighting| sighting.round < round);
        let open = BTreeMap::from_iter(expired.filter_map(|(name, it)| Some((name, it.reports?))));
        self.open_reports -= open.values().map(Vec::len).sum::<usize>();
        open.into_values().collect()
    }

    /// If too many reports are open, forgets all those of the members who have the most, and names these.
    /// So liars who make records up push out only each other.
    pub fn make_room(&mut self) -> HashSet<PublicKey> {
        let (mut counts, mut forgotten) = (BTreeMap::<_, usize>::new(), HashSet::new());
        if self.open_reports <= MAX_OPEN_REPORTS {
            return forgotten;
        }
        let open = self.all.values().filter_map(|it| it.reports.as_ref()).flatten();
        open.for_each(|(peer, _)| *counts.entry(peer.key).or_default() += 1);
        let mut counts = Vec::from_iter(counts);
        counts.sort_by_key(|(_, count)| *count);
        while self.open_reports > MAX_OPEN_REPORTS / 2
            && let Some((member, count)) = counts.pop()
        {
            forgotten.insert(member);
            self.open_reports -= count;
        }
        self.all.retain(|_, sighting| {
            let Some(reports) = &mut sighting.reports else { return true };
            reports.retain(|(peer, _)| !forgotten.contains(&peer.key));
            !reports.is_empty()
        });
        forgotten
    }
}

/// Those of `open` that deserve a read of their own, and the rest.
pub(crate) fn worth_reading(roster: &Roster, open: Vec<Reports>) -> (Vec<Reports>, Vec<Reports>) {
    let mut reads = HashMap::<_, usize>::default();
    open.into_iter().partition(|reports| {
        of_group(roster, reports).len() >= roster.quorum().witnesses()
            || reports.iter().any(|(peer, _)| {
                let count = reads.entry(peer.key).or_default();
                *count += 1;
                *count <= LONE_READS
            })
    })
}

/// Words from different groups never add up, since each may have its own liars.
fn of_group(roster: &Roster, reports: &Reports) -> Reports {
    let group = roster.nearest(position_of(&reports[0].1.address()), roster.quorum().size());
    let is_member = |peer: &Peer| group.iter().any(|seat| seat.key == peer.key);
    reports.iter().filter(|(peer, _)| is_member(peer)).cloned().collect()
}

#[cfg(test)]
mod tests {
    use thistle_crypto::hash;
    use thistle_overlay::{Position, Quorum, Seat, Stage};

    use super::*;

    #[test]
    fn records_that_liars_make_up_take_bounded_room_and_push_out_no_true_one() {
        let seat = |number: u64| Seat {
            position: Position(number << 60),
            key: PublicKey(hash("member", &number).0),
            stage: Stage::FOUNDER,
            address: ([127, 0, 0, 1], 1).into(),
        };
        let record = |number: usize| {
            let key = OneTimeKey(PublicKey(hash("key", &number).0));
            Scanned { key, settles: None, mark: Mark::Saved, is_burnt: false, digest: None }
        };
        let (roster, mut sightings) =
            (Roster::new(Quorum::default(), (0..7).map(seat)), Sightings::default());
        (0..4).for_each(|it| {
            assert!(sightings.add(&roster, 1, seat(it).peer(), record(0)).is_none())
        });
        let mut forgotten = HashSet::new();
        for number in 1..=3 * MAX_OPEN_REPORTS {
            sightings.add(&roster, 1, seat(5 + number as u64 % 2).peer(), record(number));
            forgotten.extend(sightings.make_room());
            assert!(sightings.all.len() <= MAX_OPEN_REPORTS);
        }
        assert_eq!(forgotten, [seat(5).key, seat(6).key].into());
        assert_eq!(sightings.add(&roster, 1, seat(4).peer(), record(0)).unwrap().len(), 5);
        sightings.expire(2);
        assert_eq!(sightings.open_reports, 0);
    }
}
