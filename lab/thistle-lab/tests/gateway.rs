//! `thistle-lab gateway`.

use std::process::Command;

use serde_json::Value;

fn report(options: &str) -> Value {
    let mut command = Command::new(env!("CARGO_BIN_EXE_thistle-lab"));
    let output = command.arg("gateway").args(options.split(' ')).output().unwrap();
    serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"))
}

#[test]
fn every_wallet_that_a_gateway_holds_is_paid() {
    let report = report("--nodes 7 --wallets 20 --payments 1");
    assert!(report["violations"] == 0 && report["wallets_paid"] == 20, "{report}");
    assert_eq!(report["gateway"]["forbidden_datagrams"], 0);
}

#[test]
#[ignore = "it takes three minutes"]
fn a_full_gateway_at_its_default_rate_gets_a_payment_to_each_wallet_in_two_minutes() {
    assert_eq!(report("--payments 20")["wallets_paid"], 5000, "some still wait");
}

#[test]
#[ignore = "it takes five minutes"]
#[should_panic(expected = "payments still wait")] // Known bug: upkeep-fills-a-gateway-after-a-rush
fn a_gateway_carries_payments_again_soon_after_a_minute_of_overload() {
    let report = report("--wallets 1250 --mbit-per-s 8 --payments 10 --rush-per-s 80");
    assert_eq!(report["wallets_paid"], 1250);
    assert!(!report["rush"]["after"].is_null(), "payments still wait: {report}");
}
