//! Confirms rumours. A fact is adopted once `f+1` members of one known group say that they hold it,
//! so its age never matters: nobody needs to know the jury that made it. If too few hold it, the
//! informer is asked for its certificate.

use std::time::Duration;

use rand::RngExt;
use thistle_crypto::PublicKey;
use thistle_overlay::{Peer, Seat};
use thistle_protocol::Time;

use crate::context::Context;
use crate::fact::{Certificate, Fact};
use crate::gossip::FEW_FACTS;
use crate::message::Message;

/// How long one group has to answer.
const PATIENCE: Duration = Duration::from_secs(1);
/// How many inquiries one informer may cause at once. All without a seat count as one.
const MAX_PER_INFORMER: usize = 16;
/// The same for an informer that may send in bulk: a whole roster of 40,000.
const MAX_PER_BULK_INFORMER: usize = 256;
const MAX_INQUIRIES: usize = 512;

struct Inquiry {
    informer: Option<PublicKey>,
    /// Who may have certificates that it has not shown yet.
    prover: Option<Peer>,
    id: u64,
    /// Each with the number of members of the present group that hold it.
    rumours: Vec<(Fact, usize)>,
    unanswered: Vec<PublicKey>,
    /// The groups still to ask, the next one last.
    groups: Vec<Vec<Peer>>,
    deadline: Time,
}

impl Inquiry {
    /// Asks the next group. Returns false if there is nobody left to ask or nothing left to learn.
    fn ask_next(&mut self, context: &mut Context) -> bool {
        self.unanswered.clear();
        self.rumours.retain(|(fact, _)| context.book.lacks(fact));
        if self.rumours.is_empty() {
            return false;
        }
        let Some(group) = self.groups.pop() else {
            if let Some(prover) = self.prover.take() {
                let doubted = self.rumours.iter().take(FEW_FACTS).map(|(fact, _)| *fact);
                context.send(prover, &Message::Prove(doubted.collect()));
            }
            return false;
        };
        self.rumours.iter_mut().for_each(|(_, holders)| *holders = 0);
        self.id = context.random.random();
        self.unanswered =
            group.iter().map(|peer| peer.key).filter(|key| *key != context.key).collect();
        self.deadline = context.now + PATIENCE;
        let facts = self.rumours.iter().map(|(fact, _)| *fact).collect();
        context.send_each(group, &Message::Ask { id: self.id, facts });
        true
    }
}

#[derive(Default)]
pub struct Inquiries {
    open: Vec<Inquiry>,
}

/// How far an informer is indulged.
#[derive(Clone, Copy)]
pub struct Leeway {
    pub in_bulk: bool,
    /// The roster may be too old for any of its groups to answer, so ask the contacts too.
    pub with_contacts: bool,
    /// It has shown no certificate yet.
    pub may_prove: bool,
}

impl Inquiries {
    pub fn open(
        &mut self,
        context: &mut Context,
        from: Peer,
        mut facts: Vec<Fact>,
        leeway: Leeway,
    ) {
        let book = &context.book;
        let seat = book.roster().get(&from.key);
        let informer = seat.map(|seat| seat.key);
        let limit = if leeway.in_bulk { MAX_PER_BULK_INFORMER } else { MAX_PER_INFORMER };
        let caused = self.open.iter().filter(|inquiry| inquiry.informer == informer).count();
        if caused >= limit || self.open.len() >= MAX_INQUIRIES {
            return;
        }
        facts.retain(|fact| book.lacks(fact));
        if !leeway.in_bulk {
            facts.truncate(FEW_FACTS);
        }
        // Arrivals go before departures, so that no group is ever seen emptier than it was.
        facts.sort_by_key(|fact| !fact.seat.stage.is_live());
        let Some(first) = facts.first() else { return };

        // The informer's group comes first, so that all nodes do not turn to one jury at once.
        // They are true groups: a jury may hold one more liar.
        let positions = [
            seat.map(|seat| seat.position),
            Some(first.position()),
            context.seat().map(|own| own.position),
        ];
        let group =
            |position| book.roster().group(position).members().iter().map(Seat::peer).collect();
        let mut groups: Vec<Vec<Peer>> = positions.into_iter().flatten().map(group).collect();
        if leeway.with_contacts {
            let lists = context.contacts.iter().filter(|list| !list.is_empty()).cloned();
            groups.splice(1..1, lists);
        }
        groups.reverse();

        let rumours = facts.into_iter().map(|fact| (fact, 0)).collect();
        let mut inquiry = Inquiry {
            informer,
            prover: leeway.may_prove.then_some(from),
            id: 0,
            rumours,
            unanswered: Vec::new(),
            groups,
            deadline: context.now,
        };
        inquiry.ask_next(context);
        self.open.push(inquiry);
    }

    /// Takes [`Message::Holds`].
    pub fn answered(&mut self, context: &mut Context, from: PublicKey, id: u64, held: &[bool]) {
        let Some(index) = self.open.iter().position(|inquiry| inquiry.id == id) else { return };
        let inquiry = &mut self.open[index];
        let Some(asked) = inquiry.unanswered.iter().position(|key| *key == from) else { return };
        inquiry.unanswered.swap_remove(asked);
        let needed = context.quorum().witnesses();
        for ((fact, holders), _) in inquiry.rumours.iter_mut().zip(held).filter(|(_, held)| **held)
        {
            *holders += 1;
            if *holders == needed {
                context.book.adopt(*fact, &Certificate::new());
            }
        }
        let may_succeed = |(fact, holders): &(Fact, usize)| {
            holders + inquiry.unanswered.len() >= needed && context.book.lacks(fact)
        };
        // An inquiry that found nothing keeps its place until its deadline, to slow a liar down.
        if !inquiry.rumours.iter().any(may_succeed)
            && !inquiry.ask_next(context)
            && inquiry.rumours.is_empty()
        {
            self.open.remove(index);
        }
    }

    pub fn advance(&mut self, context: &mut Context) {
        self.open.retain_mut(|inquiry| context.now < inquiry.deadline || inquiry.ask_next(context));
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.open.iter().map(|inquiry| inquiry.deadline).min()
    }
}
