//! Pays one unit at a time through a handle, and prints each payment's wait in seconds.

use std::time::Instant;

use thistle_embed::{Amount, Handle, Pay};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [folder, to, count] = &arguments[..] else { return Err("FOLDER ADDRESS COUNT".into()) };
    let wallet = Handle::open(folder, "").wait()?;
    for number in 0..count.parse::<u32>()? {
        let start = Instant::now();
        wallet.pay(Pay::new(format!("id-{number}"), to, Amount(1))).wait()?;
        println!("{}", start.elapsed().as_secs_f64());
    }
    Ok(wallet.close().wait()?)
}
