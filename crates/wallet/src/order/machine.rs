//! The stages of one order.
//!
//! ```text
//!            ┌───────────── its intent died, or it lacked money and a sync was due
//!            v           │
//! start ─> Opening ─> Paying ───────────────────────> Ended: paid
//!            │  │        │ no money
//!            │  └────────┴─> Refusing ──────────────> Ended: refused
//!            │  withdrawn, or    └─> Opening, if another copy was first
//!            │  refused elsewhere
//!            └─> Recalling, if the id has paid ─────> Ended: paid, or the id is another's
//! ```
//!
//! An order with no id has no slot. No other copy knows of it, so its refusal needs no record.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::future::try_join;
use thistle_client::sync::Notify;
use thistle_client::{Backoff, Reading};
use thistle_crypto::Hash;
use thistle_money::{Assembled, OneTimeKey, TxId};
use thistle_protocol::ShortId;

use super::fate::{Generation, IdSlot, Standing, Stop};
use super::{Refusal, Waiting, rivals};
use crate::books::{Fate, Placed};
use crate::intent::Pointer;
use crate::payment::Order;
use crate::pool::Opening;
use crate::{Receipt, SendError, Wallet, WalletError};

/// An online wallet whose look takes longer than this syncs instead.
const LOOK_PATIENCE: Duration = Duration::from_secs(5);

/// Transactions that are kept for the next order that needs them.
const MAX_RECALLED: usize = 64;

type Answer = Result<Receipt, SendError>;

enum Stage {
    /// Finding out what has become of the id.
    Opening,
    /// In the queue, and then in an intent.
    Paying(Option<Opening>),
    Refusing(Option<Opening>, Refusal),
    /// Another copy or an earlier run has used the id.
    Recalling(Pointer),
    Ended(Result<Receipt, Refusal>),
}

struct Caller {
    is_repeat: bool,
    answer: oneshot::Sender<Answer>,
}

/// What callers share with an order that is under way.
pub(super) struct Handle {
    digest: Option<Hash>,
    /// The life of its id that the order belongs to.
    life: u32,
    callers: RefCell<Vec<Caller>>,
    /// Once set, the order is never queued again.
    refusal: RefCell<Option<Refusal>>,
    /// Where the id's slot goes on, once a cancel at this copy has ended the order.
    pub cancelled: Cell<Option<Generation>>,
    pub waiting: Rc<Cell<Waiting>>,
    pub ended: Notify,
}

impl Handle {
    /// A refusal answers only those who asked before it was proposed, so later callers start anew.
    /// So does one who follows a refusal that this order has yet to hear of.
    pub fn takes(&self, order: &Order, generation: Generation) -> bool {
        !self.is_doomed() && self.digest == Some(order.digest()) && generation.life() <= self.life
    }

    pub fn ask(&self, is_repeat: bool) -> oneshot::Receiver<Answer> {
        assert!(self.refusal.borrow().is_none(), "an order that is being refused takes no caller");
        let (answer, receiver) = oneshot::channel();
        let mut callers = self.callers.borrow_mut();
        callers.retain(|caller| !caller.answer.is_canceled());
        callers.push(Caller { is_repeat, answer });
        receiver
    }

    /// Has the order refused, unless an intent of it is decided first.
    pub fn withdraw(&self) {
        self.doom(Refusal::Withdrawn);
        self.waiting.set(Waiting::Refusal);
    }

    /// Returns the first reason given.
    fn doom(&self, refusal: Refusal) -> Refusal {
        self.refusal.borrow_mut().get_or_insert(refusal).clone()
    }

    fn has_callers(&self) -> bool {
        self.callers.borrow().iter().any(|caller| !caller.answer.is_canceled())
    }

    fn is_doomed(&self) -> bool {
        self.refusal.borrow().is_some()
    }
}

pub(super) struct Machine {
    wallet: Wallet,
    placed: Placed,
    handle: Rc<Handle>,
    backoff: Backoff,
    has_looked: bool,
}

impl Machine {
    pub fn start(wallet: &Wallet, placed: Placed) -> Rc<Handle> {
        let (orders, order) = (&wallet.0.orders, &placed.order);
        let handle = Rc::new(Handle {
            digest: order.id.as_ref().map(|_| order.digest()),
            life: placed.generation.life(),
            callers: RefCell::default(),
            refusal: RefCell::default(),
            cancelled: Cell::new(None),
            waiting: Rc::new(Cell::new(Waiting::Network)),
            ended: Notify::new(),
        });
        orders.recipients.update(|count| count + order.lines.len());
        if let Some(id) = &order.id {
            let rival = orders.by_id.borrow_mut().insert(id.clone(), Rc::clone(&handle));
            assert!(rival.is_none(), "an id has one order under way");
        }
        let backoff = wallet.client().backoff();
        let mut machine = Self {
            wallet: wallet.clone(),
            placed,
            handle: handle.clone(),
            backoff,
            has_looked: false,
        };
        wallet.spawn(async move |_| {
            let answer = machine.run().await;
            machine.answer(&answer);
            Ok(())
        });
        handle
    }

