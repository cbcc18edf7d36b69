//! A shop's till: it is paid from four threads, restarts halfway, and is restored from its seed words.
//!
//! ```text
//! thistle devnet --dir net &
//! cargo run --example till -- net/network.toml net/treasury till
//! ```

use std::error::Error;
use std::path::Path;
use std::{env, fs, thread};

use thistle_embed::{Amount, Cursor, Handle, Pay};

const ORDERS: u64 = 4;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [network, funded, folder] = &arguments[..] else {
        return Err("usage: till NETWORK_FILE FUNDED_WALLET NEW_FOLDER".into());
    };
    let folder = Path::new(folder);
    let (till, words) = Handle::create(folder.join("wallet"), network, "correct horse").wait()?;
    let passphrase = env::var("THISTLE_PASSPHRASE").unwrap_or_default();
    let customer = Handle::open(funded, &passphrase).wait()?;

    let shop = till.address();
    let payers = (1..=ORDERS).map(|order| {
        let customer = customer.clone();
        thread::spawn(move || {
            let id = format!("{shop}/{order}");
            let pay = Pay::new(id, shop, Amount::TOKEN).memo(format!("order {order}"));
            customer.pay(pay.clone()).wait()?;
            // The same id pays nothing more, so a payment in doubt is simply sent again.
            customer.pay(pay).wait()
        })
    });
    for payer in payers.collect::<Vec<_>>() {
        assert!(payer.join().expect("a payer does not panic")?.repeated);
    }
    customer.close().wait()?;

    let cursor_file = folder.join("cursor");
    fs::write(&cursor_file, Cursor::START.to_string())?;
    deliver(&till, &cursor_file, ORDERS / 2)?;
    till.close().wait()?;
    println!("restarting");
    let till = Handle::open(folder.join("wallet"), "correct horse").wait()?;
    deliver(&till, &cursor_file, ORDERS / 2)?;
    till.close().wait()?;

    // Async code awaits the same calls, on any runtime.
    let balance = tokio::runtime::Builder::new_current_thread().build()?.block_on(async {
        let again = Handle::restore(folder.join("again"), network, words.as_str(), "other").await?;
        again.sync().await?;
        let balance = again.balance().await?;
        again.close().await.map(|()| balance)
    })?;
    assert_eq!(balance.spendable, Amount(ORDERS * Amount::TOKEN.0));
    println!("the seed words restored {} tokens", balance.spendable);
    Ok(())
}

fn deliver(till: &Handle, cursor_file: &Path, count: u64) -> Result<(), Box<dyn Error>> {
    for payment in till.receipts(fs::read_to_string(cursor_file)?.parse()?).take(count as usize) {
        let payment = payment?;
        // A real shop does these two in one transaction of its database.
        println!("received {} for {:?}", payment.amount, payment.memo);
        fs::write(cursor_file, payment.cursor.to_string())?;
    }
    Ok(())
}
