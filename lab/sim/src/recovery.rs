//! After the storm: everything heals, the liars fall silent, and progress is required.

use std::time::Duration;

use rand::RngExt;
use thistle_history::{BURN_LIMIT_US, Event, FaultKind, REPAIR_LIMIT_US};
use thistle_liar::Tactic;
use thistle_money::{Address, OneTimeKey, TxId};
use thistle_node::{Node, Phase, Status};
use thistle_overlay::Seat;
use thistle_protocol::position_of;
use thistle_world::Id;

use crate::failure::{Checked, Stop, require};
use crate::oracle::{has_mark, record};
use crate::report::Promised;
use crate::trial::Trial;

pub const BURN_LIMIT: Duration = Duration::from_micros(BURN_LIMIT_US);
pub const REPAIR_LIMIT: Duration = Duration::from_micros(REPAIR_LIMIT_US);
/// A node checks its list of stalled cells every 20 s, and a member looks at its own every second.
const UNLISTING_LIMIT: Duration = Duration::from_secs(22);

fn describe(node: &Node) -> String {
    let Status { phase, members, unsealed, unreleased, waiting_for, .. } = node.status();
    format!(
        "{phase:?}, {members} members, {unsealed} cells unsealed, {unreleased} unreleased, {waiting_for:?}"
    )
}

impl Trial {
    pub fn recover(&mut self) -> Checked {
        self.heal();
        self.remove_copies()?;
        self.raise_siege()?;
        if self.shape.has_recovery && self.premise.promises_progress() {
            // A return or an eviction may yet make a group with too many lost members.
            let progress = self.require_progress();
            self.count_ghosts_as_lost();
            match progress {
                Err(Stop::Failed(failure))
                    if failure.is_of_progress() && !self.premise.promises_progress() => {}
                result => return result.and_then(|()| self.survive_a_machine()),
            }
        }
        self.outcome.promised = Promised::SafetyOnly;
        self.run_for(self.shape.lull)
    }

    fn heal(&mut self) {
        self.world.trace(format_args!("THE STORM ENDS"));
        self.clear_sky();
        self.remount();
        self.resume_joins();
        for id in self.fleet() {
            self.world.spare(id);
            self.world.skew(id, 1.0);
            self.revive_node(id);
        }
        // Silence is the worst that liars can do to progress, but their lies must not stop it either.
        if self.random.random_bool(0.6) {
            self.silence_liars();
        }
    }

    pub fn silence_liars(&mut self) {
        self.set_tactic(Tactic::Silent);
    }

    pub fn set_tactic(&mut self, tactic: Tactic) {
        self.plot.tactics = vec![tactic];
        self.spread_plot();
    }

    pub fn require_progress(&mut self) -> Checked {
        let (healed, conflicts) = (self.world.now(), self.conflicts());
        self.outcome.tally.add("conflicts", conflicts.len() as u64);
        let unburnt = |trial: &mut Self| {
            let is_burnt = |address, node: &Node| {
                record(node, address).is_some_and(|record| record.rival.is_some())
            };
            conflicts.iter().find_map(|key| {
                Some(format!(
                    "{:?} does not show {} as burnt",
                    trial.member_lacking(key.address(), is_burnt)?,
                    key.address()
                ))
            })
        };
        self.wait_until("slow_burn", BURN_LIMIT, unburnt)?;
        self.outcome.burn = self.world.now() - healed;

        let remaining = |trial: &Self| REPAIR_LIMIT.saturating_sub(trial.world.now() - healed);
        self.wait_until("stuck", remaining(self), |trial| {
            while trial.join().is_some() {}
            trial.seat_heirs();
            trial.unsettled().or_else(|| trial.tickets.unfinished())
        })?;
        self.require_spread(healed)?;
        let roster = self.world.roster();
        let hemmed_in = self.world.honest_nodes().filter(|(id, _)| self.is_hemmed_in(*id, &roster));
        self.outcome.tally.add("nodes_hemmed_in", hemmed_in.count() as u64);
        let is_aside = |(_, node): &(Id, &Node)| node.status().phase == Phase::Aside;
        self.outcome
            .tally
            .add("nodes_aside", self.world.honest_nodes().filter(is_aside).count() as u64);
        self.wait_until("unrepaired", remaining(self), |trial| trial.unreplicated())?;
        self.outcome.repair = self.world.now() - healed;
        self.journal.add(Event::Fault {
            at_us: self.world.now().as_micros() as u64,
            kind: FaultKind::Heal,
            nodes: Vec::new(),
        });

        self.read_every_duel(&conflicts)?;
        self.spend_final_halves()?;
        self.finish_payments()
    }

