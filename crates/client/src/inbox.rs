//! Leaving notes in an inbox, and reading and clearing one's own.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use thistle_crypto::{Hash, PublicKey, SecretKey, hash};
use thistle_money::{Address, Hint, Note};
use thistle_protocol::inbox::{
    Clearance, Countersignature, Inbox, Keeper, NoteId, Pass, hint_toll_subject, toll_subject,
};
use thistle_protocol::limits::{BASE_WORK, MAX_NOTE_IDS, MAX_NOTES_TAKEN};
use thistle_protocol::{Reply, Request};

use crate::exchange::{Answer, Exchange};
use crate::tally::{Progress, Tally};
use crate::toll::{Tolled, solve};
use crate::{Bookmarks, Client, Error, listing};

/// The inbox that stands in for `inbox` while that is in a stalled cell, and the tweak that leads to it. It
/// is in the other half of the address space, so that no one stall takes both.
pub fn spare_inbox(inbox: &PublicKey) -> (Hash, PublicKey) {
    let half = |key: &PublicKey| Address::of(key).0.0[0] >> 7;
    let tweaks = (0..=u8::MAX).map(|counter| hash("thistle/spare-inbox", &(inbox, counter)));
    let mut spares = tweaks.map_while(|tweak| Some((tweak, inbox.tweaked(&tweak)?)));
    // A key that is no curve point has no owner, and so needs no spare.
    spares.find(|(_, spare)| half(spare) != half(inbox)).unwrap_or((Hash::default(), *inbox))
}

/// What reads an inbox, and the plain one beside it.
#[derive(Clone, Copy)]
pub struct Access<'a> {
    /// The secret of [`Inbox::key`].
    pub secret: &'a SecretKey,
    /// [`Inbox::keeper`].
    pub keeper: Keeper,
}

/// To the plain inbox alone.
impl<'a> From<&'a SecretKey> for Access<'a> {
    fn from(secret: &'a SecretKey) -> Self {
        Self { secret, keeper: Keeper::of(&secret.public()) }
    }
}

impl Client {
    /// Leaves `note` in an inbox, paying its toll, and returns once a majority holds it. If the inbox is
    /// in a stalled cell, the note goes to its [spare](spare_inbox).
    pub async fn post(&self, inbox: impl Into<Inbox>, note: &Note) -> Result<(), Error> {
        let mut inbox = inbox.into();
        if self.stalls().contains(&inbox.address()) {
            inbox.key = spare_inbox(&inbox.key).1;
        }
        let inbox = inbox.address();
        let request = |nonce| Request::Post { inbox, note: Box::new(note.clone()), nonce };
        let subject = toll_subject(&inbox, NoteId::of(note));
        let mut tolled = Tolled::start(self, inbox, subject, BASE_WORK, request).await?;
        let mut progress = Progress::new();
        loop {
            let answer = tolled.next().await?;
            if progress.is_done(&mut tolled.exchange, answer.as_ref())? {
                return Ok(());
            }
        }
    }

    /// Has `hint` pushed to whoever watches an inbox. It goes once, to `f+1` of the members at which a watch starts.
    pub async fn hint(&self, inbox: Inbox, hint: Hint) -> Result<(), Error> {
        let inbox = inbox.address();
        let nonce = solve(self, hint_toll_subject(&inbox, &hint), 0, BASE_WORK).await;
        for seat in self.find_group(inbox).await?.members().iter().take(self.quorum().witnesses()) {
            self.links().tell(seat.peer(), Request::Hint { inbox, hint: Box::new(hint), nonce });
        }
        Ok(())
    }

