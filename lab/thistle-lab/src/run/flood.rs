//! Abusive clients, each aimed at one cell of the run's own fleet.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use anyhow::Result;
use futures_util::future::join_all;
use rayon::prelude::*;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use thistle_client::Client;
use thistle_crypto::{Hash, SecretKey, hash, puzzle};
use thistle_fleet::Side;
use thistle_money::{
    Address, Amount, Assembled, Effect, Hint, Input, Lock, NetworkId, Note, OneTimeKey, Origin,
    Output, Source, Spend, Transaction, TxId,
};
use thistle_overlay::{Group, Position, Roster};
use thistle_protocol::{
    Fatal, Machine, Message, Peer, Request, ShortAcknowledgement, ShortCertificate, Time,
    inbox::{NoteId, hint_toll_subject, toll_subject},
    limits::BASE_WORK,
    position_of,
};
use thistle_runtime::now;

use super::game::{Game, POLL_PERIOD};
use thistle_lab::trace::{Flood, FloodKind};

/// Every flood is aimed at the cell of this position.
pub const AIM: Position = Position(0);
/// Chains of self-payments that run side by side.
const LANES: u64 = 256;
/// Junk spends reuse this many keys, each time with a new made-up parent.
const JUNK_KEYS: usize = 256;
/// Beyond these, self-payments find their keys as they go.
const MAX_GROUND_KEYS: usize = 50_000;
const INBOXES: usize = 8;
/// The most requests made in one turn, so that a flood that cannot keep up still ends on time.
const BURST: u64 = 64;
/// One core in so many is kept for floods.
const CORES_PER_RESERVED: usize = 8;

fn funds_secret(index: usize) -> SecretKey {
    SecretKey::from_seed(&hash("thistle-lab/flood", &(index as u64)).0)
}

/// The genesis output from which a flood pays itself.
pub fn funds(index: usize) -> Output {
    Output { key: OneTimeKey(funds_secret(index).public()), amount: Amount(LANES) }
}

/// The flooded cell.
struct Target {
    group: Group,
    majority: usize,
    cell: thistle_overlay::Cell,
}

impl Target {
    fn of(roster: &Roster) -> Self {
        let positions: Vec<Position> = roster.live().iter().map(|seat| seat.position).collect();
        let cells =
            thistle_overlay::cells(&positions, roster.quorum().size(), thistle_overlay::Cell::ALL);
        let cell = cells.into_iter().map(|(cell, _)| cell).find(|cell| cell.contains(AIM));
        Self {
            group: roster.group(AIM),
            majority: roster.quorum().majority(),
            cell: cell.expect("cells cover every position"),
        }
    }

    fn find<T>(&self, draw: impl Fn([u8; 32]) -> T, address: impl Fn(&T) -> Address) -> T {
        let mut draws = std::iter::repeat_with(|| draw(rand::random()));
        draws.find(|it| self.cell.contains(position_of(&address(it)))).expect("the draws never end")
    }

    fn address(&self) -> Address {
        self.find(|bytes| Address(Hash(bytes)), |address| *address)
    }

    fn secret(&self) -> SecretKey {
        self.find(|seed| SecretKey::from_seed(&seed), |secret| Address::of(&secret.public()))
    }
}

/// An abuser has a machine of its own. So this sets some cores apart, which the threads and nodes
/// that the caller starts from now on will not use. A small machine has none to spare.
pub fn reserve_cores() -> Result<Option<CpuSet>> {
    let (mut others, mut reserved) = (sched_getaffinity(None)?, CpuSet::new());
    let cores: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|core| others.is_set(*core)).collect();
    for &core in cores.iter().rev().take(cores.len() / CORES_PER_RESERVED) {
        others.unset(core);
        reserved.set(core);
    }
    sched_setaffinity(None, &others)?;
    Ok((reserved.count() > 0).then_some(reserved))
}

