//! How a command fails: with words for people, the API's code for programs, and an exit code.

use std::fmt::{self, Debug, Display};
use std::io;
use std::process::ExitCode;

use anyhow::{Error, Result};
use serde::Serialize;
use thistle_embed::{Objection, PayoutFailure, PlanningError};
use thistle_program::output::{self, Format};
use thistle_teller::failure::{Code, Failure};
use thistle_wallet::payout::PayoutError;
use thistle_wallet::{ProofError, RescueError, SendError, WalletError};

/// The exit code after which a payment may yet be made. Only a repeat of the command finds out.
const MAY_YET_PAY: u8 = 3;

/// An error with its code. It reads as the error does.
pub(crate) struct Coded {
    code: Code,
    may_yet_pay: bool,
    /// `None` once the user has been told.
    error: Option<Error>,
}

impl Display for Coded {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        self.error.iter().try_for_each(|error| Display::fmt(error, to))
    }
}

impl Debug for Coded {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        write!(to, "{:?}: {self}", self.code)
    }
}

impl std::error::Error for Coded {
    fn source(&self) -> Option<&(dyn std::error::Error + 'static)> {
        self.error.as_ref()?.source()
    }
}

/// A failure of this kind.
pub(crate) fn because(code: Code, words: impl Display) -> Error {
    with_code(code, Error::msg(words.to_string()))
}

fn with_code(code: Code, error: Error) -> Error {
    Coded { code, may_yet_pay: code == Code::OutcomeUnknown, error: Some(error) }.into()
}

/// Gives a failure this `code`, unless it has one.
pub(crate) fn unless_coded(code: Code) -> impl Fn(Error) -> Error {
    move |error| if code_of(&error).is_some() { error } else { with_code(code, error) }
}

/// The failure of a command that pays or cancels. A script takes any code but three for the end of all earlier
/// runs too, so only what the log has decided keeps such a code.
pub(crate) fn of_payment(error: Error) -> Error {
    use Code::*;
    match code_of(&error) {
        None | Some(Unavailable) => with_code(OutcomeUnknown, error),
        // An earlier run of the command may be what holds the wallet.
        Some(Busy) => beside_open_payments(error),
        Some(OutcomeUnknown | Invalid | Unauthorized | Conflict) => error,
        Some(InsufficientFunds | Burnt | Expired | Cancelled | Stalled | Twin) => error,
        Some(PayoutStopped | PayoutUnfunded) => error,
        Some(NotFound | Forbidden) if error.is::<Objection>() || error.is::<PayoutFailure>() => {
            error
        }
        // The folder is missing, or cannot pay. It has asked nobody.
        Some(NotFound | Forbidden | NoSuchPath | OverLimit) => with_code(Invalid, error),
    }
}

/// A failure that keeps its code, although payments of the command may yet be made.
pub(crate) fn beside_open_payments(error: Error) -> Error {
    let code = code_of(&error).unwrap_or(Code::OutcomeUnknown);
    Coded { code, may_yet_pay: true, error: Some(error) }.into()
}

/// Whether the command was turned away for what it asks, which says nothing of what was asked before.
pub(crate) fn is_for_its_terms(error: &Error) -> bool {
    matches!(code_of(error), Some(Code::Invalid | Code::Conflict))
}

fn code_of(error: &Error) -> Option<Code> {
    let of_wallet = |it: &WalletError| Failure::from(thistle_embed::Error::from(it.clone())).code;
    let of_payout = |it: &PayoutError| match it {
        PayoutError::Refused(objection) => Code::from(objection),
        PayoutError::Opened => Code::Forbidden,
        PayoutError::Wallet(error) => of_wallet(error),
    };
    let of_proof = |it: &ProofError| Failure::from(thistle_embed::Error::from(*it)).code;
    let of_rescue = |it: &RescueError| match it {
        RescueError::Wallet(error) => of_wallet(error),
        _ => Code::Conflict,
    };
    (error.downcast_ref::<Coded>().map(|it| it.code))
        .or_else(|| error.downcast_ref::<SendError>().map(|it| Failure::from(it.clone()).code))
        .or_else(|| error.downcast_ref::<Objection>().map(Code::from))
        .or_else(|| error.downcast_ref::<PayoutFailure>().map(Code::from))
        .or_else(|| error.downcast_ref().map(of_payout))
        .or_else(|| error.downcast_ref().map(of_wallet))
        .or_else(|| error.downcast_ref().map(of_proof))
        .or_else(|| error.downcast_ref().map(of_rescue))
        .or_else(|| {
            error.downcast_ref::<PlanningError>().and_then(|it| of_library(&it.clone().into()))
        })
        .or_else(|| error.downcast_ref().and_then(of_library))
}

