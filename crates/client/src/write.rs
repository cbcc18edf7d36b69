//! Writing a spend. It is saved once a majority of one group has acknowledged it.

use std::rc::Rc;

use thistle_crypto::Hash;
use thistle_money::{BurnProof, Spend, TxId};
use thistle_overlay::{Group, Seat};
use thistle_protocol::limits::MAX_MESSAGE_BYTES;
use thistle_protocol::{Certificate, Peer, Refusal, Reply, Request, ShortCertificate, Time};

use crate::certifier::Certifier;
use crate::exchange::{Answer, Exchange};
use crate::tally::{Refusals, Tally};
use crate::{Client, Error, Operation, Report};

/// Room for a request's envelope.
const ENVELOPE_BYTES: usize = 64;

/// A spend that is saved: no other spend of its key ever is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Written {
    /// Verified acknowledgements from a majority of one group.
    pub certificate: Certificate,
    /// The same, as a request carries it.
    pub short: ShortCertificate,
    /// Those whose signatures that has. Nodes take it while these are members.
    pub signers: Vec<Seat>,
}

impl Client {
    /// Writes `spend` alone, and leaves its members to read its parents, which are saved. Writing the same
    /// spend again is harmless.
    pub async fn write(&self, spend: &Spend) -> Result<Written, Error> {
        self.write_with(spend, Vec::new(), false).await
    }

    /// Writes `spend` with the certificates of its `parents`, as far as they are at hand. If it `has_settle`,
    /// the result's acknowledgements are the vouches that [`Self::settle`] takes.
    pub async fn write_with(
        &self,
        spend: &Spend,
        parents: Vec<Option<ShortCertificate>>,
        has_settle: bool,
    ) -> Result<Written, Error> {
        self.write_observed(spend, parents, has_settle, |_, _| {}).await
    }

    /// The same, and it shows each member's answer but `Busy` to `observer`.
    pub async fn write_observed(
        &self,
        spend: &Spend,
        parents: Vec<Option<ShortCertificate>>,
        has_settle: bool,
        observer: impl FnMut(&Peer, &Reply),
    ) -> Result<Written, Error> {
        let tx = spend.signed().map_or(TxId(Hash::default()), |signed| signed.tx);
        let mut write = Write {
            client: self,
            spend,
            tx,
            has_settle,
            start: self.now(),
            acknowledgements: Certifier::new(spend.address(), Some(tx), has_settle),
            group: None,
            is_reported: false,
        };
        let request = Request::Write { spend: Box::new(spend.clone()), parents, has_settle };
        let fits = |bytes| bytes + ENVELOPE_BYTES <= MAX_MESSAGE_BYTES;
        let result = if borsh::object_length(&request).is_ok_and(fits) {
            write.run(request, observer).await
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
    has_settle: bool,
    start: Time,
    acknowledgements: Certifier,
    /// The group that has saved it.
    group: Option<Rc<Group>>,
    is_reported: bool,
}

impl Write<'_> {
    async fn run(
        &mut self,
        request: Request,
        mut observer: impl FnMut(&Peer, &Reply),
    ) -> Result<Written, Error> {
        let client = self.client;
        let mut exchange = Exchange::start(client, request).await?;
        let (mut refusals, mut burns) = (Refusals::new(), Tally::new());
        loop {
            let answer = exchange.next().await?;
            answer.iter().for_each(|answer| observer(&answer.from, &answer.reply));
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
            if let Some(written) = self.acknowledgements.certify(&mut exchange).await {
                self.group = Some(Rc::clone(exchange.group()));
                return Ok(written);
            }
        }
    }

    /// Tallies an answer. Gives the proof if it truly shows the key burnt.
    fn hear(
        &mut self,
        exchange: &mut Exchange,
        Answer { from, group, reply }: Answer,
    ) -> Option<Box<BurnProof>> {
        let mut burn = None;
        match reply {
            Reply::Acknowledged(signed) => self.acknowledgements.hear(&from, group, *signed),
            Reply::Burnt(proof) => {
                burn = Some(proof).filter(|proof| {
                    proof.key == self.spend.key() && self.client.is_true_burn(proof)
                });
            }
            _ => {}
        }
        if !self.acknowledgements.heard.has(&from.key, exchange.group()) {
            exchange.reject(&from.key);
        }
        burn
    }

    fn report(&mut self, result: &Result<Written, Error>) {
        self.is_reported = true;
        self.client.report(&Report {
            label: self.client.label,
            key: self.spend.key(),
            start: self.start,
            end: self.client.now(),
            group: self.group.as_deref(),
            operation: Operation::Write {
                spend: self.spend,
                tx: self.tx,
                has_settle: self.has_settle,
                result,
            },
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