    async fn run(&mut self) -> Answer {
        // An order that is cancelled can only end, so it need not wait for the others.
        self.wallet.until(|| Ok(self.wallet.is_awake() || self.handle.is_doomed())).await?;
        self.wallet.look_up_inboxes(&self.placed.order);
        let mut stage = Stage::Opening;
        let ending = loop {
            stage = match stage {
                Stage::Opening => self.open().await?,
                Stage::Paying(opening) => self.pay(opening).await?,
                Stage::Refusing(opening, refusal) => self.refuse(opening, refusal).await?,
                Stage::Recalling(pointer) => self.recall(pointer).await?,
                Stage::Ended(ending) => break ending,
            };
        };
        let ending = ending.map_err(|refusal| self.placed.generation.explain(refusal));
        if let (Some(id), Err(refusal)) = (&self.placed.order.id, &ending) {
            let (next, now) = (self.placed.generation, self.wallet.unix_ms());
            self.wallet.write(|books| books.record_refused(id, refusal, next, now))?;
        }
        self.wallet.durable().await?;
        Ok(ending?)
    }

    fn answer(&self, answer: &Answer) {
        for caller in self.handle.callers.take() {
            let mut answer = answer.clone();
            if let Ok(receipt) = &mut answer {
                receipt.repeated |= caller.is_repeat;
            }
            let _ = caller.answer.send(answer);
        }
    }

    async fn open(&mut self) -> Result<Stage, WalletError> {
        let (wallet, order) = (&self.wallet, &self.placed.order);
        if let Some(id) = &order.id {
            wallet.await_cancel(id).await?;
        }
        if let Some(next) = self.handle.cancelled.get() {
            self.placed.generation = next;
            return Ok(Stage::Ended(Err(Refusal::Withdrawn)));
        }
        self.handle.waiting.set(Waiting::Network);
        if let Some(ending) = wallet.read(|books| books.receipt_for(order))? {
            rivals::found(wallet);
            return Ok(Stage::Ended(ending));
        }
        // Preparing a coin finishes whatever its slot holds.
        if !self.handle.is_doomed() && !wallet.0.orders.rivals.is_giving_way() {
            wallet.keep_coins_ready()?;
        }
        let Some(id) = &order.id else { return Ok(Stage::Paying(None)) };
        let known = self.placed.generation;
        let early = wallet.0.orders.early.take(id).await.filter(|it| it.generation >= known.0);
        let open = async {
            match early {
                Some(opening) => Ok(Standing::Open(opening)),
                None => IdSlot::new(wallet, id)?.open(known).await,
            }
        };
        // The order reaches the disk while the Prepare is on its way.
        let opening = match try_join(open, wallet.durable()).await?.0 {
            Standing::Open(opening) => opening,
            Standing::Used(pointer) => {
                rivals::found(wallet);
                return Ok(Stage::Recalling(pointer));
            }
        };
        let found = Generation(opening.generation);
        assert!(found >= known, "a slot never goes back");
        if wallet.is_being_cancelled(id)? || self.handle.cancelled.get().is_some() {
            return Ok(Stage::Opening);
        }
        self.placed.generation = found;
        if found.is_last_life() || found.life() > known.life() {
            self.handle.withdraw();
            // The id may have been asked for again elsewhere. Only an answer has to rule that out.
            if !self.handle.has_callers() {
                return Ok(Stage::Ended(Err(Refusal::Withdrawn)));
            }
        }
        if let Some(refusal) = self.handle.refusal.borrow().clone() {
            return Ok(Stage::Refusing(Some(opening), refusal));
        }
        Ok(Stage::Paying(Some(opening)))
    }

    async fn pay(&mut self, opening: Option<Opening>) -> Result<Stage, WalletError> {
        let (wallet, order) = (&self.wallet, &self.placed.order);
        assert!(self.handle.refusal.borrow().is_none(), "a refused order is never queued");
        assert_eq!(opening.is_some(), order.id.is_some(), "an id is paid only through its slot");
        self.handle.waiting.set(Waiting::Coins);
        Ok(match wallet.enqueue(order.clone(), opening, self.handle.waiting.clone()).await {
            Ok(Some(receipt)) => {
                wallet.0.orders.rivals.count_own_payment();
                Stage::Ended(Ok(receipt))
            }
            // Another copy took one of the slots. The jitter keeps us from meeting it again.
            Ok(None) => {
                self.backoff.wait().await;
                Stage::Opening
            }
            // Another copy may have been paid, or have made change, since this one last looked.
            Err(Refusal::Insufficient { .. } | Refusal::Frozen { .. }) if !self.has_looked => {
                self.has_looked = true;
                self.look_afresh().await?
            }
            Err(Refusal::Stalled) if wallet.0.config.wait_for_funds => {
                self.backoff.wait().await;
                Stage::Opening
            }
            // Its intent was decided, so the id is used.
            Err(Refusal::Burnt) => Stage::Ended(Err(Refusal::Burnt)),
            Err(Refusal::Insufficient { .. } | Refusal::Frozen { .. })
                if !wallet.0.freshness.has_searched() =>
            {
                self.look_for_funds().await?
            }
            // It never left the queue, so the ballot is unused.
            Err(refusal) => Stage::Refusing(opening, self.handle.doom(refusal)),
        })
    }

