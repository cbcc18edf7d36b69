//! When this node first saw each seat.
//!
//! The protocol reads no clock, and a seat's word on its own age would be worth nothing. So an age is
//! how long this node has known the seat, which is never more than the truth. It is counted on a
//! clock that moves only while the node runs, since the date may be wrong at any start.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use thistle_overlay::{Position, Roster};
use thistle_program::files::{Readers, replace};

use crate::DaemonError;

/// It lies outside the store, so that it outlives a wipe.
const FILE: &str = "seats-seen";
/// One record, whose time is that of the clock. Without it the clock starts from the date.
const CLOCK_FILE: &str = "seats-clock";
/// The dated rows, if the clock started from a date before the last of them. Either may have been wrong.
const DATED_FILE: &str = "seats-dated";
/// Seats that a command has found outside the node's roster, for the node to note.
const FOUND_FILE: &str = "seats-found";
/// Over a month of newcomers at full scale. Beyond it, the oldest that the roster lacks are dropped.
const MOST_SIGHTINGS: usize = 1 << 21;
const SIGHTING_BYTES: usize = 16;
/// Mixed into each record's check, so that the zeros of a torn write are no record.
const CHECK_SALT: u32 = 0x7365_656e;

#[derive(Clone, Copy)]
struct Sighting {
    seat: Position,
    time_s: u32,
}

impl Sighting {
    fn encode(&self) -> [u8; SIGHTING_BYTES] {
        let Sighting { seat: Position(seat), time_s } = *self;
        let check = seat as u32 ^ (seat >> 32) as u32 ^ time_s ^ CHECK_SALT;
        (u128::from(seat) << 64 | u128::from(time_s) << 32 | u128::from(check)).to_be_bytes()
    }

    fn decode(bytes: &[u8; SIGHTING_BYTES]) -> Option<Sighting> {
        let bits = u128::from_be_bytes(*bytes);
        let found = Sighting { seat: Position((bits >> 64) as u64), time_s: (bits >> 32) as u32 };
        (found.encode() == *bytes).then_some(found)
    }
}

/// Oldest first. A seat that the roster forgot and learnt again has several.
fn read(path: &Path) -> io::Result<Vec<Sighting>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        bytes => {
            // Release 0.5.0 wrote dates, and none can be before the one above it.
            let in_order = |latest: &mut u32, it: Sighting| {
                *latest = it.time_s.max(*latest);
                Some(Sighting { time_s: *latest, ..it })
            };
            Ok(bytes?.as_chunks().0.iter().filter_map(Sighting::decode).scan(0, in_order).collect())
        }
    }
}

fn write(path: &Path, all: &[Sighting]) -> io::Result<()> {
    let bytes = Vec::from_iter(all.iter().flat_map(Sighting::encode));
    replace(path, &bytes, Readers::Owner).map_err(io::Error::other)
}

fn open(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).mode(0o600).open(path)
}

fn date() -> u32 {
    UNIX_EPOCH.elapsed().map_or(0, |it| it.as_secs().try_into().unwrap_or(u32::MAX))
}

fn read_clock(directory: &Path) -> Option<u32> {
    read(&directory.join(CLOCK_FILE)).unwrap_or_default().first().map(|it| it.time_s)
}

/// How long one node has known each seat.
pub struct SeatAges(HashMap<Position, Duration>);

impl SeatAges {
    /// As the node in `directory` has noted them.
    pub fn read(directory: &Path) -> Result<SeatAges, DaemonError> {
        Self::read_on(directory, date())
    }

    fn read_on(directory: &Path, date: u32) -> Result<SeatAges, DaemonError> {
        let of_file = |name, time_s| {
            let path = directory.join(name);
            read(&path).map(|all| Self::at(&all, time_s)).map_err(DaemonError::file(&path))
        };
        let mut ages = of_file(FILE, read_clock(directory).unwrap_or(date))?;
        for (seat, age) in of_file(DATED_FILE, date)?.0 {
            ages.0.insert(seat, age.max(ages.of(seat)));
        }
        Ok(ages)
    }

    fn at(sightings: &[Sighting], time_s: u32) -> SeatAges {
        let age = |it: &Sighting| Duration::from_secs(time_s.saturating_sub(it.time_s).into());
        SeatAges(sightings.iter().rev().map(|it| (it.seat, age(it))).collect())
    }

    /// Has the node in `directory` note those of `seats` that it has not. Only a seat's neighbours know of it
    /// once it has long stood aside.
    pub fn introduce(&self, directory: &Path, seats: &[Position]) -> Result<(), DaemonError> {
        let new = seats.iter().filter(|seat| !self.0.contains_key(seat));
        let new = Vec::from_iter(new.map(|seat| Sighting { seat: *seat, time_s: 0 }));
        let path = directory.join(FOUND_FILE);
        if new.is_empty() { Ok(()) } else { write(&path, &new).map_err(DaemonError::file(&path)) }
    }

    /// Zero for a seat that the node has not noted.
    pub fn of(&self, seat: Position) -> Duration {
        self.0.get(&seat).copied().unwrap_or_default()
    }

