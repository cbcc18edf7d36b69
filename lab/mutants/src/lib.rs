//! Shows that the simulator has teeth: it must notice each rule that is taken out of the product.
//!
//! Cargo unifies features across a build, so a mutant behind a feature could reach the product.
//! Mutants are therefore not in its source at all. They are the replacements in `mutants.toml`,
//! made in a copy of the workspace that has a build directory of its own.

mod copy;
mod table;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use table::{Mutant, SWITCH};

/// Takes each rule out of a copy of the source, and requires the simulator to catch it.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The mutants to try. All of them, if none is named.
    names: Vec<String>,
    /// The root of the source tree.
    #[arg(long, default_value = ".")]
    source: PathBuf,
}

/// What became of each mutant.
#[derive(Serialize)]
pub struct Report {
    /// Mutants that were not caught.
    violations: usize,
    mutants: Vec<Verdict>,
}

#[derive(Serialize)]
struct Verdict {
    name: String,
    caught: Option<Failure>,
}

/// The part of the simulator's report that matters here.
#[derive(Deserialize)]
struct Hunt {
    failures: Vec<Failure>,
}

#[derive(Serialize, Deserialize)]
struct Failure {
    /// A scripted test has none.
    seed: Option<u64>,
    check: String,
}

/// The packages of the simulator, and of the tests that catch mutants.
const PACKAGES: [&str; 9] = [
    "thistle-sim",
    "thistle-books",
    "thistle-log",
    "thistle-membership",
    "thistle-node",
    "thistle-payout-rules",
    "thistle-serve",
    "thistle-signing",
    "thistle-wallet",
];

/// The programs that have every mutant in them, by their names.
struct Programs(HashMap<String, PathBuf>);

impl Programs {
    fn get(&self, name: &str) -> Result<&PathBuf> {
        self.0.get(name).with_context(|| format!("cargo built no {name}"))
    }
}

/// The part of one of cargo's messages that matters here.
#[derive(Deserialize)]
struct Artifact {
    target: Target,
    executable: PathBuf,
}

#[derive(Deserialize)]
struct Target {
    name: String,
}

/// Hunts each mutant, and says how that went on standard error.
pub fn run(args: Args) -> Result<Report> {
    let mut mutants = table::load()?;
    for name in &args.names {
        ensure!(mutants.iter().any(|mutant| mutant.name == *name), "there is no mutant {name}");
    }
    let programs = build(&args.source, &mutants)?;
    mutants.retain(|mutant| args.names.is_empty() || args.names.contains(&mutant.name));

    let hunts = mutants.into_par_iter().with_max_len(1).map(|mutant| judge(&programs, mutant));
    let verdicts = hunts.collect::<Result<Vec<_>>>()?;
    let violations = verdicts.iter().filter(|verdict| verdict.caught.is_none()).count();
    Ok(Report { violations, mutants: verdicts })
}

fn judge(programs: &Programs, mutant: Mutant) -> Result<Verdict> {
    let caught = match &mutant.test {
        Some((program, test)) => catch_by_test(programs.get(program)?, test, &mutant)?,
        None => catch(programs.get("sim")?, &mutant)?,
    };
    match &caught {
        Some(Failure { seed, check }) => {
            let seed = seed.map(|seed| format!(", seed {seed}")).unwrap_or_default();
            eprintln!("caught   {}: {check}{seed}", mutant.name)
        }
        None => eprintln!("SURVIVED {}: nothing missed \"{}\"", mutant.name, mutant.rule),
    }
    Ok(Verdict { name: mutant.name, caught })
}

fn build(source: &Path, mutants: &[Mutant]) -> Result<Programs> {
    ensure!(
        source.join("lab/mutants").is_dir(),
        "{} is not Thistle's source tree: name it with --source",
        source.display()
    );
    let root = std::path::absolute(source.join("target/mutants"))?;
    copy::write(&root, &copy::mutated(source, mutants)?)?;
    let mut programs = cargo(
        &root,
        "build --example sim --test log --test node --test rules --test signing --test wallet",
    )?;
    programs.extend(cargo(&root, "test --no-run --lib")?);
    Ok(Programs(programs))
}

