//! Fetching all of an inbox.
//!
//! A note may be held by just one honest member of the majority that answers, so one member's
//! listing of an id must be followed up, and yet a liar's must not hold things up. So each member
//! is paged through by itself, and is *finished* once every id that it listed has been fetched from
//! anyone, or asked of it and answered. The listing ends when a majority is finished.
//!
//! A member that has finished needs to list only what it has taken since. So a long inbox, which nobody
//! clears while a view key is served, is read from each member's [bookmark](Bookmarks).

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, Fuse, FutureExt, select, try_join_all};
use thistle_crypto::PublicKey;
use thistle_money::Note;
use thistle_overlay::{Group, GroupId};
use thistle_protocol::inbox::{NoteId, Pass};
use thistle_protocol::limits::{FIRST_NOTES, MAX_ARRIVALS, MAX_NOTE_IDS, MAX_NOTES_TAKEN};
use thistle_protocol::{Recent, Refusal, Reply, Request, Time};

use crate::exchange::{Answer, Exchange};
use crate::lane::Lane;
use crate::tally::Tally;
use crate::{Client, Error};

/// Pages read from one member: a million notes. It bounds what a liar can make a client hold.
const MAX_PAGES: usize = 4096;
/// Half a page, since the inbox may have grown.
const NOTES_PER_PART: usize = MAX_NOTE_IDS / 2;
const MAX_PARTS: usize = 16;
const REMEMBERED_SIZES: usize = 64;
/// An inbox with more notes is read from bookmarks. It is twice what members ask for.
const LONG_INBOX_NOTES: usize = 2048;
/// So is one that is busy, whose size changes too fast to be known. That is over twice what members ask for, and they keep it longer.
const BUSY_NOTES: u32 = 1001;
const BUSY_PERIOD: Duration = Duration::from_secs(1);
const BUSY_FOR: Duration = Duration::from_secs(3);
/// The latest arrivals are about to be pushed by other members, which saves the round trip of fetching them.
const PUSH_GRACE: Duration = Duration::from_millis(20);

/// How far each member of one inbox's group has been read. Whoever keeps them has had every note that the member held then.
#[derive(Clone, Default)]
pub struct Bookmarks(BTreeMap<PublicKey, u64>);

/// Where a listing's notes go.
pub(crate) trait Sink {
    /// Whether a listed note is still to be fetched.
    fn wants(&mut self, id: NoteId) -> bool;
    fn put(&mut self, id: NoteId, note: Note);

    /// Whether one member is asked for the first notes at once. That saves a small inbox a round trip.
    fn is_hurried(&self) -> bool {
        false
    }
}

/// Gathers the notes that are not known.
pub(crate) struct Unknown<F> {
    pub notes: BTreeMap<NoteId, Note>,
    pub is_known: F,
    pub is_hurried: bool,
}

impl<F: Fn(NoteId) -> bool> Sink for Unknown<F> {
    fn wants(&mut self, id: NoteId) -> bool {
        !self.notes.contains_key(&id) && !(self.is_known)(id)
    }

    fn put(&mut self, id: NoteId, note: Note) {
        self.notes.insert(id, note);
    }

    fn is_hurried(&self) -> bool {
        self.is_hurried
    }
}

#[derive(Default, PartialEq)]
enum Step {
    #[default]
    Listing,
    Taking(Vec<NoteId>),
    /// All that it has left is being fetched from others.
    Waiting,
    Finished,
    /// It cannot tell what has arrived.
    Lost,
}

/// How far one member has been read.
#[derive(Default)]
struct Cursor {
    step: Step,
    /// The ids of its current page that it has not been asked for.
    page: Vec<NoteId>,
    next_page: Option<Request>,
    /// Where its last page of arrivals ended.
    bookmark: Option<u64>,
    /// None of that page's notes is asked for before then.
    rests_until: Time,
    pages: usize,
    listed: usize,
    has_advanced: bool,
    /// The name in which it is being read, from its first page on.
    name: Option<GroupId>,
}

/// How many notes the large inboxes had when they were last listed, and until when the busy ones count as such.
pub(crate) struct InboxSizes(Recent<PublicKey, usize>, Recent<PublicKey, Time>);

impl Default for InboxSizes {
    fn default() -> Self {
        Self(Recent::new(REMEMBERED_SIZES), Recent::new(REMEMBERED_SIZES))
    }
}

/// The notes that a watch has had in the present period.
#[derive(Default)]
pub(crate) struct Traffic {
    period_ends: Time,
    notes: u32,
}

impl Traffic {
    pub fn count(&mut self, client: &Client, pass: &Pass, notes: u32) {
        if client.now() >= self.period_ends {
            *self = Self { period_ends: client.now() + BUSY_PERIOD, notes: 0 };
        }
        self.notes = self.notes.saturating_add(notes);
        if self.notes >= BUSY_NOTES {
            client.shared.inbox_sizes.borrow_mut().1.insert(pass.inbox, client.now() + BUSY_FOR);
        }
    }
}

