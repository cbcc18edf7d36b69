//! The steps of a join. Each starts from what the network shows, so any can be the first.

use std::{cell::RefCell, collections::BTreeMap, fmt, time::Duration};

use thistle_client::{Client, Error, Located, Reading};
use thistle_crypto::SecretKey;
use thistle_money::{
    Address, BurnProof, Compact, Input, OneTimeKey, Origin, Spend, Transaction, TxId,
};
use thistle_protocol::{Peer, Refusal, Time};
use thistle_store::{Store, StoreError};
use thistle_ticket::escrow::{Escrow, STEP};
use thistle_ticket::{
    Admission, AdmissionError, Draw, DrawRequest, Form, Ticket, check_coin, draw_secret, payment,
    second_secret,
};
use thistle_wallet::{SendError, Wallet};

use crate::{
    JoinError,
    error::unless_final,
    orders::Orders,
    paying::{pay, send, withdraw},
    progress::{Funds, Order, Progress},
    rounds::{self, Stamps},
    stalls::{avoids_stalls, can_draw, while_clear},
    waiving,
};

/// How long the first attempt at a draw waits for the last members. Each further attempt waits
/// that much longer, as liars may have answered in the place of slow honest members.
const GRACE: Duration = Duration::from_millis(400);
/// The wait before a stale draw is replaced, once every escrow of it has lapsed. If any member has it,
/// the others have copied it by then, and it is finished instead: with two, neither could be saved.
const COPYING: Duration = Duration::from_secs(15);
/// How long a burnt key is watched for a spend that was saved first, and a draw for its denial.
const MARKING: Duration = Duration::from_secs(120);

/// What a join is doing. A step is reported again each time it is retried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The wallet pays the price to the node key.
    Paying,
    /// The drawing group deals and approves.
    Drawing,
    /// The ticket is written, which destroys the price, and then its draw.
    Buying,
    /// The group reveals the position.
    Opening,
}

impl fmt::Display for Step {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Paying => "paying the ticket's price to the node's key",
            Self::Drawing => "agreeing on a draw with the ticket's group",
            Self::Buying => "writing the ticket",
            Self::Opening => "opening the draw",
        })
    }
}

/// Buys a seat for the node key `secret` with money from `wallet`, or resumes doing so.
///
/// It waits for as long as the network is unavailable, but not for a cell that is listed as stalled.
/// Progress is kept in table 63 of `store`.
pub async fn join(
    client: &Client,
    wallet: &Wallet,
    secret: &SecretKey,
    store: &mut dyn Store,
    report: impl FnMut(Step),
) -> Result<Admission, JoinError> {
    pay_and_draw(client, wallet, secret, store, true, report).await
}

/// [`join`], for a node key that release 0.1.0 may have begun to pay for. That release named no payer,
/// so `wallet` pays only if it has begun to, or if a later release has named it.
pub async fn join_unmarked(
    client: &Client,
    wallet: &Wallet,
    secret: &SecretKey,
    store: &mut dyn Store,
    report: impl FnMut(Step),
) -> Result<Admission, JoinError> {
    pay_and_draw(client, wallet, secret, store, false, report).await
}

async fn pay_and_draw(
    client: &Client,
    wallet: &Wallet,
    secret: &SecretKey,
    store: &mut dyn Store,
    is_marked: bool,
    mut report: impl FnMut(Step),
) -> Result<Admission, JoinError> {
    let journey = Journey::new(client, secret, store, &mut report);
    if let Some(Progress::Admitted(admission)) = journey.progress()? {
        return Ok(admission);
    }
    let may_pay = || avoids_stalls(client, wallet, secret);
    let fund = async || while_clear(client, may_pay, pay(client, wallet, secret, is_marked)).await;
    let may_draw = || can_draw(client, secret);
    match while_clear(client, may_draw, journey.run(fund)).await {
        Err(JoinError::Stalled | JoinError::Payment(SendError::IdStalled)) => {
            if !withdraw(client, wallet, secret).await? {
                return Err(JoinError::Stalled);
            }
            // A price that is paid needs none of the cells that paying did.
            let journey = Journey::new(client, secret, store, &mut report);
            let recall = async || Ok(send(client, wallet, secret).await?);
            while_clear(client, may_draw, journey.run(recall)).await
        }
        result => result,
    }
}

