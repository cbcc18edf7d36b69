//! Reading the clocks: the machine's uptime and date, and the nodes' date.

use std::convert::Infallible;
use std::fs;
use std::sync::LazyLock;
use std::time::Duration;

use sha2::{Digest, Sha256};
use thistle_client::Client;
use thistle_embed::local::unix_ms;
use tokio::sync::watch;

use super::clock::Reading;

/// The network may switch its level, and a paused virtual machine loses uptime.
const ASKING_GAP: Duration = Duration::from_secs(300);
const RETRY_GAP: Duration = Duration::from_secs(1);

/// A container's uptime may be shifted from its machine's. Where the system names no boot, each process
/// counts as one.
static BOOT: LazyLock<[u8; 32]> = LazyLock::new(|| {
    let id = fs::read("/proc/sys/kernel/random/boot_id");
    let id = id.unwrap_or_else(|_| fastrand::u128(..).to_le_bytes().into());
    let shift = fs::read("/proc/self/timens_offsets").unwrap_or_default();
    Sha256::digest([id, shift].concat()).into()
});

#[derive(Clone, Copy, Default)]
enum NodesDate {
    #[default]
    Unasked,
    /// They do not answer, or are at level 1.
    Untold,
    Told {
        date: Duration,
        uptime: Duration,
    },
}

#[derive(Clone, Default)]
pub struct Calendar(watch::Sender<NodesDate>);

/// It goes on while the machine sleeps.
fn uptime() -> Duration {
    thistle_runtime::uptime_at_start() + (thistle_runtime::now() - Default::default())
}

impl Calendar {
    pub fn read(&self) -> Reading {
        let (told, now) = (*self.0.borrow(), uptime());
        let nodes_date_s = match told {
            NodesDate::Unasked | NodesDate::Untold => None,
            NodesDate::Told { date, uptime } => Some(date.saturating_add(now - uptime).as_secs()),
        };
        let machines_date_s = unix_ms() / 1000;
        Reading { boot: *BOOT, uptime_s: now.as_secs(), machines_date_s, nodes_date_s }
    }

    /// Returns once the nodes have answered, or have failed to.
    pub async fn first_asking(&self) {
        let _ = self.0.subscribe().wait_for(|it| !matches!(it, NodesDate::Unasked)).await;
    }

    pub async fn follow(&self, client: &Client) -> Infallible {
        loop {
            let (answer, before) = (client.date().await, *self.0.borrow());
            self.0.send_replace(match (&answer, before) {
                (Ok(Some(date)), _) => NodesDate::Told { date: *date, uptime: uptime() },
                (_, NodesDate::Unasked) => NodesDate::Untold,
                _ => before,
            });
            client.sleep(if answer.is_ok() { ASKING_GAP } else { RETRY_GAP }).await;
        }
    }
}
