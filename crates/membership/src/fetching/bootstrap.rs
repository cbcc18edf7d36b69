//! Fetches a first roster: the current facts, in [`crate::fetching::pages`] on whose digests the contacts agree.
//! It counts once the [`crate::fetching::seams`] between those have been checked.
//!
//! The pages themselves come from *helpers*: members found on earlier pages, whom nobody need trust.
//! Joins and the roster both grow with the fleet, so the seeds' traffic would grow with its square.

use std::time::Duration;

use rand::seq::IteratorRandom;
use thistle_crypto::Hash;
use thistle_overlay::{Peer, Position, Prefix, Roster};
use thistle_protocol::Time;
use thistle_protocol::pace::Retry;
use thistle_store::StoreError;

use crate::Departed;
use crate::adopting::polls::Agreement;
use crate::context::Context;
use crate::fetching::pages::{Download, FIRST_RETRY, MAX_DOWNLOADS, Page, Source};
use crate::fetching::seams::Seams;
use crate::message::{Extent, Span};
use crate::roster::fact::Fact;

/// So many helpers may fail before any has helped. Then the contacts send all.
const FIRST_CREDIT: i32 = 2;
const LONGEST_RETRY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Bootstrap {
    downloads: Vec<Download>,
    seams: Seams,
    /// The highest of any page.
    cutoff: u16,
    resident: Vec<Fact>,
    /// Idle seats without a date that have not gone to the disk yet.
    undated: Vec<Fact>,
    /// The pages that helpers have sent, less those that they failed to. Each failure costs a wait.
    credit: i32,
}

impl Bootstrap {
    pub fn start(context: &mut Context) -> Self {
        let mut bootstrap = Self { credit: FIRST_CREDIT, ..Self::default() };
        bootstrap.open(context, Prefix::ROOT.into(), Source::AllListed);
        bootstrap
    }

    fn open(&mut self, context: &mut Context, span: Span, source: Source) {
        let (lists, wanted) = (context.contacts.clone(), (Extent::Current, span));
        self.seams.add_around(span);
        self.downloads.push(Download::open(context, &lists, wanted, source, LONGEST_RETRY));
    }

    /// Takes a page's digest, and once the roster is complete, returns all of it that
    /// [`Self::shelve`] has not taken.
    pub fn receive(
        &mut self,
        context: &mut Context,
        from: Peer,
        (id, digest): (u64, Hash),
        page: Option<Page>,
    ) -> Option<Page> {
        let index = self.downloads.iter().position(|download| download.id == id)?;
        let lists = context.contacts.clone();
        let (provider, page) =
            self.downloads[index].receive(context, &lists, from, digest, page)?;
        let download = self.downloads.swap_remove(index);
        let helper = download.helper.filter(|helper| helper.key == provider);
        self.credit += download.helper.map_or(0, |_| if helper.is_some() { 1 } else { -1 });
        if let Some(rest) = download.rest(&page) {
            let source = helper.map_or(Source::Listed(provider), Source::Helper);
            self.go_on(context, rest, source, &page.facts);
        }
        self.cutoff = self.cutoff.max(page.cutoff);
        for fact in page.facts {
            let is_resident = fact.seat.stage.is_live() || fact.seat.stage.date() > 0;
            if is_resident { &mut self.resident } else { &mut self.undated }.push(fact);
        }
        if self.downloads.is_empty() {
            self.check_seams(context);
        }
        (self.downloads.is_empty() && !self.seams.is_checking()).then(|| self.take())
    }

    fn check_seams(&mut self, context: &mut Context) {
        let members = self.resident.iter().map(|fact| fact.seat).filter(|it| it.stage.is_live());
        let roster = Roster::new(context.quorum(), members);
        let retry = Retry::new(context.now, FIRST_RETRY, LONGEST_RETRY);
        let unchecked = self.seams.check(context, &roster, retry);
        self.fetch_again(context, unchecked);
    }

    /// Takes a contact's answers about the seams, and returns what [`Self::receive`] does.
    pub fn hear(
        &mut self,
        context: &Context,
        from: Peer,
        answers: &[(u64, Agreement)],
    ) -> Option<Page> {
        self.seams.hear(context, from, answers).then(|| self.take())
    }

    fn take(&mut self) -> Page {
        self.resident.append(&mut self.undated);
        Page { cutoff: self.cutoff, facts: std::mem::take(&mut self.resident) }
    }

    /// Those that find no download will fail the next check too.
    fn fetch_again(&mut self, context: &mut Context, scopes: Vec<Prefix>) {
        for scope in scopes.into_iter().take(MAX_DOWNLOADS) {
            self.seams.stop();
            for facts in [&mut self.resident, &mut self.undated] {
                facts.retain(|fact| !scope.contains(fact.position()));
            }
            self.open(context, scope.into(), Source::AllListed);
        }
    }

    /// Moves the undated idle seats so far to the disk, if they are more than a node keeps in memory.
    pub fn shelve(&mut self, departed: &Departed) -> Result<(), StoreError> {
        if self.undated.len() > departed.resident_seats() {
            departed.put(&std::mem::take(&mut self.undated))?;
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
        if self.downloads.len() + 2 <= MAX_DOWNLOADS && span.first < span.last {
            let (middle, source) = (span.first.0.midpoint(span.last.0), fresh(context));
            self.open(context, Span { first: Position(middle + 1), ..span }, source);
            span.last = Position(middle);
        }
        let source = if matches!(source, Source::Helper(_)) { source } else { fresh(context) };
        self.open(context, span, source);
    }

    pub fn advance(&mut self, context: &mut Context) {
        for download in &mut self.downloads {
            if download.retry.fires(context.now) {
                download.ask(context, &context.contacts.clone(), None);
            }
        }
        let failed = self.seams.advance(context);
        self.fetch_again(context, failed);
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.downloads
            .iter()
            .map(|download| download.retry.due)
            .chain(self.seams.next_deadline())
            .min()
    }
}
