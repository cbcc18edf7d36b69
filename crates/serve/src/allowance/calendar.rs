//! The nodes' date. Limits go by it as well as by the machine's, on which a wrong date and a day's rest look alike.

use std::convert::Infallible;
use std::time::Duration;

use thistle_client::Client;
use thistle_embed::local::unix_ms;
use tokio::sync::watch;

use super::age::Minute;

/// The network may switch its level, and a paused virtual machine loses running time.
const ASKING_GAP: Duration = Duration::from_secs(300);
const RETRY_GAP: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
enum Source {
    #[default]
    Unasked,
    Unanswered,
    /// Their date, as of that running time.
    Nodes {
        date: Duration,
        at: Duration,
    },
    /// The network is at level 1. To count no time between runs would cut the limit of a till that
    /// is off at night, for as long as that lasts.
    Machine,
}

#[derive(Clone, Default)]
pub struct Calendar(watch::Sender<Source>);

/// It goes on while the machine sleeps.
pub fn running_time() -> Duration {
    thistle_runtime::now() - Default::default()
}

pub fn machines_date() -> Minute {
    unix_ms() / 60_000
}

impl Calendar {
    /// Once it is known, it stays so.
    pub fn date(&self) -> Option<Minute> {
        match *self.0.borrow() {
            Source::Unasked | Source::Unanswered => None,
            Source::Nodes { date, at } => {
                Some(date.saturating_add(running_time() - at).as_secs() / 60)
            }
            Source::Machine => Some(machines_date()),
        }
    }

    /// Returns once the nodes have answered, or have failed to.
    pub async fn first_asking(&self) {
        let _ = self.0.subscribe().wait_for(|it| !matches!(it, Source::Unasked)).await;
    }

    pub async fn follow(&self, client: &Client) -> Infallible {
        loop {
            let (answer, before) = (client.date().await, *self.0.borrow());
            self.0.send_replace(match (&answer, before) {
                (Ok(Some(date)), _) => Source::Nodes { date: *date, at: running_time() },
                (Ok(None), Source::Unasked | Source::Unanswered) => Source::Machine,
                (Err(_), Source::Unasked) => Source::Unanswered,
                _ => before,
            });
            client.sleep(if answer.is_ok() { ASKING_GAP } else { RETRY_GAP }).await;
        }
    }
}
