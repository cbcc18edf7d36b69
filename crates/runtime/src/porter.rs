//! A busy host's socket on a thread of its own, the *porter*, which does the system calls, the ciphers, the key
//! agreements, the streams and the encodings. The host still sees only messages and the time.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use thistle_protocol::{Fatal, Machine, Message, Peer, Time};

use crate::load::{BUSY_SPACING, thread_cpu};
use crate::{Driver, RuntimeError, Waker, now};

/// Messages that wait for the host, which is over 100 ms of the busiest shop's. Further ones are lost.
const MAX_ARRIVALS: usize = 16_384;

/// A message, or without one word that a stream has moved.
type Arrival = (Peer, Option<Message>);

/// What the two threads share.
pub(crate) struct Hatch {
    arrivals: Mutex<Vec<Arrival>>,
    departures: Mutex<Vec<(Peer, Message)>>,
    is_closed: AtomicBool,
    host: Waker,
    porter: Waker,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl Hatch {
    /// Whether the porter has ended.
    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::Acquire)
    }

    /// As [`Driver::turn`]. The last one began at `last_start`.
    pub fn turn(
        &self,
        machine: &mut dyn Machine,
        last_start: Time,
        max_wait: Duration,
    ) -> Result<(), RuntimeError> {
        self.transmit(machine);
        let end = machine.next_deadline().into_iter().fold(now() + max_wait, Time::min);
        if end > last_start {
            thread::sleep(last_start + BUSY_SPACING - now());
            self.host.wait(end - now())?;
        }
        let (arrivals, start) = (std::mem::take(&mut *lock(&self.arrivals)), now());
        for (from, message) in arrivals {
            match message {
                Some(message) => machine.handle(start, from, message),
                None => machine.note_transfer(start, &from),
            }
        }
        machine.advance(now());
        self.transmit(machine);
        Ok(())
    }

    fn transmit(&self, machine: &mut dyn Machine) {
        let mut messages = Vec::from_iter(std::iter::from_fn(|| machine.poll_transmit()));
        if !messages.is_empty() {
            lock(&self.departures).append(&mut messages);
            self.porter.wake();
        }
    }
}

/// Ends both threads' loops when either's ends, even by a panic.
struct Closer<'a>(&'a Hatch);

impl Drop for Closer<'_> {
    fn drop(&mut self) {
        self.0.is_closed.store(true, Ordering::Release);
        self.0.host.wake();
        self.0.porter.wake();
    }
}

/// What the driver takes for the host.
struct Porter<'a> {
    hatch: &'a Hatch,
    arrived: Vec<Arrival>,
    leaving: VecDeque<(Peer, Message)>,
}

impl Machine for Porter<'_> {
    fn handle(&mut self, _: Time, from: Peer, message: Message) {
        self.arrived.push((from, Some(message)));
    }

    fn note_transfer(&mut self, _: Time, peer: &Peer) {
        if !matches!(self.arrived.last(), Some((last, None)) if last == peer) {
            self.arrived.push((*peer, None));
        }
    }

    fn advance(&mut self, _: Time) {
        if !self.arrived.is_empty() {
            let mut arrivals = lock(&self.hatch.arrivals);
            let room = MAX_ARRIVALS - arrivals.len();
            arrivals.extend(self.arrived.drain(..).take(room));
            drop(arrivals);
            self.hatch.host.wake();
        }
        self.leaving.extend(lock(&self.hatch.departures).drain(..));
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        self.leaving.pop_front()
    }

    fn commit(&mut self) -> Result<(), Fatal> {
        Ok(())
    }

    fn next_deadline(&self) -> Option<Time> {
        None
    }

    /// As a host does.
    fn trusts(&self, _: &Peer) -> bool {
        true
    }
}

impl Driver {
    /// Lends this driver to a porter while `work` gives the host its turns. Gives `None` if the system has no
    /// thread or file for that. Messages that the host has not taken by the end are lost.
    pub(crate) fn with_porter<T>(
        &mut self,
        work: impl FnOnce(&Hatch) -> Result<Option<T>, RuntimeError>,
    ) -> Result<Option<T>, RuntimeError> {
        let Ok(porter) = Waker::new() else { return Ok(None) };
        let (arrivals, departures, is_closed) = Default::default();
        let host = std::mem::replace(&mut self.waker, porter.clone());
        let hatch = Hatch { arrivals, departures, is_closed, host, porter };
        let spacing = std::mem::replace(&mut self.spacing, BUSY_SPACING);
        let outcome = thread::scope(|scope| {
            let builder = thread::Builder::new().name("porter".into());
            let Ok(porter) = builder.spawn_scoped(scope, || self.carry(&hatch)) else {
                return Ok(None);
            };
            let closer = Closer(&hatch);
            let outcome = work(&hatch);
            drop(closer);
            porter.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)).and(outcome)
        });
        (self.waker, self.spacing) = (hatch.host, spacing);
        outcome
    }

    fn carry(&mut self, hatch: &Hatch) -> Result<(), RuntimeError> {
        let _closer = Closer(hatch);
        let mut porter = Porter { hatch, arrived: Vec::new(), leaving: VecDeque::new() };
        while !hatch.is_closed() {
            self.turn(&mut porter, Duration::MAX)?;
        }
        porter.advance(now());
        self.transmit(&mut porter);
        self.statistics.other_threads += thread_cpu();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use thistle_crypto::{Hash, SecretKey};
    use thistle_money::NetworkId;

    use super::*;

    #[derive(Default)]
    struct Echo {
        heard: Vec<Message>,
        outbox: VecDeque<(Peer, Message)>,
        echoes: bool,
    }

    impl Machine for Echo {
        fn handle(&mut self, _: Time, from: Peer, message: Message) {
            self.outbox.extend(self.echoes.then(|| (from, message.clone())));
            self.heard.push(message);
        }

        fn advance(&mut self, _: Time) {}

        fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
            self.outbox.pop_front()
        }

        fn commit(&mut self) -> Result<(), Fatal> {
            Ok(())
        }

        fn next_deadline(&self) -> Option<Time> {
            None
        }

        fn trusts(&self, _: &Peer) -> bool {
            true
        }
    }

    #[test]
    fn messages_pass_through_a_porter_and_then_through_the_driver_again() {
        let (address, network) = (([127, 0, 0, 1], 0).into(), NetworkId(Hash([3; 32])));
        let mut node = Driver::bind(address, SecretKey::from_seed(&[1; 32]), network).unwrap();
        let mut own = Driver::client(address, SecretKey::from_seed(&[2; 32]), network).unwrap();
        let peer = Peer { key: node.key(), address: node.local_address() };
        let (mut host, mut server) = (Echo::default(), Echo { echoes: true, ..Echo::default() });
        let (messages, tick) = ([1, 2].map(|it| Message::Membership(vec![it])), BUSY_SPACING);
        host.outbox.push_back((peer, messages[0].clone()));
        let carried = own.with_porter(|hatch| {
            while host.heard.is_empty() {
                hatch.turn(&mut host, Time(0), tick)?;
                node.turn(&mut server, tick)?;
            }
            Ok(Some(()))
        });
        assert!(carried.unwrap().is_some() && !own.statistics().other_threads.is_zero());
        host.outbox.push_back((peer, messages[1].clone()));
        while host.heard.len() < 2 {
            own.turn(&mut host, tick).and_then(|()| node.turn(&mut server, tick)).unwrap();
        }
        assert_eq!(host.heard, messages);
    }
}
