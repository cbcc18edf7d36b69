//! The wallet's addresses, and how two copies never give out the same one.

use std::collections::{BTreeSet, btree_set};

use thistle_books::Books;
use thistle_books::log::Record;
use thistle_money::WalletAddress;

use crate::sync::STALL;
use crate::{MAX_ADDRESSES, Wallet, WalletError};

impl Wallet {
    /// Every address that a payer may have, in ascending order.
    pub(crate) fn address_numbers(&self) -> Result<btree_set::IntoIter<u32>, WalletError> {
        self.read(Books::possible_addresses).map(BTreeSet::into_iter)
    }

    /// The address with this index. The main one is 0, and the others come from [`Wallet::fresh_address`].
    pub fn address_at(&self, index: u32) -> Result<Option<WalletAddress>, WalletError> {
        let address = || self.0.keys.view.receiver(index).address(self.0.keys.network);
        Ok(self.read(|books| books.has_address(index))?.then(address))
    }

    /// A new address, which no copy has given out and nobody can link to the wallet's others. It is logged before it is
    /// returned, so that a restore looks in its inbox.
    pub async fn fresh_address(&self) -> Result<WalletAddress, WalletError> {
        self.0.keys.spending()?;
        let number = self.run(async |wallet| wallet.give_out_address().await).await?;
        Ok(self.0.keys.view.receiver(number).address(self.0.keys.network))
    }

    async fn give_out_address(&self) -> Result<u32, WalletError> {
        loop {
            let offer = async {
                self.lead().await?;
                let counted = self.address_numbers()?.rfind(|number| *number < MAX_ADDRESSES);
                let (number, nonce) = (counted.unwrap_or(0) + 1, self.client().random_bytes());
                if number.max(self.read(Books::address_numbers)?.len() as u32) >= MAX_ADDRESSES {
                    return Err(WalletError::TooManyAddresses);
                }
                self.record(&Record::Address { number, nonce }).await?;
                let giver = self.read(|books| books.giver_of_address(number))?;
                Ok((giver == Some(nonce)).then_some(number))
            };
            let _turn = self.0.address_turn.acquire().await;
            if let Some(number) =
                self.client().timeout(STALL, offer).await.ok_or(WalletError::Unavailable)??
            {
                return Ok(number);
            }
        }
    }
}
