//! Judges a certificate, and shows one to whoever doubts a fact.
//!
//! One honest vouch makes a fact true, so `f+1` signers from one known group prove it. A jury
//! collects `2f+1` all the same. The spare ones let the certificate convince a node whose roster
//! took other changes first, and that never had the jury that signed.

use std::collections::BTreeSet;

use thistle_crypto::verify_batch;
use thistle_overlay::{Peer, Quorum, Seat};

use crate::context::Context;
use crate::fact::{Certificate, Fact};
use crate::gossip::FEW_FACTS;
use crate::message::Message;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Valid,
    Forged,
    /// It is incomplete, from a jury that this node does not know, or too old.
    Unproven,
}

/// A jury's majority, and some of those who have shown it since.
fn most_signatures(quorum: Quorum) -> usize {
    quorum.size() + 1
}

/// Whether `certificate` proves `fact` to this node.
pub fn judge(context: &Context, fact: &Fact, certificate: &Certificate) -> Verdict {
    let book = &context.book;
    let has_fair_size = (1..=most_signatures(context.quorum())).contains(&certificate.len());
    if !has_fair_size || book.may_revive(fact) {
        return Verdict::Unproven;
    }
    let digest = fact.digest(context.network);
    let signature = |seat: &Seat| certificate.iter().find(|(signer, _)| *signer == seat.position);
    let items = |signers: &[Seat]| -> Vec<_> {
        signers.iter().filter_map(|seat| Some((seat.key, digest, signature(seat)?.1))).collect()
    };
    let has_signed = |seat: &Seat| signature(seat).is_some();
    let jury = book.deciders(fact, has_signed);
    if jury.as_ref().is_some_and(|jury| context.commons.verify(items(jury))) {
        return Verdict::Valid;
    }
    // Too few may have vouched to carry the jury, so only a node that will keep the certificate
    // may settle for witnesses.
    if !book.is_near(fact.position()) || book.witnesses(fact.position(), has_signed).is_none() {
        return if jury.is_some() { Verdict::Forged } else { Verdict::Unproven };
    }
    // An honest holder has checked only the signatures that it needed itself.
    let signers: Vec<Seat> =
        certificate.iter().filter_map(|(signer, _)| book.roster().at(*signer)).copied().collect();
    let checks = verify_batch(&items(&signers));
    let is_genuine =
        |seat: &Seat| signers.iter().zip(&checks).any(|(it, ok)| *ok && it.key == seat.key);
    match book.witnesses(fact.position(), is_genuine) {
        Some(_) => Verdict::Valid,
        None if checks.contains(&false) => Verdict::Forged,
        None => Verdict::Unproven,
    }
}

/// Whether a certificate that proves nothing here may have convinced an honest neighbour, whose roster
/// took changes in another order. It then bears the signatures of `f+1` who have each been jurors, and
/// that of its holder. Liars can make one too, so it must lead to nothing that needs proof.
pub fn may_have_convinced(context: &Context, fact: &Fact, certificate: &Certificate) -> bool {
    let (book, quorum) = (&context.book, context.quorum());
    if !(quorum.witnesses() + 1..=most_signatures(quorum)).contains(&certificate.len())
        || judge(context, fact, certificate) == Verdict::Valid
    {
        return false;
    }
    let digest = fact.digest(context.network);
    let near = certificate.iter().filter(|(signer, _)| book.is_near(*signer));
    let mut signers = BTreeSet::new();
    for (signer, signature) in near {
        let key = book.roster().at(*signer).map(|seat| seat.key);
        signers.extend(key.filter(|key| key.verify(&digest, signature)));
    }
    let jurors = signers.iter().filter(|key| book.is_juror(key, fact.position()));
    jurors.count() >= quorum.witnesses() && signers.len() > quorum.witnesses()
}

/// Asks for the certificate of a near fact that was adopted on its holders' word. They may lose their
/// disks or fall silent, and this node could then convince nobody.
pub fn seek(context: &mut Context, fact: Fact) {
    if context.book.chronicle().awaits_certificate(&fact) {
        context.send_seats(&context.book.neighbours(fact.position()), &Message::Prove(vec![fact]));
    }
}

/// Keeps a certificate that [`seek`] has asked for.
pub fn file(context: &mut Context, fact: &Fact, certificate: &Certificate) {
    if context.book.chronicle().awaits_certificate(fact)
        && judge(context, fact, certificate) == Verdict::Valid
    {
        context.book.add_certificate(fact, certificate.clone());
    }
}

/// Answers [`Message::Prove`]. Older facts go first, since they may explain the later ones' juries.
pub fn show(context: &mut Context, to: Peer, doubted: &[Fact]) {
    let doubted = &doubted[..doubted.len().min(FEW_FACTS)];
    let own = context.seat().map(|seat| seat.position);
    // A seat needs no certificate for its own fact: it can ask today's jury for another.
    if let Some(fact) = context.book.get(&context.key).filter(|fact| doubted.contains(fact)) {
        let jury = context.book.jury(fact.position());
        context.send_seats(&jury, &Message::Petition { fact, admission: None });
    }
    let kept = context.book.chronicle().certificates().filter(|(fact, _)| doubted.contains(fact));
    let news = |(&fact, certificate): (&Fact, &Certificate)| {
        let mut certificate = certificate.clone();
        let has_room = certificate.len() < most_signatures(context.quorum());
        let is_missing = |own: &_| has_room && certificate.iter().all(|(signer, _)| signer != own);
        if let Some(own) = own.filter(is_missing) {
            certificate.push((own, context.secret.sign(&fact.digest(context.network))));
        }
        Message::News { fact, certificate, relay: None }
    };
    for (fact, message) in kept.map(|kept| (*kept.0, news(kept))).collect::<Vec<_>>() {
        context.send(to, &message);
        // If it convinces nobody, a seat that is still there can take an incarnation that supersedes it.
        if fact.is_departure() && !fact.is_retired() && fact.seat.key != to.key {
            context.send(fact.seat.peer(), &message);
        }
    }
}
