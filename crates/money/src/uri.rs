//! Payment requests: `thistle:ADDRESS?check=1a2b3c4d&amount=12.5&memo=Order%2017`.
//!
//! Requests pass through HTML, QR encoders, mail and shells, which alter and cut them. A payment that
//! has lost its memo reaches the shop and pays no invoice, so anything doubtful is refused.

use std::fmt;
use std::str::FromStr;

use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use thistle_crypto::hash;

use crate::{AddressError, Amount, AmountError, MAX_MEMO_BYTES, NetworkId, WalletAddress};

const SCHEME: &str = "thistle";
const OWN_FIELDS: [&str; 4] = ["check", "amount", "memo", "req-expires"];
/// Fields that other payment links have, and that say nothing about what to pay.
const IGNORED_FIELDS: [&str; 2] = ["label", "message"];

/// A request to be paid, for a link or a QR code.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentUri {
    /// Where to pay.
    pub address: WalletAddress,
    /// How much, unless the payer is to choose.
    pub amount: Option<Amount>,
    /// What the payment's memo should say. Empty for nothing.
    pub memo: String,
    /// From when it should no longer be paid, in seconds since 1970.
    pub expires: Option<u64>,
}

/// Why some text is not a payment request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UriError {
    /// The address is unusable.
    #[error(transparent)]
    Address(#[from] AddressError),
    /// The amount is unusable.
    #[error("the request's amount is wrong: {0}")]
    Amount(#[from] AmountError),
    /// A field is repeated, badly encoded or unknown.
    #[error(
        "the request's field {0:?} is repeated, malformed or unknown, as when a web page or an app \
         has altered it; copy the request again, or ask for a new one"
    )]
    Field(String),
    /// The fields do not match the request's own checksum.
    #[error(
        "the request has been cut short or altered; copy all of it again, and in a shell put it \
         in quotes"
    )]
    Altered,
    /// The payer has named another amount.
    #[error("the request asks for {asked} tokens, not {given}")]
    OtherAmount {
        /// By the request.
        asked: Amount,
        /// By the payer.
        given: Amount,
    },
    /// The payer has named another memo.
    #[error("the request has a memo of its own, which the recipient needs; give no other")]
    OtherMemo,
    /// It is no [`Deposit`](crate::Deposit).
    #[error(
        "this request cannot be paid again and again; give one with no amount, no expiry, and a \
         memo of at most {MAX_MEMO_BYTES} bytes"
    )]
    NoDeposit,
}

impl FromStr for PaymentUri {
    type Err = UriError;

    /// Reads a request, or a bare address. Of unknown fields, only those that begin with `x-` are ignored.
    fn from_str(text: &str) -> Result<PaymentUri, UriError> {
        let text = match text.trim().split_once(':') {
            Some((scheme, rest)) if scheme.eq_ignore_ascii_case(SCHEME) => rest,
            _ => text.trim(),
        };
        let (address, query) = text.split_once('?').map_or((text, None), |it| (it.0, Some(it.1)));
        let address = address.parse()?;
        let (mut amount, mut memo, mut expires, mut check) = (None, None, None, None);
        for field in query.into_iter().flat_map(|query| query.split('&')) {
            let (name, value) = field.split_once('=').unwrap_or((field, ""));
            // What a cut leaves of a field is no reason of its own.
            let is_checked = check.is_some() || "check".starts_with(name);
            let is_cut = is_checked && OWN_FIELDS.iter().any(|own| own.starts_with(name));
            let blame = |error| if is_cut { UriError::Altered } else { error };
            let refusal = || blame(UriError::Field(name.to_owned()));
            let value = || decode(value).ok_or_else(refusal);
            let is_refused = match name {
                "amount" => amount
                    .replace(value()?.parse().map_err(UriError::Amount).map_err(blame)?)
                    .is_some(),
                "memo" => memo.replace(value()?).is_some(),
                "req-expires" => {
                    expires.replace(value()?.parse().map_err(|_| refusal())?).is_some()
                }
                "check" => check.replace(value()?).is_some(),
                // Its value could hide a field whose `&` was mangled.
                _ if name.starts_with("x-") || IGNORED_FIELDS.contains(&name) => {
                    value()?.contains("memo=")
                }
                _ => true,
            };
            if is_refused {
                return Err(refusal());
            }
        }
        let request = PaymentUri { address, amount, memo: memo.unwrap_or_default(), expires };
        match check {
            Some(check) if check != request.check() => Err(UriError::Altered),
            // Without a checksum, there is no telling this from a memo that was encoded twice.
            None if percent_decode_str(&request.memo).ne(request.memo.bytes()) => {
                Err(UriError::Field("memo".into()))
            }
            _ => Ok(request),
        }
    }
}

