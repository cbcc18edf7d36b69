//! A named seed: a key that outlives nodes, and says which node it stands for now.
//!
//! It has a port and a thread of its own, so the node's turns never see it.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use thistle_overlay::{GroupId, Peer};
use thistle_program::files::Readers;
use thistle_protocol::{
    Fatal, HostName, Machine, Message, NamedSeed, Network, Reply, Request, Time, reach,
};
use thistle_runtime::{Driver, Waker, random_seed};

use crate::directory::KeyFile;
use crate::{DaemonError, NodeDirectory, files};

const SEED_FILE: &str = "seed.key";

#[derive(serde::Serialize, serde::Deserialize)]
struct SeedFile {
    address: HostName,
    #[serde(flatten)]
    key: KeyFile,
}

fn read(path: &Path) -> Result<Option<SeedFile>, DaemonError> {
    if !files::exists(path)? {
        return Ok(None);
    }
    files::read_secret(path, |file: &SeedFile| file.key.is_intact()).map(Some)
}

impl NodeDirectory {
    /// The key of the named seed that this node serves, if it serves one.
    pub fn seed_path(&self) -> PathBuf {
        self.path().join(SEED_FILE)
    }

    /// Has the node serve a named seed at `address` from its next start. A key that is there is kept.
    pub fn name_seed(&self, address: &HostName) -> Result<NamedSeed, DaemonError> {
        if address.port == self.config().listen.port() {
            return Err(DaemonError::SeedPort(address.port));
        }
        let key = match read(&self.seed_path())? {
            Some(file) => file.key,
            None => KeyFile::new(&random_seed()?),
        };
        let seed = NamedSeed { key: key.public, address: address.clone() };
        let file = SeedFile { address: address.clone(), key };
        files::write_toml(&self.seed_path(), &file, Readers::Owner)?;
        files::hand_back(&self.seed_path())?;
        Ok(seed)
    }
}

/// Answers until it is dropped.
pub struct Introducer {
    node: Arc<Mutex<Peer>>,
    stop: Arc<AtomicBool>,
    waker: Waker,
    thread: Option<JoinHandle<()>>,
}

impl Introducer {
    /// Starts, if the directory has a seed's key.
    pub fn start(
        directory: &NodeDirectory,
        network: &Network,
    ) -> Result<Option<Self>, DaemonError> {
        let Some(SeedFile { key, address: name }) = read(&directory.seed_path())? else {
            return Ok(None);
        };
        let mut socket = directory.config().socket(network.family())?;
        socket.set_port(name.port);
        let mut driver = Driver::bind(socket, key.secret(), network.id())?;
        let (node, stop) = (Arc::new(Mutex::new(directory.peer())), Arc::<AtomicBool>::default());
        let mut answers = Answers { node: Arc::clone(&node), replies: Vec::new() };
        let (waker, is_stopped) = (driver.waker(), Arc::clone(&stop));
        let serve = move || {
            while !is_stopped.load(Ordering::Acquire) {
                if let Err(error) = driver.turn(&mut answers, Duration::MAX) {
                    return tracing::error!(%error, "the named seed has stopped; restart the node");
                }
            }
        };
        let thread = thread::Builder::new().name("named-seed".into()).spawn(serve);
        let thread = Some(thread.map_err(|error| DaemonError::Stopped(error.into()))?);
        tracing::info!(%name, %socket, "serving a named seed");
        Ok(Some(Self { node, stop, waker, thread }))
    }

    /// Says where the node is now.
    pub fn follow(&self, address: SocketAddr) {
        self.node.lock().expect("nothing panics with the lock").address = address;
    }
}

impl Drop for Introducer {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Release);
        self.waker.wake();
        self.thread.take().map(JoinHandle::join);
    }
}

struct Answers {
    node: Arc<Mutex<Peer>>,
    replies: Vec<(Peer, Message)>,
}

impl Machine for Answers {
    fn handle(&mut self, _: Time, from: Peer, message: Message) {
        let answer = match message {
            Message::Request { id, body: Request::Introduce, .. } => {
                let node = *self.node.lock().expect("nothing panics with the lock");
                let body = Reply::Introduced { other: Some(node), is_member: false };
                Message::Reply { id, group: GroupId::NONE, body }
            }
            // A client at a gateway tests its UDP so, and may know nobody else.
            Message::Reach(reach::Message::Ask { run, .. }) => {
                Message::Reach(reach::Message::Seen { run, address: from.address })
            }
            _ => return,
        };
        self.replies.push((from, answer));
    }

    fn advance(&mut self, _: Time) {}

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        self.replies.pop()
    }

    fn commit(&mut self) -> Result<(), Fatal> {
        Ok(())
    }

    fn next_deadline(&self) -> Option<Time> {
        None
    }

    fn trusts(&self, _: &Peer) -> bool {
        false
    }
}
