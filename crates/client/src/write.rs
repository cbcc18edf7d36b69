//! Writing a spend: saved at a certificate, and committed at a majority of confirmations.

use std::rc::Rc;

use thistle_crypto::Hash;
use thistle_money::{BurnProof, Spend, TxId};
use thistle_overlay::Group;
use thistle_protocol::limits::MAX_MESSAGE_BYTES;
use thistle_protocol::{Acknowledgement, Certificate, Refusal, Reply, Request, Statement, Time};

use crate::exchange::{Answer, Exchange};
use crate::lane::Lane;
use crate::tally::{Refusals, Tally};
use crate::{Client, Error, Operation, Report};

/// Room for a request's envelope.
const ENVELOPE_BYTES: usize = 64;

/// A spend that is committed: every later parent check finds it saved, or burnt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Written {
    /// Verified acknowledgements from a majority of one group.
    pub certificate: Certificate,
    /// When the certificate was complete.
    pub saved_at: Time,
    /// When a majority had also confirmed.
    pub committed_at: Time,
}

impl Client {
    /// Writes `spend`, and returns when it is committed. Writing the same spend again is harmless.
    pub async fn write(&self, spend: &Spend) -> Result<Written, Error> {
        self.write_with(spend, false, |_| {}).await
    }

    /// [`Self::write`], which calls `on_saved` as soon as the certificate is held. With
    /// `wait_for_parents`, members wait briefly for parents that are still being written.
    pub async fn write_with(
        &self,
        spend: &Spend,
        wait_for_parents: bool,
        on_saved: impl FnOnce(&Certificate),
    ) -> Result<Written, Error> {
        let mut write = Write {
            client: self,
            spend,
            tx: spend.signed().map_or(TxId(Hash::default()), |signed| signed.tx),
            start: self.now(),
            acknowledgements: Tally::new(),
            confirmations: Tally::new(),
            saved: None,
            is_reported: false,
        };
        let request = Request::Write { spend: Box::new(spend.clone()), wait_for_parents };
        let fits = |bytes| bytes + ENVELOPE_BYTES <= MAX_MESSAGE_BYTES;
        let result = if borsh::object_length(&request).is_ok_and(fits) {
            write.run(request, on_saved).await
        } else {
            Err(Error::Refused(Refusal::Oversized))
        };
        write.report(&result);
        if let (Err(Error::Unknown), Some(saved)) = (&result, write.saved.take()) {
            self.commit_later(saved.certificate);
        }
        result
    }
}

struct Saved {
    at: Time,
    group: Rc<Group>,
    certificate: Certificate,
}

struct Write<'a> {
    client: &'a Client,
    spend: &'a Spend,
    tx: TxId,
    start: Time,
    acknowledgements: Tally<Acknowledgement>,
    confirmations: Tally<()>,
    /// The first certificate.
    saved: Option<Saved>,
    is_reported: bool,
}

