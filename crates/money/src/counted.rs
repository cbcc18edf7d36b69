//! The payments that a request's maker has counted already: `&x-counted=0123456789abcdef`.
//!
//! The request for the rest of an invoice can have the terms of a part that is paid, which its payer would take
//! for a repeat. The field is outside the request's checksum and id, so every release reads both alike. If it is cut
//! or altered, it names nothing, and the request is at worst refused as paid.
//!
//! A request with no memo names no debt, so the next for that amount would be the same text. It has `&x-serial=…`,
//! which stands for all the payments that its payer has made for other serials.

use borsh::{BorshDeserialize, BorshSerialize};
use hex::FromHex;
use thistle_crypto::hash;

use crate::{OneTimeKey, PaymentUri};

const FIELD: &str = "x-counted=";
const SERIAL_FIELD: &str = "x-serial=";
const SEPARATOR: &str = ".";

/// The start of a paid key.
type Name = [u8; 8];

/// Tells apart two requests with the same terms. It ends in a check, so no other name passes for one, nor does an altered one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Serial(Name);

impl Serial {
    /// A new one.
    pub fn new(random: [u8; 5]) -> Self {
        let check = hash("thistle/request-serial", &random).0;
        Self(std::array::from_fn(|at| random.get(at).copied().unwrap_or(check[at])))
    }

    /// `None` unless these are a serial's [bytes](Self::to_bytes).
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        Some(Self::new(*bytes.first_chunk()?)).filter(|it| it.0 == bytes)
    }

    /// As it is stored.
    pub fn to_bytes(self) -> Vec<u8> {
        self.0.to_vec()
    }

    /// The text of a new `request`. It has this serial if it has an amount, and no memo.
    pub fn text_of(self, request: &PaymentUri) -> String {
        match request.amount.is_some() && request.memo.is_empty() {
            true => format!("{request}&{SERIAL_FIELD}{}", hex::encode(self.0)),
            false => request.to_string(),
        }
    }
}

/// Payments that have the terms of a request, and have not paid it.
// It is stored, so the serial is among the names.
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
        let field = |name| text.trim().split('&').find_map(|field| field.strip_prefix(name));
        let serial =
            field(SERIAL_FIELD).and_then(|it| Serial::from_bytes(&Name::from_hex(it).ok()?));
        let names = field(FIELD).into_iter().flat_map(|field| field.split(SEPARATOR));
        let names = names.filter_map(|name| Name::from_hex(name).ok());
        Self(serial.map(|it| it.0).into_iter().chain(names).take(Self::MAX).collect())
    }

    /// That of its request.
    pub fn serial(&self) -> Option<Serial> {
        Serial::from_bytes(self.0.first()?)
    }

    /// Whether it names any payment by its key.
    pub fn has_keys(&self) -> bool {
        self.0.len() > usize::from(self.serial().is_some())
    }

    /// The text of `request` with these. One with no amount is meant to be paid many times, and needs none.
    pub fn text_of(&self, request: &PaymentUri) -> String {
        if self.is_empty() || request.amount.is_none() {
            return request.to_string();
        }
        let names = Vec::from_iter(self.0.iter().map(hex::encode));
        format!("{request}&{FIELD}{}", names.join(SEPARATOR))
    }

    /// Whether it has the payment to `key`, which is known to be for the request with this `serial`, if any.
    pub fn has(&self, key: &OneTimeKey, serial: Option<Serial>) -> bool {
        self.0.contains(&name_of(key))
            || serial.zip(self.serial()).is_some_and(|(its, own)| its != own)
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

    #[test]
    fn a_serial_that_is_cut_or_altered_is_none() {
        let address = WalletKeys::from_seed(&[2; 32]).view().address(NetworkId(Hash([1; 32])));
        let request =
            PaymentUri { address, amount: Some(Amount(5)), memo: String::new(), expires: None };
        let (serial, read) = (Serial::new([1; 5]), |text: &str| Counted::in_request(text).serial());
        let text = serial.text_of(&request);
        assert_eq!((text.parse(), read(&text)), (Ok(request), Some(serial)));
        assert_eq!(
            [read(&text[..text.len() - 2]), read(&text.replace("serial=01", "serial=02"))],
            [None; 2]
        );
    }
}
