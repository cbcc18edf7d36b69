//! Wallets on another machine: both ends of the connection, and the difference between their clocks.

use std::{
    net::SocketAddr,
    sync::mpsc::{self, Sender},
    thread,
};

use anyhow::{Context, Result, bail, ensure};
use futures_channel::mpsc::unbounded;
use serde::{Deserialize, Serialize};
use thistle_fleet::{Conditions, Duty, Fleet, Link, Links};
use thistle_history::{Event, Recorder};
use thistle_protocol::{Network, Time};
use thistle_runtime::{Driver, now};

use super::{Cue, Tidings};

/// The quickest of this many round trips sets a site's clock.
const PINGS: usize = 16;
/// Two clocks part by at most one microsecond in this many.
const DRIFT: u64 = 10_000;
const MAX_THREADS: usize = 256;

/// Converts between this process's clock and the run's. The default is for the run's own process.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Clock {
    /// The run's clock less this one.
    offset_us: i64,
    /// How wrong that could be when it was measured, and when that was by this clock.
    doubt: Option<(u64, u64)>,
}

impl Clock {
    pub fn local(self, run_us: u64) -> Time {
        Time(run_us.saturating_add_signed(self.offset_us.saturating_neg()))
    }

    pub fn run_us(self, local_us: u64) -> u64 {
        local_us.saturating_add_signed(self.offset_us)
    }

    pub fn latest_us(self, local_us: u64) -> u64 {
        self.run_us(local_us) + self.doubt_us(local_us)
    }

    fn doubt_us(self, local_us: u64) -> u64 {
        self.doubt
            .map_or(0, |(doubt_us, set_us)| doubt_us + local_us.saturating_sub(set_us) / DRIFT)
    }

    /// An operation's span grows by the doubt at both ends, so that what the history shows as coming
    /// first really did.
    fn widen(self, event: &mut Event) {
        let (start_us, end_us, saved_us) = match event {
            Event::Write(write) => (
                &mut write.start_us,
                &mut write.end_us,
                write.certificate.as_mut().map(|it| &mut it.at_us),
            ),
            Event::Settle(settle) => (
                &mut settle.start_us,
                &mut settle.end_us,
                settle.certificate.as_mut().map(|it| &mut it.at_us),
            ),
            Event::Awaited { start_us, certificate, .. } => {
                (start_us, &mut certificate.at_us, None)
            }
            Event::Read(read) => (&mut read.start_us, &mut read.end_us, None),
            Event::Saved { at_us, .. } => return *at_us = self.latest_us(*at_us),
            _ => return,
        };
        *start_us = self.run_us(*start_us).saturating_sub(self.doubt_us(*start_us));
        saved_us
            .into_iter()
            .chain([end_us])
            .for_each(|time_us| *time_us = self.latest_us(*time_us));
    }
}

#[derive(Serialize, Deserialize)]
enum Call {
    Ping,
    Begin {
        network: String,
        clock: Clock,
        first_label: u64,
        threads: usize,
        conditions: Conditions,
    },
    Conditions(Conditions),
    Cue(usize, Cue),
}

#[derive(Serialize, Deserialize)]
enum Message {
    Pong(u64),
    Event(Event),
    Tidings(Tidings),
}

/// The run's end.
pub struct WalletSite(Sender<Call>);

impl WalletSite {
    /// Starts `threads` there. Their events go to the fleet's history.
    pub fn connect(
        site: SocketAddr,
        token: &str,
        fleet: &Fleet,
        first_label: u64,
        threads: usize,
        tidings: Sender<Tidings>,
    ) -> Result<Self> {
        let mut link = Link::connect(site, token, &Duty::Wallets)?;
        ensure!(
            fleet.conditions().outside != Some(site.ip()),
            "real wallets need an IP address that no wallet site has"
        );
        let clocks = (0..PINGS).map(|_| measure(&mut link)).collect::<Result<Vec<_>>>()?;
        let clock = clocks.into_iter().min_by_key(|clock| clock.doubt).unwrap_or_default();
        link.send(&Call::Begin {
            network: fleet.current_network().to_toml(),
            clock,
            first_label,
            threads,
            conditions: fleet.conditions(),
        })?;
        let (calls, queue) = mpsc::channel();
        thread::spawn(link.sender(queue)?);
        let fleet = fleet.clone();
        thread::spawn(move || {
            let mut running = threads;
            while running > 0 {
                match link.receive() {
                    Ok(Message::Event(event)) => fleet.record(event),
                    Ok(Message::Tidings(news)) => {
                        running -= usize::from(matches!(news, Tidings::Ended(_)));
                        _ = tidings.send(news);
                    }
                    Ok(Message::Pong(_)) => {}
                    Err(error) => {
                        _ = tidings
                            .send(Tidings::Ended(Err(format!("wallet site {site}: {error:#}"))));
                        return;
                    }
                }
            }
        });
        Ok(Self(calls))
    }

