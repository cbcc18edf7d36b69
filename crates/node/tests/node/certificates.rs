//! A spend that brings its parents' certificates, and when a member reads the parents all the same.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::Error;
use thistle_money::Spend;
use thistle_protocol::{Message, Refusal, Reply, Request, ShortCertificate, position_of};
use thistle_world::{Purse, Verdict};

use crate::{SOON, Scene, is_burnt, lock};

impl Scene {
    fn certificate(&mut self, spend: &Spend) -> Option<ShortCertificate> {
        self.write(spend).unwrap();
        Some(self.settle(lock(spend), None).unwrap().saved().unwrap().short)
    }

    /// How the write ends, and whether some member has read a parent for it.
    fn carry(
        &mut self,
        spend: &Spend,
        parents: &[Option<ShortCertificate>],
    ) -> (Result<(), Error>, bool) {
        let has_read = Rc::new(Cell::new(false));
        let seen = Rc::clone(&has_read);
        let filter = self.world.filter(move |envelope| {
            seen.update(|seen| {
                seen || matches!(envelope.message, Message::Request { body: Request::Check(_), .. })
            });
            Verdict::Pass
        });
        let (client, spend, parents) =
            (self.world.client(self.client), spend.clone(), parents.to_vec());
        let write = async move { client.write_with(&spend, parents, false).await.map(drop) };
        let result = self.world.block_on(self.client, write);
        self.world.lift(filter);
        (result, has_read.get())
    }

    /// Its nodes have had time to compare their rosters.
    fn assured() -> Self {
        let mut scene = Self::new(20);
        scene.world.run_for(SOON);
        scene
    }
}

#[test]
fn with_a_certificate_for_every_parent_no_member_asks_another() {
    let mut scene = Scene::assured();
    let (spends, coin) = Purse::merge(&[0, 1].map(|index| scene.world.purse(index)), 100);
    let (child, first) = (coin.pay(101).0, scene.certificate(&spends[0]));
    let half_saved = Err(Error::Refused(Refusal::ParentHalfSaved));
    for parents in [vec![first.clone()], vec![first.clone(), first.clone()]] {
        assert_eq!(scene.carry(&child, &parents), (half_saved.clone(), true));
    }
    let parents = [first, scene.certificate(&spends[1])];
    assert_eq!(scene.carry(&child, &parents), (Ok(()), false));
}

#[test]
fn neither_vouches_nor_a_forgery_pass_for_the_certificate_of_a_settle() {
    let mut scene = Scene::assured();
    let (parent, coin) = scene.world.purse(0).pay(100);
    let (child, vouches) = (coin.pay(101).0, scene.vouches(&parent));
    let missing = Err(Error::Refused(Refusal::ParentMissing));
    assert_eq!(scene.carry(&child, &[Some(vouches)]), (missing, true));
    let mut forged = scene.certificate(&parent).unwrap();
    forged.signatures[2].signature.0[40] ^= 1;
    assert_eq!(scene.carry(&child, &[Some(forged)]), (Ok(()), true));
}

#[test]
fn the_certificate_of_a_past_group_has_the_settle_read() {
    let mut scene = Scene::assured();
    let (parent, coin) = scene.world.purse(0).pay(100);
    let certificate = scene.certificate(&parent);
    let signer = certificate.as_ref().unwrap().signatures[0].place();
    let group = scene.world.roster().group(position_of(&parent.address()));
    let leaver = scene.world.id_of(&group.members()[signer].key).unwrap();
    scene.world.retire(leaver);
    assert!(scene.world.run_until(10 * SOON, |world| world.has_retired(leaver)));
    assert_eq!(scene.carry(&coin.pay(101).0, &[certificate]), (Ok(()), true));
}

#[test]
fn certificates_count_only_while_the_roster_has_been_confirmed_within_five_minutes() {
    let mut scene = Scene::assured();
    let mut names = 0..;
    let mut reads = |scene: &mut Scene| {
        let name = names.next().unwrap();
        let (parent, coin) = scene.world.purse(name).pay(100 + u64::from(name));
        let certificate = scene.certificate(&parent);
        let (result, has_read) = scene.carry(&coin.pay(200 + u64::from(name)).0, &[certificate]);
        result.map(|()| has_read).unwrap()
    };
    scene.world.run_for(Duration::from_secs(600));
    assert!(!reads(&mut scene));
    let silence = scene.world.filter(|envelope| match envelope.message {
        Message::Reply { body: Reply::RosterSum(_), .. } => Verdict::Drop,
        _ => Verdict::Pass,
    });
    scene.world.run_for(Duration::from_secs(300));
    assert!(reads(&mut scene));
    scene.world.lift(silence);
    scene.world.run_for(3 * SOON);
    assert!(!reads(&mut scene));
}

#[test]
fn a_rival_burns_a_key_whatever_its_certificates() {
    let mut scene = Scene::assured();
    let (parent, coin) = scene.world.purse(0).pay(100);
    let parents = [scene.certificate(&parent)];
    scene.carry(&coin.pay(101).0, &parents).0.unwrap();
    assert!(matches!(scene.carry(&coin.pay(102).0, &parents).0, Err(Error::Burnt(_))));
    scene.await_records(&scene.world.group(coin.key().address()), coin.key().address(), is_burnt);
}
