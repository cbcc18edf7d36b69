//! `thistle genesis`: a new network, whose whole supply starts in one wallet, or with [`Grants`].

use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use thistle_daemon::{Founders, Founding};
use thistle_money::{Amount, WalletKeys};
use thistle_overlay::{Peer, Quorum};
use thistle_program::files::{GENESIS_FILE, NETWORK_FILE};
use thistle_program::output::{Format, notice};
use thistle_wallet::Seed;
use thistle_wallet_cli::{Passphrase, choose_passphrase, how_to_see_words};

use crate::grants::{Grants, NOTES_FILE};
use crate::outlook::{self, Plan};

pub const TREASURY_FOLDER: &str = "treasury";

const EXAMPLES: &str = "\
Example:
  thistle node init --dir node --listen 192.0.2.1:7400 > one.toml    (each founder)
  cat one.toml two.toml ... > all.toml
  thistle genesis --founders all.toml --supply 21000000 --ticket-price 0.02 --dir launch
  thistle node found --dir node --network launch/network.toml        (each founder)

It shows what the ticket price means, then asks for the treasury's passphrase,
unless THISTLE_PASSPHRASE gives it. With --pay it makes no treasury, and no seed.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// What `thistle node init` printed for each founder, in one file; the first are the seeds
    #[arg(long, value_name = "FILE")]
    founders: PathBuf,
    /// Where to write the network's files and the treasury wallet
    #[arg(long)]
    dir: PathBuf,
    /// Pay the whole supply to this CSV file's `address` and `amount` columns; see `wallet genesis-address`
    #[arg(long, value_name = "FILE")]
    pay: Option<PathBuf>,
    /// What comes before the decimals, where that file leaves it open: 1,234.5 or 1.234,5
    #[arg(long, value_name = "MARK", value_parser = thistle_wallet_cli::decimal_mark(), requires = "pay")]
    decimal: Option<thistle_embed::DecimalMark>,
    #[command(flatten)]
    terms: Terms,
    #[command(flatten)]
    plan: Plan,
    #[command(flatten)]
    format: Format,
}

/// What genesis fixes for good.
#[derive(clap::Args)]
pub struct Terms {
    /// All the money that there will ever be, in tokens
    #[arg(long, value_name = "TOKENS", value_parser = positive, default_value_t = Terms::DEFAULT.supply)]
    pub supply: Amount,
    /// What is destroyed for each new seat, in tokens
    #[arg(long, value_name = "TOKENS", value_parser = positive, default_value_t = Terms::DEFAULT.ticket_price)]
    pub ticket_price: Amount,
    /// How many members of a group may fail or lie; groups have 3f+1
    #[arg(short, long, value_name = "F", default_value_t = Terms::DEFAULT.faults)]
    pub faults: u8,
}

impl Terms {
    pub const DEFAULT: Self = Self {
        supply: Amount(1_000_000_000 * Amount::TOKEN.0),
        ticket_price: Amount(1_000 * Amount::TOKEN.0),
        faults: 2,
    };

    /// The size of groups, if a network could work on these terms.
    pub fn check(&self) -> Result<Quorum> {
        let Self { supply, ticket_price, .. } = self;
        ensure!(
            ticket_price <= supply,
            "a ticket would cost {ticket_price} tokens, more than the supply of {supply}, so no \
             node could ever join; give a lower --ticket-price"
        );
        Ok(Quorum::new(self.faults)?)
    }
}

fn positive(text: &str) -> Result<Amount> {
    let amount: Amount = text.parse()?;
    ensure!(amount > Amount::ZERO, "it must be more than 0");
    Ok(amount)
}

