//! Leaving notes in an inbox, and reading and clearing one's own.

use futures_util::future::try_join_all;
use thistle_crypto::{Hash, PublicKey, SecretKey, hash};
use thistle_money::{Address, Note};
use thistle_protocol::Request;
use thistle_protocol::inbox::{Clearance, NoteId, Pass, toll_subject};
use thistle_protocol::limits::{BASE_WORK, MAX_NOTE_IDS};

use crate::tally::Progress;
use crate::toll::Tolled;
use crate::{Client, Error, listing};

/// The inbox that stands in for `inbox` while that is in a stalled cell, and the tweak that leads to it. It
/// is in the other half of the address space, so that no one hole takes both.
pub fn spare_inbox(inbox: &PublicKey) -> (Hash, PublicKey) {
    let half = |key: &PublicKey| Address::of(key).0.0[0] >> 7;
    let tweaks = (0..=u8::MAX).map(|counter| hash("thistle/spare-inbox", &(inbox, counter)));
    let mut spares = tweaks.map_while(|tweak| Some((tweak, inbox.tweaked(&tweak)?)));
    // A key that is no curve point has no owner, and so needs no spare.
    spares.find(|(_, spare)| half(spare) != half(inbox)).unwrap_or((Hash::default(), *inbox))
}

impl Client {
    /// Leaves `note` in an inbox, paying its toll, and returns once a majority holds it. If the inbox is
    /// in a stalled cell, the note goes to its [spare](spare_inbox).
    pub async fn post(&self, inbox: PublicKey, note: &Note) -> Result<(), Error> {
        let is_stalled = self.holes().contains(&Address::of(&inbox));
        let inbox = Address::of(&if is_stalled { spare_inbox(&inbox).1 } else { inbox });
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

    /// Every note that was acknowledged before this call and is not cleared, in order of id. There
    /// may be others too: anyone can post junk, and a member that lags can show a cleared note.
    pub async fn list(&self, inbox: &SecretKey) -> Result<Vec<Note>, Error> {
        self.list_except(inbox, |_| false).await
    }

    /// The same, without fetching the notes that the caller has already.
    pub async fn list_except(
        &self,
        inbox: &SecretKey,
        is_known: impl Fn(NoteId) -> bool,
    ) -> Result<Vec<Note>, Error> {
        let mut unknown = listing::Unknown { notes: std::collections::BTreeMap::new(), is_known };
        listing::run(self, self.pass(inbox), &mut unknown).await?;
        Ok(unknown.notes.into_values().collect())
    }

    /// Drops any number of notes from the inbox.
    pub async fn clear(&self, inbox: &SecretKey, notes: &[NoteId]) -> Result<(), Error> {
        let orders = notes
            .chunks(MAX_NOTE_IDS)
            .map(|ids| Clearance::new(self.network().id(), inbox, ids.to_vec()));
        try_join_all(orders.map(|order| self.change(Request::Clear(Box::new(order)))))
            .await
            .map(drop)
    }

    pub(crate) fn pass(&self, inbox: &SecretKey) -> Pass {
        Pass::new(self.network().id(), inbox, &self.shared.identity)
    }
}
