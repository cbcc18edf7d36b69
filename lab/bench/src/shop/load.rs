//! The payments, the reader of the shop's events, and the questions that are asked meanwhile.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};

use super::caller::Caller;
use super::progress::Recent;

/// How long the shop may go without a payment before those that remain count as lost.
const LONGEST_SILENCE_S: u64 = 30;
/// Among other payees, the shop gets one payment in so many.
const SHOPS_SHARE: u32 = 10;
/// The shop begins to pay once it has had money for this long.
const REFUNDS_AFTER: Duration = Duration::from_secs(1);

/// When each payment, by its number, reached some point.
pub type Times = Vec<(u32, Instant)>;

pub struct Load {
    pub start: Instant,
    pub rate: u32,
    pub count: u32,
    pub shop: Caller,
    pub shop_address: String,
    pub payers: Vec<Caller>,
    /// If there are none, each payment is for an invoice.
    pub other_payees: Vec<String>,
    /// What the shop has been paid, by the payers' answers.
    pub takings: AtomicU64,
    /// Payments that the shop makes each second, and whom they pay.
    pub refund_rate: u32,
    pub refund_address: String,
    /// The units of those that have been asked for.
    pub refunded: AtomicU64,
    /// New invoices whose status was `unknown`. They are paid all the same.
    pub unknown: AtomicU64,
    pub billed: Recent,
    pub shown: Recent,
    pub shown_at_standby: Recent,
    pub refunds: Recent,
}

pub fn price(number: u32) -> u64 {
    1000 + u64::from(number.wrapping_mul(2_654_435_761) >> 16)
}

pub fn held(balance: &Value) -> u64 {
    ["spendable", "pending"].iter().filter_map(|part| balance[part].as_u64()).sum()
}

impl Load {
    pub fn due(&self, number: u32) -> Instant {
        self.start + Duration::from_secs(number.into()) / self.rate
    }

    pub fn is_for_shop(&self, number: u32) -> bool {
        self.other_payees.is_empty() || number.is_multiple_of(SHOPS_SHARE)
    }

    /// Gives the times at which each had its bill, and at which its payer answered.
    pub async fn offer(self: Arc<Self>) -> (Times, Times) {
        let (mut tasks, mut ended) = (JoinSet::new(), Vec::new());
        for number in 0..self.count {
            sleep_until(self.due(number).into()).await;
            let load = Arc::clone(&self);
            tasks.spawn(async move {
                let billed = load.pay(number).await;
                let billed = billed.inspect_err(|error| eprintln!("violation: {error:#}")).ok()?;
                Some(((number, billed), (number, Instant::now())))
            });
            ended.extend(std::iter::from_fn(|| tasks.try_join_next()).flatten());
        }
        ended.into_iter().chain(tasks.join_all().await).flatten().unzip()
    }

    async fn pay(&self, number: u32) -> Result<Instant> {
        let (id, amount) = (number.to_string(), price(number));
        let mut payment = json!({ "id": id, "amount": amount });
        if self.other_payees.is_empty() {
            let terms = json!({ "reference": id, "amount": amount });
            let mut invoice = self.shop.call("/v1/invoices", Some(terms)).await?;
            if invoice["status"] == "unknown" {
                self.unknown.fetch_add(1, Ordering::Relaxed);
            } else {
                ensure!(invoice["status"] == "open", "a new invoice is {invoice}");
            }
            payment["to"] = invoice["uri"].take();
        } else {
            let other = &self.other_payees[number as usize % self.other_payees.len()];
            let to = if self.is_for_shop(number) { &self.shop_address } else { other };
            (payment["to"], payment["memo"]) = (to.as_str().into(), id.into());
        }
        let (billed, payer) = (Instant::now(), &self.payers[number as usize % self.payers.len()]);
        self.billed.add(billed - self.due(number));
        let receipt = payer.call("/v1/payments", Some(payment)).await?;
        ensure!(receipt["amount"] == amount, "a payment of {amount} gave {receipt}");
        if self.is_for_shop(number) {
            self.takings.fetch_add(amount, Ordering::Relaxed);
        }
        Ok(billed)
    }

