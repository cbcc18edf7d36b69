//! Standing by an inbox. Members push each new note, and a listing now and then makes up for any
//! push that was lost.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;
use thistle_crypto::PublicKey;
use thistle_money::{Address, Hint, Note};
use thistle_overlay::{Group, Quorum};
use thistle_protocol::inbox::{NoteId, Pass};
use thistle_protocol::limits::WATCH;
use thistle_protocol::{Reply, Request, Time};

use crate::exchange::{Answer, Exchange};
use crate::listing::{self, Sink, Traffic};
use crate::sync::Notify;
use crate::tally::Tally;
use crate::{Access, Bookmarks, Client, Error, Task};

/// The bounds on the time between renewals.
const SOONEST_RENEWAL: Duration = Duration::from_secs(3);
const LATEST_RENEWAL: Duration = Duration::from_secs(WATCH.as_secs() / 2);

/// One honest member's push is enough, so renewals that come this often go to `f+1` members in turn.
/// A member is passed over twice at most, which must not let its watch run out.
const FREQUENT_RENEWAL: Duration = Duration::from_secs(10);
const _: () = assert!(2 * FREQUENT_RENEWAL.as_secs() + LATEST_RENEWAL.as_secs() < WATCH.as_secs());

/// For this long after its start or an outage, a watch is renewed at the soonest.
const YOUTH: Duration = Duration::from_secs(45);

/// A host with many watches spaces its renewals by this much, as far as [`LATEST_RENEWAL`] allows.
const RENEWAL_SPACING: Duration = Duration::from_millis(4);

/// However often a liar claims to have more notes, it gets no more listings than this allows.
const LISTING_GAP: Duration = Duration::from_millis(500);

/// How long a note's id is remembered after a member last showed it.
const ID_MEMORY: Duration = WATCH.saturating_mul(2);
/// All are forgotten when there are this many, about 13 MiB, since a liar can push notes for free.
const MAX_SEEN_IDS: usize = 400_000;

/// Notes held for a reader that is behind, about 18 MiB. The rest wait in the inbox.
const MAX_UNREAD_NOTES: usize = 16_384;

const REMEMBERED_HINTS: usize = 128;

type OnHint = Rc<dyn Fn(&Hint)>;

/// The notes of one inbox: first those that wait, then each new one. It runs until dropped.
///
/// A note comes once, unless a member shows it again minutes after it was cleared, or after a flood of others.
pub struct Watch {
    feed: Feed,
    task: Task<()>,
}

#[derive(Default)]
struct State {
    /// With whether each was pushed.
    unread: VecDeque<(Note, bool)>,
    seen: HashMap<NoteId, Time>,
    is_ready: bool,
    /// A member has listed notes that are not here.
    is_behind: bool,
    /// There has been no room for a note since the last listing began.
    has_passed_over: bool,
    on_hint: Option<OnHint>,
    /// The latest hints, since several members push each.
    hints: VecDeque<Hint>,
}

/// When to renew. Members forget their watchers when they restart, and nothing tells the client, so
/// renewals come soonest where a note is likeliest to be waited for.
struct Renewals {
    last: Time,
    /// The start of the watch, or the last time that its group was out of reach.
    calm_since: Time,
    /// Notes pushed since the last renewal, and between the two before.
    notes: [u32; 2],
    /// In 256ths. Wallets that started together should not renew together.
    share: u32,
    /// How many members have had their turn.
    turns: usize,
}

impl Renewals {
    fn new(client: &Client) -> Self {
        let share = 192 + u32::from(client.random_bytes::<1>()[0] / 4);
        Self { last: client.now(), calm_since: client.now(), notes: [0; 2], share, turns: 0 }
    }

    /// Begins a renewal, and returns whom it goes to.
    fn begin(&mut self, now: Time, group: &Group, quorum: Quorum) -> Vec<PublicKey> {
        let members = group.members();
        let count =
            if now - self.last <= FREQUENT_RENEWAL { quorum.witnesses() } else { members.len() };
        let chosen = members.iter().cycle().skip(self.turns % members.len()).take(count);
        (self.last, self.notes, self.turns) = (now, [0, self.notes[0]], self.turns + count);
        chosen.map(|seat| seat.key).collect()
    }

