//! Times the money rules on one core, and a genesis of 3 million outputs on all of them.
//!
//! `cargo run --release -p thistle-money --example costs`

use std::{error::Error, hint::black_box, time::Instant};

use thistle_crypto::{hash, verify_batch};
use thistle_money::{Amount, Delivery, GenesisTree, Paid, Payee, WalletKeys};

const GENESIS_OUTPUTS: usize = 3_000_000;

/// Prints the median of 9 batches, in microseconds for each of the `items` that one call handles.
fn time<T>(name: &str, items: usize, mut call: impl FnMut() -> T) {
    let calls = 512usize.div_ceil(items);
    let mut batches = [(); 9].map(|()| {
        let start = Instant::now();
        (0..calls).for_each(|_| drop(black_box(call())));
        start.elapsed()
    });
    batches.sort();
    println!("{name:44} {:8.2} µs", batches[4].as_secs_f64() * 1e6 / (calls * items) as f64);
}

fn main() -> Result<(), Box<dyn Error>> {
    let (keys, entropy) = (WalletKeys::from_seed(b"costs"), hash("costs", &()));
    let view = keys.view();

    let start = Instant::now();
    let deliveries =
        Delivery::to_all(&vec![(view.public(), Amount(512)); GENESIS_OUTPUTS], &entropy)?;
    let derived = start.elapsed();
    let tree = GenesisTree::new(
        entropy,
        deliveries.iter().map(|delivery| delivery.input().output()).collect(),
    )?;
    println!(
        "genesis of {GENESIS_OUTPUTS} outputs: keys {derived:.1?}, tree {:.1?}",
        start.elapsed() - derived
    );

    let (genesis, network) = (tree.genesis(), tree.genesis().id());
    let mut coins = Vec::new();
    for (index, delivery) in deliveries.iter().enumerate().rev().take(256) {
        let (_, origin) = tree.output(index as u32).ok_or("no such output")?;
        coins.push(view.open(&delivery.note(origin, "")?, &genesis)?.coin);
    }
    let payee = |units| Payee::Wallet {
        address: view.address(network),
        amount: Amount(units),
        memo: String::new(),
    };
    let payees = [payee(1000), Payee::Own(Amount(24))];
    let payment = view.pay(network, &coins[..2], &payees, &entropy)?;
    let payout = view.pay(network, &coins[..2], &vec![payee(1); 1024], &entropy)?;
    let Paid::Wallet { note, .. } = &payment.paid[0] else { return Err("no note".into()) };
    let received = view.open(note, &genesis)?;
    let (paid, change) = ([received.coin.clone()], [Payee::Own(received.coin.input.amount)]);
    let next = view.pay(network, &paid, &change, &Default::default())?.assembled;

    for (name, spend) in [
        ("a received coin's spend", keys.sign(&next, &received.coin)?),
        ("genesis coin, 2 in 2 out", keys.sign(&payment.assembled, &coins[0])?),
        ("1,024 outputs", keys.sign(&payout.assembled, &coins[0])?),
    ] {
        spend.verify(&genesis)?;
        time(&format!("check: {name}, {} B", borsh::object_length(&spend)?), 1, || {
            spend.check(&genesis)
        });
    }
    let items: Vec<_> = coins
        .iter()
        .map(|coin| (coin.input.key.0, entropy, keys.secret(coin).sign(&entropy)))
        .collect();
    for size in [1, 2, 8, 32, 256] {
        time(&format!("verify: each in a batch of {size}"), size, || verify_batch(&items[..size]));
    }
    time("tweak a public key", 1, || received.coin.input.key.0.tweaked(&entropy));
    time("build a payment with change", 1, || view.pay(network, &coins[..2], &payees, &entropy));
    time("derive a coin's key and sign", 1, || keys.sign(&next, &received.coin));
    time("open a note", 1, || view.open(note, &genesis));
    Ok(())
}
