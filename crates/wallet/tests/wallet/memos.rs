//! What a proof of payment says of the memo, and what its holder can do to it.

use thistle_client::Reading;
use thistle_crypto::Hash;
use thistle_money::{Delivery, Input, Source, WalletAddress};
use thistle_wallet::{Payment, PaymentProof, ProofError};

use crate::hostile::post;
use crate::town::{Holder, Town, recipient, settled};

fn pay_and_prove(seed: u64) -> (Town, Holder, PaymentProof) {
    let mut town = Town::new(seed, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let recipients = vec![recipient(shop.wallet.address(), 100, "invoice:alice")];
    let receipt = town.send(&payer, Payment { id: None, recipients }).unwrap();
    let proof = payer.wallet.prove(&receipt.outputs[0].key).unwrap().unwrap();
    (town, shop, proof)
}

#[test]
fn a_proofs_holder_cannot_rewrite_the_memo() {
    for seed in 1..=5 {
        let (mut town, shop, proof) = pay_and_prove(seed);
        // From here on only the proof's text and public reads are used.
        let bytes = hex::decode(proof.to_string().split_once(':').unwrap().1).unwrap();
        let (to, output, secret, ..): (WalletAddress, Input, Hash, String, Hash) =
            borsh::from_slice(&bytes).unwrap();
        let Input { source: source @ Source::Lead(lead), index, amount, .. } = output else {
            panic!("a payment has a lead")
        };
        let (network, id) = (town.world.network().id(), town.world.add_client());
        let client = town.world.client(id);
        let read = town.world.block_on(id, async move { client.read(lead).await });
        let Ok(Reading::Valid(spend)) = read else { panic!("{read:?}") };
        let assembled = spend.transaction().unwrap().clone().assemble(network).unwrap();
        let (to, origin) = (to.keys_on(network).unwrap(), assembled.output(index).unwrap().1);
        let secret = Delivery::bind(&secret, &to);
        // So many that some are listed before the true note.
        let forged = (0..32).flat_map(|number| {
            let memo = format!("invoice:other{number}");
            [
                Delivery::new(&to, &secret, source, index, amount),
                Delivery::with_memo(&to, &secret, source, index, amount, &memo),
            ]
            .map(|delivery| delivery.unwrap().note(origin.clone(), &memo).unwrap())
        });
        post(&mut town, &shop, forged.collect());
        town.sync(&shop);
        assert_eq!(shop.received(), ["invoice:alice"]);
        assert_eq!(shop.balance(), settled(100));
    }
}

#[test]
fn a_proof_holds_only_with_the_payers_memo() {
    let (mut town, shop, proof) = pay_and_prove(1);
    assert_eq!(proof.memo.as_deref(), Some("invoice:alice"));
    town.sync(&shop);
    for memo in [Some("invoice:alice"), Some("invoice:bob"), None] {
        let mut shown = proof.clone();
        shown.memo = memo.map(str::to_owned);
        let (shown, client): (PaymentProof, _) =
            (shown.to_string().parse().unwrap(), town.world.client(shop.id));
        let to = Some(shop.wallet.address());
        let (checked, checked_for) = town.world.block_on(shop.id, async move {
            (shown.check(&client).await, shown.check_for(&client, to).await)
        });
        let is_true = memo == Some("invoice:alice");
        assert_eq!(checked_for, if is_true { Ok(true) } else { Err(ProofError::False) });
        assert_eq!(
            checked,
            match memo {
                Some("invoice:alice") => Ok(true),
                Some(_) => Err(ProofError::False),
                None => Err(ProofError::NeedsAddress),
            }
        );
    }
}
