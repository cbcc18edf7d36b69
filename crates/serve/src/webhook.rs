//! Posts each event to the shop, at least once, as Standard Webhooks has it.
//!
//! Posts go one at a time, so events come in order. By default a post holds one event, and its `webhook-id`
//! is that event's id. No retry, restart or restore can then bring an event under a second id, as it can
//! when a post holds whichever are waiting.

use std::convert::Infallible;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest, Sha256};
use thistle_program::output::notice;
use thistle_store::StoreError;
use tokio::sync::watch;
use ureq::Agent;
use ureq::http::header::RETRY_AFTER;
use ureq::http::{StatusCode, Uri};
use ureq::tls::{RootCerts, TlsConfig};

use crate::books::{Page, Stored};
use crate::clerk::Clerk;
use crate::failure::Failure;
use crate::shop::unix_ms;

const SECRET_PREFIX: &str = "whsec_";
const EVENTS_PER_READ: usize = 1000;
/// The longest that Standard Webhooks recommends.
const TIMEOUT: Duration = Duration::from_secs(30);
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// A receiver's mistake must not hold up the events for days.
const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(3600);
/// An answer is read to its end only so that its connection can serve the next post.
const MOST_ANSWER_BYTES: u64 = 64 * 1024;

#[derive(Clone)]
struct Post {
    sequence: u64,
    id: String,
    body: String,
}

impl Post {
    fn of(events: impl Iterator<Item = Stored>) -> Result<Self, StoreError> {
        let (mut ids, mut page) = (Vec::new(), Page { events: Vec::new(), next: 0 });
        for event in events {
            ids.push(event.facts()?.id);
            page.next = event.sequence;
            page.events.push(event.into_json()?);
        }
        // A receiver may skip an id that it has seen, so one id must never name other events.
        let id = match &ids[..] {
            [id] => id.clone(),
            _ => format!("msg_{}", hex::encode(&Sha256::digest(ids.join(","))[..16])),
        };
        let body = serde_json::to_string(&page).expect("a page has only string keys");
        Ok(Self { sequence: page.next, id, body })
    }
}

enum Rejection {
    /// The receiver wants no more posts.
    Gone,
    Retry {
        cause: String,
        not_before: Duration,
    },
}

/// The wait that a `Retry-After` header asks for, in seconds or as a date.
fn retry_after(text: &str, now: SystemTime) -> Option<Duration> {
    let until_date = || httpdate::parse_http_date(text).ok()?.duration_since(now).ok();
    Some(text.parse().ok().map(Duration::from_secs).or_else(until_date)?.min(LONGEST_RETRY_AFTER))
}

pub(crate) fn new_secret(random: [u8; 32]) -> String {
    format!("{SECRET_PREFIX}{}", STANDARD.encode(random))
}

#[derive(Clone)]
pub(crate) struct Webhook {
    url: Uri,
    key: Hmac<Sha256>,
    agent: Agent,
}

impl Webhook {
    pub fn new(url: &str, secret: &str) -> Result<Self> {
        let url = url
            .parse::<Uri>()
            .ok()
            .filter(|url| matches!(url.scheme_str(), Some("http" | "https")));
        let key = secret.strip_prefix(SECRET_PREFIX).and_then(|text| STANDARD.decode(text).ok());
        let key = key.context(
            "webhook.secret is not `whsec_` and then base64; delete it to get a new one",
        )?;
        // Events go to the address that the operator gave, and nowhere else.
        let config = Agent::config_builder().max_redirects(0).proxy(None);
        let config = config
            .timeout_global(Some(TIMEOUT))
            .http_status_as_error(false)
            .tls_config(TlsConfig::builder().root_certs(RootCerts::PlatformVerifier).build());
        Ok(Self {
            url: url.context("--webhook must be an http:// or https:// URL")?,
            key: Hmac::new_from_slice(&key)?,
            agent: config.build().into(),
        })
    }

    /// Runs until the books stop, and keeps the reason for the latest failure in `error`.
    pub async fn run(
        self,
        clerk: Clerk,
        events_per_post: usize,
        error: watch::Sender<Option<String>>,
    ) -> Result<Infallible, Failure> {
        let (accepted, mut unsaved) = watch::channel(clerk.cursors.borrow().delivered);
        let post_all = async {
            loop {
                let after = *accepted.borrow();
                clerk.await_event(after).await?;
                let posts = clerk.read(move |books| {
                    let mut events = books.events(after, EVENTS_PER_READ)?.into_iter();
                    let posts = 0..events.len().div_ceil(events_per_post);
                    let posts = posts.map(|_| Post::of(events.by_ref().take(events_per_post)));
                    posts.collect::<Result<Vec<_>, _>>()
                });
                for post in posts.await? {
                    accepted.send_replace(self.deliver(post, &error).await?);
                    error.send_replace(None);
                }
            }
        };
        // No post waits for this fsync. A crash before it only repeats some.
        let save_place = async {
            loop {
                unsaved.changed().await.map_err(|_| Failure::busy())?;
                let delivered = *unsaved.borrow_and_update();
                let saved = clerk.ask(move |books| {
                    books.move_cursors(|cursors| cursors.delivered = delivered);
                    Ok(())
                });
                saved.await?;
            }
        };
        tokio::select! {
            stopped = post_all => stopped,
            stopped = save_place => stopped,
        }
    }

