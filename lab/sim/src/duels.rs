//! Double spends. The cheat sees everything, and offers each half where it can do most harm.

use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use thistle_client::Client;
use thistle_crypto::Hash;
use thistle_history::Recorder;
use thistle_money::{
    Address, Amount, Delivery, Effect, Lock, Note, OneTimeKey, Source, Spend, Transaction, TxId,
};
use thistle_overlay::GroupId;
use thistle_protocol::replication::Word;
use thistle_protocol::{Message, Request, ShortCertificate, ShortId, position_of};
use thistle_store::Store;
use thistle_world::{Filter, Id, Purse, Verdict, World};

use crate::failure::{Checked, require};
use crate::forging::lock_of;
use crate::journal::Journal;
use crate::oracle::{record, settle_in};
use crate::recovery::{BURN_LIMIT, REPAIR_LIMIT};
use crate::trial::Trial;
use crate::weather::Kinds;

/// A cheat tries this many keys, and takes the one whose group has most liars.
pub const PURSES_PER_DUEL: usize = 4;
/// What a half pays to a wallet, if there are any.
const BAIT: Amount = Amount(1000);

/// One of two transactions that share a key.
struct Half {
    tx: TxId,
    /// That of the shared key first.
    spends: Vec<Spend>,
    /// Of one of its outputs.
    child: Spend,
    /// For a wallet that it pays, until it is posted.
    note: Option<(usize, Note)>,
    /// That wallet's owner.
    payee: Option<usize>,
}

pub struct Duel {
    pub key: OneTimeKey,
    halves: [Half; 2],
    /// Whether the second half is offered to each node the moment that it seals without the first.
    /// If not, the first may live long enough to have children.
    is_ambush: bool,
}

pub struct Duels {
    purses: Vec<Purse>,
    pub open: Vec<Duel>,
    cheats: [Id; 2],
    pub honest_client: Id,
    /// Knows only the groups that it knew when the first duel began.
    stale: Option<Client>,
}

impl Duels {
    pub fn new(world: &mut World, journal: &Journal, purses: Vec<Purse>) -> Self {
        let [one, other, honest_client] = std::array::from_fn(|_| world.add_client());
        [one, other, honest_client].into_iter().for_each(|client| journal.follow(world, client));
        Self { purses, open: Vec::new(), cheats: [one, other], honest_client, stale: None }
    }
}

impl Trial {
    /// The address of the latest duel.
    pub fn contested(&self) -> Option<Address> {
        self.duels.open.last().map(|duel| duel.key.address())
    }

    /// Spends some of a storm's purses once. A genesis coin has no parents to be out of reach.
    pub fn deepen_purses(&mut self) -> Checked {
        let (client, mut writes) = (self.world.client(self.duels.honest_client), Vec::new());
        for purse in self.duels.purses.iter_mut().filter(|_| !self.shape.is_siege) {
            if self.random.random_ratio(1, 3) {
                let ((spend, paid), client) = (purse.pay(self.random.random()), client.clone());
                *purse = paid;
                writes.push(
                    client.clone().spawn(async move { client.write_and_settle(&spend).await }),
                );
            }
        }
        self.wait_until("unavailable", REPAIR_LIMIT, |_| {
            writes.iter().any(|write| !write.is_finished()).then(|| "a write goes on".to_owned())
        })?;
        for mut write in writes {
            let outcome = write.try_take().expect("the write has finished");
            require!("unavailable", outcome.is_ok(), "a calm network answered {outcome:?}");
        }
        Ok(())
    }

    /// Notes which halves an honest node holds at the end of a turn.
    pub fn note_halves(&mut self, id: Id) {
        // A second copy counts as a liar, and is removed with its disk.
        let is_honest = !self.premise.is_liar(id) && !self.world.is_copy(id);
        let Some(node) = self.world.node(id).filter(|_| is_honest) else { return };
        // A stand-in disk is thrown away when the real one comes back, which answers only for its own.
        if !self.world.disk(id).is_dirty() && !self.mounts.is_away(id) {
            for duel in &self.duels.open {
                self.oracle.halves.note(id, node, duel.key.address());
            }
        }
    }

