//! The `--timeout` option.

use std::time::{Duration, Instant};

use thistle_embed::local::Directory;

const PAYMENT_PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Patience {
    /// Stop waiting this long after the command began [default: 60 for a payment; a sync ends by itself]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u32>,
    #[arg(skip = Instant::now())]
    began: Instant,
}

impl Patience {
    /// A payment never gives up by itself.
    pub fn for_payment(&self) -> Duration {
        self.for_sync().unwrap_or(PAYMENT_PATIENCE)
    }

    /// A sync gives up on silent nodes by itself, and a long history may rightly take any time.
    pub fn for_sync(&self) -> Option<Duration> {
        self.deadline().map(|deadline| deadline.saturating_duration_since(Instant::now()))
    }

    /// Applies the limit to the waits for the folder and for the log.
    pub fn bound(&self, directory: Directory) -> Directory {
        directory.until(self.deadline())
    }

    fn deadline(&self) -> Option<Instant> {
        self.timeout.map(|seconds| self.began + Duration::from_secs(seconds.into()))
    }
}
