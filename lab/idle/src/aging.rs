//! Gives the real nodes the left facts of a long past.

use std::fs;
use std::path::Path;

use anyhow::Result;
use thistle_crypto::{PublicKey, hash};
use thistle_daemon::NodeDirectory;
use thistle_membership::wire::Fact;
use thistle_overlay::{Position, Seat, Stage};

const FACTS_PER_SYNC: u64 = 16_384;

/// One of `count` seats that have left, in order of position. Their keys are in order too, which
/// makes the store quick to fill.
fn leaver(number: u64, count: u64, like: Seat) -> Fact {
    let (mut key, stride) = (hash("thistle/lab/leaver", &number), u64::MAX / count);
    let position = Position(number * stride + Position::of(&key).0 % stride);
    key.0[..8].copy_from_slice(&position.0.to_be_bytes());
    let seat = Seat { position, key: PublicKey(key.0), stage: Stage::FOUNDER.left(), ..like };
    Fact { seat, moves: 0 }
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

/// Adds `count` left facts, with the address of `like`, to nodes that are not running. Returns
/// their sum.
pub fn age(directories: &[NodeDirectory], count: u64, like: Seat) -> Result<u128> {
    let Some((first, others)) = directories.split_first().filter(|_| count > 0) else {
        return Ok(0);
    };
    let (departed, mut sum) = (first.departed()?, 0);
    for start in (0..count).step_by(FACTS_PER_SYNC as usize) {
        let numbers = start..count.min(start + FACTS_PER_SYNC);
        let facts: Vec<_> = numbers.map(|number| leaver(number, count, like)).collect();
        sum = facts.iter().map(Fact::summand).fold(sum, u128::wrapping_add);
        departed.put(&facts)?;
    }
    drop(departed);
    for other in others {
        copy_store(&first.departed_path(), &other.departed_path())?;
    }
    Ok(sum)
}
