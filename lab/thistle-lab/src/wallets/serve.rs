//! A site's end of the connection, when it runs wallets or the audit.

use std::{
    net::SocketAddr,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    thread,
};

use anyhow::{Context, Result, bail, ensure};
use futures_channel::mpsc::unbounded;
use thistle_fleet::{Link, Links};
use thistle_history::Recorder;
use thistle_money::GenesisTree;
use thistle_protocol::Network;
use thistle_runtime::{Driver, now};

use super::{
    Sighting,
    remote::{Call, Message, SILENCE_LIMIT},
    spool::Spool,
};

const MAX_THREADS: usize = 256;

/// Serves until the run hangs up. The history and the audit's cache go in `directory`.
pub fn serve(mut link: Link, directory: &Path) -> Result<()> {
    let links = Links::default();
    let (network, clock, threads) = loop {
        match link.receive()? {
            Call::Ping => link.send(&Message::Pong(now().0))?,
            Call::Begin { network, clock, threads, conditions } => {
                links.set(conditions);
                break (Network::from_toml(&network)?, clock, threads);
            }
            _ => bail!("the run did not begin"),
        }
    };
    ensure!(threads.len() <= MAX_THREADS, "a site runs at most {MAX_THREADS} threads of wallets");
    link.bear_silence(SILENCE_LIMIT)?;
    let ((outbox, outgoing), (events, recorded)) = (mpsc::channel(), mpsc::channel());
    thread::spawn(link.sender(outgoing)?);
    let spool = Arc::new(Spool::new(directory).context("cannot keep the history")?);
    let (filled, offers) = (Arc::clone(&spool), outbox.clone());
    thread::spawn(move || {
        let ending = filled.fill(&recorded, || _ = offers.send(Message::Offer));
        _ = offers.send(Message::Closed(ending.map_err(|error| error.to_string())));
    });
    let connect = {
        let address = SocketAddr::new(link.local_address()?.ip(), 0);
        let (network, links, events, outbox) =
            (network.clone(), links.clone(), events.clone(), outbox.clone());
        move || {
            let (mut driver, host) = Driver::host_at(address, &network)?;
            links.govern(&mut driver);
            let (mut recorder, events, outbox) =
                (Recorder::new(&network), events.clone(), outbox.clone());
            host.observe(move |report| {
                recorder.record(report, |mut event| {
                    clock.widen(&mut event);
                    Sighting::of(&event).for_each(|it| _ = outbox.send(Message::Sighting(it)));
                    _ = events.send(Some(event));
                });
            });
            Ok((driver, host))
        }
    };
    let start = |number: usize| {
        let ((cues, queue), (tidings, news)) = (unbounded(), mpsc::channel());
        let (connect, relay) = (connect.clone(), outbox.clone());
        thread::spawn(move || {
            news.iter().all(|it| relay.send(Message::Tidings(Box::new(it))).is_ok())
        });
        thread::spawn(move || super::play(connect, number, clock, queue, &tidings));
        cues
    };
    let players = Vec::from_iter(threads.map(start));
    let (is_audit_ending, mut is_closed) = (Arc::<AtomicBool>::default(), false);
    loop {
        match link.receive() {
            Ok(Call::Conditions(conditions)) => links.set(conditions),
            Ok(Call::Cue(rank, cue)) => {
                _ = players.get(rank).context("there is no such thread")?.unbounded_send(cue)
            }
            Ok(Call::Audit(length, _)) => {
                let genesis = GenesisTree::from_bytes(&link.cargo(length)?, network.genesis())?;
                let (connect, directory, outbox, is_ending) = (
                    connect.clone(),
                    directory.to_owned(),
                    outbox.clone(),
                    Arc::clone(&is_audit_ending),
                );
                let tell = move |news| _ = outbox.send(Message::Audit(news));
                thread::spawn(move || {
                    crate::auditing::audit(connect, genesis, &directory, Some(&is_ending), tell)
                });
            }
            Ok(Call::EndAudit) => is_audit_ending.store(true, Ordering::SeqCst),
            Ok(Call::Pull) => {
                let part = spool.take().context("cannot read the history")?;
                _ = outbox.send(Message::Part(part.len(), part));
            }
            Ok(Call::Close) => (is_closed, _) = (true, events.send(None)),
            Ok(Call::Ping | Call::Begin { .. }) => bail!("the run began twice"),
            Err(_) if is_closed => return Ok(()),
            Err(error) => return Err(error.context("the run ended early")),
        }
    }
}