    /// The keys that must burn: honest nodes hold both spends between them, or had to keep them.
    pub fn conflicts(&self) -> Vec<OneTimeKey> {
        let keepers = self.world.honest_nodes().filter(|(id, _)| !self.premise.is_liar(*id));
        let keepers: Vec<_> = keepers.map(|(_, node)| node).collect();
        let is_conflict = |duel: &&Duel| {
            let address = duel.key.address();
            duel.halves.iter().all(|half| self.oracle.halves.is_held(&keepers, address, half.tx))
        };
        self.duels.open.iter().filter(is_conflict).map(|duel| duel.key).collect()
    }

    /// How many notes cheats have posted to `owner` whose keys are burnt, and whose settles no reader can tell
    /// from saved ones.
    pub fn undecidable_baits(&self, owner: usize) -> u64 {
        let (quorum, burnt) = (self.world.network().quorum(), self.conflicts());
        // A node that has retired has said all that it had.
        let is_unheard = |id| {
            self.world.is_lying(id) || !self.world.is_running(id) && !self.world.has_retired(id)
        };
        let is_undecidable = |half: &&Half| {
            let address = Lock { key: half.spends[0].key, tx: half.tx }.address();
            let is_word_held = |speaker| self.is_word_held(address, half.tx, speaker);
            self.oracle.marks.is_undecidable((address, half.tx), quorum, is_unheard, is_word_held)
        };
        let duels = self.duels.open.iter().filter(|duel| burnt.contains(&duel.key));
        let is_posted = |half: &&Half| half.payee == Some(owner) && half.note.is_none();
        duels.flat_map(|duel| &duel.halves).filter(is_posted).filter(is_undecidable).count() as u64
    }

    /// Whether a member at `address` holds the word of `speaker` for a mark of `tx`.
    fn is_word_held(&self, address: Address, tx: TxId, speaker: Id) -> bool {
        let word = Word { tx: ShortId::of(tx), speaker: self.world.peer(speaker).key };
        let mut members =
            self.world.group(address).into_iter().filter_map(|id| self.world.node(id));
        members.any(|node| matches!(node.item(&word.key(address)), Ok(Some(_))))
    }

    /// Whatever a cheat has signed since, its final payments can be spent, by a client that knows only the seeds.
    pub fn spend_final_halves(&mut self) -> Checked {
        let client = self.world.client(self.duels.honest_client).cold();
        let halves = self.duels.open.iter().flat_map(|duel| &duel.halves);
        let spend = |half: &Half| {
            let (client, child) = (client.clone(), half.child.clone());
            let write = client.clone().spawn(async move {
                while client.write_and_settle(&child).await.is_err() {
                    client.sleep(Duration::from_secs(1)).await;
                }
            });
            (half.tx, write)
        };
        let writes = Vec::from_iter(halves.filter(|it| self.oracle.is_final(it.tx)).map(spend));
        self.outcome.tally.add("final_halves", writes.len() as u64);
        self.wait_until("frozen", BURN_LIMIT, |_| {
            let (tx, _) = writes.iter().find(|(_, write)| !write.is_finished())?;
            Some(format!("{tx} is final, and its output cannot be spent"))
        })
    }

