//! Fetches a first roster, page by page.
//!
//! A page is believed when `f+1` contacts of one list give the same digest for it. That proves it
//! complete as well as true, which matters: a liar who could leave seats out could shape groups.
//! Pages are small, so that a roster that keeps changing spoils only a few of them.
//!
//! The pages themselves come from *helpers*: members found on earlier pages, whom nobody need trust.
//! Joins and the roster both grow with the fleet, so the seeds' traffic would grow with its square.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};
use thistle_crypto::{Hash, PublicKey, hash};
use thistle_overlay::{Peer, Position, Prefix};
use thistle_protocol::Time;
use thistle_protocol::pace::Retry;
use thistle_store::StoreError;

use crate::Departed;
use crate::book::Book;
use crate::context::Context;
use crate::fact::Fact;
use crate::message::{Message, Span};

/// About 7.5 KB. A page with fewer is the last of its span.
const PAGE_FACTS: usize = 128;
/// How many pages are fetched at once. 40,000 facts then take about 30 round trips.
const MAX_LANES: usize = 16;
/// So many helpers may fail before any has helped. Then the contacts send all.
const FIRST_CREDIT: i32 = 2;
const FIRST_RETRY: Duration = Duration::from_millis(400);
const LONGEST_RETRY: Duration = Duration::from_secs(2);

/// Names the first page of a roster in `span`.
pub fn page_digest(span: Span, facts: &[Fact]) -> Hash {
    hash("thistle/roster-page", &(span, facts))
}

/// The answer to [`Message::Fetch`].
pub fn page(book: &Book, id: u64, span: Span, with_facts: bool) -> Message {
    let mut facts = Vec::new();
    // Strides that hold about a page each, so that the cost follows the page and not the roster.
    let depth = (book.count() / PAGE_FACTS).max(1).ilog2() as u8;
    let mut next = Some(span.first);
    while let Some(from) = next.filter(|from| *from <= span.last && facts.len() < PAGE_FACTS) {
        let stride = Prefix::of(from, depth);
        let is_wanted = |fact: &Fact| (from..=span.last).contains(&fact.position());
        facts.extend(book.facts_under(stride).filter(is_wanted));
        next = stride.last().0.checked_add(1).map(Position);
    }
    facts.sort_by_key(Fact::position);
    facts.truncate(PAGE_FACTS);
    Message::Page { id, digest: page_digest(span, &facts), facts: with_facts.then_some(facts) }
}

/// The fetch of the next page of one span.
struct Lane {
    id: u64,
    span: Span,
    /// Each contact's latest digest. An honest one's was true at some time during the fetch.
    digests: BTreeMap<PublicKey, Hash>,
    pages: BTreeMap<PublicKey, (Hash, Vec<Fact>)>,
    /// Those who have been asked for the page itself.
    providers: Vec<PublicKey>,
    helper: Option<Peer>,
    retry: Retry,
}

impl Lane {
    /// Asks every contact for the digest, and `provider`, or else all of them, for the page.
    fn ask(&mut self, context: &mut Context, provider: Option<PublicKey>) {
        let mut peers = context.contacts.concat();
        peers.sort_unstable();
        peers.dedup();
        // The two lists may have one key at two addresses, and the transport tries only the last.
        peers.shuffle(&mut context.random);
        for peer in peers {
            self.ask_one(context, peer, provider.is_none_or(|key| key == peer.key));
        }
    }

    fn ask_one(&mut self, context: &mut Context, peer: Peer, with_facts: bool) {
        if with_facts && !self.providers.contains(&peer.key) {
            self.providers.push(peer.key);
        }
        context.send(peer, &Message::Fetch { id: self.id, span: self.span, with_facts });
    }

    /// The contacts that gave `digest`, if they are enough.
    fn backers(&self, context: &Context, digest: Hash) -> Option<Vec<Peer>> {
        context.contacts.iter().find_map(|list| {
            let mut backers = list.clone();
            backers.retain(|peer| self.digests.get(&peer.key) == Some(&digest));
            (backers.len() >= context.quorum().witnesses()).then_some(backers)
        })
    }
}

pub struct Bootstrap {
    lanes: Vec<Lane>,
    live: Vec<Fact>,
    /// Those that have not gone to the disk yet.
    idle: Vec<Fact>,
    /// The pages that helpers have sent, less those that they failed to. Each failure costs a wait.
    credit: i32,
}

/// Who is first asked for a page.
#[derive(Clone, Copy)]
enum Source {
    AllContacts,
    Contact(PublicKey),
    Helper(Peer),
}

impl Bootstrap {
    pub fn start(context: &mut Context) -> Self {
        let mut bootstrap =
            Self { lanes: Vec::new(), live: Vec::new(), idle: Vec::new(), credit: FIRST_CREDIT };
        bootstrap.open(
            context,
            Span { first: Position(0), last: Position(u64::MAX) },
            Source::AllContacts,
        );
        bootstrap
    }

