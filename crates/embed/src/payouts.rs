//! Payouts, by the rules of `thistle wallet payout`. Either can finish what the other has begun.

use std::borrow::Borrow;
use std::sync::Arc;
use std::time::Duration;

use thistle_client::Client;
use thistle_sheets::{Collection, Report, Sheet};
use thistle_wallet::payout::{self, Aim, Objection, Row};
use thistle_wallet::{SendError, StopsHeard, Wallet};

use crate::calls::unless_silent;
use crate::gate::{Due, Gate};
use crate::{Error, Handle, Reply};

/// How long a look at the network may take, before a run falls back on a refresh.
const LOOK_PATIENCE: Duration = Duration::from_secs(2);

/// The command's words, and what a program gives in their place.
const WORDS: [(&str, &str); 14] = [
    ("--id", "id"),
    ("--again", "`again`"),
    ("with --amend", "as an amendment"),
    ("and --amend", "as an amendment"),
    ("`cancel` it with --for-good", "end it for good"),
    ("`payouts`", "the list of payouts"),
    ("`payout FILE`", "a request with rows"),
    ("`wallet upgrade`", "the wallet's `upgrade`"),
    ("--dry-run", "a dry run"),
    ("pass --status", "ask for its status"),
    ("List the payout with --status", "Ask for the payout's status"),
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
    sheet: Option<Arc<dyn Borrow<Sheet> + Send + Sync>>,
    again: bool,
    is_proposal: bool,
    after_refusal: Option<String>,
}

impl Payout {
    /// `id` is your name for it, such as its month. Under one id no row is paid twice, by any copy of
    /// the wallet. If the payout exists, `sheet` must have just its rows, unless you
    /// [amend](Handle::amend_payout) it.
    pub fn new(id: impl Into<String>, sheet: impl Borrow<Sheet> + Send + Sync + 'static) -> Payout {
        Payout { sheet: Some(Arc::new(sheet)), ..Payout::existing(id) }
    }

    /// The payout that any copy has created under this id, with the rows that it has now.
    pub fn existing(id: impl Into<String>) -> Payout {
        Payout { id: id.into(), sheet: None, again: false, is_proposal: false, after_refusal: None }
    }

    /// Pays rows that another payout has paid too. Next month's id needs no such leave.
    #[must_use]
    pub fn again(self, again: bool) -> Payout {
        Payout { again, ..self }
    }

    /// Fails with [`Error::PayoutOpened`] if the payout has ever been open. For a caller that may only propose rows.
    #[must_use]
    pub fn unless_opened(self, is_proposal: bool) -> Payout {
        Payout { is_proposal, ..self }
    }

    /// Pays a payout that is held, by the `refusal` of the error, the report or the list that said so.
    /// A mere repeat never pays it, since it could be an old call that comes late.
    #[must_use]
    pub fn after_refusal(self, name: impl Into<Option<String>>) -> Payout {
        Payout { after_refusal: name.into(), ..self }
    }

    pub(crate) fn rows(&self) -> Option<Vec<Row>> {
        self.sheet.as_ref().map(|sheet| (**sheet).borrow().payments())
    }

    pub(crate) fn start<'a>(
        &self,
        wallet: &Wallet,
        rows: Option<&'a [Row]>,
    ) -> Result<payout::Payout<'a>, Error> {
        if self.id.trim().is_empty() {
            return Err(Error::InvalidRequest("a payout needs an id".into()));
        }
        let heeds_all = StopsHeard::default();
        let run = payout::Payout::new(wallet, rows, Some(&self.id), heeds_all)?.again(self.again);
        let run = run.unless_opened(self.is_proposal);
        Ok(run.after_refusal(self.after_refusal.as_deref().unwrap_or_default()))
    }
}

impl Handle {
    /// Pays the rows that are unpaid, 500 to a transaction, and replies once all are paid. It gives up
    /// when no step has ended within the handle's patience.
    ///
    /// After any error or a crash, repeat the call or [cancel](Self::cancel) the id: a restart finishes only
    /// the rows that were committed.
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

    /// Creates a payout, and pays nothing. One that exists stays as it is. To pay it,
    /// [follow](Payout::after_refusal) the report's `refusal`.
    pub fn hold_payout(&self, payout: Payout) -> Reply<Report> {
        self.book_payout(payout, Aim::Hold)
    }

    /// Makes a payout match its whole corrected sheet, which must have every paid or committed row as it
    /// is. If that changes the payout, it is [held](Self::hold_payout). It pays nothing.
    pub fn amend_payout(&self, payout: Payout) -> Reply<Report> {
        self.book_payout(payout, Aim::Amend)
    }

