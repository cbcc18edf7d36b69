//! Payers who cheat, and strangers who post rubbish.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use thistle_client::Inbox;
use thistle_crypto::{Hash, SecretKey, hash};
use thistle_money::{Amount, Coin, NOTE_BYTES, Note, OneTimeKey, Paid, Spend, Steering};
use thistle_protocol::{Message, Reply, Request};
use thistle_wallet::{
    Cancelled, Kind, Payee, Payment, PaymentProof, ProofError, Recipient, SendError,
};
use thistle_world::{Filter, Id, Verdict};

use crate::freshness::drop_requests;
use crate::payouts::cancel;
use crate::restoring::inbox;
use crate::settling::die_before;
use crate::town::{Holder, Town, finish_with_replacements, named, plain, request, seed, settled};

/// A saved coin that no wallet guards.
pub struct Loose {
    pub secret: SecretKey,
    pub coin: Coin,
}

pub fn loosen(town: &mut Town, from: &Holder, units: u64) -> Loose {
    let secret = SecretKey::from_seed(&hash("loose", &units).0);
    let key = OneTimeKey(secret.public());
    town.cheats.borrow_mut().push(key);
    let recipients =
        vec![Recipient { payee: Payee::Key(key), amount: Amount(units), memo: String::new() }];
    let receipt = town.send(from, Payment { id: None, recipients }).unwrap();
    let (input, origin) = (receipt.outputs[0], receipt.origins[0].clone());
    Loose { secret, coin: Coin { input, origin, tweak: Hash([0; 32]), address_number: 0 } }
}

impl Loose {
    /// Each `variant` is another transaction.
    pub fn promise(&self, town: &Town, to: &Holder, variant: u32) -> (Spend, Note) {
        let (spend, note, _) = self.promise_with_proof(town, to, variant);
        (spend, note)
    }

    pub fn promise_with_proof(
        &self,
        town: &Town,
        to: &Holder,
        variant: u32,
    ) -> (Spend, Note, PaymentProof) {
        self.promise_steered(town, to, variant, &Steering::default())
    }

    /// As release 0.4.0 made it.
    pub fn old_promise(
        &self,
        town: &Town,
        to: &Holder,
        variant: u32,
    ) -> (Spend, Note, PaymentProof) {
        self.promise_steered(town, to, variant, &Steering::Bound(Vec::new()))
    }

    fn promise_steered(
        &self,
        town: &Town,
        to: &Holder,
        variant: u32,
        steering: &Steering,
    ) -> (Spend, Note, PaymentProof) {
        let (address, amount) = (to.wallet.address(), self.coin.input.amount);
        let payees = [thistle_money::Payee::Wallet { address, amount, memo: "cheat".into() }];
        let (network, coins) = (town.world.network().id(), std::slice::from_ref(&self.coin));
        let (view, entropy) = (to.wallet.view_keys(), hash("variant", &variant));
        let payment = view.pay_steered(network, coins, &payees, &entropy, steering).unwrap();
        let Paid::Wallet { note, input, secret, .. } = &payment.paid[0] else {
            panic!("a wallet gets a note")
        };
        let shown = hex::encode(borsh::to_vec(&(address, input, secret, "cheat")).unwrap());
        let proof = match steering {
            Steering::Bound(_) => format!("thistleproof3:{shown}"),
            _ => format!("thistleproof4:{shown}{}", hex::encode(payment.assembled.id().0.0)),
        };
        (
            payment.assembled.spend(&self.secret, self.coin.origin.clone()).unwrap(),
            *note.clone(),
            proof.parse().unwrap(),
        )
    }
}

pub fn post(town: &mut Town, to: &Holder, notes: Vec<Note>) {
    let id = town.world.add_client();
    let (client, inbox) = (town.world.client(id), Inbox::of(&to.wallet.address()));
    town.world.block_on(id, async move {
        join_all(notes.iter().map(|note| client.post(inbox, note)))
            .await
            .into_iter()
            .for_each(Result::unwrap);
    });
}

pub fn write(town: &mut Town, spend: Spend) -> bool {
    let id = town.world.add_client();
    let client = town.world.client(id);
    town.world.block_on(id, async move { client.write(&spend).await.is_ok() })
}

/// Writes the spend and its settle, as a payer does.
pub fn pay(town: &mut Town, spend: Spend) -> bool {
    let id = town.world.add_client();
    let client = town.world.client(id);
    town.world.block_on(id, async move { client.write_and_settle(&spend).await.is_ok() })
}

