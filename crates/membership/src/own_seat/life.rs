//! This node's own seat: which incarnations belong to this disk, and what it asks its jury for.

use std::collections::BTreeSet;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::RngExt;
use thistle_crypto::PublicKey;
use thistle_overlay::{Position, Seat, Stage};
use thistle_protocol::Time;
use thistle_protocol::pace::Retry;
use thistle_store::{Store, StoreError, StoreExt};
use thistle_ticket::Admission;

use crate::addresses::sightings;
use crate::causes::{Ground, Motive};
use crate::context::Context;
use crate::message::Message;
use crate::roster::fact::Fact;
use crate::voting::votes::Votes;
use crate::{Standing, tables};

/// The version of everything in [`tables`].
const FORMAT: u32 = 1;
/// Longer than a vote takes across the world.
const FIRST_RETRY: Duration = Duration::from_millis(500);

/// The row of [`Life::keeps_seat`], beside the record's.
const KEEPS_SEAT: &[u8] = b"keeps-seat";

/// A life is a run of incarnations over which the disk has kept everything.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub id: u64,
    /// The first incarnation of this life that reached the roster.
    pub since: Option<Stage>,
    /// The latest one.
    pub held: Option<Stage>,
    /// The one being asked for. It is on disk before anyone hears of it.
    pub claim: Option<Stage>,
    pub retiring: bool,
    /// False for a founder that has never run.
    pub has_run: bool,
}

impl Record {
    pub fn save(&self, store: &mut dyn Store) {
        store.save(tables::LIFE, &[], &(FORMAT, self));
    }

    /// What a disk starts again from, once it cannot answer for its incarnations.
    fn renewed(self, context: &mut Context) -> Self {
        Self { id: context.random.random(), since: None, held: None, claim: None, ..self }
    }

    pub fn load(store: &dyn Store) -> Result<Option<Self>, StoreError> {
        let Some(bytes) = store.get(tables::LIFE, &[])? else { return Ok(None) };
        match bytes.first_chunk().map(|format| u32::from_le_bytes(*format)) {
            Some(found) if found != FORMAT => Err(StoreError::Format { found, supported: FORMAT }),
            _ => Ok(Some(thistle_store::decode::<(u32, Self)>(tables::LIFE, &bytes)?.1)),
        }
    }
}

struct Petition {
    fact: Fact,
    jury: Vec<Seat>,
    retry: Retry,
    since: Time,
}

pub struct Life {
    pub record: Record,
    saved: Option<Record>,
    /// Its departure leaves the seat unretired, for another disk to take.
    pub keeps_seat: bool,
    /// `saved` only stands in for the record on the disk, which stays until this life has something to keep.
    is_provisional: bool,
    /// A valid ticket, and the position that it drew.
    ticket: Option<(Position, Admission)>,
    wants_incarnation: bool,
    /// The incarnation that is to end without giving up the seat.
    steps_out_of: Option<Stage>,
    motive: Motive,
    /// It came back to fill a group, and waits a random time before it tries to leave again.
    is_filling_in: bool,
    /// It wants to go, and asks that its claim end without coming through. Jurors of 0.7.0 refuse that,
    /// so it asks for the claim itself at every other tick.
    is_withdrawing: bool,
    petition: Option<Petition>,
    /// Since when a retired seat has heard no more than these few of its neighbours.
    stranded: Option<(Time, BTreeSet<PublicKey>)>,
}

impl Life {
    pub fn new(
        saved: Option<Record>,
        is_copy: bool,
        ticket: Option<(Position, Admission)>,
        context: &mut Context,
        store: &dyn Store,
    ) -> Result<Self, StoreError> {
        let keeps_seat = store.load(tables::LIFE, KEEPS_SEAT)?.unwrap_or(false);
        let doubted = saved.filter(|record| is_copy && record.held.or(record.claim).is_some());
        let saved = doubted.map(|it| Record { has_run: true, ..it.renewed(context) }).or(saved);
        let record =
            saved.unwrap_or_else(|| Record { id: context.random.random(), ..Record::default() });
        Ok(Self {
            record: Record { has_run: true, ..record },
            saved,
            keeps_seat,
            is_provisional: doubted.is_some(),
            ticket,
            wants_incarnation: record.claim.is_some(),
            steps_out_of: None,
            motive: Motive::NotReady,
            is_filling_in: false,
            is_withdrawing: false,
            petition: None,
            stranded: None,
        })
    }

    pub fn standing(&self, position: Position) -> Standing {
        let Record { id: life, since, .. } = self.record;
        let (retiring, is_provisional) = (self.is_leaving(), self.is_provisional());
        Standing::Placed { position, life, since, retiring, is_provisional }
    }

    /// Saves at once, since the record waits for a roster. Returns whether that is news.
    pub fn set_keeps_seat(&mut self, keeps_seat: bool, store: &mut dyn Store) -> bool {
        store.save(tables::LIFE, KEEPS_SEAT, &keeps_seat);
        std::mem::replace(&mut self.keeps_seat, keeps_seat) != keeps_seat
    }

    pub fn is_provisional(&self) -> bool {
        self.is_provisional && self.saved == Some(self.record)
    }

