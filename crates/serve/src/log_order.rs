//! The events of invoices as the wallet's log has them: later than in the shop's books, but equal at every copy.
//!
//! They are a second set of books, which is told of nothing but the log. Those are made at the first request, so
//! other shops pay nothing for them. Each run goes through the log's list from its start, which adds nothing twice.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use thistle_embed::Handle;
use thistle_store::DiskStore;
use thistle_wallet::{Past, Trade, Wallet, WalletError};
use tokio::sync::Mutex;
use tokio::task::{JoinHandle, block_in_place};

use crate::books::Books;
use crate::clerk::Clerk;
use crate::copying::{RECORDS_PER_COPY, Step, adoption, take_entry};
use crate::failure::{Code, Failure};

/// How often it looks whether an old page has come to light.
const OLD_PAGES_GAP: Duration = Duration::from_secs(1);

struct Running {
    clerk: Clerk,
    follower: JoinHandle<Result<(), Failure>>,
}

#[derive(Clone)]
pub(crate) struct LogOrder {
    folder: PathBuf,
    running: Arc<Mutex<Option<Running>>>,
}

impl LogOrder {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, running: Arc::default() }
    }

    /// The keeper of these books, which follow the log from now on.
    pub async fn clerk(&self, wallet: &Handle) -> Result<Clerk, Failure> {
        let mut running = self.running.lock().await;
        let clerk = match running.as_ref().filter(|it| !it.clerk.has_stopped()) {
            Some(it) if !it.follower.is_finished() => return Ok(it.clerk.clone()),
            Some(it) => it.clerk.clone(),
            None => {
                let has_failed = running.take().inspect(|it| it.follower.abort()).is_some();
                Clerk::start(self.open(wallet, has_failed).await?).0
            }
        };
        let follower = tokio::spawn(follow(wallet.clone(), clerk.clone()));
        *running = Some(Running { clerk: clerk.clone(), follower });
        Ok(clerk)
    }

    /// Books that have failed are made anew, since the log gives the same events and cursors again.
    async fn open(&self, wallet: &Handle, has_failed: bool) -> Result<Books, Failure> {
        let (view, network) = (wallet.ask(|it| it.view_keys().clone()).await?, wallet.network());
        let open = || {
            let view = view.clone();
            let store = Box::new(DiskStore::open_large(&self.folder)?);
            Books::open(store, move |index| view.receiver(index).address(network))
                .map(Books::without_asides)
        };
        let opened = block_in_place(|| match (!has_failed).then(open) {
            Some(Ok(books)) => Ok(books),
            _ => {
                // If it stays, opening it says why.
                let _ = std::fs::remove_dir_all(&self.folder);
                open()
            }
        });
        opened.map_err(|error| {
            Code::Unavailable.because(format!("the log's events cannot be kept: {error:#}"))
        })
    }
}

/// How far the books have come through the wallet's list.
#[derive(Default)]
struct Reader {
    taken: u64,
    /// The date of the last sale, which stands in for that of terms that have none.
    unix_ms: u64,
    scanned: u64,
    /// The last place of each attachment that is ahead. A watch-only wallet also lists its own before the log has them.
    places: HashMap<String, u64>,
}

impl Reader {
    /// The next steps, with their dates. `None` if they have to wait for the pages of an earlier release.
    fn read(&mut self, wallet: &Wallet) -> Result<Option<Vec<(Step, u64)>>, WalletError> {
        if !wallet.is_imported()? {
            return Ok(None);
        }
        for trade in wallet.trades_after(self.scanned, RECORDS_PER_COPY)? {
            self.scanned += 1;
            if let Trade::Attachment(attachment) = trade {
                self.places.insert(attachment.name, self.scanned);
            }
        }
        let mut dated = Vec::new();
        if self.scanned < wallet.trades_made() {
            return Ok(Some(dated));
        }
        for trade in wallet.trades_after(self.taken, RECORDS_PER_COPY)? {
            let (place, mut steps, mut name) = (self.taken + 1, Vec::new(), None);
            match trade {
                Trade::Sale(entry) => {
                    self.unix_ms = entry.unix_ms;
                    take_entry(wallet, *entry, &mut steps)?;
                }
                Trade::Attachment(it) => {
                    let last = self.places.get(&it.name).copied();
                    name = (last == Some(place)).then(|| it.name.clone());
                    let logged = wallet.overruled(&it.name)?.or(last.zip(Some(it)));
                    if let Some((_, it)) = logged.filter(|(at, it)| *at == place && it.is_archived)
                    {
                        steps.extend(adoption(wallet, &it)?);
                    }
                }
            }
            let is_in_doubt = |it: &Step| {
                matches!(it, Step::Record(_, Past::Unknown) | Step::Adopt(.., Past::Unknown))
            };
            if steps.iter().any(is_in_doubt) {
                return Ok(Some(dated).filter(|it| !it.is_empty()));
            }
            name.and_then(|name| self.places.remove(&name));
            dated.extend(steps.into_iter().map(|step| (step, self.unix_ms)));
            self.taken = place;
        }
        Ok(Some(dated))
    }
}

async fn follow(wallet: Handle, clerk: Clerk) -> Result<(), Failure> {
    let mut reader = Reader::default();
    loop {
        let read = wallet.run(async move |wallet, _| {
            wallet.await_trade(reader.taken).await?;
            Ok::<_, WalletError>((reader.read(&wallet)?, reader))
        });
        let steps;
        (steps, reader) = read.await??;
        let Some(steps) = steps else {
            tokio::time::sleep(OLD_PAGES_GAP).await;
            continue;
        };
        let copy = move |books: &mut Books| {
            steps.into_iter().try_for_each(|(step, unix_ms)| step.apply(books, unix_ms).map(drop))
        };
        clerk.ask(copy).await?;
    }
}
