//! All that comes before a run's first payment.

use std::collections::HashSet;
use std::rc::Rc;
use std::time::Duration;

use thistle_books::payout::{Batch, Change, Part, Standing, State, Terms, key_of};
use thistle_books::{InvalidPayment, Payee, Recipient, StopsHeard, WalletError};
use thistle_log::Outcome;
use thistle_money::Amount;
use thistle_payout_rules::{self as rules, Ask, File, Name, Objection, Plan, Refusal, Row};

use super::Payouts;
use super::old::Looks;
use super::past::Known;
use crate::context::{Draft, Interest, Proviso, Result};

const REFUSAL_BYTES: usize = 6;

/// Why a run began no payment.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PayoutError {
    /// The rules refuse it.
    #[error(transparent)]
    Refused(#[from] Objection),
    /// The run may [only propose](Payout::unless_opened) rows.
    #[error("the payout has been opened, so a mere proposal cannot change it")]
    Opened,
    /// It could not be checked or booked.
    #[error(transparent)]
    Wallet(#[from] WalletError),
}

impl From<Refusal<WalletError>> for PayoutError {
    fn from(refusal: Refusal<WalletError>) -> Self {
        match refusal {
            Refusal::Objection(objection) => Self::Refused(objection),
            Refusal::Past(error) => Self::Wallet(error),
        }
    }
}

/// What a run is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aim {
    /// To create or open the payout, and pay it.
    Pay,
    /// To create it, and pay nothing.
    Hold,
    /// To make it match a corrected file, and hold it.
    Amend,
}

/// One run of a payout: a [refresh](crate::Wallet::refresh), [`book`](Payout::book) and [`pay`](Payout::pay).
pub struct Payout<'a> {
    pub(super) payouts: Rc<Payouts>,
    pub(super) name: Name,
    pub(super) file: Option<File<'a>>,
    pub(super) old: Looks,
    again: bool,
    is_proposal: bool,
    /// Its last change was decided, so an opening that it finds has come after that.
    has_passed_gate: bool,
    began: StopsHeard,
    followed: Option<String>,
}

/// A payout that is in the log as its run meant it.
#[derive(Debug)]
pub struct Booked {
    /// What this run has changed.
    pub edits: Edits,
    /// It pays nothing until a later run opens it.
    pub is_held: bool,
    pub(super) version: u32,
    /// Each row's item and line.
    pub(super) lines: Vec<(u32, u64)>,
    unpaid: usize,
    /// Keeps other runs off its money.
    _dues: Rc<Vec<(String, Amount)>>,
}

impl Booked {
    /// How many rows [`Payout::pay`] goes through.
    pub fn rows(&self) -> usize {
        self.unpaid
    }
}

/// How a run changes its payout.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Edits {
    /// The unpaid rows that it ends for good.
    pub dropped: Vec<Dropped>,
    /// The file's lines that become items, in ascending order.
    pub added: Vec<u64>,
}

/// A row that will never be paid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Dropped {
    /// What it would have paid.
    pub amount: Amount,
    /// `None` if an earlier release kept only its hashes.
    pub row: Option<Row>,
}

impl<'a> Payout<'a> {
    pub(crate) fn of(
        payouts: &Rc<Payouts>,
        rows: Option<&'a [Row]>,
        id: Option<&str>,
        began: StopsHeard,
    ) -> Result<Self, PayoutError> {
        let file = rows.map(File::new);
        let name = match &file {
            Some(file) => file.name(id)?,
            None => Name::new(id.unwrap_or_default())?,
        };
        let (payouts, old) = (Rc::clone(payouts), Looks::new(id));
        let mut payout = Payout {
            payouts,
            name,
            file,
            old,
            again: false,
            is_proposal: false,
            has_passed_gate: false,
            began,
            followed: None,
        };
        Ok(payout.find_old_name().map(|()| payout)?)
    }

    /// Has the run add rows that the guard takes for repeats.
    #[must_use]
    pub fn again(self, again: bool) -> Self {
        Self { again, ..self }
    }

    /// Has the run refuse a payout that has ever been open, even if it is held now.
    #[must_use]
    pub fn unless_opened(self, is_proposal: bool) -> Self {
        Self { is_proposal, ..self }
    }

