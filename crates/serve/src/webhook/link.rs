//! HTTP to the webhook's receiver. It follows no redirect and uses no proxy, so events go to the
//! address that the operator gave, and nowhere else.

use std::time::Duration;

use anyhow::{Context, Result};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use http_body_util::{BodyExt, Limited};
use hyper::header::{ACCEPT, AUTHORIZATION, CONTENT_TYPE, USER_AGENT};
use hyper::http::{request, response};
use hyper::{Method, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use percent_encoding::percent_decode_str;
use tokio::time::{Instant, timeout_at};

/// The longest that Standard Webhooks recommends.
const TIMEOUT: Duration = Duration::from_secs(30);
/// An answer is read to its end only so that its connection can serve the next post.
const MOST_ANSWER_BYTES: usize = 64 * 1024;
const CERTIFICATE_ADVICE: &str = "A self-signed certificate must be in the file that SSL_CERT_FILE \
    names, and have the URL's host as a subjectAltName, as from `openssl req -x509 -addext \
    subjectAltName=DNS:HOST`";

/// Plain HTTP must work on a machine that has no certificates.
enum Pool {
    Plain(Client<HttpConnector, String>),
    Tls(Client<HttpsConnector<HttpConnector>, String>),
}

pub(super) struct Link {
    url: Uri,
    /// Dropped after a failure, so that mended certificates need no restart.
    pool: Option<Pool>,
}

impl Link {
    pub fn new(url: &str) -> Result<Self> {
        let is_web = |url: &Uri| matches!(url.scheme_str(), Some("http" | "https"));
        let url = url.parse().ok().filter(is_web);
        Ok(Self { url: url.context("--webhook must be an http:// or https:// URL")?, pool: None })
    }

    /// The answer's head, or why there is none.
    pub async fn post(
        &mut self,
        request: request::Builder,
        json: String,
    ) -> Result<response::Parts, String> {
        self.exchange(request, json).await.map_err(|error| match format!("{error:#}") {
            cause if cause.contains("certificate") => format!("{cause}. {CERTIFICATE_ADVICE}"),
            cause => cause,
        })
    }

    async fn exchange(
        &mut self,
        mut request: request::Builder,
        json: String,
    ) -> Result<response::Parts> {
        if let Some((login, _)) = self.url.authority().and_then(|it| it.as_str().rsplit_once('@')) {
            let (user, password) = login.split_once(':').unwrap_or((login, ""));
            let login =
                STANDARD.encode(Vec::from_iter(percent_decode_str(&format!("{user}:{password}"))));
            request = request.header(AUTHORIZATION, format!("Basic {login}"));
        }
        let request = request
            .method(Method::POST)
            .uri(&self.url)
            .header(CONTENT_TYPE, "application/json")
            .header(ACCEPT, "*/*")
            .header(USER_AGENT, concat!("thistle/", env!("CARGO_PKG_VERSION")))
            .body(json)?;
        let pool = self.pool.take().map_or_else(|| self.new_pool(), Ok)?;
        let answer = match &pool {
            Pool::Plain(client) => client.request(request),
            Pool::Tls(client) => client.request(request),
        };
        let end = Instant::now() + TIMEOUT;
        let answer = timeout_at(end, answer).await.ok();
        let answer = answer.with_context(|| format!("timeout: no answer came in {TIMEOUT:?}"))?;
        let (head, body) = answer?.into_parts();
        let _ = timeout_at(end, Limited::new(body, MOST_ANSWER_BYTES).collect()).await;
        self.pool = Some(pool);
        Ok(head)
    }

    fn new_pool(&self) -> Result<Pool> {
        let (pool, mut tcp) = (Client::builder(TokioExecutor::new()), HttpConnector::new());
        tcp.set_nodelay(true);
        if self.url.scheme_str() == Some("http") {
            return Ok(Pool::Plain(pool.build(tcp)));
        }
        tcp.enforce_http(false);
        let tls = HttpsConnectorBuilder::new().with_tls_config(thistle_runtime::tls_config()?);
        Ok(Pool::Tls(pool.build(tls.https_only().enable_http1().wrap_connector(tcp))))
    }
}
