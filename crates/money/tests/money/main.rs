//! The money rules, tested through the crate's public interface.

mod notes;
mod properties;
mod refusals;
mod steering;
mod text;
mod vectors;

use thistle_crypto::{Hash, hash};
use thistle_money::{
    Amount, Coin, Delivery, Genesis, GenesisTree, NetworkId, Note, Paid, Payee, Payment, Steering,
    WalletKeys,
};

/// A network in which Alice holds every genesis coin.
struct World {
    tree: GenesisTree,
    genesis: Genesis,
    network: NetworkId,
    alice: WalletKeys,
    bob: WalletKeys,
    coins: Vec<Coin>,
}

impl World {
    fn new(amounts: &[u64]) -> World {
        World::with_charter(entropy(0), amounts)
    }

    fn with_charter(charter: Hash, amounts: &[u64]) -> World {
        let alice = WalletKeys::from_seed(b"alice");
        let grants: Vec<_> =
            amounts.iter().map(|amount| (alice.view().public(), Amount(*amount))).collect();
        let deliveries = Delivery::to_all(&grants, &entropy(1)).unwrap();
        let tree = GenesisTree::new(
            charter,
            deliveries.iter().map(|grant| grant.input().output()).collect(),
        )
        .unwrap();
        let genesis = tree.genesis();
        let notes = (0..)
            .zip(&deliveries)
            .map(|(index, grant)| grant.note(tree.output(index).unwrap().1, "").unwrap());
        let coins = notes.map(|note| alice.view().open(&note, &genesis).unwrap().coin).collect();
        World {
            tree,
            genesis,
            network: genesis.id(),
            alice,
            bob: WalletKeys::from_seed(b"bob"),
            coins,
        }
    }

    fn to_bob(&self, amount: u64, memo: &str) -> Payee {
        Payee::Wallet {
            address: self.bob.view().address(self.network),
            amount: Amount(amount),
            memo: memo.to_owned(),
        }
    }

    /// Alice pays `amount` to Bob out of all her coins, with change.
    fn pay_bob(&self, amount: u64, seed: u64) -> Payment {
        self.pay_bob_steered(amount, seed, &Steering::default())
    }

    fn pay_bob_steered(&self, amount: u64, seed: u64, steering: &Steering) -> Payment {
        let payees =
            [self.to_bob(amount, "thanks"), Payee::Own(Amount(self.genesis.supply.0 - amount))];
        self.alice
            .view()
            .pay_steered(self.network, &self.coins, &payees, &entropy(seed), steering)
            .unwrap()
    }
}

fn entropy(seed: u64) -> Hash {
    hash("test", &seed)
}

fn note(paid: &Paid) -> &Note {
    let Paid::Wallet { note, .. } = paid else { panic!("{paid:?} has no note") };
    note
}

fn change(paid: &Paid) -> &Coin {
    let Paid::Own(coin) = paid else { panic!("{paid:?} is not change") };
    coin
}
