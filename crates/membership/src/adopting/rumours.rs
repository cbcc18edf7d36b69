//! Confirms rumours. A fact is proven once `f+1` members of one known group say that they hold it,
//! so its age never matters: nobody needs to know the jury that made it. If too few hold it, the
//! informer is asked for its certificate.
//!
//! One that may revive a forgotten seat takes `2f+1` of that seat's own group, who forget nothing there.

use std::time::Duration;

use rand::RngExt;
use thistle_crypto::PublicKey;
use thistle_overlay::{Peer, Seat};
use thistle_protocol::Time;

use crate::adopting::proof;
use crate::adopting::surroundings::Surroundings;
use crate::causes::Origin;
use crate::context::Context;
use crate::debt::Debt;
use crate::message::Message;
use crate::roster::fact::{Certificate, Fact};
use crate::spreading::gossip::FEW_FACTS;

/// How long one group has to answer.
const PATIENCE: Duration = Duration::from_secs(1);
/// It has this long once an answer has come too late, or full links would fail every inquiry.
const SLOW_PATIENCE: Duration = Duration::from_secs(4);
const SLOW_FOR: Duration = Duration::from_secs(30);
/// A group that fails to confirm a rumour adds this much to a debt that time pays off. With more
/// than a little debt, far rumours are left for later.
const DEBT_PER_FAILURE: Duration = Duration::from_millis(100);
const WEARY_DEBT: Duration = Duration::from_secs(5);
const MAX_DEBT: Duration = Duration::from_secs(30);
/// How many inquiries one informer may cause at once. All without a seat count as one.
const MAX_PER_INFORMER: usize = 16;
/// The same for an informer that may send in bulk: a whole roster of 40,000.
const MAX_PER_BULK_INFORMER: usize = 256;
const MAX_INQUIRIES: usize = 512;
/// A list of this many rumours is not asked about twice at once.
const LONG_LIST: usize = 8;

const _: () = assert!(WEARY_DEBT.as_millis() < MAX_DEBT.as_millis());
// One informer leaves room for others.
const _: () = assert!(MAX_PER_BULK_INFORMER < MAX_INQUIRIES);

#[derive(Default)]
struct Pace {
    slow_until: Time,
    /// For the rumours that were asked about in vain.
    debt: Debt,
}

impl Pace {
    fn is_weary(&self, now: Time) -> bool {
        self.debt.left(now) > WEARY_DEBT
    }
}

#[derive(Default)]
struct Panel {
    members: Vec<Peer>,
    /// Only pending facts make it a group, so its word proves nothing.
    is_presumed: bool,
}

impl Panel {
    fn known(members: Vec<Peer>) -> Self {
        Self { members, is_presumed: false }
    }
}

struct Inquiry {
    /// It comes of a routine comparison, which is repeated anyway.
    can_wait: bool,
    /// It is put to the group of its one rumour, which may revive a seat.
    is_put_to_keepers: bool,
    informer: Option<PublicKey>,
    /// Who may have certificates that it has not shown yet.
    prover: Option<Peer>,
    id: u64,
    /// Each with the number of members of the present group that hold it.
    rumours: Vec<(Fact, usize)>,
    /// The group that is being asked.
    asked: Panel,
    unanswered: Vec<PublicKey>,
    /// The groups still to ask, the next one last.
    groups: Vec<Panel>,
    deadline: Time,
}

impl Inquiry {
    /// Asks the next group. Returns false if there is nobody left to ask or nothing left to learn.
    fn ask_next(&mut self, context: &mut Context, pace: &mut Pace) -> bool {
        self.unanswered.clear();
        self.rumours.retain(|(fact, _)| context.is_news(fact));
        if self.can_wait && self.id != 0 {
            let debt = DEBT_PER_FAILURE * self.rumours.len() as u32;
            pace.debt.add_up_to(context.now, debt, MAX_DEBT);
            if pace.is_weary(context.now) {
                self.rumours.retain(|(fact, _)| context.book.is_near(fact.position()));
            }
        }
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
            group.members.iter().map(|peer| peer.key).filter(|key| *key != context.key).collect();
        self.deadline =
            context.now + if context.now < pace.slow_until { SLOW_PATIENCE } else { PATIENCE };
        let facts = self.rumours.iter().map(|(fact, _)| *fact).collect();
        context.send_each(group.members.clone(), &Message::Ask { id: self.id, facts });
        self.asked = group;
        true
    }
}

