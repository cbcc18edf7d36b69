//! Payouts, as rows of JSON or as the file that the command takes.

use std::borrow::Borrow;

use axum::Json;
use axum::body::Bytes;
use axum::extract::rejection::QueryRejection;
use axum::extract::{FromRequest, Query, Request, State};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use thistle_embed::local::for_programs;
use thistle_embed::{DecimalMark, Error, Line, Objection, Payout, PayoutFailure, Sheet};
use thistle_money::NetworkId;
use thistle_wallet::{SendError, WalletError};
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::block_in_place;
use tokio::time::{Instant, timeout_at};

use crate::access::{Access, Payer, Reader};
use crate::failure::{Code, Failure};
use crate::names::Held;
use crate::payments::PATIENCE;
use crate::shop::Shop;

pub(crate) const MAX_BODY_BYTES: usize = 16 << 20;
/// Requests whose rows are in memory. Others wait, unread.
pub(crate) const MAX_AT_ONCE: usize = 8;
/// No body holds so many true rows, and each false one takes memory.
const MAX_LINES: usize = 200_000;

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Mode {
    #[default]
    Pay,
    DryRun,
    Status,
}

/// All of it is in the body, or else all but `rows` is in the query.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Terms {
    id: String,
    #[serde(default)]
    mode: Mode,
    #[serde(default)]
    again: bool,
    #[serde(default)]
    ignore_unfinished: bool,
    after_refusal: Option<String>,
    decimal: Option<DecimalMark>,
    #[serde(default)]
    rows: Vec<Line>,
}

pub(crate) async fn of_rows(
    (_, access): (Reader, Access),
    State(shop): State<Shop>,
    request: Request,
) -> Result<Response, Failure> {
    let place = Place::take(&shop).await?;
    let Json(terms) = Json::<Terms>::from_request(request, &()).await?;
    let sheet = block_in_place(|| Sheet::of(&terms.rows, shop.network));
    place.run(access, shop, terms, sheet).await
}

pub(crate) async fn of_file(
    (_, access): (Reader, Access),
    State(shop): State<Shop>,
    query: Result<Query<Terms>, QueryRejection>,
    request: Request,
) -> Result<Response, Failure> {
    let (Query(terms), place) = (query?, Place::take(&shop).await?);
    let kind = request.headers().get("content-type");
    if kind.is_some_and(|it| it.as_bytes().starts_with(b"multipart/")) {
        return Err(Code::Invalid.because("send the file itself as the body, and not in a form"));
    }
    let file = Bytes::from_request(request, &()).await?;
    let sheet = block_in_place(|| read(&file, shop.network, terms.decimal));
    place.run(access, shop, terms, sheet).await
}

fn read(file: &[u8], network: NetworkId, mark: Option<DecimalMark>) -> anyhow::Result<Sheet> {
    let count = |end| file.iter().filter(|byte| **byte == end).count();
    let lines = count(b'\n').max(count(b'\r'));
    anyhow::ensure!(lines <= MAX_LINES, "it has over {MAX_LINES} lines; split it");
    anyhow::ensure!(!file.is_empty(), "it has no body");
    anyhow::ensure!(lines > 0, "it has no line break; with curl, use --data-binary");
    Sheet::read(file, network, mark)
}

/// Room for one request's rows, and when its answer is due.
struct Place {
    room: OwnedSemaphorePermit,
    end: Instant,
}

/// A run outlasts its request, and keeps its room until it lets go of its rows.
struct Lodged {
    sheet: Sheet,
    _room: OwnedSemaphorePermit,
    _name: Option<Held>,
}

impl Borrow<Sheet> for Lodged {
    fn borrow(&self) -> &Sheet {
        &self.sheet
    }
}

impl Place {
    async fn take(shop: &Shop) -> Result<Self, Failure> {
        let end = Instant::now() + PATIENCE;
        let room = timeout_at(end, shop.payout_places.clone().acquire_owned()).await;
        Ok(Self { room: room.ok().and_then(Result::ok).ok_or_else(Failure::busy)?, end })
    }

    async fn run(
        self,
        access: Access,
        shop: Shop,
        Terms { id, mode, again, ignore_unfinished, after_refusal, .. }: Terms,
        sheet: anyhow::Result<Sheet>,
    ) -> Result<Response, Failure> {
        let Payer(wallet) = match mode {
            Mode::Status => Payer(shop.wallet.with_patience(PATIENCE / 3)),
            // A dry run counts as a report, on which a takeover's checks rely.
            Mode::Pay | Mode::DryRun => Payer::of(access, &shop)?,
        };
        let unusable = |error| format!("this request did nothing, since {error:#}");
        let sheet = sheet.map_err(|error| Code::Invalid.because(for_programs(unusable(error))))?;
        let name = matches!(mode, Mode::Pay).then(|| shop.doubles.hold(&id));
        let rows = Lodged { sheet, _room: self.room, _name: name };
        let payout = Payout::new(id, rows).again(again).ignore_unfinished(ignore_unfinished);
        let payout = payout.after_refusal(after_refusal);
        let run = async {
            Ok(match mode {
                Mode::Pay => answer(wallet.payout(payout).await?),
                Mode::DryRun => answer(wallet.rehearse_payout(payout).await?),
                Mode::Status => answer(wallet.payout_status(payout).await?),
            })
        };
        let outcome = timeout_at(self.end, run).await.unwrap_or(Err(Error::Unavailable));
        outcome.map_err(|error| failure(error, mode))
    }
}

fn answer(report: impl serde::Serialize) -> Response {
    block_in_place(|| Json(report).into_response())
}

/// None is a 422, which says of a payment that nothing is paid, or will be.
fn failure(error: Error, mode: Mode) -> Failure {
    let (code, refusal) = match (&error, mode) {
        (Error::PayoutRefused { objection, refusal }, _) => (code_of(objection), refusal.clone()),
        (Error::PayoutBlocked { objection, report }, _) => {
            return code_of(objection).because(&error).listing(report.results.clone());
        }
        (Error::PayoutUnfinished { cause, refusal, .. }, _) => match **cause {
            PayoutFailure::Batch(SendError::Insufficient { .. } | SendError::Frozen { .. }) => {
                (Code::PayoutUnfunded, refusal.clone())
            }
            PayoutFailure::Batch(ref error) if !error.is_refusal() => (Code::OutcomeUnknown, None),
            PayoutFailure::Untold(_) | PayoutFailure::Silence => (Code::OutcomeUnknown, None),
            _ => (Code::PayoutStopped, refusal.clone()),
        },
        (Error::Barred(_) | Error::Busy | Error::InvalidRequest(_), _)
        | (Error::Wallet(WalletError::WatchOnly), _)
        | (_, Mode::DryRun | Mode::Status) => return error.into(),
        (_, Mode::Pay) => {
            return Code::OutcomeUnknown.because(
                "the payout is not finished, and may be going on; repeat this request, which pays \
                 no row twice",
            );
        }
    };
    code.because(error).naming_payout_refusal(refusal)
}

fn code_of(objection: &Objection) -> Code {
    match objection {
        Objection::LongName | Objection::Expired { .. } => Code::Invalid,
        Objection::NoRowBooked(_) => Code::NotFound,
        Objection::TakenOver(_) | Objection::Cancelled(_) => Code::PayoutStopped,
        Objection::Insufficient { .. }
        | Objection::ChangeIsOut { .. }
        | Objection::Frozen { .. }
        | Objection::Promised { .. } => Code::PayoutUnfunded,
        _ => Code::Conflict,
    }
}
