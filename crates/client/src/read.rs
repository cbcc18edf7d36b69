//! Reading a key's spend, and writing a burn back so that no later read forgets it.
//!
//! "No" takes a majority just as "yes" does. A saved spend is sure of only `f+1` honest marks, so `2f`
//! members may deny it. Between the two, a read asks those again who lack the mark, until time runs out.
//! A later group is sure of less, so its members abstain while they have heard of a mark.

use std::collections::BTreeSet;
use std::rc::Rc;

use thistle_money::{Address, BurnProof, Compact, Lock, OneTimeKey, Signed, TxId};
use thistle_overlay::Group;
use thistle_protocol::{Held, Mark, Record, Refusal, Reply, Request, ShortId, SpendState};

use crate::exchange::{Answer, Exchange};
use crate::tally::{Progress, Tally, commonest};
use crate::{Client, Error, Operation, Report};

/// What a quorum says of a key.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "a reading is matched once, and seldom stored")]
pub enum Reading {
    /// This spend is saved: a majority has marked it, and none shows a burn.
    Valid(Compact),
    /// The key signed this spend, and it was not saved when the read began: a majority lacks the mark.
    Unsaved(Compact),
    /// The key signed this spend, and it may or may not be saved: time ran out with no majority either way.
    Undecided(Compact),
    /// No spend of the key was saved when the read began.
    Absent,
    /// The key signed two transactions, and a majority holds the proof.
    Burnt {
        /// Verified.
        proof: BurnProof,
        /// The spend that is known to have been saved first. That is known only of tickets' draws, and
        /// of spends from before release 0.3.0. For any other, a child's mark says: see [`Client::marked`].
        saved: Option<Compact>,
    },
}

/// A [`Reading`] in short, for a key whose spend is not needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// The key's spend in this transaction is saved.
    Saved(TxId),
    /// No spend of the key was saved when the read began.
    Unsaved,
    /// The key signed two transactions. One of them may have been saved first.
    Burnt,
}

/// A spend that an honest member has marked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Marked {
    /// The spend.
    pub spend: Compact,
    /// The saved transaction that paid its key, if the mark names one.
    pub parent: Option<ShortId>,
    /// The mark rests on that transaction's settles, as all do since release 0.5.0.
    pub is_after_settles: bool,
}

/// The well-formed records of a majority, one or none for each member.
struct Records {
    group: Rc<Group>,
    held: Vec<Record>,
    /// False if time ran out before they settled the question.
    is_enough: bool,
}

/// One member's answer to a read.
struct Shown {
    record: Option<Box<Record>>,
    is_doubted: bool,
}

/// How many members have answered, and how many of those abstain.
#[derive(Clone, Copy)]
struct Heard {
    all: usize,
    doubting: usize,
}

impl Heard {
    /// How many deny what so many `back`.
    fn denials(self, back: usize) -> usize {
        (self.all - back).saturating_sub(self.doubting)
    }
}

impl Client {
    /// A quorum read. The only error is [`Error::Unavailable`].
    pub async fn read(&self, key: OneTimeKey) -> Result<Reading, Error> {
        self.read_with_mark(key).await.map(|(reading, _)| reading)
    }

    /// The same, and whether the spend [is after settles](Marked::is_after_settles).
    pub async fn read_with_mark(&self, key: OneTimeKey) -> Result<(Reading, bool), Error> {
        let start = self.now();
        let majority = self.quorum().majority();
        let is_enough = |held: &[&Record], heard: Heard| {
            let marks = held.iter().filter(|record| record.is_marked()).count();
            let is_burnt =
                held.iter().any(|record| record.rival.is_some() || record.tx != held[0].tx);
            is_burnt || marks >= majority || heard.denials(marks) >= majority
        };
        let (result, records) =
            match self.gather(key, Request::Read(key.address()), is_enough).await {
                Ok(records) => (self.judge(key, &records).await, Some(records)),
                Err(error) => (Err(error), None),
            };
        let group = records.as_ref().map(|records| &*records.group);
        let operation = Operation::Read { result: &result };
        self.report(&Report { label: self.label, key, start, end: self.now(), group, operation });
        Ok((result?, records.is_some_and(|records| self.is_after_settles(records.held.iter()))))
    }

    /// A spend of `key` that any member holds, marked or not. `None` needs an answer from every member, and
    /// shows that the key's spend has reached none but liars. The only error is [`Error::Unavailable`].
    pub async fn spend_at_any(&self, key: OneTimeKey) -> Result<Option<Compact>, Error> {
        let size = self.quorum().size();
        let is_enough = |held: &[&Record], heard: Heard| !held.is_empty() || heard.all >= size;
        let records = self.gather(key, Request::Read(key.address()), is_enough).await?;
        match records.held.first() {
            None if records.is_enough => Ok(None),
            first => {
                let alike = records.held.iter().filter(|it| Some(it.tx) == first.map(|it| it.tx));
                best_form(alike).map(Some).ok_or(Error::Unavailable)
            }
        }
    }

