//! A proof passes only for the address that was paid.

use thistle_crypto::{Hash, hash};
use thistle_money::{
    Amount, Coin, Delivery, Effect, Input, Output, Paid, Payee, PublicKeys, Source, Steering,
    Transaction, WalletAddress, WalletKeys,
};
use thistle_wallet::{Payment, PaymentProof, ProofError};

use crate::hostile::{loosen, write, write_as_before};
use crate::town::{Town, seed};
use crate::troubling_notes::unheard_of;

/// What a proof holds after its version, and the address that it names.
type Claim = (String, WalletAddress);

/// Saves a payment as release 0.3.0 made it. Gives its true claim, and one for an address that has the
/// shop's scan key and was never paid. The paid key is a sum of two tweaks, in either order.
fn two_claims(town: &mut Town) -> [Claim; 2] {
    let (forger, shop) = (town.create(1), town.create(2));
    let (loose, network) = (loosen(town, &forger, 100), town.world.network().id());
    let (view, coin) = (forger.wallet.view_keys(), &loose.coin);
    let amount = coin.input.amount;
    let pay = |to: PublicKeys, memo: &str| {
        let payees = [Payee::Wallet { address: to.address(network), amount, memo: memo.into() }];
        let (coins, steering) = (std::slice::from_ref(coin), Steering::Counters(Vec::new()));
        view.pay_steered(network, coins, &payees, &hash("entropy", &0), &steering).unwrap()
    };
    let Paid::Wallet { secret, input: tweaked, .. } = pay(view.public(), "mine").paid.remove(0)
    else {
        panic!("a wallet gets a note")
    };
    let like_shop = PublicKeys { scan: shop.wallet.view_keys().public().scan, ..view.public() };
    let other = pay(like_shop, "order-17").assembled.output(0).unwrap().0;
    let paid = PublicKeys { spend: other.key.0, ..view.public() };
    let unpaid = PublicKeys { spend: tweaked.key.0, ..like_shop };

    let assembled = pay(paid, "mine").assembled;
    assert!(write(town, assembled.spend(&loose.secret, coin.origin.clone()).unwrap()));
    let output = assembled.output(0).unwrap().0;
    [(paid, "mine"), (unpaid, "order-17")].map(|(keys, memo)| {
        let (address, secret): (_, Hash) = (keys.address(network), secret);
        (hex::encode(borsh::to_vec(&(address, output, secret, memo)).unwrap()), address)
    })
}

fn check(town: &mut Town, text: &str, to: Option<WalletAddress>) -> Result<bool, ProofError> {
    let (proof, id): (PaymentProof, _) = (text.parse()?, town.world.add_client());
    let client = town.world.client(id);
    town.world.block_on(id, async move { proof.check_for(&client, to).await })
}

#[test]
fn no_proof_passes_for_an_address_that_was_made_to_fit_an_output() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let [_, (forged, _)] = two_claims(&mut town);
    for version in 1..=3 {
        let checked = check(&mut town, &format!("thistleproof{version}:{forged}"), None);
        assert!(checked.is_err(), "nobody paid it");
    }
}

#[test]
fn a_payment_to_an_address_with_the_shops_scan_key_proves_nothing_about_the_shop() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let [own, shops] = [&payer, &shop].map(|it| it.wallet.view_keys().public());
    let lookalike = PublicKeys { scan: shops.scan, ..own }.address(town.world.network().id());
    let receipt = town.send(&payer, Payment::to(lookalike, Amount(100))).unwrap();
    let mut proof = payer.wallet.prove(&receipt.outputs[0].key).unwrap().unwrap();
    let (text, shop) = (proof.to_string(), shop.wallet.address());
    assert_eq!((proof.to, check(&mut town, &text, None)), (lookalike, Ok(true)));
    assert_eq!(check(&mut town, &text, Some(shop)), Err(ProofError::OtherAddress));
    proof.to = shop;
    for expected in [None, Some(shop)] {
        assert_eq!(check(&mut town, &proof.to_string(), expected), Err(ProofError::False));
    }
}

#[test]
fn a_proof_of_an_earlier_release_passes_for_the_expected_address_only() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let [(true_claim, paid), (forged, _)] = two_claims(&mut town);
    let [true_proof, forged] = [true_claim, forged].map(|claim| format!("thistleproof2:{claim}"));
    let shop = town.create(2).wallet.address();
    assert_eq!(check(&mut town, &true_proof, None), Err(ProofError::NeedsAddress));
    assert_eq!(check(&mut town, &true_proof, Some(paid)), Ok(false));
    assert_eq!(check(&mut town, &forged, Some(shop)), Err(ProofError::OtherAddress));
}

