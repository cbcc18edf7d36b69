//! An earlier release's payment was final only once its recipient had collected it.

use super::earlier::{ALL, granted};
use super::{ALICE, scene};
use crate::town::named;

#[test]
fn a_repeat_reports_an_old_payment_only_once_it_is_final_and_then_needs_no_network() {
    let (mut town, alice, coins, bob) = scene(1, 7);
    let rent = alice.intent(&coins, "rent", bob.wallet.address(), 900);
    alice.pay(&mut town, &rent);
    alice.page(&mut town, 0, &[granted(&coins[0], ""), granted(&coins[1], ""), rent.sent()], ALL);
    let payer = town.restore(ALICE);
    let receipt = town.send(&payer, named("rent", &bob, 900)).unwrap();
    let proof = payer.wallet.prove(&receipt.outputs[0].key).unwrap().unwrap();
    let (client, to) = (town.world.client(bob.id), Some(bob.wallet.address()));
    let checked = town.world.block_on(bob.id, async move { proof.check_for(&client, to).await });
    assert_eq!(checked, Ok(true), "it is not final");

    let payer = town.run_again(&payer);
    town.world.isolate(payer.id);
    assert_eq!(town.send(&payer, named("rent", &bob, 900)), Ok(receipt));
}
