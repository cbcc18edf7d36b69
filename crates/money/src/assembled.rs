//! A transaction with its tree built, from which spends and origins are cut.

use thistle_crypto::{SecretKey, Signature};

use crate::{
    Body, Input, Lock, NetworkId, OneTimeKey, Origin, Signed, Source, Spend, SpendError, Summary,
    Trail, Transaction, TxId, tree::Tree,
};

/// A well-formed transaction on one network.
#[derive(Clone, Debug)]
pub struct Assembled {
    network: NetworkId,
    transaction: Transaction,
    summary: Summary,
    id: TxId,
    /// `None` for a ticket.
    tree: Option<Tree>,
    trail: Trail,
    shortcuts: Vec<OneTimeKey>,
}

impl Transaction {
    /// Checks the shape and the sums. Its outputs start a new [`Trail`].
    pub fn assemble(self, network: NetworkId) -> Result<Assembled, SpendError> {
        self.assemble_after(network, [])
    }

    /// Like [`Transaction::assemble`], but continues the longest trail among the inputs' `origins`.
    pub fn assemble_after<'a>(
        self,
        network: NetworkId,
        origins: impl IntoIterator<Item = &'a Origin>,
    ) -> Result<Assembled, SpendError> {
        let (summary, tree) = self.summary_and_tree()?;
        let longest =
            origins.into_iter().map(|origin| &origin.trail).max_by_key(|trail| trail.depth);
        let (trail, shortcuts) = longest.unwrap_or(&Trail::default()).extend(summary.keys[0]);
        Ok(Assembled {
            network,
            id: summary.id(network),
            transaction: self,
            summary,
            tree,
            trail,
            shortcuts,
        })
    }
}

impl Assembled {
    /// The transaction's id.
    pub fn id(&self) -> TxId {
        self.id
    }

    /// The transaction.
    pub fn transaction(&self) -> &Transaction {
        &self.transaction
    }

    /// Its summary.
    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    /// One for each input, in order.
    pub fn locks(&self) -> impl Iterator<Item = Lock> {
        self.summary.keys.iter().map(|key| Lock { key: *key, tx: self.id })
    }

    /// How the inputs that spend its outputs name it.
    pub fn source(&self) -> Source {
        Source::Lead(self.transaction.inputs[0].key)
    }

    /// All that is public about output `index`: how to list it as an input, and its witness.
    pub fn output(&self, index: u32) -> Option<(Input, Origin)> {
        let input = self.transaction.outputs().get(index as usize)?.as_input(self.source(), index);
        let proof = self.tree.as_ref()?.proof(index);
        Some((
            input,
            Origin { summary: Some(self.summary.clone()), proof, trail: self.trail.clone() },
        ))
    }

    /// Signs as the input whose key is `secret`'s, and which `origin` paid.
    pub fn spend(&self, secret: &SecretKey, origin: Origin) -> Result<Spend, SpendError> {
        let signature = Signed::new(self.network, self.id, secret).signature;
        self.signed_spend(OneTimeKey(secret.public()), signature, origin)
    }

    /// The same with a signature that was made elsewhere, and that this does not check.
    pub fn signed_spend(
        &self,
        key: OneTimeKey,
        signature: Signature,
        origin: Origin,
    ) -> Result<Spend, SpendError> {
        let position = self
            .summary
            .keys
            .iter()
            .position(|input| *input == key)
            .ok_or(SpendError::NotAnInput)?;
        let body = match &self.tree {
            Some(tree) if position > 0 => {
                Body::Other { inputs: self.transaction.inputs.clone(), root: tree.root }
            }
            _ => Body::Lead(self.transaction.clone()),
        };
        let shortcuts = if position == 0 { self.shortcuts.clone() } else { Vec::new() };
        let origin = Origin { trail: Trail::default(), ..origin };
        Ok(Spend { network: self.network, key, body, signature, origin, shortcuts })
    }
}
