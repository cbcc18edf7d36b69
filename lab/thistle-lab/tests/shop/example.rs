//! The examples, as the manual runs them.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::json;

use crate::market::{FORTUNE, Guard, Market, address};

#[test]
fn the_example_bills_and_refunds_once_though_it_is_run_twice() {
    let market = Market::open(None);
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/shop.py");
    let (shop, customer) = (&market.shop.full, address(&market.customer));
    let run = |is_owed: bool| {
        let mut python = Command::new("python3");
        python.args([script, &shop.url, "order 17", "2500000", customer.as_str().unwrap()]);
        python.env("THISTLE_TOKEN", &shop.token).env("no_proxy", "127.0.0.1");
        let mut child =
            Guard(python.stdout(Stdio::piped()).spawn().expect("this test needs python3"));
        let mut lines =
            BufReader::new(child.0.stdout.take().unwrap()).lines().map(Result::unwrap).peekable();
        let request = lines.next_if(|line| line.starts_with("Please pay "));
        assert_eq!(request.is_some(), is_owed);
        if let Some(line) = request {
            market.pay("order", &json!(line["Please pay ".len()..]), 2_500_000, "");
        }
        let rest = Vec::from_iter(lines);
        assert!(
            child.0.wait().unwrap().success() && rest[1].starts_with("Refunded in transaction"),
            "{rest:?}"
        );
        rest
    };
    assert_eq!(run(true), run(false));
    assert_eq!(market.events(shop, 3).len(), 3);
    market.await_balance(&market.customer, FORTUNE);
}

#[test]
#[ignore = "needs Go, Java and openapi-generator-cli"]
fn a_generated_client_bills_pays_and_checks_the_proof() {
    let market = Market::open(None);
    let (shop, payer) = (&market.shop.receive, &market.customer.full);
    let mut run =
        Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/generated-client/run"));
    run.args([&shop.url, &shop.token, &payer.url, &payer.token]).env("no_proxy", "127.0.0.1");
    let output = run.output().unwrap();
    assert_eq!(
        String::from_utf8_lossy(&output.stdout),
        "completes: true 5000000000\npaid: order 17\nfinal: true\nmany: 2 2 2 5\nhealth: ok true\n",
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    market.await_balance(&market.shop, 5_000_000_006);
}
