//! `thistle node run`.

use std::path::Path;

use anyhow::Result;
use thistle_daemon::{DaemonError, NodeDirectory};
use thistle_program::output::Format;
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::prelude::*;

use crate::cluster::PLAY_MONEY;

#[derive(clap::Args)]
pub struct Logs {
    /// The least important events to log: error, warn, info, debug or trace
    #[arg(long, value_name = "LEVEL", env = "THISTLE_LOG", default_value = "info")]
    pub log: tracing::Level,
}

impl Logs {
    pub fn start(&self, format: Format, to: impl for<'a> MakeWriter<'a> + Send + Sync + 'static) {
        // A log on a full disk must not take the node down with it.
        let logs = tracing_subscriber::fmt().log_internal_errors(false).with_writer(to);
        let logs = logs.with_max_level(self.log).with_target(false);
        // QUIC would log whatever strangers send it.
        let own = filter_fn(|event| !event.target().starts_with("quinn_proto"));
        if format.json {
            logs.json().flatten_event(true).finish().with(own).init();
        } else {
            logs.finish().with(own).init();
        }
    }
}

pub fn run(directory: &Path, logs: &Logs, format: Format) -> Result<()> {
    logs.start(format, std::io::stderr);
    thistle_daemon::outlive_hangups()?;
    match NodeDirectory::open(directory) {
        // Not a failure, or a service manager would keep starting it.
        Err(retired @ DaemonError::Retired(_)) => {
            tracing::info!("{retired}");
            if let Err(error) = NodeDirectory::delete_retired_key(directory) {
                tracing::error!("{error}");
            }
        }
        Err(left @ DaemonError::Left(_)) => tracing::info!("{left}"),
        node => {
            let node = node?;
            if std::env::var_os(PLAY_MONEY).is_none() {
                node.check_disk()?;
            }
            let tenant = node.clone();
            std::thread::Builder::new().spawn(move || {
                if let Err(error) = super::seats::report_start(&tenant) {
                    tracing::warn!(%error, "cannot record that this seat's node has started");
                }
            })?;
            thistle_daemon::run(&node, ())?;
        }
    }
    Ok(())
}
