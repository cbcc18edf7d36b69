//! Members that answer from one shared table of records, on a virtual clock. They check nothing, so a
//! test can save what only a captured group would.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, VecDeque},
    net::SocketAddr,
    rc::Rc,
    time::Duration,
};

use thistle_audit::{Audit, Error, Verification, Walker};
use thistle_client::{Client, Host};
use thistle_crypto::{SecretKey, hash};
use thistle_money::*;
use thistle_overlay::{GroupId, Position, Quorum, Roster, Seat};
use thistle_protocol::{
    Held, Level, Machine, Message, Network, News, Peer, Record, Reply, Request, Rules, Scanned,
    SpendState, Time, replication::Cursor,
};
use thistle_store::MemoryStore;

pub const ROUND_TRIP: Duration = Duration::from_millis(80);
pub const COIN: u64 = 1 << 20;
const NODES: usize = 20;
const PAGE_RECORDS: usize = 40;

/// Changes a member's reply, or withholds it.
type Lie = Box<dyn FnMut(&Seat, &Request, Reply) -> Option<Reply>>;

pub struct Script {
    pub keys: WalletKeys,
    /// The genesis coins, of `COIN` each.
    pub coins: Vec<Coin>,
    pub network: NetworkId,
    pub roster: Roster,
    pub records: Rc<RefCell<BTreeMap<Address, Record>>>,
    /// Where each member's records have changed, in order.
    pub logs: Rc<RefCell<BTreeMap<Position, Vec<Address>>>>,
    pub cache: MemoryStore,
    pub lie: Lie,
    /// Whole spends sent in replies so far.
    pub spends_sent: usize,
    pub requests: usize,
    pub now: Time,
    /// How long the auditor's processor takes to check one transaction.
    pub check_time: Duration,
    file: Network,
    pub tree: GenesisTree,
}

impl Script {
    pub fn new(coins: u32) -> Script {
        Script::of(NODES, coins)
    }

    pub fn of(nodes: usize, coins: u32) -> Script {
        let peer = |port: u16| Peer {
            key: SecretKey::from_seed(&hash("node", &port).0).public(),
            address: SocketAddr::from(([127, 0, 0, 1], port)),
        };
        let peers: Vec<Peer> = (1..=nodes as u16).map(peer).collect();
        let seats = Rules::seat_founders(&peers);
        let rules = Rules::new(Quorum::default(), Amount(COIN), &seats);
        let keys = WalletKeys::from_seed(b"script");
        let outputs =
            (0..coins).map(|index| keys.view().own_output(Source::Genesis, index, Amount(COIN)));
        let tree = GenesisTree::new(rules.charter(), outputs.collect()).unwrap();
        let coins = (0..)
            .map_while(|index| tree.output(index))
            .filter_map(|(input, origin)| keys.view().own_coin(input, origin));
        Script {
            coins: coins.collect(),
            keys,
            network: tree.genesis().id(),
            roster: Roster::new(rules.quorum, seats),
            records: Rc::default(),
            logs: Rc::default(),
            cache: MemoryStore::new(),
            lie: Box::new(|_, _, reply| Some(reply)),
            spends_sent: 0,
            requests: 0,
            now: Time(0),
            check_time: Duration::ZERO,
            file: Network::new(tree.genesis(), rules, peers[..NODES].to_vec()).unwrap(),
            tree,
        }
    }

    pub fn seeds(&self) -> Vec<Peer> {
        self.file.seeds.clone()
    }

    /// Signs `coins` into `parts` coins of nearly equal value, and saves nothing.
    pub fn sign(&self, coins: &[Coin], parts: u64) -> (Vec<Spend>, Vec<Coin>) {
        let total: u64 = coins.iter().map(|coin| coin.input.amount.0).sum();
        let payees: Vec<Payee> =
            (0..parts).map(|part| Payee::Own(Amount((total + part) / parts))).collect();
        let payment =
            self.keys.view().pay(self.network, coins, &payees, &hash("script", &())).unwrap();
        let spends = coins.iter().map(|coin| self.keys.sign(&payment.assembled, coin).unwrap());
        (spends.collect(), self.keys.view().own_coins(&payment.assembled))
    }

