//! Opens the draw of each saved ticket, with no help from its joiner.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_money::{Address, TxId};
use thistle_overlay::{GroupId, Peer};
use thistle_protocol::replication::Key;
use thistle_protocol::{Message, Request, Time, position_of};
use thistle_ticket::{DrawReply, DrawRequest, Opening};

use super::ticket_in;
use crate::Result;
use crate::shared::Shared;

/// Long enough for the other holders to have marked the ticket saved too.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);
/// A joiner can buy a draw that never opens. After this long, it costs only a rare round.
const EAGER_FOR: Duration = Duration::from_secs(900);
const RARE_PAUSE: Duration = Duration::from_secs(300);
/// How long a holder goes on once it has handed the ticket over. A leaver stays for as long.
const HOLDERS_PATIENCE: Duration = Duration::from_secs(120);
/// Beyond this many, only saved tickets are followed. Each of those has cost the price, whereas a
/// lying neighbour can plant the others for nothing.
const MAX_FOLLOWED: usize = 64;

struct Errand {
    opening: Opening,
    tx: TxId,
    request_id: u64,
    /// Those that have shown the admission.
    keepers: BTreeSet<PublicKey>,
    /// When this node last had the ticket's record.
    held_at: Time,
    eager_until: Time,
    due: Time,
    pause: Duration,
}

#[derive(Default)]
pub(crate) struct Openings {
    errands: BTreeMap<Address, Errand>,
}

impl Openings {
    /// Whether no draw needs this node's shares.
    pub fn is_idle(&self) -> bool {
        self.errands.is_empty()
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.errands.values().map(|errand| errand.due).min()
    }

    pub fn advance(&mut self, shared: &mut Shared) -> Result {
        for address in shared.records.take_new_tickets() {
            if !self.follow(shared, address)? {
                self.finish(shared, &address);
            }
        }
        let mut finished = Vec::new();
        for (address, errand) in &mut self.errands {
            if errand.due <= shared.now && !errand.run(shared, address)? {
                finished.push(*address);
            }
        }
        finished.iter().for_each(|address| self.finish(shared, address));
        Ok(())
    }

    /// Starts on the ticket at `address`, or hurries. Returns whether it is followed.
    fn follow(&mut self, shared: &mut Shared, address: Address) -> Result<bool> {
        let Some(record) = shared.records.spend(&address)? else { return Ok(false) };
        let (due, eager_until) = (shared.now + FIRST_PAUSE, shared.now + EAGER_FOR);
        if let Some(errand) = self.errands.get_mut(&address).filter(|it| it.tx == record.tx) {
            (errand.eager_until, errand.due, errand.pause) = (eager_until, due, FIRST_PAUSE);
            return Ok(true);
        }
        let compact = record.held.compact();
        let ticket = compact.transaction().and_then(|it| ticket_in(&shared.network, it));
        let Some(ticket) = ticket else { return Ok(false) };
        let is_holder = ticket.draw.holders().contains(&shared.key);
        if !record.is_saved() && (!is_holder || self.errands.len() >= MAX_FOLLOWED) {
            return Ok(false);
        }
        let errand = Errand {
            opening: Opening::new(ticket),
            tx: record.tx,
            request_id: shared.request_id(),
            keepers: BTreeSet::new(),
            held_at: shared.now,
            eager_until,
            due,
            pause: FIRST_PAUSE,
        };
        self.errands.insert(address, errand);
        Ok(true)
    }

    fn finish(&mut self, shared: &mut Shared, address: &Address) {
        self.errands.remove(address);
        shared.records.strike_ticket(address);
    }

    pub fn hear(&mut self, shared: &mut Shared, from: Peer, id: u64, reply: DrawReply) -> Result {
        let errand = self.errands.iter_mut().find(|(_, errand)| errand.request_id == id);
        let Some((address, errand)) = errand else { return Ok(()) };
        if errand.keepers.contains(&from.key) {
            return Ok(());
        }
        let (network, is_keeper) = (&shared.network, matches!(reply, DrawReply::Opened(_)));
        let (genesis, price) = (network.genesis(), network.rules().ticket_price);
        let Some(admission) =
            errand.opening.hear(&from.key, reply, genesis, network.quorum(), price)
        else {
            return Ok(());
        };
        errand.keepers.extend(is_keeper.then_some(from.key));
        // A node that has been released from the cell keeps nothing there.
        if shared.records.is_saved(address)? {
            let key = Key::of_admission(*address, errand.tx);
            shared.records.add_admission(key, Box::new(admission))?;
        }
        Ok(())
    }
}

impl Errand {
    /// Asks whoever may help. Returns whether there is more to do.
    fn run(&mut self, shared: &mut Shared, address: &Address) -> Result<bool> {
        let longest = if shared.now < self.eager_until { LONGEST_PAUSE } else { RARE_PAUSE };
        self.pause = longest.min(self.pause * 2);
        self.due = shared.now + self.pause;
        let (ticket, group) = (self.opening.ticket(), shared.roster().group(position_of(address)));
        let mut askable = ticket.draw.holders();
        let is_holder = askable.contains(&shared.key);
        let is_opened = shared.records.admission(address, self.tx)?.is_some();
        // A holder's shares may be needed until the admission is safe with the group.
        let is_safe =
            group.count(|key| self.keepers.contains(key)) >= shared.network.quorum().majority();
        if if is_holder { is_safe } else { is_opened } {
            return Ok(false);
        }
        match shared.records.spend_version(address)? {
            None if !is_holder || shared.now - self.held_at >= HOLDERS_PATIENCE => {
                return Ok(false);
            }
            None => {}
            Some(version) if version.tx != self.tx => return Ok(false),
            Some(version) => {
                self.held_at = shared.now;
                if !version.is_saved {
                    return Ok(true);
                }
            }
        }
        askable.extend(group.members().iter().map(|seat| seat.key));
        for key in askable.difference(&self.keepers) {
            if let Some(peer) = shared.roster().get(key).map(|seat| seat.peer()) {
                let body = Request::Draw(Box::new(DrawRequest::Reveal(ticket.clone())));
                let request = Message::request(self.request_id, GroupId::NONE, body);
                shared.outbox.send_now(peer, request);
            }
        }
        Ok(true)
    }
}
