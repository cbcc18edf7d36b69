//! What the threads of one run share.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures_channel::mpsc::UnboundedSender;
use thistle_client::spare_inbox;
use thistle_fleet::{Fleet, Usage};
use thistle_money::{Address, WalletAddress, WalletKeys};
use thistle_overlay::Peer;
use thistle_protocol::Time;

use super::{
    cast::Cast,
    cells::Survey,
    mishaps::{Failures, Limit},
    saved::Saved,
    score::Score,
    stalls::{Breaches, Stall},
    troupe::Troupe,
    witness::Errand,
};
use crate::wallets::{Cue, homes};
use thistle_lab::trace::Trace;

/// A wallet comes online this long before it pays or is paid, as a person opens it first.
pub const LEAD: Duration = Duration::from_secs(2);
/// How often a task looks again at something that another thread changes.
pub const POLL_PERIOD: Duration = Duration::from_millis(20);

pub struct Game {
    pub trace: Trace,
    pub cast: Cast,
    pub fleet: Fleet,
    /// When `at_ms` is 0.
    pub start: Time,
    /// How long to wait for anything before giving up.
    pub patience: Duration,
    pub limit: Limit,
    pub failures: Failures,
    /// Those that did not answer at the start, and were left out.
    pub absent_sites: Vec<SocketAddr>,
    /// Those of an up-to-date network file. The fleet can be too busy to ask in time for a cue.
    pub seeds: Mutex<Vec<Peer>>,
    pub saved: Arc<Saved>,
    pub troupe: Troupe,
    /// On the main side and on the far side of any partition.
    pub witnesses: [UnboundedSender<Errand>; 2],
    pub score: Mutex<Score>,
    /// No more payments are offered once so many are waiting.
    pub backlog_limit: usize,
    /// That has happened, the limit has passed, or all wallets have ended.
    pub is_cut_short: AtomicBool,
    /// What each thread of wallets had used at each mark.
    pub wallet_usage: Mutex<BTreeMap<usize, Vec<Usage>>>,
    pub cells: Mutex<Survey>,
    pub stalls: Mutex<Vec<Stall>>,
    pub breaches: Mutex<Breaches>,
    /// When the network last healed. None while it has not.
    pub healed: Mutex<Option<Time>>,
    /// No more faults will be undone, so a stalled group stays so.
    pub is_ending: AtomicBool,
    /// Burns and repairs that are still being timed.
    pub probes: AtomicUsize,
    /// What the report should mention, and how often it happened.
    pub notes: Mutex<BTreeMap<String, usize>>,
}

impl Game {
    pub fn score(&self) -> MutexGuard<'_, Score> {
        self.score.lock().expect("no holder panics")
    }

    pub fn wallet_usage(&self) -> MutexGuard<'_, BTreeMap<usize, Vec<Usage>>> {
        self.wallet_usage.lock().expect("no holder panics")
    }

    pub fn is_cut_short(&self) -> bool {
        self.is_cut_short.load(Ordering::SeqCst)
    }

    pub fn healed(&self) -> Option<Time> {
        *self.healed.lock().expect("no holder panics")
    }

    pub fn address(&self, wallet: u32) -> WalletAddress {
        self.cast[&wallet].keys.address(self.fleet.network().id())
    }

    /// Where its log lies.
    pub fn homes(&self, wallet: u32) -> [Address; 3] {
        homes(WalletKeys::from_seed(&self.cast[&wallet].seed.0).view(), self.fleet.network().id())
    }

    /// Its inbox, and the spare one.
    pub fn inboxes(&self, wallet: u32) -> [Address; 2] {
        let inbox = self.address(wallet).inbox_key();
        [inbox, spare_inbox(&inbox).1].map(|key| Address::of(&key))
    }

    pub fn seeds(&self) -> MutexGuard<'_, Vec<Peer>> {
        self.seeds.lock().expect("no holder panics")
    }

    /// Tells the thread that plays `wallet`.
    pub fn cue(&self, wallet: u32, cue: Cue) {
        self.troupe.cue(self.cast[&wallet].thread, cue);
    }

    /// Gives work to the witness on the main side.
    pub fn send_errand(&self, errand: Errand) {
        _ = self.witnesses[0].unbounded_send(errand);
    }

    pub fn begin_probe(&self) {
        self.probes.fetch_add(1, Ordering::SeqCst);
    }

    pub fn end_probe(&self) {
        self.probes.fetch_sub(1, Ordering::SeqCst);
    }

    pub fn note(&self, text: String) {
        let mut notes = self.notes.lock().expect("no holder panics");
        if !notes.contains_key(&text) {
            eprintln!("note: {text}");
        }
        *notes.entry(text).or_default() += 1;
    }
}
