//! Clients, and futures that run on them.

use rand::RngExt;
use thistle_client::{Client, Host, Task};
use thistle_crypto::PublicKey;
use thistle_protocol::Peer;

use crate::process::{Process, Program};
use crate::{Id, PATIENCE, World};

impl World {
    /// Starts a client machine. Its clock shows the true time.
    pub fn add_client(&mut self) -> Id {
        let id = Id(self.processes.len());
        self.processes.push(Process::unbound());
        self.clients.push(id);
        self.start_client(id);
        id
    }

    /// Like a real one, a client has a new key and address at each start.
    pub(crate) fn start_client(&mut self, id: Id) {
        let now = self.processes[id.0].clock.read(self.now);
        let key = PublicKey(self.random.random());
        let host = Host::new(&self.network, key, self.random.random(), now);
        let peer = Peer { key, address: self.new_socket(id) };
        let process = &mut self.processes[id.0];
        (process.peer, process.program) = (peer, Some(Program::Client(host)));
    }

    /// Every client machine, running or not.
    pub fn clients(&self) -> Vec<Id> {
        self.clients.clone()
    }

    /// A running client's host.
    pub fn host(&self, id: Id) -> &Host {
        self.processes[id.0].host().unwrap_or_else(|| panic!("{id:?} is not a running client"))
    }

    /// A handle on a running client.
    pub fn client(&self, id: Id) -> Client {
        self.host(id).client()
    }

    /// Starts `future` on a client. It makes progress while the world runs.
    pub fn spawn<T: 'static>(&self, id: Id, future: impl Future<Output = T> + 'static) -> Task<T> {
        self.client(id).spawn(future)
    }

    /// Runs until `task` ends, for at most [`PATIENCE`].
    #[track_caller]
    pub fn finish<T: 'static>(&mut self, mut task: Task<T>) -> T {
        assert!(self.run_until(PATIENCE, |_| task.is_finished()), "a task never finished");
        task.try_take().expect("the task was neither aborted nor taken")
    }

    /// Runs `future` on a client until it ends, for at most [`PATIENCE`].
    #[track_caller]
    pub fn block_on<T: 'static>(&mut self, id: Id, future: impl Future<Output = T> + 'static) -> T {
        let task = self.spawn(id, future);
        self.finish(task)
    }
}
