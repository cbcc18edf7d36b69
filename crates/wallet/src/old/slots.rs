//! Peeking at old slots.

use std::time::Duration;

use thistle_books::WalletError;
use thistle_books::old::Value;
use thistle_client::Peeked;
use thistle_crypto::PublicKey;
use thistle_money::{Address, TxId};

use super::Old;
use crate::context::Result;

/// What a peek shows. A decided value always shows, until the slot's next generation or its key's signature.
pub(super) enum Shown {
    Slot { generation: u32, value: Option<Value>, is_decided: bool },
    Signature(TxId),
}

/// Why a look has no result.
pub(super) enum Unknown {
    /// It needs a cell that is listed as stalled.
    Stalled,
    /// It has met a transaction that no earlier release can have made.
    Foreign,
    Error(WalletError),
}

impl<E: Into<WalletError>> From<E> for Unknown {
    fn from(error: E) -> Self {
        Self::Error(error.into())
    }
}

impl Unknown {
    pub fn error(self) -> WalletError {
        match self {
            Self::Stalled | Self::Foreign => WalletError::Unavailable,
            Self::Error(error) => error,
        }
    }
}

impl Old {
    /// The result of a request to the key's group, unless its cell is listed by then.
    pub(super) async fn ask_about<T>(
        &self,
        key: PublicKey,
        request: impl Future<Output = Result<T, thistle_client::Error>>,
    ) -> Result<T, Unknown> {
        let address = Address::of(&key);
        if self.is_stalled(&address) {
            return Err(Unknown::Stalled);
        }
        match self.unless_stalled(|| address, request).await {
            Some(Ok(answer)) => Ok(answer),
            Some(Err(error)) if !self.is_stalled(&address) => Err(error.into()),
            _ => Err(Unknown::Stalled),
        }
    }

    pub(super) async fn peek(&self, owner: PublicKey, grace: Duration) -> Result<Peeked, Unknown> {
        self.ask_about(owner, self.client().peek_with_grace(owner, grace)).await
    }

    /// Looks at the slot of a coin or an id.
    pub(super) async fn look_at(&self, owner: PublicKey) -> Result<Shown, Unknown> {
        Ok(match self.peek(owner, Duration::ZERO).await? {
            Peeked::Empty { generation } => {
                Shown::Slot { generation, value: None, is_decided: false }
            }
            Peeked::Value { generation, value, decided } => {
                let value = Some(self.keys.unseal(&owner, &value)?);
                Shown::Slot { generation, value, is_decided: decided }
            }
            Peeked::Spent(signed) => Shown::Signature(signed.tx),
        })
    }
}
