//! Judges a certificate, and shows one to whoever doubts a fact.
//!
//! One honest vouch makes a fact true, so `f+1` signers from one known group prove it. A jury
//! collects `2f+1` all the same. The spare ones let the certificate convince a node whose roster
//! took other changes first, and that never had the jury that signed.

use std::collections::BTreeSet;

use thistle_crypto::verify_batch;
use thistle_overlay::{Peer, Prefix, Quorum, Seat};

use crate::adopting::pending::Entry;
use crate::adopting::surroundings::Surroundings;
use crate::context::Context;
use crate::message::Message;
use crate::roster::fact::{Certificate, Fact, Vouch};
use crate::spreading::gossip::FEW_FACTS;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// A majority of the jury had the members `among` around the seat.
    Valid {
        among: Surroundings,
    },
    Forged,
    /// It is incomplete, from a jury that this node does not know, or too old.
    Unproven,
}

/// A jury's majority, and some of those who have shown it since.
fn most_signatures(quorum: Quorum) -> usize {
    quorum.size() + 1
}

pub fn has_fair_size(context: &Context, certificate: &Certificate) -> bool {
    (1..=most_signatures(context.quorum())).contains(&certificate.len())
}

/// Whether `certificate` proves `fact` to this node.
pub fn judge(context: &Context, fact: &Fact, certificate: &Certificate) -> Verdict {
    let book = &context.book;
    if !has_fair_size(context, certificate) || book.may_revive(fact) {
        return Verdict::Unproven;
    }
    let vouch = |seat: &Seat| Some(certificate.iter().find(|it| it.0 == seat.position)?.1);
    let claim = |seat: &Seat| Some(vouch(seat)?.claim(seat.key, context.network, fact));
    let items = |signers: &[Seat]| Vec::from_iter(signers.iter().filter_map(claim));
    let has_signed = |seat: &Seat| vouch(seat).is_some();
    let jury = book.deciders(fact, has_signed);
    if let Some(jury) = jury.as_ref().filter(|jury| context.commons.verify(items(jury))) {
        let named = jury.iter().filter_map(vouch).map(|vouch| vouch.surroundings);
        let among = Surroundings::agreed(named, jury.len());
        return Verdict::Valid { among };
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
        Some(_) => Verdict::Valid { among: Surroundings::UNKNOWN },
        None if checks.contains(&false) => Verdict::Forged,
        None => Verdict::Unproven,
    }
}

/// Adopts the pending facts that have come to fit, since those before them have arrived.
pub fn adopt_fitting(context: &mut Context) {
    let may_fit = |entry: &&Entry| {
        let own = context.surroundings(&entry.fact);
        let naming = entry.certificate.iter().filter(|(_, vouch)| vouch.surroundings == own);
        entry.among == own || naming.count() >= context.quorum().witnesses()
    };
    let is_named = |it: &&Entry| it.among != Surroundings::UNKNOWN || !it.certificate.is_empty();
    let found = context.pending.under(Prefix::ROOT).filter(is_named).filter(may_fit);
    let found = found.map(|it| (it.fact, it.certificate.clone(), it.among, it.origin));
    for (fact, certificate, mut among, origin) in Vec::from_iter(found) {
        // Its jury may have been unknown when the certificate came.
        if among == Surroundings::UNKNOWN
            && let Verdict::Valid { among: proven } = judge(context, &fact, &certificate)
        {
            among = proven;
        }
        if among == context.surroundings(&fact) && !context.book.may_revive(&fact) {
            context.learn(fact, &certificate, among, origin);
        }
    }
}

/// Whether a certificate that proves nothing here may have convinced an honest neighbour, whose roster
/// took changes in another order. It then bears the signatures of `f+1` who have each been jurors, and
/// that of its holder. Liars can make one too, so it must lead to nothing that needs proof.
pub fn may_have_convinced(context: &Context, fact: &Fact, certificate: &Certificate) -> bool {
    let (book, quorum) = (&context.book, context.quorum());
    if !(quorum.witnesses() + 1..=most_signatures(quorum)).contains(&certificate.len())
        || matches!(judge(context, fact, certificate), Verdict::Valid { .. })
    {
        return false;
    }
    let near = certificate.iter().filter(|(signer, _)| book.is_near(*signer));
    let mut signers = BTreeSet::new();
    for (signer, vouch) in near {
        let key = book.roster().at(*signer).map(|seat| seat.key);
        let claim = key.map(|key| vouch.claim(key, context.network, fact));
        let genuine = claim.filter(|(key, digest, signature)| key.verify(digest, signature));
        signers.extend(genuine.map(|(key, ..)| key));
    }
    let jurors = signers.iter().filter(|key| book.is_juror(key, fact.position()));
    jurors.count() >= quorum.witnesses() && signers.len() > quorum.witnesses()
}

/// Asks for the certificate of a near fact that was adopted on its holders' word. They may lose their
/// disks or fall silent, and this node could then convince nobody.
pub fn seek(context: &mut Context, fact: Fact) {
    if context.book.history().awaits_certificate(&fact) {
        context.send_seats(&context.book.neighbours(fact.position()), &Message::Prove(vec![fact]));
    }
}

/// Keeps a certificate that [`seek`] has asked for.
pub fn file(context: &mut Context, fact: &Fact, certificate: &Certificate) {
    if context.book.history().awaits_certificate(fact)
        && matches!(judge(context, fact, certificate), Verdict::Valid { .. })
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
    let kept = context.book.history().certificates().filter(|(fact, _)| doubted.contains(fact));
    let pending = doubted.iter().filter_map(|it| Some((it, context.pending.certificate(it)?)));
    let kept = kept.chain(pending);
    let news = |(&fact, certificate): (&Fact, &Certificate)| {
        let mut certificate = certificate.clone();
        let has_room = certificate.len() < most_signatures(context.quorum());
        let is_missing = |own: &_| has_room && certificate.iter().all(|(signer, _)| signer != own);
        if let Some(own) = own.filter(is_missing) {
            // Its own surroundings may be those of another time.
            let signature = context.secret.sign(&fact.digest(context.network));
            certificate.push((own, Vouch { surroundings: Surroundings::UNKNOWN, signature }));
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
