//! The other members' votes: counting them, and answering their reminders.

use thistle_overlay::Peer;
use thistle_protocol::replication::SpendVersion;
use thistle_protocol::{Message, Vote};

use super::Spends;
use crate::Result;
use crate::shared::Shared;

impl Spends {
    /// Takes another member's vote.
    pub fn hear_vote(&mut self, shared: &mut Shared, from: Peer, vote: Vote) -> Result {
        let Vote { address, tx, group, is_reminder } = vote;
        let sealed = shared.sealed_group(&address);
        // The sender may be in a group that this node is about to learn of.
        let is_member = sealed.as_ref().is_some_and(|group| group.contains(&from.key));
        if !is_member && shared.roster().get(&from.key).is_none() {
            return Ok(());
        }
        let version = shared.records.spend_version(&address)?;
        let is_saved = version.is_some_and(|version| version.is_saved);
        if is_member && version.is_some_and(|version| version.is_burnt || version.tx != tx) {
            self.herald.tell([from]);
        }
        let mut has_majority = false;
        if !is_saved {
            let quorum = shared.network.quorum();
            let votes = self.votes.entry(address, || Vec::with_capacity(quorum.size()));
            votes.retain(|(voter, ..)| *voter != from.key);
            if is_member || votes.len() < 2 * quorum.size() {
                votes.push((from.key, tx, group));
            }
            has_majority = votes.len() >= quorum.majority();
            if is_member {
                self.parents.promote(address);
            }
        }
        if is_reminder && let Some(group) = sealed.filter(|_| is_member) {
            let has_voted = |version: &SpendVersion| {
                let flight = self.flights.get(&address);
                !version.is_burnt
                    && (is_saved || flight.is_some_and(|one| one.has_voted(group.id())))
            };
            match version.filter(has_voted) {
                Some(SpendVersion { tx, .. }) => {
                    let vote = Vote { address, tx, group: group.id(), is_reminder: false };
                    shared.outbox.send(from, Message::Vote(vote));
                }
                None => self.revive(shared, address)?,
            }
        }
        if has_majority { self.nudge(shared, address) } else { Ok(()) }
    }
}
