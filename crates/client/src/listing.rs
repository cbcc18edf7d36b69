//! Fetching all of an inbox.
//!
//! A note may be held by just one honest member of the majority that answers, so one member's
//! listing of an id must be followed up, and yet a liar's must not hold things up. So each member
//! is paged through by itself, and is *finished* once every id that it listed has been fetched from
//! anyone, or asked of it and answered. The listing ends when a majority is finished.

use std::collections::BTreeMap;
use std::rc::Rc;

use thistle_crypto::PublicKey;
use thistle_money::Note;
use thistle_protocol::inbox::{NoteId, Pass};
use thistle_protocol::limits::{MAX_NOTE_IDS, MAX_NOTES_TAKEN};
use thistle_protocol::{Reply, Request, Time};

use crate::exchange::{Answer, Exchange};
use crate::lane::Lane;
use crate::{Client, Error};

/// Pages read from one member: a million notes. It bounds what a liar can make a client hold.
const MAX_PAGES: usize = 4096;

/// Where a listing's notes go.
pub(crate) trait Sink {
    /// Whether a listed note is still to be fetched.
    fn wants(&mut self, id: NoteId) -> bool;
    fn put(&mut self, id: NoteId, note: Note);
}

/// Gathers the notes that are not known.
pub(crate) struct Unknown<F> {
    pub notes: BTreeMap<NoteId, Note>,
    pub is_known: F,
}

impl<F: Fn(NoteId) -> bool> Sink for Unknown<F> {
    fn wants(&mut self, id: NoteId) -> bool {
        !self.notes.contains_key(&id) && !(self.is_known)(id)
    }

    fn put(&mut self, id: NoteId, note: Note) {
        self.notes.insert(id, note);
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
    has_advanced: bool,
}

struct Listing<'a, S> {
    exchange: Exchange,
    pass: Pass,
    sink: &'a mut S,
    cursors: BTreeMap<PublicKey, Cursor>,
    /// Notes that some member has been asked for, and until when the others leave them to it.
    claims: BTreeMap<NoteId, Time>,
}

pub(crate) async fn run(client: &Client, pass: Pass, sink: &mut impl Sink) -> Result<(), Error> {
    let exchange =
        Exchange::start(client, Request::List { pass, after: None, watch: false }).await?;
    let mut group = Rc::clone(exchange.group());
    let mut listing =
        Listing { exchange, pass, sink, cursors: BTreeMap::new(), claims: BTreeMap::new() };
    loop {
        let answer = listing.exchange.next().await?;
        if !Rc::ptr_eq(&group, listing.exchange.group()) {
            // Pages from two groups do not add up to one listing.
            group = Rc::clone(listing.exchange.group());
            listing.cursors.clear();
            listing.exchange.restart();
        }
        if let Some(answer) = answer.filter(|answer| answer.group == group.id()) {
            listing.hear(answer);
        }
        listing.ask();
        let cursors = &mut listing.cursors;
        if cursors.values().filter(|cursor| cursor.step == Step::Finished).count()
            >= client.quorum().majority()
        {
            return Ok(());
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

impl<S: Sink> Listing<'_, S> {
    fn hear(&mut self, Answer { from, reply, .. }: Answer) {
        let cursor = self.cursors.entry(from.key).or_default();
        match (&cursor.step, reply) {
            (Step::Listing, Reply::NoteIds { ids, more, .. })
                if ids.len() <= MAX_NOTE_IDS && cursor.pages < MAX_PAGES =>
            {
                cursor.next_page = ids.last().copied().filter(|_| more);
                cursor.page = ids;
                cursor.pages += 1;
            }
            (Step::Taking(asked), Reply::Notes(notes)) => {
                for note in notes {
                    let id = NoteId::of(&note);
                    if asked.contains(&id) && self.sink.wants(id) {
                        self.sink.put(id, note);
                    }
                }
                for id in asked {
                    self.claims.remove(id);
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
            cursor.page.retain(|id| self.sink.wants(*id));
            let is_free = |id: &mut NoteId| self.claims.get(id).is_none_or(|until| *until <= now);
            let ids: Vec<NoteId> =
                cursor.page.extract_if(.., is_free).take(MAX_NOTES_TAKEN).collect();
            let request = if !ids.is_empty() {
                self.claims.extend(ids.iter().map(|id| (*id, claimed_until)));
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
                cursor.step = Step::Finished;
                continue;
            };
            self.exchange.redirect(member, &Rc::new(request));
        }
        if let Some(alarm) = alarm {
            self.exchange.set_alarm(alarm);
        }
    }
}
