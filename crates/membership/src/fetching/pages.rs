//! Fetches the facts of a span, page by page.
//!
//! A page is believed when `f+1` nodes of one list give the same digest for it. That proves it
//! complete as well as true, which matters: a liar who could leave seats out could shape groups.
//! Pages are small, so that a roster that keeps changing spoils only a few of them.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{Rng, RngExt};
use thistle_crypto::{Hash, PublicKey, hash};
use thistle_overlay::{Peer, Position};
use thistle_protocol::pace::Retry;

use crate::context::Context;
use crate::message::{Extent, Message, Span};
use crate::roster::book::Book;
use crate::roster::fact::Fact;

/// How many pages are fetched at once. 40,000 facts then take about 30 round trips.
pub const MAX_DOWNLOADS: usize = 16;
pub const FIRST_RETRY: Duration = Duration::from_millis(400);

/// A page with fewer is the last of its span. That is 7.5 KB, and twice as much for facts that seldom change.
fn page_facts(extent: Extent) -> usize {
    match extent {
        Extent::Current => 128,
        Extent::Whole => 256,
    }
}

/// Names the first page of a roster in `span`.
pub fn page_digest(span: Span, cutoff: u16, facts: &[Fact]) -> Hash {
    hash("thistle/roster-page", &(span, cutoff, facts))
}

/// The answer to [`Message::Fetch`], unless this node may lack some of it.
pub fn page(book: &Book, id: u64, extent: Extent, span: Span, with_facts: bool) -> Option<Message> {
    let cutoff = match extent {
        Extent::Current => book.cutoff().max(book.retention().horizon),
        Extent::Whole => book.retention().is_whole(span.first, span.last).then_some(0)?,
    };
    let facts = book.page(extent, span, page_facts(extent));
    let digest = page_digest(span, cutoff, &facts);
    Some(Message::Page { id, cutoff, digest, facts: with_facts.then_some(facts) })
}

/// In a random order: two lists may have one key at two addresses, and the transport tries only the last.
pub fn everyone(lists: &[Vec<Peer>], random: &mut impl Rng) -> Vec<Peer> {
    let mut peers = lists.concat();
    peers.sort_unstable();
    peers.dedup();
    peers.shuffle(random);
    peers
}

/// Who is first asked for a page.
#[derive(Clone, Copy)]
pub enum Source {
    AllListed,
    Listed(PublicKey),
    /// One whom nobody need trust.
    Helper(Peer),
}

pub struct Page {
    pub cutoff: u16,
    pub facts: Vec<Fact>,
}

/// The fetch of the next page of one span. Each call is given the lists, each trusted as one group.
pub struct Download {
    pub id: u64,
    extent: Extent,
    span: Span,
    /// Each node's latest digest. An honest one's was true at some time during the fetch.
    digests: BTreeMap<PublicKey, Hash>,
    pages: BTreeMap<PublicKey, (Hash, Page)>,
    /// Those who have been asked for the page itself.
    providers: Vec<PublicKey>,
    pub helper: Option<Peer>,
    pub retry: Retry,
}

impl Download {
    pub fn open(
        context: &mut Context,
        lists: &[Vec<Peer>],
        (extent, span): (Extent, Span),
        source: Source,
        longest_retry: Duration,
    ) -> Self {
        let mut download = Self {
            id: context.random.random(),
            extent,
            span,
            digests: BTreeMap::new(),
            pages: BTreeMap::new(),
            providers: Vec::new(),
            helper: None,
            retry: Retry::new(context.now, FIRST_RETRY, longest_retry),
        };
        match source {
            Source::AllListed => download.ask(context, lists, None),
            Source::Listed(key) => download.ask(context, lists, Some(key)),
            Source::Helper(peer) => {
                download.helper = Some(peer);
                download.ask(context, lists, Some(peer.key));
                download.ask_one(context, peer, true);
            }
        }
        download
    }

    /// Asks everyone listed for the digest, and `provider`, or else all of them, for the page.
    pub fn ask(&mut self, context: &mut Context, lists: &[Vec<Peer>], provider: Option<PublicKey>) {
        for peer in everyone(lists, &mut context.random) {
            self.ask_one(context, peer, provider.is_none_or(|key| key == peer.key));
        }
    }

    fn ask_one(&mut self, context: &mut Context, peer: Peer, with_facts: bool) {
        if with_facts && !self.providers.contains(&peer.key) {
            self.providers.push(peer.key);
        }
        let Self { id, extent, span, .. } = *self;
        context.send(peer, &Message::Fetch { id, extent, span, with_facts });
    }

    /// Takes a [`Message::Page`], and returns the page with its provider once it is believed.
    pub fn receive(
        &mut self,
        context: &mut Context,
        lists: &[Vec<Peer>],
        from: Peer,
        digest: Hash,
        page: Option<Page>,
    ) -> Option<(PublicKey, Page)> {
        lists.iter().flatten().chain(&self.helper).find(|peer| peer.key == from.key)?;
        self.digests.insert(from.key, digest);
        if let Some(page) = page.filter(|it| page_digest(self.span, it.cutoff, &it.facts) == digest)
        {
            self.pages.insert(from.key, (digest, page));
        }
        let backed = |digest: Hash| {
            lists.iter().find_map(|list| {
                let mut backers = list.clone();
                backers.retain(|peer| self.digests.get(&peer.key) == Some(&digest));
                (backers.len() >= context.quorum().witnesses()).then_some((digest, backers))
            })
        };
        // A helper's word may be the last to come, and another than the one that has backers.
        let (digest, backers) =
            backed(digest).or_else(|| self.digests.values().copied().find_map(backed))?;
        let Some((&provider, _)) = self.pages.iter().find(|(_, (its, _))| *its == digest) else {
            // A page is larger than a digest and comes later, so give the provider a chance
            // until it has contradicted the rest.
            if self.providers.iter().all(|key| self.digests.contains_key(key)) {
                let unasked = backers.into_iter().find(|peer| !self.providers.contains(&peer.key));
                self.ask_one(context, unasked?, true);
            }
            return None;
        };
        self.pages.remove(&provider).map(|(_, page)| (provider, page))
    }

    /// What is left of the span after `page`.
    pub fn rest(&self, page: &Page) -> Option<Span> {
        let last = page.facts.get(page_facts(self.extent) - 1)?;
        let first = Position(last.position().0.checked_add(1)?);
        (first <= self.span.last).then_some(Span { first, ..self.span })
    }
}
