//! Text formats. Each input is offered to all of them.

use std::{
    fmt::{Debug, Display},
    net::SocketAddr,
    str::FromStr,
};

use thistle_crypto::{Hash, Signature};
use thistle_daemon::{Config, Founders};
use thistle_history::{Recorder, check_lines};
use thistle_lab::trace::Trace;
use thistle_money::{Amount, Note, WalletAddress};
use thistle_protocol::Network;
use thistle_wallet::{PaymentProof, PaymentUri};
use thistle_wallet_cli::{decoders, seed_words};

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

pub fn feed(input: &[u8]) -> bool {
    let network = SAMPLES.network.id();
    let files =
        [decoders::sheet(input, network), Trace::read(input).is_ok(), check_lines(input).is_ok()];
    let Ok(text) = str::from_utf8(input) else { return files.contains(&true) };
    let accepted = [
        survives::<Amount>(text),
        survives::<Hash>(text),
        survives::<Signature>(text),
        survives::<WalletAddress>(text),
        survives::<Note>(text),
        survives::<PaymentProof>(text),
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
        TRACE.to_owned(),
        toml::to_string(&Founders::new(network.seeds.clone())).expect("it encodes"),
        toml::to_string(&config).expect("it encodes"),
        serde_json::to_string(&Recorder::header(network)).expect("it encodes"),
    ];
    texts.map(String::into_bytes).into()
}
