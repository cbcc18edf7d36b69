//! The three slots that keep the head. A quorum is a majority of one group in each of two of them.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::rc::Weak;
use std::time::Duration;

use futures_util::future::{Either, select, try_join_all};
use futures_util::stream::{FuturesUnordered, StreamExt};
use thistle_client::sync::Notify;
use thistle_client::{Ballot, Client, Outbid, Register};
use thistle_crypto::{PublicKey, SecretKey, Signature};
use thistle_protocol::Time;
use thistle_protocol::pace::{RoundTrip, straggler_due};
use thistle_protocol::slot::{Promise, Proposal};

use crate::Error;
use crate::advance::Claim;
use crate::format::{Head, Mark, Page, Stage};
use crate::keys::{Keys, PLACES, Place, QUORUM};
use crate::run::alarm;
use crate::text::Text;
use crate::turns::{Bid, Pace};

/// Why a turn ends.
#[derive(Clone, Debug)]
pub(crate) enum Stop {
    /// Another copy has made this bid, or a higher one.
    Outbid(Bid),
    Failed(Error),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

/// What a quorum shows.
pub(crate) struct Sight {
    /// The highest head. Its count covers all its entries, if a quorum has voted for it.
    pub head: Head,
    pub writer: Option<Bid>,
    pub highest: Option<Bid>,
}

/// A head that this run has proposed.
#[derive(Clone)]
pub(crate) struct Sent {
    pub ballot: Ballot,
    pub text: Text,
    /// The home that was not among the first to be asked.
    pub spare: usize,
    /// That one should have it at once.
    pub is_hasty: bool,
}

/// Which homes a head goes to at once.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reach {
    Quorum,
    /// The spare too, whose answer nobody needs, since more heads follow.
    Glance,
    /// The spare too, which needs no backup if it answers.
    All,
}

type Answers<T> = Vec<(usize, T)>;

pub(crate) struct Homes {
    places: [Place; PLACES],
    /// Empty at a copy that can only read.
    signing_keys: Vec<SecretKey>,
    /// Where the log begins here, if it has moved.
    start: Option<Mark>,
    /// The two that last answered come first.
    order: Cell<Option<[usize; PLACES]>>,
    round_trip: Cell<RoundTrip>,
    quickest: Cell<Option<Duration>>,
    may_abridge: bool,
    /// The last text that any home has shown or taken. Answers leave it out.
    latest: RefCell<Text>,
    /// The last that a majority of each has. Writes leave it out.
    held: RefCell<[Text; PLACES]>,
    /// The highest ballot of this run that each has accepted.
    taken: RefCell<[Option<Ballot>; PLACES]>,
    /// What the last turn began with. The leader before has most likely backed it up.
    adopted: RefCell<Text>,
    newest: RefCell<Option<Sent>>,
    /// The newest that a quorum has accepted.
    decided: RefCell<Option<Sent>>,
    /// When the first head left that the spare may lack.
    pub unshown_since: Cell<Option<Time>>,
    /// Each [`Haste`](crate::Haste) is a clone, as is the log's own.
    haste: Weak<()>,
    /// Notified with each new head.
    pub sent: Notify,
    /// The last bid for which a home has refused a backup.
    pub rival: Cell<Option<Bid>>,
}

impl Homes {
    /// With no `guess` of what they hold, no request is abridged.
    pub fn new(keys: &Keys, start: Option<Mark>, guess: Option<Text>, haste: Weak<()>) -> Self {
        let places = keys.home_places();
        let writable = places.iter().filter(|_| keys.signer.is_some());
        let signing_keys = writable.map(|place| keys.signing_key(place)).collect();
        let (order, round_trip, held, taken, adopted, newest, decided, unshown_since, sent, rival) =
            Default::default();
        let (may_abridge, latest) = (guess.is_some(), guess.unwrap_or_default().into());
        Self {
            places,
            signing_keys,
            start,
            order,
            round_trip,
            quickest: Cell::new(None),
            may_abridge,
            latest,
            held,
            taken,
            adopted,
            newest,
            decided,
            unshown_since,
            haste,
            sent,
            rival,
        }
    }