fn is_busy(client: &Client, pass: &Pass) -> bool {
    client.shared.inbox_sizes.borrow().1.get(&pass.inbox).is_some_and(|it| client.now() < *it)
}

struct Listing<'a, 'b, S> {
    exchange: Exchange,
    group: Rc<Group>,
    pass: Pass,
    first: Rc<Request>,
    last: NoteId,
    sink: &'a RefCell<&'b mut S>,
    cursors: BTreeMap<PublicKey, Cursor>,
    /// How many notes each finished member has listed.
    finished: Tally<usize>,
    /// Notes that some member has been asked for, and until when the others leave them to it. They do so
    /// only once, or liars could pass a note between them for ever.
    claims: BTreeMap<NoteId, Time>,
}

/// Fetches the notes that have come since the `old` bookmarks, or else all, and gives new ones.
pub(crate) async fn run_from(
    client: &Client,
    pass: Pass,
    old: &Bookmarks,
    sink: &mut impl Sink,
) -> Result<Bookmarks, Error> {
    if known_size(client, pass) <= LONG_INBOX_NOTES && !is_busy(client, &pass) {
        return run(client, pass, sink).await.map(|()| Bookmarks::default());
    }
    let sink = RefCell::new(sink);
    let request = Request::Arrivals { pass, since: old.0.clone().into_iter().collect() };
    let mut listing = Listing::start(client, pass, request, NoteId([u8::MAX; 16]), &sink).await?;
    listing.read_arrivals().await?;
    let (is_whole, mut new, mut fresh) = (listing.is_whole(), Bookmarks::default(), Vec::new());
    for member in listing.exchange.group().members().iter().map(|seat| seat.key) {
        let bookmark = match listing.cursors.get(&member) {
            Some(Cursor { step: Step::Finished, bookmark, .. }) => *bookmark,
            Some(Cursor { step: Step::Lost, bookmark, .. }) => {
                fresh.extend(bookmark.map(|it| (member, it)));
                None
            }
            _ => old.0.get(&member).copied(),
        };
        new.0.extend(bookmark.map(|it| (member, it)));
    }
    drop(listing);
    if !is_whole {
        // A bookmark from before a listing serves only if that member itself is read to its end.
        let wanted = Vec::from_iter(fresh.iter().map(|(member, _)| *member));
        let finished = list_all(client, pass, &wanted, &sink).await?;
        new.0.extend(fresh.into_iter().filter(|(member, _)| finished.contains(member)));
    }
    Ok(new)
}

pub(crate) async fn run(client: &Client, pass: Pass, sink: &mut impl Sink) -> Result<(), Error> {
    list_all(client, pass, &[], &RefCell::new(sink)).await.map(drop)
}

fn known_size(client: &Client, pass: Pass) -> usize {
    client.shared.inbox_sizes.borrow().0.get(&pass.inbox).copied().unwrap_or(0)
}

/// Ids are hashes, so an inbox whose size is known is cut into parts of under a page, and read in one round trip.
/// Returns those of the `wanted` members that have finished them all.
async fn list_all(
    client: &Client,
    pass: Pass,
    wanted: &[PublicKey],
    sink: &RefCell<&mut impl Sink>,
) -> Result<Vec<PublicKey>, Error> {
    let parts = known_size(client, pass).div_ceil(NOTES_PER_PART).clamp(1, MAX_PARTS) as u128;
    let end = |part: u128| NoteId((u128::MAX - u128::MAX / parts * (parts - part)).to_be_bytes());
    let list =
        |part| run_part(client, pass, (part > 0).then(|| end(part)), end(part + 1), wanted, sink);
    let parts = try_join_all((0..parts).map(list)).await?;
    let size = parts.iter().map(|(size, _)| size).sum();
    let sizes = &mut client.shared.inbox_sizes.borrow_mut().0;
    sizes.remove(&pass.inbox);
    if size > NOTES_PER_PART {
        sizes.insert(pass.inbox, size);
    }
    Ok(wanted
        .iter()
        .copied()
        .filter(|it| parts.iter().all(|(_, done)| done.contains(it)))
        .collect())
}

