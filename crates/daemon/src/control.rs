//! The control socket: how `thistle node` commands reach a running node.
//!
//! It is a Unix socket in the node's directory, open to the node's own user only. A connection
//! carries one line of JSON each way.

use std::fs::{self, Permissions};
use std::io::{self, BufReader, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use thistle_crypto::PublicKey;
use thistle_membership::Listing;
use thistle_node::{Node, Notes, Spread};

use crate::files::Version;
use crate::listener::{Listener, PATIENCE, read_request};
use crate::metrics::{Sample, samples};
use crate::status::Reporter;
use crate::{DaemonError, Status};

/// The socket's folder keeps other users out from the moment the socket exists.
pub(crate) const FOLDER: &str = "control";
const SOCKET: &str = "socket";
/// More than a ping is given, and less than [`PATIENCE`].
const LONGEST_PROBE: Duration = Duration::from_secs(3);
const PROBE_POLL: Duration = Duration::from_millis(10);

const _: () = assert!(LONGEST_PROBE.as_millis() < PATIENCE.as_millis());

#[derive(Serialize, Deserialize)]
struct Request {
    version: Version,
    command: Command,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Command {
    Status,
    Retire,
    Leave,
    Members,
    Probe,
    GiveUpStore,
    Metrics,
    EditBoard { spread: Option<Spread>, forget: Option<PublicKey> },
}

/// How the node in `directory` is doing.
pub fn status(directory: &Path) -> Result<Status, DaemonError> {
    ask(directory, Command::Status)
}

/// Has the node ping the members of its cells, and returns once they have answered or had their
/// time. Until then [`status`] may not know yet that one has died.
pub fn probe(directory: &Path) -> Result<(), DaemonError> {
    ask(directory, Command::Probe)
}

/// Tells the node to give up its seat for good. It exits once others hold its records. Unless it
/// [may retire](thistle_node::Node::may_retire) nothing changes, as the phase in the answer shows.
pub fn retire(directory: &Path) -> Result<Status, DaemonError> {
    ask(directory, Command::Retire)
}

/// The same, but the seat stays for another node. A node that is retiring goes on with that.
pub fn leave(directory: &Path) -> Result<Status, DaemonError> {
    ask(directory, Command::Leave)
}

/// Tells a node on an empty or old store that the one before it will not come back.
pub fn give_up_store(directory: &Path) -> Result<(), DaemonError> {
    ask(directory, Command::GiveUpStore)
}

/// Tells all nodes of this one's machine whether to `spread`, and has them `forget` a node's claim to a
/// place. Returns `false`, and changes nothing, if the node has no seat yet or the board stays locked.
pub fn edit_board(
    directory: &Path,
    spread: Option<Spread>,
    forget: Option<PublicKey>,
) -> Result<bool, DaemonError> {
    ask(directory, Command::EditBoard { spread, forget })
}

/// The node's metrics, which any release can read.
pub fn metrics(directory: &Path) -> Result<Vec<Sample>, DaemonError> {
    ask(directory, Command::Metrics)
}

/// Who has a seat, by the node's roster.
pub fn members(directory: &Path) -> Result<Listing, DaemonError> {
    ask(directory, Command::Members)
}

fn ask<T: DeserializeOwned>(directory: &Path, command: Command) -> Result<T, DaemonError> {
    let socket = at_socket(directory, UnixStream::connect).map_err(|error| match error.kind() {
        ErrorKind::NotFound | ErrorKind::ConnectionRefused => {
            DaemonError::NotRunning(directory.into())
        }
        _ => DaemonError::file(&directory.join(FOLDER))(error),
    })?;
    let exchange = || -> io::Result<serde_json::Value> {
        socket.set_read_timeout(Some(PATIENCE))?;
        send(&socket, &Request { version: Version, command })?;
        Ok(serde_json::from_reader(BufReader::new(&socket))?)
    };
    let answer = exchange().map_err(|error| {
        let is_late = error.kind() == ErrorKind::WouldBlock;
        DaemonError::NoAnswer(if is_late { ErrorKind::TimedOut.into() } else { error })
    })?;
    serde_json::from_value(answer).map_err(|_| DaemonError::OtherRelease)
}

/// Starts answering. The caller must hold the store, which shows that any old socket is dead.
pub(crate) fn listen(directory: &Path, reporter: Reporter) -> Result<Listener, DaemonError> {
    let folder = directory.join(FOLDER);
    let start = || {
        fs::create_dir_all(&folder)?;
        fs::set_permissions(&folder, Permissions::from_mode(0o700))?;
        let _ = fs::remove_file(folder.join(SOCKET));
        let listener = at_socket(directory, UnixListener::bind)?;
        let directory = directory.to_owned();
        let knock = move || at_socket(&directory, UnixStream::connect).is_ok();
        Listener::start("control", move || answer(&listener.accept()?.0, &reporter), knock)
    };
    start().map_err(DaemonError::file(&folder))
}

fn answer(socket: &UnixStream, reporter: &Reporter) -> io::Result<()> {
    socket.set_read_timeout(Some(PATIENCE))?;
    socket.set_write_timeout(Some(PATIENCE))?;
    let request: Request = read_request(socket, |bytes| {
        Ok(bytes.ends_with(b"\n").then(|| serde_json::from_slice(bytes)).transpose()?)
    })?;
    match request.command {
        Command::Status => send(socket, &reporter.status()?),
        Command::Metrics => send(socket, &samples(&reporter.status()?)),
        Command::Retire | Command::Leave => {
            let go =
                if matches!(request.command, Command::Leave) { Node::leave } else { Node::retire };
            reporter.remote.call(move |node, _| node.may_retire().then(|| go(node)))?;
            // This waits for the next turn, whose commit makes the decision durable.
            send(socket, &reporter.status()?)
        }
        Command::Probe => {
            let end = Instant::now() + LONGEST_PROBE;
            reporter.remote.call(|node, _| node.probe())?;
            while reporter.remote.call(|node, _| node.is_probing())? && Instant::now() < end {
                sleep(PROBE_POLL);
            }
            send(socket, &())
        }
        Command::Members => send(socket, &reporter.remote.call(|node, _| node.listing())?),
        Command::EditBoard { spread, forget } => {
            let edit = move |notes: &mut Notes| {
                spread.into_iter().for_each(|spread| notes.set_spread(spread));
                forget.iter().for_each(|key| notes.forget(key));
            };
            let end = Instant::now() + LONGEST_PROBE;
            while !reporter.remote.call(move |node, _| node.edit_board(edit))? {
                if Instant::now() >= end {
                    return send(socket, &false);
                }
                sleep(PROBE_POLL);
            }
            reporter.board.keep_copy();
            send(socket, &true)
        }
        Command::GiveUpStore => {
            send(socket, &reporter.remote.call(|node, _| node.give_up_old_disk())?)
        }
    }
}

fn send(mut socket: &UnixStream, value: &impl Serialize) -> io::Result<()> {
    let mut line = serde_json::to_vec(value)?;
    line.push(b'\n');
    socket.write_all(&line)
}

fn at_socket<T>(directory: &Path, open: impl FnOnce(PathBuf) -> io::Result<T>) -> io::Result<T> {
    thistle_program::socket::open_in(&directory.join(FOLDER), SOCKET, open)
}
