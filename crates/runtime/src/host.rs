//! Running a wallet's or a tool's async code on a socket.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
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

use crate::{Driver, RuntimeError, Waker, names, now, random_seed, versions::Versions};

impl Driver {
    /// A client of `network` with a random identity, on any free port.
    ///
    /// It speaks the network's address family. If all seeds are on loopback, so is it.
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
        Self::host_at(SocketAddr::new(ip, 0), network).map_err(|error| match error {
            RuntimeError::Bind { cause, .. } => RuntimeError::Family { family, cause },
            other => other,
        })
    }

    /// A client of `network` with a random identity, at `address`.
    pub fn host_at(address: SocketAddr, network: &Network) -> Result<(Self, Host), RuntimeError> {
        let mut driver =
            Self::client(address, SecretKey::from_seed(&random_seed()?), network.id())?;
        driver.versions = Versions::of_client(network);
        let host = Host::new(network, driver.key(), random_seed()?, now());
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
        // The host's clock stood still while nobody drove it.
        host.advance(now());
        loop {
            if signal.is_woken.swap(false, Ordering::AcqRel)
                && let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker))
            {
                self.transmit(host);
                return Ok(output);
            }
            let is_woken = signal.is_woken.load(Ordering::Acquire);
            self.turn(host, if is_woken { Duration::ZERO } else { Duration::MAX })?;
            self.versions.check(now(), self.statistics().messages_received > 0)?;
            host.take_outdated().map_or(Ok(()), |lowest| Err(RuntimeError::Outdated { lowest }))?;
        }
    }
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
