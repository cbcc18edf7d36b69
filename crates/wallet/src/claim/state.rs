//! A claim's states and the moves between them. Nothing here uses the network or the store.
//!
//! ```text
//! a note ──► worthless, or credited before ─────────────────────────────► gone
//!    │
//!    ▼            no answer: nothing changes, and the wallet is not up to date
//! in its inbox ───────────────────────────────────────────────┐
//!    │ not payable after 32 answers or an hour;               │ final ───► credited
//!    ▼ at once if burnt, undecided or unreadable              ├─ dead ───► gone
//! in the log ─────────────────────────────────────────────────┘
//!    │ not payable after 30 days       ▲ a look finds it changed
//!    ▼                                 │
//! dormant: only a look asks after it───┘
//! ```
//!
//! Anyone can post a note that will never be paid, and it looks just like one from a payer who has
//! crashed. So only proof ends a claim. Time makes it cheaper, and a wrong clock only delays it.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, hash};
use thistle_money::Note;

/// A note that stays in its inbox raises the toll for honest payers.
const ANSWERS_IN_INBOX: u32 = 32;
pub(super) const TIME_IN_INBOX: Duration = Duration::from_secs(3600);
/// Until then the note is tried unasked.
const TIME_AWAKE: Duration = Duration::from_secs(30 * 24 * 3600);

/// A note, and our efforts on it. The store holds this encoding.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Claim {
    pub address_number: u32,
    pub note: Box<Note>,
    /// Attempts that the network answered.
    pub answers: u32,
    /// The log has the note, or soon will.
    pub archived: bool,
    /// The last answer was that a parent is undecided. Releases before 0.4.0 set it for a burnt one.
    pub was_undecided: bool,
}

/// What one attempt showed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Finding {
    /// The payment is final, and in the books.
    Credited,
    /// The note is rubbish, or its payment can never be final.
    Dead,
    /// Some group did not answer.
    Unknown,
    /// Not all of the payer's spends are saved.
    Unpaid,
    /// The payment is not final, and a parent has no majority either way. A payer can bring that about for
    /// as long as one member is silent.
    Undecided,
    /// The payer's spends are saved, and only a settle is lacking, which this attempt could not write.
    Paid,
    /// A parent has signed something else, and the settle is not final. It still may become so: one
    /// honest mark, which no reading need show, and `f` liars can spread it to the others.
    Burnt,
    /// The paid key, a parent or the key that the settle would pay is in a stalled cell.
    Stalled {
        /// The payer's spends are known to be saved.
        is_paid: bool,
        /// Nothing that can be read rules out that another copy settled it before the stall.
        may_be_final: bool,
    },
    /// A later release may find money in it.
    Unreadable,
}

impl Finding {
    /// Whether the payment is shown as pending.
    pub fn is_pending(self) -> bool {
        matches!(self, Self::Paid | Self::Stalled { is_paid: true, .. })
    }
}

/// Where a claim goes after an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Next {
    /// Its note is cleared, and it is never looked at again.
    End,
    /// It stays where it is, and is tried again.
    Wait,
    /// Its note moves from the inbox to the log, and it is tried again.
    Archive,
    /// It is no longer tried unasked.
    Sleep,
}

impl Claim {
    pub fn new(address_number: u32, note: Note) -> Self {
        Self {
            address_number,
            note: Box::new(note),
            answers: 0,
            archived: false,
            was_undecided: false,
        }
    }

    /// Anyone can copy a note to another address's inbox. That is another claim, and ends alone.
    pub fn id(&self) -> Hash {
        hash("thistle/claim", &(self.address_number, self.note.id()))
    }

    /// Takes in a finding, made `age` after the claim's date.
    pub fn advance(&mut self, finding: Finding, age: Duration) -> Next {
        let is_worth_waiting_for = match finding {
            Finding::Credited | Finding::Dead => return Next::End,
            Finding::Unknown => return Next::Wait,
            Finding::Unpaid | Finding::Paid | Finding::Stalled { .. } => true,
            Finding::Burnt | Finding::Undecided | Finding::Unreadable => false,
        };
        self.answers = self.answers.saturating_add(1);
        self.was_undecided = finding == Finding::Undecided;
        if self.archived {
            // One is no junk, and ends when a copy with the seed has synced. The other would forget that it
            // is undecided, which takes a whole time-out to learn.
            return if age >= TIME_AWAKE && !matches!(finding, Finding::Paid | Finding::Undecided) {
                Next::Sleep
            } else {
                Next::Wait
            };
        }
        if is_worth_waiting_for && self.answers < ANSWERS_IN_INBOX && age < TIME_IN_INBOX {
            return Next::Wait;
        }
        Next::Archive
    }
}
