//! The refusals that need no knowledge of any other spend.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Amount, MAX_INPUTS, MAX_OUTPUTS, MAX_SHORTCUTS};

/// Why a spend or transaction can never be valid. It travels in refusals, so new variants go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum SpendError {
    /// It names another network.
    #[error("the spend was made for another network")]
    WrongNetwork,
    /// No inputs, or too many.
    #[error("a transaction must have 1 to {MAX_INPUTS} inputs")]
    InputCount,
    /// No outputs, or too many.
    #[error("a transaction must have 1 to {MAX_OUTPUTS} outputs")]
    OutputCount,
    /// One key is listed twice, which would count its coin twice.
    #[error("the transaction repeats an input key")]
    RepeatedInput,
    /// An input or output is worth nothing.
    #[error("an input or output has an amount of zero")]
    ZeroAmount,
    /// A sum does not fit in 64 bits.
    #[error("the amounts overflow when added up")]
    Overflow,
    /// The transaction would create or lose money.
    #[error("the outputs add up to {outputs} tokens, but the inputs to {inputs}")]
    Unbalanced {
        /// The sum of the inputs.
        inputs: Amount,
        /// The sum of the outputs.
        outputs: Amount,
    },
    /// A ticket with several inputs.
    #[error("a ticket must have exactly one input")]
    TicketInputs,
    /// The signing key is not among the inputs.
    #[error("the signing key is not an input of the transaction")]
    NotAnInput,
    /// The output list is missing from the first input's spend, or present in another's.
    #[error("the spend of the first input, and no other, must carry the output list")]
    MisplacedOutputs,
    /// The origin is some other transaction than the one the input names.
    #[error("the parent transaction is unrelated to the source that the input names")]
    UnrelatedOrigin,
    /// The origin does not pay this key this amount at this index.
    #[error(
        "the output proof is false: the parent transaction does not pay this amount to this key"
    )]
    FalseProof,
    /// The key did not sign this transaction.
    #[error("the signature is not the key's signature of this transaction")]
    BadSignature,
    /// Too many hints.
    #[error("a spend may list at most {MAX_SHORTCUTS} shortcuts, and no trail")]
    TooManyHints,
    /// A draw that would move money.
    #[error("a draw must have one worthless input, whose source is its ticket")]
    DrawInput,
}
