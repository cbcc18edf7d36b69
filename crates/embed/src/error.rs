//! What a call can fail with, and where that leaves the money.

use std::path::PathBuf;

use thistle_sheets::{ContactError, Report};
use thistle_signing::{Conflict, PlanError};
use thistle_wallet::payout::{Failure, Objection, PayoutError, PlanningError};
use thistle_wallet::{ProofError, RescueError, SendError, SubmitError, Waiting, WalletError};

use crate::payouts::for_programs;

/// Why a call failed. None of these loses money. After a payment, ask [`Error::is_refusal`].
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The folder has no key file.
    #[error("there is no wallet in {0}; make one with `create` or `restore`")]
    NoWallet(PathBuf),
    /// A new wallet's folder has the keys of a wallet or a node.
    #[error("{folder} already holds a {owner}, which was left alone; choose another folder")]
    Occupied {
        /// The folder.
        folder: PathBuf,
        /// `wallet` or `node`.
        owner: &'static str,
    },
    /// The passphrase does not open the key file.
    #[error(
        "the passphrase is wrong, or the key file is damaged. Nothing was changed. \
         Try again, or `restore` from your seed words into a new folder"
    )]
    WrongPassphrase,
    /// `thistle wallet serve` has the folder open.
    #[error(
        "a server holds this wallet, so nothing was done. Use its page or its API at {url}, or \
         stop it first"
    )]
    HeldByServer {
        /// Where it listens.
        url: String,
    },
    /// Another [`Handle`](crate::Handle) has the folder open.
    #[error("a program holds this wallet (process {process}), so nothing was done. Stop it first")]
    HeldByProgram {
        /// Its process id, which may be the caller's own.
        process: u32,
    },
    /// A command has had the folder open for two minutes.
    #[error("another command is still using this wallet. Nothing was done; stop it or wait")]
    HeldByCommand,
    /// The network is down, or out of reach.
    #[error("{}", WalletError::Unavailable)]
    Unavailable,
    /// The wallet was closed, or its disk or socket failed, as the text says. Every later call fails too.
    #[error("the wallet has stopped: {0}")]
    Stopped(String),
    /// 4,096 calls are waiting for the wallet's thread.
    #[error("the wallet is overloaded, and did not take this call; repeat it shortly")]
    Busy,
    /// The recipient does not parse, or asks for another amount or memo.
    #[error("{0}. This request paid nothing")]
    InvalidRequest(String),
    /// The payment request's time is over.
    #[error("{}", SendError::Expired)]
    Expired,
    /// The wallet gave no receipt.
    #[error(transparent)]
    Send(SendError),
    /// The handle's patience ran out. The wallet goes on with the payment, also after a restart.
    #[error(
        "the payment did not finish in time{}, so it may or may not go through. No money is lost; \
         repeat it with the same id",
        .0.map(|why| format!(" ({why})")).unwrap_or_default()
    )]
    Unfinished(Option<Waiting>),
    /// The handle's [gate](crate::local::Gate) kept this call from ordering anything.
    #[error("{0}")]
    Barred(String),
    /// This run of a payout began no payment. Earlier ones may have.
    #[error("this run began no payment: {}", for_programs(.objection))]
    PayoutRefused {
        /// Why, and what to do.
        objection: Box<Objection>,
        /// What [`Payout::after_refusal`](crate::Payout::after_refusal) needs, if it is held.
        refusal: Option<String>,
    },
    /// A dry run has found that a payout with paid rows cannot go on. An amendment is made from its report.
    #[error("this payout cannot go on: {}", for_programs(.objection))]
    PayoutBlocked {
        /// Why, and what to do.
        objection: Box<Objection>,
        /// What is known of each row.
        report: Box<Report>,
    },
    /// A payout has ended with some rows not known to be paid.
    #[error("{} of {} rows are known to be paid, and {}", .report.rows - .report.unpaid, .report.rows, for_programs(.cause))]
    PayoutUnfinished {
        /// Why.
        cause: Box<Failure>,
        /// What became of each row.
        report: Box<Report>,
        /// What [`Payout::after_refusal`](crate::Payout::after_refusal) needs, if it is held.
        refusal: Option<String>,
    },
    /// A payout that was [only proposed](crate::Payout::unless_opened) has been open before. It is unchanged.
    #[error("{}", PayoutError::Opened)]
    PayoutOpened,
    /// A plan is unusable, so it was neither signed nor paid.
    #[error(transparent)]
    Plan(#[from] PlanError),
    /// The signer's journal forbids a plan.
    #[error(transparent)]
    SignedOtherwise(#[from] Conflict),
    /// A desk made no plan.
    #[error(transparent)]
    Planning(PlanningError),
    /// A signed plan has paid nothing, and is void unless a stalled cell is the cause.
    #[error(transparent)]
    Submit(SubmitError),
    /// The handle's patience ran out. If the log has the plan, any desk that syncs goes on with it.
    #[error(
        "the signed plan did not finish in time, so it may or may not go through. No money is lost; \
         submit the same file again, which pays nothing twice"
    )]
    PlanUnfinished,
    /// Some of a signed plan's transactions can never be final. Others may be.
    #[error(
        "a coin of the signed plan is burnt, because it has signed another transaction too. Some rows may \
         be paid: see the history, or the payout's status"
    )]
    PlanBurnt,
    /// A contact was not changed, or may not be paid.
    #[error(transparent)]
    Contact(#[from] ContactError),
    /// A rescue did not begin.
    #[error(transparent)]
    Rescue(RescueError),
    /// A proof of payment does not hold.
    #[error(transparent)]
    Proof(ProofError),
    /// A cancel has stopped its id, but came too late for a payout that has the id for its name.
    #[error(
        "no payment with this id has been made, and it is stopped. But a payout of this name had paid \
         {paid} of its {batches} batches; any others are stopped"
    )]
    PayoutPaid {
        /// How many batches had paid.
        paid: usize,
        /// How many are known.
        batches: usize,
    },
    /// A cancel has stopped its id, but cannot tell whether that is the name of an old payout.
    #[error(
        "no single payment with this id has been made, and it is stopped. But a payout with this --id may \
         have paid. And one that release 0.2.0 or earlier began may be unfinished, with no --id recorded. \
         If you mean that one, it is NOT stopped: see `history` in the folder that ran it, and `cancel` the ids that wait"
    )]
    MayBeOldPayout,
    /// The wallet's receipts do not begin with those that the cursor stands for.
    #[error(
        "this cursor is from another wallet, or from before this one was rebuilt, or a stalled cell \
         hides some of its payments. Follow from the start, and skip the keys that you know"
    )]
    ForeignCursor,
    /// The wallet cannot do this.
    #[error(transparent)]
    Wallet(WalletError),
    /// A file, a socket, the seed words or some other input cannot be used, as the text says.
    #[error("{0:#}")]
    Other(anyhow::Error),
}