    pub fn cue(&self, thread: usize, cue: Cue) {
        _ = self.0.send(Call::Cue(thread, cue));
    }

    pub fn set_conditions(&self, conditions: Conditions) {
        _ = self.0.send(Call::Conditions(conditions));
    }
}

fn measure(link: &mut Link) -> Result<Clock> {
    let sent_us = now().0;
    link.send(&Call::Ping)?;
    let Message::Pong(there_us) = link.receive()? else { bail!("it did not tell its time") };
    let doubt_us = (now().0 - sent_us).div_ceil(2);
    Ok(Clock {
        offset_us: (sent_us + doubt_us) as i64 - there_us as i64,
        doubt: Some((doubt_us + 1, there_us)),
    })
}

/// The site's end. It runs wallets until the run hangs up.
pub fn serve(mut link: Link) -> Result<()> {
    let links = Links::default();
    let (network, clock, first_label, threads) = loop {
        match link.receive()? {
            Call::Ping => link.send(&Message::Pong(now().0))?,
            Call::Begin { network, clock, first_label, threads, conditions } => {
                links.set(conditions);
                break (Network::from_toml(&network)?, clock, first_label, threads);
            }
            Call::Conditions(_) | Call::Cue(..) => bail!("the run did not begin"),
        }
    };
    ensure!(threads <= MAX_THREADS, "a site runs at most {MAX_THREADS} threads of wallets");
    let address = SocketAddr::new(link.local_address()?.ip(), 0);
    let (outbox, outgoing) = mpsc::channel();
    thread::spawn(link.sender(outgoing)?);
    let start = |label: u64| {
        let ((cues, queue), (tidings, news)) = (unbounded(), mpsc::channel());
        let (network, links, events, relay) =
            (network.clone(), links.clone(), outbox.clone(), outbox.clone());
        // A thread's tidings follow its events, so `Ended` comes after them all.
        thread::spawn(move || news.iter().all(|it| relay.send(Message::Tidings(it)).is_ok()));
        let connect = move || {
            let (mut driver, host) = Driver::host_at(address, &network)?;
            links.govern(&mut driver);
            let (mut recorder, events) = (Recorder::new(&network), events.clone());
            host.observe(move |report| {
                recorder.record(report, |mut event| {
                    clock.widen(&mut event);
                    _ = events.send(Message::Event(event));
                });
            });
            Ok((driver, host))
        };
        (cues, thread::spawn(move || super::play(connect, label, clock, queue, &tidings)))
    };
    let players: Vec<_> = (first_label..).take(threads).map(start).collect();
    let mut finishing = 0;
    loop {
        match link.receive() {
            Ok(Call::Conditions(conditions)) => links.set(conditions),
            Ok(Call::Cue(thread, cue)) => {
                finishing += usize::from(matches!(cue, Cue::Finish { .. }));
                _ = players.get(thread).context("there is no such thread")?.0.unbounded_send(cue);
            }
            Ok(Call::Ping | Call::Begin { .. }) => bail!("the run began twice"),
            Err(_) if finishing == threads => return Ok(()),
            Err(error) => return Err(error.context("the run ended early")),
        }
    }
}

#[cfg(test)]
mod tests {
    use thistle_crypto::PublicKey;
    use thistle_history::{Read, ReadResult};

    use super::*;

    #[test]
    fn a_remote_operation_is_widened_by_the_doubt_and_the_drift() {
        let clock = Clock { offset_us: 5_000_000, doubt: Some((300, 0)) };
        let (key, result) = (PublicKey([0; 32]), ReadResult::Absent);
        let read = |start_us, end_us| {
            Event::Read(Box::new(Read {
                client: 0,
                far: false,
                group: None,
                start_us,
                end_us,
                key,
                result,
                tx: None,
                proof: None,
            }))
        };
        let mut event = read(1_000_000, 2_000_000);
        clock.widen(&mut event);
        assert_eq!(event, read(6_000_000 - 400, 7_000_000 + 500));
        assert_eq!(clock.local(clock.run_us(42)), Time(42));
    }
}