    /// Whether `f+1` members lack a mark at `key`. One of them is honest, but that does not show
    /// the key unspent: it may only lag.
    pub async fn is_disputed(&self, key: OneTimeKey) -> Result<bool, Error> {
        let (witnesses, majority) = (self.quorum().witnesses(), self.quorum().majority());
        let marks = |held: &[&Record]| held.iter().filter(|record| record.is_marked()).count();
        let is_enough = |held: &[&Record], heard: Heard| {
            heard.all - marks(held) >= witnesses || marks(held) >= majority
        };
        let records = self.gather(key, Request::Read(key.address()), is_enough).await?;
        Ok(records.is_enough && marks(&Vec::from_iter(&records.held)) < majority)
    }

    /// The transaction that paid `key`, if `f+1` members' marks name it. That shows it saved.
    /// `None` shows that no saved spend of `key` names one.
    pub async fn parent_of(&self, key: OneTimeKey) -> Result<Option<ShortId>, Error> {
        let parent = |record: &Record| record.held.mark().parent();
        let seconded = self.seconded(key, Request::Read(key.address()), parent).await?;
        Ok(seconded.map(|(parent, _)| parent))
    }

    /// The spend of `key` in transaction `tx`, if `f+1` members have marked it, burnt or not. That
    /// alone does not make it saved, but a marked child that names it does.
    pub async fn marked(&self, key: OneTimeKey, tx: ShortId) -> Result<Option<Marked>, Error> {
        let parent = |record: &Record| {
            (ShortId::of(record.tx) == tx && record.is_marked())
                .then(|| record.held.mark().parent())
        };
        let seconded = self.seconded(key, Request::ReadSpend(key.address(), tx), parent).await?;
        Ok(seconded.and_then(|(seconded, held)| {
            let alike = || held.iter().filter(|record| parent(record) == Some(seconded));
            let is_after_settles = self.is_after_settles(alike());
            Some(Marked { spend: best_form(alike())?, parent: seconded, is_after_settles })
        }))
    }

