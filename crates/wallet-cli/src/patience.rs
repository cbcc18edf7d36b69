//! The `--timeout` option.

use std::time::Duration;

const PAYMENT_PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Patience {
    /// Stop waiting for the network after this long [default: 60 for a payment, none for a sync]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u32>,
}

impl Patience {
    /// A payment never gives up by itself.
    pub fn for_payment(&self) -> Duration {
        self.for_sync().unwrap_or(PAYMENT_PATIENCE)
    }

    /// A sync gives up on silent nodes by itself, and a long history may rightly take any time.
    pub fn for_sync(&self) -> Option<Duration> {
        self.timeout.map(|seconds| Duration::from_secs(seconds.into()))
    }
}
