//! Fetching all of an inbox.
//!
//! A note may be held by just one honest member of the majority that answers, so one member's
//! listing of an id must be followed up, and yet a liar's must not hold things up. So each member
//! is paged through by itself, and is *finished* once every id that it listed has been fetched from
//! anyone, or asked of it and answered. The listing ends when a majority is finished.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;

use futures_util::future::{Either, Fuse, FutureExt, select, try_join_all};
use thistle_crypto::PublicKey;
use thistle_money::Note;
use thistle_overlay::GroupId;
use thistle_protocol::inbox::{NoteId, Pass};
use thistle_protocol::limits::{FIRST_NOTES, MAX_NOTE_IDS, MAX_NOTES_TAKEN};
use thistle_protocol::{Recent, Reply, Request, Time};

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
}

/// How far one member has been read.
#[derive(Default)]
struct Cursor {
    step: Step,
    /// The ids of its current page that it has not been asked for.
    page: Vec<NoteId>,
    next_page: Option<NoteId>,
    pages: usize,
    listed: usize,
    has_advanced: bool,
    /// The name in which it is being read, from its first page on.
    name: Option<GroupId>,
}

/// How many notes the large inboxes had when they were last listed.
pub(crate) struct InboxSizes(Recent<PublicKey, usize>);

impl Default for InboxSizes {
    fn default() -> Self {
        Self(Recent::new(REMEMBERED_SIZES))
    }
}

struct Listing<'a, 'b, S> {
    exchange: Exchange,
    pass: Pass,
    after: Option<NoteId>,
    last: NoteId,
    sink: &'a RefCell<&'b mut S>,
    cursors: BTreeMap<PublicKey, Cursor>,
    /// How many notes each finished member has listed.
    finished: Tally<usize>,
    /// Notes that some member has been asked for, and until when the others leave them to it. They do so
    /// only once, or liars could pass a note between them for ever.
    claims: BTreeMap<NoteId, Time>,
}

/// Ids are hashes, so an inbox whose size is known is cut into parts of under a page, and read in one round trip.
pub(crate) async fn run(client: &Client, pass: Pass, sink: &mut impl Sink) -> Result<(), Error> {
    let sizes = &client.shared.inbox_sizes;
    let size = sizes.borrow().0.get(&pass.inbox).copied().unwrap_or(0);
    let parts = size.div_ceil(NOTES_PER_PART).clamp(1, MAX_PARTS) as u128;
    let end = |part: u128| NoteId((u128::MAX - u128::MAX / parts * (parts - part)).to_be_bytes());
    let sink = RefCell::new(sink);
    let list = |part| run_part(client, pass, (part > 0).then(|| end(part)), end(part + 1), &sink);
    let size = try_join_all((0..parts).map(list)).await?.into_iter().sum();
    sizes.borrow_mut().0.remove(&pass.inbox);
    if size > NOTES_PER_PART {
        sizes.borrow_mut().0.insert(pass.inbox, size);
    }
    Ok(())
}

/// Fetches the notes after `after`, up to `last`. Returns a count of them that no liar has raised.
async fn run_part(
    client: &Client,
    pass: Pass,
    after: Option<NoteId>,
    last: NoteId,
    sink: &RefCell<&mut impl Sink>,
) -> Result<usize, Error> {
    let exchange = Exchange::start(client, Request::List { pass, after, watch: false }).await?;
    let mut group = Rc::clone(exchange.group());
    let (cursors, claims) = Default::default();
    let mut listing =
        Listing { exchange, pass, after, last, sink, cursors, finished: Tally::new(), claims };
    let is_hurried = after.is_none() && sink.borrow().is_hurried();
    let mut first = match is_hurried {
        true => Box::pin(take_first(client, pass, sink)).fuse(),
        false => Fuse::terminated(),
    };
    loop {
        let answer = match select(&mut first, pin!(listing.exchange.next())).await {
            Either::Left(_) => None,
            Either::Right((answer, _)) => answer?,
        };
        if !Rc::ptr_eq(&group, listing.exchange.group()) {
            // Pages from two groups do not add up to one listing.
            group = Rc::clone(listing.exchange.group());
            listing.cursors.clear();
            listing.finished = Tally::new();
            listing.exchange.restart();
        }
        if let Some(answer) = answer.filter(|answer| group.is_named(answer.group)) {
            listing.hear(answer);
        }
        listing.ask();
        let cursors = &mut listing.cursors;
        if listing.finished.count(&group) >= client.quorum().majority() {
            let mut counts = Vec::from_iter(listing.finished.of(&group).copied());
            counts.sort_unstable();
            return Ok(counts[counts.len() - client.quorum().witnesses()]);
        }
        // A long inbox takes as long as it takes, provided that an honest member is getting on.
        if cursors.values().filter(|cursor| cursor.has_advanced).count()
            >= client.quorum().witnesses()
        {
            cursors.values_mut().for_each(|cursor| cursor.has_advanced = false);
            listing.exchange.extend();
        }
    }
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

impl<S: Sink> Listing<'_, '_, S> {
    fn hear(&mut self, Answer { from, group, reply }: Answer) {
        let cursor = self.cursors.entry(from.key).or_default();
        if group != self.exchange.group().id() && cursor.name.is_some_and(|it| it != group) {
            return self.exchange.reject(&from.key);
        }
        match (&cursor.step, reply) {
            (Step::Listing, Reply::NoteIds { ids, more, .. })
                if ids.len() <= MAX_NOTE_IDS && cursor.pages < MAX_PAGES =>
            {
                cursor.next_page = ids.last().copied().filter(|id| more && *id < self.last);
                cursor.page = ids;
                cursor.page.retain(|id| *id <= self.last);
                cursor.listed += cursor.page.len();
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
            (Step::Waiting | Step::Finished, _) => return,
        }
        (cursor.step, cursor.has_advanced) = (Step::Waiting, true);
    }

    /// Gives each idle member its next request.
    fn ask(&mut self) {
        let client = self.exchange.client();
        let now = client.now();
        let claimed_until = now + client.links().timeout(Lane::Read);
        let mut alarm: Option<Time> = None;
        for (member, cursor) in
            self.cursors.iter_mut().filter(|(_, cursor)| cursor.step == Step::Waiting)
        {
            cursor.page.retain(|id| self.sink.borrow_mut().wants(*id));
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
            } else if cursor.next_page.is_some() {
                cursor.step = Step::Listing;
                Request::List { pass: self.pass, after: cursor.next_page, watch: false }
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
                Request::List { pass: self.pass, after: self.after, watch: false }
            };
            self.exchange.redirect(member, &Rc::new(request));
        }
        if let Some(alarm) = alarm {
            self.exchange.set_alarm(alarm);
        }
    }
}
