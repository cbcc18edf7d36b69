//! Gives the real nodes what a long past would have left them: dated members, the left facts of the last
//! dates, and all left facts of their district.

use std::fs;
use std::path::Path;

use anyhow::Result;
use thistle_crypto::{PublicKey, hash};
use thistle_daemon::NodeDirectory;
use thistle_membership::wire::{FACTS, Fact, Retention};
use thistle_overlay::{Position, Prefix, Seat, Stage};
use thistle_store::{DiskStore, Store, StoreExt};

const FACTS_PER_SYNC: usize = 16_384;

/// The real nodes' district is this much wider than their neighbourhood, as after asks from afar.
const DISTRICT_BITS: u8 = 2;
/// How many old left facts a node has in memory.
const RESIDENT_FACTS: u64 = 4096;

/// A network in which `departed` seats have come and gone, each at any time as likely to go as any other.
#[derive(Clone, Copy)]
pub struct Past {
    pub nodes: u64,
    pub departed: u64,
}

fn seats_per_date() -> u64 {
    thistle_membership::Config::default().seats_per_date as u64
}

/// A number from 0 to 1.
fn chance(purpose: &str, number: u64) -> f64 {
    Position::of(&hash(purpose, &number)).0 as f64 / u64::MAX as f64
}

impl Past {
    /// The incarnation of the seat that was the `number`th to join after the founders.
    fn stage(self, number: u64) -> Stage {
        Stage::FOUNDER.dated((1 + number / seats_per_date()) as u16)
    }

    /// The stage of a new incarnation.
    pub fn newest(self) -> Stage {
        self.stage(self.departed)
    }

    /// The stage of a member that is not a real node.
    pub fn member(self, position: Position) -> Stage {
        let age = -chance("thistle/lab/age", position.0).ln() * self.nodes as f64;
        self.departed
            .checked_sub(1 + age as u64)
            .map_or(Stage::FOUNDER, |number| self.stage(number))
    }

    fn leaver(self, number: u64, like: Seat) -> Fact {
        let key = hash("thistle/lab/leaver", &number);
        let (position, stage) =
            (Position::of(&hash("thistle/lab/place", &key)), self.stage(number));
        Fact {
            seat: Seat { position, key: PublicKey(key.0), stage: stage.left(), ..like },
            moves: 0,
        }
    }

    /// Those of the last four dates' joiners that have left, and as many earlier ones as stay in memory.
    pub fn resident(self, like: Seat) -> Vec<Fact> {
        let first = self.first_young();
        let has_left = |number: &u64| {
            let stays = (-((self.departed - number) as f64) / self.nodes as f64).exp();
            chance("thistle/lab/stays", *number) > stays
        };
        let numbers = (first.saturating_sub(RESIDENT_FACTS)..first)
            .chain((first..self.departed).filter(has_left));
        numbers.map(|number| self.leaver(number, like)).collect()
    }

    fn first_young(self) -> u64 {
        (self.departed / seats_per_date()).saturating_sub(3) * seats_per_date()
    }

    /// The date before which a left fact is old, as the nodes will read it from these seats.
    pub fn cutoff<'a>(self, seats: impl Iterator<Item = &'a Seat>) -> u16 {
        let mut dates: Vec<_> = seats.map(|seat| std::cmp::Reverse(seat.stage.date())).collect();
        dates.sort_unstable();
        dates.get(seats_per_date() as usize - 1).map_or(0, |date| date.0.saturating_sub(1))
    }
}

/// A store never changes a file in `tables`, so the copies share those.
fn copy_store(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (path, copy) = (entry.path(), to.join(entry.file_name()));
        if path.is_dir() {
            copy_store(&path, &copy)?;
        } else if from.ends_with("tables") {
            fs::hard_link(path, copy)?;
        } else {
            fs::copy(path, copy)?;
        }
    }
    Ok(())
}

/// Ages nodes around `home` that are not running. Returns how many old left facts each has on its disk.
pub fn age(
    directories: &[NodeDirectory],
    past: Past,
    (home, horizon): (Prefix, u16),
    like: Seat,
) -> Result<usize> {
    let Some((first, others)) = directories.split_first().filter(|_| past.departed > 0) else {
        return Ok(0);
    };
    let (district, resident) = (home.widened(DISTRICT_BITS), past.resident(like));
    let old =
        (0..past.first_young().saturating_sub(RESIDENT_FACTS)).map(|it| past.leaver(it, like));
    let old: Vec<_> = old.filter(|fact| district.contains(fact.position())).collect();
    let departed = first.departed()?;
    old.chunks(FACTS_PER_SYNC).try_for_each(|facts| departed.put(facts))?;
    drop(departed);
    for other in others.iter().filter(|_| !old.is_empty()) {
        copy_store(&first.departed_path(), &other.departed_path())?;
    }
    for directory in directories {
        let mut store = DiskStore::open(directory.store_path())?;
        resident.iter().for_each(|fact| store.save(FACTS, &fact.position().0.to_be_bytes(), fact));
        Retention { horizon, district: Some(district), intact: Some(home), missing: Vec::new() }
            .save(&mut store);
        store.sync()?;
    }
    Ok(old.len())
}
