//! Asks whether the spends that have words can have been saved before the present view.
//!
//! Until it knows that they were not, a member abstains. It asks when a reader waits, and also unasked
//! after each change of view, since the members of past groups grow fewer.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use thistle_crypto::{Hash, PublicKey};
use thistle_money::Address;
use thistle_overlay::{Cell, Stage};
use thistle_protocol::replication::{Query, Question, Recollection};
use thistle_protocol::{ShortId, Time, position_of};

use super::leaver_accounts::LeaverAccounts;
use super::open_case::OpenCase;
use super::recollection::{COST, MAX_ASKED, recall};
use crate::Result;
use crate::past_views::Past;
use crate::records::{Case, Records, SpendName};
use crate::shared::Shared;

const FIRST: SpendName = (Address(Hash([0; 32])), ShortId([0; 16]));
/// The pause before a pass over all cases. Most words are for spends that are marked a moment later.
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
/// Anyone can leave thousands of cases, and liars can keep them open.
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// Between two steps of a pass, each of which looks at as many cases as one question holds.
const STEP_GAP: Duration = Duration::from_millis(100);
/// With more steps, the passes that a change of view needs outlast the usual wait before a release.
const LONG_PASS_STEPS: usize = 32;
/// A spend is asked about no more often than this.
const REPEAT_GAP: Duration = Duration::from_millis(400);
/// The rounds whose answers are still taken, however late they come.
const MAX_ROUNDS: usize = 32;
/// The most nodes that one round asks. A liar can name any.
const MAX_WITNESSES: usize = 128;

/// One question, and the open cases that its answers have yet to end.
struct Round {
    id: u64,
    asked_at: Time,
    questions: Vec<Question>,
    asked: BTreeSet<PublicKey>,
    open_cases: Vec<Option<OpenCase>>,
}

#[derive(Default)]
pub(crate) struct Rulings {
    rounds: VecDeque<Round>,
    leaver_accounts: LeaverAccounts,
    /// The seal that the passes last began anew for.
    sealed_at: Option<Time>,
    /// When the next step of a pass is due, and where it starts unless it is the first.
    step_at: Option<Time>,
    resume_at: Option<SpendName>,
    pause: Duration,
    /// This pass began in the present views, and has found no case on which a member has yet to rule.
    is_pass_clean: bool,
    /// Such a pass has ended.
    has_ruled: bool,
    /// The steps of this pass so far, and of the last.
    steps: usize,
    last_steps: usize,
    /// This pass began in the present views, and has brought a member no ruling.
    is_pass_idle: bool,
    /// Such a pass has ended.
    is_stuck: bool,
}

fn has_cases(records: &Records) -> Result<bool> {
    Ok(!records.cases(FIRST, |_, _| true)?.is_empty())
}

impl Rulings {
    /// Whether this node may still need the answers of former members.
    pub fn are_due(&self, records: &Records) -> Result<bool> {
        Ok(!self.has_ruled && has_cases(records)?)
    }

    /// Liars could bury a case in junk until its former members have gone. So those also wait for
    /// long passes, for as long as each brings a ruling. Cases that arise after a seal need none.
    pub fn awaits(&self, leaver: &PublicKey, now: Time) -> bool {
        let is_long = self.steps.max(self.last_steps) > LONG_PASS_STEPS;
        is_long && !self.is_stuck || self.leaver_accounts.awaited(now).any(|key| key == leaver)
    }

    pub fn advance(&mut self, shared: &mut Shared) -> Result {
        let news = std::mem::take(&mut shared.records.news);
        let sealed_at = shared.handover.as_ref().map(|handover| handover.sealed_at());
        let has_sealed = std::mem::replace(&mut self.sealed_at, sealed_at) != sealed_at;
        let has_changed = has_sealed || news.has_view;
        if has_changed {
            (self.is_pass_clean, self.has_ruled) = (false, false);
            (self.is_pass_idle, self.is_stuck) = (false, false);
        }
        if news.has_case || has_changed && has_cases(&shared.records)? {
            let soon = shared.now + SHORTEST_PAUSE;
            (self.step_at, self.pause) =
                (Some(self.step_at.map_or(soon, |at| at.min(soon))), Duration::ZERO);
        }
        let questioned =
            news.questioned.into_iter().map(|spend| shared.records.case(spend).transpose());
        self.ask(shared, questioned.flatten().collect::<Result<_>>()?)?;
        if self.step_at.take_if(|at| *at <= shared.now).is_some() {
            self.step(shared)?;
        }
        Ok(())
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.step_at
    }