/// [`join`], for a `coin` that has already been paid to the node key. It waits for a stalled cell too.
pub async fn redeem(
    client: &Client,
    (coin, origin): (Input, Origin),
    secret: &SecretKey,
    store: &mut dyn Store,
    mut report: impl FnMut(Step),
) -> Result<Admission, JoinError> {
    let price = client.network().rules().ticket_price;
    check_coin(&coin, &secret.public(), price)?;
    let journey = Journey::new(client, secret, store, &mut report);
    journey.run(async || Ok(Funds { coin, origin })).await
}

struct Journey<'a> {
    client: &'a Client,
    secret: &'a SecretKey,
    store: &'a mut dyn Store,
    orders: Orders<'a>,
    report: &'a mut dyn FnMut(Step),
    /// The draws that a majority has refused as stale, or that are orphans, with when that was first and last found.
    refused: RefCell<BTreeMap<TxId, (Time, Time)>>,
    /// Since when the first key has been void but for one draw.
    pardonable_since: Option<Time>,
    /// Of the draw that this run has just made, until it is used.
    approval: RefCell<Option<Approval>>,
}

/// The members that hold good shares of a draw now.
struct Approval {
    draw: Draw,
    group: Vec<Peer>,
    stamps: Stamps,
    at: Time,
}

/// What can be done with a draw that no member is known to have.
enum Prospect {
    /// It can be sent, through an escrow unless it is a pardon or in the form of release 0.1.0.
    Good(Option<Approval>),
    /// Too few members answer to tell.
    Unknown,
    /// The present group could not open it with `f` members faulty, or might refuse it once they have gone.
    Stale,
}

/// What a key's address shows.
enum Standing {
    Unsigned,
    Pending(TxId),
    Saved(TxId),
    Burnt(BurnProof),
}

/// Where a new draw goes: to the `second` key, if the `first` is void.
fn place_of_draw(first: &SecretKey, second: Option<&SecretKey>) -> (OneTimeKey, Form) {
    match second {
        None => (OneTimeKey(first.public()), Form::Escrowed),
        Some(second) => (OneTimeKey(second.public()), Form::Second(first.public())),
    }
}

impl<'a> Journey<'a> {
    fn new(
        client: &'a Client,
        secret: &'a SecretKey,
        store: &'a mut dyn Store,
        report: &'a mut dyn FnMut(Step),
    ) -> Self {
        let orders = Orders::new(client, secret);
        Self {
            client,
            secret,
            store,
            orders,
            report,
            refused: RefCell::default(),
            approval: RefCell::default(),
            pardonable_since: None,
        }
    }

    async fn run(
        mut self,
        fund: impl AsyncFnOnce() -> Result<Funds, JoinError>,
    ) -> Result<Admission, JoinError> {
        let (network, node) = (self.client.network().id(), self.secret.public());
        let funds = match self.progress()? {
            Some(Progress::Admitted(admission)) => return Ok(admission),
            Some(
                Progress::Funded(funds)
                | Progress::OrderedDigest(funds, ..)
                | Progress::OrderedApart(funds, ..)
                | Progress::Ordered(funds, ..),
            ) => funds,
            None => {
                let standing = self.look(self.key(), Step::Paying).await?;
                let funds = match (self.orders.latest(), standing) {
                    (Some(order), _) => order.funds(),
                    (None, Standing::Unsigned) => fund().await?,
                    (None, _) => return Err(JoinError::KeyUsed),
                };
                Progress::Funded(funds.clone()).save(self.store, network, &node)?;
                funds
            }
        };
        let admission = self.buy(&funds).await?;
        Progress::Admitted(admission.clone()).save(self.store, network, &node)?;
        Ok(admission)
    }

    fn progress(&self) -> Result<Option<Progress>, StoreError> {
        Progress::load(self.store, self.client.network().id(), &self.secret.public())
    }

