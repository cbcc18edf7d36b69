//! The event list over HTTP: forward for programs, and backward with a search for people.

use std::time::Duration;

use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::Version;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use futures_util::stream::try_unfold;
use serde::Deserialize;
use thistle_embed::HistoryForm;
use thistle_teller::Search;
use thistle_teller::limits::MAX_WAIT_S;
use tokio::time::{Instant, timeout_at};

use crate::access::Access;
use crate::books::{Books, History, Page};
use crate::failure::{Code, Failure};
use crate::measured::exactly;
use crate::payments::PATIENCE;
use crate::shop::{Shop, page_limit};

const FOREIGN_CURSOR: &str = "this cursor is from other books, whose events differ from these. Start again from 0, and \
                              skip the ids that you know";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct EventsQuery {
    #[serde(default)]
    after: u64,
    limit: Option<usize>,
    #[serde(default)]
    wait: u64,
    #[serde(default)]
    order: Order,
}

#[derive(Default, Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
enum Order {
    #[default]
    Arrival,
    Log,
}

pub(crate) async fn list(
    access: Access,
    State(shop): State<Shop>,
    query: Result<Query<EventsQuery>, QueryRejection>,
) -> Result<Json<Page>, Failure> {
    let EventsQuery { after, limit, wait, order } = query?.0;
    let limit = page_limit(limit)?;
    if wait > MAX_WAIT_S {
        return Err(Code::Invalid.because(format!("`wait` is at most {MAX_WAIT_S} seconds")));
    }
    let end = Instant::now() + Duration::from_secs(wait);
    let clerk = match order {
        Order::Arrival => shop.clerk,
        Order::Log => shop.log_order.clerk(&shop.wallet).await?,
    };
    let after = loop {
        let locate =
            move |books: &Books| Ok((books.locate(after)?, books.is_behind(after), books.cursors));
        match clerk.read(locate).await? {
            (Some(sequence), ..) => break sequence,
            // In the log's order, this copy will come to have the same events.
            (None, true, cursors) if order == Order::Log => {
                let Ok(woken) = timeout_at(end, clerk.await_event(cursors.last_event)).await else {
                    return Ok(Json(Page { events: Vec::new(), next: after }));
                };
                woken?;
            }
            _ => return Err(Code::Conflict.because(FOREIGN_CURSOR)),
        }
    };
    // Time running out only means an empty page.
    let _ = timeout_at(end, clerk.await_event(after)).await;
    Ok(Json(clerk.read(move |books| books.page(after, limit, access.sees_only_income())).await?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct HistoryQuery {
    #[serde(default)]
    after: u64,
    before: Option<u64>,
    limit: Option<usize>,
    #[serde(default)]
    search: String,
}

pub(crate) async fn history(
    access: Access,
    State(shop): State<Shop>,
    query: Result<Query<HistoryQuery>, QueryRejection>,
) -> Result<Json<History>, Failure> {
    let HistoryQuery { after, before, limit, search } = query?.0;
    let (between, limit) = ((after, before.unwrap_or(u64::MAX)), page_limit(limit)?);
    // A wallet that is busy holds up no plain list.
    let search = match search.is_empty() {
        true => Search::new(&search),
        false => shop.wallet.ask(move |wallet| Search::in_wallet(&search, wallet)).await??,
    };
    let found = shop
        .clerk
        .ask(move |books| books.history(between, limit, &search, access.sees_only_income()));
    Ok(Json(found.await?))
}

/// A failure on the way breaks the connection, so that no part passes for the whole.
pub(crate) async fn export(
    access: Access,
    version: Version,
    Extension(form): Extension<HistoryForm>,
    State(shop): State<Shop>,
    query: Result<Query<thistle_embed::HistoryQuery>, QueryRejection>,
) -> Result<Response, Failure> {
    let (Query(query), room) = (query?, access.share.export(Instant::now() + PATIENCE).await?);
    let export = shop.wallet.statement(query, form).await?;
    let kind = match form {
        HistoryForm::Text => "text/plain; charset=utf-8",
        HistoryForm::Csv => "text/csv; charset=utf-8",
        HistoryForm::Json => "application/json",
    };
    let headers =
        [("content-type", kind.to_owned()), ("thistle-complete", export.is_complete().to_string())];
    let next = export.has_cursor().then(|| [("thistle-next", export.cursor().to_string())]);
    let why = export.why_incomplete().map(|(_, sentence)| [("thistle-why", sentence)]);
    // Without chunks, a broken connection looks like the end.
    let length = match version {
        Version::HTTP_10 => Some(export.bytes_left().await?),
        _ => None,
    };
    let parts = try_unfold((export, room), async |(mut export, room)| {
        Ok(export.read().await?.map(|part| (part, (export, room))))
    });
    let body = match length {
        // A row gains its payee if the wallet learns that meanwhile.
        Some(bytes) => Body::from_stream(exactly(bytes, parts)),
        None => Body::from_stream(parts),
    };
    let length = length.map(|bytes| [("content-length", bytes.to_string())]);
    Ok((headers, next, why, length, body).into_response())
}