    /// Only a look that begins now will do.
    async fn look_afresh(&self) -> Result<Stage, WalletError> {
        let wallet = &self.wallet;
        self.handle.waiting.set(Waiting::Funds);
        if wallet.is_online() && wallet.checked_balance(LOOK_PATIENCE).await.complete {
            return Ok(Stage::Opening);
        }
        if wallet.0.freshness.is_sought.get() {
            wallet.learn_balance().await?;
        }
        self.look_for_funds().await
    }

    async fn look_for_funds(&self) -> Result<Stage, WalletError> {
        self.handle.waiting.set(Waiting::Funds);
        self.wallet.learn_balance().await?;
        Ok(Stage::Opening)
    }

    async fn refuse(
        &mut self,
        opening: Option<Opening>,
        refusal: Refusal,
    ) -> Result<Stage, WalletError> {
        assert!(self.handle.refusal.borrow().is_some(), "a refusal takes no more callers");
        self.handle.waiting.set(Waiting::Refusal);
        if let Some(id) = &self.placed.order.id {
            let opening = opening.expect("an id is refused only through its slot");
            match IdSlot::new(&self.wallet, id)?.stop(opening, Stop::Refuse).await? {
                Some(next) => self.placed.generation = next,
                None => return Ok(Stage::Opening),
            }
        }
        Ok(Stage::Ended(Err(refusal)))
    }

    /// The slot and the order together hold all that the payment's history and proof need.
    async fn recall(&mut self, pointer: Pointer) -> Result<Stage, WalletError> {
        let (wallet, order) = (&self.wallet, &self.placed.order);
        let (digest, indices) = pointer.order.clone().ok_or(WalletError::NewerFormat)?;
        if digest != order.digest() {
            return Ok(Stage::Ended(Err(Refusal::IdReused)));
        }
        self.handle.waiting.set(Waiting::Saving);
        let lead = OneTimeKey(wallet.lead_of(&pointer)?.public());
        match wallet.fate_of(pointer.transaction).await? {
            Some(Fate::Paid | Fate::Seen) => {}
            Some(Fate::Burnt) => return Ok(Stage::Ended(Err(Refusal::Burnt))),
            None if matches!(wallet.client().read(lead).await, Ok(Reading::Burnt { .. })) => {
                return Ok(Stage::Ended(Err(Refusal::Burnt)));
            }
            // A liar has hidden the transaction's outputs, which is no reason to say that it failed.
            None => {
                self.backoff.wait().await;
                return Ok(Stage::Opening);
            }
        }
        if let Some(ending) = wallet.read(|books| books.receipt_for(order))? {
            return Ok(Stage::Ended(ending));
        }
        let receipt =
            order.receipt(&*read_transaction(wallet, lead, pointer.transaction).await?, &indices);
        wallet.write(|books| books.record_recalled(&self.placed, &receipt, &pointer.entropy))?;
        Ok(Stage::Ended(Ok(Receipt { repeated: true, ..receipt })))
    }
}

/// The orders of one transaction share one read of it.
pub(super) async fn read_transaction(
    wallet: &Wallet,
    lead: OneTimeKey,
    id: TxId,
) -> Result<Rc<Assembled>, WalletError> {
    let (keys, recalled) = (&wallet.0.keys, &wallet.0.orders.recalled);
    let _turn = wallet.0.transfers.pursuits.begin(id.0).await;
    if let Some(known) = recalled.borrow().iter().find(|known| known.id() == id) {
        return Ok(Rc::clone(known));
    }
    let assembled = wallet.persist(async |client| {
        let spend =
            client.marked(lead, ShortId::of(id)).await?.ok_or(WalletError::Unavailable)?.spend;
        let assembled = spend.transaction().and_then(|it| it.clone().assemble(keys.network).ok());
        assembled.filter(|it| it.id() == id).ok_or(WalletError::Unavailable)
    });
    let assembled = Rc::new(assembled.await?);
    let mut recalled = recalled.borrow_mut();
    recalled.push_front(Rc::clone(&assembled));
    recalled.truncate(MAX_RECALLED);
    Ok(assembled)
}

/// Also when the wallet stops, so that nobody waits for an order that has no task.
impl Drop for Machine {
    fn drop(&mut self) {
        let (orders, order) = (&self.wallet.0.orders, &self.placed.order);
        orders.recipients.update(|count| count - order.lines.len());
        if let Some(id) = &order.id {
            orders.by_id.borrow_mut().remove(id);
            self.wallet.0.progress.notify_all();
        }
        if orders.by_id.borrow().is_empty() {
            orders.rivals.forget();
        }
        self.handle.callers.take();
        self.handle.ended.notify_all();
    }
}
