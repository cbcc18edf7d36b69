//! Writing a spend. It is saved once a majority of one group has acknowledged it.

use std::rc::Rc;

use thistle_crypto::Hash;
use thistle_money::{BurnProof, Spend, TxId};
use thistle_overlay::Group;
use thistle_protocol::limits::MAX_MESSAGE_BYTES;
use thistle_protocol::{Acknowledgement, Certificate, Refusal, Reply, Request, Statement, Time};

use crate::exchange::{Answer, Exchange};
use crate::tally::{Refusals, Tally};
use crate::{Client, Error, Operation, Report};

/// Room for a request's envelope.
const ENVELOPE_BYTES: usize = 64;

/// A spend that is saved: no other spend of its key ever is, and its children can be.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Written {
    /// Verified acknowledgements from a majority of one group.
    pub certificate: Certificate,
}

impl Client {
    /// Writes `spend`, whose parents are saved. Writing the same spend again is harmless.
    pub async fn write(&self, spend: &Spend) -> Result<Written, Error> {
        self.write_with(spend, false).await
    }

    /// Writes `spend`. With `wait_for_parents`, members wait briefly for parents that are still
    /// being written.
    pub async fn write_with(
        &self,
        spend: &Spend,
        wait_for_parents: bool,
    ) -> Result<Written, Error> {
        let signed = spend.signed().ok();
        let mut write = Write {
            client: self,
            spend,
            tx: signed.map_or(TxId(Hash::default()), |signed| signed.tx),
            start: self.now(),
            acknowledgements: Tally::new(),
            group: None,
            is_reported: false,
        };
        let fits = |bytes| bytes + ENVELOPE_BYTES <= MAX_MESSAGE_BYTES;
        let result = if borsh::object_length(spend).is_ok_and(fits) {
            write.run(Request::Write { spend: Box::new(spend.clone()), wait_for_parents }).await
        } else {
            Err(Error::Refused(Refusal::Oversized))
        };
        write.report(&result);
        result
    }
}

struct Write<'a> {
    client: &'a Client,
    spend: &'a Spend,
    tx: TxId,
    start: Time,
    acknowledgements: Tally<Acknowledgement>,
    /// The group that has saved it.
    group: Option<Rc<Group>>,
    is_reported: bool,
}

impl Write<'_> {
    async fn run(&mut self, request: Request) -> Result<Written, Error> {
        let client = self.client;
        let mut exchange = Exchange::start(client, request).await?;
        let (mut refusals, mut burns) = (Refusals::new(), Tally::new());
        loop {
            let answer = exchange.next().await?;
            refusals.check(&exchange, answer.as_ref())?;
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
            if let Some(certificate) = self.certify(&mut exchange) {
                self.group = Some(Rc::clone(exchange.group()));
                return Ok(Written { certificate });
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
            Reply::Burnt(proof) => {
                burn = Some(proof).filter(|proof| {
                    proof.key == self.spend.key() && self.client.is_true_burn(proof)
                });
            }
            _ => {}
        }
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

    fn report(&mut self, result: &Result<Written, Error>) {
        self.is_reported = true;
        self.client.report(&Report {
            label: self.client.label,
            key: self.spend.key(),
            start: self.start,
            end: self.client.now(),
            group: self.group.as_deref(),
            operation: Operation::Write { spend: self.spend, tx: self.tx, result },
        });
    }
}

impl Drop for Write<'_> {
    fn drop(&mut self) {
        if !self.is_reported {
            self.report(&Err(Error::Unknown));
        }
    }
}
