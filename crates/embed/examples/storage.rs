//! Paid storage: an uploader pays for each chunk, and a node that holds only a view key checks the
//! payment before it stores the chunk. With a rate and a duration, it is a benchmark.
//!
//! ```text
//! thistle devnet --dir net &
//! cargo run --release --example storage -- net/network.toml net/treasury storage 1000 30
//! ```
//!
//! All three parties share one process, so an upload is a function call.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use thistle_crypto::hash;
use thistle_embed::{Amount, Handle, OneTimeKey, Pay, WalletAddress};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep_until};

const PRICE: Amount = Amount(100);
const CHUNK_BYTES: usize = 4096;

/// A chunk's name is its hash.
fn name_of(chunk: &[u8]) -> String {
    format!("chunk-{}", hash("example/chunk", &chunk))
}

/// Whoever breaks into it can spend nothing.
#[derive(Clone)]
struct StorageNode {
    wallet: Handle,
    chunks: PathBuf,
}

impl StorageNode {
    /// A payment has one memo for good, and that names one chunk. So no payment buys two, and the node
    /// needs no list of used payments that a crash could lose. A repeat stores the same bytes again.
    async fn put(&self, chunk: Vec<u8>, payment: OneTimeKey) -> Result<()> {
        let name = name_of(&chunk);
        let paid = self.wallet.received(payment).await?.context("there is no such payment")?;
        ensure!(paid.memo == name, "the payment is for another chunk");
        ensure!(paid.amount >= PRICE, "the price is {PRICE} tokens");
        let path = self.chunks.join(name);
        Ok(spawn_blocking(|| fs::write(path, chunk)).await??)
    }
}

/// The id follows from the node and the chunk, so an upload that is repeated after a crash pays once.
async fn pay(payer: &Handle, to: WalletAddress, chunk: &[u8], price: Amount) -> Result<OneTimeKey> {
    let name = name_of(chunk);
    let id = hash("example/upload", &(to, &name)).to_string();
    Ok(payer.pay(Pay::new(id, to, price).memo(name)).await?.outputs[0].key)
}

fn chunk(number: u32) -> Vec<u8> {
    number.to_le_bytes().repeat(CHUNK_BYTES / 4)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let (network, funded, folder, rate, seconds) = match &arguments[..] {
        [network, funded, folder] => (network, funded, Path::new(folder), 10, 1),
        [network, funded, folder, rate, seconds] => {
            let count = |text: &str| text.parse::<u16>().ok().filter(|count| *count > 0);
            let (rate, seconds) =
                count(rate).zip(count(seconds)).context("a count is 1 to 65535")?;
            (network, funded, Path::new(folder), rate, seconds)
        }
        _ => {
            bail!("usage: storage NETWORK_FILE FUNDED_WALLET NEW_FOLDER [CHUNKS_A_SECOND SECONDS]")
        }
    };
    // The operator keeps the seed at home. While it is open, it also empties the node's inbox.
    let (operator, words) = Handle::create(folder.join("operator"), network, "secret").await?;
    let wallet = Handle::watch(folder.join("node"), network, &words.view_key()?, "").await?;
    let node = StorageNode { wallet, chunks: folder.join("chunks") };
    fs::create_dir(&node.chunks)?;
    let passphrase = env::var("THISTLE_PASSPHRASE").unwrap_or_default();
    let uploader = Handle::open(funded, &passphrase).await?;
    uploader.sync().await?;

    let count = u32::from(rate) * u32::from(seconds);
    upload(&uploader, &node, count, rate.into()).await?;
    cheat(&uploader, &node, chunk(count)).await?;

    ensure!(fs::read_dir(&node.chunks)?.count() == count as usize, "the wrong chunks are stored");
    operator.sync().await?;
    let earned = operator.balance().await?.spendable;
    ensure!(earned.0 == u64::from(count) * PRICE.0 + 1, "the operator has {earned} tokens");
    println!("the operator has earned {earned} tokens");
    for wallet in [uploader, node.wallet, operator] {
        wallet.close().await?;
    }
    Ok(())
}

/// Each upload begins on time, however long the others take, and is timed from then.
async fn upload(uploader: &Handle, node: &StorageNode, count: u32, rate: u32) -> Result<()> {
    let (start, mut uploads) = (Instant::now(), JoinSet::new());
    for number in 0..count {
        let due = start + Duration::from_secs(1) * number / rate;
        sleep_until(due).await;
        let (uploader, node, chunk) = (uploader.clone(), node.clone(), chunk(number));
        uploads.spawn(async move {
            let payment = pay(&uploader, node.wallet.address(), &chunk, PRICE).await?;
            node.put(chunk, payment).await.map(|()| due.elapsed())
        });
    }
    let mut times = uploads.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    let reached = f64::from(count) / start.elapsed().as_secs_f64();
    times.sort_unstable();
    let [median, p99, longest] = [50, 99, 100].map(|rank| times[(times.len() - 1) * rank / 100]);
    println!("{count} chunks were paid for and stored, {reached:.0} a second");
    println!("each took {median:.0?} at the median, {p99:.0?} at p99, and at most {longest:.0?}");
    Ok(())
}

async fn cheat(uploader: &Handle, node: &StorageNode, wanted: Vec<u8>) -> Result<()> {
    let to = node.wallet.address();
    let used = pay(uploader, to, &chunk(0), PRICE).await?;
    let too_small = pay(uploader, to, &wanted, Amount(1)).await?;
    let to_itself = pay(uploader, uploader.address(), &wanted, PRICE).await?;
    for payment in [used, too_small, to_itself] {
        let refusal = node.put(wanted.clone(), payment).await.err().context("a cheat worked")?;
        println!("refused: {refusal}");
    }
    // If the node denies a payment, its proof shows anyone what was paid for.
    let proof = uploader.prove(used).await?.context("the uploader made this payment")?;
    ensure!(uploader.check_proof(proof.clone(), Some(to)).await?, "the payment is not final");
    println!("proved: {} tokens for {}", proof.amount(), proof.memo.unwrap_or_default());
    Ok(())
}