pub fn run(args: &Args) -> Result<()> {
    check_vacant(&args.dir)?;
    let (founders, terms) = (Founders::read(&args.founders)?, &args.terms);
    if let Some(file) = &args.pay {
        return run_with(&Grants::read(file, args.decimal, terms.supply)?, &founders, args);
    }
    let mut outlooks = Vec::new();
    // The founders see the figures while they can still stop with nothing written.
    let (founding, seed) = create(&args.dir, &founders, terms, || {
        outlooks = args.plan.outlooks(terms, founders.len())?;
        notice!("{}", outlook::describe(terms, &args.plan, &outlooks));
        choose_passphrase()
    })?;
    let (id, words) = (founding.network.id(), thistle_wallet_cli::seed_words(&seed));
    let (network, treasury) = (args.dir.join(NETWORK_FILE), args.dir.join(TREASURY_FOLDER));
    args.format.print_after(
        &format!("the network was made. {}", how_to_see_words(&treasury)),
        &json!({"network_id": id, "network": network, "treasury": treasury, "seed_words": words,
            "ticket_price": terms.ticket_price, "outlook": outlooks}),
        format_args!(
            "Made network {id}.\n\
             A ticket costs {} tokens, for good.\n\
             Publish network.toml, founders.toml and genesis.bin from {}.\n\
             Keep the wallet {} private: it holds all {} tokens.\n\
             Write down its seed words:\n\n{words}\n\n\
             Each founder now runs `thistle node found`, then `thistle node run`.",
            terms.ticket_price,
            args.dir.display(),
            treasury.display(),
            terms.supply,
        ),
    )
}

fn run_with(grants: &Grants, founders: &[Peer], args: &Args) -> Result<()> {
    let Args { dir, terms, plan, .. } = args;
    terms.check()?;
    let outlooks = plan.outlooks(terms, founders.len())?;
    notice!("{}", outlook::describe(terms, plan, &outlooks));
    let id = grants.found(dir, founders, terms)?.network.id();
    args.format.print_after(
        "the network was made",
        &json!({"network_id": id, "network": dir.join(NETWORK_FILE), "notes": dir.join(NOTES_FILE),
            "grants": grants.count(), "ticket_price": terms.ticket_price, "outlook": outlooks}),
        format_args!(
            "Made network {id}.\n\
             A ticket costs {} tokens, for good.\n\
             Publish network.toml, founders.toml, genesis.bin and {NOTES_FILE} from {}.\n\
             Only {NOTES_FILE} leads the holders to their {} tokens, until each has run \
             `thistle wallet import --file` on it.\n\n\
             Each founder now runs `thistle node found`, then `thistle node run`.",
            terms.ticket_price,
            dir.display(),
            terms.supply,
        ),
    )
}

/// Refuses a folder in which [`create`] would overwrite a network or its money.
pub fn check_vacant(folder: &Path) -> Result<()> {
    for path in [NETWORK_FILE, TREASURY_FOLDER].map(|name| folder.join(name)) {
        ensure!(!path.try_exists()?, "{} exists already; choose another directory", path.display());
    }
    Ok(())
}

/// Writes a new network's files and its treasury into `folder`.
pub fn create(
    folder: &Path,
    founders: &[Peer],
    terms: &Terms,
    passphrase: impl FnOnce() -> Result<Passphrase>,
) -> Result<(Founding, Seed)> {
    let seed = thistle_wallet_cli::new_seed();
    let keys = WalletKeys::from_seed(&seed.0);
    let delivery = thistle_wallet::treasury_delivery(keys.view(), terms.supply)?;
    let outputs = vec![delivery.input().output()];
    let founding = Founding::new(terms.check()?, terms.ticket_price, founders, outputs)?;
    let (_, origin) = founding.tree.output(0).context("genesis has no output")?;
    let note = delivery.note(origin, "genesis")?;
    let passphrase = passphrase()?;
    // The treasury comes first: a network file would be taken for a network, and launched without money.
    // The draft has a folder to itself, since a wallet links any output list that it finds beside it.
    let (wallet, drafts) = (folder.join(TREASURY_FOLDER), tempfile::tempdir()?);
    let draft = drafts.path().join(NETWORK_FILE);
    std::fs::write(&draft, founding.network.to_toml())?;
    thistle_wallet_cli::create_funded(&wallet, &draft, &seed, &[note], passphrase)?;
    // Only `verify` wants it, and that can be told where it is.
    let _ = symlink(folder.canonicalize()?.join(GENESIS_FILE), wallet.join(GENESIS_FILE));
    founding.write(folder)?;
    Ok((founding, seed))
}
