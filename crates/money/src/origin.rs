//! The witness that an input was really paid.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Genesis, Input, Lock, MAX_GENESIS_OUTPUTS, MAX_OUTPUTS, NetworkId, OneTimeKey, Outcome, Proof,
    Source, SpendError, Summary, Trail, TxId, transaction::check_input_keys,
};

/// A transaction, and the keys that must each have spent in it. See [`Lock::all`].
pub type Parents = (TxId, Vec<OneTimeKey>);

/// Shows which transaction paid an input. It is outside the id of the transaction that spends it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    /// The paying transaction. `None` stands for genesis.
    pub summary: Option<Summary>,
    /// The path from the output to that transaction's root.
    pub proof: Proof,
    /// A hint for the coin's owner to pass on. A spend's origin has none.
    pub trail: Trail,
}

impl Origin {
    /// Checks that this pays `input`, and names its parents. A genesis coin has none.
    pub fn check(&self, input: &Input, genesis: &Genesis) -> Result<Option<Parents>, SpendError> {
        if self.source() != Some(input.source) {
            return Err(SpendError::UnrelatedOrigin);
        }
        let Some(summary) = &self.summary else {
            self.proof.check(
                &input.output(),
                input.index,
                &genesis.subtree(),
                MAX_GENESIS_OUTPUTS,
            )?;
            return Ok(None);
        };
        check_input_keys(&summary.keys)?;
        let Outcome::Pay(root) = &summary.outcome else { return Err(SpendError::FalseProof) };
        self.proof.check(&input.output(), input.index, root, MAX_OUTPUTS)?;
        Ok(Some((summary.id(genesis.id()), summary.keys.clone())))
    }

    /// The locks whose settles are the parents of the coin's spend. A genesis coin has none.
    pub fn locks(&self, network: NetworkId) -> Vec<Lock> {
        self.summary.as_ref().map_or_else(Vec::new, |summary| {
            Lock::all(&(summary.id(network), summary.keys.clone())).collect()
        })
    }

    /// The origin of [`Input::of_draw`].
    pub fn of_draw(ticket: Summary) -> Self {
        Self { summary: Some(ticket), proof: Proof(Vec::new()), trail: Trail::default() }
    }

    /// [`Origin::check`] for the input of a draw. It is apart, so that no coin can have such an origin.
    pub(crate) fn check_draw(
        &self,
        input: &Input,
        genesis: &Genesis,
    ) -> Result<Parents, SpendError> {
        match &self.summary {
            _ if self.source() != Some(input.source) => Err(SpendError::UnrelatedOrigin),
            Some(ticket @ Summary { keys, outcome: Outcome::Ticket(_), .. })
                if keys.len() == 1 && self.proof.0.is_empty() =>
            {
                Ok((ticket.id(genesis.id()), keys.clone()))
            }
            _ => Err(SpendError::FalseProof),
        }
    }

    /// How inputs name this origin. `None` if its summary has no inputs, which is never valid.
    pub fn source(&self) -> Option<Source> {
        match &self.summary {
            None => Some(Source::Genesis),
            Some(summary) => summary.keys.first().copied().map(Source::Lead),
        }
    }
}
