//! Turns at the archive: whoever wants it gets it within a few turns of others.
//!
//! Within a copy, one reading or one offer of a page runs at a time, in the order of asking, and a reading
//! serves all who asked before it began.
//!
//! Between copies, the last writer starts on the next place a few round trips ahead of anyone else, and
//! would win for as long as it has work. So a writer that keeps losing raises a *hand*, and the others rest
//! until it is lowered. A hand is a slot, which is up while its generation is odd. No safety rests on it.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::FutureExt;
use futures_util::future::{Shared, join, join_all};
use thistle_client::sync::{Permit, Semaphore};
use thistle_client::{Peeked, Prepared};

use crate::keyring::Lasting;
use crate::pages::Until;
use crate::{Wallet, WalletError};

struct Hand {
    /// A writer raises it when it has lost so many pages in a row.
    losses: u32,
    /// The others rest for no longer, since that writer may be gone.
    rest: Duration,
}

/// Two copies that are near the network can pass the first between them, and so keep out a third.
const HANDS: [Hand; 2] = [
    Hand { losses: 2, rest: Duration::from_secs(3) },
    Hand { losses: 4, rest: Duration::from_secs(10) },
];
/// A hand that does not answer is taken as down.
const HAND_PATIENCE: Duration = Duration::from_secs(2);
/// The pause between two looks at a hand that is up.
const REST_GAP: Duration = Duration::from_millis(10);
/// An archive that gets no page for this long is taken as out of reach.
const STANDSTILL: Duration = Duration::from_secs(5);
/// So many of those spans are the most that a run which is ending waits for its turn.
const MAX_SPANS: u32 = 12;

type Reading = Shared<oneshot::Receiver<Result<(), WalletError>>>;

/// What came of offering a page.
pub(crate) enum Offer<T> {
    Done(T),
    /// Another copy's page came first, and this one has caught up.
    Lost,
    /// The way has been cleared, by an empty page or by passing over a place.
    Again,
}

impl<T> Offer<T> {
    pub fn then<U>(
        self,
        finish: impl FnOnce(T) -> Result<U, WalletError>,
    ) -> Result<Offer<U>, WalletError> {
        Ok(match self {
            Self::Done(value) => Offer::Done(finish(value)?),
            Self::Lost => Offer::Lost,
            Self::Again => Offer::Again,
        })
    }
}

pub(crate) struct Turns {
    /// Held while pages are read or written.
    turn: Semaphore,
    /// Held by the shared reading that is under way.
    reader: Semaphore,
    /// The shared reading that has not begun.
    next_reading: RefCell<Option<Reading>>,
    /// Each hand's generation, as last heard.
    hands: [Cell<u32>; HANDS.len()],
    /// A run that offers a single page keeps nobody out, and need not look at the hands.
    has_offered: Cell<bool>,
    is_looking: Cell<bool>,
}

impl Turns {
    pub fn new() -> Self {
        Self {
            turn: Semaphore::new(1),
            reader: Semaphore::new(1),
            next_reading: RefCell::default(),
            hands: Default::default(),
            has_offered: Cell::new(false),
            is_looking: Cell::new(false),
        }
    }

    fn is_up(&self, hand: usize) -> bool {
        self.hands[hand].get() % 2 == 1
    }

    fn hear(&self, hand: usize, generation: u32) {
        self.hands[hand].update(|known| known.max(generation));
    }
}

impl Wallet {
    fn turns(&self) -> &Turns {
        &self.0.archive.turns
    }

    pub(crate) async fn archive_turn(&self) -> Permit {
        self.turns().turn.acquire().await
    }

    /// Takes in every page that was decided before this call.
    pub(crate) async fn catch_up_wholly(&self) -> Result<(), WalletError> {
        let waiting = self.turns().next_reading.borrow().clone();
        let reading = waiting.unwrap_or_else(|| self.queue_reading());
        reading.await.unwrap_or_else(|_| Err(self.cause_of_stop()))
    }

    fn queue_reading(&self) -> Reading {
        let (sender, result) = oneshot::channel();
        let reading = result.shared();
        self.turns().next_reading.replace(Some(reading.clone()));
        self.spawn(async move |wallet| {
            let _reader = wallet.turns().reader.acquire().await;
            wallet.turns().next_reading.take();
            let read = wallet.catch_up_after(wallet.catch_up(Until::FirstEmptyPlace)).await;
            let _ = sender.send(read.map(drop));
            Ok(())
        });
        reading
    }