    fn key(&self) -> OneTimeKey {
        OneTimeKey(self.secret.public())
    }

    /// Reads `key`, and then the orders: whatever it had signed is then among them. The read
    /// also brings the routes to its group up to date.
    async fn look(&mut self, key: OneTimeKey, step: Step) -> Result<Standing, JoinError> {
        loop {
            (self.report)(step);
            let Some(reading) = unless_final(self.client.read(key).await)? else { continue };
            if self.orders.catch_up().await? {
                let tx = |spend: Compact| spend.signed(self.client.network().id()).tx;
                return Ok(match reading {
                    Reading::Absent => Standing::Unsigned,
                    Reading::Unsaved(spend) | Reading::Undecided(spend) => {
                        Standing::Pending(tx(spend))
                    }
                    Reading::Valid(spend) | Reading::Burnt { saved: Some(spend), .. } => {
                        Standing::Saved(tx(spend))
                    }
                    Reading::Burnt { proof, saved: None } => Standing::Burnt(proof),
                });
            }
        }
    }

    /// Gets the ticket saved, and then opens its draw. Each round starts from what the network shows.
    async fn buy(&mut self, funds: &Funds) -> Result<Admission, JoinError> {
        let (quorum, drawer) = (self.client.network().quorum(), draw_secret(self.secret));
        let (second, payment) = (second_secret(&drawer), payment(funds.coin, &drawer.public()));
        let paid = payment.id(self.client.network().id()).map_err(AdmissionError::Ticket)?;
        let (mut backoff, mut grace, mut step) = (self.client.backoff(), GRACE, Step::Drawing);
        let (mut has_waited, mut burnt_since, mut is_paid) = (false, None, false);
        let (mut is_ticket_burnt, mut has_waived) = (false, false);
        loop {
            let mut approval = None;
            has_waived |= self.latest_form().and_then(Form::waived_key).is_some();
            let (draw_key, form) = place_of_draw(&drawer, has_waived.then_some(&second));
            let standing = self.look(if is_paid { draw_key } else { self.key() }, step).await?;
            let is_exposed = is_paid && !has_waived && self.is_exposed(&standing, &second);
            if is_exposed && self.must_waive(&standing) {
                has_waived = self.waive(funds.coin, &drawer).await?;
                backoff.wait().await;
                continue;
            }
            if is_paid && !self.renew_plea(&standing, funds.coin, &drawer).await? {
                backoff.wait().await;
                continue;
            }
            let standing = match standing {
                Standing::Pending(tx) if self.needs_escrow(&tx) => Standing::Unsigned,
                standing => standing,
            };
            let is_saved = matches!(standing, Standing::Saved(_));
            let is_apart = self.latest_form().is_some_and(|form| form != Form::Digest);
            let is_usable =
                |order: &&Order| !has_waived || order.ticket.form.waived_key().is_some();
            let order = match standing {
                Standing::Saved(tx) if tx == paid => {
                    is_paid = true;
                    continue;
                }
                Standing::Pending(tx) | Standing::Saved(tx) if tx != paid => {
                    self.orders.with_ticket(tx).ok_or(JoinError::KeyUsed)?
                }
                // Marks do not show which spend of a burnt key was saved, but a draw that rests on it does.
                Standing::Burnt(_) if is_apart && !is_paid => {
                    (is_paid, is_ticket_burnt) = (true, true);
                    continue;
                }
                // A saved mark can take a while to reach enough members to show.
                Standing::Burnt(proof) => {
                    if self.client.now() - *burnt_since.get_or_insert(self.client.now()) > MARKING {
                        return Err(JoinError::Rejected(Error::Burnt(Box::new(proof))));
                    }
                    backoff.wait().await;
                    continue;
                }
                // The order comes first, since it is how the node key alone finds the coin again.
                _ if is_apart && !is_paid => {
                    step = Step::Buying;
                    (self.report)(step);
                    let ticket = self.sign(payment.clone(), self.secret, &funds.origin)?;
                    is_paid = self.write(&ticket).await?;
                    continue;
                }
                _ => match (self.orders.latest().filter(is_usable), self.prospect().await) {
                    (Some(order), Prospect::Good(approved)) => {
                        approval = approved;
                        order
                    }
                    (Some(_), Prospect::Unknown) => continue,
                    // Liars could burn a replacement at this key.
                    (Some(_), Prospect::Stale) if is_exposed => {
                        has_waived = self.waive(funds.coin, &drawer).await?;
                        backoff.wait().await;
                        continue;
                    }
                    // A stale draw is not sent: a liar could use it to block the next one.
                    (Some(_), Prospect::Stale) if !std::mem::replace(&mut has_waited, true) => {
                        self.client.sleep(Escrow::lifetime(quorum) + COPYING).await;
                        continue;
                    }
                    _ => {
                        if self.order_draw(funds, draw_key, form, grace).await? {
                            has_waited = false;
                        } else {
                            grace += GRACE;
                            backoff.wait().await;
                        }
                        continue;
                    }
                },
            };
            step = Step::Buying;
            // No trustee takes the escrow of a burnt ticket, whose draw only gets its refusal.
            let approval = approval.filter(|_| !is_ticket_burnt);
            let Some(spend) = self.entrust(order, &drawer, approval).await? else {
                (is_paid, has_waited) = (false, false);
                backoff.wait().await;
                continue;
            };
            if is_saved || self.write_order(order, &spend).await? {
                step = Step::Opening;
                (self.report)(step);
                if let Some(admission) = self.open(order, &drawer).await? {
                    return Ok(admission);
                }
            }
            has_waited = false;
            backoff.wait().await;
        }
    }

