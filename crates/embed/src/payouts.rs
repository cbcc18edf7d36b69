//! Payouts, by the rules of `thistle wallet payout`. Either can finish what the other has begun.

use std::borrow::Borrow;
use std::sync::Arc;
use std::time::Duration;

use thistle_client::Client;
use thistle_sheets::{Collection, Report, Sheet};
use thistle_wallet::payout::{self, Leave, Objection, Row};
use thistle_wallet::{SendError, StopsHeard, Wallet, WalletError};

use crate::calls::unless_silent;
use crate::clock::unix_ms;
use crate::gate::{Due, Gate};
use crate::{Error, Handle, Reply};

/// How long a look at the network may take, before a run falls back on a refresh.
const LOOK_PATIENCE: Duration = Duration::from_secs(2);

/// The command's words, and what a program gives in their place.
const WORDS: [(&str, &str); 9] = [
    ("--ignore-unfinished", "`ignore_unfinished`"),
    ("--id", "id"),
    ("--again", "`again`"),
    ("--dry-run", "a dry run"),
    ("pass --status", "ask for its status"),
    ("and --status", "and ask for its status"),
    ("--status", "Its status"),
    ("--decimal ", "decimal="),
    ("same command", "same request"),
];

/// Advice about a payout, for those who type no command.
pub fn for_programs(advice: impl ToString) -> String {
    WORDS.iter().fold(advice.to_string(), |text, (typed, given)| text.replace(typed, given))
}

/// Any number of rows, each to be paid once.
#[derive(Clone)]
pub struct Payout {
    id: String,
    sheet: Arc<dyn Borrow<Sheet> + Send + Sync>,
    leave: Leave,
    after_refusal: Option<String>,
}

impl Payout {
    /// `id` is your name for it, such as its month. Under one id no row is paid twice, by any copy of
    /// the wallet.
    pub fn new(id: impl Into<String>, sheet: impl Borrow<Sheet> + Send + Sync + 'static) -> Payout {
        Payout {
            id: id.into(),
            sheet: Arc::new(sheet),
            leave: Leave::default(),
            after_refusal: None,
        }
    }

    /// Pays rows that another payout has paid too. Next month's id needs no such leave.
    #[must_use]
    pub fn again(mut self, again: bool) -> Payout {
        self.leave.again = again;
        self
    }

    /// Ends for good any unfinished payout whose unpaid rows share an address, an amount or a memo with these.
    #[must_use]
    pub fn ignore_unfinished(mut self, ignore: bool) -> Payout {
        self.leave.ignore_unfinished = ignore;
        self
    }

    /// Asks again for rows that were cancelled or refused, by the `refusal` of the error that said so.
    /// A mere repeat never pays them, since it could be an old call that comes late.
    #[must_use]
    pub fn after_refusal(self, name: impl Into<Option<String>>) -> Payout {
        Payout { after_refusal: name.into(), ..self }
    }

    fn sheet(&self) -> &Sheet {
        (*self.sheet).borrow()
    }

    fn start<'a>(&'a self, wallet: &Wallet, rows: &'a [Row]) -> Result<payout::Payout<'a>, Error> {
        if self.id.trim().is_empty() {
            return Err(Error::InvalidRequest("a payout needs an id".into()));
        }
        let heeds_all = StopsHeard::default();
        let run = payout::Payout::new(wallet, rows, Some(&self.id), self.leave, heeds_all)?;
        let run = run.after_refusal(self.after_refusal.as_deref().unwrap_or_default());
        Ok(self.sheet().brief(run, unix_ms()))
    }
}

impl Handle {
    /// Pays the rows that are unpaid, 500 to a transaction, and replies once all are paid. It gives up
    /// when no step has ended within the handle's patience.
    ///
    /// After any error or a crash, repeat the call or [cancel](Self::cancel) the id: a restart finishes only
    /// the batches that were under way.
    pub fn payout(&self, payout: Payout) -> Reply<Report> {
        let (patience, gate, turns) = (self.patience, Arc::clone(&self.gate), self.turns.clone());
        self.start(async move |wallet, client, reply| {
            let turn = client.timeout(patience, turns.take(format!("payout:{}", payout.id))).await;
            let run = Run { wallet, client, patience };
            let result = match &turn {
                Some(_) => run.pay(&payout, &*gate, || !reply.is_closed()).await,
                None => Err(SendError::IdInUse.into()),
            };
            drop(reply.send(result));
        })
    }

