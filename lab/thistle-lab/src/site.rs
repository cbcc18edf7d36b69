//! The `site` command: this machine's part in a run that another machine leads.

use std::{
    net::{SocketAddr, TcpListener},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use thistle_fleet::{Duty, Link, NodeSite};

/// Options of `site`.
#[derive(clap::Args)]
#[command(after_help = "THISTLE_LAB_TOKEN must hold the same secret here and for the run.")]
pub struct Args {
    /// This machine's address and a TCP port. Its nodes take the UDP ports after that one.
    #[arg(long)]
    listen: SocketAddr,
    /// The most nodes that a run may make here.
    #[arg(long, default_value_t = 500)]
    max_nodes: u16,
    /// Where the nodes keep their disks, wallets their history, and the audit its cache. [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

/// The secret that a run and its sites share. It is no option, since command lines are public.
pub fn token() -> String {
    std::env::var("THISTLE_LAB_TOKEN").unwrap_or_default()
}

/// Serves one run. The run judges the promises, so a site has no violations of its own.
pub fn run(args: &Args) -> Result<Value> {
    ensure!(
        !args.listen.ip().is_unspecified(),
        "listen on the address by which the other machines reach this one"
    );
    let listener = TcpListener::bind(args.listen)
        .with_context(|| format!("cannot listen on {}", args.listen))?;
    let (here, directory) =
        (listener.local_addr()?, args.dir.clone().unwrap_or_else(std::env::temp_dir));
    eprintln!("listening on {here}");
    let mut nodes: Option<NodeSite> = None;
    loop {
        let (link, duty) = Link::accept(&listener, &token())?;
        // A new run takes the place of one that died without a word.
        nodes.take_if(|site| !matches!(duty, Duty::Nodes { run, .. } if run == site.run()));
        let Duty::Nodes { run, sites } = duty else {
            return crate::wallets::serve(link, &directory).map(|()| json!({ "violations": 0 }));
        };
        let site = match nodes.take() {
            Some(site) => site,
            None => NodeSite::open(here, run, sites, args.max_nodes.into(), &directory)?,
        };
        match nodes.insert(site).serve(link) {
            Ok(usage) => {
                return Ok(
                    json!({ "violations": 0, "node_cpu_s": usage.cpu.as_secs_f64(), "node_rss_mib_max": usage.rss_mib_max }),
                );
            }
            Err(error) => eprintln!("waiting for the run to call again: {error:#}"),
        }
    }
}
