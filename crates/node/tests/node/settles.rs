//! Settles: what has one marked, and what a marked one outlives.

use thistle_client::{Error, Settled};
use thistle_crypto::Hash;
use thistle_money::{Effect, Lock, Spend, Transaction};
use thistle_protocol::{Record, Refusal, Reply, Request, ShortCertificate, Stance};
use thistle_world::{Id, Purse};

use crate::{SOON, Scene, is_burnt, lock, record};

impl Scene {
    /// Has a spend saved, and gives the vouches for its settle.
    pub fn vouches(&mut self, spend: &Spend) -> ShortCertificate {
        let (client, spend) = (self.world.client(self.client), spend.clone());
        let write = async move { client.write_with(&spend, Vec::new(), true).await };
        self.world.block_on(self.client, write).unwrap().short
    }

    pub fn settle(
        &mut self,
        lock: Lock,
        vouches: Option<ShortCertificate>,
    ) -> Result<Settled, Error> {
        let client = self.world.client(self.client);
        self.world.block_on(self.client, async move { client.settle(lock, vouches, SOON).await })
    }

    /// Whether one member acknowledges the settle, once it is shown `vouches`.
    pub fn hand(&mut self, node: Id, lock: Lock, vouches: &ShortCertificate) -> bool {
        let reply = self.ask(node, Request::Settle { lock, vouches: Some(vouches.clone()) });
        matches!(reply, Reply::Settle { settle: Stance::Speaks(_), .. })
    }

    /// Has the first genesis coin sign again, until its whole group knows.
    fn burn(&mut self) {
        let rival = self.world.purse(0).pay(200).0;
        assert!(matches!(self.write(&rival), Err(Error::Burnt(_))));
        self.await_records(&self.world.group(rival.address()), rival.address(), is_burnt);
    }
}

#[test]
fn a_coin_is_spent_only_once_every_input_that_pays_it_is_settled_which_takes_no_key() {
    let mut scene = Scene::new(20);
    let (spends, coin) = Purse::merge(&[0, 1].map(|index| scene.world.purse(index)), 100);
    spends.iter().for_each(|spend| drop(scene.vouches(spend)));
    let child = coin.pay(101).0;
    for (spend, refusal) in spends.iter().zip([Refusal::ParentMissing, Refusal::ParentHalfSaved]) {
        assert_eq!(scene.write(&child), Err(Error::Refused(refusal)));
        assert!(matches!(scene.settle(lock(spend), None), Ok(Settled::Saved(_))));
    }
    scene.write(&child).unwrap();
}

#[test]
fn a_settle_is_refused_if_its_parent_is_missing_another_spend_burnt_or_a_ticket() {
    let mut scene = Scene::new(7);
    let [saved, other, missing] =
        [(0, 100), (0, 101), (1, 102)].map(|(from, to)| scene.world.purse(from).pay(to).0);
    let coin = scene.world.purse(2);
    let ticket = Transaction { inputs: vec![coin.input], effect: Effect::Ticket(Hash::default()) };
    let ticket = coin.sign(&ticket.assemble(scene.world.network().id()).unwrap());
    scene.write(&ticket).unwrap();
    let vouches = scene.vouches(&saved);
    for spend in [&other, &missing, &ticket] {
        assert_eq!(scene.settle(lock(spend), None), Ok(Settled::Unpaid));
    }
    scene.burn();
    assert_eq!(scene.settle(lock(&saved), Some(vouches)), Ok(Settled::Burnt));
    scene.world.run_for(SOON);
    for node in scene.world.nodes() {
        let held = [&saved, &other, &missing, &ticket]
            .map(|it| record(&scene.world, node, lock(it).address()));
        assert_eq!(held, [None, None, None, None]);
    }
}

#[test]
fn a_final_payment_stays_spendable_after_its_payers_burn_and_a_whole_new_group() {
    let mut scene = Scene::new(20);
    let (spend, coin) = scene.world.purse(0).pay(100);
    scene.write(&spend).unwrap();
    scene.burn();
    for node in scene.world.group(spend.address()) {
        scene.world.retire(node);
        assert!(scene.world.run_until(10 * SOON, |world| world.has_retired(node)));
        assert!(matches!(scene.settle(lock(&spend), None), Ok(Settled::Saved(_))));
    }
    scene.write(&coin.pay(101).0).unwrap();
}

#[test]
fn three_marks_of_a_settle_spread_after_a_burn_and_two_do_not() {
    for markers in [2, 3] {
        let mut scene = Scene::new(7);
        let (nodes, spend) = (scene.world.nodes(), scene.world.purse(0).pay(100).0);
        let (lock, vouches) = (lock(&spend), scene.vouches(&spend));
        assert!(nodes[..markers].iter().all(|node| scene.hand(*node, lock, &vouches)));
        scene.burn();
        scene.world.run_for(2 * SOON);
        let has_mark = |node: &&Id| {
            record(&scene.world, **node, lock.address()).is_some_and(|it| it.is_marked())
        };
        assert_eq!(nodes.iter().filter(has_mark).count(), if markers == 3 { 7 } else { 2 });
        assert_eq!(scene.settle(lock, None) == Ok(Settled::Burnt), markers == 2);
    }
}

#[test]
fn after_a_change_of_group_old_vouches_mark_nothing_and_the_client_gets_new_ones() {
    let mut scene = Scene::new(20);
    let spend = scene.world.purse(0).pay(100).0;
    let (lock, vouches) = (lock(&spend), scene.vouches(&spend));
    let leaver = scene.world.group(spend.address())[0];
    scene.world.retire(leaver);
    assert!(scene.world.run_until(10 * SOON, |world| world.has_retired(leaver)));
    let group = scene.world.group(spend.address());
    assert!(!group.iter().any(|node| scene.hand(*node, lock, &vouches)));
    assert!(matches!(scene.settle(lock, Some(vouches)), Ok(Settled::Saved(_))));
    scene.await_records(&group, lock.address(), Record::is_marked);
}

#[test]
fn a_settle_outlives_a_power_cut_of_its_whole_group() {
    let mut scene = Scene::new(7);
    let (nodes, coin) = (scene.world.nodes(), scene.paid(100));
    nodes.iter().for_each(|node| scene.world.crash(*node));
    nodes.iter().for_each(|node| scene.world.restart(*node));
    scene.world.settle();
    scene.burn();
    scene.write(&coin.pay(101).0).unwrap();
}

#[test]
fn whoever_waits_for_a_settle_gets_its_certificate_and_brings_none_about() {
    let mut scene = Scene::new(7);
    let spend = scene.world.purse(0).pay(100).0;
    let (lock, vouches) = (lock(&spend), scene.vouches(&spend));
    let wait = |scene: &mut Scene| {
        let client = scene.world.client(scene.client);
        scene.world.spawn(scene.client, async move { client.await_settle(lock.address()).await })
    };
    let in_vain = wait(&mut scene);
    assert!(scene.world.finish(in_vain).is_err());
    let waiting = wait(&mut scene);
    scene.world.run_for(SOON / 100);
    let settled = scene.settle(lock, Some(vouches)).unwrap().saved().unwrap();
    assert_eq!(
        scene.world.finish(waiting).unwrap().certificate.statement,
        settled.certificate.statement
    );
}
