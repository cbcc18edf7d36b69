//! Nodes: looking inside them, and what can happen to them.

use rand::RngExt;
use thistle_client::Task;
use thistle_crypto::{SecretKey, hash};
use thistle_liar::{Liar, Plot};
use thistle_money::Address;
use thistle_node::{Node, Setup, Spread};
use thistle_overlay::{MachineShare, Prefix, Roster, Seat, has_machines_to_spread, stands_without};
use thistle_protocol::{Machine, Peer, position_of, reach};
use thistle_store::{MemoryStore, Store};
use thistle_ticket::Admission;

use crate::fact_log::FactLog;
use crate::process::{Directory, Process, Program};
use crate::{Id, PATIENCE, Purse, World};

impl World {
    /// Every node, running or not: the founders in order, and then the others.
    pub fn nodes(&self) -> Vec<Id> {
        let ids = (0..self.processes.len()).map(Id);
        ids.filter(|id| self.processes[id.0].directory.is_some() && !self.is_copy(*id)).collect()
    }

    /// The node, if it is running.
    pub fn node(&self, id: Id) -> Option<&Node> {
        self.processes[id.0].node().map(Liar::node)
    }

    /// Every node that is running and tells the truth.
    pub fn honest_nodes(&self) -> impl Iterator<Item = (Id, &Node)> {
        let ids = (0..self.processes.len())
            .map(Id)
            .filter(|id| !self.is_lying(*id) && !self.is_copy(*id));
        ids.filter_map(|id| Some((id, self.node(id)?)))
    }

    /// A node's key.
    pub fn secret(&self, id: Id) -> &SecretKey {
        &self.directory(id).secret
    }

    /// A handle on a node's disk.
    pub fn disk(&self, id: Id) -> MemoryStore {
        self.directory(id).disk.clone()
    }

    /// Every fact that any honest running node holds.
    pub fn roster(&self) -> Roster {
        let seats =
            self.honest_nodes().flat_map(|(_, node)| node.roster().seats_under(Prefix::ROOT));
        Roster::new(self.network.quorum(), seats.copied())
    }

    /// The group of `address` by [`World::roster`], the closest member first.
    pub fn group(&self, address: Address) -> Vec<Id> {
        let seats = self.roster().nearest(position_of(&address), self.network.quorum().size());
        seats.iter().filter_map(|seat| self.id_of(&seat.key)).collect()
    }

    /// Whether all honest running nodes agree on who is a member, and are sealed everywhere or stand aside.
    pub fn is_settled(&self) -> bool {
        let mut nodes = self.honest_nodes().peekable();
        let Some(members) = nodes.peek().map(|(_, node)| node.roster().live()) else { return true };
        nodes.all(|(id, node)| node.roster().live() == members && self.is_at_rest(id))
    }

    /// Whether a running node serves, or stands aside from a group in which its machine or provider has `f`
    /// members, in a fleet that can do without it or on a machine that is kept spread.
    pub fn is_at_rest(&self, id: Id) -> bool {
        let Some(node) = self.node(id) else { return false };
        let (status, roster) = (node.status(), node.roster());
        let may_stay_aside = |seat: &Seat| {
            let (live, quorum) = (roster.live(), roster.quorum());
            let share = MachineShare::with(seat, live);
            seat.would_crowd(live, quorum)
                && share.can_spare_one(quorum)
                && (share.is_modest(quorum, true)
                    || matches!(status.spread, Some(Spread::Kept | Spread::On))
                        && has_machines_to_spread(seat, live, quorum)
                    || stands_without(seat.machine(), live, &self.network.seeds, quorum, true))
                || self.config.membership.providers.would_crowd(seat, live, quorum)
        };
        status.is_at_rest()
            && (status.is_serving() || roster.get(&self.peer(id).key).is_some_and(may_stay_aside))
    }

    /// Runs until [`World::is_settled`], for at most [`PATIENCE`].
    #[track_caller]
    pub fn settle(&mut self) {
        let end = self.now + PATIENCE;
        while !self.is_settled() {
            let statuses =
                || self.honest_nodes().map(|(id, node)| (id, node.status())).collect::<Vec<_>>();
            assert!(self.now < end, "the nodes never settled: {:#?}", statuses());
            self.run_for(std::time::Duration::from_millis(20));
        }
    }

