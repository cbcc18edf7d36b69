//! Every member of a group is replaced, and a conflict is offered to the old group and the new.

use std::time::Duration;

use futures_util::future::join_all;
use thistle_bench::Coin;
use thistle_client::{Client, Error, Reading};
use thistle_crypto::PublicKey;
use thistle_fleet::{Condition, Fleet};
use thistle_history::FaultKind;
use thistle_money::Spend;

use crate::rig::{LIMIT, Rig};

/// How long a client that cannot succeed is left to try.
const HOPELESS: Duration = Duration::from_millis(500);

/// A saved spend, with a conflict and the coin that it paid.
struct Case {
    saved: Spend,
    conflict: Spend,
    paid: Coin,
}

/// Seven founders, which make the only group, and spends saved with them.
struct Scene {
    rig: Rig,
    founders: Vec<PublicKey>,
    untouched: Vec<Case>,
    attacked: Vec<Case>,
    /// Knows the founders, and can learn nothing else.
    stale: Client,
}

impl Scene {
    fn new() -> Self {
        let mut rig = Rig::start(7, 7);
        let case = |_| {
            let (_, coin) = rig.paid_coin();
            let (saved, paid) = coin.pass_on(rig.network, 0);
            rig.pay(&saved);
            Case { saved, conflict: coin.pass_on(rig.network, 1).0, paid }
        };
        let untouched = (0..40).map(case).collect();
        let founders = rig.fleet.roster().live().iter().map(|seat| seat.key).collect();
        Self {
            stale: rig.client().pinned().with_patience(HOPELESS),
            rig,
            founders,
            untouched,
            attacked: Vec::new(),
        }
    }

    /// Offers one conflict through a stale client and one through a current one, at the same time.
    fn attack(&mut self) {
        let cases = self.untouched.split_off(self.untouched.len() - 2);
        let clients = [self.stale.clone(), self.rig.client()];
        let results = self.rig.run(join_all(
            clients.iter().zip(&cases).map(|(client, case)| client.write(&case.conflict)),
        ));
        assert!(
            matches!(results[..], [Err(Error::Burnt(_) | Error::Unknown), Err(Error::Burnt(_))]),
            "{results:?}"
        );
        self.attacked.extend(cases);
    }

    fn await_live(&self, nodes: &[PublicKey]) {
        let are_live = |fleet: &Fleet| {
            nodes
                .iter()
                .all(|node| fleet.roster().get(node).is_some_and(|seat| seat.stage.is_live()))
        };
        self.rig.fleet.wait_until(LIMIT, "the joiners are members", are_live).unwrap();
    }

    fn await_gone(&self, nodes: &[PublicKey]) {
        let are_gone =
            |fleet: &Fleet| nodes.iter().all(|node| fleet.condition(node) == Condition::Gone);
        self.rig.fleet.wait_until(LIMIT, "the retirees have exited", are_gone).unwrap();
        self.rig.settle();
    }

    /// A client that has never heard of the founders.
    fn fresh_client(&self) -> Client {
        let client = self.rig.client().cold();
        client.add_contacts(&self.rig.fleet.current_network().seeds);
        client
    }

    fn finish(mut self) {
        assert!(
            self.rig.fleet.roster().live().iter().all(|seat| !self.founders.contains(&seat.key))
        );
        let fresh = self.fresh_client();
        let (attacked_now, spared) = self.untouched.split_at(2);
        for case in attacked_now {
            assert_eq!(self.rig.run(self.stale.write(&case.conflict)), Err(Error::Unknown));
            assert_eq!(
                self.rig.run(fresh.read(case.saved.key())),
                Ok(Reading::Valid(case.saved.compact()))
            );
        }
        for case in self.attacked.iter().chain(attacked_now) {
            assert!(matches!(self.rig.run(fresh.write(&case.conflict)), Err(Error::Burnt(_))));
            self.rig.assert_marked_and_burnt(&fresh, &case.saved);
        }
        for case in spared {
            self.rig.run(fresh.write(&case.paid.pass_on(self.rig.network, 0).0)).unwrap();
        }
        self.rig.finish();
    }
}

#[test]
fn one_by_one() {
    let mut scene = Scene::new();
    for founder in scene.founders.clone() {
        let joiner = scene.rig.fleet.join(1).unwrap();
        scene.await_live(&joiner);
        scene.attack();
        scene.rig.settle();
        scene.rig.fleet.strike(FaultKind::Retire, &[founder]).unwrap();
        scene.attack();
        scene.await_gone(&[founder]);
    }
    scene.finish();
}

#[test]
fn in_a_rush() {
    let mut scene = Scene::new();
    let joiners = scene.rig.fleet.join(7).unwrap();
    scene.await_live(&joiners[..1]);
    scene.attack();
    scene.await_live(&joiners);
    scene.rig.fleet.strike(FaultKind::Retire, &scene.founders).unwrap();
    // The founders may be gone before this client hears from them again.
    scene.rig.client().add_contacts(&Vec::from_iter(
        joiners.iter().map(|key| scene.rig.fleet.roster().get(key).unwrap().peer()),
    ));
    scene.attack();
    scene.await_gone(&scene.founders);
    scene.finish();
}

#[test]
fn a_wallet_returns_after_the_whole_fleet_has_changed() {
    let mut scene = Scene::new();
    let (client, case) = (scene.rig.client(), scene.untouched.pop().unwrap());
    let from_the_founders = client.save_routes();
    let replace = |scene: &Scene, founders: &[PublicKey]| {
        scene.await_live(&scene.rig.fleet.join(founders.len()).unwrap());
        scene.rig.fleet.strike(FaultKind::Retire, founders).unwrap();
        scene.await_gone(founders);
    };
    replace(&scene, &scene.founders[..3]);
    scene.rig.read(&case.saved);
    let from_halfway = client.save_routes();
    replace(&scene, &scene.founders[3..]);

    // Every seed is gone, but three members of a group that it once used remain.
    let valid = Ok(Reading::Valid(case.saved.compact()));
    let returning = client.cold();
    returning.load_routes(&from_halfway).unwrap();
    assert_eq!(scene.rig.run(returning.read(case.saved.key())), valid);

    // This one knows nobody alive. It must not guess, and needs only new seeds.
    let lost = client.cold();
    lost.load_routes(&from_the_founders).unwrap();
    assert_eq!(
        scene.rig.run(lost.with_patience(HOPELESS).read(case.saved.key())),
        Err(Error::Unavailable)
    );
    lost.add_contacts(&scene.rig.fleet.current_network().seeds);
    assert_eq!(scene.rig.run(lost.read(case.saved.key())), valid);
    scene.finish();
}
