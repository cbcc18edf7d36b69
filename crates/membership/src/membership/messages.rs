//! Hands each message to the part that it is for.

use thistle_overlay::Peer;
use thistle_protocol::Time;
use thistle_store::{Store, StoreError};

use super::{CATCH_UP_AFTER, Membership};
use crate::Standing;
use crate::addresses::knocks;
use crate::addresses::sightings;
use crate::adopting::polls;
use crate::adopting::proof;
use crate::adopting::references;
use crate::adopting::rumours::Leeway;
use crate::context::Context;
use crate::fetching::pages;
use crate::fetching::pages::Page;
use crate::levels::Announcement;
use crate::liveness::watch::Watch;
use crate::message::Message;
use crate::roster::book::{rely_on, save_fact};
use crate::roster::fact::Fact;
use crate::roster::retention::Retention;
use crate::spreading::forgotten;
use crate::spreading::gossip::FEW_FACTS;
use crate::spreading::tree::News;

impl Membership {
    /// Takes a message from another node's [`Action::Send`]. Malformed ones are dropped.
    pub fn handle(
        &mut self,
        now: Time,
        from: Peer,
        bytes: &[u8],
        store: &mut dyn Store,
    ) -> Result<(), StoreError> {
        self.context.now = now;
        let Some(message) = Message::decode(bytes) else { return Ok(()) };
        let seat = self.roster().get(&from.key).copied();
        let is_live = seat.is_some_and(|seat| seat.stage.is_live());
        if !self.budget.admits(now, from.key, is_live, &message) {
            return Ok(());
        }
        let is_stamp = matches!(message, Message::Stamp(_));
        if !is_stamp {
            self.wake(now);
        }
        self.heard_from(now, &from);
        self.trade_absences(from, &message);
        let context = &mut self.context;
        // It may have moved while this node was away. Asking must not lead to more asking.
        if seat.is_some_and(|seat| seat.address != from.address)
            && !matches!(message, Message::Locate { .. } | Message::Located { .. })
        {
            sightings::locate(context, from);
        }
        match (message, &mut self.bootstrap) {
            (Message::Locate { nonce }, _) => {
                context.send(from, &Message::Located { nonce, address: context.address });
                // Whoever asks has heard this node from another address than its seat's.
                if is_live {
                    self.locator.doubt(context);
                }
            }
            (Message::Recall { run }, _) => {
                context.send(from, &Message::Recalled { run, stamp: self.keeper.get(&from.key) });
                // It was probably down when this node asked it the same.
                self.stamper.ask(context, |seat| seat.key == from.key);
            }
            (Message::Page { id, cutoff, digest, facts }, bootstrap) => {
                let page = facts.map(|facts| Page { cutoff, facts });
                let Some(bootstrap) = bootstrap else {
                    self.backfill.receive(context, from, (id, digest), page, store)?;
                    self.settle(store);
                    return self.check();
                };
                if let Some(roster) = bootstrap.receive(context, from, (id, digest), page) {
                    self.take_first_roster(roster, store)?;
                } else if let Some(departed) = &self.departed {
                    bootstrap.shelve(departed)?;
                }
            }
            (Message::Members(answers), Some(bootstrap)) => {
                if let Some(roster) = bootstrap.hear(context, from, &answers) {
                    self.take_first_roster(roster, store)?;
                }
            }
            (_, Some(_)) => {}
            (message, None) => self.route(from, message),
        }
        if !is_stamp || self.keeper.must_save() {
            self.settle(store);
        }
        self.check()
    }

    /// Notes whether the sender is at work, and tells one that may not know that this node is not.
    fn trade_absences(&mut self, from: Peer, message: &Message) {
        let may_not_know = match message {
            Message::Absent => self.absences.hear(&self.context, from.key),
            Message::Pong { .. } | Message::Stamp(_) => {
                self.absences.forget(self.context.now, &from.key);
                false
            }
            _ => false,
        };
        if may_not_know {
            self.quick_eviction.doubt(self.context.now, &from.key);
            if self.is_absent() {
                self.context.send(from, &Message::Absent);
            }
        }
    }

    fn take_first_roster(
        &mut self,
        Page { cutoff, facts }: Page,
        store: &mut dyn Store,
    ) -> Result<(), StoreError> {
        Retention { horizon: cutoff, ..Retention::default() }.save(store);
        self.backfill.await_all(&self.context);
        facts.into_iter().for_each(|fact| save_fact(store, &fact));
        self.departed.iter().for_each(|departed| rely_on(store, departed));
        self.context.book = self
            .context
            .commons
            .load(store, self.context.quorum())?
            .extend_with(store, self.departed.as_ref())?
            .resume(store, self.context.key, self.seats_per_date)?;
        (self.bootstrap, self.watch, self.is_unsettled) = (None, Watch::default(), true);
        // The first pages are a few seconds old by now.
        self.compare_with_neighbour();
        Ok(())
    }