/// Fetches the notes after `after`, up to `last`. Returns a count of them that no liar has raised, and those of the
/// `wanted` members that have finished, for which it takes up to twice as long.
async fn run_part(
    client: &Client,
    pass: Pass,
    after: Option<NoteId>,
    last: NoteId,
    wanted: &[PublicKey],
    sink: &RefCell<&mut impl Sink>,
) -> Result<(usize, Vec<PublicKey>), Error> {
    let (request, began) = (Request::List { pass, after, watch: false }, client.now());
    let mut listing = Listing::start(client, pass, request, last, sink).await?;
    let is_hurried = after.is_none() && sink.borrow().is_hurried();
    let mut first = match is_hurried {
        true => Box::pin(take_first(client, pass, sink)).fuse(),
        false => Fuse::terminated(),
    };
    while !listing.is_whole() {
        let answer = match select(&mut first, pin!(listing.exchange.next())).await {
            Either::Left(_) => None,
            Either::Right((answer, _)) => answer?,
        };
        listing.advance(answer);
    }
    let mut counts = Vec::from_iter(listing.finished.of(&listing.group).copied());
    counts.sort_unstable();
    let patience = client.now() - began + client.links().timeout(Lane::Read);
    if !wanted.is_empty() {
        let rest = async {
            while !wanted.iter().all(|it| listing.has_finished(it))
                && let Ok(answer) = listing.exchange.next().await
            {
                listing.advance(answer);
            }
        };
        client.timeout(patience, rest).await;
    }
    let finished = wanted.iter().copied().filter(|it| listing.has_finished(it)).collect();
    Ok((counts[counts.len() - client.quorum().witnesses()], finished))
}

/// Nothing rests on this, and members of release 0.6.0 give none.
async fn take_first(
    client: &Client,
    pass: Pass,
    sink: &RefCell<&mut impl Sink>,
) -> Result<(), Error> {
    let mut exchange =
        Exchange::start_with_one(client, Request::Take { pass, ids: Vec::new() }).await?;
    if let Some(Answer { reply: Reply::Notes(notes), .. }) = exchange.next().await? {
        for note in notes.into_iter().take(FIRST_NOTES) {
            let (id, mut sink) = (NoteId::of(&note), sink.borrow_mut());
            if sink.wants(id) {
                sink.put(id, note);
            }
        }
    }
    Ok(())
}

impl<'a, 'b, S: Sink> Listing<'a, 'b, S> {
    async fn start(
        client: &Client,
        pass: Pass,
        first: Request,
        last: NoteId,
        sink: &'a RefCell<&'b mut S>,
    ) -> Result<Self, Error> {
        let exchange = Exchange::start(client, first.clone()).await?;
        let (group, first) = (Rc::clone(exchange.group()), Rc::new(first));
        let (cursors, claims) = Default::default();
        Ok(Self {
            exchange,
            group,
            pass,
            first,
            last,
            sink,
            cursors,
            finished: Tally::new(),
            claims,
        })
    }

    fn is_whole(&self) -> bool {
        self.finished.count(&self.group) >= self.exchange.client().quorum().majority()
    }

    fn has_finished(&self, member: &PublicKey) -> bool {
        self.cursors.get(member).is_some_and(|it| it.step == Step::Finished)
    }

    /// Goes on until a majority is finished, or that has become unlikely.
    async fn read_arrivals(&mut self) -> Result<(), Error> {
        let client = self.exchange.client().clone();
        let count =
            |listing: &Self, step| listing.cursors.values().filter(|it| it.step == step).count();
        let ended = |listing: &Self| count(listing, Step::Lost) + count(listing, Step::Finished);
        while !self.is_whole() && ended(self) < client.quorum().majority() {
            let answer = self.exchange.next().await?;
            self.advance(answer);
        }
        let patience = client.links().timeout(Lane::Read);
        let rest = async {
            while !self.is_whole() && ended(self) < self.group.members().len() {
                let answer = self.exchange.next().await?;
                self.advance(answer);
            }
            Ok(())
        };
        client.timeout(patience, rest).await.unwrap_or(Ok(()))
    }

    fn advance(&mut self, answer: Option<Answer>) {
        if !Rc::ptr_eq(&self.group, self.exchange.group()) {
            // Pages from two groups do not add up to one listing.
            self.group = Rc::clone(self.exchange.group());
            self.cursors.clear();
            self.finished = Tally::new();
            self.exchange.restart();
        }
        match answer {
            Some(Answer { from, reply: Reply::Refused(Refusal::Unsupported(_)), .. })
                if self.is_of_arrivals() =>
            {
                self.cursors.insert(from.key, Cursor { step: Step::Lost, ..Cursor::default() });
            }
            Some(answer) if self.group.is_named(answer.group) => self.hear(answer),
            _ => {}
        }
        self.ask();
        // A long inbox takes as long as it takes, provided that an honest member is getting on.
        let advanced = self.cursors.values().filter(|cursor| cursor.has_advanced).count();
        if advanced >= self.exchange.client().quorum().witnesses() {
            self.cursors.values_mut().for_each(|cursor| cursor.has_advanced = false);
            self.exchange.extend();
        }
    }

    fn is_of_arrivals(&self) -> bool {
        matches!(*self.first, Request::Arrivals { .. })
    }

