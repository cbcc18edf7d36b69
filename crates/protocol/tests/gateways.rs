//! Gateways in the network file.

use thistle_protocol::{GatewayUrl, MAX_GATEWAYS, Network};

const RELEASED: &str = include_str!("vectors/network.toml");

fn file(urls: &[impl std::fmt::Debug]) -> String {
    RELEASED.replacen("\n[rules]", &format!("gateways = {urls:?}\n\n[rules]"), 1)
}

#[test]
fn listing_gateways_keeps_the_network_and_a_file_without_them_is_written_as_before() {
    let (old, text) =
        (Network::from_toml(RELEASED).unwrap(), file(&["wss://a.example/x", "ws://[::1]:9"]));
    let new = Network::from_toml(&text).unwrap();
    assert_eq!((new.id(), new.gateways().len(), new.to_toml()), (old.id(), 2, text));
    assert_eq!(new.with_gateways(&[]).unwrap().to_toml(), RELEASED);
    assert_eq!(Network::from_toml(&file(&["ws://a", "ws://a"])).unwrap().gateways().len(), 1);
}

#[test]
fn a_url_gives_its_host_and_port() {
    for (text, parts) in [
        ("wss://a.example", (true, "a.example", 443)),
        ("ws://192.0.2.1/a/b", (false, "192.0.2.1", 80)),
        ("wss://[2001:db8::1]/", (true, "2001:db8::1", 443)),
        ("ws://localhost:7480", (false, "localhost", 7480)),
    ] {
        let url: GatewayUrl = text.parse().unwrap();
        assert_eq!((url.is_secure(), url.host(), url.port()), parts);
    }
}

#[test]
fn a_bad_url_or_too_many_are_refused_with_the_reason() {
    let long = format!("ws://a/{}", "b".repeat(512));
    let bad = "a.example https://a ws:// ws://me@a ws://a:0 ws://a:70000 ws://a/?b ws://a#b ws://ä \
               ws://192.0.2 ws://192.0.2.1:0 ws://::1 ws://[fe80::1%1]:1";
    for url in bad.split(' ').chain(["", "ws://a/b c", "ws://a/\r\nb", &long]) {
        let error = Network::from_toml(&file(&[url])).unwrap_err().to_string();
        assert!(error.contains("line 3: a gateway is ws://"), "{url}: {error}");
    }
    let error = Network::from_toml(&file(&["ws://a"; MAX_GATEWAYS + 1])).unwrap_err();
    assert!(error.to_string().contains("at most 256 gateways"));
}