    /// An incarnation that has been asked for may come through at any time. It is seen through
    /// or withdrawn first, or the node could exit and then become a member.
    fn is_leaving(&self) -> bool {
        self.record.retiring && self.record.claim.is_none()
    }

    /// Whether the roster shows the departure that this disk wants, or a retirement.
    pub fn has_departed(&self, context: &Context) -> bool {
        context.book.get(&context.key).is_some_and(|own| {
            own.is_retired() || self.keeps_seat && self.is_leaving() && !own.seat.stage.is_live()
        })
    }

    /// The position that its ticket drew, if it has a valid one.
    pub fn drawn(&self) -> Option<Position> {
        self.ticket.as_ref().map(|(position, _)| *position)
    }

    /// Asks for an incarnation unless this disk has a live one. Returns whether that is news.
    pub fn announce(&mut self, context: &Context) -> bool {
        let is_member = context.seat().is_some_and(|seat| Some(seat.stage) == self.record.held);
        let is_news = !is_member && !self.record.retiring && !self.wants_incarnation;
        self.wants_incarnation |= is_news;
        is_news
    }

    /// Whether it is asking for an incarnation, or has asked for one that may still come through.
    pub fn is_entering(&self) -> bool {
        self.wants_incarnation || self.record.claim.is_some()
    }

    /// Asks that the seat's live incarnation end, whichever disk had it. Returns whether that is news.
    pub fn step_out(&mut self, context: &Context, motive: Motive) -> bool {
        self.motive = motive;
        let stage = context.seat().map(|seat| seat.stage).filter(|stage| stage.is_live());
        std::mem::replace(&mut self.steps_out_of, stage) != stage
    }

