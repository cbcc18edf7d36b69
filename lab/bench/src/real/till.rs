//! A served shop: it bills, and tells when it saw the money.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use serde_json::{Value, json};

use super::{PATIENCE, persist, programs::Server};

/// A customer takes at least this long over a bill. Both wallets have come to rest by then.
const CHECKOUT: Duration = Duration::from_secs(1);

pub struct Till {
    server: Server,
    /// The number of the last event that was read.
    after: Value,
    bills: u64,
    pub takings: u64,
}

pub struct Bill {
    /// It also serves as the payment's id.
    pub reference: String,
    pub uri: String,
    pub amount: u64,
}

impl Till {
    pub fn new(server: Server) -> Self {
        Self { server, after: json!(0), bills: 0, takings: 0 }
    }

    /// Each is for another amount.
    pub fn bill(&mut self) -> Result<Bill> {
        self.bills += 1;
        let (reference, amount) = (format!("{:016x}", rand::random::<u64>()), 1000 + self.bills);
        let request = json!({ "reference": reference, "amount": amount });
        let uri = persist(|| {
            let invoice = self.server.api.post("/v1/invoices", &request)?;
            Ok(invoice["uri"].as_str().context("the invoice has no request")?.to_owned())
        })?;
        Ok(Bill { reference, uri, amount })
    }

    /// The time from the call of `pay` until the shop's events show the bill paid.
    pub fn time(
        &mut self,
        bill: &Bill,
        pay: impl FnOnce() -> Result<()> + Send,
    ) -> Result<Duration> {
        let payer = || {
            thread::sleep(CHECKOUT);
            let start = Instant::now();
            pay().map(|()| start)
        };
        let (start, seen) = thread::scope(|scope| {
            let payer = scope.spawn(payer);
            let seen = self.await_event(bill);
            (payer.join(), seen)
        });
        let start = start.map_err(|_| anyhow!("a payer panicked"))??;
        self.takings += bill.amount;
        Ok(seen? - start)
    }

    fn await_event(&mut self, bill: &Bill) -> Result<Instant> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let (events, seen) = (self.next_events(10)?, Instant::now());
            if let [payment, event, rest @ ..] = &events[..] {
                let is_right = event["completes_invoice"] == true
                    && payment["amount"] == bill.amount
                    && event["invoice"]["reference"] == bill.reference;
                let name = &bill.reference;
                ensure!(is_right && rest.is_empty(), "for bill {name} the shop showed {events:?}");
                return Ok(seen);
            }
            ensure!(seen < deadline, "bill {} did not become final", bill.reference);
        }
    }

    fn next_events(&mut self, wait_s: u32) -> Result<Vec<Value>> {
        let path = format!("/v1/events?after={}&wait={wait_s}", self.after);
        let mut page = self.server.api.get(&path)?;
        self.after = page["next"].take();
        Ok(serde_json::from_value(page["events"].take())?)
    }

    /// The shop must hold what it billed, and have seen nothing else.
    pub fn close(mut self) -> Result<()> {
        let extra = self.next_events(1)?;
        ensure!(extra.is_empty(), "the shop was paid what nobody owed: {extra:?}");
        super::expect_balance(self.takings, || self.server.api.get("/v1/balance"))
    }
}
