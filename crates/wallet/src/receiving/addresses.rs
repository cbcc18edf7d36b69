//! Giving out addresses, so that two copies never give the same one, and what stalled cells hide of their payments.

use thistle_books::log::Plain;
use thistle_books::{Books, MAX_ADDRESSES, WalletError};
use thistle_client::Stalls;
use thistle_money::WalletAddress;

use super::Receiving;
use crate::context::{Result, STALL};

impl Receiving {
    pub fn is_own_address(&self, address: WalletAddress) -> Result<bool> {
        for number in self.address_numbers()? {
            if self.address_at(number)? == Some(address) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn address_at(&self, index: u32) -> Result<Option<WalletAddress>> {
        let address = || self.keys.view.receiver(index).address(self.keys.network);
        Ok(self.read(|books| books.has_address(index))?.then(address))
    }

    pub async fn fresh_address(&self) -> Result<WalletAddress> {
        self.keys.logging()?;
        let number = self.run(async |this| this.give_out_address().await).await?;
        Ok(self.keys.view.receiver(number).address(self.keys.network))
    }

    async fn give_out_address(&self) -> Result<u32> {
        loop {
            let offer = async {
                self.lead().await?;
                let counted = self.address_numbers()?.rfind(|number| *number < MAX_ADDRESSES);
                let (stalls, nonce) = (self.client().stalls(), self.client().random_bytes());
                let mut numbers = counted.unwrap_or(0) + 1..MAX_ADDRESSES;
                let number =
                    numbers.find(|it| !self.has_inbox_in(&stalls, *it)).unwrap_or(MAX_ADDRESSES);
                if number.max(self.read(Books::address_numbers)?.len() as u32) >= MAX_ADDRESSES {
                    return Err(WalletError::TooManyAddresses);
                }
                self.record(Plain::Address { number, nonce }).await?;
                let giver = self.read(|books| books.giver_of_address(number))?;
                Ok((giver == Some(nonce)).then_some(number))
            };
            let _turn = self.address_turn.acquire().await;
            if let Some(number) =
                self.client().timeout(STALL, offer).await.ok_or(WalletError::Unavailable)??
            {
                return Ok(number);
            }
        }
    }

    /// Whether a stalled cell may hold payments, in or out, that this copy has not counted.
    pub fn hides_records(&self) -> bool {
        let books = self.books.borrow();
        books.frost.hides_a_doubt || books.has_hidden_claim() || self.may_hide_payments(None)
    }

    /// The same for incoming payments with one memo, or with any.
    pub fn may_hide_payments(&self, memo: Option<&str>) -> bool {
        let books = self.books.borrow();
        let stalls = &books.frost.stalls;
        let is_hidden =
            |number| self.has_inbox_in(stalls, number) && !self.is_skipped(&books, number);
        // A store that fails here stops the wallet at its next use.
        let hides_inbox =
            || books.possible_addresses().ok().is_none_or(|it| it.into_iter().any(is_hidden));
        self.has_gaps() || (!stalls.is_empty() && (hides_inbox() || self.may_be_final(memo)))
    }

    fn has_inbox_in(&self, stalls: &Stalls, number: u32) -> bool {
        !stalls.is_empty() && self.inboxes(number).places.iter().any(|it| stalls.contains(it))
    }

    /// Whether the log has gone past this address, so that nobody has it. An old seed gave out addresses without the log.
    fn is_skipped(&self, books: &Books, number: u32) -> bool {
        self.keys.is_new_seed
            && number > 0
            && books.giver_of_address(number) == Ok(None)
            && books.has_address(number + 1) == Ok(true)
    }
}