    /// Repeats the post until it is accepted, and returns its last event's number.
    async fn deliver(
        &self,
        post: Post,
        error: &watch::Sender<Option<String>>,
    ) -> Result<u64, Failure> {
        let mut longest = FIRST_PAUSE;
        loop {
            let (webhook, attempt) = (self.clone(), post.clone());
            let posted = tokio::task::spawn_blocking(move || webhook.post(&attempt));
            match posted.await.map_err(|_| Failure::busy())? {
                Ok(()) => return Ok(post.sequence),
                Err(Rejection::Gone) => {
                    let cause = "it answered 410 Gone, so nothing is posted until a restart";
                    notice!("The webhook has stopped: {cause}.");
                    error.send_replace(Some(cause.into()));
                    return std::future::pending().await;
                }
                Err(Rejection::Retry { cause, not_before }) => {
                    let pause = longest.mul_f64(0.5 + fastrand::f64() / 2.0).max(not_before);
                    notice!("The webhook failed: {cause}. It is tried again in {pause:.1?}.");
                    error.send_replace(Some(cause));
                    tokio::time::sleep(pause).await;
                    longest = (longest * 2).min(LONGEST_PAUSE);
                }
            }
        }
    }

    fn post(&self, Post { id, body, .. }: &Post) -> Result<(), Rejection> {
        let timestamp = unix_ms() / 1000;
        let request = self.agent.post(&self.url).content_type("application/json");
        let response = request
            .header("webhook-signature", self.signature(id, timestamp, body))
            .header("webhook-id", id)
            .header("webhook-timestamp", timestamp)
            .send(body);
        let mut response = response.map_err(|error| Rejection::Retry {
            cause: error.to_string(),
            not_before: Duration::ZERO,
        })?;
        let _ = response.body_mut().with_config().limit(MOST_ANSWER_BYTES).read_to_vec();
        match response.status() {
            status if status.is_success() => Ok(()),
            StatusCode::GONE => Err(Rejection::Gone),
            status => {
                let asked = response.headers().get(RETRY_AFTER).and_then(|it| it.to_str().ok());
                let not_before = asked.and_then(|text| retry_after(text, SystemTime::now()));
                let note =
                    if status.is_redirection() { ", and redirects are not followed" } else { "" };
                let cause = format!("it answered {status}{note}");
                Err(Rejection::Retry { cause, not_before: not_before.unwrap_or_default() })
            }
        }
    }

    fn signature(&self, id: &str, timestamp: u64, body: &str) -> String {
        let tag = self.key.clone().chain_update(format!("{id}.{timestamp}.{body}")).finalize();
        format!("v1,{}", STANDARD.encode(tag.into_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_signature_is_pinned() {
        let webhook = Webhook::new("http://127.0.0.1/", &new_secret([7; 32])).unwrap();
        assert_eq!(
            webhook.signature("msg_1", 1_700_000_000, "{}"),
            "v1,nuLLyheCKcS2N8JNOFt5stk98R+umYWr26/ZTfdtGM8="
        );
    }

    #[test]
    fn retry_after_is_read_in_both_forms_and_has_a_limit() {
        let now = httpdate::parse_http_date("Wed, 06 Jan 2027 07:00:00 GMT").unwrap();
        for (text, seconds) in [
            ("120", Some(120)),
            ("Wed, 06 Jan 2027 07:00:30 GMT", Some(30)),
            ("Wed, 06 Jan 2027 06:00:00 GMT", None),
            ("18446744073709551615", Some(3600)),
            ("-1", None),
        ] {
            assert_eq!(retry_after(text, now), seconds.map(Duration::from_secs), "{text}");
        }
    }

    #[test]
    fn only_web_addresses_and_whole_secrets_are_taken() {
        for url in ["", "shop.example/hook", "file:///hook", "http://"] {
            assert!(Webhook::new(url, &new_secret([7; 32])).is_err(), "{url}");
        }
        assert!(Webhook::new("http://127.0.0.1/", "whsec_not base64").is_err());
    }
}