    fn due(&self, watches: u32, is_network_busy: bool) -> Time {
        let by_traffic = LATEST_RENEWAL / self.notes[0].max(self.notes[1]).max(1);
        let wanted = if self.last - self.calm_since < YOUTH { SOONEST_RENEWAL } else { by_traffic };
        // Wallets wait longer under overload, so more of them watch, and would crowd payments out.
        let interval =
            if is_network_busy { LATEST_RENEWAL } else { wanted.max(RENEWAL_SPACING * watches) };
        self.last + interval.clamp(SOONEST_RENEWAL, LATEST_RENEWAL) * self.share / 256
    }
}

#[derive(Clone)]
struct Feed {
    client: Client,
    state: Rc<RefCell<State>>,
    changed: Notify,
    fell_behind: Notify,
}

impl Client {
    /// Starts to watch an inbox. The watch renews itself, and follows the group through changes.
    pub fn watch<'a>(&self, inbox: impl Into<Access<'a>>) -> Watch {
        let feed = Feed {
            client: self.clone(),
            state: Rc::default(),
            changed: Notify::new(),
            fell_behind: Notify::new(),
        };
        let (pass, pushes, listings) = (self.pass(inbox.into()), feed.clone(), feed.clone());
        let task = self.spawn(async move {
            select(pin!(pushes.stand_by(pass)), pin!(listings.catch_up(pass))).await;
        });
        self.shared.watches.update(|count| count + 1);
        Watch { feed, task }
    }
}

impl Watch {
    /// The next note. Dropping the future loses none.
    pub async fn next(&mut self) -> Note {
        self.next_with_news().await.0
    }

    /// The same, and whether a member has pushed it as new. Any other may have waited for long.
    pub async fn next_with_news(&mut self) -> (Note, bool) {
        loop {
            if let Some(note) = self.feed.state.borrow_mut().unread.pop_front() {
                return note;
            }
            self.feed.changed.notified().await;
        }
    }

    /// The next note, if one is here.
    pub fn try_next(&mut self) -> Option<Note> {
        self.feed.state.borrow_mut().unread.pop_front().map(|(note, _)| note)
    }

    /// Has `on_hint` called with each hint that is pushed. Anyone can send those, and none is sure to come.
    pub fn on_hint(&self, on_hint: impl Fn(&Hint) + 'static) {
        self.feed.state.borrow_mut().on_hint = Some(Rc::new(on_hint));
    }

    /// Returns once a majority has agreed to push notes.
    pub async fn ready(&self) {
        while !self.feed.state.borrow().is_ready {
            self.feed.changed.notified().await;
        }
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.task.abort();
        self.feed.client.shared.watches.update(|count| count - 1);
    }
}

impl Sink for Feed {
    fn wants(&mut self, id: NoteId) -> bool {
        let mut state = self.state.borrow_mut();
        let was_seen =
            state.seen.get_mut(&id).map(|seen_at| *seen_at = self.client.now()).is_some();
        let has_room = state.unread.len() < MAX_UNREAD_NOTES;
        state.has_passed_over |= !was_seen && !has_room;
        !was_seen && has_room
    }

    fn put(&mut self, id: NoteId, note: Note) {
        self.add(id, note, false);
    }
}

impl Feed {
    fn add(&self, id: NoteId, note: Note, is_pushed: bool) {
        let mut state = self.state.borrow_mut();
        if state.seen.len() >= MAX_SEEN_IDS {
            state.seen = HashMap::new();
        }
        state.seen.insert(id, self.client.now());
        state.unread.push_back((note, is_pushed));
        self.changed.notify_all();
    }

