//! The clients that are not wallets: cheats, readers, and the probes that time burns and repairs.

use std::{
    collections::BTreeSet,
    collections::HashSet,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use anyhow::Result;
use futures_channel::mpsc::UnboundedReceiver;
use futures_util::{StreamExt, future::join_all};
use rand::seq::IndexedRandom;
use thistle_client::{Client, Reading};
use thistle_crypto::PublicKey;
use thistle_fleet::{Condition, Holding, Side};
use thistle_history::{BURN_LIMIT_US, Event, FaultKind, REPAIR_LIMIT_US};
use thistle_money::{OneTimeKey, Source, TxId};
use thistle_overlay::{Position, Roster, Seat};
use thistle_protocol::{Request, Time, position_of};

use super::{
    cheat::{self, Half},
    game::Game,
    stalls,
};

/// A repair is timed on this many of the newest spends that it concerns, and as many drawn from all.
const REPAIR_SAMPLE: usize = 128;
/// How many saved spends around the nodes are looked at to find each half of that sample.
const REPAIR_SEARCH: usize = 20_000;
/// Of the nodes that a repair waits for, so many are looked at in one turn, since other probes wait meanwhile.
const NODES_PER_LOOK: usize = 256;
/// While faults strike, a saved spend is read this often.
const READ_PERIOD: Duration = Duration::from_millis(50);
/// The pause between rounds of a burn's probe and of a repair's, which asks far more.
const BURN_PAUSE: Duration = Duration::from_millis(50);
const REPAIR_PAUSE: Duration = Duration::from_millis(250);

pub enum Errand {
    Cheat(Box<Half>),
    /// Times a cold recipient's check of a saved payment.
    Verify {
        tx: TxId,
        lead: Source,
    },
    /// Ends a probe.
    TimeBurn {
        key: OneTimeKey,
        from: Time,
    },
    /// Ends a probe.
    TimeRepair(Change),
    /// Ends a probe. With an address of each group that a fault pushed beyond the premise.
    TimeStalls(Time, Vec<Position>),
}

/// A fault that may change groups, or leave a member behind.
pub struct Change {
    pub kind: FaultKind,
    pub nodes: Vec<PublicKey>,
    /// It struck whole machines.
    pub is_site: bool,
    pub at: Time,
    pub roster_before: Arc<Roster>,
}

/// Runs errands on one side of any partition, until the queue is closed.
pub fn serve(game: Arc<Game>, side: Side, mut errands: UnboundedReceiver<Errand>) -> Result<()> {
    let (mut driver, mut host) = game.fleet.connect(side)?;
    let client =
        host.client().with_label((game.troupe.threads() + usize::from(side == Side::Far)) as u64);
    if side == Side::Main && !game.trace.faults.is_empty() {
        client.spawn(read_at_random(Arc::clone(&game), client.clone()));
    }
    let serve = async move {
        while let Some(errand) = errands.next().await {
            client.spawn(run(Arc::clone(&game), client.clone(), side, errand));
        }
    };
    Ok(driver.block_on(&mut host, serve)?)
}

async fn run(game: Arc<Game>, client: Client, side: Side, errand: Errand) {
    match errand {
        Errand::Cheat(half) => cheat::offer(game, client, side, *half).await,
        Errand::Verify { tx, lead } => verify(&game, &client, tx, lead).await,
        Errand::TimeBurn { key, from } => {
            time_burn(&game, &client, key, from).await;
            game.end_probe();
        }
        Errand::TimeRepair(change) => time_repair(&game, &client, &change).await,
        Errand::TimeStalls(at, addresses) => {
            let stall = stalls::probe(&game, &client, at, &addresses).await;
            game.stalls.lock().expect("no holder panics").push(stall);
            game.end_probe();
        }
    }
}

/// Half of the reads are of the newest spend, whose copies have had the least time to spread.
async fn read_at_random(game: Arc<Game>, client: Client) {
    for turn in 0_u64.. {
        client.sleep(READ_PERIOD).await;
        let keys = game.saved.keys();
        let key = if turn % 2 == 0 { keys.last() } else { keys.choose(&mut rand::rng()) };
        if let Some((key, reader)) = key.map(|key| (*key, client.clone())) {
            client.spawn(async move { reader.read(key).await });
        }
    }
}

/// The ordinary check: one quorum read of each of the payer's spends, lookups included.
async fn verify(game: &Game, client: &Client, tx: TxId, lead: Source) {
    // A note names the parents. The lab has only the receipt, so it first asks the lead for them.
    let Source::Lead(lead) = lead else { return };
    let Ok(Reading::Valid(spend)) = client.read(lead).await else { return };
    let parents: Vec<OneTimeKey> =
        spend.transaction().iter().flat_map(|it| &it.inputs).map(|input| input.key).collect();
    let (cold, start) =
        (crate::wallets::cold_client(client, &game.fleet.current_network().seeds), client.now());
    let readings = join_all(parents.iter().map(|key| cold.read(*key))).await;
    let is_valid = |reading: &_| matches!(reading, Ok(Reading::Valid(spend)) if spend.signed(client.network().id()).tx == tx);
    let (end, valid) = (thistle_runtime::now(), readings.iter().all(is_valid));
    game.score().cold_verifications.push(end - start);
    game.fleet.record(Event::Verify {
        start_us: start.0,
        end_us: end.0,
        tx: tx.0,
        parents: parents.iter().map(|key| key.0).collect(),
        valid,
    });
}

/// The clock starts again whenever the network heals, and stands still while the key's group is stalled.
/// So it does for a parent's, without which no member takes either half.
async fn time_burn(game: &Game, client: &Client, key: OneTimeKey, mut from: Time) {
    let limit = Duration::from_micros(BURN_LIMIT_US).min(game.patience);
    client.sleep_until(from).await;
    let (mut holders, mut held_since) = (BTreeSet::new(), from);
    let done = loop {
        let parents = game.saved.parents().get(&key.0).cloned().unwrap_or_default();
        let mut needed = parents.into_iter().map(OneTimeKey).chain([key]);
        if needed.any(|key| game.fleet.is_stalled(position_of(&key.address()))) {
            if game.is_ending.load(Ordering::SeqCst) {
                return game.note(
                    "a double spend's group stayed stalled, so its burn was not timed".to_owned(),
                );
            }
            from = client.now();
        } else if let Some(healed) = game.healed() {
            from = from.max(healed);
            if std::mem::replace(&mut held_since, from) != from {
                holders.clear();
            }
            let done = game.fleet.is_burn_shown(client, key, &mut holders).await;
            if done || client.now() - from > limit {
                break done;
            }
        }
        client.sleep(BURN_PAUSE).await;
    };
    game.fleet.record(Event::Burn { key: key.0, from_us: from.0, until_us: client.now().0, done });
    if !done {
        name_laggards(game, client, key, &holders).await;
    }
    // Members may hold the proof before they serve again, or just before another fault.
    while client.read(key).await.is_err() {
        if game.fleet.is_stalled(position_of(&key.address()))
            && !game.is_ending.load(Ordering::SeqCst)
        {
            from = client.now();
        } else if game.healed().is_some_and(|healed| client.now() - from.max(healed) > limit) {
            return;
        }
        client.sleep(BURN_PAUSE).await;
    }
}

/// Notes how each member stands that has not shown a burn in time.
async fn name_laggards(game: &Game, client: &Client, key: OneTimeKey, shown: &BTreeSet<PublicKey>) {
    let group = game.fleet.roster().group(position_of(&key.address()));
    let name = async |seat: &Seat| {
        let reply = client.call(seat.peer(), Request::Check(key.address())).await;
        let (node, condition) = (seat.key, game.fleet.condition(&seat.key));
        game.note(format!("{key} was not burnt at {node}, {condition:?}, which says {reply:?}"));
    };
    join_all(group.members().iter().filter(|seat| !shown.contains(&seat.key)).map(name)).await;
}

async fn time_repair(game: &Game, client: &Client, change: &Change) {
    let Change { kind, nodes, at, .. } = change;
    let is_live =
        |node: &PublicKey| game.fleet.roster().get(node).is_some_and(|seat| seat.stage.is_live());
    if kind.undone_by().is_some() {
        // Such a fault changes groups only if it lasts until an eviction, which the run does not wait for.
        game.end_probe();
        let is_struck = |node: &PublicKey| {
            matches!(
                game.fleet.condition(node),
                Condition::Killed | Condition::Paused | Condition::CutOff
            )
        };
        while nodes.iter().all(is_live) {
            client.sleep(REPAIR_PAUSE).await;
            if !nodes.iter().any(is_struck) {
                return;
            }
        }
        game.begin_probe();
    }
    let is_in_place = |node: &PublicKey| match (kind, game.fleet.condition(node)) {
        (FaultKind::Leave, _) => !is_live(node),
        // A lost machine is repaired only once every one of its nodes has been replaced.
        (_, Condition::Killed | Condition::Paused | Condition::CutOff) if change.is_site => {
            !is_live(node)
        }
        (FaultKind::Retire, condition) => condition == Condition::Gone && !is_live(node),
        (_, Condition::Working | Condition::Joining | Condition::Recovering) => {
            is_live(node) || game.fleet.is_aside(node)
        }
        _ => true,
    };
    let limit = Duration::from_micros(REPAIR_LIMIT_US).min(game.patience);
    // Where a group stays stalled, no repair is promised. A trace with a provider outlasts the limit.
    let has_provider = game.trace.provider.is_some();
    let is_excused = |position| {
        (has_provider || game.is_ending.load(Ordering::SeqCst)) && game.fleet.is_stalled(position)
    };
    let is_stuck = |seat: &Seat| {
        is_excused(seat.position)
            || has_provider
                && game.is_ending.load(Ordering::SeqCst)
                && game.fleet.has_stalled_jury(seat)
    };
    let mut misplaced = nodes.clone();
    while !misplaced.is_empty() && client.now() - *at <= limit {
        client.sleep(BURN_PAUSE).await;
        let mut next = Vec::from_iter(misplaced.drain(..misplaced.len().min(NODES_PER_LOOK)));
        next.retain(|node| {
            !is_in_place(node) && !game.fleet.roster().get(node).is_some_and(is_stuck)
        });
        misplaced.extend(next);
    }
    let mut keys = sample(game, change);
    let records = keys.len();
    loop {
        keys = game.fleet.lacking(client, keys, Holding::Saved).await;
        keys.retain(|key| !is_excused(position_of(&key.address())));
        if keys.is_empty() || client.now() - *at > limit {
            break;
        }
        client.sleep(REPAIR_PAUSE).await;
    }
    let done = misplaced.is_empty() && keys.is_empty();
    game.fleet.record(Event::Repair {
        cause: *kind,
        records,
        from_us: at.0,
        until_us: client.now().0,
        done,
    });
    game.end_probe();
}

/// Saved spends whose group held one of the nodes before the change, or holds one now.
fn sample(game: &Game, change: &Change) -> Vec<OneTimeKey> {
    let rosters = [Arc::clone(&change.roster_before), game.fleet.roster()];
    let seats = change.nodes.iter().filter_map(|node| rosters[1].get(node));
    let saved = game.saved.near(&rosters[1], seats.map(|seat| seat.position));
    let nodes: HashSet<&PublicKey> = change.nodes.iter().collect();
    let is_concerned = |key: &&OneTimeKey| {
        let position = position_of(&key.address());
        rosters
            .iter()
            .flat_map(|roster| roster.nearest(position, roster.quorum().size()))
            .any(|seat| nodes.contains(&seat.key))
    };
    let newest = saved.iter().rev().take(REPAIR_SEARCH).filter(is_concerned).take(REPAIR_SAMPLE);
    let drawn =
        saved.sample(&mut rand::rng(), REPAIR_SEARCH).filter(is_concerned).take(REPAIR_SAMPLE);
    let mut keys: Vec<OneTimeKey> = newest.chain(drawn).copied().collect();
    keys.sort_unstable();
    keys.dedup();
    keys
}