    /// Homes that the log has moved to, and that have nothing yet, stand for all before the move.
    pub fn head_of(&self, text: &Text) -> Result<Head, Error> {
        let Some(start) = self.start.filter(|_| *text == Text::default()) else {
            return text.head();
        };
        let tail = Page { start, ..Page::default() };
        Ok(Head { stage: Stage::Resting, decided: start.entries, pages: 0, tail })
    }

    pub fn abridges(&self, client: &Client) -> bool {
        self.may_abridge && client.has_abridged()
    }

    pub fn latest(&self) -> Text {
        self.latest.borrow().clone()
    }

    /// About how much of `text` a write would send.
    pub fn bytes_to_send(&self, text: &Text) -> usize {
        let latest = self.latest.borrow();
        text.bytes() - if text.starts_with(&latest) { latest.bytes() } else { 0 }
    }

    /// How long a home may take before something seems wrong.
    pub fn timeout(&self) -> Duration {
        self.round_trip.get().timeout(0)
    }

    pub fn pace(&self) -> Pace {
        Pace {
            quickest: self.quickest.get().unwrap_or_default(),
            usual: self.round_trip.get().mean().unwrap_or_default(),
            timeout: self.order.get().map_or(Duration::MAX, |_| self.timeout()),
        }
    }

    /// Gets a quorum's promise, and gives the head that must be extended, and whether a quorum had voted for it.
    pub async fn prepare(&self, client: &Client, bid: Bid) -> Result<(Text, bool), Stop> {
        let ask = |home: usize| async move {
            let known = self.known(home, &self.latest());
            client.claim_register(&self.signing_keys[home], bid.ballot(0), known.as_deref()).await
        };
        let answers = self.gather(client, false, ask, |_| true).await?;
        Ok(self.promised(&answers)?)
    }

    /// The requests that [`prepare`](Self::prepare) would begin with.
    pub fn claims(&self, client: &Client, bid: Bid) -> [Claim; QUORUM] {
        let [first, second, _] = self.order(client);
        [first, second].map(|home| Claim {
            home: home as u8,
            owner: self.places[home].owner,
            promise: Promise::new(client.network().id(), &self.signing_keys[home], bid.ballot(0)),
            known: self.latest().seal(&self.places[home].cipher),
        })
    }

    pub fn has(&self, home: usize, owner: PublicKey) -> bool {
        self.places.get(home).is_some_and(|place| place.owner == owner)
    }

    /// What `prepare` would give, from the answers to those requests and the time that each took.
    pub fn adopt(
        &self,
        grants: [(usize, (Register, Duration)); QUORUM],
    ) -> Result<(Text, bool), Error> {
        grants.iter().for_each(|(_, (_, took))| self.time(*took));
        let answers = Vec::from(grants.map(|(home, (register, _))| (home, register)));
        self.prefer(&answers);
        self.promised(&answers)
    }

    fn promised(&self, answers: &Answers<Register>) -> Result<(Text, bool), Error> {
        let text = self.highest_text(answers)?.map(|(_, text)| text).unwrap_or_default();
        self.adopted.replace(text.clone());
        Ok((text, choosers(answers) >= QUORUM))
    }