    fn latest_form(&self) -> Option<Form> {
        self.orders.latest().map(|order| order.ticket.form)
    }

    /// Whether others may hold a signature of the first draw key, which shows `standing`. While the second
    /// key's cell is stalled, one that only liars may hold is the smaller risk.
    fn is_exposed(&self, standing: &Standing, second: &SecretKey) -> bool {
        let is_stalled = self.client.stalls().contains(&Address::of(&second.public()));
        !matches!(standing, Standing::Unsigned)
            || self.latest_form() == Some(Form::Apart) && !is_stalled
    }

    /// Whether an exposed key can only be given up, however fresh its draw.
    fn must_waive(&self, standing: &Standing) -> bool {
        match standing {
            Standing::Saved(_) => false,
            Standing::Burnt(_) => true,
            _ => self.latest_form() == Some(Form::Apart) || self.is_waiver(standing),
        }
    }

    /// Returns whether the key of `drawer` is now void.
    async fn waive(&mut self, coin: Input, drawer: &SecretKey) -> Result<bool, JoinError> {
        let waiver = self.sign_draw(&Ticket::waiver(coin, drawer.public()), drawer)?;
        Ok(waiving::close(self.client, &waiver).await? && self.plead(coin, drawer).await?)
    }

    /// The same, once it has its waiver. If it stays in doubt, a pardon is ordered. That comes last,
    /// since liars may be among the draw's few holders, and the second key is then spent.
    async fn plead(&mut self, coin: Input, drawer: &SecretKey) -> Result<bool, JoinError> {
        if waiving::plead(self.client, coin, drawer, None).await {
            self.pardonable_since = None;
            return Ok(true);
        }
        let now = self.client.now();
        match waiving::find_pardon(self.client, drawer, self.orders.all()).await {
            Some(pardon) if now - *self.pardonable_since.get_or_insert(now) > MARKING => {
                self.orders.propose(&pardon.encode()).await?;
            }
            Some(_) => {}
            None => self.pardonable_since = None,
        }
        Ok(false)
    }

    /// Returns whether the join may go on. Members may have forgotten the plea since an unsent second draw was ordered.
    async fn renew_plea(
        &mut self,
        standing: &Standing,
        coin: Input,
        drawer: &SecretKey,
    ) -> Result<bool, JoinError> {
        match (self.latest_form(), standing) {
            (Some(Form::Second(_)), Standing::Unsigned) => self.plead(coin, drawer).await,
            _ => Ok(true),
        }
    }

