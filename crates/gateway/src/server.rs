//! The gateway's thread.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use mio::{Events, Interest, Poll, Token};

use crate::connection::Id;
use crate::destinations::Update;
use crate::door::Door;
use crate::relay::Relay;
use crate::{Gauge, Status};

const LISTENER: Token = Id::OWN.tcp();
pub(crate) const WAKER: Token = Id::OWN.udp();
const EVENTS: usize = 1024;
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// Added to the thread's niceness. On a core that both want, the node then gets three quarters.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 5;

pub(crate) struct Server {
    pub poll: Poll,
    pub door: Door,
    pub relay: Relay,
    pub updates: Receiver<Update>,
    pub gauge: Gauge,
    pub stop: Arc<AtomicBool>,
}

impl Server {
    pub fn run(&mut self) -> io::Result<()> {
        // Only Linux keeps it for each thread. A refusal leaves the gateway its node's equal.
        #[cfg(target_os = "linux")]
        let _ = rustix::process::nice(NICENESS);
        self.poll.registry().register(&mut self.door.listener, LISTENER, Interest::READABLE)?;
        let (mut events, mut sweep_at) = (Events::with_capacity(EVENTS), Instant::now());
        while !self.stop.load(Ordering::Acquire) {
            let now = Instant::now();
            let deadlines = [self.relay.next_deadline(now), self.door.has_callers.then_some(now)];
            let deadline = deadlines.into_iter().flatten().fold(sweep_at, Instant::min);
            match self.poll.poll(&mut events, Some(deadline - now)) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
            let now = Instant::now();
            self.updates.try_iter().for_each(|update| self.relay.destinations.update(update));
            self.take(now, &events);
            if self.door.has_callers {
                self.door.accept(now, self.poll.registry());
            }
            self.relay.advance(now);
            if sweep_at <= now {
                sweep_at = now + SWEEP_INTERVAL;
                self.door.sweep(now);
                self.relay.sweep(now);
            }
            self.gauge.write(self.relay.status);
        }
        Ok(())
    }

    fn take(&mut self, now: Instant, events: &Events) {
        for event in events {
            self.door.has_callers |= event.token() == LISTENER;
            let id = Id::of(event.token());
            match self.door.read(id) {
                Some((stream, Ok(visitor))) => {
                    self.relay.admit(now, id, stream, visitor, self.poll.registry());
                }
                Some((stream, Err(refusal))) => self.relay.refuse(stream, refusal),
                None => self.relay.note(now, event),
            }
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.gauge.write(Status { address: None, connections: 0, ..self.relay.status });
    }
}
