//! The threads that play a run's wallets, wherever they are, and the site of its audit.

use std::{net::SocketAddr, sync::mpsc::Sender, thread};

use futures_channel::mpsc::{UnboundedSender, unbounded};
use thistle_fleet::{Conditions, Fleet, Side};

use super::mishaps::Failures;
use crate::{
    auditing::AuditNews,
    wallets::{
        self, Clock, Cue, Tidings,
        remote::{Call, Inboxes, WalletSite},
    },
};

pub struct Troupe {
    places: Vec<Place>,
    /// One that could not be reached has no connection.
    sites: Vec<(SocketAddr, Option<WalletSite>)>,
    inboxes: Inboxes,
}

enum Place {
    Here(UnboundedSender<Cue>),
    /// Its site, and its rank there.
    Elsewhere(usize, usize),
}

impl Troupe {
    /// Starts so many threads at each site, or `threads` here if there is none.
    pub fn start(
        fleet: &Fleet,
        sites: &[(SocketAddr, usize)],
        threads: usize,
        audit: Option<(SocketAddr, Sender<AuditNews>)>,
        inboxes: Inboxes,
    ) -> Self {
        let start_here = |number| {
            let ((cues, queue), fleet, tidings) =
                (unbounded(), fleet.clone(), inboxes.tidings.clone());
            let connect = move || fleet.connect(Side::Main);
            thread::spawn(move || {
                wallets::play(connect, number, Clock::default(), queue, &tidings)
            });
            Place::Here(cues)
        };
        let places = (0..threads).filter(|_| sites.is_empty()).map(start_here).collect();
        let mut troupe = Self { places, sites: Vec::new(), inboxes };
        audit.into_iter().for_each(|(site, news)| troupe.add_site(fleet, site, 0, Some(news)));
        sites.iter().for_each(|&(site, threads)| troupe.add_site(fleet, site, threads, None));
        troupe
    }

    fn add_site(
        &mut self,
        fleet: &Fleet,
        site: SocketAddr,
        threads: usize,
        audit: Option<Sender<AuditNews>>,
    ) {
        let numbers = self.places.len()..self.places.len() + threads;
        self.places.extend((0..threads).map(|rank| Place::Elsewhere(self.sites.len(), rank)));
        let link =
            WalletSite::connect(site, fleet, numbers.clone(), audit.clone(), self.inboxes.clone());
        if let Err(error) = &link {
            let cause = format!("site {site}: {error:#}");
            numbers.for_each(|it| {
                _ = self.inboxes.tidings.send(Tidings::Ended(it, Err(cause.clone())))
            });
            _ = audit.map(|news| news.send(AuditNews::Failed(cause)));
        }
        self.sites.push((site, link.ok()));
    }

    pub fn site_of(&self, thread: usize) -> Option<SocketAddr> {
        match self.places[thread] {
            Place::Here(_) => None,
            Place::Elsewhere(site, _) => Some(self.sites[site].0),
        }
    }

    pub fn threads(&self) -> usize {
        self.places.len()
    }

    /// A thread that has ended says so itself.
    pub fn cue(&self, thread: usize, cue: Cue) {
        match &self.places[thread] {
            Place::Here(cues) => _ = cues.unbounded_send(cue),
            Place::Elsewhere(site, rank) => {
                _ = self.sites[*site].1.as_ref().map(|site| site.call(Call::Cue(*rank, cue)))
            }
        }
    }

    pub fn cue_all(&self, cue: impl Fn() -> Cue) {
        (0..self.threads()).for_each(|thread| self.cue(thread, cue()));
    }

    fn call_all(&self, call: impl Fn() -> Call) {
        self.sites.iter().flat_map(|(_, site)| site).for_each(|site| site.call(call()));
    }

    /// Threads in this process share the fleet's own conditions.
    pub fn set_conditions(&self, conditions: &Conditions) {
        self.call_all(|| Call::Conditions(conditions.clone()));
    }

    pub fn end_audit(&self) {
        self.call_all(|| Call::EndAudit);
    }

    /// How many parts of the history wait at the sites.
    pub fn history_behind(&self) -> usize {
        self.inboxes.pulls.waiting()
    }

    /// Takes the rest of the history from the sites, which then exit.
    pub fn close(&self, failures: &Failures) {
        self.call_all(|| Call::Close);
        for (address, site) in &self.sites {
            if let Some(Err(error)) = site.as_ref().map(WalletSite::collect) {
                failures.add(format!(
                    "the history lacks the last events of site {address}, so its check may find false faults: {error:#}"
                ));
            }
        }
    }
}