    fn book_payout(&self, payout: Payout, aim: Aim) -> Reply<Report> {
        let patience = self.patience;
        self.call(async move |wallet, _| {
            let rows = payout.rows();
            let mut run = payout.start(&wallet, rows.as_deref())?;
            let booked = run.book(aim, || patience).await?;
            let (results, spendable) = (run.results(&booked)?, wallet.balance().spendable);
            let mut report = Report::of(rows.as_deref(), &results, spendable, false);
            report.refusal = run.last_refusal()?;
            Ok(report.with_changes(aim, &booked.edits))
        })
    }

    /// Checks a payout and lists its rows, as far as this copy knows. It pays nothing.
    pub fn rehearse_payout(&self, payout: Payout) -> Reply<Report> {
        self.rehearse(payout, Aim::Pay)
    }

    /// The same for an [amendment](Self::amend_payout). It changes nothing.
    pub fn rehearse_amendment(&self, payout: Payout) -> Reply<Report> {
        self.rehearse(payout, Aim::Amend)
    }

    fn rehearse(&self, payout: Payout, aim: Aim) -> Reply<Report> {
        let patience = self.patience;
        let rehearse =
            async move |wallet: Wallet, client: Client, is_awaited: &dyn Fn() -> bool| {
                let rows = payout.rows();
                let mut run = payout.start(&wallet, rows.as_deref())?;
                if !wallet.is_imported()? || wallet.is_restoring() {
                    client.timeout(patience, run.learn()).await.ok_or(Error::Unavailable)??;
                }
                let (rehearsal, spendable) = (run.rehearse(aim)?, wallet.balance().spendable);
                let report = Report::of(rows.as_deref(), &rehearsal.results, spendable, true);
                if is_awaited() {
                    run.note_reported(&rehearsal.results)?;
                }
                match rehearsal.obstacle.or(rehearsal.lack).map(Box::new) {
                    None => Ok(report.with_changes(aim, &rehearsal.edits)),
                    Some(objection) if rehearsal.results.has_spent() => {
                        Err(Error::PayoutBlocked { objection, report: report.into() })
                    }
                    Some(objection) => Err(Error::PayoutRefused { objection, refusal: None }),
                }
            };
        self.start(async move |wallet, client, reply| {
            let result = rehearse(wallet, client, &|| !reply.is_closed()).await;
            drop(reply.send(result));
        })
    }

    /// Which rows any copy of the wallet has paid. It begins no payment, and needs only a view key.
    pub fn payout_status(&self, payout: Payout) -> Reply<Collection> {
        let patience = self.patience;
        self.call(async move |wallet, _| {
            let rows = payout.rows();
            let results = payout.start(&wallet, rows.as_deref())?.status(|| patience).await?;
            Ok(Collection::of(rows.as_deref(), &results))
        })
    }
}

/// Adds what a repeat must follow, if the run was refused for a hold.
pub(crate) fn naming_hold(error: Error, run: &payout::Payout) -> Error {
    match error {
        Error::PayoutRefused { objection, .. } if matches!(*objection, Objection::Cancelled(_)) => {
            run.last_refusal()
                .map_or_else(Error::from, |refusal| Error::PayoutRefused { objection, refusal })
        }
        error => error,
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
        let (wallet, rows, mut passes) = (&self.wallet, payout.rows(), Vec::new());
        let mut run = payout.start(wallet, rows.as_deref())?;
        let admit = async |batches: Vec<_>| {
            let dues = batches.into_iter().map(|(id, amount)| Due { id, amount, request: None });
            gate.admit(wallet, dues.collect()).await.map(|pass| passes.push(pass))
        };
        self.catch_up().await?;
        let booked = run.book_if(Aim::Pay, || self.patience, admit).await;
        let booked = booked.map_err(|error| naming_hold(error, &run))?;
        let (results, failure) = run.pay(&booked, || self.patience, |_| ()).await?;
        let report = Report::of(rows.as_deref(), &results, wallet.balance().spendable, false);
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
        if self.wallet.is_watch_only() {
            return Err(thistle_wallet::WalletError::WatchOnly.into());
        }
        if !self.wallet.has_caught_up(self.patience.min(LOOK_PATIENCE)).await {
            unless_silent(self.wallet.refresh(), &self.client, self.patience).await?;
        }
        if self.wallet.is_restoring() { Err(Error::Unavailable) } else { Ok(()) }
    }
}