/// Writes a spend that the members mark as those of release 0.4.0 did: by its parents' spends, with no settle.
pub fn write_as_before(town: &mut Town, spend: Spend) -> bool {
    let (id, locks) = (town.world.add_client(), spend.origin.locks(town.world.network().id()));
    let client = town.world.client(id);
    let start =
        |it: &mut Town| it.world.spawn(id, async move { client.write(&spend).await.is_ok() });
    finish_with_replacements(town, start, move |envelope| {
        let mut message = envelope.message.clone();
        let Message::Request { body: Request::Check(address), .. } = &mut message else {
            return None;
        };
        *address = locks.iter().find(|lock| lock.address() == *address)?.key.address();
        Some(message)
    })
}

/// What a stranger makes of the proof.
pub fn verify(town: &mut Town, proof: &PaymentProof) -> Result<bool, ProofError> {
    let (id, proof) = (town.world.add_client(), proof.clone());
    let client = town.world.client(id);
    town.world.block_on(id, async move { proof.check(&client).await })
}

#[test]
fn a_payment_burnt_before_it_is_settled_is_never_shown_and_blocks_nothing() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let loose = loosen(&mut town, &payer, 100);
    let ((spend, note), (conflict, _)) =
        (loose.promise(&town, &shop, 0), loose.promise(&town, &shop, 1));
    post(&mut town, &shop, vec![note]);
    assert!(write(&mut town, spend) && !write(&mut town, conflict));
    town.send(&payer, plain(&shop, 5)).unwrap();
    assert_eq!(town.sync(&shop).received, 1);
    assert_eq!(shop.balance(), settled(5));
    assert_eq!(town.sync(&shop).waiting_notes, 0);
    assert_eq!(inbox(&mut town, &shop), []);
    town.drain(&shop, 5);
}

#[test]
fn a_late_burn_takes_nothing_even_from_a_restored_wallet() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.go_online(&shop);
    let loose = loosen(&mut town, &payer, 100);
    let (spend, note) = loose.promise(&town, &shop, 0);
    assert!(write(&mut town, spend));
    post(&mut town, &shop, vec![note]);
    town.wait_for(&shop, 100);
    town.crash(&shop);
    for variant in 1..10 {
        let (conflict, _) = loose.promise(&town, &shop, variant);
        assert!(!write(&mut town, conflict));
    }
    let restored = town.restore(2);
    town.drain(&restored, 100);
}

/// Keeps new marks from all nodes but the first `markers`.
pub fn hush(town: &mut Town, markers: usize) -> Filter {
    hush_members(town, town.world.nodes()[markers..].to_vec())
}

pub fn hush_members(town: &mut Town, deaf: Vec<Id>) -> Filter {
    town.world.filter(move |envelope| {
        let is_mark = matches!(
            envelope.message,
            Message::Replication(_)
                | Message::Reply { body: Reply::State(_), .. }
                | Message::Request { body: Request::Settle { vouches: Some(_), .. }, .. }
        );
        if is_mark && deaf.contains(&envelope.to) { Verdict::Drop } else { Verdict::Pass }
    })
}

/// Writes the shop's settle, which only `markers` members get to mark before the payer burns its key.
/// Returns the shop, the members, the filter that keeps the mark from the others, and the payer's proof.
pub fn burn_under_a_settle(
    town: &mut Town,
    markers: usize,
) -> (Holder, Vec<Id>, Filter, PaymentProof) {
    let (payer, shop) = (town.create(1), town.create(2));
    let loose = loosen(town, &payer, 100);
    let ((spend, note, proof), (conflict, _)) =
        (loose.promise_with_proof(town, &shop, 0), loose.promise(town, &shop, 1));
    post(town, &shop, vec![note]);
    assert!(write(town, spend));
    let nodes = town.world.nodes();
    let hush = hush(town, markers);
    _ = town.try_sync(&shop);
    assert!(!write(town, conflict));
    (shop, nodes, hush, proof)
}

#[test]
fn a_settle_with_three_marks_is_not_shown_until_it_can_be_spent() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (shop, nodes, hush, _) = burn_under_a_settle(&mut town, 3);
    // Any five answers now include the three marks.
    town.world.cut(&nodes[5..], &town.world.clients());
    _ = town.try_sync(&shop);
    assert_eq!(shop.balance().spendable, Amount::ZERO);
    town.world.heal();
    town.world.lift(hush);
    town.world.run_for(Duration::from_secs(30));
    town.sync(&shop);
    town.drain(&shop, 100);
}

