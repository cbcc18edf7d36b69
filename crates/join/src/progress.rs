//! What a join has made durable so far.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::PublicKey;
use thistle_money::{Input, NetworkId, Origin};
use thistle_protocol::Peer;
use thistle_store::{Store, StoreError, StoreExt, Table};
use thistle_ticket::{Admission, Draw, Form, Ticket};

const TABLE: Table = Table(63);

/// The price, saved at the node key.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Funds {
    pub coin: Input,
    pub origin: Origin,
}

/// All that a ticket and its opening need.
pub(crate) struct Order {
    pub ticket: Ticket,
    pub origin: Origin,
    /// Where the shares are, since the group may change before they are revealed.
    pub holders: Vec<Peer>,
}

impl Order {
    pub fn funds(&self) -> Funds {
        Funds { coin: self.ticket.coin, origin: self.origin.clone() }
    }

    /// The value of its slot.
    pub fn encode(&self) -> Vec<u8> {
        let (funds, draw, holders) = (self.funds(), self.ticket.draw.clone(), self.holders.clone());
        let progress = match self.ticket.form {
            Form::Digest => Progress::OrderedDigest(funds, draw, holders),
            Form::Apart => Progress::OrderedApart(funds, draw, holders),
            form => Progress::Ordered(funds, draw, holders, form),
        };
        borsh::to_vec(&progress).expect("encoding into memory cannot fail")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (form, Funds { coin, origin }, draw, holders) = match borsh::from_slice(bytes).ok()? {
            Progress::OrderedDigest(funds, draw, holders) => (Form::Digest, funds, draw, holders),
            Progress::OrderedApart(funds, draw, holders) => (Form::Apart, funds, draw, holders),
            Progress::Ordered(funds, draw, holders, form) => (form, funds, draw, holders),
            Progress::Funded(_) | Progress::Admitted(_) => return None,
        };
        Some(Self { ticket: Ticket { draw, coin, form }, origin, holders })
    }
}

/// The variant number serves as the format's version: add variants, and change none. Orders are
/// the values of slots. Release 0.1.0 also kept its order on disk.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Progress {
    Funded(Funds),
    OrderedDigest(Funds, Draw, Vec<Peer>),
    Admitted(Admission),
    OrderedApart(Funds, Draw, Vec<Peer>),
    Ordered(Funds, Draw, Vec<Peer>, Form),
}

impl Progress {
    pub fn load(
        store: &dyn Store,
        network: NetworkId,
        node: &PublicKey,
    ) -> Result<Option<Self>, StoreError> {
        store.load(TABLE, &row(network, node))
    }

    pub fn save(
        &self,
        store: &mut dyn Store,
        network: NetworkId,
        node: &PublicKey,
    ) -> Result<(), StoreError> {
        store.save(TABLE, &row(network, node), self);
        store.sync()
    }
}

fn row(network: NetworkId, node: &PublicKey) -> Vec<u8> {
    [network.0.0, node.0].concat()
}

#[cfg(test)]
mod tests {
    use thistle_crypto::{Hash, hash};
    use thistle_money::{Amount, GenesisTree, OneTimeKey, Output};

    use super::*;

    #[test]
    fn the_format_of_an_order_is_pinned() {
        let node = PublicKey([2; 32]);
        let outputs = vec![Output { key: OneTimeKey(node), amount: Amount(3) }];
        let (coin, origin) = GenesisTree::new(Hash([1; 32]), outputs).unwrap().output(0).unwrap();
        let holders = vec![Peer { key: PublicKey([4; 32]), address: ([192, 0, 2, 1], 5).into() }];
        let draw = Draw { key: node, dealings: Vec::new() };
        let ticket = Ticket { draw, coin, form: Form::Digest };
        let mut order = Order { ticket, origin, holders };
        let bytes = order.encode();
        assert_eq!(
            hash("pin", &bytes).to_string(),
            "34e9f2a8cb67331a1a70714db498fe677bf5a53e899de504745e740db6a14201"
        );
        assert_eq!(Order::decode(&bytes).unwrap().encode(), bytes);
        order.ticket.form = Form::Apart;
        assert_eq!(order.encode(), [&[3], &bytes[1..]].concat());
        assert_eq!(Order::decode(&order.encode()).unwrap().ticket, order.ticket);
        order.ticket.form = Form::Escrowed;
        assert_eq!(order.encode(), [&[4], &bytes[1..], &[2]].concat());
        order.ticket.form = Form::Second(node);
        assert_eq!(order.encode(), [&[4], &bytes[1..], &[3], &node.0].concat());
        assert_eq!(Order::decode(&order.encode()).unwrap().ticket, order.ticket);
    }
}
