//! `thistle audit`, and the files and progress line that it shares with `thistle wallet verify`.

use std::{
    cell::Cell,
    io::{self, IsTerminal, Write},
    net::SocketAddr,
    path::{Path, PathBuf},
    rc::Rc,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use thistle_client::Client;
use thistle_crypto::Hash;
use thistle_money::{GenesisTree, Input};
use thistle_program::destination::Destination;
use thistle_program::files::{GENESIS_FILE, Readers, nobody_answers, read_network};
use thistle_program::output::{Format, notice};
use thistle_runtime::Driver;
use thistle_store::DiskStore;

use crate::{Audit, AuditVerdict, Error, Progress, Verification, Walker};

/// Room for the most outputs that a genesis can have.
const MAX_GENESIS_MIB: u64 = 256;

/// Check every spend back to genesis, and add up the money
#[derive(clap::Args)]
#[command(after_help = "Examples:
  thistle audit --network net/network.toml
  thistle audit --network net/network.toml --follow --metrics 127.0.0.1:9401
  thistle audit --network net/network.toml --picture payment.svg --around TRANSACTION_ID

It is safe to interrupt, and to run while payments go on. It exits 0 only if the currency is sound.")]
pub struct Args {
    /// The network file
    #[arg(long, value_name = "FILE")]
    pub(crate) network: PathBuf,
    /// The list of genesis outputs [default: genesis.bin beside the network file]
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// Where to keep what has been checked [default: audit-cache beside the network file]
    #[arg(long, value_name = "DIR")]
    cache: Option<PathBuf>,
    /// Also draw the transactions around one payment, as SVG
    #[arg(long, value_name = "FILE", requires = "around")]
    picture: Option<PathBuf>,
    /// The payment to draw: its transaction id, or a key that it pays
    #[arg(long, value_name = "HEX", requires = "picture")]
    around: Option<Hash>,
    /// Go on auditing what is new, until stopped
    #[arg(long, conflicts_with = "picture")]
    pub follow: bool,
    /// Serve the verdict to Prometheus at this TCP address
    #[arg(long, value_name = "IP:PORT", requires = "follow")]
    pub metrics: Option<SocketAddr>,
    #[command(flatten)]
    pub(crate) format: Format,
}

impl Args {
    pub(crate) fn cache(&self) -> PathBuf {
        self.cache.clone().unwrap_or_else(|| self.network.with_file_name("audit-cache"))
    }

    pub(crate) fn genesis(&self) -> PathBuf {
        self.genesis.clone().unwrap_or_else(|| self.network.with_file_name(GENESIS_FILE))
    }
}

/// Runs `thistle audit`. It fails if the currency is not sound.
pub fn run(args: Args) -> anyhow::Result<()> {
    let (cache, genesis) = (args.cache(), args.genesis());
    let inputs = [(&*args.network, "network file"), (&*genesis, "list of genesis outputs")];
    let cannot_write = |file: &Path| format!("cannot write {}", file.display());
    let check = |file| Destination::check(file, &inputs).with_context(|| cannot_write(file));
    let picture = args.picture.as_deref().map(check).transpose()?;
    let (audit, walker) = audit_with(&args.network, &genesis, &cache)?;
    args.format.print(&audit, &audit)?;
    if let Some((picture, around)) = picture.zip(args.around) {
        let drawn = walker.picture(around)?;
        picture.write(drawn.as_bytes(), Readers::Anyone).context("cannot write the picture")?;
    }
    ensure!(audit.verdict != AuditVerdict::Faulty, "the audit found faults");
    ensure!(
        audit.is_sound(),
        "some cells are unverified; run this again later, and it will resume"
    );
    Ok(())
}

/// Audits the network of `network_file`, whose `genesis.bin` lies beside it.
pub fn audit_network(network_file: &Path, cache_dir: &Path) -> anyhow::Result<Audit> {
    Ok(audit_with(network_file, &network_file.with_file_name(GENESIS_FILE), cache_dir)?.0)
}

fn audit_with(
    network_file: &Path,
    genesis_file: &Path,
    cache_dir: &Path,
) -> anyhow::Result<(Audit, Walker)> {
    let (mut driver, mut host) = Driver::host(&read_network(network_file)?)?;
    let (walker, _line) = open(&host.client(), cache_dir, genesis_file)?;
    let audit = driver.block_on(&mut host, walker.audit())?;
    if host.client().lost_since().is_some() {
        notice!("{}{}", nobody_answers(network_file), host.client().gateway_failures());
    }
    Ok((audit?, walker))
}

/// Checks every ancestor of `coins`, with progress on standard error.
pub async fn verify_to_genesis(
    client: &Client,
    cache_dir: &Path,
    genesis_file: &Path,
    coins: &[Input],
    payers: Vec<thistle_money::Lock>,
) -> anyhow::Result<Verification> {
    let (walker, _line) = open(client, cache_dir, genesis_file)?;
    Ok(walker.with_payers(payers).verify(coins).await?)
}

fn open(
    client: &Client,
    cache_dir: &Path,
    genesis_file: &Path,
) -> anyhow::Result<(Walker, Rc<ProgressLine>)> {
    let (walker, line) = (walker(client, cache_dir, genesis_file)?, Rc::new(ProgressLine::new()));
    let shown = Rc::downgrade(&line);
    let show = move |progress| shown.upgrade().iter().for_each(|line| line.show(progress));
    Ok((walker.with_progress(show), line))
}

pub(crate) fn walker(
    client: &Client,
    cache_dir: &Path,
    genesis_file: &Path,
) -> anyhow::Result<Walker> {
    let unusable = || {
        format!(
            "cannot use {}; name the network's {GENESIS_FILE} with --genesis",
            genesis_file.display()
        )
    };
    let genesis = GenesisTree::from_bytes(
        &thistle_program::files::read(genesis_file, MAX_GENESIS_MIB).with_context(unusable)?,
        client.network().genesis(),
    )
    .with_context(unusable)?;
    DiskStore::open_large(cache_dir)
        .map_err(Error::from)
        .and_then(|store| Walker::new(client.clone(), Box::new(store), genesis))
        .with_context(|| format!("cannot open {}", cache_dir.display()))
}

/// Rewrites one line on a terminal, and wipes it when dropped. In a log it adds a line now and then.
pub(crate) struct ProgressLine {
    is_terminal: bool,
    shown_at: Cell<Instant>,
}

impl ProgressLine {
    const WIPE: &str = "\r\x1b[K";

    pub fn new() -> Self {
        ProgressLine {
            is_terminal: io::stderr().is_terminal(),
            shown_at: Cell::new(Instant::now()),
        }
    }

    pub fn show(&self, Progress { spends_read, transactions_checked, .. }: Progress) {
        let (pause_ms, before, after) =
            if self.is_terminal { (100, Self::WIPE, "") } else { (5000, "", "\n") };
        if self.shown_at.get().elapsed() >= Duration::from_millis(pause_ms) {
            self.shown_at.set(Instant::now());
            // Nobody reading the progress is no reason to stop.
            let _ = write!(
                io::stderr(),
                "{before}{spends_read} spends read, {transactions_checked} transactions traced to genesis{after}"
            );
        }
    }
}

impl Drop for ProgressLine {
    fn drop(&mut self) {
        if self.is_terminal {
            let _ = write!(io::stderr(), "{}", Self::WIPE);
        }
    }
}