    /// Has the `shop` pay a quarter of some price at a steady rate. Gives how long each took, or `None` if it failed.
    pub async fn refund(self: Arc<Self>, shop: Caller) -> Vec<Option<Duration>> {
        let (mut tasks, end) = (JoinSet::new(), self.due(self.count));
        while self.refund_rate > 0
            && self.takings.load(Ordering::Relaxed) == 0
            && Instant::now() < end
        {
            sleep(REFUNDS_AFTER / 10).await;
        }
        let start = Instant::now() + REFUNDS_AFTER;
        let due = |number: u32| {
            Some((
                number,
                start + Duration::from_secs(number.into()).checked_div(self.refund_rate)?,
            ))
        };
        for (number, due) in (0..).map_while(due).take_while(|(_, due)| *due < end) {
            sleep_until(due.into()).await;
            let (load, shop, amount) = (Arc::clone(&self), shop.clone(), price(number) / 4);
            self.refunded.fetch_add(amount, Ordering::Relaxed);
            tasks.spawn(async move {
                let id = format!("refund-{number}");
                let payment =
                    json!({ "id": id, "to": load.refund_address, "amount": amount, "memo": id });
                let paid = shop.call("/v1/payments", Some(payment)).await;
                paid.inspect_err(|error| eprintln!("violation: {error:#}")).ok()?;
                load.refunds.add(due.elapsed());
                Some(due.elapsed())
            });
        }
        tasks.join_all().await
    }

    /// When the events of one of the shop's copies showed each payment, or its invoice paid.
    pub async fn follow(self: Arc<Self>, shop: Caller, is_standby: bool) -> Result<Times> {
        let expected = (0..self.count).filter(|it| self.is_for_shop(*it)).count();
        let (mut paid, mut after) = (Vec::new(), json!(0));
        while paid.len() < expected {
            let path = format!("/v1/events?after={after}&limit=1000&wait={LONGEST_SILENCE_S}");
            let mut page = shop.call(&path, None).await?;
            if page["next"] == after {
                break;
            }
            after = page["next"].take();
            for event in page["events"].as_array().into_iter().flatten() {
                let (name, amount) = match (&event["invoice"], &event["completes_invoice"]) {
                    _ if event["type"] == "sent" => continue,
                    _ if !self.other_payees.is_empty() => (&event["memo"], &event["amount"]),
                    (invoice, Value::Bool(true)) => (&invoice["reference"], &invoice["received"]),
                    _ => continue,
                };
                let number = name.as_str().context("no reference")?.parse()?;
                ensure!(*amount == price(number), "the shop shows another amount: {event}");
                paid.push((number, Instant::now()));
                let recent = if is_standby { &self.shown_at_standby } else { &self.shown };
                recent.add(self.due(number).elapsed());
            }
        }
        Ok(paid)
    }

    /// Asks for a balance each second, and gives how many were not `complete`. One of the shop's that is must
    /// have all that it had been paid by then, less what it may have paid.
    pub async fn ask_balances(self: Arc<Self>, wallet: Caller, is_shop: bool) -> Result<u32> {
        let mut incomplete = 0;
        for second in 1..=self.count / self.rate {
            sleep_until(self.due(second * self.rate).into()).await;
            let least = if is_shop { self.takings.load(Ordering::Relaxed) } else { 0 };
            let balance = wallet.call("/v1/balance", None).await?;
            let least = least.saturating_sub(self.refunded.load(Ordering::Relaxed));
            let is_complete = balance["complete"] == true;
            ensure!(!is_complete || held(&balance) >= least, "{least} was paid, but {balance}");
            incomplete += u32::from(!is_complete);
        }
        Ok(incomplete)
    }
}
