//! The ticket that a draw's spend stands for.

use thistle_money::{Body, Compact, Effect, Spend, Transaction};
use thistle_protocol::{Held, Network, Record};
use thistle_ticket::Ticket;

pub(crate) fn ticket_in(network: &Network, transaction: &Transaction) -> Option<Ticket> {
    Ticket::of(transaction, network.id(), network.quorum(), network.rules().ticket_price)
}

pub(crate) fn is_draw(spend: &Spend) -> bool {
    spend.transaction().is_some_and(|transaction| matches!(transaction.effect, Effect::Draw(..)))
}

/// The ticket of a draw's spend, if it is sound and the parent that gets checked is its payment.
pub(crate) fn paid_ticket(network: &Network, spend: &Spend) -> Option<Ticket> {
    let ticket = ticket_in(network, spend.transaction()?)?;
    (ticket.draw_origin().ok()? == spend.origin).then_some(ticket)
}

/// A draw that was copied without its witness, made whole, so that its write can be finished.
pub(crate) fn with_witness(network: &Network, record: Record) -> Option<Record> {
    let Held::Bare(Compact::Lead { transaction, signature, shortcuts }) = record.held else {
        return None;
    };
    let origin = ticket_in(network, &transaction)?.draw_origin().ok()?;
    let (key, body) = (transaction.inputs[0].key, Body::Lead(transaction));
    let spend = Spend { network: network.id(), key, body, signature, origin, shortcuts };
    Some(Record { held: Held::Whole(Box::new(spend)), ..record })
}

/// Whether `spend` says that it is a draw, and is no sound one.
pub(crate) fn is_malformed(network: &Network, spend: &Spend) -> bool {
    is_draw(spend) && paid_ticket(network, spend).is_none()
}
