//! After the churn: the fleet must recover, hold all that was saved, and have a sound history.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use thistle_crypto::{Hash, PublicKey};
use thistle_history::{Checker, Event};
use thistle_money::{Address, Amount, OneTimeKey, TxId};
use thistle_overlay::{Prefix, Roster};
use thistle_protocol::position_of;
use thistle_world::World;

use super::town::Town;
use super::{GRANT, Run};
use crate::oracle::{has_mark, record};
use crate::recovery::REPAIR_LIMIT;

const LOOK_EVERY: Duration = Duration::from_secs(5);
const MAX_EXAMPLES: usize = 20;
/// How many keys a town reads at once.
const READERS: usize = 128;

/// Percentiles of the waits of payments that became final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs, reason = "the names say it all")]
pub struct Waits {
    pub p50: Option<u64>,
    pub p99: Option<u64>,
    pub max: Option<u64>,
}

impl Waits {
    pub(super) fn of(waits: &[Option<Duration>]) -> Self {
        let mut ms: Vec<_> = waits.iter().flatten().map(|wait| wait.as_millis() as u64).collect();
        ms.sort_unstable();
        let at = |percent: usize| ms.get(ms.len().saturating_sub(1) * percent / 100).copied();
        Self { p50: at(50), p99: at(99), max: at(100) }
    }
}

pub struct Outcome {
    pub violations: u64,
    pub examples: Vec<String>,
    pub spends_saved: u64,
    /// For each payment, if it became final.
    pub waits: Vec<Option<Duration>>,
}

/// For each member, the keys that it must hold: the transaction saved if one is, and whether burnt.
type Holdings = BTreeMap<PublicKey, Vec<(Address, Option<Hash>, bool)>>;

/// Runs until `flaws` finds none, or else until `end`, and returns those that are left.
fn wait(run: &mut Run, end: Duration, flaws: impl Fn(&mut Run) -> Vec<String>) -> Vec<String> {
    loop {
        let flaws = flaws(run);
        if flaws.is_empty() || run.country.now() >= end {
            return flaws;
        }
        run.country.run_for(LOOK_EVERY);
    }
}

/// One honest node's roster.
pub fn some_roster(run: &mut Run) -> Roster {
    let of_first = |world: &mut World, _: &mut Town| {
        world.honest_nodes().next().map(|(_, node)| node.roster().clone())
    };
    run.country.each(of_first).into_iter().flatten().next().expect("the seeds keep running")
}

/// Whatever is not yet as it would be in a fleet at rest.
fn unsettled(run: &mut Run) -> Vec<String> {
    let truth = some_roster(run);
    let mut flaws = run.country.each(move |world, town| {
        let mut flaws = Vec::new();
        flaws.extend((!town.is_done()).then(|| format!("town {} has work left", town.number)));
        // Equal rosters mostly share their memory, and need comparing only once.
        let mut agreeing = truth.live();
        for id in world.nodes().into_iter().filter(|id| !world.is_lying(*id)) {
            let key = world.peer(id).key;
            let is_member = truth.get(&key).is_some_and(|seat| seat.stage.is_live());
            let flaw = match (world.node(id), town.leavers.contains(&id)) {
                (None, true) if !is_member => continue,
                (_, true) => "has not left".to_owned(),
                (None, false) => "is not running".to_owned(),
                (Some(node), false) => {
                    let (status, live) = (node.status(), node.roster().live());
                    if !status.is_serving() {
                        format!("does not serve: {status:?}")
                    } else if std::ptr::eq(live, agreeing) || live == agreeing {
                        agreeing = live;
                        continue;
                    } else {
                        "has another roster".to_owned()
                    }
                }
            };
            flaws.push(format!("node {key} {flaw}"));
        }
        flaws
    });
    let arrived: usize =
        run.country.each(|_, town| town.diary.borrow().arrivals.len()).iter().sum();
    flaws.push(Vec::from_iter((arrived < run.payments.len()).then(|| "payments go on".to_owned())));
    flaws.concat()
}

/// Each key that the town's clients saw saved or that was spent twice, as in [`Holdings`].
fn written(town: &Town) -> BTreeMap<PublicKey, (Option<Hash>, bool)> {
    let mut keys = BTreeMap::<_, (Option<Hash>, bool)>::new();
    for event in &town.diary.borrow().events {
        if let Event::Write(write) = event
            && (write.certificate.is_some() || !write.honest)
        {
            let (saved, is_burnt) = keys.entry(write.key).or_default();
            *saved = saved.or(write.certificate.as_ref().map(|_| write.tx));
            *is_burnt |= !write.honest;
        }
    }
    keys
}

