//! Payouts, as rows of JSON, as the file that the command takes, or by their ids alone.

use std::borrow::Borrow;

use axum::Json;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{Query, Request, State};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde_json::{Value, json};
use thistle_embed::local::for_programs;
use thistle_embed::{DecimalMark, Ended, Error, Line, Payout, Payouts, Sheet};
use thistle_money::NetworkId;
use thistle_wallet::{SendError, WalletError};
use tokio::task::block_in_place;
use tokio::time::{Instant, timeout_at};

use crate::access::{Access, Kind, Right};
use crate::bodies;
use crate::failure::{Code, Failure};
use crate::names::Held;
use crate::payments::{PATIENCE, check_id_in_query};
use crate::share::Room;
use crate::shop::Shop;

pub(crate) const MAX_BODY_BYTES: usize = 16 << 20;
/// No body holds so many true rows, and each false one takes memory.
const MAX_LINES: usize = 200_000;

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Mode {
    #[default]
    Pay,
    DryRun,
    Status,
    Hold,
    Amend,
    AmendDryRun,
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
    rows: Option<Vec<Line>>,
}

impl Terms {
    fn check_rights(&self, access: &Access) -> Result<(), Failure> {
        access.require(match self.mode {
            Mode::Status => Right::See,
            // A dry run counts as a report, on which the guard relies.
            Mode::Pay | Mode::DryRun => Right::Pay,
            Mode::Hold | Mode::Amend | Mode::AmendDryRun => Right::Draft,
        })?;
        // It approves a proposal, or undoes the owner's cancel.
        if self.after_refusal.is_some() && matches!(self.mode, Mode::Pay) {
            access.require(Right::Own)?;
        }
        if matches!(self.mode, Mode::Status) { Ok(()) } else { access.require_for_id(&self.id) }
    }
}

pub(crate) async fn of_rows(
    access: Access,
    State(shop): State<Shop>,
    request: Request,
) -> Result<Response, Failure> {
    let place = Place::take(&access, MAX_BODY_BYTES).await?;
    let mut terms: Terms = access.share.parse(bodies::json(request, MAX_LINES).await?).await?;
    terms.check_rights(&access)?;
    let (rows, network) = (terms.rows.take(), shop.network);
    let sheet = access.share.parse(move || rows.map(|it| Sheet::of(&it, network))).await;
    place.run(access, shop, terms, sheet).await
}

pub(crate) async fn of_file(
    access: Access,
    State(shop): State<Shop>,
    query: Result<Query<Terms>, QueryRejection>,
    request: Request,
) -> Result<Response, Failure> {
    let Query(terms) = query?;
    terms.check_rights(&access)?;
    check_id_in_query(&shop, request.uri()).await?;
    let place = Place::take(&access, MAX_BODY_BYTES).await?;
    let kind = request.headers().get("content-type");
    if kind.is_some_and(|it| it.as_bytes().starts_with(b"multipart/")) {
        return Err(Code::Invalid.because("send the file itself as the body, and not in a form"));
    }
    let file = bodies::bytes(request).await?;
    let (network, mark) = (shop.network, terms.decimal);
    let sheet = access.share.parse(move || read(&file, network, mark)).await;
    place.run(access, shop, terms, Some(sheet)).await
}

