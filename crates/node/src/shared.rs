//! What all parts of a node work on.

use std::sync::Arc;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use thistle_crypto::{Hash, PublicKey, SecretKey};
use thistle_handover::Handover;
use thistle_membership::Membership;
use thistle_money::{Address, Deposit};
use thistle_overlay::{Cell, Group, GroupId, Mandate, Peer, Roster};
use thistle_protocol::replication::Word;
use thistle_protocol::replication::{self, Query};
use thistle_protocol::{Message, Network, Refusal, Reply, Request, Sender, Time, position_of};

use crate::escrows::Escrows;
use crate::outbox::{Asker, Outbox};
use crate::pacer::Pacer;
use crate::pipelines::Pipelines;
use crate::records::Records;
use crate::reply_shares::ReplyShares;
use crate::signatures::Signatures;
use crate::strain::Strain;
use crate::{Config, Counters, Result};

pub(crate) struct Shared {
    pub now: Time,
    pub network: Network,
    pub secret: SecretKey,
    pub key: PublicKey,
    pub payout: Option<Deposit>,
    pub config: Config,
    pub records: Records,
    pub membership: Membership,
    /// Present while the node has a seat and can trust its disk.
    pub handover: Option<Handover>,
    pub outbox: Outbox,
    pub signatures: Signatures,
    pub reply_shares: ReplyShares,
    /// Its store is of an earlier process.
    pub has_run_before: bool,
    /// The time since 1970, as of some moment.
    pub date: Option<(Time, std::time::Duration)>,
    pub escrows: Escrows,
    /// For repair.
    pub pacer: Pacer,
    /// Where a long copy is under way, so that no seal is to be expected soon.
    pub cells_in_chunk_copy: Vec<Cell>,
    pub strain: Strain,
    pub pipelines: Pipelines,
    pub rng: ChaCha8Rng,
    pub counters: Counters,
    /// When this turn began.
    pub writes_in_flight: usize,
}

impl Shared {
    /// Puts a question about records to a member.
    pub fn query(&mut self, to: &PublicKey, id: u64, query: Query) {
        if let Some(peer) = self.roster().get(to).map(|seat| seat.peer()) {
            self.pipelines.asked(self.now, *to, id);
            self.outbox.send(
                peer,
                thistle_protocol::Message::Replication(replication::Message::Query(id, query)),
            );
        }
    }

    pub fn roster(&self) -> &Roster {
        self.membership.roster()
    }

    pub fn is_due(&self, deadline: Option<Time>) -> bool {
        deadline.is_some_and(|due| due <= self.now)
    }

    /// Changes when a part sends or stores anything.
    pub fn output(&self) -> (usize, bool, Counters) {
        (self.outbox.queued(), self.records.store().is_dirty(), self.counters)
    }

    /// Whether the roster has this key at this address. It is asked about every datagram, so a seat
    /// that has long been idle counts as a stranger until it returns.
    pub fn is_node(&self, peer: &Peer) -> bool {
        self.roster().get_resident(&peer.key).is_some_and(|seat| seat.address == peer.address)
    }

    /// Whether that node has handed all over, and said farewell.
    pub fn has_exited(&self, key: &PublicKey) -> bool {
        self.handover.as_ref().is_some_and(|handover| handover.has_farewell(self.roster(), key))
    }

    pub fn request_id(&mut self) -> u64 {
        self.rng.random()
    }

    /// The name in which this node may mark and answer at `address` now.
    pub fn mandate(&self, address: &Address) -> Option<Mandate> {
        self.handover.as_ref()?.mandate(position_of(address))
    }

    /// The same, or no name.
    pub fn name_at(&self, address: &Address) -> GroupId {
        self.mandate(address).map_or(GroupId::NONE, |mandate| mandate.name())
    }

    /// The group at `address`, if this node is sealed there.
    pub fn sealed_group(&self, address: &Address) -> Option<Arc<Group>> {
        self.handover.as_ref()?.sealed_group(position_of(address)).cloned()
    }

    /// The digest of the view at `address`, if this node is sealed there.
    pub fn sealed_view(&self, address: &Address) -> Option<Hash> {
        self.handover.as_ref()?.sealed_view(position_of(address)).map(|view| view.digest())
    }

    /// The digest of the last view at `address` in which this node was sealed, unless it has been released.
    pub fn last_sealed_view(&self, address: &Address) -> Option<Hash> {
        self.handover.as_ref()?.last_sealed_view(position_of(address)).map(|view| view.digest())
    }

    /// Keeps a word for the mark of a spend at `address`, unless this node has that mark.
    pub fn add_word(&mut self, address: Address, word: Word) -> Result {
        let sealed_in = self.last_sealed_view(&address);
        self.records.add_word(address, word, sealed_in)
    }

