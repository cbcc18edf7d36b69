//! The signer's commands. None opens a socket.

use std::fmt::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use thistle_crypto::Hash;
use thistle_embed::local::{
    Directory, Secret, new_seed, note_files_in, read_plan_file, seed_words, signed_files_in,
};
use thistle_embed::{PlanFile, PlanName, Review, Signed, Signer};
use thistle_money::NetworkId;
use thistle_money::text::harmless;
use thistle_program::destination::{Destination, is_printed_to};
use thistle_program::files::Readers;
use thistle_program::output::{Format, notice};
use thistle_sheets::inert;

use crate::passphrase::{ask_passphrase, choose_passphrase};
use crate::receive::read_notes;
use crate::setup::read_secret;
use crate::untold::Untold;
use crate::upgrade::confirm;

/// Stands for a network that is not made yet, in the addresses that its genesis pays.
pub const UNBORN_NETWORK: NetworkId = NetworkId(Hash([0; 32]));

const FORGETTING: &str = "Whoever has its signed file can still pay it, or burn its coins once they \
    have signed again. So delete that file. Unless `submit` has called it void, first `cancel` its id \
    at the desk";

#[derive(clap::Args)]
pub struct Args {
    /// The file that the desk wrote, or the name of a plan in the `journal`
    plan: PathBuf,
    /// Where to write the signed plan
    #[arg(long, value_name = "SIGNED", required_unless_present_any = ["dry_run", "forget"])]
    out: Option<PathBuf>,
    /// Do not ask
    #[arg(long)]
    yes: bool,
    /// Show the plan, and sign nothing
    #[arg(long)]
    dry_run: bool,
    /// Refuse the plan unless its rows have this digest, which `payout FILE --digest` prints
    #[arg(long, value_name = "DIGEST")]
    digest: Option<Hash>,
    /// First write every row to this CSV file
    #[arg(long, value_name = "FILE")]
    rows: Option<PathBuf>,
    /// Free the coins, id and rows of a signed plan that is void or unwanted
    #[arg(long, conflicts_with_all = ["out", "dry_run", "digest", "rows"])]
    forget: bool,
}

#[derive(clap::Args)]
pub struct JournalArgs {
    /// First take in these signed plans, or the folders that hold them and their `notes`, such as a desk's `journal`
    #[arg(long, value_name = "PATH", num_args = 1..)]
    restore: Vec<PathBuf>,
}

#[derive(clap::Args)]
pub struct GenesisAddressArgs {
    /// Make new seed words, and read none
    #[arg(long)]
    new: bool,
}

/// Where a plan or its rows may go. That is nowhere in the wallet's folder, where its keys and journal are.
pub(crate) fn destination(
    path: &Path,
    inputs: &[(&Path, &str)],
    directory: &Directory,
) -> Result<Destination> {
    let check = || {
        let (folder, path) = (directory.path().canonicalize()?, std::path::absolute(path)?);
        let places = [Some(&*path), path.parent()].into_iter().flatten();
        let is_ours = places.flat_map(Path::canonicalize).any(|it| it.starts_with(&folder));
        ensure!(!is_ours, "it is in the wallet's own folder");
        let destination = Destination::check(&path, inputs)?;
        ensure!(
            !is_printed_to(&path),
            "the command's report goes there too; name a file, or /dev/fd/3"
        );
        Ok(destination)
    };
    check().with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) fn read_signed(path: &Path) -> Result<Signed> {
    let signed = read_plan_file(path).and_then(|it| Ok(Signed::from_bytes(&it)?));
    signed.with_context(|| format!("cannot use {}", path.display()))
}

enum Given {
    File(PlanFile),
    Name(PlanName),
}

fn given(path: &Path) -> Result<Given> {
    if let Some(name) = path.to_str().and_then(|it| it.parse().ok()).filter(|_| !path.exists()) {
        return Ok(Given::Name(name));
    }
    let file = read_plan_file(path).and_then(|it| Ok(PlanFile::from_bytes(&it)?));
    file.map(Given::File).with_context(|| format!("cannot use {}", path.display()))
}

pub fn run(directory: &Directory, args: &Args, format: Format) -> Result<()> {
    directory.network()?;
    if args.forget {
        return forget(directory, args, format);
    }
    let plan = [(&*args.plan, "plan")];
    let to = |path: &Option<PathBuf>| {
        path.as_deref().map(|it| destination(it, &plan, directory)).transpose()
    };
    let prepare = || anyhow::Ok((given(&args.plan)?, to(&args.out)?, to(&args.rows)?));
    let (given, out, rows) = prepare().context("nothing was signed")?;
    let mut signer = Signer::open_in(directory, ask_passphrase)?;
    let plan = match given {
        Given::File(file) => file.into_plan(),
        Given::Name(name) => signer.signed(name)?.plan().clone(),
    };
    let untold = unsigned_sends(directory, &signer)?;
    let proposal = signer.propose(plan).context("nothing was signed")?;
    let review = proposal.review();
    refuse_untold_twin(untold, &review).context("nothing was signed")?;
    if let Some(rows) = rows {
        write_rows(&review, &rows)
            .context("nothing was signed, since the rows cannot be written")?;
    }
    let digest = review.summary.digest;
    ensure!(
        args.digest.is_none_or(|it| it == digest),
        "nothing was signed: the plan's rows have the digest {digest}, so they are not those that you \
         mean. `--dry-run --rows FILE` lists them"
    );
    let (Some((out, path)), false) = (out.zip(args.out.as_deref()), args.dry_run) else {
        return format
            .print(&review, format_args!("{review}\n\nThis was a dry run: nothing was signed."));
    };
    if !args.yes {
        notice!("{review}\n");
        confirm("Check all this first: whoever gets the signed file can have it paid")?;
    }
    let signed = proposal.sign().context("no signature was given out")?;
    out.write(&signed.to_bytes(), Readers::Owner).with_context(|| {
        format!("the plan is signed, but {} cannot be written; sign it again", path.display())
    })?;
    let shown = if args.yes { format!("{review}\n\n") } else { String::new() };
    let text = format_args!("{shown}Signed. Take {} to the desk, and `submit` it.", path.display());
    format.print_after("the plan is signed", &review, text)
}

