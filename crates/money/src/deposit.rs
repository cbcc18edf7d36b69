//! Where somebody is paid again and again.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{MAX_MEMO_BYTES, NetworkId, PaymentUri, UriError, WalletAddress};

/// An address, with the memo by which an exchange knows its customer. Its text is a payment request,
/// or the bare address if there is no memo.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Deposit {
    /// Where to pay.
    pub address: WalletAddress,
    /// What each payment's memo must say. Empty if the payer may choose.
    pub memo: String,
}

impl Deposit {
    /// Whether a wallet on `network` could pay it.
    pub fn is_payable_on(&self, network: NetworkId) -> bool {
        self.address.keys_on(network).is_ok() && self.memo.len() <= MAX_MEMO_BYTES
    }
}

impl FromStr for Deposit {
    type Err = UriError;

    fn from_str(text: &str) -> Result<Deposit, UriError> {
        let PaymentUri { address, amount, memo, expires } = text.parse()?;
        let is_lasting = amount.is_none() && expires.is_none() && memo.len() <= MAX_MEMO_BYTES;
        is_lasting.then_some(Deposit { address, memo }).ok_or(UriError::NoDeposit)
    }
}

impl fmt::Display for Deposit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Deposit { address, memo } = self.clone();
        match memo.is_empty() {
            true => address.fmt(formatter),
            false => PaymentUri { address, amount: None, memo, expires: None }.fmt(formatter),
        }
    }
}

impl TryFrom<String> for Deposit {
    type Error = UriError;

    fn try_from(text: String) -> Result<Deposit, UriError> {
        text.parse()
    }
}

impl From<Deposit> for String {
    fn from(deposit: Deposit) -> String {
        deposit.to_string()
    }
}

#[cfg(test)]
mod tests {
    use thistle_crypto::Hash;

    use super::*;
    use crate::WalletKeys;

    #[test]
    fn only_a_request_that_can_be_paid_every_month_is_a_deposit() {
        let address = WalletKeys::from_seed(&[2; 32]).view().address(NetworkId(Hash([1; 32])));
        for memo in ["", " invoice:a,\"b\"\n", &"é".repeat(40)] {
            let deposit = Deposit { address, memo: memo.into() };
            assert_eq!(deposit.to_string().parse(), Ok(deposit));
        }
        for query in ["amount=1", "req-expires=9999999999", &format!("memo={}", "a".repeat(81))] {
            let text = format!("thistle:{address}?{query}");
            assert_eq!(text.parse::<Deposit>(), Err(UriError::NoDeposit), "{query}");
        }
    }
}