    fn sign_half(&mut self, purses: &[Purse]) -> Half {
        let network = self.world.network().id();
        let inputs: Vec<_> = purses.iter().map(|purse| purse.input).collect();
        let total: u64 = inputs.iter().map(|input| input.amount.0).sum();
        let memo = format!("bait {}", purses[0].key());
        let delivery = self.owners.any_keys(&mut self.random).map(|(owner, keys)| {
            let (secret, source) = (Hash(self.random.random()), Source::Lead(inputs[0].key));
            // Some keys are of an earlier release's kind, which the recipient must collect.
            let delivery = if self.shape.script.is_none() && secret.0[0].is_multiple_of(4) {
                Delivery::new(&keys, &secret, source, 1, BAIT)
            } else {
                Delivery::with_memo(&keys, &secret, source, 1, BAIT, &memo)
            };
            (owner, delivery.expect("a wallet's keys are usable"))
        });
        let (name, bait) = (
            self.random.random(),
            delivery.as_ref().map(|(_, delivery)| delivery.input().output()),
        );
        let rest = Amount(total - bait.map_or(0, |bait| bait.amount.0));
        let effect = Effect::Pay([Purse::output(name, rest)].into_iter().chain(bait).collect());
        let assembled = Transaction { inputs, effect }.assemble(network).expect("the sums agree");
        let note = delivery.zip(assembled.output(1)).map(|((owner, delivery), (_, origin))| {
            (owner, delivery.note(origin, &memo).expect("the memo fits"))
        });
        let child = Purse::paid_by(network, &assembled, 0, name).pay(self.random.random()).0;
        Half {
            tx: assembled.id(),
            spends: purses.iter().map(|purse| purse.sign(&assembled)).collect(),
            child,
            payee: note.as_ref().map(|(owner, _)| *owner),
            note,
        }
    }

    /// Signs the first of `purses` twice, and returns its first spend.
    fn sign_duel(&mut self, purses: &[Purse]) -> Spend {
        let halves = [self.sign_half(purses), self.sign_half(&purses[..1])];
        let (key, spend) = (purses[0].key(), halves[0].spends[0].clone());
        self.world.trace(format_args!(
            "duel at {}: {} or {}",
            key.address(),
            halves[0].tx,
            halves[1].tx
        ));
        self.duels.open.push(Duel { key, halves, is_ambush: self.random.random_bool(0.5) });
        spend
    }

    /// A script's cast is lined up at the first purse's address.
    pub fn scripted_purse(&mut self) -> Purse {
        self.duels.purses.remove(0)
    }

    pub fn sign_scripted_duel(&mut self) -> Spend {
        let purse = self.scripted_purse();
        self.sign_duel(&[purse])
    }

    /// The same with both spends, and no ambush.
    pub fn sign_scripted_halves(&mut self) -> [Spend; 2] {
        self.sign_scripted_duel();
        let duel = self.duels.open.last_mut().expect("it has just been signed");
        duel.is_ambush = false;
        duel.halves.each_ref().map(|half| half.spends[0].clone())
    }

    /// The same with a second input in the first half, whose spends it returns.
    pub fn sign_scripted_merge(&mut self) -> Vec<Spend> {
        let purses = [self.scripted_purse(), self.scripted_purse()];
        self.sign_duel(&purses);
        let duel = self.duels.open.last_mut().expect("it has just been signed");
        duel.is_ambush = false;
        duel.halves[0].spends.clone()
    }

    /// Tells the wallet that the latest first half pays.
    pub fn post_scripted_note(&mut self) {
        let note = self.duels.open.last_mut().and_then(|duel| duel.halves[0].note.take());
        self.post(note);
    }

    /// Signs a key twice, and saves the first half with as few honest members as can be.
    pub fn open_duel(&mut self) -> Option<()> {
        let rest = self.duels.purses.len().checked_sub(PURSES_PER_DUEL)?;
        let mut purses = self.duels.purses.split_off(rest);
        purses.sort_by_cached_key(|purse| std::cmp::Reverse(self.liars_at(purse.key().address())));
        let inputs = if self.random.random_ratio(1, 4) { 2 } else { 1 };
        let spend = self.sign_duel(&purses[..inputs]);
        let key = spend.key;
        let mut told = self.sealed_at(key.address());
        let liars = self.liars_at(key.address());
        told.shuffle(&mut self.random);
        let enough = self.shape.quorum.majority().saturating_sub(liars);
        told.truncate(if self.random.random_bool(0.7) {
            enough
        } else {
            self.random.random_range(0..=enough)
        });
        told.iter().for_each(|id| self.offer(*id, &spend));
        self.some_members(key.address(), 0).into_iter().for_each(|id| self.offer(id, &spend));
        if self.random.random_bool(0.8) {
            self.silence(told);
        }
        Some(())
    }

