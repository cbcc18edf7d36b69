//! Writes slots and stores by hand, as releases 0.1.0 to 0.4.0 did. It shares no encoding with the importer.

use std::time::Duration;

use borsh::BorshSerialize;
use thistle_client::{Ballot, Inbox};
use thistle_crypto::{Hash, SecretKey, hash, sealed};
use thistle_money::{
    Address, Amount, Coin, NetworkId, Note, NoteVersion, Paid, Payee, Steering, WalletAddress,
    WalletKeys,
};
use thistle_protocol::Request;
use thistle_store::{MemoryStore, Store, StoreExt, Table};
use thistle_world::{Id, Verdict};

use crate::hostile::write_as_before;
use crate::town::{Town, request, seed};

pub type Bytes = Vec<u8>;

pub const ALL: usize = 7;
pub const REFUSED: &[u8] = &[3; 17];
pub const CLOSED: &[u8] = &[4];

pub fn bytes(value: &impl BorshSerialize) -> Bytes {
    borsh::to_vec(value).unwrap()
}

/// A copy of a wallet under an earlier release.
pub struct Earlier {
    pub keys: WalletKeys,
    pub network: NetworkId,
    id: Id,
}

/// One order of one line, whose memo is its id unless one is given.
pub struct Intent {
    pub id: String,
    pub coins: Vec<Coin>,
    pub payment: thistle_money::Payment,
    pub plan: Bytes,
    entropy: Hash,
    digest: Hash,
    to: WalletAddress,
}

impl Intent {
    pub fn change(&self) -> Coin {
        let Paid::Own(coin) = &self.payment.paid[1] else { panic!("it has change") };
        coin.clone()
    }

    pub fn note(&self) -> Note {
        let Paid::Wallet { note, .. } = &self.payment.paid[0] else { panic!("it pays a wallet") };
        Note::clone(note)
    }

    pub fn value(&self) -> Bytes {
        let generations = vec![0_u32; self.coins.len() + 1];
        [&[1], &self.plan[..], &bytes(&(&self.coins, generations))].concat()
    }

    fn pointer(&self, is_for_id: bool) -> Bytes {
        let Paid::Wallet { input, .. } = &self.payment.paid[0] else { panic!("it pays a wallet") };
        let (lead, order) = (&self.coins[0], is_for_id.then(|| (self.digest, vec![input.index])));
        let transaction = self.payment.assembled.id();
        bytes(&(2_u8, self.entropy, transaction, lead.address_number, lead.tweak, 0_u32, order))
    }

    /// The item of a page that says that it is saved.
    pub fn sent(&self) -> Bytes {
        [bytes(&(2_u8, self.payment.assembled.id())), self.plan.clone()].concat()
    }

    pub fn letter(&self) -> Bytes {
        bytes(&(19_u8, Inbox::of(&self.to), self.note()))
    }
}

/// The item of a page that credits a coin of genesis.
pub fn granted(coin: &Coin, memo: &str) -> Bytes {
    bytes(&(1_u8, 1_u64, coin.input, 0_u32, memo, coin))
}

pub fn attached(name: &str, value: u8) -> Bytes {
    bytes(&(6_u8, name, vec![value]))
}

pub fn addresses(count: u32) -> Bytes {
    bytes(&(5_u8, count))
}

impl Earlier {
    pub fn new(town: &mut Town, name: u32) -> Self {
        let (keys, network) = (WalletKeys::from_seed(&seed(name).0), town.world.network().id());
        Self { keys, network, id: town.world.add_client() }
    }

    pub fn grant(&self, town: &Town, index: u32) -> Coin {
        let (input, origin) = town.world.genesis().output(index).unwrap();
        self.keys.view().own_coin(input, origin).unwrap()
    }

    fn lasting(&self, slot: impl BorshSerialize) -> SecretKey {
        let tweak = self.keys.view().derive("thistle/lasting-slot", &(self.network, slot));
        self.keys.secret_of(0, &tweak)
    }

    pub fn id_slot(&self, id: &str) -> SecretKey {
        self.lasting((0_u8, id))
    }

    pub fn place(&self, place: u64) -> Address {
        Address::of(&self.lasting((1_u8, place)).public())
    }

    pub fn flags(&self) -> [SecretKey; 2] {
        let half = |flag: &SecretKey| Address::of(&flag.public()).0.0[0] >> 7;
        let mut flags = (0_u32..).map(|number| self.lasting((2_u8, number)));
        let first = flags.next().unwrap();
        let second = flags.find(|flag| half(flag) != half(&first)).unwrap();
        [first, second]
    }

    /// Leaves only a promise in this generation.
    pub fn prepare(&self, town: &mut Town, owner: SecretKey, generation: u32) {
        let client = town.world.client(self.id);
        town.world
            .block_on(self.id, async move { client.prepare(&owner, generation).await })
            .unwrap();
    }

    /// Has so many `members` accept the value.
    pub fn put(&self, town: &mut Town, owner: SecretKey, value: &[u8], members: usize) {
        let cipher =
            self.keys.view().derive("thistle/slot-cipher", &(self.network, owner.public()));
        let value = sealed::seal(&cipher, &[&[1], value].concat());
        let reached = town.world.group(Address::of(&owner.public()))[..members].to_vec();
        let filter = town.world.filter(move |it| match request(it) {
            Some(Request::Accept { .. }) if !reached.contains(&it.to) => Verdict::Drop,
            _ => Verdict::Pass,
        });
        let client = town.world.client(self.id);
        town.world.block_on(self.id, async move {
            let accept =
                client.accept(&owner, Ballot { generation: 0, round: 1, nonce: 1 }, &value);
            client.timeout(Duration::from_secs(1), accept).await;
        });
        town.world.run_for(Duration::from_millis(200));
        town.world.lift(filter);
    }

