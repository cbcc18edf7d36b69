//! Asks about doubts again. That follows no log, since their speakers may have left for good.

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_protocol::Time;
use thistle_protocol::replication::Answer;

use super::Common;
use super::page_copy::{PageCopy, Task};
use crate::Result;
use crate::shared::Shared;

/// The least gap between batches while doubts are having their first retry.
const HASTY_GAP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Retries {
    /// By speaker.
    page_copies: BTreeMap<PublicKey, PageCopy>,
    /// When the next batch may follow this one, without waiting for a tick.
    next_at: Option<Time>,
}

impl Retries {
    /// Starts the next batch.
    pub fn start(&mut self, shared: &mut Shared, common: &mut Common) -> Result {
        for (peer, entries) in common.doubts.next_retries(shared, &common.held)? {
            let page_copy = || PageCopy::of(Task::Reconsider, shared.now, entries);
            self.page_copies.entry(peer).or_insert_with(page_copy);
        }
        self.next_at = common.doubts.take_haste().then_some(shared.now + HASTY_GAP);
        Ok(())
    }

    pub fn hear(
        &mut self,
        shared: &Shared,
        common: &Common,
        from: PublicKey,
        id: u64,
        answer: &Answer,
    ) {
        for (peer, page_copy) in
            self.page_copies.iter_mut().filter(|(_, page_copy)| page_copy.awaits(id))
        {
            match answer {
                Answer::Versions(versions) => page_copy.hear_versions(shared, from, versions),
                _ if *peer == from => {
                    drop(page_copy.hear(shared, common, id, None, answer.clone()))
                }
                _ => {}
            }
        }
    }

    pub fn advance(&mut self, shared: &mut Shared, common: &mut Common) -> Result {
        for (peer, mut page_copy) in std::mem::take(&mut self.page_copies) {
            match page_copy.advance(shared, common, peer, None, &mut false)? {
                None => drop(self.page_copies.insert(peer, page_copy)),
                Some(_) => {
                    page_copy.abandon(common);
                    common.has_grown = true;
                }
            }
        }
        if self.page_copies.is_empty() && self.next_at.is_some_and(|at| at <= shared.now) {
            self.start(shared, common)?;
        }
        Ok(())
    }

    pub fn due(&self) -> Option<Time> {
        self.page_copies.values().map(PageCopy::due).min().or(self.next_at)
    }
}
