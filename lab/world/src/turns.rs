//! The passing of time: which machine runs next, and what one turn of it is.

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_store::Store;

use crate::process::Program;
use crate::{Envelope, Id, World};

/// The least time between two turns of one machine.
const TURN: Duration = Duration::from_micros(10);

/// A machine that wants this many turns in a row without a break would keep a real core busy.
const MAX_RESTLESS_TURNS: u32 = 20_000;

/// What a socket's buffer holds for a machine that is not reading.
const MAX_WAITING_MESSAGES: usize = 4096;

pub enum Event {
    Arrival(Box<Envelope>),
    Wake(Id),
}

/// Events by time, and then in the order in which they were added.
#[derive(Default)]
pub struct Agenda {
    events: BTreeMap<(Duration, u64), Event>,
    added: u64,
}

impl Agenda {
    pub fn add(&mut self, time: Duration, event: Event) {
        self.added += 1;
        self.events.insert((time, self.added), event);
    }

    fn take_due(&mut self, limit: Duration) -> Option<(Duration, Event)> {
        let entry = self.events.first_entry().filter(|entry| entry.key().0 <= limit)?;
        Some((entry.key().0, entry.remove()))
    }
}

impl World {
    /// Runs for exactly this long.
    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.step_before(end).is_some() {}
    }

    /// Runs until `is_done`, which is asked after every turn. Returns false if `limit` passes first.
    #[must_use]
    pub fn run_until(&mut self, limit: Duration, mut is_done: impl FnMut(&World) -> bool) -> bool {
        let end = self.now + limit;
        while !is_done(self) {
            if self.step_before(end).is_none() {
                return false;
            }
        }
        true
    }

    /// Runs the next turn of any machine. Returns false if there will never be one.
    pub fn step(&mut self) -> bool {
        self.next_turn(Duration::MAX).is_some()
    }

    /// Runs the next turn and says whose it was. If none is due by `end`, moves the time there.
    pub fn step_before(&mut self, end: Duration) -> Option<Id> {
        let stepped = self.next_turn(end);
        if stepped.is_none() {
            self.now = self.now.max(end);
        }
        stepped
    }

    fn next_turn(&mut self, end: Duration) -> Option<Id> {
        // A script, or a task on another host, may have woken a task since the last turn.
        for index in 0..self.clients.len() {
            let id = self.clients[index];
            if self.processes[id.0].host().is_some_and(|host| host.has_ready_tasks()) {
                self.wake_soon(id);
            }
        }
        loop {
            let (time, event) = self.agenda.take_due(end)?;
            self.now = time;
            match event {
                Event::Arrival(envelope) => self.arrive(envelope),
                Event::Wake(id) if self.processes[id.0].wakes_at == Some(time) => {
                    self.processes[id.0].wakes_at = None;
                    if self.processes[id.0].is_syncing {
                        self.commit(id);
                    } else {
                        self.work(id);
                    }
                    return Some(id);
                }
                Event::Wake(_) => {}
            }
        }
    }

    fn arrive(&mut self, envelope: Box<Envelope>) {
        let Envelope { from, to, receiver, .. } = *envelope;
        let process = &self.processes[to.0];
        let is_listening = process.program.is_some() && process.peer == receiver;
        if is_listening && process.arrived.len() < MAX_WAITING_MESSAGES {
            self.trace_message(from, to, &envelope.message);
            self.processes[to.0].arrived.push(envelope);
            self.wake_soon(to);
        }
    }

    pub(crate) fn wake_soon(&mut self, id: Id) {
        self.wake_by(id, self.now + TURN);
    }

    fn wake_by(&mut self, id: Id, time: Duration) {
        let process = &mut self.processes[id.0];
        let is_due = process.wakes_at.is_some_and(|due| due <= time || process.is_syncing);
        if process.program.is_some() && !process.is_paused && !is_due {
            process.wakes_at = Some(time);
            if time != process.booked || time == self.now {
                self.agenda.add(time, Event::Wake(id));
            }
            if time > self.now + TURN && !process.is_syncing {
                process.booked = time;
            }
        }
    }

    /// The first half of a turn. A crash during the fsync that follows loses its writes, but not
    /// the messages that it has sent.
    fn work(&mut self, id: Id) {
        let process = &mut self.processes[id.0];
        let now = process.clock.read(self.now);
        let message_time = self.message_times.get(&id).copied().unwrap_or_default();
        let busy_until = self.now + message_time * process.arrived.len() as u32;
        let mut arrived = std::mem::take(&mut process.arrived);
        arrived.drain(..).for_each(|it| process.handle(now, it.sender, it.message));
        process.arrived = arrived;
        process.program.as_mut().expect("only a running machine wakes").machine().advance(now);
        self.send_all(id);

        let process = &mut self.processes[id.0];
        let is_dirty = process.directory.as_ref().is_some_and(|it| it.disk.is_dirty());
        if !is_dirty && busy_until == self.now {
            self.commit(id);
        } else if process.dies_before_commit {
            self.crash(id);
        } else {
            process.is_syncing = true;
            let synced_at = busy_until + self.up_to(self.longest_fsync);
            self.wake_by(id, synced_at);
        }
    }

    fn commit(&mut self, id: Id) {
        let process = &mut self.processes[id.0];
        process.is_syncing = false;
        if let Some(Err(error)) = process.program.as_mut().map(|program| program.machine().commit())
        {
            self.trace(format_args!("{id:?} failed: {error}"));
            self.failures.push((id, error.to_string()));
            return self.crash(id);
        }
        self.send_all(id);
        if self.node(id).is_some_and(|node| !node.is_on_copy()) {
            self.directory_mut(id).has_copied_files = false;
        }
        if self.node(id).is_some_and(|node| node.has_retired()) {
            self.trace(format_args!("{id:?} has retired"));
            self.directory_mut(id).has_retired = true;
            return self.crash(id);
        }
        if self.node(id).is_some_and(|node| node.whereabouts().displaced_by.is_some()) {
            self.trace(format_args!("{id:?} gives way to another process with its key"));
            return self.crash(id);
        }
        self.plan_next_turn(id);
    }

    fn send_all(&mut self, id: Id) {
        let poll = |program: &mut Program| program.machine().poll_transmit();
        while let Some((to, message)) = self.processes[id.0].program.as_mut().and_then(poll) {
            self.transmit(id, to, message, true);
        }
        let now = self.processes[id.0].clock.read(self.now);
        while let Some((to, packet)) =
            self.processes[id.0].streams.as_mut().and_then(|streams| streams.poll_transmit(now))
        {
            self.envelope(id, to, packet)
                .into_iter()
                .for_each(|it| self.launch(it, Duration::ZERO));
        }
    }

    fn plan_next_turn(&mut self, id: Id) {
        let process = &mut self.processes[id.0];
        let deadline =
            process.program.as_mut().and_then(|program| program.machine().next_deadline());
        let streams = process.streams.as_ref().and_then(|streams| streams.next_deadline());
        let due =
            deadline.into_iter().chain(streams).min().map(|deadline| process.clock.when(deadline));
        let is_restless = due.is_some_and(|due| due <= self.now);
        process.restless_turns = if is_restless { process.restless_turns + 1 } else { 0 };
        assert!(
            process.restless_turns < MAX_RESTLESS_TURNS,
            "{id:?} spins: its deadline stays in the past"
        );
        if !process.arrived.is_empty() {
            self.wake_soon(id);
        } else if let Some(due) = due {
            self.wake_by(id, due.max(self.now + TURN));
        }
    }

    /// Gives a node a capacity: each message that it gets makes its turn this much longer.
    pub fn set_message_time(&mut self, id: Id, time: Duration) {
        self.message_times.insert(id, time);
    }

    /// Each node that stopped with a fatal error, and that error.
    pub fn failures(&self) -> &[(Id, String)] {
        &self.failures
    }
}