#[test]
fn a_spend_of_another_coin_at_the_paid_key_makes_no_proof_final() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (forger, network) = (town.create(1), town.world.network().id());
    let (lead, dust) = (loosen(&mut town, &forger, 1), loosen(&mut town, &forger, 2));
    let pay = |inputs, key, units| {
        let effect = Effect::Pay(vec![Output { key, amount: Amount(units) }]);
        Transaction { inputs, effect }.assemble(network).unwrap()
    };
    let (keys, shown) = (WalletKeys::from_seed(&seed(1).0), hash("secret", &0));
    let (to, source) = (keys.view().public(), Source::Lead(lead.coin.input.key));
    let secret = Delivery::bind(&shown, &to);
    let delivery = Delivery::with_memo(&to, &secret, source, 0, Amount(5001), "big").unwrap();
    let (output, key) = (delivery.input(), delivery.input().key);
    let missing = Input { key: unheard_of(1), amount: Amount(5000), ..lead.coin.input };
    let unfinished = pay(vec![lead.coin.input, missing], key, 5001);
    assert!(write(&mut town, unfinished.spend(&lead.secret, lead.coin.origin.clone()).unwrap()));

    let small = pay(vec![dust.coin.input], key, 2);
    assert!(write(&mut town, small.spend(&dust.secret, dust.coin.origin.clone()).unwrap()));
    let note = delivery.note(unfinished.output(0).unwrap().1, "big").unwrap();
    let opened = keys.view().open(&note, town.world.network().genesis()).unwrap();
    let (input, origin) = small.output(0).unwrap();
    let coin = Coin { input, origin, ..opened.coin };
    assert!(write_as_before(
        &mut town,
        keys.sign(&pay(vec![input], unheard_of(2), 2), &coin).unwrap()
    ));

    let proof = hex::encode(borsh::to_vec(&(to.address(network), output, shown, "big")).unwrap());
    let checked = check(&mut town, &format!("thistleproof3:{proof}"), None);
    assert_eq!(checked, Err(ProofError::Unpaid), "it was never paid");
}

/// The check of a proof for 99, whose transaction also pays that key 1, once it has spent one of the two.
fn proof_of_a_key_paid_twice(spent_index: u32) -> Result<bool, ProofError> {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (forger, network) = (town.create(1), town.world.network().id());
    let lead = loosen(&mut town, &forger, 100);
    let pay = |input, outputs| {
        Transaction { inputs: vec![input], effect: Effect::Pay(outputs) }.assemble(network).unwrap()
    };
    let (keys, shown) = (WalletKeys::from_seed(&seed(1).0), hash("secret", &0));
    let (to, source) = (keys.view().public(), Source::Lead(lead.coin.input.key));
    let secret = Delivery::bind(&shown, &to);
    let delivery = Delivery::with_memo(&to, &secret, source, 0, Amount(99), "big").unwrap();
    let big = delivery.input();
    let twice =
        pay(lead.coin.input, vec![big.output(), Output { key: big.key, amount: Amount(1) }]);
    assert!(write(&mut town, twice.spend(&lead.secret, lead.coin.origin.clone()).unwrap()));

    let note = delivery.note(twice.output(0).unwrap().1, "big").unwrap();
    let opened = keys.view().open(&note, town.world.network().genesis()).unwrap();
    let (input, origin) = twice.output(spent_index).unwrap();
    let onward = pay(input, vec![Output { key: unheard_of(2), amount: input.amount }]);
    assert!(write_as_before(
        &mut town,
        keys.sign(&onward, &Coin { input, origin, ..opened.coin }).unwrap()
    ));

    let proof = hex::encode(borsh::to_vec(&(to.address(network), big, shown, "big")).unwrap());
    check(&mut town, &format!("thistleproof3:{proof}"), None)
}

#[test]
fn of_two_outputs_to_one_key_only_the_one_that_was_spent_is_final() {
    assert_eq!(proof_of_a_key_paid_twice(0), Ok(true));
    assert_eq!(proof_of_a_key_paid_twice(1), Ok(false), "the larger one can never be spent");
}

/// The check of a proof whose paid key has spent the payment, or another coin, and has then signed again.
fn proof_of_a_burnt_key(spends_the_payment: bool) -> Result<bool, ProofError> {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop, network) = (town.create(1), town.create(2), town.world.network().id());
    let (loose, dust) = (loosen(&mut town, &payer, 100), loosen(&mut town, &payer, 2));
    let (spend, note, proof) = loose.old_promise(&town, &shop, 0);
    assert!(write(&mut town, spend));
    let pay = |input: Input, key| {
        let effect = Effect::Pay(vec![Output { key, amount: input.amount }]);
        Transaction { inputs: vec![input], effect }.assemble(network).unwrap()
    };

    let keys = WalletKeys::from_seed(&seed(2).0);
    let mut coin = keys.view().open(&note, town.world.network().genesis()).unwrap().coin;
    town.cheats.borrow_mut().push(coin.input.key);
    if !spends_the_payment {
        let small = pay(dust.coin.input, coin.input.key);
        assert!(write(&mut town, small.spend(&dust.secret, dust.coin.origin.clone()).unwrap()));
        (coin.input, coin.origin) = small.output(0).unwrap();
    }
    let sign = |to| keys.sign(&pay(coin.input, unheard_of(to)), &coin).unwrap();
    assert!(write_as_before(&mut town, sign(1)));
    assert_eq!(check(&mut town, &proof.to_string(), None), Ok(spends_the_payment));
    assert!(!write(&mut town, sign(2)));
    check(&mut town, &proof.to_string(), None)
}

#[test]
fn a_recipient_cannot_void_the_proof_of_a_final_payment() {
    assert_eq!(proof_of_a_burnt_key(true), Ok(true), "it was voided");
}

#[test]
fn a_paid_key_that_burnt_after_spending_another_coin_makes_no_proof_final() {
    assert_eq!(proof_of_a_burnt_key(false), Err(ProofError::Forfeited));
}