    /// Runs `work`, which waits for the archive, for a caller that must end even if the network is away.
    /// It gives up after 5 s without a new page, or after a minute behind other copies' pages.
    pub async fn while_archive_moves<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut work = std::pin::pin!(work);
        for _ in 0..MAX_SPANS {
            let before = self.next_page();
            let result = self.client().timeout(STANDSTILL, &mut work).await;
            if result.is_some() || self.next_page() == before {
                return result;
            }
        }
        None
    }

    /// Whether this copy has lately read another's page. That copy may be at work, and has the head start.
    pub fn has_other_writer(&self) -> bool {
        self.0.archive.read_page_at.get().is_some_and(|time| self.now() < time + STANDSTILL)
    }

    /// Repeats `offer`, which drafts a page and tries it, until it is done.
    pub(crate) async fn in_turn<T>(
        &self,
        offer: impl AsyncFn() -> Result<Offer<T>, WalletError>,
    ) -> Result<T, WalletError> {
        let (mut losses, mut raised) = (0, 0);
        let result = async {
            loop {
                let mut has_waited = false;
                for hand in (raised..HANDS.len()).rev().filter(|it| self.turns().is_up(*it)) {
                    self.rest(hand).await;
                    // That is as good a sign of a rival as a lost page.
                    (losses, has_waited) = (losses.max(1), true);
                }
                let turn = self.archive_turn().await;
                if has_waited {
                    self.read_pages(Until::FirstEmptyPlace).await?;
                }
                loop {
                    match offer().await? {
                        Offer::Done(value) => return Ok(value),
                        Offer::Lost => break,
                        Offer::Again => {}
                    }
                }
                drop(turn);
                losses += 1;
                raised = HANDS.iter().filter(|hand| hand.losses <= losses).count();
                if raised > 0 {
                    join_all((0..raised).map(|hand| self.move_hand(hand, true))).await;
                    self.catch_up(Until::FirstEmptyPlace).await?;
                }
            }
        }
        .await;
        join_all((0..raised).map(|hand| self.move_hand(hand, false))).await;
        result
    }

    /// Looks at the hands beside a page, which does not wait for that.
    pub(crate) fn look_at_hands(&self) {
        if self.turns().has_offered.replace(true) && !self.turns().is_looking.replace(true) {
            self.spawn(async |wallet| {
                join_all((0..HANDS.len()).map(|hand| wallet.peek_hand(hand))).await;
                wallet.turns().is_looking.set(false);
                Ok(())
            });
        }
    }

    async fn peek_hand(&self, hand: usize) {
        let owner = self.0.keys.public_owner(&Lasting::Hand(hand as u8));
        let client = self.client().with_patience(HAND_PATIENCE);
        if let Ok(Peeked::Empty { generation, .. }) = client.peek(owner).await {
            self.turns().hear(hand, generation);
        }
    }

    /// Waits until the hand that is up has moved, and lowers it if nobody else does.
    async fn rest(&self, hand: usize) {
        let (client, known) = (self.client(), &self.turns().hands[hand]);
        let raised = known.get();
        let moved = async {
            while known.get() == raised {
                let all = join_all((hand..HANDS.len()).map(|hand| self.peek_hand(hand)));
                join(all, client.sleep(REST_GAP)).await;
            }
        };
        if client.timeout(HANDS[hand].rest, moved).await.is_none() {
            self.move_hand(hand, false).await;
        }
    }

    async fn move_hand(&self, hand: usize, is_up: bool) {
        let slot = Lasting::Hand(hand as u8);
        let Ok(owner) = self.0.keys.owner(&slot) else { return };
        let (client, turns) = (self.client(), self.turns());
        let moved = async {
            loop {
                let generation =
                    turns.hands[hand].get().wrapping_add((turns.is_up(hand) != is_up).into());
                turns.hands[hand].set(generation);
                let Ok(Prepared::Moved { generation }) = client.prepare(&owner, generation).await
                else {
                    return;
                };
                turns.hear(hand, generation);
                // Whoever has raised it again since is still waiting.
                if turns.is_up(hand) {
                    return;
                }
            }
        };
        client.timeout(HAND_PATIENCE, self.unless_stalled(|| self.address_of(&slot), moved)).await;
    }
}