    pub fn save(&self, spend: &Spend) {
        self.records.borrow_mut().insert(spend.address(), saved(spend));
    }

    pub fn pay(&self, coins: &[Coin], parts: u64) -> Vec<Coin> {
        let (spends, paid) = self.sign(coins, parts);
        spends.iter().for_each(|spend| self.save(spend));
        paid
    }

    pub fn chain(&self, coin: &Coin, links: usize) -> Coin {
        (0..links).fold(coin.clone(), |coin, _| self.pay(&[coin], 1).remove(0))
    }

    /// Makes a coin's key sign two transactions. A spend that is saved stays so.
    pub fn burn(&self, coin: &Coin) {
        let [first, second] =
            [98, 99].map(|parts| self.sign(std::slice::from_ref(coin), parts).0.remove(0));
        let unsaved = Record { held: Held::Whole(Box::new(first.clone())), ..saved(&first) };
        self.records.borrow_mut().entry(first.address()).or_insert(unsaved).rival =
            Some(second.signed().unwrap());
    }

    /// A coin of this wallet's that claims a source which never paid it.
    pub fn invent(&self, source: Source, index: u32, amount: u64) -> Coin {
        let input =
            self.keys.view().own_output(source, index, Amount(amount)).as_input(source, index);
        self.keys.view().own_coin(input, self.coins[0].origin.clone()).unwrap()
    }

    /// Two members of a group, such that no group has more liars than two.
    pub fn two_members(&self) -> [Position; 2] {
        [0, 1].map(|index| self.roster.live()[index].position)
    }

    pub fn audit(&mut self) -> Audit {
        self.run(Duration::MAX, async |walker| walker.audit().await).unwrap().unwrap()
    }

    pub fn verify(&mut self, coins: &[Coin]) -> Verification {
        self.verify_within(Duration::MAX, coins).unwrap().unwrap()
    }

    pub fn verify_within(
        &mut self,
        limit: Duration,
        coins: &[Coin],
    ) -> Option<Result<Verification, Error>> {
        let inputs: Vec<Input> = coins.iter().map(|coin| coin.input).collect();
        self.run(limit, async move |walker| walker.verify(&inputs).await)
    }