#[test]
fn five_marks_outlast_a_burnt_parent_and_a_restart_of_every_node() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (shop, nodes, hush, _) = burn_under_a_settle(&mut town, 5);
    nodes.iter().for_each(|node| town.world.restart(*node));
    town.world.lift(hush);
    town.world.run_for(Duration::from_secs(30));
    town.sync(&shop);
    town.drain(&shop, 100);
}

#[test]
fn a_payer_who_comes_back_much_later_still_pays() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.go_online(&shop);
    die_before(&mut town, &payer, plain(&shop, 100), |it| matches!(it, Request::Write { .. }));
    town.world.run_for(Duration::from_secs(200));
    assert_eq!((shop.balance(), inbox(&mut town, &shop)), (settled(0), vec![]));
    town.crash(&shop);
    town.restore(1);
    let restored = town.restore(2);
    town.drain(&restored, 100);
}

#[test]
fn rubbish_and_empty_promises_cost_little_and_delay_nobody() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.go_online(&shop);
    town.go_online(&payer);
    let loose = loosen(&mut town, &payer, 100);
    let mut notes: Vec<_> = (0..40).map(|variant| loose.promise(&town, &shop, variant).1).collect();
    notes.extend((0..40).map(|fill| Note([fill; NOTE_BYTES])));
    post(&mut town, &shop, notes);
    let start = town.world.now();
    town.start(&payer, plain(&shop, 5));
    town.wait_for(&shop, 5);
    assert!(town.world.now() - start < crate::town::ROUND_TRIP * 7);
    town.world.run_for(Duration::from_secs(600));
    let requests = Rc::new(Cell::new(0));
    let (count, id) = (Rc::clone(&requests), shop.id);
    town.world.filter(move |envelope| {
        count.update(|count| count + u32::from(envelope.from == id && request(envelope).is_some()));
        Verdict::Pass
    });
    town.world.run_for(Duration::from_secs(60));
    // Only the watch is left.
    assert!(requests.get() <= 7 * 6, "{}", requests.get());
    assert_eq!(inbox(&mut town, &shop), []);
}

/// Alice has coins of `burnt` and of 100, and other software has signed twice with the first.
fn burn_a_coin(burnt: u64) -> (Town, Holder, Holder) {
    let mut town = Town::new(1, 7, &[(1, burnt), (1, 100)]);
    let (alice, shop) = (town.create(1), town.create(2));
    burn_first_coin(&mut town, &shop);
    (town, alice, shop)
}

pub fn burn_first_coin(town: &mut Town, shop: &Holder) {
    let keys = thistle_money::WalletKeys::from_seed(&seed(1).0);
    let (input, origin) = town.world.genesis().output(0).unwrap();
    let coin = keys.view().own_coin(input, origin).unwrap();
    town.cheats.borrow_mut().push(input.key);
    let loose = Loose { secret: keys.secret(&coin), coin };
    let spends = [0, 1].map(|variant| loose.promise(town, shop, variant).0);
    assert_eq!(spends.map(|spend| write(town, spend)), [true, false]);
}

fn has_lost(holder: &Holder, units: u64) -> bool {
    holder.history().iter().any(|entry| entry.kind == Kind::Lost && entry.amount == Amount(units))
}

#[test]
fn a_coin_burnt_by_other_software_is_reported_and_blocks_no_other() {
    let (mut town, alice, shop) = burn_a_coin(90);
    town.send(&alice, plain(&shop, 40)).unwrap();
    assert!(has_lost(&alice, 90));
    town.drain(&alice, 60);
}

#[test]
fn a_sync_finds_one_that_no_payment_has_chosen() {
    let (mut town, alice, shop) = burn_a_coin(900);
    town.send(&alice, plain(&shop, 40)).unwrap();
    town.sync(&alice);
    assert_eq!(alice.balance(), settled(60));
    assert!(has_lost(&alice, 900));
    assert!(town.send(&alice, plain(&shop, 500)).unwrap_err().is_refusal());
    town.drain(&alice, 60);
}

#[test]
fn no_cancel_says_that_a_burnt_payment_has_paid() {
    let mut town = Town::new(1, 7, &[(1, 900)]);
    let (alice, shop) = (town.create(1), town.create(2));
    let unwritten = drop_requests(&mut town, &alice, |it| matches!(it, Request::Write { .. }));
    let sending = town.start(&alice, named("rent", &shop, 900));
    town.world.run_for(Duration::from_secs(5));
    burn_first_coin(&mut town, &shop);
    town.world.lift(unwritten);
    assert_eq!(town.world.finish(sending), Err(SendError::Burnt));
    for copy in [&alice, &town.restore(1)] {
        assert_eq!(cancel(&mut town, copy, "rent"), Cancelled::Unpaid { batches: 0 });
    }
}
