//! One draw key, one group of 7, and two draws. Is at most one ever revealed or seated?
//!
//! Liars are implicit: in every count they say whatever hurts. A member's statements are sticky, so
//! any delay, loss and repeat is covered.

use std::collections::HashSet;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A draw passes on 5 members that each have it saved, or marked with no rival.
    Chosen,
    /// A jury counts marks and ignores rivals, as it could while a mark took 5 votes.
    MarksIgnoringRivals,
    /// A member takes its own mark for proof.
    SavedOnOwnMark,
    /// Three words of a mark make it saved.
    SavedOnMarks,
    SavedOnTwoWords,
    /// A draw passes only on marks with no rival, and nobody remembers that it has.
    NoSavedState,
}

/// Each field is a set of the draws 1 and 2.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    known: u8,
    marked: u8,
    saved: u8,
    has_backed: u8,
}

type Group = Vec<Member>;

fn count(group: &Group, liars: usize, says: impl Fn(&Member) -> bool) -> usize {
    group.iter().filter(|member| says(member)).count() + liars
}

fn backs(member: &Member, rule: Rule) -> u8 {
    let is_calm = member.known != 3 || rule == Rule::MarksIgnoringRivals;
    let saved = if rule == Rule::NoSavedState { 0 } else { member.saved };
    saved | if is_calm { member.marked } else { 0 }
}

fn passes(group: &Group, liars: usize, draw: u8) -> bool {
    count(group, liars, |it| it.has_backed & draw != 0) >= 5
}

fn steps(group: &Group, liars: usize, rule: Rule) -> Vec<Group> {
    let mut next = Vec::new();
    for (index, own) in group.iter().enumerate() {
        for draw in [1, 2] {
            let marks = count(group, liars, |it| it.marked & draw != 0);
            let saves = count(group, liars, |it| it.saved & draw != 0);
            let may_mark = own.known & !draw == 0 || marks >= 3;
            let may_save = passes(group, liars, draw)
                || saves >= if rule == Rule::SavedOnTwoWords { 2 } else { 3 }
                || rule == Rule::SavedOnOwnMark && own.marked & draw != 0
                || rule == Rule::SavedOnMarks && marks >= 3;
            let learnt = Member { known: own.known | draw, ..*own };
            let marked = Member { marked: own.marked | draw, ..learnt };
            let saved = Member { saved: own.saved | draw, ..marked };
            let choices = [Some(learnt), may_mark.then_some(marked), may_save.then_some(saved)];
            for mut member in choices.into_iter().flatten() {
                member.has_backed |= backs(&member, rule);
                let mut changed = group.clone();
                changed[index] = member;
                changed.sort();
                next.push(changed);
            }
        }
    }
    next
}

/// Once 3 honest members have a draw saved, the honest ones alone can pass it, whatever rival came.
fn is_lost(group: &Group, rule: Rule, draw: u8) -> bool {
    let spread = |it: &Member| Member { saved: it.saved | draw, marked: it.marked | draw, ..*it };
    count(group, 0, |it| it.saved & draw != 0) >= 3
        && count(group, 0, |it| backs(&spread(it), rule) & draw != 0) < 5
}

fn search(liars: usize, rule: Rule) -> String {
    let mut open = vec![vec![Member::default(); 7 - liars]];
    let mut seen: HashSet<Group> = open.iter().cloned().collect();
    while let Some(group) = open.pop() {
        if passes(&group, liars, 1) && passes(&group, liars, 2) {
            return "VIOLATION: a second pick".into();
        } else if is_lost(&group, rule, 1) {
            return "VIOLATION: a rival voids a saved draw".into();
        }
        open.extend(steps(&group, liars, rule).into_iter().filter(|it| seen.insert(it.clone())));
    }
    format!("ok, {} states", seen.len())
}

fn main() {
    use Rule::*;
    for rule in
        [Chosen, MarksIgnoringRivals, SavedOnOwnMark, SavedOnMarks, SavedOnTwoWords, NoSavedState]
    {
        for liars in 0..=2 {
            println!("{rule:?}, {liars} liars: {}", search(liars, rule));
        }
    }
}
