//! The event list over HTTP: forward for programs, and backward with a search for people.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::Version;
use axum::response::{IntoResponse, Response};
use futures_util::stream::try_unfold;
use serde::Deserialize;
use thistle_teller::limits::MAX_WAIT_S;
use thistle_wallet::Place;

use crate::access::{Access, Reader};
use crate::books::{History, Page};
use crate::failure::{Code, Failure};
use crate::shop::{Shop, page_limit};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct EventsQuery {
    #[serde(default)]
    after: u64,
    limit: Option<usize>,
    #[serde(default)]
    wait: u64,
}

pub(crate) async fn list(
    access: Access,
    State(shop): State<Shop>,
    query: Result<Query<EventsQuery>, QueryRejection>,
) -> Result<Json<Page>, Failure> {
    let EventsQuery { after, limit, wait } = query?.0;
    let (limit, clerk) = (page_limit(limit)?, &shop.clerk);
    if wait > MAX_WAIT_S {
        return Err(Code::Invalid.because(format!("`wait` is at most {MAX_WAIT_S} seconds")));
    }
    let place = clerk.read(move |books| books.place(Place::count_in(after))).await?;
    if !place.is(after) {
        return Err(Code::Conflict.because(
            "this cursor is from other books, whose events differ from these. Start again from 0, and skip the ids that you know"
        ));
    }
    let after = place.count;
    // Time running out only means an empty page.
    let _ = tokio::time::timeout(Duration::from_secs(wait), clerk.await_event(after)).await;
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
    let found = shop
        .clerk
        .ask(move |books| books.history(between, limit, &search, access.sees_only_income()));
    Ok(Json(found.await?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ExportQuery {
    after: Option<u64>,
}

/// A failure on the way breaks the connection, so that no part passes for the whole.
pub(crate) async fn export(
    _: Reader,
    version: Version,
    State(shop): State<Shop>,
    query: Result<Query<ExportQuery>, QueryRejection>,
) -> Result<Response, Failure> {
    let export = shop.wallet.export(query?.after).await?;
    let headers = [
        ("content-type", "text/csv; charset=utf-8".to_owned()),
        ("thistle-complete", export.is_complete().to_string()),
        ("thistle-next", export.cursor().to_string()),
    ];
    // Without chunks, a broken connection looks like the end.
    let length = match version {
        Version::HTTP_10 => Some([("content-length", export.bytes_left().await?.to_string())]),
        _ => None,
    };
    let parts = try_unfold(export, async |mut export| {
        export.read().await.map(|part| part.map(|part| (part, export)))
    });
    Ok((headers, length, Body::from_stream(parts)).into_response())
}
