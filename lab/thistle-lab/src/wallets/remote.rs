//! Wallets or the audit on another machine: what the two ends say, and the run's end.

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    ops::Range,
    sync::{
        Arc, Mutex,
        mpsc::{self, Sender, SyncSender},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use thistle_fleet::{Conditions, Duty, Fleet, Link, Parcel};
use thistle_runtime::now;

use super::{Clock, Cue, Sighting, Tidings, pulls::Pulls};
use crate::auditing::AuditNews;

/// The quickest of this many round trips sets a site's clock.
const PINGS: usize = 16;
/// Wallets do not outlive their connection, so it bears a far longer silence than that of nodes.
pub const SILENCE_LIMIT: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
pub enum Call {
    Ping,
    Begin {
        network: String,
        clock: Clock,
        threads: Range<usize>,
        conditions: Conditions,
    },
    Conditions(Conditions),
    /// To the site's thread with this rank.
    Cue(usize, Cue),
    /// Follow the run with an audit. The list of genesis outputs has this length, and comes as cargo.
    Audit(usize, #[serde(skip)] Vec<u8>),
    EndAudit,
    /// Send the oldest part of the history that is on offer.
    Pull,
    /// Record no more.
    Close,
}

#[derive(Serialize, Deserialize)]
pub enum Message {
    Pong(u64),
    Tidings(Box<Tidings>),
    Sighting(Sighting),
    Audit(AuditNews),
    /// One more part of the history is ready.
    Offer,
    /// Its length. It comes as cargo.
    Part(usize, #[serde(skip)] Vec<u8>),
    /// No offer follows.
    Closed(Result<(), String>),
}

impl Parcel for Call {
    fn cargo(&self) -> &[u8] {
        if let Self::Audit(_, genesis) = self { genesis } else { &[] }
    }
}

impl Parcel for Message {
    fn cargo(&self) -> &[u8] {
        if let Self::Part(_, part) = self { part } else { &[] }
    }
}

/// Where the run wants what its sites send.
#[derive(Clone)]
pub struct Inboxes {
    pub tidings: Sender<Tidings>,
    pub sightings: Sender<Sighting>,
    pub parts: SyncSender<Vec<u8>>,
    pub pulls: Arc<Pulls>,
}

/// The run's end.
pub struct WalletSite {
    calls: Sender<Call>,
    listener: Mutex<Option<JoinHandle<Result<()>>>>,
}

impl WalletSite {
    /// Starts the `threads` with those numbers there, and an audit if that has somebody to tell.
    pub fn connect(
        site: SocketAddr,
        fleet: &Fleet,
        threads: Range<usize>,
        audit: Option<Sender<AuditNews>>,
        inboxes: Inboxes,
    ) -> Result<Self> {
        let mut link = Link::connect(site, &crate::site::token(), &Duty::Wallets)?;
        ensure!(
            fleet.conditions().outside != Some(site.ip()),
            "real wallets need an IP address that no wallet site has"
        );
        let clock = Clock::best((0..PINGS).map(|_| measure(&mut link)).collect::<Result<_>>()?);
        let (network, conditions) = (fleet.current_network().to_toml(), fleet.conditions());
        link.send(&Call::Begin { network, clock, threads: threads.clone(), conditions })?;
        link.bear_silence(SILENCE_LIMIT)?;
        let (calls, queue) = mpsc::channel();
        thread::spawn(link.sender(queue)?);
        if audit.is_some() {
            let genesis = fleet.genesis().to_bytes();
            _ = calls.send(Call::Audit(genesis.len(), genesis));
        }
        let mut listener =
            Listener { site, calls: calls.clone(), running: threads.collect(), audit, inboxes };
        let listener = thread::spawn(move || {
            let ending = listener.listen(link);
            listener.inboxes.pulls.forget(site);
            ending.inspect_err(|error| listener.give_up(error))
        });
        Ok(Self { calls, listener: Some(listener).into() })
    }

    pub fn call(&self, call: Call) {
        _ = self.calls.send(call);
    }

    /// After [`Call::Close`], waits until the site has handed in all its history.
    pub fn collect(&self) -> Result<()> {
        let listener = self.listener.lock().expect("no holder panics").take();
        listener.map_or(Ok(()), |it| it.join().map_err(|_| anyhow!("its listener panicked"))?)
    }
}

struct Listener {
    site: SocketAddr,
    calls: Sender<Call>,
    running: BTreeSet<usize>,
    audit: Option<Sender<AuditNews>>,
    inboxes: Inboxes,
}

impl Listener {
    fn listen(&mut self, mut link: Link) -> Result<()> {
        let Inboxes { tidings, sightings, parts, pulls } = &self.inboxes;
        let (mut offered, mut is_closed) = (0_isize, false);
        while !is_closed || offered > 0 {
            match link.receive()? {
                Message::Tidings(news) => {
                    if let Tidings::Ended(thread, _) = *news {
                        self.running.remove(&thread);
                    }
                    _ = tidings.send(*news);
                }
                Message::Sighting(sighting) => _ = sightings.send(sighting),
                Message::Audit(news) => _ = self.audit.as_ref().map(|it| it.send(news)),
                Message::Offer => {
                    offered += 1;
                    pulls.offer(self.site, &self.calls);
                }
                Message::Part(length, _) => {
                    offered -= 1;
                    _ = parts.send(link.cargo(length)?);
                    pulls.arrived(self.site);
                }
                Message::Closed(Ok(())) => is_closed = true,
                Message::Closed(Err(cause)) => bail!("it could not keep its history: {cause}"),
                Message::Pong(_) => {}
            }
        }
        Ok(())
    }

    fn give_up(&self, error: &anyhow::Error) {
        let cause = format!("site {}: {error:#}", self.site);
        for thread in &self.running {
            _ = self.inboxes.tidings.send(Tidings::Ended(*thread, Err(cause.clone())));
        }
    }
}

fn measure(link: &mut Link) -> Result<Clock> {
    let sent_us = now().0;
    link.send(&Call::Ping)?;
    let Message::Pong(there_us) = link.receive()? else { bail!("it did not tell its time") };
    Ok(Clock::measured(sent_us, there_us))
}