/// The sends that were begun in this folder, but for those whose ids a signed plan has taken over.
fn unsigned_sends(directory: &Directory, signer: &Signer) -> Result<Vec<Untold>> {
    let mut untold = Untold::in_folder(directory.path())?;
    if !untold.is_empty() {
        let signed = signer.journal()?;
        untold.retain(|send| signed.iter().all(|plan| plan.summary.id != send.id));
    }
    Ok(untold)
}

/// Such a send goes on once this folder is online, and would pay beside the plan.
fn refuse_untold_twin(untold: Vec<Untold>, review: &Review) -> Result<()> {
    for Untold { id, address, amount, .. } in untold {
        let is_twin = review.payments.iter().any(|it| (it.address, it.amount) == (address, amount));
        ensure!(
            !is_twin || review.repeated || id == review.summary.id,
            "a `send` of {amount} tokens to {address} was begun in this folder, and may be paid too. \
             Plan that payment with --id {id:?}, so that it pays once. Or take this folder online, and \
             repeat that `send` or `cancel` its id"
        );
    }
    Ok(())
}

fn write_rows(review: &Review, to: &Destination) -> Result<()> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(["address", "amount", "memo", "new"])?;
    for row in &review.payments {
        // This file too is read at a terminal.
        let memo = inert(&harmless(&row.memo).replace('\n', "\\n").replace('\t', "\\t"));
        writer.write_record([
            row.address.to_string(),
            row.amount.to_string(),
            memo,
            row.is_new.to_string(),
        ])?;
    }
    to.write(&writer.into_inner()?, Readers::Owner)
}

fn forget(directory: &Directory, args: &Args, format: Format) -> Result<()> {
    let (given, mut signer) = (given(&args.plan)?, Signer::open_in(directory, ask_passphrase)?);
    let name = match given {
        Given::File(file) => signer.name_of(file.into_plan())?,
        Given::Name(name) => name,
    };
    let summary = signer.signed(name).context("nothing was forgotten")?.plan().summary();
    if !args.yes {
        confirm(&format!("The plan {name} is {summary}. {FORGETTING}"))?;
    }
    signer.forget(name)?;
    let text = format_args!("Forgot the plan {name}: {summary}.");
    format.print_after("the plan is forgotten", &json!({ "forgotten": name }), text)
}

pub fn journal(directory: &Directory, args: &JournalArgs, format: Format) -> Result<()> {
    let mut signer = Signer::open_in(directory, ask_passphrase)?;
    let mut note_files = Vec::new();
    for given in &args.restore {
        let list = || match given.is_dir() {
            true => anyhow::Ok((signed_files_in(given)?, note_files_in(given)?)),
            false => Ok((vec![given.clone()], Vec::new())),
        };
        let (plans, notes) = list().with_context(|| format!("cannot read {}", given.display()))?;
        let has_any = !plans.is_empty() || !notes.is_empty();
        ensure!(has_any, "{} has no file that ends in .signed", given.display());
        for path in plans {
            signer
                .remember(&read_signed(&path)?)
                .with_context(|| format!("cannot use {}", path.display()))?;
        }
        note_files.extend(notes);
    }
    let mut failure = None;
    for path in note_files {
        let mut notes = Vec::new();
        let read = read_notes(&path, |note| {
            notes.push(note);
            Ok(())
        });
        signer.remember_notes(&notes)?;
        let what = format!("all else is restored, but not all of {}", path.display());
        failure = failure.or(read.unwrap_or_else(Some).map(|it| it.context(what)));
    }
    failure.map_or(Ok(()), Err)?;
    let (plans, mut text) = (signer.journal()?, String::new());
    for entry in &plans {
        writeln!(text, "{}  {}", entry.plan, entry.summary)?;
    }
    format.print(&json!({ "plans": plans }), format_args!("{text}Signed plans: {}", plans.len()))
}

pub fn restore(directory: &Directory, network: &Path, format: Format) -> Result<()> {
    let secret = || Secret::from_words(&read_secret("Seed words: ")?);
    let address = Signer::make(directory, network, secret, choose_passphrase)?.address();
    let text = "If it has signed before, give it those plans with `journal --restore`.";
    format.print_after(
        "the wallet was made",
        &json!({ "address": address }),
        format_args!("Made the wallet with this address:\n\n{address}\n\n{text}"),
    )
}

pub fn genesis_address(args: &GenesisAddressArgs, format: Format) -> Result<()> {
    let words =
        if args.new { seed_words(&new_seed()).into() } else { read_secret("Seed words: ")? };
    let address = Secret::from_words(&words)?.view()?.address(UNBORN_NETWORK);
    if !args.new {
        return format.print(&json!({ "address": address }), address);
    }
    format.print(
        &json!({ "address": address, "seed_words": *words }),
        format_args!(
            "Write down these seed words. Nothing else keeps them:\n\n{}\n\n\
             The address for `thistle genesis --pay`:\n\n{address}\n\n\
             To check your copy, run this without --new and type it in.",
            *words
        ),
    )
}
