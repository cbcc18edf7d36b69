//! What a group still does between a change and its seal, which these tests put off.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::{Accepted, Error};
use thistle_crypto::SecretKey;
use thistle_money::{Address, Spend};
use thistle_overlay::GroupId;
use thistle_protocol::{Message, Reply, Request, position_of};
use thistle_world::{Filter, Id, Links, Plan, Purse, Verdict, World};

use crate::inboxes::note;
use crate::{SOON, Scene, lock, write};

pub const ROUND_TRIP: Duration = Duration::from_millis(80);

/// Twenty nodes, and a spend of a genesis coin.
pub fn scene() -> (Scene, Spend) {
    let links = Links { delay: ROUND_TRIP / 2, jitter: Duration::ZERO, ..Links::default() };
    let mut scene =
        Scene::of(Plan { nodes: 20, links, outputs: Purse::outputs(64), ..Plan::default() });
    scene.world.run_for(SOON);
    let spend = scene.world.purse(0).pay(100).0;
    (scene, spend)
}

impl Scene {
    /// Has the first `count` members at `address` crash and be evicted, and keeps everyone from sealing.
    pub fn change_group(&mut self, address: Address, count: usize) -> Filter {
        let lost = self.world.group(address)[..count].to_vec();
        // The client believes in the old group.
        self.timed(async move |client| client.locate(address).await.map(drop)).0.unwrap();
        let hush = self.world.filter(|envelope| match envelope.message {
            Message::Handover(_) => Verdict::Drop,
            _ => Verdict::Pass,
        });
        lost.iter().for_each(|id| self.world.crash(*id));
        let keys = Vec::from_iter(lost.iter().map(|id| self.world.peer(*id).key));
        let is_known = |world: &World| {
            let mut groups =
                world.honest_nodes().map(|(_, it)| it.roster().group(position_of(&address)));
            groups.all(|group| group.count(|key| keys.contains(key)) == 0)
        };
        assert!(self.world.run_until(10 * SOON, is_known));
        hush
    }

    /// The result, and how many whole round trips it took.
    fn timed<T: 'static>(
        &mut self,
        work: impl AsyncFnOnce(thistle_client::Client) -> T + 'static,
    ) -> (T, u128) {
        let (client, start) = (self.world.client(self.client), self.world.now());
        let result = self.world.block_on(self.client, async move { work(client).await });
        (result, (self.world.now() - start).as_millis() / ROUND_TRIP.as_millis())
    }

    /// The names in which `node` replies to this scene's client from now on.
    fn hear_names(&mut self, node: Id) -> Rc<RefCell<Vec<GroupId>>> {
        let names = Rc::new(RefCell::new(Vec::new()));
        let (heard, way) = (Rc::clone(&names), (node, self.client));
        self.world.filter(move |envelope| {
            if let Message::Reply { group, body: Reply::Acknowledged(_), .. } = envelope.message
                && (envelope.from, envelope.to) == way
            {
                heard.borrow_mut().push(group);
            }
            Verdict::Pass
        });
        names
    }
}

/// A key that has the same group as `address`, before and after two members go.
pub fn key_beside(address: Address) -> SecretKey {
    let is_near = |key: &SecretKey| {
        position_of(&Address::of(&key.public())).distance(position_of(&address)) >> 54 == 0
    };
    (1000..).map(Purse::secret).find(is_near).unwrap()
}

#[test]
fn a_group_that_has_lost_one_or_two_saves_a_payment_without_a_further_round_trip() {
    for lost in [1, 2] {
        let (mut scene, spend) = scene();
        scene.change_group(spend.address(), lost);
        assert_eq!(scene.timed(async move |client| write(&client, &spend).await), (Ok(()), 2));
    }
}

#[test]
fn it_takes_and_shows_slots_and_notes_as_quickly() {
    for lost in [1, 2] {
        let (mut scene, spend) = scene();
        let key = key_beside(spend.address());
        scene.change_group(Address::of(&key.public()), lost);
        let (owner, inbox) = (key.clone(), key.public());
        let accept = scene.timed(async move |it| it.accept(&owner, it.author_ballot(), b"1").await);
        assert_eq!(accept, (Ok(Accepted::Decided), 1));
        assert_eq!(scene.timed(async move |it| it.post(inbox, &note(1)).await), (Ok(()), 1));
        assert_eq!(scene.timed(async move |it| it.list(&key).await), (Ok(vec![note(1)]), 2));
    }
}

#[test]
fn it_takes_vouches_from_before_the_change_if_their_signers_have_stayed() {
    let (mut scene, spend) = scene();
    let group = scene.world.group(spend.address());
    scene.world.cut(&group[..1], &[scene.client]);
    let vouches = scene.vouches(&spend);
    scene.change_group(spend.address(), 1);
    assert!(group[1..].iter().all(|member| scene.hand(*member, lock(&spend), &vouches)));
}

#[test]
fn it_passes_a_parent_to_the_members_that_read_it() {
    let (mut scene, _) = scene();
    let (parent, coin) = scene.world.purse(0).pay(100);
    scene.write(&parent).unwrap();
    scene.change_group(parent.address(), 1);
    assert_eq!(scene.write(&coin.pay(101).0), Ok(()));
}

#[test]
fn with_four_survivors_it_waits_for_the_seal() {
    let (mut scene, spend) = scene();
    let hush = scene.change_group(spend.address(), 2);
    let survivors = scene.world.group(spend.address());
    let position = position_of(&spend.address());
    let bridges = |id: &&Id| scene.world.node(**id).unwrap().mandate(position).is_some();
    let restarted = *survivors.iter().find(bridges).unwrap();
    scene.world.restart(restarted);
    assert_eq!(scene.write(&spend), Err(Error::Unknown));
    scene.world.lift(hush);
    assert_eq!(scene.write(&spend), Ok(()));
}

#[test]
fn a_member_answers_again_for_the_whole_group_once_it_has_sealed() {
    let (mut scene, spend) = scene();
    let survivor = scene.world.group(spend.address())[1];
    let hush = scene.change_group(spend.address(), 1);
    let (names, group) =
        (scene.hear_names(survivor), scene.world.roster().group(position_of(&spend.address())));
    let body = Request::write(Box::new(spend));
    scene.world.send(scene.client, survivor, Message::request(1, group.id(), body));
    scene.world.run_for(ROUND_TRIP);
    scene.world.lift(hush);
    scene.world.run_for(SOON);
    let left_out = |name: &GroupId| group.left_out(*name).unwrap().count();
    assert_eq!(Vec::from_iter(names.borrow().iter().map(left_out)), [1, 0]);
}

#[test]
fn a_read_waits_for_the_seal() {
    let (mut scene, spend) = scene();
    scene.change_group(spend.address(), 1);
    assert_eq!(scene.timed(async move |it| it.read(spend.key).await).0, Err(Error::Unavailable));
}