impl Write<'_> {
    async fn run(
        &mut self,
        request: Request,
        on_saved: impl FnOnce(&Certificate),
    ) -> Result<Written, Error> {
        let client = self.client;
        let mut exchange = Exchange::start(client, request).await?;
        let mut refusals = Refusals::new();
        let mut on_saved = Some(on_saved);
        let mut commit: Option<Commit> = None;
        let mut burns = Tally::new();
        loop {
            let answer = exchange.next().await?;
            let refused = refusals.check(&exchange, answer.as_ref());
            if self.saved.is_none() {
                refused?;
            }
            let group = Rc::clone(exchange.group());
            if let Some(answer) = answer
                && let member = answer.from.key
                && let Some(proof) = self.hear(&mut exchange, answer)
                // A liar's proof that will not take hold is tried once, and its word then ignored.
                && !burns.has(&member, &group)
            {
                burns.insert(member, group.id(), ());
                if client.write_back(&proof).await.map_err(|_| Error::Unknown)? {
                    return Err(Error::Burnt(proof));
                }
            }
            if commit.as_ref().is_none_or(|commit| commit.group != group)
                && let Some(certificate) = self.certify(&mut exchange)
            {
                if let Some(on_saved) = on_saved.take() {
                    on_saved(&certificate);
                    let (group, certificate) = (Rc::clone(&group), certificate.clone());
                    self.saved = Some(Saved { at: client.now(), group, certificate });
                }
                let due = client.now() + client.links().timeout(Lane::Write);
                exchange.set_alarm(due);
                commit = Some(Commit { group: Rc::clone(&group), due, certificate });
            }
            if let Some(saved) = &self.saved
                && self.confirmations.count(&group) >= client.quorum().majority()
            {
                let certificate = saved.certificate.clone();
                return Ok(Written { certificate, saved_at: saved.at, committed_at: client.now() });
            }
            if let Some(commit) =
                commit.as_ref().filter(|commit| commit.due <= client.now() && commit.group == group)
            {
                self.send_commit(&mut exchange, commit);
            }
        }
    }

    /// Tallies an answer. Gives the proof if it truly shows the key burnt.
    fn hear(
        &mut self,
        exchange: &mut Exchange,
        Answer { from, group, reply }: Answer,
    ) -> Option<Box<BurnProof>> {
        let statement = Statement { address: self.spend.address(), tx: self.tx, group };
        let mut burn = None;
        match reply {
            Reply::Acknowledged(acknowledgement)
                if acknowledgement.statement == statement && acknowledgement.signer == from.key =>
            {
                self.acknowledgements.insert(from.key, group, *acknowledgement);
            }
            Reply::Confirmed(tx) if tx == self.tx => self.confirmations.insert(from.key, group, ()),
            Reply::Burnt(proof) => {
                burn = Some(proof).filter(|proof| {
                    proof.key == self.spend.key() && self.client.is_true_burn(proof)
                });
            }
            _ => {}
        }
        // A confirmation makes no certificate, so a lost acknowledgement must be asked for again.
        if !self.acknowledgements.has(&from.key, exchange.group()) {
            exchange.reject(&from.key);
        }
        burn
    }

    /// The believed group's certificate. Signatures are checked only once they could make one.
    fn certify(&mut self, exchange: &mut Exchange) -> Option<Certificate> {
        let (group, majority) = (Rc::clone(exchange.group()), self.client.quorum().majority());
        if self.acknowledgements.count(&group) < majority {
            return None;
        }
        let network = self.client.network().id();
        let items = self
            .acknowledgements
            .of(&group)
            .map(|each| (each.signer, each.digest(network), each.signature));
        let forged = self.client.shared.signatures.borrow_mut().forged(items);
        for (signer, ..) in forged {
            self.acknowledgements.remove(&signer);
            exchange.reject(&signer);
        }
        let acknowledgements: Vec<_> = self.acknowledgements.of(&group).cloned().collect();
        (acknowledgements.len() >= majority)
            .then(|| Certificate { statement: acknowledgements[0].statement, acknowledgements })
    }

    /// Members normally confirm on each other's votes. This is for when those were lost.
    fn send_commit(&self, exchange: &mut Exchange, commit: &Commit) {
        let request = Rc::new(Request::Commit(Box::new(commit.certificate.clone())));
        // A member that has not acknowledged is still being sent the spend, and gets this later.
        for seat in commit.group.members() {
            let is_late = self.acknowledgements.has(&seat.key, &commit.group)
                && !self.confirmations.has(&seat.key, &commit.group);
            if is_late && !exchange.is_redirected(&seat.key) {
                exchange.redirect(&seat.key, &request);
            }
        }
    }

    fn report(&mut self, result: &Result<Written, Error>) {
        self.is_reported = true;
        let saved = self.saved.as_ref().map(|saved| (saved.at, &saved.certificate));
        self.client.report(&Report {
            label: self.client.label,
            key: self.spend.key(),
            start: self.start,
            end: self.client.now(),
            group: self.saved.as_ref().map(|saved| &*saved.group),
            operation: Operation::Write { spend: self.spend, tx: self.tx, saved, result },
        });
    }
}

/// A certificate, and when to send it if its group has not confirmed by then.
struct Commit {
    group: Rc<Group>,
    due: Time,
    certificate: Certificate,
}

impl Drop for Write<'_> {
    fn drop(&mut self) {
        if !self.is_reported {
            self.report(&Err(Error::Unknown));
        }
    }
}
