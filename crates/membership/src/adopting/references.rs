//! Finds out whether some nodes must include an honest one, when this node never had them in one group.
//!
//! Rosters take the same changes in different orders, so a node can miss a group that others had.
//! It asks its neighbours. If `f+1` members of one known group each had `f+1` of those nodes in a
//! group, then an honest node had, and the premise covers that group too.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::RngExt;
use thistle_crypto::PublicKey;
use thistle_overlay::{Position, Seat};
use thistle_protocol::Time;

use crate::context::Context;
use crate::message::Message;

/// How many questions are remembered, answered or not. Many spends share each.
const MAX_QUESTIONS: usize = 64;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// How many groups' worth of the nearest members are asked, and how many keys they are asked about.
const ASKED_GROUPS: usize = 3;

struct Question {
    id: u64,
    keys: BTreeSet<PublicKey>,
    position: Position,
    ask_at: Time,
    referees: BTreeSet<PublicKey>,
    is_confirmed: bool,
}

#[derive(Default)]
pub struct References {
    /// Oldest first.
    questions: VecDeque<Question>,
}

/// Answers [`Message::WereGrouped`], if the answer is yes.
pub fn answer(
    context: &Context,
    id: u64,
    position: Position,
    keys: &[PublicKey],
) -> Option<Message> {
    let keys = &keys[..keys.len().min(ASKED_GROUPS * context.quorum().size())];
    context
        .book
        .witnesses(position, |seat| keys.contains(&seat.key))
        .map(|_| Message::Grouped { id })
}

impl References {
    /// Whether `keys` are known to include an honest node. If not, the nodes near `position` are asked.
    pub fn vouch_for(
        &mut self,
        context: &mut Context,
        position: Position,
        keys: &BTreeSet<PublicKey>,
    ) -> bool {
        if keys.len() < context.quorum().witnesses() {
            return false;
        }
        let known = self.questions.iter().position(|question| question.keys == *keys);
        let index = known.unwrap_or_else(|| {
            if self.questions.len() == MAX_QUESTIONS {
                self.questions.pop_front();
            }
            self.questions.push_back(Question {
                id: context.random.random(),
                keys: keys.clone(),
                position,
                ask_at: context.now,
                referees: BTreeSet::new(),
                is_confirmed: false,
            });
            self.questions.len() - 1
        });
        let question = &mut self.questions[index];
        if !question.is_confirmed && context.now >= question.ask_at {
            (question.position, question.ask_at) = (position, context.now + ASK_AGAIN_AFTER);
            let count = ASKED_GROUPS * context.quorum().size();
            let keys = keys.iter().copied().take(count).collect();
            let message = Message::WereGrouped { id: question.id, position, keys };
            context.send_seats(&context.book.roster().nearest(position, count), &message);
        }
        question.is_confirmed
    }

    /// Takes [`Message::Grouped`].
    pub fn confirmed(&mut self, context: &Context, from: &PublicKey, id: u64) {
        let question = self.questions.iter_mut().find(|question| question.id == id);
        let Some((question, referee)) = question.zip(context.book.roster().get(from)) else {
            return;
        };
        question.referees.insert(*from);
        let is_referee = |seat: &Seat| question.referees.contains(&seat.key);
        question.is_confirmed |= [question.position, referee.position]
            .into_iter()
            .any(|position| context.book.witnesses(position, is_referee).is_some());
    }
}