    /// How long the node has been noting seats.
    pub fn longest(&self) -> Duration {
        self.0.values().copied().max().unwrap_or_default()
    }
}

/// Adds each new seat to the file.
pub(crate) struct Registrar {
    path: PathBuf,
    /// Sorted: those of the roster's seats that the file has.
    noted: Vec<Position>,
    roster_version: Option<u64>,
    most: usize,
    /// A moment, and what the clock read then.
    start: (Instant, u32),
}

impl Registrar {
    pub fn new(directory: &Path) -> Self {
        let path = directory.join(FILE);
        // To note a seat twice does no harm.
        let (mut all, clock) = (read(&path).unwrap_or_default(), read_clock(directory));
        let mut now = clock.unwrap_or_else(date);
        // The rows and the clock catch up together, so that the rows are fair as dates too.
        let rest_s = date().saturating_sub(now);
        let moved = |it: &Sighting| Sighting { time_s: it.time_s.saturating_add(rest_s), ..*it };
        if clock.is_some() && rest_s > 0 && now + rest_s < u32::MAX {
            let moved = Vec::from_iter(all.iter().map(moved));
            if write(&path, &moved).is_ok() {
                (all, now) = (moved, now + rest_s);
            }
        }
        // A date in the future would keep every later seat young.
        if all.last().is_some_and(|it| it.time_s > now) {
            let saved = clock.map_or_else(|| write(&directory.join(DATED_FILE), &all), |_| Ok(()));
            all.iter_mut().for_each(|it| it.time_s = it.time_s.min(now));
            _ = saved.and_then(|()| write(&path, &all));
        }
        let mut noted = Vec::from_iter(all.iter().map(|it| it.seat));
        noted.sort_unstable();
        let registrar = Self {
            path,
            noted,
            roster_version: None,
            most: MOST_SIGHTINGS,
            start: (Instant::now(), now),
        };
        if clock.is_some() {
            registrar.tick(Duration::ZERO);
        }
        registrar
    }

    pub fn follow(&mut self, roster: &Roster) {
        let now = self.tick(self.start.0.elapsed());
        let found_path = self.path.with_file_name(FOUND_FILE);
        let found = read(&found_path).unwrap_or_default();
        let is_same = self.roster_version.replace(roster.version()) == Some(roster.version());
        if is_same && found.is_empty() || roster.live().is_empty() {
            return;
        }
        _ = fs::remove_file(found_path);
        // A node may stand aside from its first start.
        let seats = roster.live().iter().chain(roster.idle()).map(|seat| seat.position);
        if let Err(error) = self.note(seats.chain(found.iter().map(|it| it.seat)).collect(), now) {
            tracing::warn!(%error, "the ages of new seats were not saved");
        }
    }

    /// Gives the clock's time, once this process has run for so long.
    fn tick(&self, run: Duration) -> u32 {
        let time_s = self.start.1.saturating_add(run.as_secs().try_into().unwrap_or(u32::MAX));
        let record = Sighting { seat: Position(0), time_s }.encode();
        // A write that is lost only makes seats younger.
        _ = open(&self.path.with_file_name(CLOCK_FILE)).and_then(|it| it.write_all_at(&record, 0));
        time_s
    }

    fn note(&mut self, mut seats: Vec<Position>, time_s: u32) -> io::Result<()> {
        // This sort merges the roster's two runs in one pass.
        seats.sort();
        let mut noted = self.noted.iter().peekable();
        let new = seats.iter().filter(|seat| {
            while noted.next_if(|it| it < seat).is_some() {}
            noted.peek() != Some(seat)
        });
        let bytes = Vec::from_iter(new.flat_map(|seat| Sighting { seat: *seat, time_s }.encode()));
        if !bytes.is_empty() {
            // It is not synced: a seat that a crash loses is noted again, a little later.
            let file = open(&self.path)?;
            let whole = file.metadata()?.len() as usize / SIGHTING_BYTES;
            file.write_all_at(&bytes, (whole * SIGHTING_BYTES) as u64)?;
            if whole >= self.most {
                self.thin_out(&seats)?;
            }
        }
        self.noted = seats;
        Ok(())
    }

    fn thin_out(&self, seats: &[Position]) -> io::Result<()> {
        let mut all = read(&self.path)?;
        let recent = all.iter().rev().take(self.most / 2).map(|it| it.seat);
        let mut kept: HashSet<_> = recent.chain(seats.iter().copied()).collect();
        all.retain(|it| kept.remove(&it.seat));
        write(&self.path, &all)
    }
}

#[cfg(test)]
mod tests {
    use thistle_overlay::{Quorum, Seat, Stage};

    use super::*;

    fn ages<const N: usize>(registrar: &Registrar, seats: [u64; N]) -> [u64; N] {
        let ages = SeatAges::at(&read(&registrar.path).unwrap(), 1000);
        seats.map(|seat| ages.of(Position(seat)).as_secs())
    }

