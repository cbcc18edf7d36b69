//! What can go wrong, and where that leaves the money.

use thistle_money::{AddressError, Amount, MAX_MEMO_BYTES, NoteError};
use thistle_store::StoreError;

use crate::{MAX_ADDRESSES, MAX_ID_BYTES, MAX_RECIPIENTS};

const DESK: &str = "this wallet is a desk, which cannot sign. To pay, add --unsigned, `sign` that plan where the seed \
    is, and `submit` it here";

/// Why a wallet could not do something. None of these loses money.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WalletError {
    /// The local store failed, and the wallet has stopped.
    #[error("{0}. The money is on the network, and the seed words restore all of it")]
    Store(StoreError),
    /// Too few nodes answered.
    #[error("too few nodes answered. Nothing is lost; check the connection and try again")]
    Unavailable,
    /// The answer may be on a page that an earlier release wrote, and that no copy has been able to read.
    #[error(
        "a stalled cell of the network holds records that an earlier release made for this wallet, so this is unknown until it reopens"
    )]
    UnreadPages,
    /// The answer may be in the log's last entries, which only a copy that writes can tell to be decided.
    #[error(
        "a copy of this wallet stopped in the middle of writing, so this is unknown until one with the seed has synced"
    )]
    Undecided,
    /// The network's log of this wallet is not the one that the store has followed.
    #[error(
        "the network's record of this wallet contradicts this store. Pay nothing from it; restore the seed words into a new folder, and compare the two histories"
    )]
    Contradicted,
    /// A rescue has begun in this store.
    #[error(
        "this folder has given up its wallet with `rescue`, and can only run that again. Use the new wallet"
    )]
    Rescued,
    /// Something is too large for one entry of the log.
    #[error("this is too large for the wallet's log; split it")]
    Oversized,
    /// `Wallet::close` was called.
    #[error("the wallet was closed; open it again")]
    Closed,
    /// The wallet holds no spending key.
    #[error("this wallet is watch-only; use the wallet that holds the seed")]
    WatchOnly,
    /// The wallet is a desk, and this takes the seed.
    #[error("{DESK}")]
    Desk,
    /// The log has been used, and has not moved to the key that desks have.
    #[error(
        "this wallet has been online, or is from before release 0.5.0, and does not take desks yet. Run \
         `desk-key --move` once at a copy that has the seed and the network, and then try again"
    )]
    Unmoved,
    /// The store was made with another seed or on another network.
    #[error("this store belongs to another seed or another network; use an empty one")]
    WrongStore,
    /// A later release wrote to this wallet's store or log.
    #[error("a newer release has used this wallet. The money is safe; upgrade Thistle")]
    NewerFormat,
    /// An imported note yields no coin.
    #[error(transparent)]
    Note(NoteError),
    /// Each address has an inbox to be watched, so there is a limit.
    #[error("a wallet has at most {MAX_ADDRESSES} addresses; use one again, with a memo")]
    TooManyAddresses,
}

impl From<StoreError> for WalletError {
    fn from(error: StoreError) -> Self {
        Self::Store(error)
    }
}

impl From<thistle_client::Error> for WalletError {
    fn from(_: thistle_client::Error) -> Self {
        Self::Unavailable
    }
}

/// Why a payment could never be made, whatever the balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidPayment {
    /// No recipients, or more than one transaction holds.
    #[error("a payment has 1 to {MAX_RECIPIENTS} recipients; split it")]
    Size,
    /// An amount of zero.
    #[error("an amount must be more than zero")]
    ZeroAmount,
    /// The total does not fit in 64 bits.
    #[error("the amounts add up to more money than can exist")]
    Overflow,
    /// A memo does not fit in a note.
    #[error("a memo is at most {MAX_MEMO_BYTES} bytes; shorten it")]
    Memo,
    /// The idempotency key is empty or too long.
    #[error("a payment's id is 1 to {MAX_ID_BYTES} bytes")]
    Id,
    /// Only a payout may use the id.
    #[error("this id has the form of a payout's own payments; choose another")]
    BatchId,
    /// The request follows a refusal that its id never had.
    #[error("the refusal that this request names is not one of its id's; copy the name whole")]
    Refusal,
    /// An address cannot be paid.
    #[error(transparent)]
    Address(AddressError),
}

