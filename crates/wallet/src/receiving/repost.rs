//! A watch-only wallet cannot log a payment, and its payer need not have left the note in an inbox. So it keeps
//! each note that it has credited, and sees that an inbox has it, until a copy with the seed has logged it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use thistle_books::{Books, Claim, Kept};
use thistle_client::{Inbox, NoteId};
use thistle_money::{Coin, NoteError, OneTimeKey};
use thistle_protocol::Time;
use thistle_store::StoreError;

use super::Receiving;
use crate::context::Result;

/// A note is asked after at once, and then at gaps that double between these bounds.
const FIRST_GAP: Duration = Duration::from_secs(60);
const LONGEST_GAP: Duration = Duration::from_secs(24 * 3600);
/// A busy wallet first waits this long for the log to have the payment, since each member would send it each note.
const BUSY_WAIT: Duration = Duration::from_secs(5);
/// A round looks at so many keys, and asks after so many notes.
const KEYS_PER_ROUND: usize = 1024;
const NOTES_PER_ROUND: u32 = 64;
/// Each member sends each note. So a backlog goes at 500 a second, and leaves the link to the wallet's looks.
const NOTE_GAP: Duration = Duration::from_millis(2);

/// When each kept note is next asked after, and the gap that follows.
#[derive(Default)]
pub(super) struct Checks(RefCell<BTreeMap<(Time, OneTimeKey), Duration>>);

fn damaged(error: NoteError) -> StoreError {
    StoreError::Damaged(format!("a kept note: {error}"))
}

impl Receiving {
    pub fn unlogged_payments(&self) -> Result<u64> {
        self.read(Books::kept_count)
    }

    /// What was paid to `key`, if that is one of those payments.
    pub(super) fn unlogged_output(&self, key: &OneTimeKey) -> Result<Option<Coin>> {
        let Some(kept) = self.read(|books| books.kept(key))? else { return Ok(None) };
        let opened = self.opening(&Claim::new(kept.address_number, *kept.note), None)();
        Ok(Some(opened.map_err(damaged)?.coin))
    }

    /// Keeps the note of a payment that is about to be credited, so that one write to the disk has both.
    pub(super) fn keep_note(&self, key: OneTimeKey, claim: &Claim) -> Result<()> {
        if !self.is_watch_only() || self.read(|books| books.is_credited(&key))? {
            return Ok(());
        }
        let kept = Kept { key, address_number: claim.address_number, note: claim.note.clone() };
        self.write(|books| books.keep_note(&kept))?;
        let wait = if self.client().is_host_busy() { BUSY_WAIT } else { Duration::ZERO };
        self.checks.0.borrow_mut().insert((self.now() + wait, key), FIRST_GAP);
        self.signal.notify_all();
        Ok(())
    }

    /// Runs while the wallet is online.
    pub async fn keep_notes_posted(&self) -> Result<()> {
        if !self.is_watch_only() {
            return Ok(());
        }
        let checks = &self.checks.0;
        let (kept, now) = (self.read(Books::kept_keys)?, self.now());
        checks.replace(kept.into_iter().map(|key| ((now, key), FIRST_GAP)).collect());
        let first_due = || checks.borrow().first_key_value().map(|((time, _), _)| *time);
        let is_due = || first_due().is_some_and(|time| time <= self.now());
        loop {
            self.until([&self.signal], || Ok(first_due().is_some())).await?;
            let rest = first_due().map_or(Duration::ZERO, |time| time - self.now());
            self.client()
                .timeout(rest, self.until([&self.signal], || Ok(is_due())))
                .await
                .transpose()?;
            let mut round = BTreeMap::<u32, Vec<(Kept, Duration)>>::new();
            let (mut asked, began) = (0, self.now());
            for _ in (0..KEYS_PER_ROUND).take_while(|_| is_due()) {
                let Some(((_, key), gap)) = checks.borrow_mut().pop_first() else { break };
                if let Some(kept) = self.read(|books| books.kept(&key))? {
                    round.entry(kept.address_number).or_default().push((kept, gap));
                    asked += 1;
                }
                if asked == NOTES_PER_ROUND {
                    break;
                }
            }
            let checked = round.into_iter().map(|(number, notes)| self.check_notes(number, notes));
            join_all(checked).await.into_iter().collect::<Result<(), _>>()?;
            if is_due() {
                self.client().sleep_until(began + NOTE_GAP * asked).await;
            }
        }
    }

    /// Posts again those of an address's notes that neither its inboxes nor the log show.
    async fn check_notes(&self, address_number: u32, notes: Vec<(Kept, Duration)>) -> Result<()> {
        let (client, inboxes) = (self.client(), self.inboxes(address_number));
        let mut lacking = Vec::from_iter(notes.iter().map(|(kept, _)| NoteId::of(&kept.note)));
        let mut has_answered = true;
        for (inbox, place) in [inboxes.first(), inboxes.spare()].into_iter().zip(inboxes.places) {
            match self.unless_stalled(|| place, client.held_notes(inbox, &lacking)).await {
                Some(Ok(held)) => lacking.retain(|id| !held.contains(id)),
                Some(Err(_)) => has_answered = false,
                None => {}
            }
        }
        if has_answered && !lacking.is_empty() {
            // A note is cleared once the log has it. Without an answer, a second note does no harm.
            let _ = self.read_archive().await;
        }
        let check = async |(kept, gap): (Kept, Duration)| {
            let key = kept.key;
            let is_safe = has_answered
                && (!lacking.contains(&NoteId::of(&kept.note)) || self.repost(kept).await?);
            let (rest, next) = if is_safe { (gap, gap * 2) } else { (FIRST_GAP, gap) };
            let checks = &self.checks.0;
            checks.borrow_mut().insert((self.now() + rest, key), next.min(LONGEST_GAP));
            Ok(())
        };
        join_all(notes.into_iter().map(check)).await.into_iter().collect()
    }

    /// Returns whether an inbox or the log now has the payment. The same bytes would not do, since a member
    /// that has cleared a note says that it has it.
    async fn repost(&self, kept: Kept) -> Result<bool> {
        let is_logged = || self.read(|books| Ok(books.kept(&kept.key)?.is_none()));
        if is_logged()? {
            return Ok(true);
        }
        let (client, receiver) = (self.client(), self.keys.view.receiver(kept.address_number));
        let note = receiver.reseal(&kept.note, client.random_bytes());
        let note = note.map_err(damaged)?;
        let inbox = Inbox::of(&receiver.address(self.keys.network));
        let is_posted = client.post(inbox, &note).await.is_ok();
        if is_posted && !is_logged()? {
            let kept = Kept { note: Box::new(note), ..kept };
            self.change(|books| books.replace_kept_note(&kept))?;
        }
        Ok(is_posted)
    }
}