impl Error {
    /// Whether a payment that failed so is over: no copy of the wallet will make it unless it is asked
    /// for again. Unless it is this or a [conflict](Self::is_conflict), its outcome is unknown, and a repeat
    /// with the same id finds it out.
    pub fn is_refusal(&self) -> bool {
        match self {
            Self::Expired => true,
            Self::Send(error) => error.is_refusal() && !self.is_conflict(),
            _ => false,
        }
    }

    /// Whether the id has paid other terms, or another id has paid its request. A repeat changes nothing,
    /// and a new id may pay a second time.
    pub fn is_conflict(&self) -> bool {
        matches!(
            self,
            Self::Send(SendError::IdReused | SendError::RequestPaid | SendError::PartPaid)
        )
    }

    /// Whether a payment's call must be corrected before it is repeated. It has done nothing, and an earlier
    /// call with its id may have paid or may yet.
    pub fn is_invalid(&self) -> bool {
        matches!(self, Self::InvalidRequest(_) | Self::Send(SendError::Invalid(_)))
    }
}

impl From<WalletError> for Error {
    fn from(error: WalletError) -> Self {
        match error {
            WalletError::Unavailable => Self::Unavailable,
            WalletError::Closed | WalletError::Store(_) => Self::Stopped(error.to_string()),
            _ => Self::Wallet(error),
        }
    }
}

impl From<SendError> for Error {
    fn from(error: SendError) -> Self {
        match error {
            SendError::Wallet(cause @ (WalletError::Closed | WalletError::Store(_))) => {
                cause.into()
            }
            SendError::Expired => Self::Expired,
            _ => Self::Send(error),
        }
    }
}

impl From<PayoutError> for Error {
    fn from(error: PayoutError) -> Self {
        match error {
            PayoutError::Refused(it) => Self::PayoutRefused { objection: it.into(), refusal: None },
            PayoutError::Opened => Self::PayoutOpened,
            PayoutError::Wallet(error) => error.into(),
        }
    }
}

impl From<PlanningError> for Error {
    fn from(error: PlanningError) -> Self {
        match error {
            PlanningError::Refused(error) => error.into(),
            PlanningError::Plan(error) => error.into(),
            PlanningError::Wallet(error) => error.into(),
            error => Self::Planning(error),
        }
    }
}

impl From<SubmitError> for Error {
    fn from(error: SubmitError) -> Self {
        match error {
            SubmitError::Wallet(WalletError::Unavailable) => Self::PlanUnfinished,
            SubmitError::Wallet(error) => error.into(),
            error => Self::Submit(error),
        }
    }
}

impl From<ProofError> for Error {
    fn from(error: ProofError) -> Self {
        if error == ProofError::Unavailable { Self::Unavailable } else { Self::Proof(error) }
    }
}

impl From<anyhow::Error> for Error {
    fn from(error: anyhow::Error) -> Self {
        error.downcast().unwrap_or_else(Self::Other)
    }
}