/// Why a send gave no receipt. [`SendError::is_refusal`] tells whether the outcome is known.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// The request makes no sense. That says nothing of earlier ones with its id.
    #[error("{0}. This request paid nothing")]
    Invalid(InvalidPayment),
    /// The balance is too small.
    #[error("the payment needs {needed} tokens, but the wallet has {available}. Nothing was paid")]
    Insufficient {
        /// The payment's total.
        needed: Amount,
        /// What is spendable, or soon will be.
        available: Amount,
    },
    /// The balance is too small, and part of the wallet's money is in stalled cells.
    #[error(
        "the payment needs {needed} tokens, but the wallet can use {available}. Another {frozen} are \
         frozen in a stalled cell of the network, until that reopens. Nothing was paid"
    )]
    Frozen {
        /// The payment's total.
        needed: Amount,
        /// What is spendable, or soon will be.
        available: Amount,
        /// As in `Balance::frozen`.
        frozen: Amount,
    },
    /// The money or its note would have gone into a stalled cell.
    #[error(
        "the payment cannot be kept out of the network's stalled cells, where it would be lost. \
         Nothing was paid; try again later, or ask the recipient for another address"
    )]
    Stalled,
    /// An earlier release may have used the id, and would have recorded that in a stalled cell.
    #[error(
        "an earlier release may have recorded this id in a stalled cell of the network, so whether it has \
         paid is unknown. It holds no coin, and is paid if that cell reopens"
    )]
    IdStalled,
    /// The wait ended while the request stood behind another order or a cancel of its id.
    #[error(
        "this request was not stored, and nothing goes on with it: its id may be in use by an earlier \
         payment or a cancel, which has not ended. Such a payment may or may not go through. Cancel \
         the id to stop it, or repeat this request"
    )]
    IdInUse,
    /// The idempotency key belongs to a payment with other recipients, amounts or memos.
    #[error("this id already paid a different payment. Nothing more was paid; choose another id")]
    IdReused,
    /// The id is a payment request's own, and a payment under another id has had that request's terms.
    #[error(
        "this request has already been paid, or an equal payment was made to its address. Nothing more \
         was paid; to pay it all the same, give it an id of your own"
    )]
    RequestPaid,
    /// The id has made a payment that the request names as counted, so the request has another id by now.
    #[error(
        "this id has paid an earlier request with the same terms, and this one is unpaid. Ask for the \
         request's id again, or send it again with none"
    )]
    PartPaid,
    /// An unpaid row of a payout has a payment request with these terms, or is about to pay it.
    #[error(
        "an unpaid row of a payout has this request. Nothing was paid; finish that payout, or amend it to \
         drop the row first"
    )]
    Reserved,
    /// The id was cancelled or refused, and the request does not follow that refusal.
    #[error(
        "this id was cancelled or refused, here or at another copy of the wallet. Nothing was paid. \
         If you still want it paid, run the command again; a program takes a new id, or names the \
         id's last refusal"
    )]
    Withdrawn,
    /// The same for a command. Another copy may have asked for the id again.
    #[error(
        "this id was cancelled or refused after this command began, or at another copy of the wallet. \
         This command paid nothing. If you still want it paid, run the command again"
    )]
    Outdated,
    /// The payment request's time was over before any order for it was placed.
    #[error("the request has expired. Nothing was paid; ask for a new one")]
    Expired,
    /// The id was cancelled for good.
    #[error(
        "this id was cancelled, and can never pay. Nothing was paid; to pay after all, use a new id"
    )]
    IdClosed,
    /// The id was cancelled or refused, and only the payment that it is derived from may ask again.
    #[error(
        "this id was cancelled or refused, and has the form of a payment request's or a payout's. \
         Nothing was paid; send that request or run that payout again, or use a new id"
    )]
    IdDerived,
    /// The payments with these ids are [twins](crate::Twins) of the request. If one came after the order
    /// was taken, its id has been [refused](crate::Wallet::last_refusal). Otherwise that is as it was.
    #[error("an equal payment is waiting or was made meanwhile. This request paid nothing")]
    Twins(Vec<String>),
    /// Too many payments are waiting.
    #[error(
        "too many payments are in progress to take this request. An earlier one with its id may \
         still be paid; repeat it shortly"
    )]
    Busy,
    /// The wallet holds no spending key.
    #[error(
        "this wallet is watch-only, so it can neither pay nor tell what another copy will pay; \
         send from the wallet that holds the seed"
    )]
    WatchOnly,
    /// The wallet is a desk, and the payment has not been signed and submitted.
    #[error("{DESK}")]
    Desk,
    /// One of the coins was signed twice, which no wallet does.
    #[error(
        "a coin in this payment is burnt, because other software signed with this wallet's keys. \
         That coin is lost; move the rest to a new wallet"
    )]
    Burnt,
    /// The wallet stopped on the way.
    #[error("{0}. The payment may still complete: sync, then repeat it with the same id")]
    Wallet(WalletError),
}

