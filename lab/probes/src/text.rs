//! Text formats. Each input is offered to all of them.

use std::{
    fmt::{Debug, Display},
    net::SocketAddr,
    str::FromStr,
};

use thistle_books::payout::Batch;
use thistle_crypto::{Hash, Signature};
use thistle_daemon::{Config, Founders};
use thistle_embed::local::Secret;
use thistle_history::{Recorder, check_lines};
use thistle_lab::trace::Trace;
use thistle_money::{Amount, Counted, Delivery, Note, WalletAddress};
use thistle_protocol::Network;
use thistle_sheets::{Contacts, Search, Sheet, history::Day};
use thistle_signing::PlanName;
use thistle_wallet::{PaymentProof, PaymentUri};
use thistle_wallet_cli::{UNBORN_NETWORK, decoders, seed_words};

use crate::{Scene, records::SAMPLES};

const TRACE: &str = r#"{"op":"setup","wallets":10,"balance":5000,"balances":{"7":0}}
{"op":"pay","id":1,"at_ms":0,"from":3,"to":[[7,900],[8,100]]}
{"op":"pay","id":2,"at_ms":0,"from":7,"to":[[9,500]],"after":1,"claim_after_ms":2000,"cold":true}
{"op":"double_spend","id":3,"at_ms":40,"from":4,"to":[[5,100],[6,100]],"gap_ms":5}
{"op":"fault","at_ms":50,"kind":"kill","fraction":0.1}
{"op":"flood","at_ms":60,"kind":"reads","per_s":10000,"for_ms":5000}"#;

/// Whether `text` parses. What parses must come back the same after it is shown.
fn survives<T: FromStr + Display + PartialEq + Debug>(text: &str) -> bool {
    let Ok(value) = text.parse::<T>() else { return false };
    assert_eq!(value.to_string().parse::<T>().ok(), Some(value));
    true
}

/// The file of `genesis --pay`.
fn grants(input: &[u8]) -> bool {
    let Ok(sheet) = Sheet::read(input, UNBORN_NETWORK, None) else { return false };
    assert!(Amount::checked_sum(sheet.rows().iter().map(|row| row.amount)).is_some());
    let keys = |to: WalletAddress| to.keys_on(UNBORN_NETWORK).expect("the sheet was checked");
    let grants = Vec::from_iter(sheet.rows().iter().map(|row| (keys(row.address), row.amount)));
    Delivery::to_all(&grants, &Hash::default()).is_ok()
}

/// Whether it finds one payment, though it does not find all.
fn finds(text: &str) -> bool {
    let (search, code) = (Search::new(text), "thistle1abcdefghijklmnop".to_owned());
    search.finds(Amount(1_500_000_000), "Café", Some("rent-7"), [code]) && !search.is_empty()
}

/// Whether it is a contact's name, which must never be a way to pay somebody else.
fn names_a_contact(text: &str) -> bool {
    let address = SAMPLES.keys.view().address(SAMPLES.network.id());
    let is_name = Contacts::default().change(text, Some(address)).is_ok();
    let is_payee = text.parse::<WalletAddress>().is_ok() || text.parse::<PaymentUri>().is_ok();
    assert!(!(is_name && is_payee));
    is_name
}

pub fn feed(input: &[u8]) -> bool {
    let network = SAMPLES.network.id();
    let files = [
        decoders::sheet(input, network),
        grants(input),
        Trace::read(input).is_ok(),
        check_lines(input).is_ok(),
    ];
    let Ok(text) = str::from_utf8(input) else { return files.contains(&true) };
    let accepted = [
        survives::<Amount>(text),
        survives::<Hash>(text),
        survives::<Signature>(text),
        survives::<WalletAddress>(text),
        survives::<Note>(text),
        survives::<PaymentProof>(text),
        survives::<Day>(text),
        survives::<PlanName>(text),
        Batch::of(text).is_some(),
        !Counted::in_request(text).is_empty(),
        finds(text),
        names_a_contact(text),
        Network::from_toml(text)
            .inspect(|network| {
                assert_eq!(Network::from_toml(&network.to_toml()).ok().as_ref(), Some(network))
            })
            .is_ok(),
        toml::from_str::<Config>(text).is_ok(),
        toml::from_str::<Founders>(text).is_ok(),
        decoders::words(text),
        PaymentUri::parse(text, network).is_ok(),
    ];
    files.contains(&true) || accepted.contains(&true)
}

pub fn examples() -> Vec<Vec<u8>> {
    let (network, view) = (&SAMPLES.network, SAMPLES.keys.view());
    let address = view.address(network.id());
    let paid = view.open(&SAMPLES.note, network.genesis()).expect("the note is ours").coin.input;
    let mut config = Config::new(SocketAddr::from(([127, 0, 0, 1], 1)));
    config.payout_address = Some(thistle_money::Deposit { address, memo: "invoice:ada".into() });
    let secret = Secret::Seed(Scene::seed(0).0);
    let texts = [
        "18446744073709.551615".to_owned(),
        network.id().to_string(),
        address.to_string(),
        SAMPLES.note.to_string(),
        format!(
            "thistleproof1:{}",
            hex::encode(borsh::to_vec(&(address, paid, Hash::default())).expect("it encodes"))
        ),
        network.to_toml(),
        format!("thistle:{address}?amount=1.5&memo=two%20words"),
        format!("address,amount\n{address},1.5\n"),
        format!("\u{feff}Name;AMOUNT;Address;Memo\r\n\r\n\"a;b\";1,25;{address};hello\r\n"),
        seed_words(&Scene::seed(0)).to_string(),
        secret.view_key().expect("it has one"),
        secret.desk_key(network.id()).expect("it has one"),
        format!("address,amount\n{},1000000\n", view.address(UNBORN_NETWORK)),
        format!("thistle:{address}?amount=1&x-counted=0101010101010101.0202020202020202"),
        format!("rows-{}-1-500-20", hex::encode([7; 16])),
        hex::encode([7; 16]),
        "2028-02-29".to_owned(),
        "-1.500,00 cafe\u{301} thistle1…mnop".to_owned(),
        TRACE.to_owned(),
        toml::to_string(&Founders::new(network.seeds.clone())).expect("it encodes"),
        toml::to_string(&config).expect("it encodes"),
        serde_json::to_string(&Recorder::header(network)).expect("it encodes"),
    ];
    texts.map(String::into_bytes).into()
}
