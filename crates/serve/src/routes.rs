//! Every route, with the tokens that it takes and what it reads. The router is made from this table alone.

use axum::Extension;
use axum::handler::Handler;
use axum::http::Method;
use axum::routing::{MethodFilter, MethodRouter, on};
use thistle_embed::{HistoryForm, MAX_PLAN_BYTES};

use crate::access::Right::{self, Bill, Own, Pay, Propose, See, SeeIncome};
use crate::shop::Shop;
use crate::{
    api, contacts, events, invoices, monitoring, payments, payouts, plans, proofs, requests,
};

const MAX_BODY_BYTES: usize = 16 * 1024;

pub(crate) struct Route {
    #[cfg_attr(not(test), expect(dead_code, reason = "only to compare with the description"))]
    pub method: Method,
    pub path: &'static str,
    pub rules: Rules,
    pub handler: MethodRouter<Shop>,
}

/// What is checked before a body is read.
#[derive(Clone, Copy)]
pub(crate) struct Rules {
    pub right: Right,
    /// Its handler then refuses the fields that it does not know.
    pub takes_query: bool,
    pub max_body_bytes: usize,
}

impl Route {
    fn new<T: 'static>(
        method: Method,
        path: &'static str,
        right: Right,
        handler: impl Handler<T, Shop>,
    ) -> Self {
        let filter = MethodFilter::try_from(method.clone()).expect("it is GET or POST");
        let rules = Rules { right, takes_query: false, max_body_bytes: MAX_BODY_BYTES };
        Self { method, path, rules, handler: on(filter, handler) }
    }

    fn queried(self) -> Self {
        Self { rules: Rules { takes_query: true, ..self.rules }, ..self }
    }

    /// Its handler takes room in the token's [share](crate::share) before it reads.
    fn reading(self, max_body_bytes: usize) -> Self {
        Self { rules: Rules { max_body_bytes, ..self.rules }, ..self }
    }
}

fn get<T: 'static>(path: &'static str, right: Right, handler: impl Handler<T, Shop>) -> Route {
    Route::new(Method::GET, path, right, handler)
}

fn post<T: 'static>(path: &'static str, right: Right, handler: impl Handler<T, Shop>) -> Route {
    Route::new(Method::POST, path, right, handler)
}

pub(crate) fn all() -> Vec<Route> {
    let export = |form| events::export.layer(Extension(form));
    vec![
        get("/v1/status", SeeIncome, api::status),
        get("/v1/address", SeeIncome, requests::make).queried(),
        get("/v1/request", SeeIncome, requests::read).queried(),
        get("/v1/invoices", SeeIncome, invoices::list).queried(),
        get("/v1/invoice", SeeIncome, invoices::find).queried(),
        get("/v1/invoices/{reference}", SeeIncome, invoices::find),
        get("/v1/events", SeeIncome, events::list).queried(),
        get("/v1/history", SeeIncome, events::history).queried(),
        post("/v1/proofs", SeeIncome, proofs::check),
        post("/v1/addresses", Bill, requests::fresh),
        post("/v1/invoices", Bill, invoices::create),
        get("/metrics", See, monitoring::metrics).queried(),
        get("/v1/balance", See, api::balance).queried(),
        get("/v1/payments", See, payments::under_way).queried(),
        get("/v1/payment", See, payments::find).queried(),
        get("/v1/payments/{id}", See, payments::find),
        get("/v1/twins", See, payments::twins).queried(),
        get("/v1/contacts", See, contacts::list),
        get("/v1/payouts", See, payouts::list),
        get("/v1/proof", See, proofs::of_id).queried(),
        get("/v1/proofs/{key}", See, proofs::make),
        get("/v1/history.csv", See, export(HistoryForm::Csv)).queried(),
        get("/v1/history.json", See, export(HistoryForm::Json)).queried(),
        get("/v1/history.txt", See, export(HistoryForm::Text)).queried(),
        post("/v1/payouts", Propose, payouts::of_rows).reading(payouts::MAX_BODY_BYTES),
        post("/v1/payouts/file", Propose, payouts::of_file)
            .queried()
            .reading(payouts::MAX_BODY_BYTES),
        post("/v1/payments", Pay, payments::send),
        post("/v1/batch-payments", Pay, payments::send_batch).reading(payments::MAX_BATCH_BYTES),
        post("/v1/sweeps", Pay, payments::send_all),
        post("/v1/payment-ids", Pay, payments::mint),
        post("/v1/payment/prepare", Pay, payments::prepare).queried(),
        post("/v1/payments/{id}/prepare", Pay, payments::prepare),
        post("/v1/payment/cancel", Pay, payments::cancel).queried(),
        post("/v1/payments/{id}/cancel", Pay, payments::cancel),
        post("/v1/contacts", Own, contacts::add),
        post("/v1/contacts/remove", Own, contacts::remove),
        post("/v1/payouts/end", Own, payouts::end),
        post("/v1/plans", Own, plans::make),
        post("/v1/plans/submit", Own, plans::submit).reading(MAX_PLAN_BYTES),
        post("/v1/upgrade", Own, payouts::upgrade),
    ]
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde_json::{Value, json};

    use super::*;
    use crate::access::Kind;

    /// The shop's tests try each described operation with each token.
    #[test]
    fn the_description_has_every_route_and_exactly_its_tokens() {
        let description: Value = serde_json::from_str(include_str!("../openapi.json")).unwrap();
        let mut described = BTreeMap::new();
        for (path, methods) in description["paths"].as_object().unwrap() {
            for (method, operation) in methods.as_object().unwrap() {
                let tokens = operation.get("security").unwrap_or(&description["security"]);
                let is_listed =
                    |it: Kind| tokens.as_array().unwrap().contains(&json!({ it.name(): [] }));
                described.insert((method.to_uppercase(), &path[..]), Kind::ALL.map(is_listed));
            }
        }
        let row = |Route { method, path, rules, .. }| {
            ((method.to_string(), path), Kind::ALL.map(|it| it.has(rules.right)))
        };
        let health = (("GET".to_owned(), "/health"), Kind::ALL.map(|_| false));
        assert_eq!(described, all().into_iter().map(row).chain([health]).collect());
    }
}