    /// The honest nodes that hold a spend of the contested key.
    pub fn knowers(&self) -> Vec<Id> {
        let knows = |node| self.contested().is_some_and(|address| record(node, address).is_some());
        self.world.honest_nodes().filter(|(_, node)| knows(node)).map(|(id, _)| id).collect()
    }

    /// Only the nodes that know nothing of the contested key are heard in a handover.
    pub fn gag(&mut self) {
        self.silence(self.knowers());
    }

    pub fn silence(&mut self, nodes: Vec<Id>) -> Filter {
        self.world.trace(format_args!("gag {nodes:?}"));
        self.add_filter(move |envelope| {
            let is_leak =
                nodes.contains(&envelope.from) && Kinds::SPREADING.contains(&envelope.message);
            if is_leak { Verdict::Drop } else { Verdict::Pass }
        })
    }

    fn liars_at(&self, address: Address) -> usize {
        self.world.group(address).iter().filter(|id| self.premise.is_liar(**id)).count()
    }

    fn sealed_at(&self, address: Address) -> Vec<Id> {
        let sealed = self
            .world
            .honest_nodes()
            .filter(|(_, node)| node.sealed_group(position_of(&address)).is_some());
        sealed.map(|(id, _)| id).collect()
    }

    /// Sends `spend` with its settle, and no certificates.
    pub fn offer(&mut self, to: Id, spend: &Spend) {
        self.offer_with(to, spend, Vec::new(), !self.is_withheld(spend));
    }

    /// Whether the cheat sends the settle of `spend` only by itself, which may be after the burn.
    fn is_withheld(&self, spend: &Spend) -> bool {
        self.shape.script.is_none() && spend.key.0.0[0].is_multiple_of(3)
    }

    pub fn offer_with(
        &mut self,
        to: Id,
        spend: &Spend,
        parents: Vec<Option<ShortCertificate>>,
        has_settle: bool,
    ) {
        self.journal.offer(&self.world, spend);
        self.request(to, Request::Write { spend: Box::new(spend.clone()), parents, has_settle });
    }

    /// Sends one request from a cheat, which knows what each node believes.
    pub fn request(&mut self, to: Id, body: Request) {
        if let Some(lock) = settle_in(&body) {
            self.journal.begin_settle(self.world.now(), lock);
        }
        let position = position_of(&body.address());
        let sealed = self.world.node(to).and_then(|node| node.sealed_group(position));
        let group = sealed.map_or(GroupId::NONE, |group| group.id());
        self.world.send(
            self.duels.cheats[0],
            to,
            Message::request(self.random.random(), group, body),
        );
    }

    /// Offers a node that has just sealed, or begun to bridge, the second half of each duel that it knows nothing of.
    pub fn ambush(&mut self, id: Id) {
        let Some(node) = self.world.node(id) else { return };
        let is_open = |duel: &&Duel| {
            let address = duel.key.address();
            duel.is_ambush
                && node.mandate(position_of(&address)).is_some()
                && record(node, address).is_none()
        };
        let rivals: Vec<Spend> = self
            .duels
            .open
            .iter()
            .filter(is_open)
            .map(|duel| duel.halves[1].spends[0].clone())
            .collect();
        self.outcome.tally.add("ambush", rivals.len() as u64);
        rivals.iter().for_each(|spend| self.offer(id, spend));
    }

    fn some_half(&mut self) -> Option<&mut Half> {
        let newest = self.duels.open.len().checked_sub(1)?;
        let index =
            if self.random.random() { newest } else { self.random.random_range(0..=newest) };
        Some(&mut self.duels.open[index].halves[usize::from(self.random.random_ratio(1, 3))])
    }

    /// Offers a half to a few nodes, members or not, and perhaps its settle too.
    pub fn offer_by_hand(&mut self) -> Option<()> {
        let spend = self.some_half()?.spends[0].clone();
        let mut nodes = if self.random.random_bool(0.8) {
            self.world.group(spend.address())
        } else {
            self.world.nodes()
        };
        nodes.retain(|_| self.random.random_bool(0.4));
        nodes.iter().for_each(|id| self.offer(*id, &spend));
        if self.random.random() {
            nodes.iter().for_each(|id| self.offer_settle(*id, lock_of(&spend)));
        }
        Some(())
    }

