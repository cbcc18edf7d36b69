//! The files that are built into the program. They hold no secret, so they need no token.

use axum::Router;
use axum::http::{HeaderValue, header};
use axum::response::Response;
use axum::routing::get;

use crate::shop::Shop;

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 19] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/page.css", "text/css; charset=utf-8", include_str!("../page/page.css")),
    ("/amounts.js", SCRIPT, include_str!("../page/amounts.js")),
    ("/api.js", SCRIPT, include_str!("../page/api.js")),
    ("/cancels.js", SCRIPT, include_str!("../page/cancels.js")),
    ("/contacts.js", SCRIPT, include_str!("../page/contacts.js")),
    ("/elements.js", SCRIPT, include_str!("../page/elements.js")),
    ("/history.js", SCRIPT, include_str!("../page/history.js")),
    ("/interrupted.js", SCRIPT, include_str!("../page/interrupted.js")),
    ("/page.js", SCRIPT, include_str!("../page/page.js")),
    ("/question.js", SCRIPT, include_str!("../page/question.js")),
    ("/receive.js", SCRIPT, include_str!("../page/receive.js")),
    ("/orders.js", SCRIPT, include_str!("../page/orders.js")),
    ("/send.js", SCRIPT, include_str!("../page/send.js")),
    ("/served.js", SCRIPT, include_str!("../page/served.js")),
    ("/statement.js", SCRIPT, include_str!("../page/statement.js")),
    ("/taps.js", SCRIPT, include_str!("../page/taps.js")),
    ("/twins.js", SCRIPT, include_str!("../page/twins.js")),
    ("/openapi.json", "application/json", include_str!("../openapi.json")),
];

/// Memos come from strangers. The page shows them as text, and this stands behind that.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; \
                      base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

pub(crate) fn routes() -> Router<Shop> {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        router.route(path, get(async move || ([(header::CONTENT_TYPE, kind)], text)))
    })
}

pub(crate) async fn harden(mut response: Response) -> Response {
    let headers = [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    response
        .headers_mut()
        .extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}