    /// Checks a payout and lists its rows, as far as this copy knows. It pays nothing.
    pub fn rehearse_payout(&self, payout: Payout) -> Reply<Report> {
        let patience = self.patience;
        self.call(async move |wallet, client| {
            let rows = payout.sheet().payments();
            let mut run = payout.start(&wallet, &rows)?;
            if !wallet.is_imported()? || wallet.is_restoring() {
                client.timeout(patience, run.learn()).await.ok_or(Error::Unavailable)??;
            }
            let rehearsal = run.rehearse()?;
            let report = payout.sheet().rehearsal(&rehearsal, wallet.balance().spendable);
            run.note_reported(&rehearsal.results)?;
            match rehearsal.obstacle.or(rehearsal.lack).map(Box::new) {
                None => Ok(report),
                Some(objection) if rehearsal.results.has_spent() => {
                    Err(Error::PayoutBlocked { objection, report: report.into() })
                }
                Some(objection) => Err(Error::PayoutRefused { objection, refusal: None }),
            }
        })
    }

    /// Which rows any copy of the wallet has paid. It begins no payment, and needs only a view key.
    pub fn payout_status(&self, payout: Payout) -> Reply<Collection> {
        let patience = self.patience;
        self.call(async move |wallet, _| {
            let rows = payout.sheet().payments();
            let survey = payout.start(&wallet, &rows)?.status(|| patience).await?;
            match survey.obstacle {
                Some(it) => Err(Error::PayoutRefused { objection: it.into(), refusal: None }),
                None => Ok(payout.sheet().collection(&survey.results)),
            }
        })
    }
}

struct Run {
    wallet: Wallet,
    client: Client,
    patience: Duration,
}

impl Run {
    async fn pay(
        &self,
        payout: &Payout,
        gate: &dyn Gate,
        is_awaited: impl Fn() -> bool,
    ) -> Result<Report, Error> {
        let (wallet, rows, mut passes) = (&self.wallet, payout.sheet().payments(), Vec::new());
        let mut run = payout.start(wallet, &rows)?;
        let admit = async |batches: Vec<_>| {
            let dues = batches.into_iter().map(|(id, amount)| Due { id, amount, request: None });
            gate.admit(wallet, dues.collect()).await.map(|pass| passes.push(pass))
        };
        let booked = async {
            self.in_time(run.vet()).await??;
            self.catch_up().await?;
            self.in_time(run.book_if(admit)).await?
        };
        let booked = match booked.await {
            Err(Error::PayoutRefused { objection, .. })
                if matches!(*objection, Objection::Cancelled(_)) =>
            {
                return Err(Error::PayoutRefused { objection, refusal: run.last_refusal()? });
            }
            booked => booked?,
        };
        let (results, failure) = run.pay(&booked, || self.patience, |_| ()).await?;
        let report = payout.sheet().report(&results, wallet.balance().spendable, false);
        if let Some(cause) = failure {
            let (cause, report, refusal) = (cause.into(), report.into(), run.last_refusal()?);
            return Err(Error::PayoutUnfinished { cause, report, refusal });
        }
        if is_awaited() {
            run.note_reported(&results)?;
        }
        Ok(report)
    }

    async fn catch_up(&self) -> Result<(), Error> {
        if !self.wallet.has_caught_up(self.patience.min(LOOK_PATIENCE)).await {
            unless_silent(self.wallet.refresh(), &self.client, self.patience).await?;
        }
        if self.wallet.is_restoring() { Err(Error::Unavailable) } else { Ok(()) }
    }

    async fn in_time<T>(&self, step: impl Future<Output = T>) -> Result<T, WalletError> {
        self.client.timeout(self.patience, step).await.ok_or(WalletError::Unavailable)
    }
}
