//! Making a network. It takes only the founders' public keys and addresses.

use std::collections::BTreeSet;
use std::fmt;
use std::path::Path;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use thistle_money::{Amount, GenesisTree, Output};
use thistle_overlay::{Peer, Quorum, Seat};
use thistle_program::files::{GENESIS_FILE, NETWORK_FILE, Readers, replace};
use thistle_protocol::{Level, Levels, Network, Rules, first_seeds};

use crate::config::check_reachable;
use crate::files::{self, Version};
use crate::{DaemonError, NodeDirectory};

/// The name of the list of founders, beside a new network's file.
pub const FOUNDERS_FILE: &str = "founders.toml";

/// A list of founders. As text it is TOML, and two lists written one after the other are a list.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Founders {
    #[serde(default, rename = "version", skip_serializing)]
    _version: Version,
    founders: Vec<Peer>,
}

impl Founders {
    /// The list of `founders`.
    pub fn new(founders: Vec<Peer>) -> Self {
        Self { _version: Version, founders }
    }

    /// The founders in the file at `path`.
    pub fn read(path: &Path) -> Result<Vec<Peer>, DaemonError> {
        Ok(files::read_toml::<Self>(path)?.founders)
    }
}

impl fmt::Display for Founders {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&toml::to_string(self).map_err(|_| fmt::Error)?)
    }
}

/// A new network.
pub struct Founding {
    /// What wallets and nodes need. The first founders are its seeds, at most `f` of a machine.
    pub network: Network,
    /// The first members, in the order given.
    pub founders: Vec<Seat>,
    /// The genesis outputs, with their proofs.
    pub tree: GenesisTree,
}

impl Founding {
    /// Seats `founders`, and makes the genesis that pays `outputs`.
    pub fn new(
        quorum: Quorum,
        ticket_price: Amount,
        founders: &[Peer],
        outputs: Vec<Output>,
    ) -> Result<Self, DaemonError> {
        Self::at_level(Levels::SPOKEN.highest, quorum, ticket_price, founders, outputs)
    }

    /// The same for a network that begins at `level`.
    pub fn at_level(
        level: Level,
        quorum: Quorum,
        ticket_price: Amount,
        founders: &[Peer],
        outputs: Vec<Output>,
    ) -> Result<Self, DaemonError> {
        check_founders(quorum, founders)?;
        if ticket_price == Amount::ZERO {
            return Err(DaemonError::Founders("a ticket must cost something".into()));
        }
        let seats = Rules::spread_founders(quorum, founders);
        let rules = Rules::at_level(level, quorum, ticket_price, &seats);
        let tree = GenesisTree::new(rules.charter(), outputs)?;
        let network = Network::new(tree.genesis(), rules, first_seeds(quorum, founders))?;
        Ok(Self { network, founders: seats, tree })
    }

    /// Writes `network.toml`, `founders.toml` and `genesis.bin`, none of which is secret.
    pub fn write(&self, folder: &Path) -> Result<(), DaemonError> {
        let founders = Founders::new(self.founders.iter().map(Seat::peer).collect());
        [
            (GENESIS_FILE, self.tree.to_bytes()),
            (FOUNDERS_FILE, founders.to_string().into_bytes()),
            // Last, so that a folder with a network file is complete.
            (NETWORK_FILE, self.network.to_toml().into_bytes()),
        ]
        .iter()
        .try_for_each(|(name, bytes)| Ok(replace(&folder.join(name), bytes, Readers::Anyone)?))
    }

    /// Gives each of `nodes` its founder's seat.
    pub fn install(&self, nodes: &[NodeDirectory]) -> Result<(), DaemonError> {
        nodes.par_iter().try_for_each(|node| node.found(&self.network, &self.founders))
    }
}

fn check_founders(quorum: Quorum, founders: &[Peer]) -> Result<(), DaemonError> {
    let refuse = |reason: String| Err(DaemonError::Founders(reason));
    let (count, needed, faults) = (founders.len(), quorum.size(), quorum.faults());
    if count < needed {
        return refuse(format!("there are {count}, and f = {faults} needs at least {needed}"));
    }
    let (mut keys, mut addresses) = (BTreeSet::new(), BTreeSet::new());
    for &Peer { key, address } in founders {
        check_reachable(address)?;
        let first = founders[0].address;
        if address.is_ipv4() != first.is_ipv4() {
            return refuse(format!(
                "{first} and {address} cannot reach each other; give all IPv4 addresses, or all IPv6"
            ));
        }
        if !key.is_well_formed() {
            return refuse(format!("{key} is not a node's key"));
        }
        if !keys.insert(key) {
            return refuse(format!("the key {key} is listed twice"));
        }
        if !addresses.insert(address) {
            return refuse(format!("the address {address} is listed twice"));
        }
    }
    Ok(())
}
