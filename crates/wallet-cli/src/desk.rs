//! A desk's ends of a trip to its signer: writing a plan, and `submit`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use thistle_embed::local::{Directory, JournalFolder, note_shown, pay_plan};
use thistle_embed::{Error, Unsigned};
use thistle_program::destination::Destination;
use thistle_program::files::Readers;
use thistle_program::output::Format;
use thistle_teller::failure::Code;

use crate::Session;
use crate::failure::unless_coded;
use crate::patience::Patience;
use crate::sign::{destination, read_signed};

#[derive(clap::Args)]
pub struct SubmitArgs {
    /// The file that `sign` wrote
    signed: PathBuf,
    #[command(flatten)]
    patience: Patience,
}

/// Where `--unsigned` puts its plan.
pub struct PlanOutput<'a> {
    path: &'a Path,
    destination: Destination,
    format: Format,
}

impl<'a> PlanOutput<'a> {
    pub fn check(
        path: &'a Path,
        payout_file: Option<&Path>,
        directory: &Directory,
        format: Format,
    ) -> Result<Self> {
        let inputs = payout_file.map(|it| (it, "payout file"));
        Ok(Self { path, destination: destination(path, inputs.as_slice(), directory)?, format })
    }

    pub fn write(&self, plan: &Unsigned) -> Result<()> {
        let (path, summary) = (self.path.display(), plan.summary());
        let written = self.destination.write(&plan.to_bytes(), Readers::Owner);
        written.with_context(|| format!("cannot write {path}; run the same command again"))?;
        self.format.print(
            &summary,
            format_args!(
                "Wrote a plan for {summary}.\nNothing is paid yet. Take {path} to the signer, and `sign` it."
            ),
        )
    }
}

pub fn plan_upkeep(
    directory: Directory,
    path: &Path,
    patience: &Patience,
    format: Format,
) -> Result<()> {
    let output = PlanOutput::check(path, None, &directory, format)?;
    let mut session = Session::open_for_network(patience.bound(directory), None)?;
    let planning = session.handle().with_patience(patience.for_payment()).plan_upkeep();
    output.write(&session.block_on(planning)?.context("no plan was made")?)
}

pub fn submit(directory: Directory, args: &SubmitArgs, format: Format) -> Result<()> {
    let signed = read_signed(&args.signed).map_err(unless_coded(Code::Invalid));
    let signed = signed.context("this command paid nothing")?;
    let mut session = Session::open_for_network(args.patience.bound(directory), None)?;
    signed
        .verify(session.client().network().id(), session.wallet.view_keys())
        .map_err(Error::from)?;
    JournalFolder::of(session.directory.path())
        .keep(&signed)
        .context("this command paid nothing")?;
    let (wallet, client) = (session.wallet.clone(), session.client());
    let paid =
        session.block_on(pay_plan(&wallet, &client, &signed, args.patience.for_payment()))??;
    let verb = match (paid.summary.rows, paid.repeated) {
        (0, _) => "Did",
        (_, true) => "This file was submitted before, and has paid",
        (_, false) => "Paid",
    };
    let key = paid.key.map(|key| format!("\nPayment key: {key}")).unwrap_or_default();
    let printed = format.print(&paid, format_args!("{verb} {}.{key}", paid.summary));
    if printed.is_ok() {
        note_shown(&wallet, &signed)?;
    }
    session.try_to_archive()?;
    printed
}
