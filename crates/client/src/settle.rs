//! Writing a settle, which takes no key.
//!
//! A member answers with its word on the settle and on the parent. A majority's vouches, handed back, have
//! it marked. So a settle that is saved takes one round trip, and one that is not takes two.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::try_join_all;
use thistle_crypto::PublicKey;
use thistle_money::{Address, BurnProof, Lock, OneTimeKey, Spend};
use thistle_overlay::{Group, GroupId};
use thistle_protocol::limits::HOLD;
use thistle_protocol::{Refusal, Reply, Request, ShortCertificate, Stance, Time};

use crate::certifier::Certifier;
use crate::exchange::{Answer, Exchange};
use crate::tally::Tally;
use crate::{Client, Error, Operation, Report, Written};

/// How long the slowest members have after a majority, where no honest payer's money is at stake.
pub const SHORT_LINGER: Duration = Duration::from_millis(500);

/// How a settle stands, by the word of a majority of one group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Settled {
    /// It is saved, whatever becomes of its parent's key.
    Saved(Written),
    /// It has vouches, which were not handed over. Only [`Client::peek_at_settle`] says so.
    Vouched,
    /// Neither it nor its parent was saved when the write began.
    Unpaid,
    /// It was not saved when the write began, and its parent's key is burnt.
    Burnt,
    /// A majority has answered, and shows none of those.
    Contested {
        /// The parent's key has signed twice, as no honest payer's does.
        is_burnt: bool,
        /// A majority denies the settle, so it was not saved when the write began. Otherwise it may be.
        is_denied: bool,
    },
}

impl Settled {
    /// The certificate, or why a spend that needs it cannot be written.
    pub fn saved(self) -> Result<Written, Error> {
        match self {
            Self::Saved(written) => Ok(written),
            Self::Unpaid => Err(Error::Refused(Refusal::ParentUnsaved)),
            Self::Burnt => Err(Error::Refused(Refusal::ParentBurnt)),
            Self::Vouched | Self::Contested { .. } => Err(Error::Unknown),
        }
    }
}

impl Client {
    /// Writes the settle of `lock`, with the `vouches` that the write of its parent brought, if any. It
    /// calls the settle contested once a majority has answered for as long as `linger`.
    pub async fn settle(
        &self,
        lock: Lock,
        vouches: Option<ShortCertificate>,
        linger: Duration,
    ) -> Result<Settled, Error> {
        Settle::new(self, lock, linger, true).run_and_report(vouches).await
    }

    /// The same, but it stops before the step that would change anything.
    pub async fn peek_at_settle(&self, lock: Lock, linger: Duration) -> Result<Settled, Error> {
        Settle::new(self, lock, linger, false).run_and_report(None).await
    }

    /// Hears every member on the settle, since a majority's denials leave room for a mark, which can still
    /// spread. The slowest have [`SHORT_LINGER`]. It changes nothing.
    pub async fn is_denied_by_all(&self, lock: Lock) -> Result<bool, Error> {
        let mut exchange = Exchange::start(self, Request::Settle { lock, vouches: None }).await?;
        let (mut stances, mut due, quorum) = (Tally::new(), None, self.quorum());
        loop {
            match exchange.next().await? {
                Some(Answer { from, group, reply: Reply::Settle { settle, .. } }) => {
                    stances.insert(from.key, group, settle)
                }
                Some(Answer { from, .. }) => exchange.reject(&from.key),
                None => {}
            }
            let group = exchange.group();
            if stances.of(group).any(|it| *it != Stance::Denies) {
                return Ok(false);
            } else if stances.count(group) == group.members().len() {
                return Ok(true);
            } else if stances.count(group) >= quorum.majority() {
                let due = *due.get_or_insert(self.now() + SHORT_LINGER);
                if due <= self.now() {
                    return Ok(false);
                }
                exchange.set_alarm(due);
            }
        }
    }