    /// Every note that was acknowledged before this call and is not cleared, in order of id. There
    /// may be others too: anyone can post junk, and a member that lags can show a cleared note.
    pub async fn list<'a>(&self, inbox: impl Into<Access<'a>>) -> Result<Vec<Note>, Error> {
        self.list_except(inbox.into(), |_| false).await
    }

    /// The same, without fetching the notes that the caller has already.
    pub async fn list_except(
        &self,
        inbox: Access<'_>,
        is_known: impl Fn(NoteId) -> bool,
    ) -> Result<Vec<Note>, Error> {
        self.list_unknown(inbox, is_known, false).await
    }

    /// The same, for two more messages, in one round trip if the inbox has only a few notes.
    pub async fn list_quickly(
        &self,
        inbox: Access<'_>,
        is_known: impl Fn(NoteId) -> bool,
    ) -> Result<Vec<Note>, Error> {
        self.list_unknown(inbox, is_known, true).await
    }

    /// Like [`Self::list_except`], but it may also leave out what an earlier call has given with these bookmarks, or
    /// found known. It gives the next ones. A long inbox then takes no longer than a short one.
    pub async fn list_since(
        &self,
        inbox: Access<'_>,
        is_known: impl Fn(NoteId) -> bool,
        bookmarks: &Bookmarks,
    ) -> Result<(Vec<Note>, Bookmarks), Error> {
        let mut unknown =
            listing::Unknown { notes: Default::default(), is_known, is_hurried: false };
        let bookmarks = listing::run_from(self, self.pass(inbox), bookmarks, &mut unknown).await?;
        Ok((unknown.notes.into_values().collect(), bookmarks))
    }

    async fn list_unknown(
        &self,
        inbox: Access<'_>,
        is_known: impl Fn(NoteId) -> bool,
        is_hurried: bool,
    ) -> Result<Vec<Note>, Error> {
        let mut unknown = listing::Unknown { notes: Default::default(), is_known, is_hurried };
        listing::run(self, self.pass(inbox), &mut unknown).await?;
        Ok(unknown.notes.into_values().collect())
    }

    /// Those of `ids` that an honest member holds. They include each that was acknowledged and is not
    /// cleared, unless a member lies or has lost it. The cost does not depend on what else the inbox has.
    pub async fn held_notes(
        &self,
        inbox: Access<'_>,
        ids: &[NoteId],
    ) -> Result<BTreeSet<NoteId>, Error> {
        let (pass, quorum) = (self.pass(inbox), self.quorum());
        let ask = async |ids: &[NoteId]| {
            let mut exchange =
                Exchange::start(self, Request::Take { pass, ids: ids.to_vec() }).await?;
            let mut shown: Tally<BTreeSet<NoteId>> = Tally::new();
            while shown.count(exchange.group()) < quorum.majority() {
                match exchange.next().await? {
                    Some(Answer { from, group, reply: Reply::Notes(notes) }) => {
                        shown.insert(from.key, group, notes.iter().map(NoteId::of).collect())
                    }
                    Some(Answer { from, .. }) => exchange.reject(&from.key),
                    None => {}
                }
            }
            let holders = |id| shown.of(exchange.group()).filter(|it| it.contains(id)).count();
            let held = ids.iter().filter(|id| holders(*id) >= quorum.witnesses());
            Ok::<_, Error>(Vec::from_iter(held.copied()))
        };
        Ok(try_join_all(ids.chunks(MAX_NOTES_TAKEN).map(ask))
            .await?
            .into_iter()
            .flatten()
            .collect())
    }

    /// Drops any number of notes from the plain inbox.
    pub async fn clear(&self, inbox: &SecretKey, notes: &[NoteId]) -> Result<(), Error> {
        self.clear_as(None, inbox, notes).await
    }

    /// The same, and from the inbox of `keeper` too.
    pub async fn clear_as(
        &self,
        keeper: Option<&SecretKey>,
        inbox: &SecretKey,
        notes: &[NoteId],
    ) -> Result<(), Error> {
        let network = self.network().id();
        let clear = |ids: &[NoteId]| {
            let plain = Box::new(Clearance::new(network, inbox, ids.to_vec()));
            let signed = keeper.map(|key| Box::new(Countersignature::new(network, key, &plain)));
            self.change(Request::Clear(plain, signed))
        };
        try_join_all(notes.chunks(MAX_NOTE_IDS).map(clear)).await.map(drop)
    }

    /// The same for a clearance that was signed elsewhere.
    pub async fn clear_by(&self, plain: Clearance, signed: Countersignature) -> Result<(), Error> {
        self.change(Request::Clear(Box::new(plain), Some(Box::new(signed)))).await.map(drop)
    }

    pub(crate) fn pass(&self, Access { secret, keeper }: Access<'_>) -> Pass {
        Pass { keeper, ..Pass::new(self.network().id(), secret, &self.shared.identity) }
    }
}