    /// Runs `work` in a new process. After `limit` it is killed, and loses its unsynced writes.
    pub fn run<T: 'static>(
        &mut self,
        limit: Duration,
        work: impl AsyncFnOnce(Walker) -> T + 'static,
    ) -> Option<T> {
        self.run_client(limit, async move |_, walker| work(walker).await)
    }

    pub fn run_client<T: 'static>(
        &mut self,
        limit: Duration,
        work: impl AsyncFnOnce(Client, Walker) -> T + 'static,
    ) -> Option<T> {
        let mut host = Host::new(&self.file, self.keys.view().public().scan, [1; 32], self.now);
        let walker =
            Walker::new(host.client(), Box::new(self.cache.clone()), self.tree.clone()).unwrap();
        let (checked, mut charged) = (Rc::new(Cell::new(0)), 0);
        let count = Rc::clone(&checked);
        let walker = walker.with_progress(move |it| count.set(it.transactions_checked as u32));
        let client = host.client();
        let mut task = host.client().spawn(async move { work(client, walker).await });
        let mut replies: VecDeque<(Time, Peer, Message)> = VecDeque::new();
        let end = self.now + limit;
        while self.now < end {
            while let Some((_, from, reply)) = replies.pop_front_if(|(due, ..)| *due <= self.now) {
                host.handle(self.now, from, reply);
            }
            host.advance(self.now);
            let turn = checked.get().saturating_sub(std::mem::replace(&mut charged, checked.get()));
            self.now = self.now + self.check_time * turn;
            if let Some(result) = task.try_take() {
                return Some(result);
            }
            while let Some((to, request)) = host.poll_transmit() {
                replies.extend(
                    self.answer(&to, request).map(|reply| (self.now + ROUND_TRIP, to, reply)),
                );
            }
            let next =
                replies.front().map(|(due, ..)| *due).into_iter().chain(host.next_deadline()).min();
            self.now = self.now.max(next.expect("the walk waits for nothing"));
        }
        self.cache.crash();
        None
    }

    fn answer(&mut self, to: &Peer, message: Message) -> Option<Message> {
        let Message::Request { id, body: request, .. } = message else {
            panic!("a client sent {message:?}")
        };
        self.requests += 1;
        let seat = *self.roster.get(&to.key).unwrap();
        let position = Position::of(&request.address().0);
        let (group, reply) = match request {
            Request::Locate(_) => {
                (GroupId::NONE, Reply::Zone(Box::new(self.roster.zone(position))))
            }
            Request::Read(address) | Request::ReadSpend(address, _) => {
                self.spends_sent += usize::from(self.records.borrow().contains_key(&address));
                (
                    self.roster.group(position).id(),
                    Reply::Record(self.records.borrow().get(&address).cloned().map(Box::new)),
                )
            }
            Request::Check(address) => {
                let state = self.records.borrow().get(&address).map(Record::state);
                (
                    self.roster.group(position).id(),
                    Reply::State(state.unwrap_or(SpendState::Absent)),
                )
            }
            Request::Scan { prefix, after, is_brief } => {
                let held = self.records.borrow();
                let listed = held.iter().filter(|(address, record)| {
                    let position = Position::of(&address.0);
                    Some(**address) > after
                        && prefix.contains(position)
                        && (record.is_marked() || record.rival.is_some())
                        && self.roster.group(position).contains(&seat.key)
                });
                let records: Vec<Scanned> = listed
                    .take(PAGE_RECORDS)
                    .map(|(_, record)| scanned(record, is_brief))
                    .collect();
                let resume_after = records.get(PAGE_RECORDS - 1).map(|last| last.address());
                let sealed_in = Some(self.roster.zone(prefix.first()).digest());
                (GroupId::NONE, Reply::Scanned { records, resume_after, sealed_in })
            }
            Request::Spends(ref keys) => {
                let held = self.records.borrow();
                let spends = keys.iter().map_while(|key| held.get(&key.address())?.held.compact());
                let spends = Vec::from_iter(spends.take(PAGE_RECORDS / 2));
                self.spends_sent += spends.len();
                (GroupId::NONE, Reply::Spends(spends))
            }
            Request::News(after) => {
                let groups = seat.groups_around(self.roster.live(), self.roster.quorum());
                let own = groups.into_iter().filter(|(_, members)| members.contains(&seat));
                let (logs, held) = (self.logs.borrow(), self.records.borrow());
                let log = logs.get(&seat.position).map_or(&[][..], |log| log);
                let since = |after: Cursor| {
                    log[after.entries as usize..]
                        .iter()
                        .map(|it| scanned(&held[it], false))
                        .collect()
                };
                let news = News {
                    level: Level::SECOND,
                    sealed: own.map(|(cell, _)| cell).collect(),
                    records: after.map(since),
                    copied: Vec::new(),
                    end: Cursor { log: 1, entries: log.len() as u64 },
                    has_more: false,
                };
                (GroupId::NONE, Reply::News(news.into()))
            }
            _ => panic!("a walk sent {request:?}"),
        };
        Some(Message::Reply { id, group, body: (self.lie)(&seat, &request, reply)? })
    }
}

pub fn saved(spend: &Spend) -> Record {
    Record { tx: spend.signed().unwrap().tx, held: Held::Saved(spend.compact()), rival: None }
}

pub fn scanned(record: &Record, is_brief: bool) -> Scanned {
    Scanned::of(record, is_brief).unwrap()
}