/// Finds keys in the cell for a flood to use. That takes too long to do while it runs.
pub fn grind_keys(flood: &Flood, roster: &Roster) -> Vec<SecretKey> {
    let payments = (flood.length.as_secs_f64() * f64::from(flood.per_second)) as usize;
    let count = match flood.kind {
        FloodKind::JunkSpends | FloodKind::Settles => JUNK_KEYS,
        FloodKind::SelfPayments => (LANES as usize + payments).min(MAX_GROUND_KEYS),
        FloodKind::Reads | FloodKind::Notes | FloodKind::Hints => 0,
    };
    let target = Target::of(roster);
    (0..count).into_par_iter().map(|_| target.secret()).collect()
}

/// Runs one flood of the trace, and notes how much it really sent.
pub fn pour(game: &Game, index: usize, keys: Vec<SecretKey>, cores: Option<CpuSet>) -> Result<()> {
    let flood = game.trace.floods[index];
    let start = game.start + flood.at;
    let (mut driver, mut host) = game.fleet.connect(Side::Main)?;
    cores.map_or(Ok(()), |cores| sched_setaffinity(None, &cores))?;
    std::thread::sleep(start - now());
    let (target, end) = (Target::of(&game.fleet.roster()), start + flood.length);
    let count = if flood.kind == FloodKind::SelfPayments {
        let (client, genesis) = (host.client(), game.fleet.genesis());
        let place = genesis.outputs().iter().rposition(|output| *output == funds(index));
        let coin =
            place.and_then(|place| genesis.output(place as u32)).expect("genesis pays every flood");
        driver.block_on(
            &mut host,
            pay_self(client, (target, RefCell::new(keys)), (funds_secret(index), coin), flood, end),
        )?
    } else {
        let mut hose = Hose::new(game.fleet.network().id(), target, keys, flood, start);
        while now() < end {
            driver.turn(&mut hose, POLL_PERIOD)?;
        }
        hose.made
    };
    game.note(format!(
        "a flood of {:?} made {count} requests in {:.1} s",
        flood.kind,
        flood.length.as_secs_f64()
    ));
    Ok(())
}

fn transfer(network: NetworkId, input: Input, to: &[SecretKey]) -> Assembled {
    let share = |secret: &SecretKey| Output {
        key: OneTimeKey(secret.public()),
        amount: Amount(input.amount.0 / to.len() as u64),
    };
    let transaction =
        Transaction { inputs: vec![input], effect: Effect::Pay(to.iter().map(share).collect()) };
    transaction.assemble(network).expect("the shares add up")
}

/// Where new keys must lie, and some that do.
type Keys = (Target, RefCell<Vec<SecretKey>>);
type Funds = (SecretKey, (Input, Origin));

/// Pays a coin in equal shares to new keys in the cell. Returns the new coins once it is final.
async fn move_on(
    client: &Client,
    (target, ground): &Keys,
    (secret, (input, origin)): Funds,
    shares: u64,
) -> Vec<Funds> {
    let secrets: Vec<SecretKey> =
        (0..shares).map(|_| ground.borrow_mut().pop().unwrap_or_else(|| target.secret())).collect();
    let assembled = transfer(client.network().id(), input, &secrets);
    let spend = assembled.spend(&secret, origin).expect("the key is the input");
    let mut backoff = client.backoff();
    while client.write_and_settle(&spend).await.is_err() {
        backoff.wait().await;
    }
    secrets.into_iter().zip((0..).map_while(|index| assembled.output(index))).collect()
}

async fn pay_self(client: Client, keys: Keys, funds: Funds, flood: Flood, end: Time) -> u64 {
    let (count, start) = (Cell::new(0), client.now());
    let lane = async |mut funds: Funds| {
        loop {
            let turn = count.replace(count.get() + 1);
            client.sleep_until(start + Duration::from_secs(turn) / flood.per_second.max(1)).await;
            funds = move_on(&client, &keys, funds, 1).await.remove(0);
        }
    };
    let all =
        async { join_all(move_on(&client, &keys, funds, LANES).await.into_iter().map(lane)).await };
    let _: Option<Vec<()>> = client.timeout(end - start, all).await;
    count.get().saturating_sub(LANES)
}

