//! The router, and the handlers that describe the wallet as a whole.

use std::borrow::Cow;
use std::sync::Arc;

use axum::body::{HttpBody, to_bytes};
use axum::extract::rejection::QueryRejection;
use axum::extract::{DefaultBodyLimit, Query, Request, State};
use axum::http::StatusCode;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router, middleware};
use serde_json::{Value, json};
use thistle_money::text::harmless;
use thistle_teller::BalanceQuery;
use thistle_wallet::Wallet;

use crate::access::{Access, Tokens};
use crate::failure::{Code, Failure};
use crate::routes::{self, Route, Rules};
use crate::shop::Shop;
use crate::{monitoring, page};

/// Half the notes that an inbox takes at the base toll.
const SYNC_DUE_PAYMENTS: u64 = 2048;

pub(crate) fn router(shop: Shop, tokens: &Arc<Tokens>) -> Router {
    let add = |router: Router<Shop>, Route { path, rules, handler, .. }| {
        let guard = middleware::map_request_with_state((rules, Arc::clone(tokens)), admit);
        let limit = DefaultBodyLimit::max(rules.max_body_bytes);
        router.route(path, handler.route_layer(guard).route_layer(limit))
    };
    routes::all()
        .into_iter()
        .fold(page::routes().route("/health", get(monitoring::health)), add)
        .fallback(async || {
            Code::NoSuchPath.because(
                "there is no such path; /openapi.json lists them. Behind a proxy, give an id or a \
                 reference in the query",
            )
        })
        .method_not_allowed_fallback(async || {
            let failure =
                Code::NoSuchPath.because("this path takes another method; see /openapi.json");
            (StatusCode::METHOD_NOT_ALLOWED, failure)
        })
        .layer(middleware::map_response(escape_codes))
        .layer(middleware::map_response(page::harden))
        .layer(middleware::map_response_with_state(shop.clone(), monitoring::count))
        .with_state(shop)
}

/// Checks all that a request's head shows. One that came through the [socket](crate::socket) has its access.
async fn admit(
    State((rules, tokens)): State<(Rules, Arc<Tokens>)>,
    mut request: Request,
) -> Result<Request, Failure> {
    let access = request.extensions_mut().remove::<Access>();
    let access = access.map_or_else(|| tokens.find(request.headers()), Ok)?;
    access.require(rules.right)?;
    match request.uri().query().unwrap_or_default() {
        query if rules.takes_query => thistle_teller::check_query(query)?,
        "" => {}
        // Or `?mode=dry_run` would pay.
        _ => return Err(Code::Invalid.because("this path takes no query; see /openapi.json")),
    }
    let most = rules.max_body_bytes;
    if request.body().size_hint().lower() > most as u64 {
        let refusal = format!("the body is over this path's length limit of {most} bytes");
        return Err(Code::Invalid.because(refusal));
    }
    request.extensions_mut().insert(access);
    Ok(request)
}

/// People read answers at terminals too. A history that comes in parts is harmless already.
async fn escape_codes(response: Response) -> Response {
    let is_json = response.headers().get(CONTENT_TYPE).is_some_and(|it| it == "application/json");
    if !is_json || response.body().size_hint().exact().is_none() {
        return response;
    }
    let (mut head, body) = response.into_parts();
    let json = to_bytes(body, usize::MAX).await.expect("it is in memory");
    let body = match harmless(str::from_utf8(&json).expect("it is JSON")) {
        Cow::Borrowed(_) => json.into(),
        Cow::Owned(safe) => {
            head.headers.remove(CONTENT_LENGTH);
            safe.into()
        }
    };
    Response::from_parts(head, body)
}

pub(crate) async fn status(
    access: Access,
    State(shop): State<Shop>,
) -> Result<Json<Value>, Failure> {
    let (has_all, has_shared) = tokio::join!(shop.has_all_payments(), shop.has_shared());
    let complete = has_all? && has_shared && !shop.copied.borrow().holds_back;
    let cursors = *shop.clerk.cursors.borrow();
    let next = shop.clerk.read(move |books| books.cursor(cursors.last_event)).await?;
    let webhook = shop
        .webhook_error
        .map(|error| json!({ "delivered": cursors.delivered, "error": *error.borrow() }));
    let mut status = json!({
        "network": shop.network,
        "address": shop.address,
        "access": access.kind.name(),
        "watch_only": shop.is_watch_only,
        "run": hex::encode(shop.nonce),
        "last_event": cursors.last_event,
        "next": next,
        "complete": complete,
        "webhook": webhook,
    });
    // Generated clients refuse fields that they do not know, so no other server shows these.
    if shop.is_watch_only {
        let unlogged = shop.wallet.ask(Wallet::unlogged_payments).await??;
        status["unlogged_payments"] = unlogged.into();
        status["needs_sync"] = (unlogged >= SYNC_DUE_PAYMENTS).into();
    }
    if let Some(allowance) = access.allowance {
        status["daily_limit"] = json!(allowance.limit());
        status["daily_left"] = json!(shop.wallet.ask(move |wallet| allowance.left(wallet)).await??);
    }
    Ok(Json(status))
}

pub(crate) async fn balance(
    State(shop): State<Shop>,
    query: Result<Query<BalanceQuery>, QueryRejection>,
) -> Result<Json<Value>, Failure> {
    thistle_teller::balance(&shop.wallet, query?.0).await.map(Json)
}