    async fn stand_by(mut self, pass: Pass) -> Infallible {
        let mut backoff = self.client.backoff();
        loop {
            // An idle wallet can wait through any outage.
            let client = self.client.with_patience(WATCH);
            if let Ok(exchange) =
                Exchange::start_with_few(&client, Request::List { pass, after: None, watch: true })
                    .await
            {
                let Err(_) = self.listen(exchange, &pass).await;
            }
            if !self.client.stalls().contains(&Address::of(&pass.inbox)) {
                backoff = self.client.backoff();
            }
            backoff.wait().await;
        }
    }

    /// Hears pushes and renews the watch, for as long as a majority answers.
    async fn listen(&mut self, mut exchange: Exchange, pass: &Pass) -> Result<Infallible, Error> {
        let (mut standing, mut traffic) = (Tally::new(), Traffic::default());
        let mut renewals = Renewals::new(&self.client);
        loop {
            match exchange.next().await? {
                Some(Answer { from, group, reply: Reply::NoteIds { ids, more, notes } }) => {
                    standing.insert(from.key, group, ());
                    self.hear_notes(notes, false);
                    // Each id is looked at, since that keeps it remembered.
                    if ids.into_iter().filter(|id| self.wants(*id)).count() > 0 || more {
                        self.state.borrow_mut().is_behind = true;
                        self.fell_behind.notify_all();
                    }
                }
                Some(Answer { reply: Reply::Hint(hint), .. }) => self.hear_hint(*hint),
                Some(Answer { from, reply, .. }) => {
                    if !standing.has(&from.key, exchange.group()) {
                        exchange.reject(&from.key);
                    }
                    if let Reply::Notes(notes) = reply {
                        let new = self.hear_notes(notes, true);
                        renewals.notes[0] += new;
                        traffic.count(&self.client, pass, new);
                    }
                }
                None => {}
            }
            let (now, mut state) = (self.client.now(), self.state.borrow_mut());
            // Until a majority has answered, the exchange asks again by itself.
            if standing.count(exchange.group()) < self.client.quorum().majority() {
                if now - renewals.last >= SOONEST_RENEWAL {
                    renewals.calm_since = now;
                }
                continue;
            }
            if !std::mem::replace(&mut state.is_ready, true) {
                self.changed.notify_all();
            }
            let due = renewals.due(self.client.shared.watches.get(), self.client.is_network_busy());
            if now < due {
                exchange.set_alarm(due);
                continue;
            }
            state.seen.retain(|_, seen_at| now - *seen_at < ID_MEMORY);
            let members = renewals.begin(now, exchange.group(), self.client.quorum());
            members.iter().for_each(|member| standing.remove(member));
            exchange.renew(&members);
        }
    }

    fn hear_hint(&self, hint: Hint) {
        let mut state = self.state.borrow_mut();
        let Some(on_hint) = state.on_hint.clone().filter(|_| !state.hints.contains(&hint)) else {
            return;
        };
        state.hints.truncate(REMEMBERED_HINTS - 1);
        state.hints.push_front(hint);
        drop(state);
        on_hint(&hint);
    }

    /// Returns how many of the notes were new.
    fn hear_notes(&mut self, notes: Vec<Note>, is_pushed: bool) -> u32 {
        let mut new = 0;
        for note in notes {
            let id = NoteId::of(&note);
            if self.wants(id) {
                self.add(id, note, is_pushed);
                new += 1;
            }
        }
        new
    }

    /// Lists the inbox whenever it may hold more than was pushed.
    async fn catch_up(mut self, pass: Pass) -> Infallible {
        let (client, mut bookmarks) = (self.client.clone(), Bookmarks::default());
        loop {
            if !std::mem::take(&mut self.state.borrow_mut().is_behind) {
                self.fell_behind.notified().await;
                continue;
            }
            let mut backoff = client.backoff();
            self.state.borrow_mut().has_passed_over = false;
            let next = loop {
                // Boxed, so that the many idle watches do not each carry room for a listing.
                match Box::pin(listing::run_from(&client, pass, &bookmarks, &mut self)).await {
                    Ok(next) => break next,
                    Err(_) => backoff.wait().await,
                }
            };
            if !self.state.borrow().has_passed_over {
                bookmarks = next;
            }
            client.sleep(LISTING_GAP).await;
        }
    }
}