    /// Has the run open the version that [this name](Payout::last_refusal) stands for. Nothing shows when a
    /// program's request began, so it names the hold that it follows.
    #[must_use]
    pub fn after_refusal(self, name: &str) -> Self {
        Self { followed: Some(name.to_owned()), ..self }
    }

    /// The payout's name.
    pub fn name(&self) -> &Name {
        &self.name
    }

    /// The name of the version at which the payout is held, as far as this copy knows. `None` if it is open.
    pub fn last_refusal(&self) -> Result<Option<String>, WalletError> {
        Ok(self.payouts.name_hold(&self.payouts.standing(&self.name)?))
    }

    /// Folds all that any copy has booked and paid, under any release. It wakes no order, and waits while
    /// the network is unavailable.
    pub async fn learn(&mut self) -> Result<(), WalletError> {
        let payouts = self.payouts.me();
        let read = payouts.persist(async |_| payouts.catch_up(Interest::Everything).await).await;
        payouts.log_cancel_of(self.name.as_str()).await?;
        self.ask_earlier_releases().await.and(read)
    }

    /// Creates, amends or opens the payout, if that is safe and, to pay it, affordable. It gives up once
    /// no step has ended within `patience`, and may then be booked all the same.
    pub async fn book(
        &mut self,
        aim: Aim,
        patience: impl Fn() -> Duration,
    ) -> Result<Booked, PayoutError> {
        self.book_if(aim, patience, async |_| Ok(())).await
    }

    /// The same, if `admit` agrees to the id and the total of each batch that the run is to pay. It is
    /// asked before anything is booked, and last of all about the payout that is returned.
    pub async fn book_if<E: From<PayoutError> + From<WalletError>>(
        &mut self,
        aim: Aim,
        patience: impl Fn() -> Duration,
        mut admit: impl AsyncFnMut(Vec<(String, Amount)>) -> Result<(), E>,
    ) -> Result<Booked, E> {
        let (payouts, refuse) = (self.payouts.me(), |it| E::from(PayoutError::Refused(it)));
        payouts.keys.logging()?;
        payouts.in_time(patience(), payouts.await_import()).await??;
        payouts.in_time(patience(), self.learn()).await??;
        if !payouts.may_upgrade()? {
            return Err(refuse(Objection::NeedsUpgrade));
        }
        // This copy may know of a report or a burn that its fold has yet to have.
        payouts.in_time(patience(), payouts.await_archive()).await??;
        let (mut edits, mut dues) = (Edits::default(), Rc::default());
        loop {
            payouts.in_time(patience(), self.ask_earlier_releases()).await??;
            if payouts.in_time(patience(), self.book_old_file()).await?? {
                continue;
            }
            let (payout, plan) = (payouts.standing(&self.name)?, self.check(aim)?);
            let change = self.change_for(aim, &payout, &plan)?;
            let proviso = change.as_ref().map(|(it, _)| self.proviso_for(it, &payout, &plan));
            let planned = self.edits(&payout, &plan)?;
            if aim == Aim::Pay {
                dues = payouts.dues.add(self.dues(&payout, &plan)?);
                let needed = payouts.needed_for(&dues);
                if let Some(lack) = payouts.lack_for(key_of(&self.name), needed)? {
                    let is_sure = payouts.watching.has_found_all();
                    return Err(if is_sure {
                        refuse(lack)
                    } else {
                        WalletError::Unavailable.into()
                    });
                }
                let at_hand = payouts.dispatcher.await_change(needed).await?;
                if needed > at_hand {
                    // Another copy may have paid some of these very rows meanwhile.
                    if payouts.standing(&self.name)?.unpaid < payout.unpaid {
                        continue;
                    }
                    return Err(refuse(Objection::ChangeIsOut { needed, at_hand }));
                }
                admit(dues.to_vec()).await?;
            }
            let Some(((change, parts), proviso)) = change.zip(proviso.transpose()?) else {
                let (lines, unpaid) = (self.lines(&payout, &plan)?, payout.unpaid as usize);
                let (is_held, version) = (payout.held_since.is_some(), payout.version);
                return Ok(Booked { edits, is_held, version, lines, unpaid, _dues: dues });
            };
            let lacking = payouts.read(|books| books.unlogged(parts))?;
            if !payouts.is_upgraded()? {
                payouts.in_time(patience(), payouts.fence()).await??;
            } else if !lacking.is_empty() {
                let is_moot = || Ok(payouts.standing(&self.name)?.version != payout.version);
                payouts.log_rows(&lacking, &patience, is_moot).await?;
            } else {
                let recording = payouts.record_by_gate(Draft::Change(change, proviso));
                self.has_passed_gate =
                    payouts.in_time(patience(), recording).await?? == Outcome::Decided;
                edits = Some(planned).filter(|it| *it != Edits::default()).unwrap_or(edits);
            }
        }
    }

