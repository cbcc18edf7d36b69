//! A client of a served wallet, for thousands of requests at once.

use std::sync::Arc;

use anyhow::{Result, ensure};
use http_body_util::{BodyExt, Full};
use hyper::Request;
use hyper::body::Bytes;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use serde_json::Value;
use tokio::sync::Semaphore;

use crate::Api;

#[derive(Clone)]
pub struct Caller {
    url: String,
    bearer: String,
    client: Client<HttpConnector, Full<Bytes>>,
    places: Arc<Semaphore>,
}

impl Caller {
    pub fn new(api: &Api, connections: usize) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        Self {
            url: api.url.clone(),
            bearer: format!("Bearer {}", api.token),
            client: Client::builder(TokioExecutor::new()).build(connector),
            places: Arc::new(Semaphore::new(connections)),
        }
    }

    /// The body of a request that must succeed. It is a POST if there is a `body`.
    pub async fn call(&self, path: &str, body: Option<Value>) -> Result<Value> {
        let _place = self.places.acquire().await?;
        let request = Request::builder()
            .method(if body.is_some() { "POST" } else { "GET" })
            .uri(format!("{}{path}", self.url))
            .header("authorization", &self.bearer)
            .header("content-type", "application/json")
            .body(Full::from(body.map(|it| it.to_string()).unwrap_or_default()))?;
        // The server may be closing the idle connection that this takes.
        let response = match self.client.request(request.clone()).await {
            Ok(response) => response,
            Err(_) => self.client.request(request).await?,
        };
        let status = response.status();
        let body: Value = serde_json::from_slice(&response.collect().await?.to_bytes())?;
        ensure!(status.is_success(), "{path} answered {status}: {body}");
        Ok(body)
    }
}
