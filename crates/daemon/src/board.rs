//! The machine's [board](thistle_node::Board), as a file that all its nodes of one network share.
//!
//! It lies in shared memory, which a confined service can write and no failing disk holds up. A reboot
//! clears that, so each node keeps a copy in its directory, and adds it to the board when it starts.
//!
//! A change locks the board's folder and replaces the file, so a reader needs no lock. Nobody waits for
//! the lock, since its holder may be paused.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind, Read};
use std::net::IpAddr;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustix::process::geteuid;
use serde::{Deserialize, Serialize};
use thistle_money::NetworkId;
use thistle_node::{Keeper, Notes};
use thistle_program::files::{Readers, replace};

/// Names another folder for boards, such as a volume that several containers share.
pub const BOARDS_VARIABLE: &str = "THISTLE_BOARDS";
/// The name of the board in its folder, and of the copy in a node's directory.
const FILE: &str = "board";
const MAGIC: &[u8] = b"thistle board 1\n";
/// Room for 10,000 nodes.
const MAX_BYTES: u64 = 1 << 20;
/// Each entry of a node changes the board, and all the machine's nodes would sync their copies.
const COPY_INTERVAL: Duration = Duration::from_secs(60);

/// Where a node's board is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BoardStatus {
    /// The folder of all boards.
    pub folder: String,
    /// Why the node cannot use it, and has a board to itself.
    pub error: Option<String>,
}

pub struct BoardFile {
    folder: PathBuf,
    /// The folder lies where any user could have made it.
    is_exposed: bool,
    network: NetworkId,
    copy_path: PathBuf,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The board as this node last saw it.
    known: Option<(IpAddr, Notes)>,
    /// The board has had all of that.
    is_restored: bool,
    error: Option<String>,
    /// What the copy holds, and when this run wrote it.
    copied: Option<(IpAddr, Notes)>,
    copied_at: Option<Instant>,
}

impl State {
    fn notes(&mut self, machine: IpAddr) -> &mut Notes {
        self.known.take_if(|(known, _)| *known != machine);
        &mut self.known.get_or_insert((machine, Notes::default())).1
    }
}

/// `None` if the file is missing or damaged. What it held is then put together again from the nodes' copies.
fn load(path: &Path) -> io::Result<Option<(IpAddr, Notes)>> {
    let mut bytes = Vec::new();
    match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file?.take(MAX_BYTES).read_to_end(&mut bytes)?,
    };
    Ok(bytes.strip_prefix(MAGIC).and_then(|rest| borsh::from_slice(rest).ok()))
}

fn save(path: &Path, machine: IpAddr, notes: &Notes) -> io::Result<()> {
    let bytes = [MAGIC, &borsh::to_vec(&(machine, notes))?].concat();
    replace(path, &bytes, Readers::Owner).map_err(io::Error::other)
}

fn make_private(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)
}

impl BoardFile {
    /// For the node in `directory`.
    pub fn new(directory: &Path, network: NetworkId) -> Self {
        match std::env::var_os(BOARDS_VARIABLE).filter(|it| !it.is_empty()) {
            Some(folder) => Self::in_folder(folder.into(), directory, network),
            None => {
                let folder = format!("/dev/shm/thistle-{}", geteuid().as_raw()).into();
                Self { is_exposed: true, ..Self::in_folder(folder, directory, network) }
            }
        }
    }

    fn in_folder(folder: PathBuf, directory: &Path, network: NetworkId) -> Self {
        let copy_path = directory.join(FILE);
        let known = load(&copy_path).ok().flatten();
        let state = Mutex::new(State { copied: known.clone(), known, ..State::default() });
        Self { folder, is_exposed: false, network, copy_path, state }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn status(&self) -> BoardStatus {
        BoardStatus { folder: self.folder.display().to_string(), error: self.state().error.clone() }
    }

    /// Brings the node's copy up to date: at once for a change of [`Notes::spread`], and otherwise now and then.
    pub fn keep_copy(&self) {
        let mut state = self.state();
        let Some((machine, notes)) = state.known.clone().filter(|_| state.known != state.copied)
        else {
            return;
        };
        let is_urgent = state.copied.as_ref().is_none_or(|(_, it)| it.spread() != notes.spread());
        if is_urgent || state.copied_at.is_none_or(|at| at.elapsed() >= COPY_INTERVAL) {
            if let Err(error) = save(&self.copy_path, machine, &notes) {
                tracing::warn!(%error, "the copy of the machine's board was not saved");
            }
            (state.copied, state.copied_at) = (Some((machine, notes)), Some(Instant::now()));
        }
    }

    /// The folder of one board, which need not exist. It fails if another user could write there.
    fn folder_of(&self, machine: IpAddr) -> io::Result<PathBuf> {
        if self.is_exposed {
            let found = fs::symlink_metadata(&self.folder).or_else(|_| {
                make_private(&self.folder)?;
                fs::symlink_metadata(&self.folder)
            })?;
            if !found.is_dir() || found.uid() != geteuid().as_raw() || found.mode() & 0o022 != 0 {
                return Err(io::Error::other("other users can change it"));
            }
        }
        Ok(self.folder.join(format!("{}-{machine}", self.network)))
    }

    fn try_change(
        &self,
        state: &mut State,
        machine: IpAddr,
        edit: &mut dyn FnMut(&mut Notes),
    ) -> io::Result<bool> {
        let folder = self.folder_of(machine)?;
        make_private(&folder)?;
        let lock = File::open(&folder)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(false),
            locked => locked?,
        }
        let found = load(&folder.join(FILE))?.map(|(_, notes)| notes);
        let mut notes = found.clone().unwrap_or_else(|| state.notes(machine).clone());
        if !state.is_restored {
            notes.restore(state.notes(machine));
        }
        edit(&mut notes);
        if found.as_ref() != Some(&notes) {
            save(&folder.join(FILE), machine, &notes)?;
        }
        (*state.notes(machine), state.is_restored, state.error) = (notes, true, None);
        Ok(true)
    }
}