fn of_library(error: &thistle_embed::Error) -> Option<Code> {
    use thistle_embed::Error::*;
    Some(match error {
        NoWallet(_) => Code::NotFound,
        Occupied { .. } | ForeignCursor => Code::Conflict,
        WrongPassphrase => Code::Unauthorized,
        HeldByServer { .. } | HeldByProgram { .. } | HeldByCommand | Busy => Code::Busy,
        Unavailable | Stopped(_) => Code::Unavailable,
        Expired => Code::Expired,
        PayoutRefused { objection, .. } | PayoutBlocked { objection, .. } => {
            Code::from(&**objection)
        }
        PayoutPaid { .. } | MayBeOldPayout => Code::Conflict,
        Wallet(error) => Failure::from(Wallet(error.clone())).code,
        Send(error) => Failure::from(error.clone()).code,
        InvalidRequest(_) => Code::Invalid,
        Contact(error) => error.into(),
        Other(error) => return code_of(error),
        _ => return Code::of_plan(error),
    })
}

/// What `--json` adds to a result, or prints in its place.
#[derive(Serialize)]
struct Fields {
    code: Code,
    message: String,
}

impl Fields {
    fn of(error: &Error) -> Self {
        Self { code: code_of(error).unwrap_or(Code::Invalid), message: output::explain(error) }
    }
}

#[derive(Serialize)]
struct Ended<'a, T> {
    #[serde(flatten)]
    result: &'a T,
    #[serde(flatten)]
    failure: Option<Fields>,
}

/// Prints a result, and with it the code of the failure that the command is about to end with.
pub(crate) fn print_before(
    failure: Option<&Error>,
    format: Format,
    result: &impl Serialize,
    text: impl Display,
) -> Result<()> {
    format.print(&Ended { result, failure: failure.map(Fields::of) }, text)
}

/// Tells the user now why the command fails. It is to end with the error that this returns.
pub(crate) fn tell(error: &Error) -> io::Result<Error> {
    let fields = Fields::of(error);
    output::tell_failure(&fields, &fields.message)?;
    let is_open = error.downcast_ref::<Coded>().is_some_and(|it| it.may_yet_pay);
    let may_yet_pay = is_open || fields.code == Code::OutcomeUnknown;
    Ok(Coded { code: fields.code, may_yet_pay, error: None }.into())
}

/// Tells the user why a command failed, unless that is done, or it is only that its reader has gone.
pub fn exit_with(error: &Error) -> ExitCode {
    let coded = error.downcast_ref::<Coded>();
    let cause = coded.map_or(Some(error), |it| it.error.as_ref());
    let is_unread = |it: &Error| {
        it.downcast_ref::<io::Error>().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe)
    };
    if cause.is_some_and(|it| !is_unread(it)) {
        let _ = tell(error);
    }
    match coded.is_some_and(|it| it.may_yet_pay) || code_of(error) == Some(Code::OutcomeUnknown) {
        true => MAY_YET_PAY.into(),
        false => ExitCode::FAILURE,
    }
}

/// Ends the program for arguments that it cannot parse, or shows the help that they ask for.
pub fn exit_with_usage(error: &clap::Error) -> ! {
    if error.use_stderr() {
        let message = error.to_string().trim_start_matches("error: ").trim().to_owned();
        let _ = output::print_failure(&Fields { code: Code::Invalid, message });
    }
    error.exit()
}
