//! Double spends. The cheat sees everything, and offers each half where it can do most harm.

use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use thistle_client::Client;
use thistle_crypto::Hash;
use thistle_history::Recorder;
use thistle_money::{
    Address, Amount, Delivery, Effect, Note, OneTimeKey, Source, Spend, Transaction, TxId,
};
use thistle_overlay::GroupId;
use thistle_protocol::replication::Word;
use thistle_protocol::{Message, Record, Request, ShortId, position_of};
use thistle_store::Store;
use thistle_world::{Filter, Id, Purse, Verdict, World};

use crate::failure::{Checked, require};
use crate::journal::Journal;
use crate::oracle::record;
use crate::recovery::REPAIR_LIMIT;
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
    /// That wallet's owner, and the key that it is paid at.
    bait: Option<(usize, OneTimeKey)>,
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
                writes.push(client.clone().spawn(async move { client.write(&spend).await }));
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

    /// How many of a cheat's payments to `owner` no reader can tell from final ones. The payer's key is
    /// burnt, too few honest members have marked the settle for that to spread, and with the liars they
    /// leave no majority to deny it, in its present group or in one that gave the mark.
    pub fn undecidable_baits(&self, owner: usize) -> u64 {
        let (quorum, burnt) = (self.world.network().quorum(), self.conflicts());
        // A node that has retired has said all that it had.
        let is_unheard = |id: Id| {
            self.world.is_lying(id) || !self.world.is_running(id) && !self.world.has_retired(id)
        };
        let is_undecidable = |address: Address| {
            let is_marked = |id: Id| {
                let held = self.world.node(id).and_then(|node| record(node, address));
                held.is_some_and(|held| held.is_marked())
            };
            let is_marker = |id: &&Id| !self.premise.is_liar(**id) && is_marked(**id);
            // One that the premise counts as a liar for its old disk or its copy answers truly.
            let may_not_deny = |id: &&Id| {
                self.world.is_lying(**id) || !self.world.is_running(**id) || is_marked(**id)
            };
            let (group, faults) = (self.world.group(address), quorum.faults());
            let is_word_held = |tx, speaker| self.is_word_held(address, tx, speaker);
            (1..=faults).contains(&group.iter().filter(is_marker).count())
                && group.iter().filter(may_not_deny).count() > faults
                || self.oracle.marks.is_undecidable(address, quorum, is_unheard, is_word_held)
                || self.churn.hasty.undecidable.contains(&address)
        };
        let duels = self.duels.open.iter().filter(|duel| burnt.contains(&duel.key));
        let posted = duels.flat_map(|duel| &duel.halves).filter(|half| half.note.is_none());
        let baits = posted.filter_map(|half| half.bait);
        baits.filter(|(to, key)| *to == owner && is_undecidable(key.address())).count() as u64
    }

    /// Whether a member at `address` holds the word of `speaker` for a mark of `tx`.
    fn is_word_held(&self, address: Address, tx: TxId, speaker: Id) -> bool {
        let word = Word { tx: ShortId::of(tx), speaker: self.world.peer(speaker).key };
        let mut members =
            self.world.group(address).into_iter().filter_map(|id| self.world.node(id));
        members.any(|node| matches!(node.item(&word.key(address)), Ok(Some(_))))
    }

    /// Notes the cheats' payments that [hasty losses](crate::hasty_losses) have left undecidable.
    pub fn note_hasty_losses(&mut self) {
        if !self.churn.hasty.is_any_recent() || !self.premise.has_losses() {
            return;
        }
        let (roster, quorum) = (self.world.roster(), self.shape.quorum);
        let is_undecidable = |address: &Address| {
            let (group, position) = (self.world.group(*address), position_of(address));
            let distance = |id: &Id| {
                roster.get(&self.world.peer(*id).key).map(|seat| seat.position.distance(position))
            };
            let radius = group.last().and_then(distance);
            // The group as it was before the recent losses.
            let mut earlier = self.world.nodes();
            earlier.retain(|id| {
                group.contains(id)
                    || (self.churn.hasty.is_recent(*id) || self.premise.is_lost(*id))
                        && distance(id).is_some_and(|it| Some(it) < radius)
            });
            earlier.sort_by_key(distance);
            earlier.truncate(quorum.size());
            let is_unheard = |id: &&Id| {
                self.world.is_lying(**id)
                    || self.premise.is_lost(**id)
                    || self.churn.hasty.is_recent(**id)
            };
            let held = group.iter().find_map(|id| record(self.world.node(*id)?, *address));
            let has_spoken = |id: &Id| {
                let is_held = |it: &Record| self.is_word_held(*address, it.tx, *id);
                self.world.is_lying(*id) && held.as_ref().is_some_and(is_held)
            };
            earlier.iter().any(has_spoken)
                && earlier.iter().filter(is_unheard).count() > quorum.faults()
        };
        let baits = self.duels.open.iter().flat_map(|duel| &duel.halves).filter_map(|it| it.bait);
        let found = Vec::from_iter(baits.map(|(_, key)| key.address()).filter(is_undecidable));
        self.churn.hasty.undecidable.extend(found);
    }

    fn sign_half(&mut self, purses: &[Purse]) -> Half {
        let network = self.world.network().id();
        let inputs: Vec<_> = purses.iter().map(|purse| purse.input).collect();
        let total: u64 = inputs.iter().map(|input| input.amount.0).sum();
        let delivery = self.owners.any_keys(&mut self.random).map(|(owner, keys)| {
            let delivery = Delivery::new(
                &keys,
                &Hash(self.random.random()),
                Source::Lead(inputs[0].key),
                1,
                BAIT,
            );
            (owner, delivery.expect("a wallet's keys are usable"))
        });
        let (name, bait) = (
            self.random.random(),
            delivery.as_ref().map(|(_, delivery)| delivery.input().output()),
        );
        let baited = delivery.as_ref().map(|(owner, delivery)| (*owner, delivery.input().key));
        let rest = Amount(total - bait.map_or(0, |bait| bait.amount.0));
        let effect = Effect::Pay([Purse::output(name, rest)].into_iter().chain(bait).collect());
        let assembled = Transaction { inputs, effect }.assemble(network).expect("the sums agree");
        let note = delivery.zip(assembled.output(1)).map(|((owner, delivery), (_, origin))| {
            (
                owner,
                delivery.note(origin, &format!("bait {}", purses[0].key())).expect("the memo fits"),
            )
        });
        let child = Purse::paid_by(network, &assembled, 0, name).pay(self.random.random()).0;
        Half {
            tx: assembled.id(),
            spends: purses.iter().map(|purse| purse.sign(&assembled)).collect(),
            child,
            note,
            bait: baited,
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
        self.offer_to_some(&spend, 0);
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

    pub fn offer(&mut self, to: Id, spend: &Spend) {
        let body = Request::Write {
            spend: Box::new(spend.clone()),
            parents: Vec::new(),
            has_settle: self.random.random(),
        };
        self.journal.offer(&self.world, spend);
        self.request(to, body);
    }

    /// Sends one request from a cheat, which knows what each node believes.
    pub fn request(&mut self, to: Id, body: Request) {
        let position = position_of(&body.address());
        let sealed = self.world.node(to).and_then(|node| node.sealed_group(position));
        let group = sealed.map_or(GroupId::NONE, |group| group.id());
        self.world.send(
            self.duels.cheats[0],
            to,
            Message::request(self.random.random(), group, body),
        );
    }

    /// Offers a node that has just sealed the second half of each duel that it knows nothing of.
    pub fn ambush(&mut self, id: Id) {
        let Some(node) = self.world.node(id) else { return };
        let is_open = |duel: &&Duel| {
            let address = duel.key.address();
            duel.is_ambush
                && node.sealed_group(position_of(&address)).is_some()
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

    /// Offers a half to a few nodes, members or not.
    pub fn offer_by_hand(&mut self) -> Option<()> {
        let spend = self.some_half()?.spends[0].clone();
        let mut nodes = if self.random.random_bool(0.8) {
            self.world.group(spend.address())
        } else {
            self.world.nodes()
        };
        nodes.retain(|_| self.random.random_bool(0.4));
        nodes.into_iter().for_each(|id| self.offer(id, &spend));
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
        client.clone().spawn(async move { client.write(&spend).await });
    }

    /// Writes a half as a wallet would, and tells the wallet that it pays.
    pub fn offer_by_client(&mut self) -> Option<()> {
        let half = self.some_half()?;
        let (spends, note) = (half.spends.clone(), half.note.take());
        let count = self.random.random_range(1..=spends.len());
        spends.into_iter().take(count).for_each(|spend| self.write(spend));
        if let Some((owner, note)) = note {
            let (client, inbox) =
                (self.world.client(self.duels.cheats[1]), self.owners.inbox(owner, &self.world));
            client.clone().spawn(async move { client.post(inbox, &note).await });
        }
        Some(())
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
        self.offer_to_some(&child, usize::MAX);
        Some(())
    }

    /// Has a few members mark a child of the latest first half, and burns its parent as they do.
    pub fn strand_child(&mut self) -> Option<()> {
        let [first, second] = &self.duels.open.last()?.halves;
        let (child, rival) = (first.child.clone(), second.spends[0].clone());
        let count = self.random.random_range(1..=self.shape.quorum.witnesses());
        self.offer_to_some(&child, count);
        let (client, pause) = (self.world.client(self.duels.cheats[0]), self.shape.links.delay * 5);
        self.journal.offer(&self.world, &rival);
        client.clone().spawn(async move {
            client.sleep(pause).await;
            client.with_label(Recorder::CHEAT).write(&rival).await
        });
        Some(())
    }

    /// Offers `spend` to `count` honest members, and to the liars.
    fn offer_to_some(&mut self, spend: &Spend, count: usize) {
        let mut nodes = self.sealed_at(spend.address());
        nodes.shuffle(&mut self.random);
        nodes.truncate(count);
        nodes.extend(self.world.nodes().into_iter().filter(|id| self.world.is_lying(*id)));
        nodes.into_iter().for_each(|id| self.offer(id, spend));
    }

    /// Makes a quorum read, for the history.
    pub fn read(&mut self) -> Option<()> {
        let key = self.duels.open.choose(&mut self.random)?.key;
        let client = self.some_client(self.duels.honest_client);
        client.clone().spawn(async move { client.read(key).await });
        Some(())
    }
}