    /// Someone who keeps the network from being settled, and how.
    pub fn unsettled(&mut self) -> Option<String> {
        let roster = self.world.roster();
        let live: &[Seat] = roster.live();
        let can_shrink = live.len() > self.shape.quorum.size();
        let is_idle = |node: &Node, key| {
            live.iter().any(|seat| seat.key == key && node.sealed_group(seat.position).is_none())
        };
        for id in self.fleet().into_iter().filter(|id| !self.world.is_lying(*id)) {
            let Some(node) = self.world.node(id) else { return Some(format!("{id:?} is down")) };
            if can_shrink && self.churn.retiring.contains(&id) {
                return Some(format!("{id:?} has not retired: {}", describe(node)));
            } else if !self.world.is_at_rest(id)
                && !self.churn.retiring.contains(&id)
                && !self.is_hemmed_in(id, &roster)
            {
                return Some(format!("{id:?} does not serve: {}", describe(node)));
            } else if self.churn.retiring.contains(&id) && is_idle(node, self.world.peer(id).key) {
                return Some(format!("{id:?} can neither retire nor serve: {}", describe(node)));
            } else if node.roster().live() != live {
                return Some(format!("{id:?} has another roster"));
            }
        }
        let is_member = |id: &&Id| {
            roster.get(&self.world.peer(**id).key).is_some_and(|seat| seat.stage.is_live())
        };
        self.churn
            .gone
            .iter()
            .find(is_member)
            .filter(|_| can_shrink)
            .map(|id| format!("{id:?} is not evicted"))
    }

    /// An honest member at `address` that is not sealed there, or of which `holds` is false.
    fn member_lacking(
        &self,
        address: Address,
        holds: impl Fn(Address, &Node) -> bool,
    ) -> Option<Id> {
        let lacks = |id: &Id| {
            self.world.node(*id).is_some_and(|node| {
                node.sealed_group(position_of(&address)).is_none() || !holds(address, node)
            })
        };
        self.world
            .group(address)
            .into_iter()
            .filter(|id| {
                !self.premise.is_liar(*id) && !self.premise.is_lost(*id) || self.has_recovered(*id)
            })
            .find(lacks)
    }

    fn has_recovered(&self, id: Id) -> bool {
        !self.world.is_lying(id)
            && self.world.node(id).is_some_and(|node| node.status().is_serving())
    }

    /// A saved spend, intent, note or mark that some honest member lacks.
    pub fn unreplicated(&self) -> Option<String> {
        let subject = self.oracle.saved().into_iter().find_map(|subject| {
            let id = self.member_lacking(subject.address(), |_, node| subject.is_known_to(node))?;
            Some(format!("{id:?} lacks {subject:?}"))
        });
        let (quorum, roster) = (self.shape.quorum, self.world.roster());
        // Members may hold a mark that nobody has asked them about.
        let is_held = |(address, tx): &(Address, TxId)| {
            let holds = |key: &_| {
                let id = self.world.id_of(key).filter(|id| !self.premise.is_liar(*id));
                id.and_then(|id| self.world.node(id)).is_some_and(|it| has_mark(it, *address, *tx))
            };
            roster.group(position_of(address)).count(holds) >= quorum.witnesses()
        };
        subject.or_else(|| {
            let held = self.oracle.saved_spends().filter(is_held);
            self.oracle.marks.due(quorum).chain(held).find_map(|(address, tx)| {
                let is_marked = |address, node: &Node| has_mark(node, address, tx);
                Some(format!(
                    "{:?} has not marked {tx} at {address}",
                    self.member_lacking(address, is_marked)?
                ))
            })
        })
    }

    /// A client that knows only the seeds gets an answer for every key. The history judges it.
    fn read_every_duel(&mut self, conflicts: &[OneTimeKey]) -> Checked {
        self.wait_until("stale_stall", UNLISTING_LIMIT, |trial| {
            let (id, node) = trial.world.honest_nodes().find(|(_, it)| !it.stalls().is_empty())?;
            Some(format!("{id:?} lists {:?} as stalled", node.stalls()))
        })?;
        let client = self.world.client(self.duels.honest_client).cold();
        let keys: Vec<OneTimeKey> = self.duels.open.iter().map(|duel| duel.key).collect();
        let read = |key: &OneTimeKey| {
            let (client, key) = (client.clone(), *key);
            client.clone().spawn(async move {
                // A host that was told of a stall tries that cell once in 3 s, until it hears better.
                loop {
                    let was_listed = client.stalls().contains(&key.address());
                    match client.read(key).await {
                        Err(_) if was_listed => client.sleep(Duration::from_secs(1)).await,
                        reading => return reading,
                    }
                }
            })
        };
        let reads: Vec<_> = keys.iter().map(read).collect();
        self.wait_until("unavailable", BURN_LIMIT, |_| {
            reads.iter().any(|read| !read.is_finished()).then(|| "a read goes on".to_owned())
        })?;
        for (key, mut read) in keys.iter().zip(reads) {
            let reading = read.try_take().expect("the read has finished");
            require!(
                "unavailable",
                reading.is_ok(),
                "{} cannot be read in a settled network",
                key.address()
            );
            let is_burnt = matches!(reading, Ok(thistle_client::Reading::Burnt { .. }));
            require!(
                "slow_burn",
                is_burnt || !conflicts.contains(key),
                "{} reads as {reading:?}",
                key.address()
            );
        }
        Ok(())
    }
}
