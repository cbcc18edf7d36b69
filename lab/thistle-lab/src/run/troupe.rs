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
    /// With so many threads at each.
    Elsewhere(Vec<WalletSite>, usize),
}

impl Troupe {
    /// Starts `threads` at each site, or here if there is none.
    pub fn start(
        fleet: &Fleet,
        sites: &[SocketAddr],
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
        let connect = |(site, first_label): (&SocketAddr, u64)| {
            WalletSite::connect(
                *site,
                &crate::site::token(),
                fleet,
                first_label,
                threads,
                tidings.clone(),
            )
            .with_context(|| format!("wallet site {site}"))
        };
        Ok(Self::Elsewhere(
            sites.iter().zip((0..).step_by(threads)).map(connect).collect::<Result<_>>()?,
            threads,
        ))
    }

    pub fn threads(&self) -> usize {
        match self {
            Self::Here(threads) => threads.len(),
            Self::Elsewhere(sites, threads) => sites.len() * threads,
        }
    }

    /// A thread that has ended says so itself.
    pub fn cue(&self, thread: usize, cue: Cue) {
        match self {
            Self::Here(threads) => _ = threads[thread].unbounded_send(cue),
            Self::Elsewhere(sites, threads) => sites[thread / threads].cue(thread % threads, cue),
        }
    }

    pub fn cue_all(&self, cue: impl Fn() -> Cue) {
        (0..self.threads()).for_each(|thread| self.cue(thread, cue()));
    }

    /// Threads in this process share the fleet's own conditions.
    pub fn set_conditions(&self, conditions: &Conditions) {
        if let Self::Elsewhere(sites, _) = self {
            sites.iter().for_each(|site| site.set_conditions(conditions.clone()));
        }
    }
}
