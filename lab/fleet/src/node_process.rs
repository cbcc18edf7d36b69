//! A lab node: the product's daemon, with the lab's links, and a pipe to the process that made it.

use std::{
    io::{self, BufRead},
    ops::ControlFlow,
    path::Path,
    sync::{
        Arc,
        mpsc::{self, Receiver},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};
use thistle_crypto::SecretKey;
use thistle_daemon::{Hooks, NodeDirectory};
use thistle_handover::CellState;
use thistle_liar::{Liar, Plot};
use thistle_node::{Node, Phase};
use thistle_overlay::{Seat, Stage};
use thistle_protocol::Network;
use thistle_runtime::Driver;

use crate::{
    conditions::{Conditions, Links},
    instruction_count::Obeyed,
    kinds,
    traffic::{Dial, Totals},
    vitals::{Vitals, Watch},
};

/// How often a node looks whether it has news for the lab.
const LOOK_PERIOD: Duration = Duration::from_millis(50);
/// The same while it serves and its roster stands still. In a large fleet most turns of a node are idle,
/// and looking would be a good part of their cost.
const CALM_LOOK_PERIOD: Duration = Duration::from_secs(1);
/// How many of the latest changes near a node it tells the lab of.
const TOLD_CHANGES: usize = 256;

/// Liars pick a tactic for each address from this, so that they all pick the same.
const PLOT_SEED: u64 = 1;

/// What a node is to do besides its work.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Role {
    #[default]
    Honest,
    Retiring,
    /// With the seeds of all the liars' keys.
    Lying(Vec<[u8; 32]>),
    /// It lies no longer.
    Reformed,
}

/// A line of a node's standard input. Each replaces the last.
pub type Instructions = (Conditions, Role);

/// A line of a node's standard output, sent when it changes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// It is a member and sealed in all its cells, or it stands aside.
    pub is_sealed: bool,
    /// It is the latter.
    pub is_aside: bool,
    /// It is copying or comparing history.
    pub is_copying: bool,
    /// What it says of itself while it is not.
    pub trouble: String,
    /// What its roster says of its neighbourhood, itself included, but for founders that have not changed.
    pub neighbours: Vec<Seat>,
    /// See [`Node::grounds`]. Releases before 0.8.0 tell none.
    #[serde(default)]
    pub grounds: Vec<(Seat, String)>,
    /// The cells in which it is sealed, unless that is all.
    #[serde(default)]
    pub sealed_in: Vec<String>,
    /// Each is told only once.
    #[serde(default)]
    pub vitals: Option<Vitals>,
}

/// Runs the node in `path` until it retires or its parent is gone. It shows its traffic in the file `dial`,
/// and the file `given` counts its instructions. A parent that makes no cuts needs none.
pub fn run_node_process(path: &Path, dial: &Path, given: Option<&Path>) -> Result<()> {
    // A paused node cannot notice that its input has closed.
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let directory = match NodeDirectory::open(path) {
        // It finished retiring just before it was killed. The fleet still checks that it was told to.
        Err(thistle_daemon::DaemonError::Retired(_)) => return Ok(()),
        opened => opened?,
    };
    let (links, (sender, roles)) = (Links::default(), mpsc::channel());
    let obeyed = Arc::new(Obeyed::open(given)?);
    let obey = {
        let (links, obeyed) = (links.clone(), Arc::clone(&obeyed));
        move || -> Result<()> {
            let line = io::stdin().lock().lines().next().context("the lab has gone")??;
            let (conditions, role): Instructions = serde_json::from_str(&line)?;
            links.set(conditions);
            obeyed.add_one();
            Ok(sender.send(role)?)
        }
    };
    // No datagram may pass before the first instructions say which to drop.
    obey()?;
    thread::spawn(move || {
        while obey().is_ok() {}
        std::process::exit(1);
    });
    let (network, secret) = (directory.network()?, directory.secret().clone());
    let (dial, told, looked) = (Dial::open(dial)?, Status::default(), (Instant::now(), 0));
    thistle_daemon::run(
        &directory,
        Lab {
            network,
            secret,
            links,
            obeyed,
            roles,
            dial,
            told,
            looked,
            dialled: looked.0,
            turns: 0,
            watch: Watch::new(),
        },
    )?;
    Ok(())
}

