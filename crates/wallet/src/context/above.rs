//! The only way up. No part names a higher one.

use std::rc::Rc;

use futures_util::future::LocalBoxFuture;
use thistle_books::{Conditions, Event, Order};
use thistle_crypto::Hash;
use thistle_money::{OneTimeKey, TxId};
use thistle_protocol::Time;

use super::{Bar, Context, Result};

/// What a copy learns while it looks for a moment.
#[derive(Clone, Copy, Debug)]
pub(crate) enum News {
    /// An inbox has shown the note of this claim.
    Note(Hash),
    /// The log has the note of this claim.
    Parked(Hash),
    /// A claim for this key has ended, and has not been found to be junk here.
    Ended { claim: Hash, key: OneTimeKey },
    /// The payment to this key is credited by its note, and not by the log.
    Credited(OneTimeKey),
    /// This run has given the log a payment. From then on it may be final, unknown to this run.
    Proposed,
    /// A payment of this run is decided.
    Decided(TxId),
    /// Somebody else has spent, at a time that this copy cannot know.
    Spent,
}
/// Something that a part has done or seen, and that concerns a higher one. It is heard before the call returns.
pub(crate) enum Notice {
    /// Some coin came, went or became ready.
    CoinsChanged,
    /// This copy has read the log to its end, or leads it.
    CaughtUp,
    /// A reading that began then has shown so many entries, open ones too.
    Read(Time, u64),
    /// A listed cell is about to be taken off the books' list.
    Reopening,
    /// A payer says that a payment is on its way.
    Hinted,
    /// A payment has been credited by its note.
    Paid,
    /// A coin or a waiting note has been asked after.
    Answered,
    /// The log has had an intent of this run's orders.
    Proposed,
    Heard(News),
}

/// All that a part can ask of those above it. The wallet passes it on.
pub(crate) trait Above {
    fn hear(&self, event: Event) -> Result<()>;
    fn notice(&self, notice: Notice);
    /// Those of this copy's order with the id, but for its life.
    fn conditions_of(&self, id: &str) -> Result<Conditions>;
    /// How a payment in the log bars the order, if one does.
    fn rival_of(&self, order: &Order, conditions: &Conditions) -> Result<Option<Bar>>;
    /// One attempt at the import, which must come before any record.
    fn import_old(&self) -> LocalBoxFuture<'_, Result<()>>;
    /// Whether a search has found all that there was.
    fn has_searched(&self) -> bool;
    /// Whether the id is that of a sweep which must give way. `units` of its money are in no proposal yet.
    fn is_sweep_outgrown(&self, id: &str, units: u64) -> Result<bool>;
    /// Looks for money that a payment lacks. If `is_afresh`, only a look that begins now will do.
    fn look_for_funds(&self, is_afresh: bool) -> LocalBoxFuture<'_, Result<()>>;
}

impl Context {
    pub fn notice(&self, notice: Notice) {
        if let Some(above) = self.above.upgrade() {
            above.notice(notice);
        }
    }

    pub fn coins_changed(&self) {
        self.notice(Notice::CoinsChanged);
    }

    /// Only a wallet that has stopped can be gone.
    pub fn above(&self) -> Result<Rc<dyn Above>> {
        self.above.upgrade().ok_or_else(|| self.cause_of_stop())
    }

    /// Must follow each change to the books.
    pub fn deliver(&self) -> Result<()> {
        let events = self.books.borrow_mut().take_events();
        events.into_iter().try_for_each(|event| self.above()?.hear(event))
    }
}