    /// A node with a key, an address and an empty disk, which is not started.
    pub fn new_node(&mut self) -> Id {
        let secret = SecretKey::from_seed(&self.random.random());
        self.add_node(secret)
    }

    /// The same, with a given key.
    pub fn add_node(&mut self, secret: SecretKey) -> Id {
        let id = Id(self.processes.len());
        let peer = Peer { key: secret.public(), address: self.new_node_socket(id) };
        let directory = Directory {
            secret,
            disk: MemoryStore::new(),
            admission: None,
            plot: None,
            has_retired: false,
            advertised: None,
            is_copy: false,
            has_copied_files: false,
        };
        self.processes.push(Process::new(peer, Some(directory)));
        id
    }

    /// Makes a node whose key is `fare`'s, and has `client` buy its ticket with that coin.
    pub fn buy_ticket(&mut self, client: Id, fare: Purse) -> (Id, Task<Admission>) {
        (self.add_node(fare.secret.clone()), self.redeem(client, fare))
    }

    /// Has `client` buy the ticket of `fare`'s key, or resume that from the key alone.
    pub fn redeem(&self, client: Id, fare: Purse) -> Task<Admission> {
        let (handle, key) = (self.client(client), fare.key());
        self.spawn(client, async move {
            let (coin, mut store) = ((fare.input, fare.origin), MemoryStore::new());
            let admission =
                thistle_join::redeem(&handle, coin, &fare.secret, &mut store, |_| {}).await;
            admission.unwrap_or_else(|error| panic!("{key} got no ticket: {error}"))
        })
    }

    /// Buys a ticket with `fare`, and starts its node. [`World::settle`] waits until it serves.
    pub fn join(&mut self, client: Id, fare: Purse) -> Id {
        let (id, purchase) = self.buy_ticket(client, fare);
        let admission = self.finish(purchase);
        self.start_with(id, admission);
        id
    }

    /// Starts a new node that has bought its ticket.
    pub fn start_with(&mut self, id: Id, admission: Admission) {
        self.directory_mut(id).admission = Some(admission);
        self.restart(id);
    }

    /// Cuts a machine's power. A node loses its unsynced writes, and a client all its tasks.
    pub fn crash(&mut self, id: Id) {
        self.trace(format_args!("crash {id:?}"));
        self.processes[id.0].cut_power();
    }

    /// Ends a node as its operator would.
    pub fn stop(&mut self, id: Id) {
        let node = self.processes[id.0].node_mut().expect("only a running node stops");
        node.node_mut().close().unwrap_or_else(|error| panic!("{id:?} cannot stop: {error}"));
        self.crash(id);
    }

    /// The node will crash in its next turn that writes: after it has sent all that it may send
    /// early, and before its fsync.
    pub fn crash_before_commit(&mut self, id: Id) {
        self.processes[id.0].dies_before_commit = true;
    }

    /// Undoes [`World::crash_before_commit`], if the node has not crashed yet.
    pub fn spare(&mut self, id: Id) {
        self.processes[id.0].dies_before_commit = false;
    }

    /// Starts a machine, after a crash if it is running. Under an odd seed that is a [reboot](World::reboot).
    pub fn restart(&mut self, id: Id) {
        if self.reboots { self.reboot(id) } else { self.restart_process(id) }
    }

    /// Starts it with a boot clock that has run on.
    pub fn restart_process(&mut self, id: Id) {
        self.trace(format_args!("start {id:?}"));
        let (date, process) = (self.date(), &mut self.processes[id.0]);
        process.cut_power();
        let Some(Directory { secret, disk, admission, plot, advertised, has_copied_files, .. }) =
            &process.directory
        else {
            return self.start_client(id);
        };
        process.clock.reset(self.now);
        let mut config = self.config.clone();
        config.membership.departed = self.shelves.then(|| crate::shelf::on(disk.clone()));
        let machine = process.peer.machine().to_string();
        config.machine_secret = (self.machines > 0).then(|| hash("world/machine", &machine));
        config.board = self.boards.entry((!self.shares_boards).then_some(id)).or_default().clone();
        config.boot = Some(process.clock.boot(id.0));
        let setup = Setup {
            network: self.network.clone(),
            secret: secret.clone(),
            address: advertised.unwrap_or(process.peer.address),
            admission: admission.clone(),
            is_copy: *has_copied_files,
            payout: None,
            config,
            seed: self.random.random(),
        };
        let store: Box<dyn Store> = match (disk.clone(), &self.district) {
            (disk, Some(district)) => Box::new(FactLog { disk, stock: district.stock.clone() }),
            (disk, None) => Box::new(disk),
        };
        let node = Node::open(setup, store, process.clock.read(self.now));
        let mut node = node.unwrap_or_else(|error| panic!("{id:?} cannot start: {error}"));
        node.set_date(process.clock.read(self.now), date);
        let mut node = Liar::new(node, &self.network, secret.clone());
        node.set_plot(plot.clone());
        process.program = Some(Program::Node(Box::new(node)));
        self.wake_soon(id);
    }