impl Keeper for BoardFile {
    fn read(&self, machine: IpAddr) -> Notes {
        let found = self.folder_of(machine).and_then(|folder| load(&folder.join(FILE)));
        let mut state = self.state();
        match found.ok().flatten() {
            // A board that another node has made anew may be older than what this one has seen.
            Some((_, notes)) if state.is_restored && !notes.is_older_than(state.notes(machine)) => {
                *state.notes(machine) = notes
            }
            _ => {
                state.is_restored = false;
                drop(state);
                self.change(machine, &mut |_| {});
                state = self.state();
            }
        }
        state.notes(machine).clone()
    }

    /// A node that cannot use the file goes on alone, since it could otherwise never come in.
    fn change(&self, machine: IpAddr, edit: &mut dyn FnMut(&mut Notes)) -> bool {
        let mut state = self.state();
        self.try_change(&mut state, machine, edit).unwrap_or_else(|error| {
            if state.error.replace(error.to_string()).is_none() {
                tracing::warn!(%error, folder = %self.folder.display(), "cannot use the machine's board");
            }
            state.is_restored = false;
            edit(state.notes(machine));
            true
        })
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use tempfile::TempDir;
    use thistle_node::Spread;

    use super::*;

    const MACHINE: IpAddr = IpAddr::V4(std::net::Ipv4Addr::LOCALHOST);

    fn open(root: &TempDir, node: &str, network: u8) -> BoardFile {
        let network = borsh::from_slice(&[network; size_of::<NetworkId>()]).unwrap();
        BoardFile::in_folder(root.path().join("boards"), &root.path().join(node), network)
    }

    fn set(board: &BoardFile, spread: Spread) -> bool {
        board.change(MACHINE, &mut |notes| notes.set_spread(spread))
    }

    #[test]
    fn only_nodes_of_one_network_and_address_share_a_board() {
        let root = TempDir::new().unwrap();
        assert!(set(&open(&root, "a", 1), Spread::On));
        assert_eq!(open(&root, "b", 1).read(MACHINE).spread(), Spread::On);
        assert_eq!(open(&root, "b", 2).read(MACHINE).spread(), Spread::Undecided);
        assert_eq!(open(&root, "b", 1).read([127, 0, 0, 2].into()).spread(), Spread::Undecided);
    }

    #[test]
    fn while_one_node_is_at_the_board_another_reads_it_and_changes_nothing() {
        let root = TempDir::new().unwrap();
        let (first, second) = (open(&root, "a", 1), open(&root, "b", 1));
        set(&second, Spread::On);
        first.change(MACHINE, &mut |_| {
            assert!(!set(&second, Spread::Off));
            assert_eq!(second.read(MACHINE).spread(), Spread::On);
        });
        assert!(set(&second, Spread::Off));
    }

    #[test]
    fn after_a_reboot_or_damage_the_newest_copy_counts_whoever_starts_first() {
        let root = TempDir::new().unwrap();
        for (node, spread) in [("early", Spread::Kept), ("late", Spread::Off)] {
            let board = open(&root, node, 1);
            set(&board, spread);
            board.keep_copy();
        }
        fs::remove_dir_all(root.path().join("boards")).unwrap();
        let (early, late) = (open(&root, "early", 1), open(&root, "late", 1));
        assert_eq!(early.read(MACHINE).spread(), Spread::Kept);
        assert_eq!([&late, &early].map(|it| it.read(MACHINE).spread()), [Spread::Off; 2]);

        fs::write(early.folder_of(MACHINE).unwrap().join(FILE), MAGIC).unwrap();
        let new = open(&root, "new", 1);
        assert_eq!(new.read(MACHINE).spread(), Spread::Undecided);
        assert_eq!([&late, &new].map(|it| it.read(MACHINE).spread()), [Spread::Off; 2]);
    }

    #[test]
    fn a_node_goes_on_alone_and_says_so_if_others_could_write_in_the_folder() {
        let root = TempDir::new().unwrap();
        let board = BoardFile { is_exposed: true, ..open(&root, "a", 1) };
        fs::create_dir(&board.folder).unwrap();
        fs::set_permissions(&board.folder, PermissionsExt::from_mode(0o777)).unwrap();
        assert!(set(&board, Spread::On));
        assert_eq!(board.read(MACHINE).spread(), Spread::On);
        assert!(board.status().error.is_some() && board.folder.read_dir().unwrap().count() == 0);

        fs::remove_dir(&board.folder).unwrap();
        board.read(MACHINE);
        assert_eq!(board.status().error, None);
        assert_eq!(open(&root, "b", 1).read(MACHINE).spread(), Spread::On);
    }
}