    /// Writes any settle that `spend` rests on, and gives the certificates that its write should carry.
    pub async fn settle_parents(
        &self,
        spend: &Spend,
    ) -> Result<Vec<Option<ShortCertificate>>, Error> {
        let is_draw = spend.inputs().first().is_some_and(|input| input.is_of_draw());
        let locks = spend.origin.locks(self.network().id()).into_iter().filter(|_| !is_draw);
        let settle =
            async |lock| Ok(Some(self.settle(lock, None, self.patience).await?.saved()?.short));
        try_join_all(locks.map(settle)).await
    }

    /// All that one input of a payment takes: its parents' settles, its spend, and its own settle. It gives
    /// the spend's certificate.
    pub async fn write_and_settle(&self, spend: &Spend) -> Result<Written, Error> {
        let written = self.write_with(spend, self.settle_parents(spend).await?, true).await?;
        let lock = Lock { key: spend.key, tx: written.certificate.statement.tx };
        self.settle(lock, Some(written.short.clone()), self.patience).await?.saved()?;
        Ok(written)
    }

    /// The certificate of whatever settle is saved at `address` in the next [`HOLD`]. It sends no settle,
    /// and a failure shows nothing.
    pub async fn await_settle(&self, address: Address) -> Result<Written, Error> {
        let (client, start) = (self.with_patience(HOLD), self.now());
        let mut exchange = Exchange::start(&client, Request::AwaitSettle(address)).await?;
        let mut acknowledgements = Certifier::new(address, None, false);
        loop {
            if let Some(Answer { from, group, reply: Reply::Acknowledged(it) }) =
                exchange.next().await?
            {
                acknowledgements.hear(&from, group, *it);
            }
            if let Some(written) = acknowledgements.certify(&mut exchange).await {
                self.report(&Report {
                    label: self.label,
                    key: OneTimeKey(PublicKey([0; 32])),
                    start,
                    end: self.now(),
                    group: Some(exchange.group()),
                    operation: Operation::AwaitSettle { written: &written },
                });
                return Ok(written);
            }
        }
    }
}

/// What one member's last answer denies.
struct Denials {
    settle: bool,
    parent: bool,
}

/// Vouches that are being handed back.
struct Handing {
    group: Rc<Group>,
    /// The name that they give it.
    name: GroupId,
    request: Rc<Request>,
    /// Those that have not been sent them.
    members: Vec<PublicKey>,
}

struct Settle<'a> {
    client: &'a Client,
    lock: Lock,
    linger: Duration,
    may_mark: bool,
    start: Time,
    acknowledgements: Certifier,
    vouches: Certifier,
    answers: Tally<Denials>,
    burns: Tally<BurnProof>,
    /// The group that has decided.
    group: Option<Rc<Group>>,
    is_reported: bool,
}

impl<'a> Settle<'a> {
    fn new(client: &'a Client, lock: Lock, linger: Duration, may_mark: bool) -> Self {
        Self {
            client,
            lock,
            linger,
            may_mark,
            start: client.now(),
            acknowledgements: Certifier::new(lock.address(), Some(lock.tx), false),
            vouches: Certifier::new(lock.key.address(), Some(lock.tx), true),
            answers: Tally::new(),
            burns: Tally::new(),
            group: None,
            is_reported: false,
        }
    }

    async fn run_and_report(mut self, vouches: Option<ShortCertificate>) -> Result<Settled, Error> {
        let handed_to = vouches.as_ref().map(|vouches| vouches.group);
        let result = match Exchange::start(
            self.client,
            Request::Settle { lock: self.lock, vouches },
        )
        .await
        {
            Ok(mut exchange) => {
                let result = self.run(&mut exchange, handed_to).await;
                self.group = result.is_ok().then(|| Rc::clone(exchange.group()));
                result
            }
            Err(error) => Err(error),
        };
        self.report(&result);
        result
    }