    fn hear(&mut self, Answer { from, group, reply }: Answer) {
        let (pass, is_of_arrivals) = (self.pass, self.is_of_arrivals());
        let cursor = self.cursors.entry(from.key).or_default();
        if group != self.exchange.group().id() && cursor.name.is_some_and(|it| it != group) {
            return self.exchange.reject(&from.key);
        }
        match (&cursor.step, reply) {
            (Step::Listing, Reply::NoteIds { ids, more, .. })
                if !is_of_arrivals && ids.len() <= MAX_NOTE_IDS && cursor.pages < MAX_PAGES =>
            {
                let after = ids.last().copied().filter(|id| more && *id < self.last);
                cursor.next_page = after.map(|_| Request::List { pass, after, watch: false });
                cursor.page = ids;
                cursor.page.retain(|id| *id <= self.last);
                cursor.listed += cursor.page.len();
                cursor.pages += 1;
                cursor.name.get_or_insert(group);
            }
            (Step::Listing, Reply::Arrivals { ids: None, bookmark }) if is_of_arrivals => {
                (cursor.step, cursor.bookmark) = (Step::Lost, Some(bookmark));
                return;
            }
            (Step::Listing, Reply::Arrivals { ids: Some(ids), bookmark })
                if is_of_arrivals && ids.len() <= MAX_ARRIVALS && cursor.pages < MAX_PAGES / 8 =>
            {
                let next = || Request::Arrivals { pass, since: vec![(from.key, bookmark)] };
                cursor.next_page = (ids.len() == MAX_ARRIVALS).then(next);
                (cursor.page, cursor.bookmark) = (ids, Some(bookmark));
                if is_busy(self.exchange.client(), &pass) {
                    cursor.rests_until = self.exchange.client().now() + PUSH_GRACE;
                }
                cursor.pages += 1;
                cursor.name.get_or_insert(group);
            }
            (Step::Taking(asked), Reply::Notes(notes)) => {
                for note in notes {
                    let id = NoteId::of(&note);
                    if asked.contains(&id) && self.sink.borrow_mut().wants(id) {
                        self.sink.borrow_mut().put(id, note);
                    }
                }
                for id in asked {
                    match self.sink.borrow_mut().wants(*id) {
                        true => self.claims.insert(*id, Time(0)),
                        false => self.claims.remove(id),
                    };
                }
            }
            (Step::Listing | Step::Taking(_), _) => return self.exchange.reject(&from.key),
            (Step::Waiting | Step::Finished | Step::Lost, _) => return,
        }
        (cursor.step, cursor.has_advanced) = (Step::Waiting, true);
    }

    /// Gives each idle member its next request.
    fn ask(&mut self) {
        let client = self.exchange.client();
        let now = client.now();
        let room_wait = client.links().room_wait(now, client.rank());
        let claimed_until = now + room_wait * 2 + client.links().timeout(Lane::Read);
        let mut alarm: Option<Time> = None;
        for (member, cursor) in
            self.cursors.iter_mut().filter(|(_, cursor)| cursor.step == Step::Waiting)
        {
            cursor.page.retain(|id| self.sink.borrow_mut().wants(*id));
            if now < cursor.rests_until && !cursor.page.is_empty() {
                alarm = alarm.into_iter().chain([cursor.rests_until]).min();
                continue;
            }
            let is_free = |id: &mut NoteId| self.claims.get(id).is_none_or(|until| *until <= now);
            let ids: Vec<NoteId> =
                cursor.page.extract_if(.., is_free).take(MAX_NOTES_TAKEN).collect();
            let request = if !ids.is_empty() {
                for id in &ids {
                    self.claims.entry(*id).or_insert(claimed_until);
                }
                cursor.step = Step::Taking(ids.clone());
                Request::Take { pass: self.pass, ids }
            } else if !cursor.page.is_empty() {
                alarm = cursor
                    .page
                    .iter()
                    .filter_map(|id| self.claims.get(id))
                    .copied()
                    .chain(alarm)
                    .min();
                continue;
            } else if let Some(next) = cursor.next_page.take() {
                cursor.step = Step::Listing;
                next
            } else {
                let whole = self.exchange.group().id();
                let name = cursor.name.unwrap_or(whole);
                self.finished.insert(*member, name, cursor.listed);
                if name == whole {
                    cursor.step = Step::Finished;
                    continue;
                }
                // One that it leaves out may be needed, so it is read again once it has sealed.
                *cursor = Cursor { name: Some(whole), has_advanced: true, ..Cursor::default() };
                Request::clone(&self.first)
            };
            self.exchange.redirect(member, &Rc::new(request));
        }
        if let Some(alarm) = alarm {
            self.exchange.set_alarm(alarm);
        }
    }
}
