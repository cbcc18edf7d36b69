//! Joins that are run with one wallet, and then with another.

use std::time::Duration;

use thistle_join::{JoinError, Step, join, join_unmarked};
use thistle_money::{Amount, OneTimeKey, WalletKeys};
use thistle_store::MemoryStore;
use thistle_wallet::{Config, Payee, Payment, Recipient, Seed, SendError, Wallet};

use crate::operator::{FUNDS, OTHER_SEED, Operator, PRICE};

/// Gives how the join ended, and what is left in the wallet of `seed`.
fn join_with(operator: &mut Operator, seed: Seed) -> (Result<(), JoinError>, Amount) {
    run_join(operator, seed, true)
}

fn run_join(
    operator: &mut Operator,
    seed: Seed,
    is_marked: bool,
) -> (Result<(), JoinError>, Amount) {
    let client = operator.world.client(operator.machine);
    let wallet =
        Wallet::open(client.clone(), Box::new(MemoryStore::new()), &seed, Config::default())
            .unwrap();
    let (input, origin) = operator.world.genesis().output(2).unwrap();
    if let Some(coin) = WalletKeys::from_seed(&seed.0).view().own_coin(input, origin) {
        wallet.import_coin(coin).unwrap();
    }
    let (secret, mut disk) = (operator.secret.clone(), operator.node_disk.clone());
    operator.world.block_on(operator.machine, async move {
        let result = match is_marked {
            true => join(&client, &wallet, &secret, &mut disk, |_| {}).await.map(drop),
            false => join_unmarked(&client, &wallet, &secret, &mut disk, |_| {}).await.map(drop),
        };
        wallet.sync().await.unwrap();
        wallet.close();
        (result, wallet.balance().spendable)
    })
}

#[test]
fn a_join_killed_while_paying_takes_one_price_from_two_wallets() {
    let mut outcomes = Vec::new();
    for half_milliseconds in 0.. {
        let mut operator = Operator::seeded(1);
        let _task = operator.start();
        operator.world.run_for(Duration::from_micros(500) * half_milliseconds);
        let has_recorded = operator.step.get() == Some(Step::Drawing);
        operator.crash();
        let (result, others_left) = join_with(&mut operator, OTHER_SEED);
        let is_refused = matches!(result, Err(JoinError::OtherWallet));
        assert!(is_refused || result.is_ok(), "{result:?}");
        let task = operator.start();
        let (_, left) = operator.world.finish(task).unwrap();
        assert_eq!(left.0 + others_left.0, 2 * FUNDS.0 - PRICE.0);
        outcomes.push((is_refused, others_left));
        if has_recorded {
            break;
        }
    }
    outcomes.dedup();
    assert_eq!(outcomes, [(false, Amount(FUNDS.0 - PRICE.0)), (true, FUNDS), (false, FUNDS)]);
}

#[test]
fn a_wallet_that_cannot_pay_makes_way_for_another() {
    let mut operator = Operator::seeded(2);
    let (result, _) = join_with(&mut operator, Seed([6; 32]));
    assert!(matches!(result, Err(JoinError::Payment(SendError::Insufficient { .. }))));
    operator.join();
}

/// Release 0.1.0 named no payer, and recorded nothing until the price was paid.
#[test]
fn a_join_that_the_first_release_left_while_paying_takes_no_price_from_another_wallet() {
    let mut operator = Operator::seeded(1);
    let (wallet, node) = (operator.wallet(), operator.secret.public());
    let payee = Payee::Key(OneTimeKey(node));
    let recipients = vec![Recipient { payee, amount: PRICE, memo: "node ticket".into() }];
    let price = Payment { id: Some(format!("ticket:{node}")), recipients };
    operator.world.block_on(operator.machine, async move { wallet.send(price).await }).unwrap();
    operator.crash();
    let (result, left) = run_join(&mut operator, OTHER_SEED, false);
    assert_eq!(left, FUNDS, "it paid a second price");
    assert!(matches!(result, Err(JoinError::UnknownWallet)));

    let (client, wallet) = (operator.world.client(operator.machine), operator.wallet());
    let (secret, mut disk) = (operator.secret.clone(), operator.node_disk.clone());
    let task = operator.world.spawn(operator.machine, async move {
        let admission = join_unmarked(&client, &wallet, &secret, &mut disk, |_| {}).await?;
        wallet.sync().await.unwrap();
        Ok((admission, wallet.balance().spendable))
    });
    operator.finish(task);
}