/// Asks each honest member by itself, before any read can have repaired what it lacks.
fn unrepaired(run: &mut Run) -> Vec<String> {
    let (truth, mut holdings) = (some_roster(run), Holdings::new());
    for (key, (saved, is_burnt)) in run.country.each(|_, town| written(town)).into_iter().flatten()
    {
        let address = Address::of(&key);
        for member in truth.group(position_of(&address)).members() {
            holdings.entry(member.key).or_default().push((address, saved, is_burnt));
        }
    }
    let flaws = run.country.each(move |world, _| {
        let mut flaws = Vec::new();
        for (id, node) in world.honest_nodes() {
            let key = world.peer(id).key;
            for (address, saved, is_burnt) in holdings.get(&key).into_iter().flatten() {
                let is_held = record(node, *address).is_some_and(|record| {
                    saved.is_none_or(|tx| has_mark(node, *address, TxId(tx)))
                        && record.rival.is_some() == *is_burnt
                });
                flaws.extend(
                    (!is_held).then(|| format!("node {key} lacks the record at {address}")),
                );
            }
        }
        flaws
    });
    flaws.concat()
}

/// Reads every written key, for the history to judge.
fn read_back(world: &mut World, town: &mut Town) {
    let keys: Vec<PublicKey> = written(town).into_keys().collect();
    for share in keys.chunks(keys.len().div_ceil(READERS).max(1)).map(<[_]>::to_vec) {
        let (client, diary) = (world.client(town.client), town.diary.clone());
        town.errands.push(world.spawn(town.client, async move {
            for key in share {
                if client.read(OneTimeKey(key)).await.is_err() {
                    diary
                        .borrow_mut()
                        .events
                        .push(Event::Unreadable { at_us: client.now().0, key });
                }
            }
        }));
    }
}

/// The town's history, with its balances given what each wallet was `owed`, and its crashes.
fn close_diary(world: &World, town: &Town, owed: &[u64]) -> Vec<Event> {
    let mut events = std::mem::take(&mut town.diary.borrow_mut().events);
    for (number, wallet) in &town.wallets {
        let (balance, owed) = (wallet.balance(), owed[*number as usize]);
        let (spendable, pending) = (balance.spendable.0, balance.pending.0);
        events.push(Event::Balance {
            wallet: *number,
            spendable,
            pending,
            least: owed,
            most: owed,
        });
    }
    let crash = |(id, cause): &(_, String)| Event::Crash {
        at_us: 0,
        node: world.peer(*id).key,
        cause: cause.clone(),
    };
    events.extend(world.failures().iter().map(crash));
    events
}

pub fn reach(run: &mut Run) -> Outcome {
    let end = run.country.now() + REPAIR_LIMIT;
    let mut flaws = wait(run, end, unsettled);
    flaws.extend(wait(run, end, unrepaired));
    run.note("recovered");
    run.country.each(read_back);
    flaws.extend(wait(run, run.country.now() + REPAIR_LIMIT, |run| {
        let is_busy = |town: &Town| town.wallets.iter().any(|(_, it)| it.balance().pending.0 > 0);
        let are_done = run.country.each(move |_, town| town.is_done() && !is_busy(town));
        Vec::from_iter(are_done.contains(&false).then(|| "reads or wallets go on".to_owned()))
    }));
    flaws.extend(run.country.each(|_, town| town.diary.borrow().complaints.clone()).concat());

    let network = run.country.each(|world, _| world.network().clone()).swap_remove(0);
    let mut checker = Checker::new(network.id().0, network.quorum(), network.genesis().supply.0);
    let keys = |world: &mut World, _: &mut Town| {
        Vec::from_iter(world.nodes().into_iter().map(|id| world.peer(id).key))
    };
    let nodes = BTreeSet::from_iter(run.country.each(keys).concat());
    for seat in some_roster(run).seats_under(Prefix::ROOT) {
        let (at_us, node, position, stage) = (0, seat.key, seat.position, seat.stage);
        checker.observe(match nodes.contains(&node) {
            true => Event::Roster { at_us, node, position, stage },
            false => Event::Intruder { at_us, node },
        });
    }
    let (mut waits, mut owed) =
        (vec![None; run.payments.len()], vec![GRANT.0; run.wallets as usize]);
    for (number, at) in run.country.each(|_, town| town.diary.borrow().arrivals.clone()).concat() {
        let is_again = waits[number].replace(at - run.payments[number].0).is_some();
        flaws.extend(is_again.then(|| format!("payment {number} arrived twice")));
    }
    for (number, (&(due, payer, payee), wait)) in run.payments.iter().zip(&waits).enumerate() {
        owed[payer as usize] -= Amount::TOKEN.0;
        owed[payee as usize] += Amount::TOKEN.0;
        let (due_us, final_us) =
            (due.as_micros() as u64, wait.map(|it| (due + it).as_micros() as u64));
        checker.observe(Event::Payment { id: number.to_string(), due_us, final_us, owed: true });
    }
    let owed = Arc::new(owed);
    let diaries = run.country.each(move |world, town| close_diary(world, town, &owed));
    diaries.into_iter().flatten().for_each(|event| checker.observe(event));
    let verdict = checker.finish();
    let violations = verdict.violations + flaws.len() as u64;
    flaws.truncate(MAX_EXAMPLES);
    flaws.extend(verdict.examples.iter().map(ToString::to_string));
    Outcome { violations, examples: flaws, spends_saved: verdict.spends_saved, waits }
}
