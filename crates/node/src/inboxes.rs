//! Posting, listing and clearing notes, and pushing new ones to those who watch.
//! Passes, and clearances of plain inboxes, have been checked by now.

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_crypto::{PublicKey, puzzle};
use thistle_money::{Address, Hint, Note};
use thistle_overlay::{Group, GroupId};
use thistle_protocol::inbox::{
    Clearance, Countersignature, NoteId, Pass, hint_toll_subject, toll_subject,
};
use thistle_protocol::limits::{BASE_WORK, FIRST_NOTES, MAX_NOTE_IDS, WATCH};
use thistle_protocol::{Peer, Reply, Sender, Time};

use crate::outbox::Asker;
use crate::shared::Shared;
use crate::{Result, places, toll};

/// The places of all watchers, which subnets [share](places). A watch takes two.
const MAX_PLACES: usize = 128 * 1024;
const MAX_WATCHERS_PER_INBOX: usize = 16;
/// An inbox is busy for a while once it has taken over so many notes in one period. Its watcher's share has room
/// for a burst of them.
const BUSY_NOTES: u32 = 500;
const BUSY_PERIOD: Duration = Duration::from_secs(1);
const BUSY_FOR: Duration = Duration::from_secs(5);
/// Each note that a busy inbox takes pays for one push outside its watchers' shares, which then sends no more than has
/// come. So many may be saved up, and all inboxes together may use so many in a period, which is about 8 MiB.
const MAX_SAVED_PUSHES: u32 = 64;
const MAX_PAID_PUSHES: u32 = 7000;
const LONG_INBOX_NOTES: u32 = 1024;

#[derive(Default)]
pub(crate) struct Inboxes {
    watchers: BTreeMap<Address, Vec<(Asker, Time)>>,
    places: usize,
    traffic: Traffic,
}

/// The notes that each watched inbox has taken in this period, and until when the busy ones count as such.
#[derive(Default)]
struct Traffic {
    period_ends: Time,
    notes: BTreeMap<Address, u32>,
    busy_until: BTreeMap<Address, Time>,
    /// The pushes that each busy inbox has paid for, and how many all have used in this period.
    saved_pushes: BTreeMap<Address, u32>,
    paid_pushes: u32,
}

impl Traffic {
    fn count(&mut self, now: Time, inbox: &Address) {
        if now >= self.period_ends {
            self.notes.clear();
            self.busy_until.retain(|_, until| now < *until);
            self.saved_pushes.retain(|inbox, _| self.busy_until.contains_key(inbox));
            (self.period_ends, self.paid_pushes) = (now + BUSY_PERIOD, 0);
        }
        let notes = self.notes.entry(*inbox).or_default();
        *notes += 1;
        if *notes > BUSY_NOTES {
            self.busy_until.insert(*inbox, now + BUSY_FOR);
        }
        if self.is_busy(now, inbox) {
            let saved = self.saved_pushes.entry(*inbox).or_default();
            *saved = MAX_SAVED_PUSHES.min(*saved + 1);
        }
    }

    fn take_paid_push(&mut self, inbox: &Address) -> bool {
        let saved = self.saved_pushes.get_mut(inbox);
        let Some(saved @ 1..) = saved.filter(|_| self.paid_pushes < MAX_PAID_PUSHES) else {
            return false;
        };
        (*saved, self.paid_pushes) = (*saved - 1, self.paid_pushes + 1);
        true
    }

    fn is_busy(&self, now: Time, inbox: &Address) -> bool {
        self.busy_until.get(inbox).is_some_and(|until| now < *until)
    }
}

/// Whether this member is among the `f+1` that push the note. All of a busy inbox's would use up its watcher's share.
fn is_pusher(shared: &Shared, group: &Group, id: NoteId) -> bool {
    let size = group.members().len();
    let first = usize::from(u16::from_le_bytes([id.0[14], id.0[15]]));
    let place = group.index_of(&shared.key);
    place.is_none_or(|place| (first + place) % size < shared.network.quorum().witnesses())
}