    /// Whether it lacks a mark at `address` that an earlier group may have saved, and so must not deny it.
    /// While it bridges, it goes by its base.
    pub fn abstains(&mut self, address: &Address) -> Result<bool> {
        let view = self.mandate(address).and_then(|_| self.last_sealed_view(address));
        self.records.question_cases(address, view, None)
    }

    pub fn is_member(&self, address: &Address) -> bool {
        self.handover.as_ref().is_some_and(|handover| handover.is_member(position_of(address)))
    }

    /// The groups at `address` that may be taken to hold at most `f` liars.
    pub fn known_groups(&self, address: &Address) -> Vec<Group> {
        let known =
            |handover: &Handover| handover.known_groups(self.roster(), position_of(address));
        self.handover.as_ref().map(known).unwrap_or_default()
    }

    /// Replies once this turn's writes are durable.
    pub fn reply(&mut self, asker: &Asker, group: GroupId, body: Reply) {
        self.outbox.send(asker.peer, asker.reply(group, body));
    }

    /// Replies to a read, without waiting for the sync if nothing at `address` needs it.
    pub fn answer(&mut self, asker: &Asker, address: &Address, group: GroupId, body: Reply) {
        if self.records.is_unsynced(address) {
            self.outbox.send(asker.peer, asker.reply(group, body));
        } else {
            self.outbox.send_now(asker.peer, asker.reply(group, body));
        }
    }

    /// `reply`, or `Busy` if the asker is a client whose subnet has had its share of bytes.
    pub fn within_share(&mut self, asker: &Asker, reply: Reply) -> Reply {
        if self.is_node(&asker.peer) {
            return reply;
        }
        self.reply_shares.charge(self.now, Sender::of(&asker.peer), reply)
    }

    /// Whether `bytes` that it has not just asked for may go to `peer`. A client's are charged to its share.
    pub fn may_push(&mut self, peer: &Peer, bytes: usize) -> bool {
        self.is_node(peer) || self.reply_shares.draw(self.now, Sender::of(peer), bytes)
    }

    /// The same for a note of a busy inbox.
    pub fn may_push_busily(&mut self, peer: &Peer, bytes: usize) -> bool {
        self.is_node(peer) || self.reply_shares.draw_note(self.now, Sender::of(peer), bytes)
    }

    pub fn refuse(&mut self, asker: &Asker, group: GroupId, refusal: Refusal) {
        self.counters.refused += 1;
        self.outbox.send_now(asker.peer, asker.reply(group, Reply::Refused(refusal)));
    }

    /// Sends `request` to the present group of its address, as a client with no route would.
    pub fn pass_on(&mut self, id: u64, request: &Request) {
        for seat in self.roster().group(position_of(&request.address())).members() {
            self.outbox.send_now(seat.peer(), Message::request(id, GroupId::NONE, request.clone()));
        }
    }

    pub fn send_zone(&mut self, asker: &Asker, address: &Address) {
        let zone = Reply::Zone(Box::new(self.roster().zone(position_of(address))));
        if let zone @ Reply::Zone(_) = self.within_share(asker, zone) {
            self.outbox.send_now(asker.peer, asker.reply(GroupId::NONE, zone));
        }
    }

    /// Sends the zone to an asker that believes in another group than `group`.
    pub fn correct(&mut self, asker: &mut Asker, address: &Address, group: GroupId) {
        if asker.group != group && asker.group != GroupId::NONE {
            asker.group = group;
            self.send_zone(asker, address);
        }
    }

    /// Tells an asker that this node does not answer at `address`, and who does.
    pub fn turn_away(&mut self, asker: &mut Asker, address: &Address) {
        self.redirect(asker, address);
        self.refuse(asker, GroupId::NONE, Refusal::NotSealed);
    }

    /// The same for a spend that it takes all the same. Its sender hears nothing until that is on disk.
    pub fn turn_away_once_stored(&mut self, asker: &mut Asker, address: &Address) {
        self.redirect(asker, address);
        self.counters.refused += 1;
        self.reply(asker, GroupId::NONE, Reply::Refused(Refusal::NotSealed));
    }

    /// The same for a spend of money that it drops, and that its sender must not take for heard.
    pub fn turn_away_unheard(&mut self, asker: &mut Asker, address: &Address) {
        self.redirect(asker, address);
        self.refuse(asker, GroupId::NONE, Refusal::Busy);
    }

    fn redirect(&mut self, asker: &mut Asker, address: &Address) {
        if self.handover.is_some() {
            self.correct(asker, address, self.roster().group(position_of(address)).id());
        }
    }
}