    /// Has a quorum accept `head`. What it gives sees the last write of [`Reach::All`] to its end.
    pub async fn accept(
        &self,
        client: &Client,
        ballot: Ballot,
        head: &Text,
        reach: Reach,
    ) -> Result<impl Future<Output = ()> + use<'_>, Stop> {
        let is_for_all = reach != Reach::Quorum;
        let (spare, is_hasty) = (self.order(client)[QUORUM], self.haste.strong_count() > 1);
        let sent = Sent { ballot, text: head.clone(), spare, is_hasty };
        self.unshown_since
            .update(|it| it.or(Some(client.now())).filter(|_| reach != Reach::Glance));
        keep_newer(&self.newest, &sent);
        self.sent.notify_all();
        if reach == Reach::All {
            self.guess_held(spare);
        }
        let (own, head) = (client.clone(), head.clone());
        let ask = move |home| {
            let (client, head) = (own.clone(), head.clone());
            async move { self.write(&client, home, ballot, &head).await }
        };
        let (_, mut rest) = self.gather_with_rest(client, is_for_all, ask, |_| true).await?;
        keep_newer(&self.decided, &sent);
        if reach != Reach::All {
            rest.clear();
        }
        let (client, patience) = (client.clone(), self.timeout());
        Ok(async move { _ = client.timeout(patience, rest.next()).await })
    }

    /// Whether no head waits for one, and the next would not get one at once.
    pub fn needs_no_backup(&self) -> bool {
        self.unshown_since.get().is_none() && self.haste.strong_count() == 1
    }

    pub fn newest(&self) -> Option<Sent> {
        self.newest.borrow().clone()
    }

    pub fn decided(&self) -> Option<Sent> {
        self.decided.borrow().clone()
    }

    /// Whether no listed stalled cell holds the home, and it is not known to have this run's head of `ballot`, or a later one.
    pub fn lacks(&self, client: &Client, home: usize, ballot: Ballot) -> bool {
        self.taken.borrow()[home] < Some(ballot)
            && !client.stalls().contains(&self.places[home].address())
    }

    /// Repeats a proposal to one home, and gives the bid for which that refuses it.
    pub async fn show(&self, client: &Client, home: usize, sent: &Sent) -> Option<Bid> {
        self.guess_held(home);
        let Outbid(rival) = self.write(client, home, sent.ballot, &sent.text).await.ok()?.err()?;
        Some(Bid::of(rival))
    }

    /// A wrong guess costs the spare a round trip, which no entry needs to wait for.
    fn guess_held(&self, spare: usize) {
        if self.held.borrow()[spare] == Text::default() {
            self.held.borrow_mut()[spare] = self.adopted.borrow().clone();
        }
    }

    /// The same for a head that was signed elsewhere, for each home.
    pub async fn post(
        &self,
        client: &Client,
        ballot: Ballot,
        head: &Text,
        signatures: &[Signature; PLACES],
    ) -> Result<(), Stop> {
        let ask = |home: usize| {
            let (Place { owner, cipher, .. }, signature) = (self.places[home], signatures[home]);
            let proposal = Proposal { ballot, value: head.seal(&cipher), signature };
            client.propose_to_register(owner, Box::new(proposal), ballot, None)
        };
        self.gather(client, true, ask, |_| true).await.map(drop)
    }

    /// Shows `head` to the home that is left out, and to one more, so that every quorum sees it.
    /// It decides nothing, so it is not worth a wait for the slower.
    pub async fn announce(&self, client: &Client, ballot: Ballot, head: &Text) {
        let ([first, _, last], started) = (self.order(client), client.now());
        self.unshown_since.set(None);
        let writes = [first, last].map(|home| self.write(client, home, ballot, head));
        let mut writes = FuturesUnordered::from_iter(writes);
        if client.timeout(self.timeout(), writes.next()).await.is_some() {
            select(writes.next(), client.sleep_until(straggler_due(started, client.now()))).await;
        }
    }

    /// Looks at a quorum. If `is_thorough`, the third home is heard when it could settle open entries.
    pub async fn peek(&self, client: &Client, is_thorough: bool) -> Result<Sight, Error> {
        let ask = |home| async move { self.read(client, home).await.map(Ok) };
        let is_clear = |answers: &Answers<Register>| {
            let is_open = |sight: Sight| sight.head.decided < sight.head.tail.end();
            !is_thorough
                || choosers(answers) != QUORUM - 1
                || !self.sight(answers).is_ok_and(is_open)
        };
        let answers = self.gather(client, false, ask, is_clear).await;
        let mut answers = answers.map_err(|_| Error::Unavailable)?;
        // The homes that the leader writes to are the ones to ask next time.
        answers.sort_by_key(|(_, register)| Reverse(proposed(register)));
        self.prefer(&answers);
        self.sight(&answers)
    }

    /// The highest head of the homes that no listed stalled cell holds, and how many those are. Each must answer.
    pub async fn peek_outside_stalls(&self, client: &Client) -> Result<(Head, usize), Error> {
        let stalls = client.stalls();
        let homes = (0..PLACES).filter(|home| !stalls.contains(&self.places[*home].address()));
        let read = async |home| self.read(client, home).await.map(|register| (home, register));
        let answers = try_join_all(homes.map(read)).await.map_err(|_| Error::Unavailable)?;
        Ok((self.sight(&answers)?.head, answers.len()))
    }

    fn sight(&self, answers: &Answers<Register>) -> Result<Sight, Error> {
        let (ballot, text) = self.highest_text(answers)?.unzip();
        let mut head = self.head_of(&text.unwrap_or_default())?;
        if choosers(answers) >= QUORUM {
            head.decided = head.tail.end();
        }
        let highest = answers.iter().filter_map(|(_, register)| register.highest).max();
        Ok(Sight { head, writer: ballot.map(Bid::of), highest: highest.map(Bid::of) })
    }

    /// It also notes who holds that text.
    fn highest_text(&self, answers: &Answers<Register>) -> Result<Option<(Ballot, Text)>, Error> {
        let proposals =
            answers.iter().filter_map(|(home, it)| Some((*home, it.proposal.as_ref()?)));
        let Some((home, proposal)) = proposals.max_by_key(|(_, proposal)| proposal.ballot) else {
            return Ok(None);
        };
        let text = Text::open(&self.places[home].cipher, &proposal.value)?;
        for (home, register) in answers {
            let is_held = register.is_common && proposed(register) == Some(proposal.ballot);
            self.held.borrow_mut()[*home] = if is_held { text.clone() } else { Text::default() };
        }
        self.latest.replace(text.clone());
        Ok(Some((proposal.ballot, text)))
    }

    /// What a request to `home` may leave out, if that holds `text`.
    fn known(&self, home: usize, text: &Text) -> Option<Vec<u8>> {
        self.may_abridge.then(|| text.seal(&self.places[home].cipher))
    }

    async fn read(&self, client: &Client, home: usize) -> Result<Register, thistle_client::Error> {
        client
            .read_register(self.places[home].owner, self.known(home, &self.latest()).as_deref())
            .await
    }

    async fn write(
        &self,
        client: &Client,
        home: usize,
        ballot: Ballot,
        head: &Text,
    ) -> Result<Result<(), Outbid>, thistle_client::Error> {
        let own_ballots = (ballot, Bid::of(ballot).ballot(u32::MAX));
        let held = Some(self.held.borrow()[home].clone()).filter(|held| head.starts_with(held));
        let known = self.known(home, &held.unwrap_or_default());
        let value = head.seal(&self.places[home].cipher);
        let written = client
            .write_register(&self.signing_keys[home], own_ballots, value, known.as_deref())
            .await;
        if written == Ok(Ok(())) {
            self.held.borrow_mut()[home] = head.clone();
            let mut taken = self.taken.borrow_mut();
            // A backup may well end after later heads.
            if taken.iter().all(|it| *it <= Some(ballot)) {
                self.latest.replace(head.clone());
            }
            taken[home] = taken[home].max(Some(ballot));
        }
        written
    }

    async fn gather<T, F>(
        &self,
        client: &Client,
        is_for_all: bool,
        ask: impl Fn(usize) -> F,
        is_clear: impl Fn(&Answers<T>) -> bool,
    ) -> Result<Answers<T>, Stop>
    where
        F: Future<Output = Result<Result<T, Outbid>, thistle_client::Error>>,
    {
        Ok(self.gather_with_rest(client, is_for_all, ask, is_clear).await?.0)
    }

    /// The answers of two homes or more, and the request that may be left. The third is asked when one of the others is late, and when
    /// their answers are not `is_clear`: then it gets one timeout. On a steady link, and in a run's first request, late means well
    /// after the other. A timeout is up to three round trips, which only a full or a lossy link needs.
    async fn gather_with_rest<T, F, A: Fn(usize) -> F, C: Fn(&Answers<T>) -> bool>(
        &self,
        client: &Client,
        is_for_all: bool,
        ask: A,
        is_clear: C,
    ) -> Result<(Answers<T>, FuturesUnordered<impl Future + use<T, F, A, C>>), Stop>
    where
        F: Future<Output = Result<Result<T, Outbid>, thistle_client::Error>>,
    {
        let timed = |home| {
            let (client, started, answer) = (client.clone(), client.now(), ask(home));
            async move { (home, answer.await, client.now() - started) }
        };
        let [first, second, third] = self.order(client);
        let (started, pace) = (client.now(), self.pace());
        let is_untried = self.order.get().is_none();
        let usual_end = if is_untried { started } else { started + pace.usual };
        let mut asked = FuturesUnordered::from_iter([first, second].map(timed));
        let (mut spare, mut answers, mut failures) = (Some(third), Vec::new(), 0);
        if is_for_all {
            asked.extend(spare.take().map(timed));
        }
        let mut due = client.now() + self.timeout();
        while !asked.is_empty() {
            let has_timer = spare.is_some() || answers.len() >= QUORUM;
            match select(asked.next(), alarm(client, has_timer.then_some(due))).await {
                Either::Left((Some((home, Ok(answer), took)), _)) => {
                    answers.push((home, answer.map_err(|Outbid(it)| Stop::Outbid(Bid::of(it)))?));
                    self.time(took);
                    self.prefer(&answers);
                    if answers.len() < QUORUM {
                        if is_untried || pace.is_steady() {
                            due = due.min(straggler_due(started, client.now().max(usual_end)));
                        }
                        continue;
                    } else if is_clear(&answers) {
                        break;
                    }
                    due = client.now() + self.timeout();
                }
                Either::Left(_) if failures == PLACES - QUORUM => break,
                Either::Left(_) => failures += 1,
                Either::Right(_) if answers.len() >= QUORUM => break,
                Either::Right(_) => {}
            }
            asked.extend(spare.take().map(timed));
        }
        if answers.len() >= QUORUM { Ok((answers, asked)) } else { Err(Error::Unavailable.into()) }
    }

    /// Until two have answered, all copies choose alike, so that a reader asks those that the leader wrote to.
    fn order(&self, client: &Client) -> [usize; PLACES] {
        self.order.get().unwrap_or_else(|| {
            let (mut order, stalls) = ([0, 1, 2], client.stalls());
            order.sort_by_key(|home| stalls.contains(&self.places[*home].address()));
            order
        })
    }

    fn time(&self, took: Duration) {
        let mut round_trip = self.round_trip.get();
        round_trip.record(took);
        self.quickest.update(|it| Some(it.map_or(took, |it| it.min(took))));
        self.round_trip.set(round_trip);
    }

    fn prefer<T>(&self, answers: &Answers<T>) {
        if let [(first, _), (second, _), ..] = answers[..] {
            self.order.set(Some([first, second, PLACES - first - second]));
        }
    }
}

fn keep_newer(kept: &RefCell<Option<Sent>>, sent: &Sent) {
    if kept.borrow().as_ref().is_none_or(|it| it.ballot < sent.ballot) {
        kept.replace(Some(sent.clone()));
    }
}

fn proposed(register: &Register) -> Option<Ballot> {
    register.proposal.as_ref().map(|proposal| proposal.ballot)
}

/// In how many homes a majority has voted for the highest head.
fn choosers(answers: &Answers<Register>) -> usize {
    let highest = answers.iter().map(|(_, register)| proposed(register)).max().flatten();
    answers
        .iter()
        .filter(|(_, register)| register.is_chosen && proposed(register) == highest)
        .count()
}