    /// Starts it with a new boot clock, so that a node cannot tell how long it was down.
    pub fn reboot(&mut self, id: Id) {
        self.processes[id.0].clock.reboot(self.now);
        self.restart_process(id);
    }

    /// Restarts a node with its key and an empty disk.
    pub fn wipe(&mut self, id: Id) {
        self.rollback(id, MemoryStore::new());
    }

    /// A copy of what a node has synced.
    pub fn snapshot(&self, id: Id) -> MemoryStore {
        self.directory(id).disk.snapshot()
    }

    /// Restarts a node with another disk, which it cannot tell from its own.
    pub fn rollback(&mut self, id: Id, disk: MemoryStore) {
        self.replace_disk(id, disk, false);
    }

    /// Restarts a node on copies of the files of `disk`, as from a backup.
    pub fn restore(&mut self, id: Id, disk: MemoryStore) {
        self.replace_disk(id, disk, true);
    }

    /// Restarts a node on its operator's word that its copied files are its newest.
    pub fn note_moved(&mut self, id: Id) {
        self.replace_disk(id, self.disk(id), false);
    }

    fn replace_disk(&mut self, id: Id, disk: MemoryStore, is_copied: bool) {
        self.crash(id);
        self.trace(format_args!("replace the disk of {id:?}"));
        let directory = self.directory_mut(id);
        (directory.disk, directory.has_copied_files) = (disk, is_copied);
        self.restart(id);
    }

    /// Changes the board of a node's machine, as its operator can. The nodes see that at their next review.
    pub fn edit_board(&mut self, id: Id, mut edit: impl FnMut(&mut thistle_node::Notes)) {
        let board = self.boards.entry((!self.shares_boards).then_some(id)).or_default().clone();
        board.change(self.peer(id).machine(), &mut edit);
    }

    /// Puts a node that has yet to start on the machine with this number.
    pub fn put_on(&mut self, id: Id, machine: u16) {
        let machines = usize::from(machine) + 1;
        let numbers = (usize::from(machine)..).step_by(machines);
        let mut addresses = numbers.map(|it| crate::node_socket(machines, self.number, it));
        let address = addresses.find(|it| !self.sockets.contains_key(it)).expect("ports are left");
        self.sockets.insert(address, id);
        self.processes[id.0].peer.address = address;
    }

    /// Restarts a node at another network address.
    pub fn move_address(&mut self, id: Id) {
        self.trace(format_args!("move {id:?}"));
        self.directory_mut(id).advertised = None;
        self.processes[id.0].peer.address = self.new_node_socket(id);
        self.restart(id);
    }

    /// Gives a node another network address, and does not tell it.
    pub fn renumber(&mut self, id: Id) {
        self.trace(format_args!("renumber {id:?}"));
        let address = self.new_socket(id);
        let old = std::mem::replace(&mut self.processes[id.0].peer.address, address);
        self.directory_mut(id).advertised.get_or_insert(old);
    }

    /// Starts a second process with a node's key and what it has synced, at another address. With
    /// `keeps_settings` it takes itself to be at the original's.
    pub fn start_copy(&mut self, original: Id, keeps_settings: bool) -> Id {
        let id = self.add_node(self.secret(original).clone());
        self.trace(format_args!("copy {original:?} as {id:?}, same settings: {keeps_settings}"));
        let (disk, address) = (self.snapshot(original), self.peer(original).address);
        let admission = self.directory_mut(original).admission.clone();
        let directory = self.directory_mut(id);
        (directory.disk, directory.admission, directory.is_copy) = (disk, admission, true);
        directory.advertised = keeps_settings.then_some(address);
        self.restart(id);
        id
    }

