//! The threads that play a run's wallets, wherever they are.

use std::{net::SocketAddr, sync::mpsc::Sender, thread};

use anyhow::{Context, Result};
use futures_channel::mpsc::{UnboundedSender, unbounded};
use thistle_fleet::{Conditions, Fleet, Side};

use crate::wallets::{
    self, Cue, Tidings,
    remote::{Clock, WalletSite},
};

pub enum Troupe {
    Here(Vec<UnboundedSender<Cue>>),
    /// With each thread's site, and its number there.
    Elsewhere(Vec<(SocketAddr, WalletSite)>, Vec<(usize, usize)>),
}

impl Troupe {
    /// Starts so many threads at each site, or `threads` here if there is none.
    pub fn start(
        fleet: &Fleet,
        sites: &[(SocketAddr, usize)],
        threads: usize,
        tidings: &Sender<Tidings>,
    ) -> Result<Self> {
        if sites.is_empty() {
            let start = |label| {
                let ((cues, queue), fleet, tidings) = (unbounded(), fleet.clone(), tidings.clone());
                thread::spawn(move || {
                    wallets::play(
                        move || fleet.connect(Side::Main),
                        label,
                        Clock::default(),
                        queue,
                        &tidings,
                    )
                });
                cues
            };
            return Ok(Self::Here((0..threads as u64).map(start).collect()));
        }
        let (mut links, mut places, token) = (Vec::new(), Vec::new(), crate::site::token());
        for &(site, threads) in sites {
            let first_label = places.len() as u64;
            let link =
                WalletSite::connect(site, &token, fleet, first_label, threads, tidings.clone());
            places.extend((0..threads).map(|thread| (links.len(), thread)));
            links.push((site, link.with_context(|| format!("wallet site {site}"))?));
        }
        Ok(Self::Elsewhere(links, places))
    }

    pub fn site_of(&self, thread: usize) -> Option<SocketAddr> {
        match self {
            Self::Here(_) => None,
            Self::Elsewhere(sites, places) => Some(sites[places[thread].0].0),
        }
    }

    pub fn threads(&self) -> usize {
        match self {
            Self::Here(threads) => threads.len(),
            Self::Elsewhere(_, places) => places.len(),
        }
    }

    /// A thread that has ended says so itself.
    pub fn cue(&self, thread: usize, cue: Cue) {
        match self {
            Self::Here(threads) => _ = threads[thread].unbounded_send(cue),
            Self::Elsewhere(sites, places) => {
                let (site, thread) = places[thread];
                sites[site].1.cue(thread, cue);
            }
        }
    }

    pub fn cue_all(&self, cue: impl Fn() -> Cue) {
        (0..self.threads()).for_each(|thread| self.cue(thread, cue()));
    }

    /// Threads in this process share the fleet's own conditions.
    pub fn set_conditions(&self, conditions: &Conditions) {
        if let Self::Elsewhere(sites, _) = self {
            sites.iter().for_each(|(_, site)| site.set_conditions(conditions.clone()));
        }
    }
}