impl Inboxes {
    /// Starts or renews a watch, and returns whether it has started one.
    pub fn watch(&mut self, now: Time, pass: &Pass, asker: Asker) -> bool {
        if self.places >= MAX_PLACES {
            self.forget_expired(now);
            let holders = self.watchers.values().flatten().map(|(it, _)| Sender::of(&it.peer));
            let mut are_kept = places::share_out(holders, MAX_PLACES);
            self.retain(|_| are_kept.next() == Some(true));
        }
        pass.addresses().map(|inbox| self.watch_one(now, inbox, asker))[0]
    }

    fn watch_one(&mut self, now: Time, inbox: Address, asker: Asker) -> bool {
        let watchers = self.watchers.entry(inbox).or_insert_with(|| Vec::with_capacity(1));
        self.places -= watchers.len();
        let is_new = watchers.extract_if(.., |(other, _)| other.is_same(&asker)).count() == 0;
        if watchers.len() == MAX_WATCHERS_PER_INBOX {
            watchers.remove(0);
        }
        watchers.push((asker, now + WATCH));
        self.places += watchers.len();
        is_new
    }

    /// A push promises nothing, so it does not wait for the sync. A watcher that has had its share of bytes
    /// is only told that there is more to list.
    pub fn push(&mut self, shared: &mut Shared, inbox: &Address, id: NoteId) -> Result {
        if self.watchers.contains_key(inbox)
            && let Some(note) = shared.records.note(inbox, id)?
        {
            let group = shared.sealed_group(inbox);
            self.traffic.count(shared.now, inbox);
            let is_busy = self.traffic.is_busy(shared.now, inbox);
            if is_busy && group.as_ref().is_some_and(|group| !is_pusher(shared, group, id)) {
                return Ok(());
            }
            let group = group.map_or(GroupId::NONE, |group| group.id());
            let more = Reply::NoteIds { ids: Vec::new(), more: true, notes: Vec::new() };
            let may_push = |shared: &mut Shared, peer: &Peer, bytes| match is_busy {
                true => self.traffic.take_paid_push(inbox) || shared.may_push_busily(peer, bytes),
                false => shared.may_push(peer, bytes),
            };
            let news = (Reply::Notes(vec![*note]), Some(more));
            Self::tell(&self.watchers[inbox], shared, group, news, may_push);
        }
        Ok(())
    }

    /// Nothing is stored, so its price never rises.
    pub fn hint(&self, shared: &mut Shared, inbox: &Address, hint: Box<Hint>, nonce: u64) {
        if self.watchers.contains_key(inbox)
            && puzzle::meets(&hint_toll_subject(inbox, &hint), nonce, BASE_WORK)
        {
            let news = (Reply::Hint(hint), None);
            Self::tell(&self.watchers[inbox], shared, GroupId::NONE, news, Shared::may_push);
        }
    }

    /// Sends `news` to each watcher whose share has room for it, and `otherwise` to the rest.
    fn tell(
        watchers: &[(Asker, Time)],
        shared: &mut Shared,
        group: GroupId,
        (news, otherwise): (Reply, Option<Reply>),
        mut may_push: impl FnMut(&mut Shared, &Peer, usize) -> bool,
    ) {
        let (now, bytes) = (shared.now, borsh::object_length(&news).unwrap_or(0));
        for (asker, _) in watchers.iter().filter(|(_, expires)| *expires > now) {
            let news = may_push(shared, &asker.peer, bytes).then_some(&news);
            if let Some(reply) = news.or(otherwise.as_ref()) {
                shared.outbox.send_now(asker.peer, asker.reply(group, reply.clone()));
            }
        }
    }

    pub fn forget_expired(&mut self, now: Time) {
        self.retain(|expires| expires > now);
    }

    fn retain(&mut self, mut is_kept: impl FnMut(Time) -> bool) {
        self.places = 0;
        self.watchers.retain(|_, watchers| {
            watchers.retain(|(_, expires)| is_kept(*expires));
            watchers.shrink_to_fit();
            self.places += watchers.len();
            !watchers.is_empty()
        });
    }
}

