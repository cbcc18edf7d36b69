//! Posts the event list to the shop, in order and at least once, signed as Standard Webhooks are.

use std::convert::Infallible;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest, Sha256};
use thistle_program::output::notice;
use tokio::sync::watch;
use ureq::Agent;
use ureq::http::Uri;

use crate::clerk::Clerk;
use crate::failure::Failure;

const SECRET_PREFIX: &str = "whsec_";
const EVENTS_PER_POST: usize = 100;
const TIMEOUT: Duration = Duration::from_secs(10);
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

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
        let config =
            Agent::config_builder().timeout_global(Some(TIMEOUT)).max_redirects(0).proxy(None);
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
        error: watch::Sender<Option<String>>,
    ) -> Result<Infallible, Failure> {
        loop {
            let delivered = clerk.cursors.borrow().delivered;
            clerk.await_event(delivered).await?;
            let page =
                clerk.ask(move |books| books.page(delivered, EVENTS_PER_POST, false)).await?;
            let body = serde_json::to_string(&page).expect("a page has only string keys");
            let mut pause = FIRST_PAUSE;
            loop {
                let (webhook, body) = (self.clone(), body.clone());
                let posted = tokio::task::spawn_blocking(move || webhook.post(&body))
                    .await
                    .map_err(|_| Failure::busy())?;
                let Err(cause) = posted else { break };
                notice!("The webhook failed: {cause}. It is tried again in {pause:?}.");
                error.send_replace(Some(cause.to_string()));
                tokio::time::sleep(pause).await;
                pause = (pause * 2).min(LONGEST_PAUSE);
            }
            error.send_replace(None);
            let advance = clerk.ask(move |books| {
                books.move_cursors(|cursors| cursors.delivered = page.next);
                Ok(())
            });
            advance.await?;
        }
    }

    fn post(&self, body: &str) -> Result<()> {
        // A receiver may skip an id that it has seen, so one id must never name two bodies.
        let id = format!("msg_{}", hex::encode(&Sha256::digest(body)[..16]));
        let timestamp = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs();
        let request = self.agent.post(&self.url).content_type("application/json");
        let response = request
            .header("webhook-signature", self.signature(&id, timestamp, body))
            .header("webhook-id", id)
            .header("webhook-timestamp", timestamp)
            .send(body)?;
        ensure!(
            response.status().is_success(),
            "it answered {}, and redirects are not followed",
            response.status()
        );
        Ok(())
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
    fn only_web_addresses_and_whole_secrets_are_taken() {
        for url in ["", "shop.example/hook", "file:///hook", "http://"] {
            assert!(Webhook::new(url, &new_secret([7; 32])).is_err(), "{url}");
        }
        assert!(Webhook::new("http://127.0.0.1/", "whsec_not base64").is_err());
    }
}
