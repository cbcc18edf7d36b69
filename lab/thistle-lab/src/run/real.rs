//! The part of real wallets in a run. The trace is their background load.

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use thistle_bench::real::{self, Report, Stage};
use thistle_money::Output;
use thistle_runtime::now;

use super::{Args, game::Game};

/// A round that began later than this before the trace's end would have little load beside it.
const ROUND: Duration = Duration::from_secs(20);

pub struct RealWallets {
    program: PathBuf,
    directory: PathBuf,
    genesis_index: u32,
}

impl RealWallets {
    /// Adds their funds to the `outputs` of genesis.
    pub fn plan(args: &Args, outputs: &mut Vec<Output>) -> Result<Self> {
        let program = std::env::current_exe()?.with_file_name("thistle");
        ensure!(program.exists(), "real wallets need {}: build it too", program.display());
        let genesis_index = outputs.len().try_into()?;
        outputs.push(real::genesis_output(genesis_index));
        Ok(Self { program, directory: args.directory(), genesis_index })
    }

    pub fn play(&self, game: &Game) -> Result<Report> {
        let Self { program, directory, genesis_index } = self;
        let stage = Stage { fleet: &game.fleet, program, directory, genesis_index: *genesis_index };
        let end = game.start + game.trace.payments.last().map(|it| it.at).unwrap_or_default();
        real::run(&stage, || now() + ROUND < end && !game.is_cut_short())
    }
}