impl SendError {
    /// Whether no copy of the wallet will pay this payment unless it is asked for again. If not, the
    /// outcome is unknown, and a valid repeat with the same id finds it out.
    pub fn is_refusal(&self) -> bool {
        !matches!(
            self,
            Self::Invalid(_)
                | Self::Outdated
                | Self::Twins(_)
                | Self::Busy
                | Self::IdStalled
                | Self::IdInUse
                | Self::WatchOnly
                | Self::Desk
                | Self::Wallet(_)
        )
    }
}

impl From<WalletError> for SendError {
    fn from(error: WalletError) -> Self {
        Self::Wallet(error)
    }
}

/// Why signed transactions were not taken. After all but the last, they have paid nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// They are not what this wallet's signer writes.
    #[error("the signed file cannot be used: {0}. It paid nothing")]
    Invalid(&'static str),
    /// One of their coins has gone another way, or was never this wallet's.
    #[error(
        "the signed file is void, since the wallet no longer has one of its coins. It paid nothing"
    )]
    CoinUsed,
    /// One of their coins lies in a stalled cell, or one of its parents does.
    #[error(
        "one of the signed file's coins is frozen in a stalled cell of the network. It paid nothing; \
         submit it again once that cell has reopened"
    )]
    Frozen,
    /// They would put money, or the news of it, in a stalled cell.
    #[error(
        "the signed file would pay into a stalled cell of the network. It paid nothing; submit it again \
         once that cell has reopened, or cancel its id and make a new plan"
    )]
    Stalled,
    /// The request that they pay has expired.
    #[error("the signed file is void, since its payment request has expired. It paid nothing")]
    Expired,
    /// They were planned to be paid beside no twin, and these ids have paid the same since.
    #[error(
        "the signed file is void, since {0:?} paid the same address, amount and memo. It paid nothing"
    )]
    Twins(Vec<String>),
    /// This id, or this batch of a payout, can no longer be paid as it was planned.
    #[error(
        "the signed file is void, since {0:?} has been paid, refused, cancelled or amended. It paid nothing"
    )]
    Void(String),
    /// The outcome is unknown, and a repeat finds it out.
    #[error(transparent)]
    Wallet(#[from] WalletError),
}

impl From<thistle_log::Error> for WalletError {
    fn from(error: thistle_log::Error) -> Self {
        use thistle_log::Error;

        match error {
            Error::Unavailable => Self::Unavailable,
            Error::ReadOnly => Self::WatchOnly,
            Error::Abandoned => Self::Rescued,
            Error::Contradicted => Self::Contradicted,
            Error::NewerFormat => Self::NewerFormat,
            Error::Oversized => Self::Oversized,
            Error::Unmoved => Self::Unmoved,
            Error::Halted | Error::Moved => Self::Closed,
        }
    }
}
