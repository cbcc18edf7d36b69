//! A claim's states and the moves between them. Nothing here uses the network or the store.
//!
//! ```text
//! a note ──► worthless, or credited before ─────────────────────────────► gone
//!    │
//!    ▼            no answer: nothing changes, and the wallet is not up to date
//! in its inbox ───────────────────────────────────────────────┐ final ───► credited
//!    │ contested or stalled, and few others wait              ├─ junk ───► gone
//!    ▼                                                        │
//! in the log ─────────────────────────────────────────────────┘
//! ```
//!
//! A payer posts a note only once its spends are saved. So one whose spends are denied is junk for good.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, hash};
use thistle_money::Note;

/// A note, and our efforts on it. The store holds this encoding.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    pub address_number: u32,
    pub note: Box<Note>,
    /// Attempts that the network answered.
    pub answers: u32,
    /// The log has the note, or soon will.
    pub archived: bool,
    /// Its payer has burnt a key, so it is no honest payment. Only the encoding needs this.
    pub is_burnt: bool,
}

/// What one attempt showed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// The payment is final, and in the books.
    Credited,
    /// The note is rubbish, or is of no payment that an honest payer has made.
    Dead,
    /// Its payer has burnt a key, and a majority denies the settle. But some member may have a mark, which
    /// can still spread.
    Marked,
    /// Some group did not answer, or too few of it deny the settle.
    Unknown,
    /// The same under a burn, which can keep it so for good. It holds up only the answers that it bears on.
    Undecided,
    /// It is not final, but may yet be.
    Contested {
        /// A key that pays it has signed twice.
        is_burnt: bool,
    },
    /// Only a step is lacking that this attempt may not take: a settle, or collecting a key of version 1.
    Paid,
    /// A settle, the paid key or the key that it is collected into is in a stalled cell.
    Stalled {
        /// The settles are known to be saved.
        is_paid: bool,
        /// Nothing that can be read rules out that another copy has credited it.
        may_be_final: bool,
    },
}

impl Finding {
    /// Whether it waits although its payer has burnt a key.
    pub fn is_burnt(self) -> bool {
        matches!(self, Self::Marked | Self::Undecided | Self::Contested { is_burnt: true })
    }

    /// Whether a stalled cell hides how it has ended.
    pub fn may_be_final(self) -> bool {
        matches!(self, Self::Stalled { may_be_final: true, .. })
    }

    /// Whether the payment is shown as pending.
    pub fn is_pending(self) -> bool {
        matches!(self, Self::Paid | Self::Stalled { is_paid: true, .. })
    }
}

/// Where a claim goes after an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    /// Its note is cleared, and it is never looked at again.
    End,
    /// It stays where it is, and is tried again.
    Wait,
    /// Its note moves from the inbox to the log, and it is tried again.
    Archive,
}

impl Claim {
    pub fn new(address_number: u32, note: Note) -> Self {
        Self { address_number, note: Box::new(note), answers: 0, archived: false, is_burnt: false }
    }

    /// Anyone can copy a note to another address's inbox. That is another claim, and ends alone.
    pub fn id(&self) -> Hash {
        hash("thistle/claim", &(self.address_number, self.note.id()))
    }

    /// Takes in a finding.
    pub fn advance(&mut self, finding: Finding) -> Next {
        match finding {
            Finding::Credited | Finding::Dead => return Next::End,
            Finding::Unknown => return Next::Wait,
            _ => {}
        }
        self.answers = self.answers.saturating_add(1);
        self.is_burnt |= finding.is_burnt();
        if self.archived { Next::Wait } else { Next::Archive }
    }
}