    /// The request already has the vouches of the group that it was `first_handed_to`.
    async fn run(
        &mut self,
        exchange: &mut Exchange,
        first_handed_to: Option<GroupId>,
    ) -> Result<Settled, Error> {
        let majority = self.client.quorum().majority();
        let (mut handing, mut answered_at) = (None::<Handing>, None);
        loop {
            if let Some(answer) = exchange.next().await? {
                self.hear(exchange, answer);
            }
            if let Some(written) = self.acknowledgements.certify(exchange).await {
                return Ok(Settled::Saved(written));
            }
            let group = Rc::clone(exchange.group());
            let count =
                |denies: fn(&&Denials) -> bool| self.answers.of(&group).filter(denies).count();
            let burn = self.burns.of(&group).next().copied();
            let is_denied = count(|it| it.settle) >= majority;
            if is_denied {
                if let Some(proof) = burn
                    && (self.burns.count(&group) >= majority
                        || self.client.write_back(&proof).await?)
                {
                    return Ok(Settled::Burnt);
                } else if burn.is_some() || count(|it| it.parent) >= majority {
                    // A proof that did not take hold has shown that a majority has no record.
                    return Ok(Settled::Unpaid);
                }
            }
            // Any change of route takes the redirected requests back, even if it leads to the same group.
            handing.take_if(|it| !Rc::ptr_eq(&it.group, &group));
            let handed = handing.as_ref().map(|it| it.name).or(first_handed_to);
            let has_vouches = handed.is_some_and(|name| group.is_named(name));
            // Members of release 0.6.0 take only vouches that leave nobody out.
            if handed != Some(group.id())
                && let Some(Written { short, .. }) = self.vouches.certify(exchange).await
                && (!has_vouches || short.group == group.id())
            {
                if !self.may_mark {
                    return Ok(Settled::Vouched);
                }
                let name = short.group;
                let request = Rc::new(Request::Settle { lock: self.lock, vouches: Some(short) });
                let members = group.members().iter().map(|seat| seat.key).collect();
                handing = Some(Handing { group: Rc::clone(&group), name, request, members });
            }
            if let Some(Handing { request, members, .. }) = &mut handing {
                // An answer that is on its way may be the last acknowledgement.
                let lacks_mark = |key: &mut PublicKey| {
                    self.answers.has(key, &group) && !self.acknowledgements.heard.has(key, &group)
                };
                members.extract_if(.., lacks_mark).for_each(|key| exchange.redirect(&key, request));
            }
            // With vouches or with marks that spread, and no burn, only faults keep a settle from being saved.
            let is_due = has_vouches
                || handing.is_some()
                || self.acknowledgements.heard.count(&group) >= self.client.quorum().witnesses();
            if self.answers.count(&group) >= majority && (!is_due || burn.is_some()) {
                let linger =
                    if burn.is_some() { self.linger.min(SHORT_LINGER) } else { self.linger };
                let end = *answered_at.get_or_insert(self.client.now()) + linger;
                if end <= self.client.now() {
                    return Ok(Settled::Contested { is_burnt: burn.is_some(), is_denied });
                }
                exchange.set_alarm(end);
                exchange.extend();
            }
        }
    }

    fn hear(&mut self, exchange: &mut Exchange, Answer { from, group, reply }: Answer) {
        let Reply::Settle { settle, parent } = reply else { return exchange.reject(&from.key) };
        let denials =
            Denials { settle: settle == Stance::Denies, parent: parent == Stance::Denies };
        self.answers.insert(from.key, group, denials);
        if let Stance::Speaks(acknowledgement) = settle {
            self.acknowledgements.hear(&from, group, *acknowledgement);
        }
        match parent {
            Stance::Speaks(vouch) => self.vouches.hear(&from, group, *vouch),
            Stance::Burnt(proof)
                if proof.key == self.lock.key && self.client.is_true_burn(&proof) =>
            {
                self.burns.insert(from.key, group, *proof);
            }
            _ => {}
        }
        if !self.acknowledgements.heard.has(&from.key, exchange.group()) {
            // A mark may yet reach it.
            exchange.ask_again(&from.key);
        }
    }

    fn report(&mut self, result: &Result<Settled, Error>) {
        self.is_reported = true;
        self.client.report(&Report {
            label: self.client.label,
            key: self.lock.key,
            start: self.start,
            end: self.client.now(),
            group: self.group.as_deref(),
            operation: Operation::Settle { tx: self.lock.tx, result },
        });
    }
}

impl Drop for Settle<'_> {
    fn drop(&mut self) {
        if !self.is_reported {
            self.report(&Err(Error::Unknown));
        }
    }
}