    fn open(&mut self, context: &mut Context, span: Span, source: Source) {
        let mut lane = Lane {
            id: context.random.random(),
            span,
            digests: BTreeMap::new(),
            pages: BTreeMap::new(),
            providers: Vec::new(),
            helper: None,
            retry: Retry::new(context.now, FIRST_RETRY, LONGEST_RETRY),
        };
        match source {
            Source::AllContacts => lane.ask(context, None),
            Source::Contact(key) => lane.ask(context, Some(key)),
            Source::Helper(peer) => {
                lane.helper = Some(peer);
                lane.ask(context, Some(peer.key));
                lane.ask_one(context, peer, true);
            }
        }
        self.lanes.push(lane);
    }

    /// Takes a [`Message::Page`], and once the roster is complete, returns all of it that
    /// [`Self::shelve`] has not taken.
    pub fn receive(
        &mut self,
        context: &mut Context,
        from: Peer,
        id: u64,
        digest: Hash,
        facts: Option<Vec<Fact>>,
    ) -> Option<Vec<Fact>> {
        let index = self.lanes.iter().position(|lane| lane.id == id)?;
        let lane = &mut self.lanes[index];
        context.contacts.iter().flatten().chain(&lane.helper).find(|peer| peer.key == from.key)?;
        lane.digests.insert(from.key, digest);
        if let Some(facts) = facts.filter(|facts| page_digest(lane.span, facts) == digest) {
            lane.pages.insert(from.key, (digest, facts));
        }
        // A helper's word may be the last to come, and another than the one that has backers.
        let backed = |digest: Hash| Some((digest, lane.backers(context, digest)?));
        let (digest, backers) =
            backed(digest).or_else(|| lane.digests.values().copied().find_map(backed))?;
        let Some((&provider, _)) = lane.pages.iter().find(|(_, (its, _))| *its == digest) else {
            // A page is larger than a digest and comes later, so give the provider a chance
            // until it has contradicted the rest.
            if lane.providers.iter().all(|key| lane.digests.contains_key(key)) {
                let unasked = backers.into_iter().find(|peer| !lane.providers.contains(&peer.key));
                lane.ask_one(context, unasked?, true);
            }
            return None;
        };
        let mut lane = self.lanes.swap_remove(index);
        let (_, facts) = lane.pages.remove(&provider)?;
        let helper = lane.helper.filter(|helper| helper.key == provider);
        self.credit += lane.helper.map_or(0, |_| if helper.is_some() { 1 } else { -1 });
        let rest = facts.get(PAGE_FACTS - 1).and_then(|fact| fact.position().0.checked_add(1));
        if let Some(first) = rest.map(Position).filter(|first| *first <= lane.span.last) {
            let source = helper.map_or(Source::Contact(provider), Source::Helper);
            self.go_on(context, Span { first, ..lane.span }, source, &facts);
        }
        for fact in facts {
            if fact.seat.stage.is_live() { &mut self.live } else { &mut self.idle }.push(fact);
        }
        self.lanes.is_empty().then(|| {
            self.live.append(&mut self.idle);
            std::mem::take(&mut self.live)
        })
    }

    /// Moves the idle seats so far to the disk, if they are more than a node keeps in memory.
    pub fn shelve(&mut self, departed: &Departed) -> Result<(), StoreError> {
        if self.idle.len() > departed.resident_seats() {
            departed.put(&std::mem::take(&mut self.idle))?;
        }
        Ok(())
    }

    /// Fetches `span`, which follows the `page` that `source` has sent.
    fn go_on(&mut self, context: &mut Context, mut span: Span, source: Source, page: &[Fact]) {
        let may_try = self.credit > 0;
        let fresh = |context: &mut Context| {
            let is_contact = |key| context.contacts.iter().flatten().any(|peer| peer.key == key);
            let members = page.iter().map(|fact| fact.seat).filter(|seat| {
                may_try && seat.stage.is_live() && seat.key != context.key && !is_contact(seat.key)
            });
            members.choose(&mut context.random).map_or(source, |seat| Source::Helper(seat.peer()))
        };
        if self.lanes.len() + 2 <= MAX_LANES && span.first < span.last {
            let (middle, source) = (span.first.0.midpoint(span.last.0), fresh(context));
            self.open(context, Span { first: Position(middle + 1), ..span }, source);
            span.last = Position(middle);
        }
        let source = if matches!(source, Source::Helper(_)) { source } else { fresh(context) };
        self.open(context, span, source);
    }

    pub fn advance(&mut self, context: &mut Context) {
        for lane in &mut self.lanes {
            if lane.retry.fires(context.now) {
                lane.ask(context, None);
            }
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.lanes.iter().map(|lane| lane.retry.due).min()
    }
}