    /// Names why its incarnation `ended` has.
    pub fn cause_of_end(&self, ended: Stage, next: &Fact) -> &'static str {
        match self.record.held {
            _ if self.record.retiring => "retired",
            _ if self.steps_out_of == Some(ended) => self.motive.name(),
            _ if next.is_departure() => "evicted",
            Some(held) if held == ended => "challenged",
            _ => "new_disk",
        }
    }

    /// Asks for the next incarnation without leaving, unless this one is ending anyway. Returns whether it does.
    pub fn outlive(&mut self, context: &Context) -> bool {
        let held = self.record.held.filter(|held| self.steps_out_of != Some(*held));
        let is_due =
            context.seat().is_some_and(|it| Some(it.stage) == held) && !self.record.retiring;
        self.wants_incarnation |= is_due;
        is_due
    }

    /// Whether the seat was given up by another disk than this one.
    pub fn is_revoked(&self, context: &Context) -> bool {
        !self.record.retiring && context.book.get(&context.key).is_some_and(|it| it.is_retired())
    }

    /// Gives up every incarnation so far, because the disk does not hold all that they did.
    pub fn renew(&mut self, context: &mut Context) {
        tracing::warn!("this disk is an old copy; taking a new incarnation");
        self.record = self.record.renewed(context);
        self.wants_incarnation = false;
    }

    /// Compares the record with the roster's word on this node's seat.
    pub fn review(&mut self, context: &mut Context) {
        let Some(stage) = context.seat().map(|seat| seat.stage) else { return };
        let is_past = |own: Option<Stage>| own.is_some_and(|own| stage > own.left());
        // A claim that has waited long is made again with a later date, and either may come through.
        let is_own = |own: Stage| own.dated(u16::MAX).left() == stage.dated(u16::MAX).left();
        if self.record.claim.is_some_and(is_own) {
            self.record.since.get_or_insert(stage.entered());
            (self.record.held, self.record.claim) = (Some(stage.entered()), None);
            self.wants_incarnation = false;
        } else if self.record.held.is_some_and(is_own) && is_past(self.record.held) {
            self.record.held = Some(stage.entered());
            self.record.claim.take_if(|claim| *claim < stage);
        } else if is_past(self.record.held) {
            // This disk never asked for that incarnation, so another disk did.
            self.renew(context);
        } else if is_past(self.record.claim)
            || self.record.claim.is_some_and(|claim| claim.incarnations() < stage.incarnations())
        {
            self.record.claim = None;
        }
    }

    /// The fact that the roster should hold about this node, if it holds another.
    fn wanted(&mut self, context: &mut Context, may_change_stage: bool) -> Option<Fact> {
        let Some(held) = context.book.get(&context.key) else {
            let (position, _) = *self.ticket.as_ref()?;
            let (key, address) = (context.key, context.address);
            return Some(Fact {
                seat: Seat { position, key, stage: Stage::SEATED, address },
                moves: 0,
            });
        };
        if self.is_revoked(context) {
            return held.seat.stage.is_live().then(|| held.left());
        }
        let mut fact = held;
        if context.has_moved(&held.seat) {
            (fact.seat.address, fact.moves) = (context.address, held.moves.checked_add(1)?);
        }
        // Departures that raced can leave too few for a group. Then nothing is handed over, and no
        // ticket can be bought, until a leaver comes back.
        let is_needed = self.record.since.is_some()
            && !held.seat.stage.is_live()
            && context.book.roster().live().len() < context.quorum().size();
        let is_banned = context.ban_of(&context.key).is_some();
        if may_change_stage && self.is_leaving() && !is_needed {
            // A move must not wait behind a departure that the jury will refuse.
            let has_no_spare = context.book.roster().live().len() <= context.quorum().size();
            if !(self.is_filling_in || has_no_spare && fact != held) {
                fact = if self.keeps_seat { fact.left() } else { fact.retired() };
            }
        } else if may_change_stage && (self.wants_incarnation && !is_banned || self.record.retiring)
        {
            if self.record.claim.is_none() {
                let next = held.seat.stage.next(context.random.random());
                self.record.claim = next.map(|next| next.dated(context.book.today()));
            }
            if let Some(old) = self.record.claim.filter(|it| it.date() < context.book.cutoff()) {
                self.record.claim = Some(old.dated(context.book.today()));
            }
            fact.seat.stage = self.record.claim?;
            self.is_filling_in = self.record.retiring && is_needed || self.is_filling_in;
            if (held.is_retired() || self.is_withdrawing && !held.seat.stage.is_live())
                && !is_needed
            {
                // No jury may let it in now. Its left fact keeps it from coming through later.
                fact = fact.left();
            }
        } else if may_change_stage && self.steps_out_of == Some(held.seat.stage) && fact == held {
            fact = fact.left();
        }
        (fact != held).then_some(fact)
    }

    /// Sends the petition if it or the jury has changed. Call after anything that could.
    pub fn plead(&mut self, context: &mut Context, votes: &mut Votes, may_change_stage: bool) {
        let Some(fact) = self.wanted(context, may_change_stage) else {
            self.petition = None;
            return;
        };
        let jury = context.book.jury(fact.position());
        if self.petition.as_ref().is_none_or(|sent| sent.fact != fact || sent.jury != jury) {
            let retry = Retry::new(context.now, FIRST_RETRY, context.tick.max(FIRST_RETRY));
            self.petition = Some(Petition { fact, jury, retry, since: context.now });
            self.send(context, votes);
        }
    }

    /// Whether the node is no member, and one jury has ignored it for so many ticks.
    pub fn is_ignored(&self, context: &Context, ticks: u32) -> bool {
        let since = self
            .petition
            .as_ref()
            .map(|sent| sent.since)
            .or(self.stranded.as_ref().map(|(since, _)| *since));
        since.is_some_and(|since| context.now >= since + context.tick * ticks)
            && context.seat().is_some_and(|seat| !seat.stage.is_live())
    }

    /// A retired seat has nothing left to ask for, but must find the members that take its records.
    pub fn heard_from(&mut self, context: &Context, key: PublicKey) {
        let Some((_, heard)) = &mut self.stranded else { return };
        let near = context.seat().map(|own| context.book.neighbours(own.position));
        heard.extend(near.iter().flatten().map(|seat| seat.key).find(|near| *near == key));
        if heard.len() >= context.quorum().witnesses() {
            self.stranded = None;
        }
    }

    /// Drops the petition, until the next [`Self::plead`].
    pub fn withdraw(&mut self) {
        self.petition = None;
    }

    /// Returns whether the node now wants something else. Leavers that all came back and all left
    /// again at once would repeat their race.
    pub fn tick(&mut self, context: &mut Context) -> bool {
        let stranded = self.stranded.take().unwrap_or((context.now, BTreeSet::new()));
        self.stranded = self.has_departed(context).then_some(stranded);
        let is_over = self.is_filling_in && self.is_leaving() && context.random.random_ratio(1, 3);
        self.is_filling_in &= !is_over;
        let was_withdrawing = self.is_withdrawing;
        self.is_withdrawing =
            self.record.retiring && self.record.claim.is_some() && !was_withdrawing;
        is_over || self.is_withdrawing != was_withdrawing
    }

    /// Repeats an unanswered petition, and then returns its position.
    pub fn advance(&mut self, context: &mut Context, votes: &mut Votes) -> Option<Position> {
        let petition = self.petition.as_mut()?;
        let position = petition.retry.fires(context.now).then_some(petition.fact.position())?;
        self.send(context, votes);
        Some(position)
    }

    fn send(&self, context: &mut Context, votes: &mut Votes) {
        let Some(Petition { fact, jury, .. }) = &self.petition else { return };
        let ticket = self.ticket.as_ref().filter(|_| fact.seat.stage == Stage::SEATED);
        let admission = ticket.map(|(_, admission)| Box::new(admission.clone()));
        context.send_seats(jury, &Message::Petition { fact: *fact, admission });
        sightings::tell_neighbours(context, fact.seat.address);
        // A live seat is in its own jury.
        votes.endorse_if_spared(context, *fact, Ground::Request);
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.petition.as_ref().map(|petition| petition.retry.due)
    }

    /// Returns whether a provisional life has just taken the place of the stored one.
    pub fn save(&mut self, store: &mut dyn Store) -> bool {
        if self.saved.replace(self.record) == Some(self.record) {
            return false;
        }
        self.record.save(store);
        std::mem::take(&mut self.is_provisional)
    }
}