    /// Opens the draw of a saved `order`, or the one that it pardons.
    async fn open(
        &self,
        order: &Order,
        drawer: &SecretKey,
    ) -> Result<Option<Admission>, JoinError> {
        let Some(tx) = order.ticket.form.pardoned() else {
            return Ok(rounds::open(self.client, order).await);
        };
        let order = self.orders.with_ticket(tx).ok_or(JoinError::KeyUsed)?;
        let request = DrawRequest::Restore(self.sign_draw(&order.ticket, drawer)?.into());
        if !rounds::tell_group(self.client, drawer.public(), request).await {
            return Ok(None);
        }
        Ok(rounds::open(self.client, order).await)
    }

    /// A draw key signs nothing else that is not an order.
    fn is_waiver(&self, standing: &Standing) -> bool {
        matches!(standing, Standing::Pending(tx) if self.orders.with_ticket(*tx).is_none())
    }

    /// Whether a first key's draw has too few holders left to get another mark. Those who have marked it do not
    /// refuse it, so beside silent members no majority does.
    async fn is_orphan(&self, Ticket { draw, form, .. }: &Ticket) -> bool {
        let is_stale = |it: Located| !draw.is_fresh(&it.group, self.client.network().quorum());
        *form == Form::Escrowed
            && self.client.locate(OneTimeKey(draw.key).address()).await.is_ok_and(is_stale)
    }

    fn note_refusal(&self, draw: TxId) {
        let now = self.client.now();
        self.refused.borrow_mut().entry(draw).or_insert((now, now)).1 = now;
    }

    /// Whether a `draw` that members show cannot be finished by its write alone.
    fn needs_escrow(&self, draw: &TxId) -> bool {
        let is_refused = |(first, last): &(Time, Time)| *last - *first >= COPYING;
        self.refused.borrow().get(draw).is_some_and(is_refused)
    }

    /// Of the latest order. An approval that is not of this very moment is asked for again, since
    /// a member that gave it may have gone, and left too few with good shares.
    async fn prospect(&self) -> Prospect {
        let Some(Order { ticket: Ticket { draw, form, .. }, .. }) = self.orders.latest() else {
            return Prospect::Stale;
        };
        if form.pardoned().is_some() {
            return Prospect::Good(None);
        }
        let quorum = self.client.network().quorum();
        let Located { group, peers, .. } = loop {
            if let Ok(located) = self.client.locate(OneTimeKey(draw.key).address()).await {
                break located;
            }
        };
        // A draw that goes stale on its way leaves its signature with liars, so an older one must have
        // `f` members to spare.
        let is_new = |it: &Approval| it.draw == *draw && self.client.now() - it.at < STEP;
        let needs_spares =
            *form != Form::Digest && !self.approval.borrow().as_ref().is_some_and(is_new);
        let spares = if needs_spares { quorum.faults() } else { 0 };
        if *form == Form::Apart || !draw.stays_fresh(&group, quorum, spares) {
            return Prospect::Stale;
        } else if *form == Form::Digest {
            return Prospect::Good(None);
        }
        let is_current = |it: &Approval| {
            it.draw == *draw && it.group == peers && self.client.now() - it.at < STEP / 4
        };
        if let Some(approval) = self.approval.take().filter(is_current) {
            return Prospect::Good(Some(approval));
        }
        let all = draw.dealings.len();
        let answers = rounds::approve(self.client, draw.clone(), &peers, all, GRACE).await;
        if answers.counts.iter().all(|it| *it >= quorum.majority()) {
            let (draw, stamps, at) = (draw.clone(), answers.stamps, self.client.now());
            Prospect::Good(Some(Approval { draw, group: peers, stamps, at }))
        } else if answers.stamps.len() >= quorum.majority() {
            Prospect::Stale
        } else {
            Prospect::Unknown
        }
    }