    pub fn page(&self, town: &mut Town, place: u64, items: &[Bytes], members: usize) {
        let page = [bytes(&(items.len() as u32)), items.concat()].concat();
        self.put(town, self.lasting((1_u8, place)), &page, members);
    }

    pub fn intent(&self, coins: &[Coin], id: &str, to: WalletAddress, units: u64) -> Intent {
        self.intent_with_memo(coins, id, (to, units, id))
    }

    pub fn intent_with_memo(
        &self,
        coins: &[Coin],
        id: &str,
        line: (WalletAddress, u64, &str),
    ) -> Intent {
        self.intent_of_rows(coins, id, line, 1)
    }

    /// One order with the line so many times.
    pub fn intent_of_rows(
        &self,
        coins: &[Coin],
        id: &str,
        line: (WalletAddress, u64, &str),
        rows: usize,
    ) -> Intent {
        let (to, units, memo) = line;
        let (entropy, amount) = (hash("entropy", &(id, coins[0].input)), Amount(units));
        let inputs = Vec::from_iter(coins.iter().map(|coin| coin.input));
        let change =
            Amount(inputs.iter().map(|input| input.amount.0).sum::<u64>() - units * rows as u64);
        let mut payees = vec![Payee::Wallet { address: to, amount, memo: memo.into() }; rows];
        payees.push(Payee::Own(change));
        let steering = Steering::Bound(Vec::new());
        let payment =
            self.keys.view().pay_steered(self.network, coins, &payees, &entropy, &steering);
        let lines = vec![(0_u8, to.keys_on(self.network).unwrap(), amount, memo); rows];
        let (counters, orders) = (steering.to_bytes().unwrap(), vec![(Some(id), &lines)]);
        let plan = bytes(&(entropy, 2_u64, 0_u32, counters, inputs, orders, vec![change]));
        let (digest, coins) = (hash("thistle/order", &lines), coins.to_vec());
        Intent { id: id.into(), coins, payment: payment.unwrap(), plan, entropy, digest, to }
    }

    /// Has so many `members` of each coin's slot accept it, and then of the id's.
    pub fn propose(&self, town: &mut Town, intent: &Intent, members: &[usize]) {
        let mut slots = vec![(self.keys.secret(&intent.coins[0]), intent.value())];
        slots.extend(
            intent.coins[1..].iter().map(|it| (self.keys.secret(it), intent.pointer(false))),
        );
        slots.push((self.id_slot(&intent.id), intent.pointer(true)));
        for ((owner, value), members) in slots.into_iter().zip(members) {
            self.put(town, owner, &value, *members);
        }
    }

    pub fn post(&self, town: &mut Town, intent: &Intent) {
        for paid in &intent.payment.paid {
            let Paid::Wallet { note, .. } = paid else { continue };
            let (client, inbox, note) =
                (town.world.client(self.id), Inbox::of(&intent.to), Note::clone(note));
            town.world.block_on(self.id, async move { client.post(inbox, &note).await }).unwrap();
        }
    }

    pub fn sign(&self, town: &mut Town, intent: &Intent, input: usize) {
        let spend = self.keys.sign(&intent.payment.assembled, &intent.coins[input]).unwrap();
        assert!(write_as_before(town, spend));
    }

    /// All of a payment but its note and its page.
    pub fn pay(&self, town: &mut Town, intent: &Intent) {
        self.propose(town, intent, &vec![ALL; intent.coins.len() + 1]);
        (0..intent.coins.len()).for_each(|input| self.sign(town, intent, input));
    }

    /// Makes a payment to this wallet final, and returns its coin.
    pub fn collect(&self, town: &mut Town, intent: &Intent) -> Coin {
        let (view, genesis) = (self.keys.view(), town.world.network().genesis());
        let paid = view.receiver(0).open(&intent.note(), genesis).unwrap().coin;
        let collection = view.collection(self.network, &paid, NoteVersion::Two).unwrap().unwrap();
        let spend = self.keys.sign(&collection.assembled, &paid).unwrap();
        assert!(write_as_before(town, spend));
        collection.coin
    }

    /// A store that has read `pages` pages, which granted it these coins and gave names these values.
    pub fn store(
        &self,
        format: u32,
        pages: u64,
        coins: &[Coin],
        values: &[(&str, u8)],
    ) -> MemoryStore {
        let mut store = MemoryStore::new();
        for (sequence, coin) in (1_u64..).zip(coins) {
            let (key, units) = (coin.input.key.0.0, coin.input.amount.0);
            store.save(Table(1), &key, &(0_u8, coin));
            store.save(Table(2), &[&units.to_be_bytes()[..], &key].concat(), &(units, key));
            store.save(Table(3), &[&(!units).to_be_bytes()[..], &key].concat(), &(units, key));
            store.save(Table(8), &sequence.to_be_bytes(), &(1_u64, coin.input, "", 0_u8, 0_u32));
            store.save(Table(9), &[&[0], &key[..]].concat(), &sequence);
        }
        for (name, value) in values {
            store.save(Table(30), name.as_bytes(), &(name, vec![*value], true));
        }
        let owner = hash("thistle/wallet-store", &(self.network, self.keys.view().public()));
        let (units, count) = (coins.iter().map(|it| it.input.amount.0).sum(), coins.len() as u64);
        let totals = (owner, [units, count, 0, count, pages, 0, 0, 0], [0_u32; 3], [false; 2]);
        store.save(Table(0), b"format", &format);
        store.save(Table(0), b"totals", &totals);
        store.sync().unwrap();
        store
    }
}