    fn note(registrar: &mut Registrar, seats: &[u64], time_s: u32) {
        registrar.note(seats.iter().copied().map(Position).collect(), time_s).unwrap();
    }

    #[test]
    fn a_seat_keeps_its_age_through_an_absence_a_restart_and_a_torn_write() {
        let folder = tempfile::tempdir().unwrap();
        let mut registrar = Registrar::new(folder.path());
        note(&mut registrar, &[5, 1], 100);
        note(&mut registrar, &[3, 5], 200);
        note(&mut registrar, &[1, 3, 5], 300);
        let torn = [fs::read(&registrar.path).unwrap(), vec![0; 21]].concat();
        fs::write(&registrar.path, torn).unwrap();
        let mut registrar = Registrar::new(folder.path());
        note(&mut registrar, &[0, 1, 3, 5], 400);
        assert_eq!(ages(&registrar, [0, 1, 3, 5, 9]), [600, 900, 800, 900, 0]);
    }

    #[test]
    fn a_seat_that_was_never_a_member_ages_and_so_does_one_that_a_command_has_found() {
        let folder = tempfile::tempdir().unwrap();
        let seat = |number: u8, stage| Seat {
            position: Position(number.into()),
            key: thistle_crypto::PublicKey([number; 32]),
            stage,
            address: ([10, 0, 0, number], 1).into(),
        };
        let roster =
            Roster::new(Quorum::default(), [seat(1, Stage::FOUNDER), seat(2, Stage::SEATED)]);
        let mut registrar = Registrar::new(folder.path());
        registrar.follow(&roster);
        SeatAges::read(folder.path()).unwrap().introduce(folder.path(), &[Position(3)]).unwrap();
        registrar.follow(&roster);
        registrar.tick(Duration::from_secs(7200));
        let ages = SeatAges::read(folder.path()).unwrap();
        assert_eq!(
            [1, 2, 3, 4].map(|it| ages.of(Position(it)).as_secs() > 3600),
            [true, true, true, false]
        );
    }

    #[test]
    fn a_row_with_too_early_a_date_ages_no_seat() {
        let folder = tempfile::tempdir().unwrap();
        let mut registrar = Registrar::new(folder.path());
        note(&mut registrar, &[1], 900);
        note(&mut registrar, &[1, 2], 5);
        assert_eq!(ages(&registrar, [1, 2]), [100, 100], "it is older than one seen before it");
    }

    #[test]
    fn an_age_is_running_time_whatever_the_date_was_at_the_first_start() {
        for date in [5, u32::MAX - 1000] {
            let folder = tempfile::tempdir().unwrap();
            let mut first =
                Registrar { start: (Instant::now(), date), ..Registrar::new(folder.path()) };
            note(&mut first, &[1], date);
            first.tick(Duration::from_secs(30));
            let mut second = Registrar::new(folder.path());
            let now = second.tick(Duration::from_secs(5));
            note(&mut second, &[1, 2], now);
            second.tick(Duration::from_secs(12));
            let ages = SeatAges::read(folder.path()).unwrap();
            assert_eq!([1, 2].map(|seat| ages.of(Position(seat)).as_secs()), [42, 7]);
        }
    }

    #[test]
    fn dated_rows_keep_their_ages_if_the_clock_starts_from_too_early_a_date() {
        let folder = tempfile::tempdir().unwrap();
        let (mut dated, true_date) = (Registrar::new(folder.path()), u32::MAX - 1000);
        note(&mut dated, &[1], true_date);
        note(&mut dated, &[1, 2], true_date + 100);
        Registrar::new(folder.path()).tick(Duration::ZERO);
        let ages = SeatAges::read_on(folder.path(), true_date + 130).unwrap();
        assert_eq!(
            [1, 2].map(|seat| ages.of(Position(seat)).as_secs()),
            [130, 30],
            "they are erased"
        );
    }

    #[test]
    fn a_seat_is_no_older_without_the_clock_than_the_date_makes_it() {
        let folder = tempfile::tempdir().unwrap();
        Registrar { start: (Instant::now(), 5), ..Registrar::new(folder.path()) }
            .tick(Duration::ZERO);
        let mut second = Registrar::new(folder.path());
        let now = second.tick(Duration::ZERO);
        note(&mut second, &[1], now);
        fs::write(folder.path().join(CLOCK_FILE), [1; SIGHTING_BYTES]).unwrap();
        let age = SeatAges::read(folder.path()).unwrap().of(Position(1));
        assert!(age.as_secs() < 3600, "earlier rests count");
    }

    #[test]
    fn a_full_file_forgets_only_seats_that_have_long_gone() {
        let folder = tempfile::tempdir().unwrap();
        let mut registrar = Registrar { most: 8, ..Registrar::new(folder.path()) };
        for seat in 1..100 {
            note(&mut registrar, &[0, seat], seat as u32);
            assert!(read(&registrar.path).unwrap().len() <= 8);
        }
        assert_eq!(ages(&registrar, [0, 1, 97]), [999, 0, 903]);
    }
}