pub(crate) async fn list(State(shop): State<Shop>) -> Result<Json<Payouts>, Failure> {
    Ok(Json(shop.wallet.with_patience(PATIENCE / 3).payouts().await?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Named {
    id: String,
}

pub(crate) async fn end(
    State(Shop { wallet, .. }): State<Shop>,
    body: Result<Json<Named>, JsonRejection>,
) -> Result<Json<Ended>, Failure> {
    let ended = wallet.with_patience(PATIENCE).end_payout(body?.0.id).await;
    ended.map(Json).map_err(|error| failure(error, Mode::Amend))
}

pub(crate) async fn upgrade(
    State(Shop { wallet, .. }): State<Shop>,
) -> Result<Json<Value>, Failure> {
    wallet.with_patience(PATIENCE).upgrade().await?;
    Ok(Json(json!({ "upgraded": true })))
}

fn read(file: &[u8], network: NetworkId, mark: Option<DecimalMark>) -> anyhow::Result<Sheet> {
    let count = |end| file.iter().filter(|byte| **byte == end).count();
    let lines = count(b'\n').max(count(b'\r'));
    anyhow::ensure!(lines <= MAX_LINES, "it has over {MAX_LINES} lines; split it");
    anyhow::ensure!(!file.is_empty(), "it has no body");
    anyhow::ensure!(lines > 0, "it has no line break; with curl, use --data-binary");
    Sheet::read_payments(file, network, mark)
}

/// Room for one request's rows, and when its answer is due.
pub(crate) struct Place {
    room: Room,
    pub end: Instant,
}

/// A run outlasts its request, and keeps its room until it lets go of its rows.
struct Lodged {
    sheet: Sheet,
    _room: Room,
    _name: Option<Held>,
}

impl Borrow<Sheet> for Lodged {
    fn borrow(&self) -> &Sheet {
        &self.sheet
    }
}

impl Place {
    /// For a body of so many `bytes`. A long plan takes the room of several payouts.
    pub async fn take(access: &Access, bytes: usize) -> Result<Self, Failure> {
        let end = Instant::now() + PATIENCE;
        Ok(Self {
            room: access.share.payouts(bytes.div_ceil(MAX_BODY_BYTES).max(1) as u32, end).await?,
            end,
        })
    }

    async fn run(
        self,
        access: Access,
        shop: Shop,
        Terms { id, mode, again, ignore_unfinished, after_refusal, .. }: Terms,
        sheet: Option<anyhow::Result<Sheet>>,
    ) -> Result<Response, Failure> {
        let is_proposal = access.kind == Kind::Hold;
        let wallet = match mode {
            // Whoever opens the payout would never see the guard's warning.
            _ if is_proposal && again => {
                return Err(Code::Forbidden.because("only the full token can give `again`"));
            }
            Mode::Status => shop.wallet.with_patience(PATIENCE / 3),
            _ => access.wallet(&shop),
        };
        let unusable = |cause: &str| {
            Code::Invalid.because(for_programs(format!("this request did nothing, since {cause}")))
        };
        if ignore_unfinished {
            return Err(unusable(
                "`ignore_unfinished` is gone. To correct a payout, give its own id and all its rows, \
                 paid ones included, with the mode `amend`. To end one, use /v1/payouts/end",
            ));
        }
        let name = matches!(mode, Mode::Pay | Mode::Hold).then(|| shop.doubles.hold(&id));
        let (payout, _kept) = match (sheet, mode) {
            (Some(sheet), _) => {
                let sheet = sheet.map_err(|error| unusable(&format!("{error:#}")))?;
                (Payout::new(id, Lodged { sheet, _room: self.room, _name: name }), None)
            }
            (None, Mode::Pay | Mode::DryRun | Mode::Status) => {
                (Payout::existing(id), Some(self.room))
            }
            (None, _) => return Err(unusable("this mode needs `rows`")),
        };
        let payout = payout.again(again).after_refusal(after_refusal).unless_opened(is_proposal);
        let run = async {
            Ok(match mode {
                Mode::Pay => answer(wallet.payout(payout).await?),
                Mode::DryRun => answer(wallet.rehearse_payout(payout).await?),
                Mode::Status => answer(wallet.payout_status(payout).await?),
                Mode::Hold => answer(wallet.hold_payout(payout).await?),
                Mode::Amend => answer(wallet.amend_payout(payout).await?),
                Mode::AmendDryRun => answer(wallet.rehearse_amendment(payout).await?),
            })
        };
        let outcome = timeout_at(self.end, run).await.unwrap_or(Err(Error::Unavailable));
        outcome.map_err(|error| failure(error, mode))
    }
}

fn answer(report: impl serde::Serialize) -> Response {
    block_in_place(|| Json(report).into_response())
}

/// Why a desk made no plan.
pub(crate) fn refusal(error: Error) -> Failure {
    match error {
        Error::Send(error) => error.into(),
        Error::Expired => SendError::Expired.into(),
        error => failure(error, Mode::DryRun),
    }
}

/// None is a 422, which says of a payment that nothing is paid, or will be.
fn failure(error: Error, mode: Mode) -> Failure {
    let (code, refusal) = match (&error, mode) {
        (Error::PayoutRefused { objection, refusal }, _) => {
            (Code::from(&**objection), refusal.clone())
        }
        (Error::PayoutOpened, _) => {
            let right = "only the full token can change a payout that has been opened";
            return Code::Forbidden.because(right);
        }
        (Error::PayoutBlocked { objection, report }, _) => {
            return Code::from(&**objection).because(&error).listing(report.results.clone());
        }
        (Error::PayoutUnfinished { cause, refusal, .. }, _) => match Code::from(&**cause) {
            Code::OutcomeUnknown => (Code::OutcomeUnknown, None),
            code => (code, refusal.clone()),
        },
        (Error::Barred(_) | Error::Busy | Error::InvalidRequest(_), _)
        | (Error::Wallet(WalletError::WatchOnly), _)
        | (_, Mode::DryRun | Mode::AmendDryRun | Mode::Status) => return error.into(),
        (_, Mode::Hold | Mode::Amend) => {
            let doubt = "the payout may or may not have changed; repeat this request";
            return Code::OutcomeUnknown.because(format!("{doubt}. The cause: {error}"));
        }
        (_, Mode::Pay) => {
            return Code::OutcomeUnknown.because(
                "the payout is not finished, and may be going on; repeat this request, which pays \
                 no row twice",
            );
        }
    };
    code.because(error).naming_payout_refusal(refusal)
}
