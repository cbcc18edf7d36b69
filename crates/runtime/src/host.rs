//! Running a wallet's or a tool's async code on a socket.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    ops::ControlFlow::{self, Break, Continue},
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, Wake},
    thread::{self, ThreadId},
    time::Duration,
};

use thistle_client::Host;
use thistle_crypto::SecretKey;
use thistle_protocol::{Family, Machine, Network};
use thistle_transport::Role;
use thistle_tunnel::{Pilot, Piloted};

use crate::load::{Load, SPARE_CORES, thread_cpu};
use crate::{Driver, RuntimeError, Waker, names, now, random_seed, versions::Versions, wire::Wire};

impl Driver {
    /// A client of `network` with a random identity, on any free port.
    ///
    /// It speaks the network's address family. If all seeds are on loopback, so is it. In
    /// [`Self::block_on`] it falls back to the file's gateways when UDP does not get through.
    pub fn host(network: &Network) -> Result<(Self, Host), RuntimeError> {
        let family = network.family();
        let is_local = network.named_seeds().is_empty()
            && network.seeds.iter().all(|seed| seed.address.ip().is_loopback());
        let ip: IpAddr = match (family, is_local) {
            (Family::V4, true) => Ipv4Addr::LOCALHOST.into(),
            (Family::V4, false) => Ipv4Addr::UNSPECIFIED.into(),
            (Family::V6, true) => Ipv6Addr::LOCALHOST.into(),
            (Family::V6, false) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let wire = match Wire::bind(SocketAddr::new(ip, 0)) {
            Err(_) if !network.gateways().is_empty() => Wire::without_udp(),
            wire => wire.map_err(|cause| RuntimeError::Family { family, cause })?,
        };
        let (driver, host) = Self::piloted_host(wire, network)?;
        let network = network.clone();
        driver.allow_deputies(&host, move || Self::host(&network));
        Ok((driver, host))
    }

    /// A client of `network` with a random identity, at `address`. It uses no gateway.
    pub fn host_at(address: SocketAddr, network: &Network) -> Result<(Self, Host), RuntimeError> {
        let wire = Wire::bind(address).map_err(|cause| RuntimeError::Bind { address, cause })?;
        Self::host_on(wire, network)
    }

    /// A client of `network` with a random identity, that uses only the file's gateways.
    pub fn host_without_udp(network: &Network) -> Result<(Self, Host), RuntimeError> {
        Self::piloted_host(Wire::without_udp(), network)
    }

    fn piloted_host(wire: Wire, network: &Network) -> Result<(Self, Host), RuntimeError> {
        let has_udp = wire.udp.is_some();
        let (mut driver, host) = Self::host_on(wire, network)?;
        driver.pilot = Some(Box::new(Pilot::new(network, has_udp, host.client().random_u64())));
        Ok((driver, host))
    }

    fn host_on(wire: Wire, network: &Network) -> Result<(Self, Host), RuntimeError> {
        let secret = SecretKey::from_seed(&random_seed()?);
        let mut driver = Self::on(wire, secret, network.id(), Role::Client)?;
        driver.versions = Versions::of_client(network);
        let host = Host::new(network, driver.key(), random_seed()?, now());
        host.set_helpers(crate::helpers::hand_over);
        let waker = driver.waker();
        host.set_waker(move || waker.wake());
        drop(host.client().spawn(names::follow(host.client(), names::system)));
        Ok((driver, host))
    }

    /// Drives `host`, with all its tasks, until `future` is done. The future may borrow.
    pub fn block_on<T>(
        &mut self,
        host: &mut Host,
        future: impl Future<Output = T>,
    ) -> Result<T, RuntimeError> {
        let (thread, driver) = (thread::current().id(), self.waker());
        let signal = Arc::new(Signal { is_woken: AtomicBool::new(true), thread, driver });
        let waker = signal.clone().into();
        let mut future = pin!(future);
        // Without an output, it gives how long the next turn may wait.
        let mut poll = || {
            if signal.is_woken.swap(false, Ordering::AcqRel)
                && let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker))
            {
                return Break(output);
            }
            let is_woken = signal.is_woken.load(Ordering::Acquire);
            Continue(if is_woken { Duration::ZERO } else { Duration::MAX })
        };
        let mut load = Load::new(now(), thread_cpu());
        // The host's clock stood still while nobody drove it.
        host.advance(now());
        let output = loop {
            let max_wait = match poll() {
                Break(output) => break output,
                Continue(max_wait) => max_wait,
            };
            self.with_pilot(host, |driver, machine| driver.turn(machine, max_wait))?;
            self.versions.check(now(), self.statistics.messages_received > 0)?;
            check_level(host)?;
            let is_busy = load.is_busy(now(), thread_cpu);
            host.client().set_host_busy(is_busy);
            if is_busy
                && *SPARE_CORES > 0
                && !self.is_deputy
                && self.statistics.messages_received > 0
                && self.socket.tunnels.is_idle()
                && let Some(output) = self.drive_busy(host, &mut load, &mut poll)?
            {
                break output;
            }
        };
        self.with_pilot(host, |driver, machine| driver.transmit(machine));
        Ok(output)
    }

    /// Drives `host` with a porter and deputies, until `poll` has an output, the `load` has fallen, or the pilot
    /// wants a gateway.
    fn drive_busy<T>(
        &mut self,
        host: &mut Host,
        load: &mut Load,
        poll: &mut impl FnMut() -> ControlFlow<T, Duration>,
    ) -> Result<Option<T>, RuntimeError> {
        let mut pilot = self.pilot.take();
        let outcome = self.with_porter(|hatch| {
            while load.is_busy(now(), thread_cpu)
                && !hatch.is_closed()
                && !pilot.as_ref().is_some_and(|pilot| pilot.has_action())
            {
                let max_wait = match poll() {
                    Break(output) => return Ok(Some(output)),
                    Continue(max_wait) => max_wait.min(load.next_look() - now()),
                };
                let last_start = host.client().now();
                match &mut pilot {
                    Some(pilot) => {
                        hatch.turn(&mut Piloted { host, pilot }, last_start, max_wait)?
                    }
                    None => hatch.turn(host, last_start, max_wait)?,
                }
                check_level(host)?;
            }
            Ok(None)
        });
        self.pilot = pilot;
        self.with_pilot(host, |_, _| ());
        outcome
    }

    /// Does `work` on the host as its pilot sees it, and then what the pilot asks.
    fn with_pilot<T>(
        &mut self,
        host: &mut Host,
        work: impl FnOnce(&mut Self, &mut dyn Machine) -> T,
    ) -> T {
        let Some(mut pilot) = self.pilot.take() else { return work(self, host) };
        host.client().set_room(self.socket.tunnels.room_bytes());
        // Ahead of the turn's own, so that a refusal is known before the turn waits.
        self.transmit(&mut Piloted { host, pilot: &mut pilot });
        self.socket.tunnels.flush(&host.client());
        self.socket.tunnels.awaits_room = host.client().lacks_room();
        if self.statistics().send_failures > 0 && self.statistics().datagrams_sent == 0 {
            pilot.udp_refused(now());
        }
        let outcome = work(self, &mut Piloted { host, pilot: &mut pilot });
        self.socket.tunnels.flush(&host.client());
        let waker = self.waker();
        self.socket.tunnels.follow(&mut pilot, &host.client(), &waker);
        self.pilot = Some(pilot);
        outcome
    }
}

fn check_level(host: &Host) -> Result<(), RuntimeError> {
    host.take_outdated().map_or(Ok(()), |lowest| Err(RuntimeError::Outdated { lowest }))
}

struct Signal {
    is_woken: AtomicBool,
    thread: ThreadId,
    driver: Waker,
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, Ordering::Release);
        // The driver's own thread is not waiting, so it needs no system call.
        if thread::current().id() != self.thread {
            self.driver.wake();
        }
    }
}