    /// Moves the pass on: closes the cases that are over, and asks about those that are open.
    fn step(&mut self, shared: &mut Shared) -> Result {
        let first = self.resume_at.take();
        let is_waiting = |key| shared.handover.as_ref().is_some_and(|it| it.is_handing_over(key));
        if self.leaver_accounts.awaited(shared.now).any(is_waiting) {
            self.pause = Duration::ZERO;
        }
        let mut cases =
            shared.records.cases(first.unwrap_or(FIRST), |_, count| count > MAX_ASKED)?;
        if cases.len() > MAX_ASKED {
            self.resume_at = cases.pop().map(|case| case.spend);
            self.step_at = Some(shared.now + STEP_GAP);
        } else if first.is_some() || !cases.is_empty() {
            self.pause = (self.pause * 2).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
            self.step_at = Some(shared.now + self.pause);
        }
        self.is_pass_clean |= first.is_none();
        self.is_pass_idle |= first.is_none();
        self.steps += 1;
        if self.resume_at.is_none() {
            self.is_stuck |= self.is_pass_idle;
            self.last_steps = std::mem::take(&mut self.steps);
        }
        let mut open = Vec::new();
        for case in cases {
            let address = &case.spend.0;
            let is_over = shared.records.close_case(&case.spend)?;
            if !is_over && is_open(shared, &case) {
                self.is_pass_clean &= !shared.is_member(address);
                open.push(case);
            } else if is_over || is_settled(shared, address) {
                self.leaver_accounts.forget(shared, &case.spend)?;
            }
        }
        let is_sealed =
            shared.handover.as_ref().is_some_and(|it| it.is_sealed_throughout(Cell::ALL));
        self.has_ruled |= self.is_pass_clean && is_sealed && self.resume_at.is_none();
        self.ask(shared, open)
    }

    fn ask(&mut self, shared: &mut Shared, mut cases: Vec<Case>) -> Result {
        if cases.is_empty() {
            return Ok(());
        }
        let recent = self.rounds.iter().filter(|round| shared.now - round.asked_at < REPEAT_GAP);
        let asked = recent.flat_map(|round| round.open_cases.iter().flatten());
        let asked = BTreeSet::from_iter(asked.map(|open_case| open_case.question.spend));
        cases.retain(|case| !asked.contains(&case.spend));
        if cases.is_empty() || !self.make_room(shared.now) {
            return Ok(());
        }
        let past = Past::load(shared)?;
        let open = |case: Case| -> Result<_> {
            Ok(OpenCase::new(shared, case, &past, shared.records.leaver_accounts(&case.spend)?))
        };
        // Liars can lengthen a shortlist, so a case is also taken up from its start.
        let (mut whole, mut continued) = (Vec::new(), Vec::new());
        for case in cases {
            whole.push(open(case)?);
            if let Some(list) = shared.records.shortlist(&case.spend)? {
                continued
                    .push(open(Case { unsaved_before: Some(list.view), ..case })?.carrying(list));
            }
        }
        self.start_round(shared, whole)?;
        if !continued.is_empty() && self.make_room(shared.now) {
            self.start_round(shared, continued)?;
        }
        Ok(())
    }

    /// Returns whether another round may start.
    fn make_room(&mut self, now: Time) -> bool {
        self.rounds.len() < MAX_ROUNDS
            || self.rounds.pop_front_if(|it| now - it.asked_at >= REPEAT_GAP).is_some()
    }

