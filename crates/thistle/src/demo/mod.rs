//! `thistle demo`: a guided tour on real processes, which checks each thing that it claims.

mod double_spend;
mod wallet;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::{Result, ensure};
use serde_json::json;
use thistle_money::Amount;
use thistle_program::files::NETWORK_FILE;
use thistle_program::output::{self, Format};

use crate::cluster::Cluster;
use crate::genesis::{TREASURY_FOLDER, Terms};
use wallet::Wallet;

const NODES: usize = 12;
const SUPPLY: Amount = tokens(1000);

#[derive(clap::Args)]
#[command(
    after_help = "It uses a temporary folder and loopback, and exits 0 only if all was right."
)]
pub struct Args {
    #[command(flatten)]
    format: Format,
}

const fn tokens(count: u64) -> Amount {
    Amount(count * Amount::TOKEN.0)
}

/// Tells the story, and notices an interruption between any two lines of it.
struct Narrator {
    format: Format,
    stop: Arc<AtomicBool>,
}

impl Narrator {
    fn step(&self, title: &str) -> Result<()> {
        self.line(&format!("\n{title}"))
    }

    fn say(&self, text: impl std::fmt::Display) -> Result<()> {
        self.line(&format!("   {text}"))
    }

    fn line(&self, text: &str) -> Result<()> {
        ensure!(!self.stop.load(Ordering::Relaxed), "interrupted");
        if self.format.json { Ok(()) } else { output::line(text) }
    }
}

struct Demo<'a> {
    narrator: &'a Narrator,
    folder: &'a Path,
    cluster: Cluster,
    treasury: Wallet<'a>,
    alice: Wallet<'a>,
    bob: Wallet<'a>,
}

pub fn run(args: &Args) -> Result<()> {
    let started = Instant::now();
    let narrator = Narrator { format: args.format, stop: thistle_daemon::stop_signal()? };
    let folder = tempfile::Builder::new().prefix("thistle-demo-").tempdir()?;
    let mut demo = Demo::start(&narrator, folder.path())?;
    demo.pay()?;
    demo.repeat_a_payment()?;
    demo.spend_twice()?;
    demo.lose_two_nodes()?;
    demo.lose_all_nodes()?;
    demo.audit()?;
    drop(demo);
    folder.close()?;
    let seconds = started.elapsed().as_secs_f64();
    args.format.print(
        &json!({"passed": true, "seconds": seconds}),
        format_args!(
            "\nAll was right, in {seconds:.1} s. The nodes are stopped and their files are deleted.\n\
             For a network to play with, run `thistle devnet --dir net`."
        ),
    )
}

impl<'a> Demo<'a> {
    fn start(narrator: &'a Narrator, folder: &'a Path) -> Result<Self> {
        narrator.step("1. Start a network")?;
        let mut cluster =
            Cluster::found(folder, NODES, &Terms { supply: SUPPLY, ..Terms::DEFAULT })?;
        cluster.boards = Some(folder.join("boards"));
        cluster.start(&narrator.stop)?;
        narrator
            .say(format!("{NODES} node processes are up, each with its own socket and disk."))?;
        narrator
            .say("There is no ledger and no leader. A spend is kept by the 7 nodes closest to")?;
        narrator.say(format!(
            "its key, and is saved when 5 have signed. The treasury has {SUPPLY} tokens."
        ))?;
        Ok(Self {
            narrator,
            folder,
            cluster,
            treasury: Wallet::open(narrator, folder, TREASURY_FOLDER)?,
            alice: Wallet::create(narrator, folder, "alice")?,
            bob: Wallet::create(narrator, folder, "bob")?,
        })
    }

    fn pay(&self) -> Result<()> {
        self.narrator.step("2. Pay")?;
        self.treasury.send(&self.alice, tokens(100), "first")?;
        self.narrator
            .say("Alice is offline, so a sealed note waits in her inbox. The payer has settled")?;
        self.narrator
            .say("the payment, and nothing that it signs later can undo that: it is final.")?;
        self.alice.expect(tokens(100))
    }

    fn repeat_a_payment(&self) -> Result<()> {
        self.narrator.step("3. Send one payment twice, as a script would after a timeout")?;
        self.alice.send(&self.bob, tokens(30), "rent")?;
        self.alice.send(&self.bob, tokens(30), "rent")?;
        self.alice.expect(tokens(70))?;
        self.bob.expect(tokens(30))?;
        self.narrator.say("The same id pays only once.")
    }

    fn spend_twice(&self) -> Result<()> {
        self.narrator.step("4. Spend one coin twice")?;
        self.narrator
            .say("Mallory gets 10 tokens, and signs that coin over to both Alice and Bob.")?;
        let victims = [self.alice.address, self.bob.address];
        double_spend::stage(&self.folder.join(TREASURY_FOLDER), tokens(10), victims)?;
        self.narrator
            .say("The nodes have both signatures. That is a proof, and the key is burnt.")?;
        self.alice.expect(tokens(70))?;
        self.bob.expect(tokens(30))?;
        self.narrator.say("Both got a note, but neither was ever told that the money had come.")
    }

    fn lose_two_nodes(&mut self) -> Result<()> {
        self.narrator.step("5. Kill two nodes")?;
        (0..2).for_each(|index| self.cluster.kill(index));
        self.bob.send(&self.alice, tokens(5), "lunch")?;
        self.alice.expect(tokens(75))?;
        self.narrator.say("Any 5 of a group's 7 are enough.")
    }

    fn lose_all_nodes(&mut self) -> Result<()> {
        self.narrator.step("6. Kill every node at once, and restart them")?;
        (0..NODES).for_each(|index| self.cluster.kill(index));
        self.cluster.start(&self.narrator.stop)?;
        self.alice.send(&self.bob, tokens(75), "everything")?;
        self.bob.expect(tokens(100))?;
        self.narrator.say("Nothing was lost: a node signs only for what is on its disk.")
    }

    fn audit(&self) -> Result<()> {
        self.narrator.step("7. Audit the currency")?;
        self.treasury.expect(tokens(890))?;
        let (network, cache) = (self.folder.join(NETWORK_FILE), self.folder.join("audit"));
        let audit = thistle_audit::audit_network(&network, &cache)?;
        audit.to_string().lines().try_for_each(|line| self.narrator.say(line))?;
        ensure!(audit.is_sound(), "the audit found a fault");
        ensure!(
            audit.unspent.checked_add(audit.destroyed) == Some(SUPPLY),
            "the audit does not add up to the supply"
        );
        Ok(())
    }
}