    /// Whether the machine is from [`World::start_copy`].
    pub fn is_copy(&self, id: Id) -> bool {
        self.processes[id.0].directory.as_ref().is_some_and(|directory| directory.is_copy)
    }

    /// Freezes a machine. Its clock runs on, and messages wait for it.
    pub fn pause(&mut self, id: Id) {
        self.trace(format_args!("pause {id:?}"));
        let process = &mut self.processes[id.0];
        (process.is_paused, process.wakes_at) = (true, None);
    }

    /// Whether the machine is frozen.
    pub fn is_paused(&self, id: Id) -> bool {
        self.processes[id.0].is_paused
    }

    /// Undoes [`World::pause`].
    pub fn resume(&mut self, id: Id) {
        self.trace(format_args!("resume {id:?}"));
        self.processes[id.0].is_paused = false;
        self.wake_soon(id);
    }

    /// From now on the machine's clock runs `rate` times as fast as the true time.
    pub fn skew(&mut self, id: Id, rate: f64) {
        self.trace(format_args!("skew {id:?} to {rate}"));
        self.processes[id.0].clock.set_rate(self.now, rate);
        self.wake_soon(id);
    }

    /// Tells a running node to retire. It exits by itself when it has handed over.
    pub fn retire(&mut self, id: Id) {
        self.trace(format_args!("retire {id:?}"));
        let process = &mut self.processes[id.0];
        process.node_mut().expect("only a running node can retire").node_mut().retire();
        self.wake_soon(id);
    }

    /// The same, but it keeps its seat.
    pub fn leave(&mut self, id: Id) {
        self.trace(format_args!("leave {id:?}"));
        self.processes[id.0].node_mut().expect("only a running node can leave").node_mut().leave();
        self.wake_soon(id);
    }

    /// Gives the seat of a node that has left to an empty disk at another address.
    pub fn inherit(&mut self, id: Id) {
        let directory = self.directory_mut(id);
        (directory.has_retired, directory.disk) = (false, MemoryStore::new());
        self.move_address(id);
    }

    /// Tells a running node that the disk before its present one is lost for good.
    pub fn give_up_old_disk(&mut self, id: Id) {
        self.processes[id.0].node_mut().expect("the node runs").node_mut().give_up_old_disk();
    }

    /// Gives a running node the seeds of a renewed network file.
    pub fn renew_seeds(&mut self, id: Id, seeds: &[Id]) {
        let seeds = Vec::from_iter(seeds.iter().map(|seed| self.peer(*seed)));
        self.processes[id.0].node_mut().expect("the node runs").node_mut().set_seeds(&seeds, &[]);
    }

    /// Hands a running node an aside that its transport takes for a possible recording.
    pub fn replay_aside(&mut self, from: Id, to: Id, aside: reach::Message) {
        let (from, now) = (self.peer(from), self.processes[to.0].clock.read(self.now));
        let node = self.processes[to.0].node_mut().expect("the node runs");
        node.node_mut().handle_doubted(now, from, aside);
        self.wake_soon(to);
    }

    /// Whether the node has exited, after [`World::retire`].
    pub fn has_retired(&self, id: Id) -> bool {
        self.directory(id).has_retired
    }

    /// Makes a node lie by `plot` from now on, also after restarts.
    pub fn corrupt(&mut self, id: Id, plot: Plot) {
        self.trace(format_args!("corrupt {id:?}: {:?}", plot.tactics));
        if let Some(node) = self.processes[id.0].node_mut() {
            node.set_plot(Some(plot.clone()));
        }
        self.directory_mut(id).plot = Some(plot);
    }

    /// Whether the node was corrupted.
    pub fn is_lying(&self, id: Id) -> bool {
        self.processes[id.0].directory.as_ref().is_some_and(|directory| directory.plot.is_some())
    }

    fn directory(&self, id: Id) -> &Directory {
        self.processes[id.0].directory.as_ref().expect("the id is a node's")
    }

    pub(crate) fn directory_mut(&mut self, id: Id) -> &mut Directory {
        self.processes[id.0].directory.as_mut().expect("the id is a node's")
    }
}
