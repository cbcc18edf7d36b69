//! Leaving a wallet whose log is frozen.

use thistle_money::WalletAddress;
use thistle_wallet::{RescueError, RescueReport, Risk};

use crate::{Error, Handle, Reply};

impl Handle {
    /// Moves the coins to a new wallet's `address`, if two of this wallet's homes are stalled. **You vouch that no other
    /// copy with the seed runs, or ever will.** One that does may burn coins.
    ///
    /// It takes as long as the coins need, and may be cut short and repeated. Once it has begun, the folder can do
    /// nothing else: see [`Wallet::rescue`](thistle_wallet::Wallet::rescue).
    pub fn rescue(&self, address: WalletAddress) -> Reply<RescueReport> {
        self.rescue_with(address, Risk::Refused)
    }

    /// The same, with a choice about the coins that [might burn](RescueReport::at_risk).
    pub fn rescue_with(&self, address: WalletAddress, risk: Risk) -> Reply<RescueReport> {
        self.call(async move |wallet, _| {
            wallet.rescue_with(address, risk).await.map_err(|error| match error {
                RescueError::Wallet(error) => error.into(),
                refusal => Error::Rescue(refusal),
            })
        })
    }
}