impl PaymentUri {
    /// Reads a request or a bare address, and refuses one for another network.
    pub fn parse(text: &str, network: NetworkId) -> Result<PaymentUri, UriError> {
        let request: PaymentUri = text.parse()?;
        request.address.keys_on(network)?;
        Ok(request)
    }

    /// The memo to send, if the payer's `amount` and `memo` agree with the request. An empty one does.
    pub fn memo_for(&self, amount: Amount, memo: &str) -> Result<String, UriError> {
        match self.amount {
            Some(asked) if asked != amount => Err(UriError::OtherAmount { asked, given: amount }),
            _ if self.memo.is_empty() => Ok(memo.to_owned()),
            _ if memo.is_empty() || memo == self.memo => Ok(self.memo.clone()),
            _ => Err(UriError::OtherMemo),
        }
    }

    /// The id to pay it under if the payer names none, so that it is paid once from any copy of a
    /// wallet. A request with no amount has none, as it is meant to be paid many times.
    pub fn payment_id(&self) -> Option<String> {
        let digest = hash("thistle/request-id", &(self.address, self.amount?, &self.memo));
        Some(format!("request-{}", hex::encode(&digest.0[..16])))
    }

    /// Whether `id` has the form of a [`PaymentUri::payment_id`].
    pub fn is_payment_id(id: &str) -> bool {
        let digest = id.strip_prefix("request-");
        digest.is_some_and(|digest| <[u8; 16] as hex::FromHex>::from_hex(digest).is_ok())
    }

    /// The id for a request's terms once more, when the payments under its earlier ids are [counted](crate::Counted).
    /// The `first` is its [`PaymentUri::payment_id`], so `number` counts from 2.
    pub fn later_id(first: &str, number: u32) -> String {
        format!("{first}-{number}")
    }

    /// The [`PaymentUri::payment_id`] that `id` is, or [follows](PaymentUri::later_id).
    pub fn first_id(id: &str) -> Option<&str> {
        let later = id.rsplit_once('-').filter(|(first, number)| {
            number.parse().is_ok_and(|it| it >= 2 && Self::later_id(first, it) == id)
        });
        [Some(id), later.map(|it| it.0)].into_iter().flatten().find(|it| Self::is_payment_id(it))
    }

    /// Whether it is too late to pay. An earlier attempt may still be under way, so only
    /// the wallet can then say that nothing was paid.
    pub fn has_expired(&self, unix_ms: u64) -> bool {
        self.expires.is_some_and(|seconds| unix_ms / 1000 >= seconds)
    }

    fn check(&self) -> String {
        let fields = (self.amount, &self.memo, self.expires);
        hex::encode(&hash("thistle/request-check", &fields).0[..4])
    }
}

/// `None` for an empty value, or one with a character that programs read in different ways.
fn decode(value: &str) -> Option<String> {
    let is_doubtful = |it: char| it.is_control() || "+#\"<>\\".contains(it);
    let is_escape = |rest: &str| rest.bytes().take(2).filter(u8::is_ascii_hexdigit).count() == 2;
    if value.is_empty() || value.contains(is_doubtful) || !value.split('%').skip(1).all(is_escape) {
        return None;
    }
    Some(percent_decode_str(value).decode_utf8().ok()?.into_owned())
}