#[derive(Default)]
pub struct Inquiries {
    open: Vec<Inquiry>,
    /// The id of the last question that ran out of time.
    expired: Option<u64>,
    pace: Pace,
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
        let informer = book.roster().get(&from.key).map(|seat| seat.key);
        let limit = if leeway.in_bulk { MAX_PER_BULK_INFORMER } else { MAX_PER_INFORMER };
        let caused = self.open.iter().filter(|inquiry| inquiry.informer == informer).count();
        if caused >= limit || self.open.len() >= MAX_INQUIRIES {
            return;
        }
        facts.retain(|fact| context.is_news(fact));
        if !leeway.in_bulk {
            facts.truncate(FEW_FACTS);
        }
        // Arrivals go before departures, so that no group is ever seen emptier than it was.
        facts.sort_by_key(|fact| !fact.seat.stage.is_live());
        let revivals: Vec<_> = facts.extract_if(.., |fact| book.may_revive(fact)).collect();
        for fact in revivals.into_iter().take(limit - caused - 1) {
            self.ask_keepers(context, informer, fact);
        }
        let book = &context.book;
        let seat = book.roster().get(&from.key);
        let Some(first) = facts.first() else { return };
        // A node that starts asks several peers, which all tell it the same.
        let is_same = |other: &Inquiry| other.rumours.iter().map(|(fact, _)| fact).eq(&facts);
        if facts.len() >= LONG_LIST && self.open.iter().any(is_same) {
            return;
        }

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
        let company = context.company.filter(|_| book.is_near(first.position())).map(group);
        groups.extend(company.filter(|it| !groups.contains(it)));
        if leeway.with_contacts {
            let lists = context.contacts.iter().filter(|list| !list.is_empty()).cloned();
            groups.splice(1..1, lists);
        }
        let mut groups = Vec::from_iter(groups.into_iter().map(Panel::known));
        // Only its neighbours remember an old departure, and this node may have adopted none of them.
        if facts.iter().all(Fact::is_departure) {
            let is_named = |seat: &Seat| facts.iter().any(|it| it.position() == seat.position);
            let keepers = context.pending.group(book.roster(), first.position(), is_named);
            if keepers.members().iter().any(|seat| context.pending.at(seat.position).is_some()) {
                let members = keepers.members().iter().map(Seat::peer).collect();
                groups.push(Panel { members, is_presumed: true });
            }
        }
        groups.reverse();

        let rumours = facts.into_iter().map(|fact| (fact, 0)).collect();
        let mut inquiry = Inquiry {
            can_wait: leeway.in_bulk && !leeway.with_contacts,
            is_put_to_keepers: false,
            informer,
            prover: leeway.may_prove.then_some(from),
            id: 0,
            rumours,
            asked: Panel::default(),
            unanswered: Vec::new(),
            groups,
            deadline: context.now,
        };
        inquiry.ask_next(context, &mut self.pace);
        self.open.push(inquiry);
    }

    fn ask_keepers(&mut self, context: &mut Context, informer: Option<PublicKey>, fact: Fact) {
        let is_asked =
            |it: &Inquiry| it.is_put_to_keepers && it.rumours.iter().any(|it| it.0 == fact);
        if self.open.len() >= MAX_INQUIRIES || self.open.iter().any(is_asked) {
            return;
        }
        let keepers = context.book.roster().group(fact.position());
        let mut inquiry = Inquiry {
            can_wait: false,
            is_put_to_keepers: true,
            informer,
            prover: None,
            id: 0,
            rumours: vec![(fact, 0)],
            asked: Panel::default(),
            unanswered: Vec::new(),
            groups: vec![Panel::known(keepers.members().iter().map(Seat::peer).collect())],
            deadline: context.now,
        };
        inquiry.ask_next(context, &mut self.pace);
        self.open.push(inquiry);
    }

    /// Takes [`Message::Holds`].
    pub fn answered(&mut self, context: &mut Context, from: PublicKey, id: u64, held: &[bool]) {
        if self.expired == Some(id) {
            self.pace.slow_until = context.now + SLOW_FOR;
        }
        let Some(index) = self.open.iter().position(|inquiry| inquiry.id == id) else { return };
        let inquiry = &mut self.open[index];
        let Some(asked) = inquiry.unanswered.iter().position(|key| *key == from) else { return };
        inquiry.unanswered.swap_remove(asked);
        let (quorum, is_put_to_keepers) = (context.quorum(), inquiry.is_put_to_keepers);
        let needed = if is_put_to_keepers { quorum.majority() } else { quorum.witnesses() };
        for ((fact, holders), _) in inquiry.rumours.iter_mut().zip(held).filter(|(_, held)| **held)
        {
            *holders += 1;
            // The seat may have been forgotten since the question was put.
            let is_proof = is_put_to_keepers || !context.book.may_revive(fact);
            if is_proof && *holders == needed && context.is_news(fact) {
                if inquiry.asked.is_presumed {
                    context.presume(*fact);
                    continue;
                }
                context.learn(*fact, &Certificate::new(), Surroundings::UNKNOWN, Origin::Rumour);
                context.pending.witnesses.clone_from(&inquiry.asked.members);
                proof::seek(context, *fact);
            }
        }
        let may_succeed = |(fact, holders): &(Fact, usize)| {
            holders + inquiry.unanswered.len() >= needed && context.is_news(fact)
        };
        // An inquiry that found nothing keeps its place until its deadline, to slow a liar down.
        if !inquiry.rumours.iter().any(may_succeed)
            && !inquiry.ask_next(context, &mut self.pace)
            && inquiry.rumours.is_empty()
        {
            self.open.remove(index);
        }
    }

    pub fn advance(&mut self, context: &mut Context) {
        self.open.retain_mut(|inquiry| {
            context.now < inquiry.deadline || {
                self.expired = Some(inquiry.id);
                inquiry.ask_next(context, &mut self.pace)
            }
        });
    }

    /// Whether so many inquiries have failed that more would only burden the network.
    pub fn are_weary(&self, now: Time) -> bool {
        self.pace.is_weary(now)
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.open.iter().map(|inquiry| inquiry.deadline).min()
    }
}
