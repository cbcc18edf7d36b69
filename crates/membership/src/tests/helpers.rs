//! A first roster's pages come from members that are not trusted, so that the seeds send few.

use std::cell::Cell;
use std::rc::Rc;

use thistle_overlay::Prefix;

use super::fleet::Fleet;
use super::wire::seconds;
use crate::fetching::pages::page_digest;
use crate::message::{Message, Span};

const FOUNDERS: usize = 600;
const SEEDS: usize = 7;

/// Has a newcomer fetch the true roster while `helper` treats each page that no seed sends. Returns
/// how many facts the seeds sent, beyond the first page that they all do.
fn fetch(helper: impl Fn(Message, Span) -> Option<Message> + 'static) -> usize {
    let mut fleet = Fleet::found(FOUNDERS, 1);
    let (newcomer, sent) = (fleet.add(), Rc::new(Cell::new(0)));
    let (counted, mut spans) = (sent.clone(), std::collections::BTreeMap::new());
    fleet.filter = Some(Box::new(move |from, _, message| match &message {
        Message::Fetch { id, span, .. } => {
            spans.insert(*id, *span);
            Some(message)
        }
        Message::Page { id, .. } if from >= SEEDS => helper(message.clone(), spans[id]),
        Message::Page { id, facts: Some(facts), .. } if spans[id].first.0 > 0 => {
            counted.update(|count| count + facts.len());
            Some(message)
        }
        _ => Some(message),
    }));
    fleet.start(newcomer);
    fleet.run_until(seconds(3), |fleet| !fleet.node(newcomer).roster().live().is_empty());
    let seats = |number| fleet.node(number).roster().seats_under(Prefix::ROOT);
    assert!(seats(newcomer).eq(seats(0)));
    sent.get()
}

#[test]
fn the_seeds_send_only_the_first_page_unless_helpers_lie_or_keep_silent() {
    assert_eq!(fetch(|page, _| Some(page)), 0);
    assert!(fetch(|_, _| None) > 0);
    let leave_one_out = |page, span| {
        let Message::Page { id, facts: Some(mut facts), .. } = page else { return None };
        facts.pop();
        Some(Message::Page {
            id,
            cutoff: 0,
            digest: page_digest(span, 0, &facts),
            facts: Some(facts),
        })
    };
    assert!(fetch(leave_one_out) > 0);
}