    /// Returns whether another order has been decided: this draw, or a rival's.
    async fn order_draw(
        &mut self,
        funds: &Funds,
        key: OneTimeKey,
        form: Form,
        grace: Duration,
    ) -> Result<bool, JoinError> {
        // The read brings the routes to the drawing group up to date.
        let (Ok(_), Ok(Located { peers: holders, .. })) =
            (self.client.read(key).await, self.client.locate(key.address()).await)
        else {
            return Ok(false);
        };
        let Some((draw, stamps)) = rounds::draw(self.client, key.0, &holders, grace).await else {
            return Ok(false);
        };
        let (group, at) = (holders.clone(), self.client.now());
        self.approval.replace(Some(Approval { draw: draw.clone(), group, stamps, at }));
        let ticket = Ticket { draw, coin: funds.coin, form };
        let order = Order { ticket, origin: funds.origin.clone(), holders };
        self.orders.propose(&order.encode()).await
    }

    fn sign(
        &self,
        transaction: Transaction,
        signer: &SecretKey,
        origin: &Origin,
    ) -> Result<Spend, AdmissionError> {
        Ok(transaction.assemble(self.client.network().id())?.spend(signer, origin.clone())?)
    }

    /// The spend of `order`, if it may be written. Without an `approval` it needs no escrow.
    async fn entrust(
        &self,
        order: &Order,
        drawer: &SecretKey,
        approval: Option<Approval>,
    ) -> Result<Option<Spend>, AdmissionError> {
        let second = order.ticket.form.waived_key().map(|_| second_secret(drawer));
        let signer = second.as_ref().unwrap_or(drawer);
        let (spend, quorum) = (self.sign_order(order, signer)?, self.client.network().quorum());
        let Some(Approval { group, stamps, .. }) = approval else { return Ok(Some(spend)) };
        let escrow = Escrow::new(signer, quorum, order.ticket.coin, &spend, &stamps);
        Ok(rounds::entrust(self.client, escrow, &group).await.then_some(spend))
    }

    fn sign_order(&self, order: &Order, drawer: &SecretKey) -> Result<Spend, AdmissionError> {
        let (Order { ticket, origin, .. }, network) = (order, self.client.network().id());
        match ticket.form {
            Form::Digest => self.sign(ticket.transaction(network), self.secret, origin),
            _ => self.sign_draw(ticket, drawer),
        }
    }

    fn sign_draw(&self, ticket: &Ticket, signer: &SecretKey) -> Result<Spend, AdmissionError> {
        self.sign(ticket.transaction(self.client.network().id()), signer, &ticket.draw_origin()?)
    }

    /// Writes the `spend` of `order`. Returns whether it is saved.
    async fn write_order(&self, order: &Order, spend: &Spend) -> Result<bool, JoinError> {
        let is_saved = self.write(spend).await?;
        if !is_saved && self.is_orphan(&order.ticket).await {
            self.note_refusal(spend.signed().map_err(AdmissionError::Ticket)?.tx);
        }
        Ok(is_saved)
    }

    /// Returns whether it is saved.
    async fn write(&self, spend: &Spend) -> Result<bool, JoinError> {
        let tx = spend.signed().map_err(AdmissionError::Ticket)?.tx;
        let is_draw = spend.inputs()[0].is_of_draw();
        // The price may have been paid by an earlier release, which wrote no settle. A ticket that is saved
        // already needs none.
        let parents = self.client.settle_parents(spend).await;
        match self.client.write_with(spend, parents.clone().unwrap_or_default(), false).await {
            Err(Error::Refused(_)) if parents.is_err() => Ok(unless_final(parents)?.is_some()),
            // The next look at the key tells what follows from this.
            Err(Error::Burnt(_)) => Ok(false),
            Err(Error::Refused(Refusal::UnfitDraw)) => {
                self.note_refusal(tx);
                Ok(false)
            }
            // The ticket's saved mark, or the waiver, has yet to reach a majority of its group.
            Err(Error::Refused(Refusal::ParentUnsaved | Refusal::ParentHalfSaved)) if is_draw => {
                Ok(false)
            }
            result => Ok(unless_final(result)?.is_some()),
        }
    }
}