    fn start_round(&mut self, shared: &mut Shared, open_cases: Vec<OpenCase>) -> Result {
        shared.pacer.charge_unpaced(shared.now, COST * open_cases.len());
        let questions = Vec::from_iter(open_cases.iter().map(|open_case| open_case.question));
        let (id, (since, own)) = (shared.request_id(), recall(shared, &questions)?);
        let (open_cases, asked) =
            (open_cases.into_iter().map(Some).collect(), BTreeSet::from([shared.key]));
        self.rounds.push_back(Round { id, asked_at: shared.now, questions, asked, open_cases });
        self.hear(shared, shared.key, id, since, own)
    }

    pub fn hear(
        &mut self,
        shared: &mut Shared,
        from: PublicKey,
        id: u64,
        since: Option<Stage>,
        spends: Vec<Option<Recollection>>,
    ) -> Result {
        let is_awaited = |round: &&mut Round| round.id == id && round.asked.contains(&from);
        let Some(round) = self.rounds.iter_mut().find(is_awaited) else { return Ok(()) };
        for (place, answer) in round.open_cases.iter_mut().zip(spends) {
            let (Some(open_case), Some(answer)) = (place.as_mut(), answer) else { continue };
            open_case.hear(shared, from, since, answer);
            let Question { spend, view, .. } = open_case.question;
            let Some(case) = shared.records.case(spend)? else { continue };
            // A late answer must not undo what was found in a later view.
            if shared.roster().view(position_of(&spend.0)).digest() != view {
                *place = None;
            } else if save_progress(shared, open_case, case)? == Some(view) {
                *place = None;
                self.is_pass_idle &= shared.sealed_group(&spend.0).is_none();
                self.leaver_accounts.forget(shared, &spend)?;
            } else {
                self.leaver_accounts.note(shared, open_case)?;
            }
        }
        round.ask_new_witnesses(shared);
        self.rounds.retain(|round| round.open_cases.iter().any(Option::is_some));
        Ok(())
    }
}

/// Stores what `open_case` has found so far. Returns the view before which the spend is now ruled out.
fn save_progress(shared: &mut Shared, open_case: &OpenCase, case: Case) -> Result<Option<Hash>> {
    let Case { spend, unsaved_before: before } = case;
    let found = open_case.finding(shared, before).or(before);
    let known = shared.records.shortlist(&spend)?;
    let mut shortlist = open_case.shortlist(shared, known, found);
    let unsaved_before = shortlist.take_if(|it| it.sets.is_empty()).map(|it| it.view).or(found);
    if unsaved_before != before {
        shared.records.save_case(Case { spend, unsaved_before });
    }
    shared.records.set_shortlist(&spend, shortlist.as_ref())?;
    Ok(unsaved_before)
}

/// Whether this node is sealed at `address`, or has no part there. A copied store may turn out to have one.
fn is_settled(shared: &Shared, address: &Address) -> bool {
    shared.sealed_group(address).is_some()
        || !shared.is_member(address) && !shared.records.is_provisional
}

/// Whether this node has more to learn about `case`.
fn is_open(shared: &Shared, &Case { spend: (address, _), unsaved_before }: &Case) -> bool {
    // A former member rules too, since its successors may all be new.
    let is_former = !shared.is_member(&address) && shared.last_sealed_view(&address).is_some();
    if is_former || shared.sealed_group(&address).is_some() {
        unsaved_before != Some(shared.roster().view(position_of(&address)).digest())
    } else {
        // One that is about to enter the group learns how far it has come while others still know.
        unsaved_before.is_none()
    }
}

impl Round {
    fn ask_new_witnesses(&mut self, shared: &mut Shared) {
        let open_cases = self.open_cases.iter().flatten();
        for witness in Vec::from_iter(open_cases.flat_map(|it| it.witnesses(shared.roster()))) {
            if self.asked.len() < MAX_WITNESSES
                && self.asked.insert(witness)
                && !shared.has_exited(&witness)
            {
                shared.query(&witness, self.id, Query::Recall(self.questions.clone()));
            }
        }
    }
}