impl fmt::Display for PaymentUri {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let memo = (!self.memo.is_empty())
            .then(|| utf8_percent_encode(&self.memo, NON_ALPHANUMERIC).to_string());
        let has_fields = self.amount.is_some() || memo.is_some() || self.expires.is_some();
        // The checksum comes first, so that it outlives whatever is cut off the end.
        let fields = [
            ("check", has_fields.then(|| self.check())),
            ("amount", self.amount.map(|amount| amount.to_string())),
            ("memo", memo),
            ("req-expires", self.expires.map(|seconds| seconds.to_string())),
        ];
        write!(formatter, "{SCHEME}:{}", self.address)?;
        let mut separator = '?';
        for (name, value) in fields {
            if let Some(value) = value {
                write!(formatter, "{}{name}={value}", std::mem::replace(&mut separator, '&'))?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use thistle_crypto::Hash;

    use super::*;
    use crate::WalletKeys;

    const NETWORK: NetworkId = NetworkId(Hash([1; 32]));

    fn request(memo: &str) -> PaymentUri {
        let address = WalletKeys::from_seed(&[2; 32]).view().address(NETWORK);
        PaymentUri { address, amount: Some(Amount(1_500_000)), memo: memo.into(), expires: None }
    }

    #[test]
    fn a_memo_cannot_change_the_amount() {
        let uri = request("é&amount=9 +");
        let (address, check) = (uri.address, uri.check());
        assert_eq!(
            uri.to_string(),
            format!("thistle:{address}?check={check}&amount=1.5&memo=%C3%A9%26amount%3D9%20%2B")
        );
        assert_eq!(PaymentUri::parse(&uri.to_string(), NETWORK), Ok(uri));
    }

    #[test]
    fn doubtful_requests_are_refused() {
        let address = WalletKeys::from_seed(&[2; 32]).view().address(NETWORK);
        let parse = |query| PaymentUri::parse(&format!("THISTLE:{address}?{query}"), NETWORK);
        assert!(parse("label=shop").is_ok());
        for query in ["amount=1&amount=2", "amount=1,5", "amount=", "memo=%FF", "req-expiry=3"] {
            assert!(parse(query).is_err(), "{query}");
        }
        let elsewhere = PaymentUri::parse(&address.to_string(), NetworkId(Hash([3; 32])));
        assert_eq!(elsewhere, Err(UriError::Address(AddressError::WrongNetwork)));
    }

    #[test]
    fn a_mangled_request_is_refused_with_or_without_a_checksum() {
        let uri = request("Order 17");
        let unchecked = format!("thistle:{}?amount=1.5&memo=Order%2017", uri.address);
        for text in [uri.to_string(), unchecked] {
            assert_eq!(PaymentUri::parse(&text, NETWORK).as_ref(), Ok(&uri));
            let separators = ["&amp;", "&#38;", "&#x26;", "%26", "\\u0026", "\\&", ";", "& ", "?"];
            let others = [("memo", "MEMO"), ("memo", "mem"), ("%20", "+"), ("%", "%25")];
            let ends = [("%2017", "%2"), ("2017", "2017#top"), ("2017", "2017\">"), ("=", "=3D")];
            for (from, to) in separators.map(|to| ("&", to)).into_iter().chain(others).chain(ends) {
                let mangled = text.replace(from, to);
                assert!(PaymentUri::parse(&mangled, NETWORK).is_err(), "{mangled}");
            }
            assert!(PaymentUri::parse(&text.to_uppercase(), NETWORK).is_err());
        }
    }

    #[test]
    fn a_request_that_is_cut_anywhere_in_its_fields_or_runs_on_is_refused() {
        let uri = PaymentUri { expires: Some(1_800_000_000), ..request("50%25 of 1017") };
        let text = uri.to_string();
        for end in text.find('?').unwrap() + 1..text.len() {
            assert_eq!(PaymentUri::parse(&text[..end], NETWORK), Err(UriError::Altered), "{end}");
        }
        assert_eq!(
            PaymentUri::parse(&format!("{}.", request("a")), NETWORK),
            Err(UriError::Altered)
        );
        assert_eq!(
            [1_799_999_999_999, 1_800_000_000_000].map(|now| uri.has_expired(now)),
            [false, true]
        );
        assert_eq!(PaymentUri::parse(&text, NETWORK), Ok(uri));
    }

    #[test]
    fn a_request_with_only_an_amount_is_refused_once_cut_or_altered() {
        let text = PaymentUri { amount: Some(Amount(125_000_000)), ..request("") }.to_string();
        for changed in [text[..text.len() - 1].to_owned(), text.replace("amount=125", "amount=925")]
        {
            assert_eq!(PaymentUri::parse(&changed, NETWORK), Err(UriError::Altered));
        }
    }

    #[test]
    fn only_a_request_with_an_amount_is_paid_once() {
        let (uri, id) = (request("a"), request("a").payment_id());
        assert_eq!(id.as_deref(), Some("request-1bc0a5e4355f800e074280c2e94177cd"));
        assert_eq!(PaymentUri { expires: Some(5), ..uri.clone() }.payment_id(), id);
        assert_ne!(request("b").payment_id(), id);
        assert_eq!(PaymentUri { amount: None, ..uri }.payment_id(), None);
    }
}