/// Sends requests to the whole group at a steady rate, and heeds no answer.
struct Hose {
    network: NetworkId,
    target: Target,
    flood: Flood,
    start: Time,
    keys: Vec<SecretKey>,
    inboxes: Vec<Address>,
    made: u64,
    outbox: Vec<(Peer, Message)>,
}

impl Hose {
    fn new(
        network: NetworkId,
        target: Target,
        keys: Vec<SecretKey>,
        flood: Flood,
        start: Time,
    ) -> Self {
        let inboxes = (0..INBOXES).map(|_| target.address()).collect();
        Self { network, target, flood, start, keys, inboxes, made: 0, outbox: Vec::new() }
    }

    fn request(&self) -> Request {
        let turn = self.made as usize;
        match self.flood.kind {
            FloodKind::JunkSpends => Request::Write {
                spend: Box::new(self.junk(&self.keys[turn % JUNK_KEYS])),
                parents: Vec::new(),
                has_settle: turn.is_multiple_of(2),
            },
            FloodKind::Notes => {
                let (inbox, note) = (self.inboxes[turn % INBOXES], Box::new(Note(rand::random())));
                Request::Post {
                    inbox,
                    nonce: puzzle::solve(&toll_subject(&inbox, NoteId::of(&note)), BASE_WORK),
                    note,
                }
            }
            FloodKind::Settles => self.junk_settle(&self.keys[turn % JUNK_KEYS]),
            FloodKind::Hints => {
                let (inbox, hint) = (
                    self.inboxes[turn % INBOXES],
                    Box::new(Hint {
                        ephemeral: thistle_crypto::PublicKey(rand::random()),
                        sealed: rand::random(),
                    }),
                );
                Request::Hint {
                    inbox,
                    nonce: puzzle::solve(&hint_toll_subject(&inbox, &hint), BASE_WORK),
                    hint,
                }
            }
            FloodKind::Reads | FloodKind::SelfPayments => Request::Read(self.target.address()),
        }
    }

    /// Its signatures are well formed and new, so that a member must verify each.
    fn junk_settle(&self, secret: &SecretKey) -> Request {
        let lock = Lock { key: OneTimeKey(secret.public()), tx: TxId(Hash(rand::random())) };
        let (group, signature) = (&self.target.group, secret.sign(&lock.tx.0));
        let signers = (0..).take(self.target.majority);
        let signatures =
            signers.map(|member| ShortAcknowledgement { member, path: Vec::new(), signature });
        Request::Settle {
            lock,
            vouches: Some(ShortCertificate { group: group.id(), signatures: signatures.collect() }),
        }
    }

    /// It passes every check that needs no other node.
    fn junk(&self, secret: &SecretKey) -> Spend {
        let key = OneTimeKey(thistle_crypto::PublicKey(rand::random()));
        let invented = Input { key, source: Source::Genesis, index: 0, amount: Amount(1) };
        let keys = std::slice::from_ref(secret);
        let (input, origin) =
            transfer(self.network, invented, keys).output(0).expect("it has one output");
        transfer(self.network, input, keys).spend(secret, origin).expect("the key is the input")
    }
}

impl Machine for Hose {
    fn handle(&mut self, _: Time, _: Peer, _: Message) {}

    fn advance(&mut self, now: Time) {
        let due = ((now - self.start).as_secs_f64() * f64::from(self.flood.per_second)) as u64;
        for _ in 0..due.saturating_sub(self.made).min(BURST) {
            let message = Message::Request {
                stalls: None,
                id: rand::random(),
                group: self.target.group.id(),
                // It claims the best place in every queue.
                waited_ms: u32::MAX,
                body: self.request(),
            };
            self.outbox.extend(
                self.target.group.members().iter().map(|seat| (seat.peer(), message.clone())),
            );
            self.made += 1;
        }
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        self.outbox.pop()
    }

    fn commit(&mut self) -> Result<(), Fatal> {
        Ok(())
    }

    fn next_deadline(&self) -> Option<Time> {
        Some(self.start + Duration::from_secs(self.made + 1).checked_div(self.flood.per_second)?)
    }

    fn trusts(&self, _: &Peer) -> bool {
        true
    }
}
