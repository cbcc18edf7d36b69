//! The payments that a request's maker has counted already: `&x-counted=0123456789abcdef`.
//!
//! The request for the rest of an invoice can have the terms of a part that is paid, which its payer would take
//! for a repeat. The field is outside the request's checksum and id, so every release reads both alike. If it is cut
//! or altered, it names nothing, and the request is at worst refused as paid.

use borsh::{BorshDeserialize, BorshSerialize};
use hex::FromHex;

use crate::{OneTimeKey, PaymentUri};

const FIELD: &str = "x-counted=";
const SEPARATOR: &str = ".";

/// The start of a paid key.
type Name = [u8; 8];

/// Payments that have the terms of a request, and have not paid it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Counted(Vec<Name>);

impl Counted {
    /// The most that one request names.
    pub const MAX: usize = 16;

    /// Names the first [`Counted::MAX`] of the payments to these keys.
    pub fn new(keys: impl IntoIterator<Item = OneTimeKey>) -> Self {
        Self(keys.into_iter().take(Self::MAX).map(|key| name_of(&key)).collect())
    }

    /// Those that the text of a request names.
    pub fn in_request(text: &str) -> Self {
        let field = text.trim().split('&').find_map(|field| field.strip_prefix(FIELD));
        let names = field.into_iter().flat_map(|field| field.split(SEPARATOR));
        Self(names.filter_map(|name| Name::from_hex(name).ok()).take(Self::MAX).collect())
    }

    /// The text of `request` with these. One with no amount is meant to be paid many times, and needs none.
    pub fn text_of(&self, request: &PaymentUri) -> String {
        if self.is_empty() || request.amount.is_none() {
            return request.to_string();
        }
        let names = Vec::from_iter(self.0.iter().map(hex::encode));
        format!("{request}&{FIELD}{}", names.join(SEPARATOR))
    }

    /// Whether it names the payment to `key`.
    pub fn has(&self, key: &OneTimeKey) -> bool {
        self.0.contains(&name_of(key))
    }

    /// Whether it names none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

fn name_of(key: &OneTimeKey) -> Name {
    std::array::from_fn(|index| key.0.0[index])
}

#[cfg(test)]
mod tests {
    use thistle_crypto::{Hash, PublicKey};

    use super::*;
    use crate::{Amount, NetworkId, WalletKeys};

    #[test]
    fn the_field_changes_no_term_and_a_cut_name_counts_for_nothing() {
        let address = WalletKeys::from_seed(&[2; 32]).view().address(NetworkId(Hash([1; 32])));
        let request =
            PaymentUri { address, amount: Some(Amount(5)), memo: "a".into(), expires: None };
        let [first, second] = [1, 2].map(|byte| OneTimeKey(PublicKey([byte; 32])));
        let counted = Counted::new([first, second]);
        let text = counted.text_of(&request);
        assert_eq!(text, format!("{request}&x-counted=0101010101010101.0202020202020202"));
        assert_eq!((text.parse(), Counted::in_request(&text)), (Ok(request), counted));
        assert_eq!(Counted::in_request(&text[..text.len() - 1]), Counted::new([first]));
    }
}
