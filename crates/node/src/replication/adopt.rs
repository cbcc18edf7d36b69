//! Checks what a neighbour sent. It may be lying, so only what proves itself is kept.
//!
//! A spend's parents are not checked here. Someone may have acknowledged it, so it must be known,
//! and knowing it is no mark.

use thistle_crypto::{Claim, verify_batch};
use thistle_money::Address;
use thistle_protocol::inbox::{Keeper, NoteId};
use thistle_protocol::limits::{MAX_NOTE_IDS, MAX_SLOT_VALUE_BYTES};
use thistle_protocol::replication::{Item, Key, Kind};
use thistle_protocol::{Held, Network, Record, ShortId};

use super::costs::fits;
use crate::Result;
use crate::shared::Shared;

/// Those of `items` that belong under their keys and are rightly signed.
pub(super) fn verified(shared: &Shared, items: Vec<(Key, Item)>) -> Vec<(Key, Item)> {
    let claims: Vec<_> =
        items.iter().map(|(key, item)| claims(&shared.network, key, item)).collect();
    let all: Vec<Claim> = claims.iter().flatten().flatten().copied().collect();
    let mut verdicts = verify_batch(&all).into_iter();
    let mut good = Vec::new();
    for (item, claims) in items.into_iter().zip(claims) {
        let Some(claims) = claims else { continue };
        if verdicts.by_ref().take(claims.len()).filter(|is_good| *is_good).count() == claims.len() {
            good.push(item);
        }
    }
    good
}

/// The signatures that `item` rests on, unless it is wrong already.
fn claims(network: &Network, key: &Key, item: &Item) -> Option<Vec<Claim>> {
    let id = network.id();
    let (address, kind, claims) = match item {
        Item::Spend(record) => {
            let aside = Kind::Marked(ShortId::of(record.tx));
            let kind = if key.kind == aside { aside } else { Kind::Spend };
            (record.address(), kind, spend_claims(network, record)?)
        }
        Item::Slot(slot) => {
            let promise = slot.promised.map(|promise| promise.batch_item(id, &slot.owner));
            let proposal = slot.accepted.as_ref();
            if proposal.is_some_and(|proposal| proposal.value.len() > MAX_SLOT_VALUE_BYTES) {
                return None;
            }
            let proposal = proposal.map(|proposal| proposal.batch_item(id, &slot.owner));
            (Address::of(&slot.owner), Kind::Slot, promise.into_iter().chain(proposal).collect())
        }
        Item::Note(note) => (key.address, Kind::Note(NoteId::of(note)), Vec::new()),
        Item::Clearance(clearance) if clearance.ids.len() > MAX_NOTE_IDS => return None,
        Item::Clearance(it) if Keeper::of(&it.inbox) != Keeper::at(&key.address) => return None,
        Item::Clearance(clearance) => {
            let claims = vec![clearance.batch_item(id)];
            (key.address, Kind::Clearance(clearance.id()), claims)
        }
        Item::Admission(admission) if !fits(admission) => return None,
        Item::Admission(admission) => {
            let price = network.rules().ticket_price;
            let admitted = admission.verify(network.genesis(), network.quorum(), price).ok()?;
            let Key { address, kind } = Key::of_admission(admitted.address, admitted.tx);
            (address, kind, Vec::new())
        }
        Item::Word(word) => (key.address, word.key(key.address).kind, Vec::new()),
    };
    (*key == Key { address, kind }).then_some(claims)
}

fn spend_claims(network: &Network, record: &Record) -> Option<Vec<Claim>> {
    let signed = match &record.held {
        Held::Whole(spend) => spend.check(network.genesis()).ok()?.signed,
        // It has nothing to prove but its mark.
        Held::Settle { .. } => return record.rival.is_none().then(Vec::new),
        held => held.as_compact()?.check(network.id()).ok()?,
    };
    let is_sound = fits(record)
        && signed.tx == record.tx
        && record.rival.is_none_or(|rival| rival.tx != record.tx);
    let all = [signed].into_iter().chain(record.rival);
    is_sound
        .then(|| all.map(|signed| signed.batch_item(network.id(), &record.held.key())).collect())
}

/// Stores a verified item. Spends go through [`crate::marks::doubts`] instead, for the sake of their marks.
pub(super) fn store(shared: &mut Shared, key: Key, item: Item) -> Result {
    let records = &mut shared.records;
    match (item, key.kind) {
        (Item::Slot(slot), _) => records.merge_slot(&key.address, slot),
        (Item::Note(note), Kind::Note(id)) if !records.has_seen_note(&key.address, id)? => {
            records.add_note(&key.address, id, note)
        }
        (Item::Clearance(clearance), _) if records.version(&key)?.is_none() => {
            records.clear(&key.address, clearance)
        }
        (Item::Admission(admission), _) => records.add_admission(key, admission),
        (Item::Word(word), _) => shared.add_word(key.address, word),
        _ => Ok(()),
    }
}
