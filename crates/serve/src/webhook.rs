//! Posts each event to the shop, at least once, as Standard Webhooks has it.
//!
//! Posts go one at a time, so events come in order. By default a post holds one event, and its `webhook-id`
//! is that event's id. No retry, restart or restore can then bring an event under a second id, as it can
//! when a post holds whichever are waiting.

mod link;
mod portion;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use hmac::{Hmac, KeyInit, Mac};
use hyper::header::RETRY_AFTER;
use hyper::{Request, StatusCode};
use serde_json::value::RawValue;
use sha2::{Digest, Sha256};
use thistle_program::output::notice;
use thistle_store::StoreError;
use tokio::sync::watch;

use self::link::Link;
use self::portion::Portion;
use crate::books::{Books, Page, Stored};
use crate::clerk::Clerk;
use crate::failure::Failure;
use crate::shop::unix_ms;

const SECRET_PREFIX: &str = "whsec_";
const EVENTS_PER_READ: usize = 1000;
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// A receiver's mistake must not hold up the events for days.
const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(3600);

/// An event that has yet to be accepted.
struct Waiting {
    sequence: u64,
    cursor: u64,
    id: String,
    json: Box<RawValue>,
}

impl Waiting {
    fn of(event: Stored, books: &Books) -> Result<Self, StoreError> {
        let cursor = books.cursor(event.sequence)?;
        Ok(Self {
            sequence: event.sequence,
            cursor,
            id: event.facts()?.id,
            json: event.into_json()?,
        })
    }
}

struct Post {
    events: usize,
    sequence: u64,
    id: String,
    body: String,
}

impl Post {
    fn of<'a>(events: impl Iterator<Item = &'a Waiting>) -> Self {
        let (mut ids, mut page) = (Vec::new(), Page { events: Vec::new(), next: 0 });
        let mut sequence = 0;
        for event in events {
            ids.push(&event.id[..]);
            (sequence, page.next) = (event.sequence, event.cursor);
            page.events.push(event.json.clone());
        }
        // A receiver may skip an id that it has seen, so one id must never name other events.
        let id = match ids[..] {
            [id] => id.to_owned(),
            _ => format!("msg_{}", hex::encode(&Sha256::digest(ids.join(","))[..16])),
        };
        let body = serde_json::to_string(&page).expect("a page has only string keys");
        Self { events: ids.len(), sequence, id, body }
    }
}

enum Rejection {
    /// The receiver wants no more posts.
    Gone,
    Retry {
        cause: String,
        status: Option<StatusCode>,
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

pub(crate) struct Webhook {
    link: Link,
    key: Hmac<Sha256>,
}

impl Webhook {
    pub fn new(url: &str, secret: &str) -> Result<Self> {
        let key = secret.strip_prefix(SECRET_PREFIX).and_then(|text| STANDARD.decode(text).ok());
        let key = key.context(
            "webhook.secret is not `whsec_` and then base64; delete it to get a new one",
        )?;
        Ok(Self { link: Link::new(url)?, key: Hmac::new_from_slice(&key)? })
    }

    /// Runs until the books stop, and keeps the reason for the latest failure in `error`.
    pub async fn run(
        mut self,
        clerk: Clerk,
        events_per_post: usize,
        error: watch::Sender<Option<String>>,
    ) -> Result<Infallible, Failure> {
        let (accepted, mut unsaved) = watch::channel(clerk.cursors.borrow().delivered);
        let post_all = async {
            let mut portion = Portion::new(events_per_post);
            loop {
                let after = *accepted.borrow();
                clerk.await_event(after).await?;
                let waiting = clerk.read(move |books| {
                    let events = books.events(after, EVENTS_PER_READ)?;
                    events.into_iter().map(|event| Waiting::of(event, books)).collect()
                });
                let mut waiting: VecDeque<_> = waiting.await?;
                while !waiting.is_empty() {
                    let post = self.deliver(&waiting, &mut portion, &error).await;
                    waiting.drain(..post.events);
                    accepted.send_replace(post.sequence);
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

    /// Posts the first of the `waiting` events until some are accepted, and returns that post.
    async fn deliver(
        &mut self,
        waiting: &VecDeque<Waiting>,
        portion: &mut Portion,
        error: &watch::Sender<Option<String>>,
    ) -> Post {
        let (mut longest, mut has_failed) = (FIRST_PAUSE, false);
        loop {
            let post = Post::of(waiting.iter().take(portion.events));
            match self.post(&post).await {
                Ok(()) => {
                    portion.accept(post.events);
                    return post;
                }
                Err(Rejection::Gone) => {
                    let cause = "it answered 410 Gone, so nothing is posted until a restart";
                    notice!("The webhook has stopped: {cause}.");
                    error.send_replace(Some(cause.into()));
                    return std::future::pending().await;
                }
                Err(Rejection::Retry { status: Some(StatusCode::PAYLOAD_TOO_LARGE), .. })
                    if post.events > 1 =>
                {
                    portion.halve(post.events);
                }
                Err(Rejection::Retry { cause, status, not_before }) => {
                    // Smaller posts would only run into a limit on their rate sooner.
                    let is_throttled = status == Some(StatusCode::TOO_MANY_REQUESTS);
                    if !is_throttled && std::mem::replace(&mut has_failed, true) {
                        portion.halve(post.events);
                    }
                    let pause = longest.mul_f64(0.5 + fastrand::f64() / 2.0).max(not_before);
                    notice!("The webhook failed: {cause}. It is tried again in {pause:.1?}.");
                    error.send_replace(Some(cause));
                    tokio::time::sleep(pause).await;
                    longest = (longest * 2).min(LONGEST_PAUSE);
                }
            }
        }
    }

    async fn post(&mut self, Post { id, body, .. }: &Post) -> Result<(), Rejection> {
        let timestamp = unix_ms() / 1000;
        let request = Request::builder()
            .header("webhook-signature", self.signature(id, timestamp, body))
            .header("webhook-id", id)
            .header("webhook-timestamp", timestamp);
        let unanswered =
            |cause| Rejection::Retry { cause, status: None, not_before: Duration::ZERO };
        let answer = self.link.post(request, body.clone()).await.map_err(unanswered)?;
        match answer.status {
            status if status.is_success() => Ok(()),
            StatusCode::GONE => Err(Rejection::Gone),
            status => {
                let asked = answer.headers.get(RETRY_AFTER).and_then(|it| it.to_str().ok());
                let not_before = asked.and_then(|text| retry_after(text, SystemTime::now()));
                let note =
                    if status.is_redirection() { ", and redirects are not followed" } else { "" };
                let (cause, status) = (format!("it answered {status}{note}"), Some(status));
                Err(Rejection::Retry { cause, status, not_before: not_before.unwrap_or_default() })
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
