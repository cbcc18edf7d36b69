//! Commands beside a cheat's note that no majority decides.

use std::time::Duration;

use thistle_client::{Client, Inbox};
use thistle_crypto::{Hash, SecretKey, hash};
use thistle_daemon::{Config, Founding, NodeDirectory};
use thistle_money::{
    Amount, Coin, Lock, OneTimeKey, Output, Paid, Payee, Spend, WalletAddress, WalletKeys,
};
use thistle_overlay::Quorum;
use thistle_protocol::Request;
use thistle_runtime::Driver;

use crate::support::{Folder, TOKEN, free_address};

fn secret(coin: u32) -> SecretKey {
    SecretKey::from_seed(&hash("coin", &coin).0)
}

/// Posts a note about a coin of the genesis, and gives the spend that would make it true.
async fn promise(client: &Client, founding: &Founding, coin: u32, address: WalletAddress) -> Spend {
    let (input, origin) = founding.tree.output(coin).unwrap();
    let coins = [Coin { input, origin: origin.clone(), address_number: 0, tweak: Hash::default() }];
    let payees = [Payee::Wallet { address, amount: input.amount, memo: "".into() }];
    let (keys, entropy) = (WalletKeys::from_seed(&[1; 32]), hash("entropy", &coin));
    let payment = keys.view().pay(founding.network.id(), &coins, &payees, &entropy).unwrap();
    let Paid::Wallet { note, .. } = &payment.paid[0] else { panic!("a wallet gets a note") };
    client.post(Inbox::of(&address), note).await.unwrap();
    payment.assembled.spend(&secret(coin), origin).unwrap()
}

#[test]
fn send_all_sends_the_rest_and_says_so() {
    let folder = Folder::new();
    let names: Vec<_> = (0..7).map(|index| format!("n{index}")).collect();
    let create = |name| NodeDirectory::create(folder.path(name), &Config::new(free_address()));
    let directories: Vec<_> = names.iter().map(|name| create(name).unwrap()).collect();
    let peers: Vec<_> = directories.iter().map(NodeDirectory::peer).collect();
    let coin = |it| Output { key: OneTimeKey(secret(it).public()), amount: Amount::TOKEN };
    let founding =
        Founding::new(Quorum::default(), Amount::TOKEN, &peers, vec![coin(0), coin(1)]).unwrap();
    founding.install(&directories).unwrap();
    let start = |name| folder.start(&format!("node run --dir {name}"), &format!("{name}.log"));
    let mut nodes: Vec<_> = names.iter().map(start).collect();
    names.iter().for_each(|name| folder.wait_until_sealed(name));
    let [alice, bob]: [WalletAddress; 2] =
        ["alice", "bob"].map(|it| folder.create_wallet(it, "n0/network.toml").parse().unwrap());

    let (mut driver, mut host) = Driver::host(&founding.network).unwrap();
    let client = host.client().with_patience(Duration::from_secs(60));
    let pay_and_cheat = async move {
        client.write_and_settle(&promise(&client, &founding, 0, alice).await).await.unwrap();
        let spend = promise(&client, &founding, 1, alice).await;
        let vouches = Some(client.write_with(&spend, Vec::new(), true).await.unwrap().short);
        let lock = Lock { key: spend.key, tx: spend.signed().unwrap().tx };
        client.call(peers[0], Request::Settle { lock, vouches }).await.unwrap();
        assert!(client.write(&promise(&client, &founding, 1, bob).await).await.is_err());
    };
    driver.block_on(&mut host, pay_and_cheat).unwrap();
    nodes.drain(5..).for_each(|mut node| node.kill());

    let sent = folder.output(&format!("wallet --dir alice send {bob} all --timeout 300"));
    let notices = String::from_utf8(sent.stderr).unwrap();
    assert!(sent.status.success() && notices.contains("This may not be all"), "{notices}");
    let balance = folder.json("wallet --dir alice balance");
    assert!(balance["spendable"] == 0 && balance["complete"] == false, "{balance}");
    assert_eq!(folder.synced_balance("bob"), TOKEN);
}