    /// What the file means for the payout as it stands now.
    pub(super) fn check(&self, aim: Aim) -> Result<Plan<'a>, PayoutError> {
        let payout = self.payouts.standing(&self.name)?;
        let is_unopened = || self.payouts.read(|books| books.is_unopened(&payout));
        if self.is_proposal && !self.has_passed_gate && !is_unopened()? {
            return Err(PayoutError::Opened);
        }
        let (past, now) =
            (Known::new(&self.payouts, &self.name, aim)?, self.payouts.unix_ms() / 1000);
        let ask = Ask { name: &self.name, again: self.again, now };
        let plan = match (aim, &self.file) {
            (Aim::Amend, Some(file)) => rules::amend(&past, &ask, file)?,
            (Aim::Amend, None) => return Err(Objection::NeedsFile(self.name.clone()).into()),
            (_, file) => rules::run(&past, &ask, file.as_ref())?,
        };
        // Whoever has a desk's key may have written the rows.
        let would_sign = aim == Aim::Pay && self.payouts.can_sign();
        if would_sign && self.payouts.takes_desks()? && !self.owes_only_rows_of(&plan)? {
            return Err(Objection::Unchecked(self.name.clone()).into());
        }
        if !self.again {
            past.check_old_files(&plan.adds, aim)?;
        }
        Ok(plan)
    }

    /// Whether the file has each unpaid item.
    fn owes_only_rows_of(&self, plan: &Plan<'a>) -> Result<bool> {
        let kept = HashSet::<_>::from_iter(plan.kept.iter().map(|(number, _)| *number));
        Ok((0..)
            .zip(self.items()?)
            .all(|(number, it)| it.state != State::Unpaid || kept.contains(&number)))
    }

    /// What must count in the log, and its rows. It belongs in the same turn as the plan's check.
    fn change_for(
        &self,
        aim: Aim,
        payout: &Standing,
        plan: &Plan<'a>,
    ) -> Result<Option<(Change, Vec<Part>)>, PayoutError> {
        let (payouts, opens) = (&self.payouts, aim == Aim::Pay);
        let is_blocked =
            payout.held_since.is_some() && (payout.unpaid > 0 || payout.born.is_none());
        let is_followed = payout.heard.max(StopsHeard::UNCOUNTED) <= self.began
            || self.followed == payouts.name_hold(payout);
        if opens && is_blocked && !is_followed {
            return Err(Objection::Cancelled(self.name.clone()).into());
        }
        let is_due = is_edit(payout, plan) || !plan.supplies.is_empty() || opens && is_blocked;
        if !is_due {
            return Ok(None);
        }
        let rows = plan.supplies.iter().map(|(_, row)| row).chain(&plan.adds);
        let parts = Part::cut(rows.map(|row| self.terms_of(row)).collect::<Result<Vec<_>, _>>()?);
        let change = Change {
            payout: self.name.clone(),
            version: payout.version,
            seen: payouts.read(|books| books.last_place())?,
            drops: plan.drops.iter().copied().collect(),
            supplies: plan.supplies.iter().map(|(number, _)| *number).collect(),
            rows: parts.iter().map(|part| part.hash).collect(),
            opens,
        };
        Ok(Some((change, parts)))
    }

    /// What would have the plan's check made anew. It belongs in the same turn as that.
    fn proviso_for(&self, change: &Change, payout: &Standing, plan: &Plan) -> Result<Proviso> {
        let is_held = payout.held_since.is_some();
        let mut due = Vec::from_iter(plan.adds.iter().map(|row| (row.mark(), row.request)));
        due.extend(plan.supplies.iter().map(|(_, row)| (row.mark(), None)));
        if change.opens && is_held {
            let unpaid = self.items()?.into_iter().filter(|item| item.state == State::Unpaid);
            due.extend(unpaid.map(|item| (item.mark, item.terms.and_then(|it| it.request))));
        }
        let expires = due.iter().filter_map(|(_, request)| request.as_ref()?.expires).min();
        let marks = HashSet::<_>::from_iter(due.into_iter().map(|(mark, _)| mark));
        let payees = HashSet::<_>::from_iter(marks.iter().map(|it| it.payee).filter(|_| is_held));
        let bare = marks.iter().filter(|it| !it.has_memo());
        let bare = HashSet::<_>::from_iter(bare.map(|it| (it.payee, it.units)));
        // The guard minds any payment to an address of a held payout. Of an open one, a row may be a request.
        let is_meant = move |it: rules::Mark| {
            payees.contains(&it.payee)
                || marks.contains(&it)
                || bare.contains(&(it.payee, it.units))
        };
        let lookout = (!self.again).then(|| self.payouts.look_out_for(is_meant));
        Ok(Proviso { is_proposal: self.is_proposal, expires, lookout })
    }

    /// An item never changes, so one that cannot be paid must not be made.
    fn terms_of(&self, row: &Row) -> Result<Terms, Objection> {
        let (network, Row { address, amount, memo, request, .. }) =
            (self.payouts.keys.network, row.clone());
        let recipient = Recipient { payee: Payee::Address(address), amount, memo };
        let to = address.keys_on(network).map_err(InvalidPayment::Address);
        match recipient.check(network).and(to) {
            Ok(to) => Ok(Terms { to, amount, memo: recipient.memo, request }),
            Err(error) => Err(Objection::Invalid {
                rows: rules::Problems::of([(row.line, error.to_string())]),
            }),
        }
    }

    /// The id and the total of each batch that is left to pay once the plan counts.
    pub(super) fn dues(&self, payout: &Standing, plan: &Plan) -> Result<Vec<(String, Amount)>> {
        let mut items = self.payouts.read_items(|books| books.items(payout.number))?;
        plan.drops.iter().for_each(|number| items[*number as usize].state = State::Dropped);
        let unpaid = (0..).zip(&items).filter(|(_, item)| item.state == State::Unpaid);
        let added = (payout.items..).zip(plan.adds.iter().map(|row| row.amount.0));
        let due = unpaid.map(|(number, item)| (number, item.mark.units)).chain(added);
        let version = payout.version + u32::from(is_edit(payout, plan));
        let batches = Batch::cut(key_of(&self.name), version, due);
        Ok(batches.iter().map(|(batch, total)| (batch.to_string(), Amount(*total))).collect())
    }

    pub(super) fn edits(&self, payout: &Standing, plan: &Plan) -> Result<Edits> {
        let mut edits = Edits::default();
        for number in &plan.drops {
            let item = self.payouts.read_items(|books| books.item(payout.number, *number))?;
            edits.dropped.extend(item.map(|item| Dropped {
                amount: Amount(item.mark.units),
                row: item.terms.map(|it| it.row(u64::from(*number) + 1, self.payouts.keys.network)),
            }));
        }
        edits.added = plan.adds.iter().map(|row| row.line).collect();
        edits.added.sort_unstable();
        Ok(edits)
    }

    /// Each row's item and line. With no file, the lines count the items.
    pub(super) fn lines(&self, payout: &Standing, plan: &Plan) -> Result<Vec<(u32, u64)>> {
        if self.file.is_some() {
            return Ok(plan.kept.iter().map(|(number, row)| (*number, row.line)).collect());
        }
        let items =
            (0..).zip(1..).zip(self.payouts.read_items(|books| books.items(payout.number))?);
        Ok(items.filter(|(_, item)| item.state != State::Dropped).map(|(it, _)| it).collect())
    }
}

fn is_edit(payout: &Standing, plan: &Plan) -> bool {
    payout.born.is_none() || !plan.drops.is_empty() || !plan.adds.is_empty()
}

impl Payouts {
    /// Only this wallet can make the name, and only once the hold has happened.
    pub(super) fn name_hold(&self, payout: &Standing) -> Option<String> {
        let name = self.keys.view.derive("thistle/payout-hold", &(&payout.name, payout.version));
        payout.held_since.map(|_| hex::encode(&name.0[..REFUSAL_BYTES]))
    }
}
