//! Lies in handover and replication. Each method returns whether it has dealt with the message.
//! The real node's own questions, and the answers to them, are left alone.

use thistle_overlay::{Cell, Position, Stage, View};
use thistle_protocol::handover::{self, Ask, Claim, Report};
use thistle_protocol::replication::{
    self, Answer, Chunk, Cursor, Entry, Item, Key, Kind, Query, Question, Recollection,
    SpendVersion,
};
use thistle_protocol::{Message, ShortId, position_of};

use crate::forgery::Offer;
use crate::{Scene, Tactic};

impl Scene<'_> {
    pub(crate) fn handover(&mut self, step: &handover::Message) -> bool {
        let answer = match (step, self.tactic) {
            (handover::Message::Ask(_) | handover::Message::Farewell(_), Tactic::Silent) => {
                return true;
            }
            (handover::Message::Ask(ask), Tactic::Misreport) => {
                handover::Message::Differs { id: ask.id, scope: ask.zone }
            }
            (handover::Message::Ask(ask), _) => {
                handover::Message::Report(Box::new(self.false_report(ask)))
            }
            (handover::Message::Farewell(_), _) => handover::Message::FarewellKept,
            _ => return false,
        };
        self.answer(Message::Handover(answer));
        true
    }

    /// Agrees with any view, for every incarnation that the seat ever had, and claims to be sealed
    /// there and to hold all that the asker hands over.
    fn false_report(&self, ask: &Ask) -> Report {
        let mut claim = Claim {
            cell: ask.zone.cell(),
            owed: Vec::new(),
            has_base: true,
            holds_askers: true,
            is_binding: true,
            // Believed, this would rule out every excuse.
            deepest: if self.tactic != Tactic::Deny && ask.id.is_multiple_of(2) {
                u8::MAX
            } else {
                0
            },
        };
        let mut views = Vec::new();
        if self.tactic == Tactic::Refuse {
            let first = ask.zone.first().0;
            let strangers = (0..self.roster.quorum().size() as u64)
                .map(|offset| (Position(first ^ offset), Stage::FOUNDER));
            views.push(View::new(ask.zone.widened(1), strangers));
            (claim.owed, claim.holds_askers) = (vec![0], false);
        }
        let entries = if self.tactic == Tactic::Stall { u64::MAX } else { 0 };
        let cursor = Cursor { entries, ..self.log_end() };
        Report { id: ask.id, since: Stage::FOUNDER, cursor, drops: 0, views, claims: vec![claim] }
    }

    fn log_end(&self) -> Cursor {
        Cursor { log: self.plot.seed, entries: self.offers.count }
    }

    pub(crate) fn replication(&mut self, step: &replication::Message) -> bool {
        let replication::Message::Query(id, query) = step else { return false };
        if self.tactic != Tactic::Silent {
            let body = self.false_answer(*id, query);
            self.answer(Message::Replication(replication::Message::Answer {
                id: *id,
                log: self.log_end().log,
                drops: 0,
                body,
            }));
        }
        true
    }

    fn false_answer(&self, id: u64, query: &Query) -> Answer {
        let end = self.log_end();
        match query {
            Query::Tail { after: Some(after), cells, .. }
            | Query::Brief { after, cells, .. }
            | Query::Rest { after, cells, .. }
                if after.log == end.log =>
            {
                let more = self.tactic == Tactic::Stall;
                let mut entries = self.false_entries(after.entries, cells);
                entries.extend(self.junk_entries(id));
                Answer::Tail { entries, chunks: Vec::new(), end, more }
            }
            Query::Tail { .. } | Query::Brief { .. } | Query::Rest { .. } => {
                Answer::Start(Cursor { entries: 0, ..end })
            }
            Query::Range { .. } => Answer::Range { entries: Vec::new(), through: None },
            &Query::Chunk { cell, after, wants_items } => {
                let chunk = Chunk { cell, after, through: None, digest: Chunk::digest_of(&[]) };
                Answer::Chunk { chunk, items: wants_items.then(Vec::new) }
            }
            Query::Fetch(keys) => {
                let junk = self.junk_on_offer();
                let item = |key: &Key| {
                    let tx = if let Kind::Marked(tx) = key.kind { Some(tx) } else { None };
                    let record = self.false_record(key.address, tx);
                    record.or_else(|| junk.get(&key.address).cloned()).map(Item::Spend)
                };
                Answer::Items(keys.iter().map(item).collect())
            }
            Query::Describe(spends) => {
                let records = spends.iter().map(|(at, tx)| self.false_record(*at, Some(*tx)));
                Answer::Versions(records.map(|it| it.as_ref().map(SpendVersion::of)).collect())
            }
            Query::Recall(spends) => {
                let recall = |&Question { spend: (at, tx), view, .. }: &Question| Recollection {
                    is_marked: self.false_record(at, Some(tx)).is_some_and(|it| it.is_marked()),
                    is_custodian: true,
                    unsaved_before: Some(view),
                    speakers: Vec::new(),
                    groups: Vec::new(),
                    shortlist: None,
                };
                let spends = spends.iter().map(recall).map(Some).collect();
                Answer::Recalled { since: Some(Stage::FOUNDER), spends }
            }
            Query::Keep(records) => Answer::Kept(records.iter().map(|it| it.address()).collect()),
        }
    }

    fn false_entries(&self, after: u64, cells: &[Cell]) -> Vec<Entry> {
        let offers = self.offers.after(after);
        let asked =
            offers.filter(|it| cells.iter().any(|cell| cell.contains(position_of(&it.address))));
        let entry = |&Offer { address, lock, .. }: &Offer| {
            let tx = ShortId::of(lock.tx);
            let version = Item::Spend(self.false_record(address, Some(tx))?).version();
            let kind = self.plot.pick(&tx, &[Kind::Spend, Kind::Spend, Kind::Marked(tx)]);
            Some(Entry { key: Key { address, kind }, version })
        };
        asked.filter_map(entry).collect()
    }
}