    fn route(&mut self, from: Peer, message: Message) {
        let (context, votes) = (&mut self.context, &mut self.votes);
        match message {
            Message::Pong { nonce, levels } => self.take_pong(from, nonce, levels),
            Message::Switched { level, position } => {
                self.ascent.warned(context, from.key, level, position)
            }
            Message::AskDue { level } => self.ascent.asked(context, from, level),
            Message::Due { level, word, proof } => {
                self.ascent.told(context, from.key, level, (word, proof));
                self.is_unsettled |= self.standing == Standing::Starting;
            }
            Message::Silent { position } => {
                self.watch.alerted(context, &from.key, position);
                self.quick_eviction.alerted(context, &from.key, position);
            }
            Message::Failing { position } => {
                self.quick_eviction.warnings.hear(context, from.key, position)
            }
            Message::Stamp(stamp) => {
                self.keeper.keep(context, from.key, stamp);
                self.quick_eviction.stamped(context.now, &from.key);
            }
            Message::Recalled { run, stamp } => {
                if self.stamper.recalled(context, from, run, stamp) {
                    self.life.renew(context);
                    self.stamper.forget_opening();
                }
                self.is_unsettled = true;
            }
            Message::Petition { fact, admission } => {
                self.petitions.receive(context, votes, from, fact, admission.as_deref());
            }
            Message::Equivocation(pair) => self.reports.file(context, *pair),
            Message::Endorse(fact) => votes.endorsed(context, from.key, fact),
            Message::Vouch { fact, vouch, again } => {
                votes.vouched(context, from.key, fact, vouch, again);
            }
            Message::News { fact, certificate, relay } => {
                self.take_news(News { from, fact, certificate, relay });
            }
            Message::Bulletin { depth, facts } => {
                self.spread.bulletins.receive(context, from.key, depth, &facts);
            }
            Message::Batch { depth, words } => self.spread.take_batch(context, from, depth, &words),
            Message::Compare { extent, prefix, sum, need } => {
                self.gossip.answer(context, &self.spread, from, (extent, prefix, sum), need);
            }
            Message::Parts { extent, prefix, sums, need } => {
                self.gossip.descend(context, from, (extent, prefix), &sums, need);
            }
            Message::Facts(facts) if self.gossip.expects(context.now, from.key) => {
                self.inquire(from, facts, true);
            }
            Message::Listed { prefix, cutoff, facts }
                if self.gossip.expects(context.now, from.key) =>
            {
                forgotten::unlisted(context, from, prefix, cutoff, &facts);
                self.inquire(from, facts, true);
            }
            Message::Seek(positions) => forgotten::answer(context, from, &positions),
            Message::SeekOwn => {
                if let Some(fact) = context.book.get(&from.key) {
                    context.send(from, &Message::Found(vec![fact]));
                }
            }
            Message::Found(facts) => self.inquire(from, facts, true),
            Message::Ask { id, facts } => {
                let held = facts.iter().map(|fact| context.knows(fact)).collect();
                context.send(from, &Message::Holds { id, held });
            }
            Message::Holds { id, held } => self.take_holds(from, id, &held),
            Message::AskMembers(questions) => polls::answer(context, from, &questions),
            Message::Members(answers) => self.polls.hear(context, from, &answers),
            Message::Prove(facts) => proof::show(context, from, &facts),
            Message::WereGrouped { id, position, keys } => {
                if let Some(yes) = references::answer(context, id, position, &keys) {
                    context.send(from, &yes);
                }
            }
            Message::Grouped { id } => self.references.confirmed(context, &from.key, id),
            Message::Fetch { id, extent, span, with_facts } => {
                if let Some(page) = pages::page(&context.book, id, extent, span, with_facts) {
                    context.send(from, &page);
                }
            }
            Message::Sighted(peer) => self.sightings.sighted(context, from, peer, None),
            Message::Withdrawn(peer, it) => self.sightings.sighted(context, from, peer, Some(it)),
            Message::Located { nonce, address } => {
                if sightings::located(context, from.key, nonce, address) {
                    votes.roster_changed(context);
                    self.is_unsettled = true;
                }
            }
            Message::Locate { .. }
            | Message::Recall { .. }
            | Message::Absent
            | Message::Page { .. }
            | Message::Listed { .. }
            | Message::Facts(_) => {}
        }
    }

    fn take_pong(&mut self, from: Peer, nonce: u64, levels: Announcement) {
        self.watch.echoed(&from.key, nonce);
        self.patrol.echoed(&from.key, nonce);
        self.quick_eviction.echoed(&from.key, nonce);
        if self.ascent.admits(&self.context, levels) {
            self.petitions.echoed(&mut self.context, &mut self.votes, from, nonce);
        } else {
            self.ascent.warn(&mut self.context, from);
        }
        self.ascent.echoed(&mut self.context, from.key, levels);
        self.is_unsettled |= self.standing == Standing::Starting;
    }

    fn take_holds(&mut self, from: Peer, id: u64, held: &[bool]) {
        let context = &mut self.context;
        let known = |it: &Context| (it.book.roster().version(), it.pending.len());
        let before = known(context);
        self.inquiries.answered(context, from.key, id, held);
        // Whoever missed one fact may well have missed more.
        if known(context) != before {
            self.catch_up.get_or_insert(context.now + CATCH_UP_AFTER);
        }
    }

    fn take_news(&mut self, news: News) {
        proof::file(&mut self.context, &news.fact, &news.certificate);
        self.spread.receive(&mut self.context, news.clone());
        if !self.context.knows(&news.fact) {
            self.challenges.hear(&self.context, &news);
        }
    }

    #[cfg(test)]
    pub(crate) fn knows(&self, fact: &Fact) -> bool {
        self.context.knows(fact)
    }

    pub(super) fn inquire(&mut self, from: Peer, facts: Vec<Fact>, may_prove: bool) {
        // A witness may have moved while this node was away.
        for fact in facts.iter().take(FEW_FACTS) {
            let seat = self.roster().get(&fact.seat.key);
            if seat.is_some_and(|seat| seat.address != fact.seat.address)
                && self.context.book.lacks(fact)
                && knocks::may_name(from, fact.seat.address)
            {
                sightings::locate(&mut self.context, fact.seat.peer());
            }
        }
        self.isolation.told(&self.context, &from, &facts);
        let in_bulk = self.gossip.expects_bulk(self.context.now, from.key);
        let with_contacts = self.needs_contacts();
        self.inquiries.open(
            &mut self.context,
            from,
            facts,
            Leeway { in_bulk, with_contacts, may_prove },
        );
    }
}
