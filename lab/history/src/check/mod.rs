//! Checks a history against the promises.
//!
//! Events may come in any order, so `observe` only keeps a little about each key and verifies
//! signatures, and `finish` applies the rules.

mod fleet;
mod ids;
mod keys;
mod settles;
mod signatures;
mod stalls;
mod value;
mod verdict;

use thistle_crypto::Hash;
use thistle_money::{Amount, Genesis};
use thistle_overlay::Quorum;
use verdict::require;
pub use verdict::{Rule, Verdict, Violation};

use crate::{Certificate, Event, Roots, Settle, SettleResult};

/// A conflict must show as burnt this soon after the network heals.
pub const BURN_LIMIT_US: u64 = 60_000_000;
/// Full replication must be back this soon after a group changes.
pub const REPAIR_LIMIT_US: u64 = 600_000_000;

/// Takes the events of one history, and gives a verdict.
pub struct Checker {
    network: Hash,
    /// Without it, ids are taken as given.
    genesis: Option<Genesis>,
    keys: keys::Keys,
    settles: settles::Settles,
    /// False in a history of version 1, where a spend's parents are spends.
    has_settles: bool,
    /// The start, address, transaction and certificate of each awaited settle whose key is not known yet.
    awaited: Vec<(u64, Hash, Hash, Certificate)>,
    /// The cells that an audit could not read.
    unread_cells: Vec<String>,
    value: value::Value,
    fleet: fleet::Fleet,
    signatures: signatures::Signatures,
    verdict: Verdict,
}

impl Checker {
    /// A checker for the network with this id, quorum and genesis supply.
    pub fn new(network: Hash, quorum: Quorum, supply: u64) -> Self {
        Self {
            network,
            genesis: None,
            keys: keys::Keys::default(),
            settles: settles::Settles::default(),
            has_settles: true,
            awaited: Vec::new(),
            unread_cells: Vec::new(),
            value: value::Value::new(supply),
            fleet: fleet::Fleet::new(quorum),
            signatures: signatures::Signatures::new(network),
            verdict: Verdict::default(),
        }
    }

    /// Takes one event.
    pub fn observe(&mut self, event: Event) {
        let verdict = &mut self.verdict;
        verdict.events += 1;
        match event {
            Event::Network { version, network, supply, genesis, .. } => {
                self.has_settles = version > 1;
                self.begin(network, Amount(supply), genesis)
            }
            Event::Roster { at_us, node, position, stage } => {
                self.fleet.seat(at_us, node, position, stage)
            }
            Event::Group { id, members } => self.fleet.group(id, &members, verdict),
            Event::Fault { at_us, kind, nodes } => self.fleet.fault(at_us, kind, nodes),
            Event::Write(write) => {
                self.genesis.iter().for_each(|genesis| ids::check(&write, genesis, verdict));
                self.signatures.write(&write, verdict);
                write.certificate.iter().for_each(|it| self.fleet.certify(write.key, write.tx, it));
                if write.has_settle {
                    self.settles.send(write.key, write.tx, write.start_us);
                }
                self.keys.write(&write);
                self.value.write(*write);
            }
            Event::Read(read) => {
                self.signatures.read(&read, verdict);
                self.fleet.read(&read);
                self.keys.read(&read);
            }
            Event::Settle(settle) => self.settle(&settle),
            Event::Awaited { start_us, address, tx, certificate } => {
                self.take_awaited((start_us, address, tx, *certificate));
            }
            Event::Verify { end_us, tx, parents, valid, .. } => {
                if valid {
                    parents.into_iter().for_each(|parent| self.keys.accept(parent, tx, end_us));
                }
            }
            Event::Saved { at_us, key, tx } => self.keys.accept(key, tx, at_us),
            Event::Credit { at_us, wallet, key, amount } => {
                self.value.credit(at_us, wallet, key, amount, verdict)
            }
            Event::Payment { id, final_us, owed, .. } => {
                verdict.payments_offered += 1;
                verdict.payments_final += u64::from(final_us.is_some());
                require!(
                    verdict,
                    Progress,
                    final_us.is_some() || !owed,
                    "payment {id} never became final"
                );
            }
            Event::Balance { wallet, spendable, pending, least, most } => {
                let right = (least..=most).contains(&spendable);
                require!(
                    verdict,
                    Balance,
                    right,
                    "wallet {wallet} has {spendable}, not {least} to {most}; {pending} is pending"
                );
            }
            Event::Crash { node, cause, .. } => {
                verdict
                    .breach(Rule::Progress, format_args!("node {node} ended by itself: {cause}"));
            }
            Event::Unreadable { key, .. } => verdict
                .breach(Rule::Progress, format_args!("key {key} could not be read in the end")),
            Event::Audit { done, sound, spends, spends_known, unverified } => {
                self.unread_cells.extend(unverified.iter().map(|(cell, _)| cell.clone()));
                check_audit(verdict, (done, sound), [spends, spends_known], unverified)
            }
            Event::Intruder { node, .. } => verdict
                .breach(Rule::Certificate, format_args!("node {node} has a seat but no ticket")),
            Event::End { .. } => {}
            Event::Burn { key, from_us, until_us, done } => {
                let (seconds, in_time) =
                    lasted(from_us, until_us, BURN_LIMIT_US, &mut verdict.burn_s_max);
                require!(
                    verdict,
                    Burn,
                    done && in_time,
                    "key {key} did not show as burnt for {seconds} s"
                );
            }
            Event::Repair { cause, from_us, until_us, done, .. } => {
                let (seconds, in_time) =
                    lasted(from_us, until_us, REPAIR_LIMIT_US, &mut verdict.repair_s_max);
                require!(
                    verdict,
                    Repair,
                    done && in_time,
                    "copies were missing {seconds} s after {cause:?} at {from_us}"
                );
            }
        }
    }