pub(crate) fn post(
    shared: &mut Shared,
    inbox: &Address,
    note: Box<Note>,
    nonce: u64,
) -> Result<Reply> {
    let id = NoteId::of(&note);
    if !shared.records.has_seen_note(inbox, id)? {
        let work = toll::note_work(shared.records.inbox_size(inbox)?);
        if let Err(refusal) = toll::charge(shared, &toll_subject(inbox, id), nonce, work) {
            return Ok(Reply::Refused(refusal));
        }
        shared.records.add_note(inbox, id, note)?;
    }
    Ok(Reply::Done)
}

/// A new watcher would ask for the notes next, so it gets the first ones at once.
pub(crate) fn list(
    shared: &Shared,
    pass: &Pass,
    after: Option<NoteId>,
    is_new_watch: bool,
) -> Result<Reply> {
    let mut ids = Vec::new();
    for inbox in pass.addresses() {
        ids.extend(shared.records.note_ids(&inbox, after, MAX_NOTE_IDS + 1)?);
    }
    ids.sort();
    ids.dedup();
    let more = ids.len() > MAX_NOTE_IDS;
    ids.truncate(MAX_NOTE_IDS);
    let first = if is_new_watch { ids.len().min(FIRST_NOTES) } else { 0 };
    Ok(Reply::NoteIds { notes: notes(shared, pass, &ids[..first])?, ids, more })
}

/// Only a long or busy inbox is followed, so that it takes many tolls to crowd out another.
pub(crate) fn arrivals(
    inboxes: &Inboxes,
    shared: &mut Shared,
    pass: &Pass,
    since: &[(PublicKey, u64)],
) -> Result<Reply> {
    let [kept, plain] = pass.addresses().map(|inbox| shared.records.inbox_size(&inbox));
    let is_busy = pass.addresses().iter().any(|it| inboxes.traffic.is_busy(shared.now, it));
    if kept?.saturating_add(plain?) < LONG_INBOX_NOTES && !is_busy {
        return Ok(Reply::Arrivals { ids: None, bookmark: 0 });
    }
    let own = since.iter().find(|(member, _)| *member == shared.key).map(|(_, it)| *it);
    let random = shared.request_id();
    let (ids, bookmark) = shared.records.arrivals.since(pass.addresses(), own, random);
    Ok(Reply::Arrivals { ids, bookmark })
}

/// No ids stand for the first few.
pub(crate) fn take(shared: &Shared, pass: &Pass, ids: &[NoteId]) -> Result<Vec<Note>> {
    if !ids.is_empty() {
        return notes(shared, pass, ids);
    }
    let mut first = Vec::new();
    for inbox in pass.addresses() {
        first.extend(shared.records.note_ids(&inbox, None, FIRST_NOTES - first.len())?);
    }
    notes(shared, pass, &first)
}

pub(crate) fn notes(shared: &Shared, pass: &Pass, ids: &[NoteId]) -> Result<Vec<Note>> {
    let (mut notes, [kept, plain]) = (Vec::new(), pass.addresses());
    for id in ids {
        let note = match shared.records.note(&kept, *id)? {
            None => shared.records.note(&plain, *id)?,
            found => found,
        };
        notes.extend(note.map(|note| *note));
    }
    Ok(notes)
}

pub(crate) fn clear(
    shared: &mut Shared,
    plain: Clearance,
    keeper: Option<&Countersignature>,
) -> Result<Reply> {
    if let Some((inbox, clearance)) = keeper.map(|it| it.clearance(&plain)) {
        clear_one(shared, &inbox, clearance)?;
    }
    clear_one(shared, &Address::of(&plain.inbox), plain).map(|()| Reply::Done)
}

/// A clearance is free, so it is kept only if it clears something.
fn clear_one(shared: &mut Shared, inbox: &Address, clearance: Clearance) -> Result {
    for id in &clearance.ids {
        if shared.records.note(inbox, *id)?.is_some() {
            return shared.records.clear(inbox, clearance);
        }
    }
    Ok(())
}