    /// A client with fresh, empty or frozen caches.
    fn some_client(&mut self, id: Id) -> Client {
        let client = self.world.client(id).with_patience(Duration::from_secs(4));
        match self.random.random_range(0..4) {
            0 => client.cold(),
            1 => self.duels.stale.get_or_insert_with(|| client.pinned()).clone(),
            _ => client,
        }
    }

    fn write(&mut self, spend: Spend) {
        let cheat = self.duels.cheats[self.random.random_range(0..2)];
        let client = self.some_client(cheat).with_label(Recorder::CHEAT);
        self.journal.offer(&self.world, &spend);
        if self.is_withheld(&spend) {
            client.clone().spawn(async move { client.write(&spend).await });
            return;
        }
        for lock in
            spend.origin.locks(self.world.network().id()).into_iter().chain([lock_of(&spend)])
        {
            self.journal.begin_settle(self.world.now(), lock);
        }
        client.clone().spawn(async move { client.write_and_settle(&spend).await });
    }

    /// Writes a half as a wallet would, and tells the wallet that it pays.
    pub fn offer_by_client(&mut self) -> Option<()> {
        let half = self.some_half()?;
        let (spends, note) = (half.spends.clone(), half.note.take());
        let count = self.random.random_range(1..=spends.len());
        spends.into_iter().take(count).for_each(|spend| self.write(spend));
        self.post(note);
        Some(())
    }

    fn post(&mut self, note: Option<(usize, Note)>) {
        if let Some((owner, note)) = note {
            let (client, inbox) =
                (self.world.client(self.duels.cheats[1]), self.owners.inbox(owner, &self.world));
            client.clone().spawn(async move { client.post(inbox, &note).await });
        }
    }

    /// Spends an output of a half, whatever has become of that half.
    pub fn offer_child(&mut self) -> Option<()> {
        let child = self.some_half()?.child.clone();
        self.write(child);
        Some(())
    }

    /// The same, straight to each member and to the liars.
    pub fn offer_child_by_hand(&mut self) -> Option<()> {
        let child = self.some_half()?.child.clone();
        for id in self.some_members(child.address(), usize::MAX) {
            self.offer_certified(id, &child);
        }
        Some(())
    }

    /// Has a few members mark the settle of the latest first half, and burns its parent as they do.
    pub fn strand_settle(&mut self) -> Option<()> {
        let [first, second] = &self.duels.open.last()?.halves;
        let (lock, rival) = (lock_of(&first.spends[0]), second.spends[0].clone());
        let count = self.random.random_range(1..=self.shape.quorum.witnesses());
        self.some_members(lock.address(), count)
            .into_iter()
            .for_each(|id| self.offer_settle(id, lock));
        let (client, pause) = (self.world.client(self.duels.cheats[0]), self.shape.links.delay * 5);
        self.journal.offer(&self.world, &rival);
        client.clone().spawn(async move {
            client.sleep(pause).await;
            client.with_label(Recorder::CHEAT).write(&rival).await
        });
        Some(())
    }

    /// `count` honest members, and the liars.
    fn some_members(&mut self, address: Address, count: usize) -> Vec<Id> {
        let mut nodes = self.sealed_at(address);
        nodes.shuffle(&mut self.random);
        nodes.truncate(count);
        nodes.extend(self.world.nodes().into_iter().filter(|id| self.world.is_lying(*id)));
        nodes
    }

    /// Makes quorum reads of a key and of a settle, for the history.
    pub fn read(&mut self) -> Option<()> {
        let lock = lock_of(&self.duels.open.choose(&mut self.random)?.halves[0].spends[0]);
        let client = self.some_client(self.duels.honest_client);
        client.clone().spawn(async move {
            (
                client.read(lock.key).await,
                client.standing(lock.key).await,
                client.is_settled(lock).await,
            )
        });
        Some(())
    }
}