    fn settle(&mut self, settle: &Settle) {
        self.signatures.settle(settle, &mut self.verdict);
        self.fleet.settle(settle);
        self.keys.settle(settle);
        self.settles.observe(settle);
    }

    fn take_awaited(&mut self, awaited: (u64, Hash, Hash, Certificate)) {
        let Some(key) = self.settles.key_at(awaited.1) else { return self.awaited.push(awaited) };
        let (start_us, _, tx, certificate) = awaited;
        self.settle(&Settle {
            client: 0,
            far: false,
            start_us,
            end_us: certificate.at_us,
            key,
            tx,
            sent: false,
            result: SettleResult::Saved,
            certificate: Some(certificate),
        });
    }

    fn begin(&mut self, network: Hash, supply: Amount, roots: Option<Roots>) {
        let verdict = &mut self.verdict;
        require!(verdict, Certificate, network == self.network, "a second network, {network}");
        if let Some(Roots { charter, root }) = roots {
            let is_named = self.genesis.insert(Genesis { charter, root, supply }).id().0 == network;
            require!(verdict, Supply, is_named, "genesis does not hash to the network's id");
        }
    }

    /// Applies every rule to what was observed.
    pub fn finish(mut self) -> Verdict {
        std::mem::take(&mut self.awaited).into_iter().for_each(|it| self.take_awaited(it));
        let verdict = &mut self.verdict;
        for (_, address, ..) in &self.awaited {
            verdict.breach(Rule::Parents, format_args!("nobody sent the settle at {address}"));
        }
        for cell in &self.unread_cells {
            let can_stall = cell.parse().is_ok_and(|cell| self.fleet.can_stall(cell));
            require!(
                verdict,
                Supply,
                can_stall,
                "no fault explains the audit's unread cell {cell}"
            );
        }
        self.signatures.verify(verdict);
        self.fleet.check(&self.keys, verdict);
        self.keys.check(self.fleet.healed_us(), verdict);
        self.settles.check(&self.keys, verdict);
        self.value.check(&self.keys, self.has_settles.then_some(&self.settles), verdict);
        self.verdict
    }
}

/// The length of a wait in seconds and whether it is within the limit. Raises `longest` to it.
fn lasted(from_us: u64, until_us: u64, limit_us: u64, longest: &mut Option<f64>) -> (f64, bool) {
    let microseconds = until_us.saturating_sub(from_us);
    let seconds = (microseconds / 1000) as f64 / 1000.0;
    *longest = Some(longest.unwrap_or_default().max(seconds));
    (seconds, microseconds <= limit_us)
}

/// An audit is sound, or else has found no fault and has missed only cells that are beyond the premise.
fn check_audit(
    verdict: &mut Verdict,
    (done, sound): (bool, bool),
    [spends, known]: [u64; 2],
    unverified: Vec<(String, bool)>,
) {
    require!(verdict, Progress, done, "the audit could not finish");
    let is_faulty = done && !sound && unverified.is_empty();
    require!(verdict, Supply, !is_faulty, "the audit found the currency unsound");
    for (cell, is_stalled) in unverified {
        require!(verdict, Supply, is_stalled, "the audit could not read the cell {cell}");
    }
    let has_all = !done || spends >= known;
    require!(verdict, Durability, has_all, "the audit found {spends} of {known} saved spends");
}
