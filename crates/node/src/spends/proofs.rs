//! What a client can prove by itself: that a spend is saved, or that a key is burnt.

use thistle_money::BurnProof;
use thistle_protocol::{Certificate, CertificateError, Refusal, Reply, SpendState, position_of};

use super::{Spends, flight};
use crate::Result;
use crate::shared::Shared;

impl Spends {
    /// Marks a spend saved on a certificate.
    pub fn commit(&mut self, shared: &mut Shared, certificate: &Certificate) -> Result<Reply> {
        let statement = certificate.statement;
        let current =
            shared.sealed_group(&statement.address).filter(|one| one.id() == statement.group);
        let mut past = Vec::new();
        if current.is_none() {
            past = shared.known_groups(&statement.address);
            // A restart forgets the roster's past. Junk must not cost this read.
            if shared.records.spend_state(&statement.address)? == SpendState::Pending {
                past.extend(crate::past_views::groups(shared, position_of(&statement.address))?);
            }
        }
        let known = current.as_deref().or(past.iter().find(|group| group.id() == statement.group));
        let verdict = known.ok_or(CertificateError::UnknownGroup).and_then(|group| {
            certificate.verify(shared.network.id(), shared.network.quorum(), group)
        });
        if let Err(error) = verdict {
            return Ok(Reply::Refused(Refusal::Certificate(error)));
        }
        let flight = self.flights.get(&statement.address);
        flight::mark_saved(shared, &statement.address, statement.tx, flight)?;
        Ok(match shared.records.spend_state(&statement.address)? {
            SpendState::Burnt(proof) => Reply::Burnt(proof),
            SpendState::Saved(tx) if tx == statement.tx => Reply::Confirmed(tx),
            _ => Reply::Refused(Refusal::NoRecord),
        })
    }

    /// Records a burn. Proofs cost nothing to make, so only a key that has a record gets one.
    pub fn burn(&mut self, shared: &mut Shared, proof: &BurnProof) -> Result<Reply> {
        let address = proof.key.address();
        if proof.verify(shared.network.id()).is_err() {
            return Ok(Reply::Refused(Refusal::ForgedBurn));
        }
        if shared.records.spend_version(&address)?.is_none() {
            return Ok(Reply::Refused(Refusal::NoRecord));
        }
        for signed in [proof.first, proof.second] {
            shared.records.add_rival(&address, signed)?;
        }
        Ok(Reply::Done)
    }
}
