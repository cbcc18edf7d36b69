//! Fetches the old facts of the district's missing zones, each from the members that hold its addresses.

use thistle_crypto::Hash;
use thistle_overlay::{Peer, Prefix, Seat};
use thistle_protocol::Time;
use thistle_store::{Store, StoreError};

use crate::adopting::surroundings::Surroundings;
use crate::causes::Origin;
use crate::context::Context;
use crate::fetching::pages::{Download, MAX_DOWNLOADS, Page, Source};
use crate::liveness::watch::GRACE_TICKS;
use crate::message::{Extent, Span};
use crate::roster::fact::{Certificate, Fact};

/// So many facts go to the disk at once.
const BATCH_FACTS: usize = 4096;

#[derive(Default)]
pub struct Backfill {
    downloads: Vec<(Prefix, Download)>,
    /// Believed, and not yet in the book.
    facts: Vec<Fact>,
    /// A node with a first roster waits for its old facts until then, since its views are not yet its neighbours'.
    awaited_until: Option<Time>,
}

fn keepers(context: &Context, zone: Prefix) -> [Vec<Peer>; 2] {
    let group = |end| context.book.roster().group(end).members().iter().map(Seat::peer).collect();
    [zone.first(), zone.last()].map(group)
}

impl Backfill {
    /// Has the node wait for as long as pages keep coming.
    pub fn await_all(&mut self, context: &Context) {
        self.awaited_until = Some(context.now + context.tick);
    }

    pub fn is_awaited(&self) -> bool {
        self.awaited_until.is_some()
    }

    fn open(&mut self, context: &mut Context, zone: Prefix, span: Span, source: Source) {
        let (lists, longest_retry) = (keepers(context, zone), context.tick * GRACE_TICKS);
        let download =
            Download::open(context, &lists, (Extent::Whole, span), source, longest_retry);
        self.downloads.push((zone, download));
    }

    /// Takes a page's digest.
    pub fn receive(
        &mut self,
        context: &mut Context,
        from: Peer,
        (id, digest): (u64, Hash),
        page: Option<Page>,
        store: &mut dyn Store,
    ) -> Result<(), StoreError> {
        let Some(index) = self.downloads.iter().position(|(_, download)| download.id == id) else {
            return Ok(());
        };
        let (zone, download) = &mut self.downloads[index];
        let lists = keepers(context, *zone);
        let Some((provider, page)) = download.receive(context, &lists, from, digest, page) else {
            return Ok(());
        };
        let (zone, download) = self.downloads.swap_remove(index);
        let rest = download.rest(&page);
        self.facts.extend(page.facts);
        if rest.is_none() || self.facts.len() >= BATCH_FACTS {
            for fact in context.book.fill_in(std::mem::take(&mut self.facts), store)? {
                context.learn(fact, &Certificate::new(), Surroundings::UNKNOWN, Origin::Pages);
            }
        }
        match rest {
            Some(rest) => self.open(context, zone, rest, Source::Listed(provider)),
            None => context.book.complete(zone),
        }
        if self.is_awaited() {
            self.await_all(context);
        }
        Ok(())
    }

    /// Asks for what is missing. Returns whether the node's wait has just ended.
    pub fn advance(&mut self, context: &mut Context) -> bool {
        for (zone, download) in &mut self.downloads {
            if download.retry.fires(context.now) {
                download.ask(context, &keepers(context, *zone), None);
            }
        }
        let missing = context.book.retention().missing.clone();
        for &zone in &missing {
            if self.downloads.len() < MAX_DOWNLOADS
                && self.downloads.iter().all(|(open, _)| *open != zone)
            {
                self.open(context, zone, zone.into(), Source::AllListed);
            }
        }
        self.awaited_until.take_if(|end| missing.is_empty() || context.now >= *end).is_some()
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.downloads
            .iter()
            .map(|(_, download)| download.retry.due)
            .chain(self.awaited_until)
            .min()
    }
}
