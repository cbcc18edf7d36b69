//! A client whose only gateway is a socket of this test.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::time::Duration;

use thistle_crypto::Hash;
use thistle_money::Address;
use thistle_protocol::Network;
use thistle_runtime::Driver;

#[test]
fn a_client_says_why_its_gateway_is_of_no_use() {
    let door = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("ws://{}/thistle", door.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut caller in door.incoming().flatten() {
            BufReader::new(&caller).lines().map_while(Result::ok).find(String::is_empty);
            _ = caller.write_all(b"HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\n\r\n");
        }
    });
    let file = Network::from_toml(include_str!("../../protocol/tests/vectors/network.toml"));
    let network = file.unwrap().with_gateways(&[url.parse().unwrap()]).unwrap();
    let (mut driver, mut host) = Driver::host_without_udp(&network).unwrap();
    let client = host.client();
    client.look_up(Address(Hash::default()));
    let failed = client.timeout(Duration::from_secs(60), async {
        while client.gateway_failures().is_empty() {
            client.sleep(Duration::from_millis(10)).await;
        }
    });
    driver.block_on(&mut host, failed).unwrap();
    let words = format!(" The gateway {url} failed: HTTP error: 400 Bad Request.");
    assert_eq!(client.gateway_failures(), words);
}