    fn is_after_settles<'a>(&self, records: impl Iterator<Item = &'a Record>) -> bool {
        let marks = records.filter(|it| matches!(it.held.mark(), Mark::AfterSettles(_)));
        marks.count() >= self.quorum().witnesses()
    }

    /// A short quorum read. The only error is [`Error::Unavailable`], which is also the answer for
    /// a spend that stays undecided.
    pub async fn standing(&self, key: OneTimeKey) -> Result<Standing, Error> {
        let start = self.now();
        match self.check(key.address()).await? {
            (Standing::Burnt, _) => self.standing_in_full(key).await,
            (Standing::Saved(tx), group) => {
                let (label, end, operation) = (self.label, self.now(), Operation::Saved { tx });
                self.report(&Report { label, key, start, end, group: Some(&group), operation });
                Ok(Standing::Saved(tx))
            }
            (standing, _) => Ok(standing),
        }
    }

    /// Whether the settle of `lock` is saved, or else was not when the read began. It does not send the
    /// settle. The only error is [`Error::Unavailable`], which is also the answer if it stays undecided.
    pub async fn is_settled(&self, lock @ Lock { key, tx }: Lock) -> Result<bool, Error> {
        let start = self.now();
        let (standing, group) = self.check(lock.address()).await?;
        let is_saved = standing == Standing::Saved(tx);
        let (label, end, operation) =
            (self.label, self.now(), Operation::ReadSettle { tx, is_saved });
        self.report(&Report { label, key, start, end, group: Some(&group), operation });
        Ok(is_saved)
    }

    /// How many members of a stalled cell say that they have marked the settle of `lock`, up to a majority. With
    /// one, a spend of its outputs should pass. They need not be sealed, so this shows no payment final.
    pub async fn count_repeaters(&self, lock: Lock) -> usize {
        let check = Request::Check(lock.address());
        let Ok(mut exchange) = Exchange::start_despite_stall(self, check).await else { return 0 };
        let (marked, mut markers) = (Reply::State(SpendState::Marked(lock.tx)), BTreeSet::new());
        let mut count = 0;
        while count < self.quorum().majority()
            && let Ok(answer) = exchange.next().await
        {
            markers.extend(answer.filter(|it| it.reply == marked).map(|it| it.from.key));
            count = exchange.group().count(|key| markers.contains(key));
        }
        count
    }

    /// What a group says in short. A burn is one member's true proof, which has not been written back.
    async fn check(&self, address: Address) -> Result<(Standing, Rc<Group>), Error> {
        let mut exchange = Exchange::start(self, Request::Check(address)).await?;
        let (quorum, mut marks, mut unmarked) = (self.quorum(), Tally::new(), Vec::new());
        loop {
            match exchange.next().await? {
                Some(Answer { reply: Reply::State(SpendState::Burnt(proof)), .. })
                    if proof.key.address() == address && self.is_true_burn(&proof) =>
                {
                    return Ok((Standing::Burnt, Rc::clone(exchange.group())));
                }
                Some(Answer { from, group, reply: Reply::State(SpendState::Marked(tx)) }) => {
                    marks.insert(from.key, group, Some(tx));
                }
                Some(Answer { from, group, reply: Reply::State(_) }) => {
                    marks.insert(from.key, group, None);
                    unmarked.push(from.key);
                }
                Some(answer) => exchange.reject(&answer.from.key),
                None => {}
            }
            let heard = marks.count(exchange.group());
            let (tx, count) = commonest(marks.of(exchange.group()).flatten()).unzip();
            let count = count.unwrap_or(0);
            if let Some(&tx) = tx.filter(|_| count >= quorum.majority()) {
                return Ok((Standing::Saved(tx), Rc::clone(exchange.group())));
            } else if heard - count >= quorum.majority() {
                return Ok((Standing::Unsaved, Rc::clone(exchange.group())));
            } else if heard >= quorum.majority() {
                unmarked.drain(..).for_each(|member| exchange.ask_again(&member));
            }
        }
    }

    /// Only a full read writes a burn back.
    async fn standing_in_full(&self, key: OneTimeKey) -> Result<Standing, Error> {
        match self.read(key).await? {
            Reading::Valid(spend) => Ok(Standing::Saved(spend.signed(self.network().id()).tx)),
            Reading::Unsaved(_) | Reading::Absent => Ok(Standing::Unsaved),
            Reading::Undecided(_) => Err(Error::Unavailable),
            Reading::Burnt { .. } => Ok(Standing::Burnt),
        }
    }

    /// Tells a key's group that the key is burnt, and returns once a majority holds the proof.
    pub async fn report_burn(&self, proof: &BurnProof) -> Result<(), Error> {
        self.change(Request::Burn(Box::new(*proof))).await
    }

    /// Sends a request that needs no toll, and waits for a majority to have done it.
    pub(crate) async fn change(&self, request: Request) -> Result<(), Error> {
        let mut exchange = Exchange::start(self, request).await?;
        let mut progress = Progress::new();
        loop {
            let answer = exchange.next().await?;
            if progress.is_done(&mut exchange, answer.as_ref())? {
                return Ok(());
            }
        }
    }

    /// Whether a true proof took hold. It does not if a majority has no record of the key: then no
    /// reader was ever told of the burn, and the key has no coin that it could cost.
    pub(crate) async fn write_back(&self, proof: &BurnProof) -> Result<bool, Error> {
        match self.report_burn(proof).await {
            Ok(()) => Ok(true),
            Err(Error::Refused(Refusal::NoRecord)) => Ok(false),
            Err(_) => Err(Error::Unavailable),
        }
    }

    pub(crate) fn has_signed(&self, key: &OneTimeKey, signed: &Signed) -> bool {
        self.shared.signatures.borrow_mut().is_good(signed.batch_item(self.network().id(), key))
    }

    pub(crate) fn is_true_burn(&self, BurnProof { key, first, second }: &BurnProof) -> bool {
        first.tx != second.tx && self.has_signed(key, first) && self.has_signed(key, second)
    }

    /// The answers of a majority, and of more until `is_enough` holds of their records and of how
    /// many members have answered.
    async fn gather(
        &self,
        key: OneTimeKey,
        request: Request,
        is_enough: impl Fn(&[&Record], Heard) -> bool,
    ) -> Result<Records, Error> {
        let quorum = self.quorum();
        let mut exchange = Exchange::start(self, request).await?;
        let mut answers: Tally<Shown> = Tally::new();
        let (mut so_far, mut unmarked) = (None, Vec::new());
        loop {
            let answer = match exchange.next().await {
                Ok(answer) => answer,
                Err(error) => return so_far.ok_or(error),
            };
            match answer {
                Some(Answer { from, group, reply: Reply::Record(record) }) => {
                    if !record.as_ref().is_some_and(|record| record.is_marked()) {
                        unmarked.push(from.key);
                    }
                    answers.insert(from.key, group, Shown { record, is_doubted: false })
                }
                Some(Answer { from, group, reply: Reply::Doubted(record) }) => {
                    unmarked.push(from.key);
                    answers.insert(
                        from.key,
                        group,
                        Shown { record: Some(record), is_doubted: true },
                    )
                }
                Some(answer) => exchange.reject(&answer.from.key),
                None => {}
            }
            let group = Rc::clone(exchange.group());
            if answers.count(&group) < quorum.majority() {
                continue;
            }
            // What `f+1` members say alike is an honest member's word, and needs no check.
            let agreed = commonest(answers.of(&group).flat_map(|it| &it.record))
                .filter(|(_, count)| *count >= quorum.witnesses());
            let agreed = agreed.map(|(record, _)| record.clone());
            let is_sound = |Shown { record, .. }: &Shown| {
                *record == agreed || record.as_ref().is_none_or(|record| self.is_sound(key, record))
            };
            for liar in answers.remove_unless(is_sound) {
                exchange.reject(&liar);
            }
            let count = answers.count(&group);
            if count < quorum.majority() {
                continue;
            }
            let held: Vec<&Record> =
                answers.of(&group).filter_map(|it| it.record.as_deref()).collect();
            let doubting = answers.of(&group).filter(|it| it.is_doubted).count();
            let is_enough = is_enough(&held, Heard { all: count, doubting });
            let records = Records { held: held.into_iter().cloned().collect(), group, is_enough };
            if is_enough {
                return Ok(records);
            }
            so_far = Some(records);
            // The mark may have reached them by now.
            unmarked.drain(..).for_each(|member| exchange.ask_again(&member));
        }
    }

    /// What `f+1` members' records say alike, with all the records. Liars must not hide what `f+1`
    /// honest members have, so `None` needs enough answers to rule that out.
    async fn seconded<T: Copy + Eq>(
        &self,
        key: OneTimeKey,
        request: Request,
        says: impl Fn(&Record) -> Option<T>,
    ) -> Result<Option<(T, Vec<Record>)>, Error> {
        let (witnesses, majority) = (self.quorum().witnesses(), self.quorum().majority());
        let alike = |held: &[&Record]| commonest(held.iter().filter_map(|record| says(record)));
        let is_enough = |held: &[&Record], heard: Heard| {
            let count = alike(held).map_or(0, |(_, count)| count);
            count >= witnesses || heard.denials(count) >= majority
        };
        let records = self.gather(key, request, is_enough).await?;
        if !records.is_enough {
            return Err(Error::Unavailable);
        }
        let seconded = alike(&Vec::from_iter(&records.held)).filter(|it| it.1 >= witnesses);
        Ok(seconded.map(|(said, _)| (said, records.held)))
    }

    /// Whether `key` really signed all that the record says it did.
    fn is_sound(&self, key: OneTimeKey, record: &Record) -> bool {
        let signed = match &record.held {
            Held::Whole(spend) => spend.signed(),
            held => match held.as_compact() {
                Some(compact) => compact.check(self.network().id()),
                None => return false,
            },
        };
        record.held.key() == key
            && signed.is_ok_and(|signed| signed.tx == record.tx && self.has_signed(&key, &signed))
            && record.burn_proof().is_none_or(|proof| self.is_true_burn(&proof))
    }

    async fn judge(
        &self,
        key: OneTimeKey,
        Records { held, is_enough, .. }: &Records,
    ) -> Result<Reading, Error> {
        let agreed = |needed: usize, counts: fn(&&Record) -> bool| {
            let (tx, count) = commonest(held.iter().filter(counts).map(|record| record.tx))?;
            best_form(held.iter().filter(counts).filter(|it| it.tx == tx && count >= needed))
        };
        let proof = held.iter().find_map(Record::burn_proof).or_else(|| {
            let first = held.first()?.signed()?;
            let second =
                held.iter().filter_map(Record::signed).find(|second| second.tx != first.tx)?;
            Some(BurnProof { key, first, second })
        });
        if let Some(proof) = proof {
            let holders = held.iter().filter(|record| record.rival.is_some()).count();
            if holders >= self.quorum().majority() || self.write_back(&proof).await? {
                let saved = agreed(self.quorum().witnesses(), |it| it.held.mark() == Mark::Saved);
                return Ok(Reading::Burnt { proof, saved });
            }
        }
        let saved = agreed(self.quorum().majority(), |it| it.is_marked() && it.rival.is_none());
        // A proof that did not take hold has shown that a majority has no record.
        Ok(match (saved, agreed(1, |_| true)) {
            (Some(spend), _) => Reading::Valid(spend),
            (None, Some(spend)) if *is_enough => Reading::Unsaved(spend),
            (None, Some(spend)) => Reading::Undecided(spend),
            (None, None) => Reading::Absent,
        })
    }
}

/// One spend from records of the same transaction. A liar can leave out the outputs of a first
/// input, or alter its unsigned hints, so the fullest and then the commonest form wins.
fn best_form<'a>(records: impl Iterator<Item = &'a Record>) -> Option<Compact> {
    let mut forms: Vec<Compact> = records.filter_map(|record| record.held.compact()).collect();
    if forms.iter().any(|form| form.transaction().is_some()) {
        forms.retain(|form| form.transaction().is_some());
    }
    commonest(forms.iter()).map(|(form, _)| form.clone())
}