/// Gives the programs that the command has built. All name the same packages, and so share their dependencies.
fn cargo(root: &Path, command: &str) -> Result<HashMap<String, PathBuf>> {
    let output = Command::new("cargo")
        .args(command.split(' '))
        .args(PACKAGES.iter().flat_map(|package| ["--package", package]))
        .args(["--release", "--message-format=json-render-diagnostics"])
        .env("CARGO_TARGET_DIR", root.join("target"))
        .env("CARGO_PROFILE_RELEASE_LTO", "off")
        .current_dir(root)
        .stderr(Stdio::inherit())
        .output()
        .context("cannot run cargo")?;
    ensure!(output.status.success(), "the mutated copy in {} does not build", root.display());
    let messages = str::from_utf8(&output.stdout)?.lines();
    let artifacts = messages.filter_map(|line| serde_json::from_str(line).ok());
    Ok(artifacts.map(|it: Artifact| (it.target.name, it.executable)).collect())
}

/// A failure with expected words, of a test that passes once the mutant is switched off.
fn catch_by_test(tests: &Path, test: &str, mutant: &Mutant) -> Result<Option<Failure>> {
    let run = |active| Command::new(tests).args(["--exact", test]).env(SWITCH, active).output();
    let report = String::from_utf8(run(mutant.name.as_str())?.stdout)?;
    let Some(check) = mutant.caught_by.iter().find(|words| report.contains(*words)) else {
        return Ok(None);
    };
    ensure!(run("")?.status.success(), "{test} fails without mutant {} too", mutant.name);
    Ok(Some(Failure { seed: None, check: check.clone() }))
}

/// A failure of an expected kind, whose seed passes once the mutant is switched off.
fn catch(simulator: &Path, mutant: &Mutant) -> Result<Option<Failure>> {
    let hunt = |active: &str, arguments: &[String]| -> Result<Vec<Failure>> {
        let mut command = Command::new(simulator);
        let output = command.args(arguments).env(SWITCH, active).stderr(Stdio::null()).output()?;
        let report = str::from_utf8(&output.stdout)?.lines().last().unwrap_or_default();
        let report: Hunt = serde_json::from_str(report)
            .with_context(|| format!("mutant {}: the simulator printed no report", mutant.name))?;
        Ok(report.failures)
    };
    // A standby's copy would make up for a broken handover. A hunt may ask for standbys all the same.
    let mut arguments = Vec::from(["--standbys", "0"].map(str::to_owned));
    arguments.extend(mutant.hunt.clone());
    arguments.extend(["--until".to_owned(), mutant.caught_by.join(",")]);
    let is_expected = |failure: &Failure| mutant.caught_by.contains(&failure.check);
    let end = mutant.hunt.iter().find_map(|it| Some(it.split_once("..")?.1));
    while let Some(failure) = hunt(&mutant.name, &arguments)?.into_iter().find(is_expected) {
        let seed = failure.seed.context("the simulator named no seed")?;
        arguments.extend(["--seeds".to_owned(), format!("{seed}..{}", seed + 1)]);
        let control = hunt("", &arguments)?;
        if control.is_empty() {
            return Ok(Some(failure));
        }
        // A seed that gives no answer without the mutant shows nothing about a wrong one.
        let is_silent = |it: &Failure| it.check == "unavailable" && !is_expected(it);
        let end = end.filter(|_| control.iter().all(is_silent));
        let advice =
            || format!("seed {seed} fails without mutant {} too: fix that first", mutant.name);
        arguments
            .extend(["--seeds".to_owned(), format!("{}..{}", seed + 1, end.with_context(advice)?)]);
        eprintln!("passed over seed {seed} for {}: unavailable without it", mutant.name);
    }
    Ok(None)
}
