//! What follows every message and timer.

use thistle_protocol::Level;
use thistle_store::Store;

use super::{CATCH_UP_AFTER, Membership};
use crate::Standing;
use crate::liveness::absences;
use crate::roster::history::neighbourhood;

impl Membership {
    /// Draws the consequences of whatever was adopted, and writes it all to `store`.
    pub(super) fn settle(&mut self, store: &mut dyn Store) {
        loop {
            while self.follow_adopted() {}
            if self.is_unsettled && self.bootstrap.is_none() {
                self.keep_neighbourhood();
            }
            self.is_unsettled |= self.backfill.advance(&mut self.context);
            if !std::mem::take(&mut self.is_unsettled) || self.bootstrap.is_some() {
                break;
            }
            // This node's vote on its own seat may be the last that a fact needed.
            self.settle_own_seat();
            if self.life.save(store) {
                self.stamper.forget_opening();
            }
            self.stamper.save(store);
        }
        self.ascent.save(store);
        self.context.level = self.level();
        if self.level() > Level::FIRST {
            self.context.bans.save(self.context.now, store);
        }
        self.votes.save(&self.context, store);
        if self.context.book.must_save() || self.keeper.must_save() || store.is_dirty() {
            self.save_roster(store);
        }
    }

    /// A node whose seat is old finds it among the facts near its ticket's position.
    fn keep_neighbourhood(&mut self) {
        let own = self.context.seat().map(|seat| seat.position).or(self.life.drawn());
        if let Some(near) = own.map(|position| neighbourhood(self.roster(), position)) {
            self.context.book.keep(near);
        }
    }

    /// Returns whether anything had been adopted.
    fn follow_adopted(&mut self) -> bool {
        let context = &mut self.context;
        for (fact, certificate, among) in self.votes.take_certified() {
            self.spread.certified(context, fact, certificate, among);
        }
        let adopted = context.book.take_adopted();
        if adopted.is_empty() {
            return false;
        }
        let near = context.seat().map(|own| neighbourhood(context.book.roster(), own.position));
        for (before, fact) in &adopted {
            if near.is_some_and(|near| near.contains(fact.position())) {
                self.quick_eviction.outdate();
                before.inspect(|it| self.hosting.note_change(context.now, &it.seat, &fact.seat));
                before.inspect(|it| self.relocation.note_change(context, &it.seat, &fact.seat));
            }
            tracing::debug!(seat = ?fact.seat, "adopted a fact");
            self.spread.batches.add(context.now, fact.position());
            self.petitions.adopted(context, *before, fact);
            if fact.is_departure() {
                self.stagger.note_departure(context, &fact.seat);
            }
            // News goes only to those whom its sender already knows as members.
            if fact.seat.key == context.key {
                self.catch_up.get_or_insert(context.now + CATCH_UP_AFTER);
                let stage = before.map(|it| it.seat.stage);
                if let Some(ended) = stage.filter(|it| it.is_live() && *it != fact.seat.stage) {
                    context.causes.count(&["left", self.life.cause_of_end(ended, fact)]);
                }
            }
        }
        self.votes.roster_changed(context);
        self.spread.roster_changed(context);
        self.is_unsettled = true;
        true
    }

    fn settle_own_seat(&mut self) {
        let context = &mut self.context;
        let life = self.life.record.id;
        self.life.review(context);
        if self.life.record.id != life {
            self.stamper.forget_opening();
        }
        self.stamper.follow_circle(context);
        self.locator.follow_seat(context, &self.life);
        if self.ascent.start(context) {
            self.catches_up_until = Some(context.now + CATCH_UP_AFTER * 2);
        }
        if self.locator.may_plead() {
            self.life.plead(context, &mut self.votes, self.stamper.is_confirmed());
        } else {
            self.life.withdraw();
        }
        // Copying fills its link, and would hold up the polls that are about to change its cells.
        // A switch of level would restart it.
        let is_catching_up = self.standing == Standing::Starting
            && self.catches_up_until.is_some()
            && (context.pending.len() > 0
                || self.inquiries.next_deadline().is_some()
                || self.ascent.may_be_behind());
        let is_placed = self.stamper.is_confirmed()
            && !is_catching_up
            && !self.backfill.is_awaited()
            && !self.life.is_revoked(context)
            && self.locator.may_serve();
        let standing = match context.seat() {
            Some(seat) if is_placed => self.life.standing(seat.position),
            _ => Standing::Starting,
        };
        let has_changed = std::mem::replace(&mut self.standing, standing) != standing;
        if has_changed && self.is_absent() {
            absences::tell(&mut self.context);
        }
    }
}
