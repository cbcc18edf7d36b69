//! How much new work a shop takes on.
//!
//! A credit needs no log, and an invoice passes unlogged income. So both could outrun the log for good. Invoices
//! give way first, where waiting costs nothing: no customer has paid yet.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use futures_channel::oneshot;
use thistle_client::sync::Permit;
use thistle_protocol::Time;

use super::Receiving;
use crate::context::STALL;

/// Invoices at once, while no sale waits to be credited or logged. Each that waits takes a part of one place away.
const MOST_INVOICES: u64 = 4096;
const SALES_PER_PLACE: u64 = 3;
/// So many are made however many sales wait.
const LEAST_INVOICES: u64 = 64;
/// A sale leaves its record and the clearing of its note.
const CHORES_PER_SALE: u64 = 2;
/// While more wait for a log that is getting on, notes stay in their inboxes. They take about 64 MiB.
const MAX_CHORES: u64 = 65_536;
const RECHECK_GAP: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Intake {
    invoices: Cell<u64>,
    waiting: RefCell<VecDeque<oneshot::Sender<InvoicePlace>>>,
    /// The first chore, and when it was first seen to be that.
    progress: Cell<(u64, Time)>,
}

/// Room for making one invoice, until it is dropped.
#[must_use = "the place is given back at once unless it is kept"]
pub struct InvoicePlace(Option<Rc<Receiving>>);

impl Drop for InvoicePlace {
    fn drop(&mut self) {
        let Some(receiving) = self.0.take() else { return };
        let Intake { invoices, waiting, .. } = &receiving.intake;
        invoices.update(|count| count - 1);
        while receiving.has_room_for_invoice()
            && let Some(waiter) = { waiting.borrow_mut().pop_front() }
        {
            match waiter.send(Self(Some(Rc::clone(&receiving)))) {
                Ok(()) => invoices.update(|count| count + 1),
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
    }
}

impl Receiving {
    fn count_chores(&self) -> u64 {
        let totals = &self.books.borrow().totals;
        totals.next_chore - totals.first_chore
    }

    fn has_room_for_invoice(&self) -> bool {
        let uncredited = self.active.borrow().len() + self.backlog.claims.borrow().len();
        let sales = uncredited as u64 + self.count_chores() / CHORES_PER_SALE;
        let places = MOST_INVOICES.saturating_sub(sales / SALES_PER_PLACE);
        self.intake.invoices.get() < places.max(LEAST_INVOICES)
    }

    pub async fn await_invoice_place(&self) -> InvoicePlace {
        let Intake { invoices, waiting, .. } = &self.intake;
        if waiting.borrow().is_empty() && self.has_room_for_invoice() {
            invoices.update(|count| count + 1);
            return InvoicePlace(Some(self.me()));
        }
        let ((sender, place), _backlog) = (oneshot::channel(), self.client().backlog());
        waiting.borrow_mut().push_back(sender);
        place.await.expect("a borrowed part drops no sender unsent")
    }

    /// Waits for room to take one more note.
    pub async fn permit(&self) -> Permit {
        let mut room = pin!(async {
            let permit = self.attempts.acquire().await;
            while self.is_log_outrun() {
                self.client().sleep(RECHECK_GAP).await;
            }
            permit
        });
        if let Poll::Ready(permit) = poll_fn(|it| Poll::Ready(room.as_mut().poll(it))).await {
            return permit;
        }
        let _backlog = self.client().backlog();
        room.await
    }

    /// A log that is out of reach holds up no income.
    fn is_log_outrun(&self) -> bool {
        let (first, progress) = (self.books.borrow().totals.first_chore, &self.intake.progress);
        if progress.get().0 != first {
            progress.set((first, self.now()));
        }
        self.is_online() && self.count_chores() > MAX_CHORES && self.since(progress.get().1) < STALL
    }
}