struct Lab {
    network: Network,
    secret: SecretKey,
    links: Links,
    obeyed: Arc<Obeyed>,
    roles: Receiver<Role>,
    dial: Dial,
    told: Status,
    /// When, and at which version of the roster.
    looked: (Instant, u64),
    dialled: Instant,
    turns: u64,
    watch: Watch,
}

impl Hooks for Lab {
    type Machine = Liar;

    fn configure(&mut self, config: &mut thistle_node::Config) {
        if self.links.is_aged() {
            config.membership.seats_per_date = 1;
        }
        if self.links.is_hasty() {
            config.courtesy = Duration::ZERO;
        }
    }

    fn wrap(&mut self, node: Node, driver: &mut Driver) -> Liar {
        let obeyed = Arc::clone(&self.obeyed);
        self.links.govern_after(driver, move || obeyed.catch_up());
        Liar::new(node, &self.network, self.secret.clone())
    }

    fn node(machine: &mut Liar) -> &mut Node {
        machine.node_mut()
    }

    fn after_turn(&mut self, machine: &mut Liar, driver: &mut Driver) -> ControlFlow<()> {
        for role in self.roles.try_iter() {
            match role {
                Role::Honest => {}
                Role::Reformed => machine.set_plot(None),
                Role::Retiring => Self::node(machine).retire(),
                Role::Lying(seeds) => machine.set_plot(Some(Plot::new(
                    PLOT_SEED,
                    seeds.iter().map(SecretKey::from_seed).collect(),
                ))),
            }
        }
        let (now, version) = (Instant::now(), Self::node(machine).roster().version());
        self.turns += 1;
        if now - self.dialled >= LOOK_PERIOD || kinds::take_news_from_outside() {
            self.dialled = now;
            let (fsyncs, agreements) = (thistle_store::syncs(), thistle_crypto::agreements());
            let thistle_node::Growth { added_bytes, freed_bytes } = Self::node(machine).growth();
            let (turns, sent) = (self.turns, Totals::of(driver));
            let totals = Totals { turns, fsyncs, agreements, added_bytes, freed_bytes, ..sent };
            self.dial.set(totals, Self::node(machine).causes());
        }
        let is_calm = self.told.is_sealed && version == self.looked.1;
        let period = if is_calm { CALM_LOOK_PERIOD } else { LOOK_PERIOD };
        let vitals = self.watch.look(now, Self::node(machine), driver);
        if now - self.looked.0 >= period || vitals.is_some() {
            self.looked = (now, version);
            let status = Status { vitals, ..self.status(Self::node(machine)) };
            if status != self.told {
                println!("{}", serde_json::to_string(&status).expect("a status is valid JSON"));
                self.told = Status { vitals: None, ..status };
            }
        }
        ControlFlow::Continue(())
    }
}

impl Lab {
    fn status(&self, node: &Node) -> Status {
        let roster = node.roster();
        let around = roster
            .get(&self.secret.public())
            .map(|seat| roster.zone_prefix(seat.position).widened(2));
        let neighbours = around
            .into_iter()
            .flat_map(|prefix| {
                // All the left facts would make the lab itself slow down with age.
                let changed = roster.changes_under(prefix).take(TOLD_CHANGES);
                let changed = changed.filter_map(|before| roster.at(before.position));
                roster.live_under(prefix).iter().chain(changed.filter(|it| !it.stage.is_live()))
            })
            .filter(|seat| seat.stage != Stage::FOUNDER)
            .copied()
            .collect();
        let status = node.status();
        let thistle_node::Status { phase, unsealed, unreleased, .. } = status;
        let trouble = if status.is_at_rest() {
            String::new()
        } else {
            let (stalled, wait) =
                (status.stalled.len(), status.waiting_for.as_deref().unwrap_or("nothing"));
            format!(
                "{phase:?}, with {unsealed} cells unsealed, {stalled} stalled and {unreleased} to release, waiting for {wait}"
            )
        };
        let sealed = status.cells.iter().filter(|it| it.state == CellState::Sealed);
        Status {
            sealed_in: sealed.filter(|_| !status.is_at_rest()).map(|it| it.name.clone()).collect(),
            vitals: None,
            is_sealed: status.is_at_rest(),
            is_aside: phase == Phase::Aside,
            is_copying: status.repair_backlog > 0,
            trouble,
            neighbours,
            grounds: node.grounds().iter().map(|(seat, it)| (*seat, (*it).to_owned())).collect(),
        }
    }
}
