//! One attempt at a note, and what the books make of it.

use thistle_books::log::{Arrival, Income, Plain};
use thistle_books::{Books, Claim, Finding};
use thistle_money::{Coin, NoteError, NoteVersion, Received, TxId};

use super::dates::Place;
use super::inquiry::Inquiry;
use super::{Cue, Receiving};
use crate::context::{News, Notice, Result, STALL};

/// An inquiry to make, or the finding that needs none.
enum Begun<'a> {
    Asking(Box<Inquiry<'a>>),
    Found(Finding),
}

fn begin<'a>(
    receiving: &'a Receiving,
    claim: &'a Claim,
    opened: &'a Result<Received, NoteError>,
    may_write: bool,
) -> Result<Begun<'a>> {
    let keys = &receiving.keys;
    let Ok(received) = opened else { return Ok(Begun::Found(Finding::Dead)) };
    if receiving.read(|books| books.is_credited(&received.coin.input.key))? {
        return Ok(Begun::Found(Finding::Credited));
    }
    Ok(match keys.view.collection(keys.network, &received.coin, received.version) {
        Ok(collection) => {
            let collection = collection.filter(|_| received.parents.is_some());
            let is_contested = receiving.read(|books| books.may_be_contested(claim))?;
            let inquiry =
                Inquiry { receiving, claim, received, collection, may_write, is_contested };
            Begun::Asking(inquiry.into())
        }
        Err(_) => Begun::Found(Finding::Dead),
    })
}

impl Inquiry<'_> {
    /// The payer's. Genesis has none.
    fn transaction(&self) -> Option<TxId> {
        self.received.parents.as_ref().map(|(transaction, _)| *transaction)
    }

    /// Whether this copy can go no further with the payment, once that is made.
    fn awaits_seed(&self) -> bool {
        self.receiving.is_watch_only() && has_loose_memo(self.received)
            || self.receiving.is_desk() && self.collection.is_some()
    }

    /// What the wallet has once the payment is credited.
    fn coin(&self) -> &Coin {
        self.collection.as_ref().map_or(&self.received.coin, |collection| &collection.coin)
    }
}

/// Whether the books have all that an attempt would bring. It changes nothing.
pub(super) async fn glance(
    receiving: &Receiving,
    claim: &Claim,
    opened: Result<Received, NoteError>,
) -> Result<Outlook> {
    let attempt = match begin(receiving, claim, &opened, false)? {
        Begun::Asking(attempt) => attempt,
        Begun::Found(_) => return Ok(Outlook::Complete),
    };
    let finding = attempt.find().await?;
    let (paid, payer) = (&attempt.received.coin.input.key, attempt.transaction());
    let is_pending = receiving.read(|books| books.is_unsettled_by(paid, payer))?;
    Ok(match finding {
        Finding::Stalled { may_be_final: true, .. } => Outlook::Hidden,
        Finding::Credited | Finding::Unknown | Finding::Undecided => Outlook::Behind,
        Finding::Contested { is_burnt: false } => Outlook::Complete,
        Finding::Paid if !attempt.awaits_seed() => Outlook::Behind,
        _ if finding.is_pending() != is_pending => Outlook::Behind,
        _ => Outlook::Complete,
    })
}

/// Credits the payment if it is final or can be made so.
pub(super) async fn attempt(
    receiving: &Receiving,
    claim: &Claim,
    opened: &Result<Received, NoteError>,
    cue: Cue,
    place: Option<Place<'_>>,
) -> Result<Finding> {
    let attempt = match begin(receiving, claim, opened, true)? {
        Begun::Asking(attempt) => attempt,
        Begun::Found(finding) => {
            if let (Finding::Credited, Ok(received)) = (finding, opened) {
                receiving.write(|books| books.log_credit(received, receiving.view_keys()))?;
            }
            return Ok(finding);
        }
    };
    let received = attempt.received;
    let (paid, coin) = (&received.coin, attempt.coin());
    let is_old = received.version != NoteVersion::Three;
    let old_slot = receiving.old.look_early(coin.input.key, is_old && cue != Cue::Turn)?;
    let finding = attempt.find().await?;
    // A payment that only the log can credit would hold up the line.
    let place = place.filter(|_| finding == Finding::Credited && !has_loose_memo(received));
    if let Some(place) = &place {
        place.await_turn(receiving).await;
    }
    if cue == Cue::Listing {
        // The log comes first, so that the history keeps its order and dates.
        receiving.until([&receiving.signal], || Ok(receiving.log_readings.get() == 0)).await?;
        if receiving.read(|books| books.is_credited(&paid.input.key))? {
            receiving.write(|books| books.log_credit(received, receiving.view_keys()))?;
            return Ok(Finding::Credited);
        }
    }
    if finding == Finding::Credited && !has_loose_memo(received) {
        let unix_ms = match cue {
            Cue::Push => receiving.unix_ms(),
            _ => receiving.read(|books| books.date_of_listed(received, receiving.unix_ms()))?,
        };
        receiving.keep_note(paid.input.key, claim)?;
        let credit =
            |books: &mut Books| books.credit(received, coin, unix_ms, receiving.view_keys());
        receiving.write(|books| old_slot.credit(books, credit))?;
        receiving.notice(Notice::Heard(News::Credited(paid.input.key)));
        receiving.notice(Notice::Paid);
        receiving.coins_changed();
        return Ok(finding);
    }
    match finding {
        Finding::Credited => return credit_by_log(receiving, received).await,
        Finding::Unknown | Finding::Contested { is_burnt: false } => {}
        _ => receiving.write(|books| {
            books.set_unsettled(&paid.input.output(), attempt.transaction(), finding.is_pending())
        })?,
    }
    Ok(finding)
}

/// Any number of notes can give one key of version 1 a memo each. Genesis alone has no payer to write them.
fn has_loose_memo(received: &Received) -> bool {
    received.version == NoteVersion::One && received.parents.is_some()
}

/// The payment is credited as the log first has it, so that every copy shows one memo.
async fn credit_by_log(receiving: &Receiving, received: &Received) -> Result<Finding> {
    if receiving.is_watch_only() {
        return Ok(Finding::Unknown);
    }
    // No honest payer has made such a key since new seeds began.
    let memo = if receiving.keys.is_new_seed { String::new() } else { received.memo.clone() };
    let arrival = Arrival::of(&received.coin, memo, receiving.unix_ms());
    receiving.change(|books| books.log_later(Plain::Received(Income::Loose(arrival))))?;
    receiving.client().timeout(STALL, receiving.await_archive()).await.transpose()?;
    receiving.coins_changed();
    let is_credited = receiving.read(|books| books.is_credited(&received.coin.input.key))?;
    Ok(if is_credited { Finding::Credited } else { Finding::Unknown })
}

/// What a look has shown, from the best to the worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Outlook {
    Complete,
    /// A sync would find something, or some group did not answer.
    Behind,
    /// A stalled cell keeps it from telling whether a payment is final.
    Hidden,
}
