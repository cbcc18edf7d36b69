//! The network file: all that a wallet or a new node needs in order to start.

use std::collections::BTreeSet;
use std::fmt;
use std::net::SocketAddr;

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};
use thistle_crypto::{Hash, hash};
use thistle_money::{Amount, Genesis, NetworkId};
use thistle_overlay::{Group, Peer, Quorum, Seat};

use crate::seeds::{self, Entry, NamedSeed, first_distinct};
use crate::{GatewayUrl, Level, Levels, MAX_GATEWAYS};

const FILE_VERSION: u32 = 1;

/// What genesis fixes besides the money.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rules {
    /// The size of groups.
    #[serde(rename = "f")]
    pub quorum: Quorum,
    /// What a seat costs, in base units.
    pub ticket_price: Amount,
    /// Commits to the first members and the level at which they begin. Only they ever need either.
    pub founders: Hash,
}

impl Rules {
    /// The rules of a network that `founders` start at the first level.
    pub fn new(quorum: Quorum, ticket_price: Amount, founders: &[Seat]) -> Self {
        Self::at_level(Level::FIRST, quorum, ticket_price, founders)
    }

    /// The same at `level`. So a founder begins where the others did, whichever release it runs.
    pub fn at_level(level: Level, quorum: Quorum, ticket_price: Amount, founders: &[Seat]) -> Self {
        let mut names: Vec<_> = founders.iter().map(|seat| (seat.position, seat.key)).collect();
        names.sort_unstable();
        let founders = match level {
            Level::FIRST => hash("thistle/founders", &names),
            _ => hash("thistle/founders-at-level", &(level, names)),
        };
        Self { quorum, ticket_price, founders }
    }

    /// The level at which the network began, if these are its `founders`, in any order.
    pub fn first_level(&self, founders: &[Seat]) -> Option<Level> {
        let mut levels = (Level::FIRST.0..=Levels::SPOKEN.highest.0).map(Level);
        levels.find(|it| Self::at_level(*it, self.quorum, self.ticket_price, founders) == *self)
    }

    /// The hash by which genesis commits to these rules.
    pub fn charter(&self) -> Hash {
        hash("thistle/charter", self)
    }
}

/// One network, and some nodes through which to find it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Network {
    id: NetworkId,
    genesis: Genesis,
    rules: Rules,
    /// First contacts. They are trusted as one group is: at most `f` of them may lie.
    pub seeds: Vec<Peer>,
    named_seeds: Vec<NamedSeed>,
    gateways: Vec<GatewayUrl>,
    /// Only a file without a fixed address needs to say it.
    stated_family: Option<Family>,
}

/// A kind of IP address. All members of a network have the same, so that each can reach every
/// other, and a wallet that reaches one reaches all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Family {
    /// IPv4.
    #[serde(rename = "IPv4")]
    V4,
    /// IPv6.
    #[serde(rename = "IPv6")]
    V6,
}

impl Family {
    /// The kind that `address` is.
    pub fn of(address: SocketAddr) -> Self {
        if address.ip().to_canonical().is_ipv4() { Self::V4 } else { Self::V6 }
    }
}

impl fmt::Display for Family {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if *self == Self::V4 { "IPv4" } else { "IPv6" })
    }
}

/// Why a network file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    /// It is not TOML of the right shape.
    #[error("this is not a network file: line {line}: {reason}")]
    Syntax {
        /// Where, from 1.
        line: usize,
        /// The parser's complaint. It does not quote the line, as a wrong file may hold secrets.
        reason: String,
    },
    /// It is from a later release.
    #[error("the network file has version {0}, and this program reads version 1: upgrade it")]
    Version(u32),
    /// Its parts do not belong together.
    #[error("the network file's id, rules and genesis do not match: get a fresh copy")]
    Altered,
    /// No answer from so few seeds could be believed.
    #[error("the network file has {found} distinct seeds, and needs at least {needed}")]
    TooFewSeeds {
        /// How many it has.
        found: usize,
        /// `f+1`.
        needed: usize,
    },
    /// It lists more gateways than a file may.
    #[error("a network file lists at most {MAX_GATEWAYS} gateways, and this has {0}")]
    TooManyGateways(usize),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    version: u32,
    id: NetworkId,
    family: Option<Family>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    gateways: Vec<GatewayUrl>,
    rules: Rules,
    genesis: Genesis,
    seeds: Vec<Entry>,
}

#[derive(Deserialize)]
struct Versioned {
    version: u32,
}

impl Network {
    /// The network of `genesis`, which must commit to `rules`. Of more than `3f+1` seeds only the
    /// first are kept, since a larger set could hold more than `f` liars.
    pub fn new(genesis: Genesis, rules: Rules, listed: Vec<Peer>) -> Result<Self, NetworkError> {
        Self::with_names(genesis, rules, listed, Vec::new())
    }

    /// The same with `named` seeds too, of which the first `3f+1` are kept.
    pub fn with_names(
        genesis: Genesis,
        rules: Rules,
        fixed: Vec<Peer>,
        named: Vec<NamedSeed>,
    ) -> Result<Self, NetworkError> {
        if genesis.charter != rules.charter() {
            return Err(NetworkError::Altered);
        }
        let seeds = first_distinct(fixed, rules.quorum.size(), |seed| seed.key);
        let named_seeds = first_distinct(named, rules.quorum.size(), |seed| seed.key);
        let keys = seeds.iter().map(|seed| seed.key).chain(named_seeds.iter().map(|seed| seed.key));
        let (found, needed) = (BTreeSet::from_iter(keys).len(), rules.quorum.witnesses());
        if found < needed {
            return Err(NetworkError::TooFewSeeds { found, needed });
        }
        let (id, gateways) = (genesis.id(), Vec::new());
        Ok(Self { id, genesis, rules, seeds, named_seeds, gateways, stated_family: None })
    }

    /// The same network, with the `listed` gateways in place of its own. Repeats are left out.
    pub fn with_gateways(self, listed: &[GatewayUrl]) -> Result<Self, NetworkError> {
        if listed.len() > MAX_GATEWAYS {
            return Err(NetworkError::TooManyGateways(listed.len()));
        }
        let firsts = listed.iter().enumerate().filter(|(at, url)| !listed[..*at].contains(url));
        Ok(Self { gateways: firsts.map(|(_, url)| url.clone()).collect(), ..self })
    }

    /// Where a wallet without UDP can have its datagrams forwarded. They are not trusted.
    pub fn gateways(&self) -> &[GatewayUrl] {
        &self.gateways
    }

    /// The seeds that are found by name. They are trusted as a group of their own.
    pub fn named_seeds(&self) -> &[NamedSeed] {
        &self.named_seeds
    }

    /// The group that the named seeds make, once they have `introduced` these nodes. In a file with
    /// no more seeds than a group has, all count together.
    pub fn named_group(&self, introduced: impl IntoIterator<Item = Peer>) -> Vec<Peer> {
        let is_one_group = self.seeds.len() + self.named_seeds.len() <= self.quorum().size();
        let fixed = self.seeds.iter().copied().filter(|_| is_one_group);
        first_distinct(fixed.chain(introduced).collect(), self.quorum().size(), |peer| peer.key)
    }

    /// Whether `f` silent liars could keep a newcomer out, if only `remaining` fixed seeds are left.
    pub fn is_worn(&self, remaining: usize) -> bool {
        remaining < self.quorum().majority()
    }

    /// This network with the members of `group` as its fixed seeds, unless the group is short.
    ///
    /// They are replaced all together. Liars never leave, so a list in which only the leavers were
    /// replaced would fill up with them.
    pub fn renewed(&self, group: &Group) -> Option<Self> {
        let seeds: Vec<Peer> = group.members().iter().map(Seat::peer).collect();
        // A short one would count together with the named seeds, and their liars would add up.
        let is_whole = seeds.len() == self.quorum().size();
        is_whole.then(|| Self { seeds, stated_family: None, ..self.clone() })
    }

    /// The hash of genesis, which every signature names.
    pub fn id(&self) -> NetworkId {
        self.id
    }

    /// The one transaction without inputs.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// What genesis fixes besides the money.
    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    /// The size of groups and quorums.
    pub fn quorum(&self) -> Quorum {
        self.rules.quorum
    }

    /// The kind of address that its members have: that of most fixed seeds, unless the file says.
    pub fn family(&self) -> Family {
        let v6 = self.seeds.iter().filter(|seed| Family::of(seed.address) == Family::V6).count();
        self.stated_family.unwrap_or(if 2 * v6 > self.seeds.len() {
            Family::V6
        } else {
            Family::V4
        })
    }

    /// Reads a network file.
    pub fn from_toml(text: &str) -> Result<Self, NetworkError> {
        let syntax = |error: toml::de::Error| {
            let before = text.bytes().take(error.span().map_or(0, |span| span.start));
            let line = 1 + before.filter(|byte| *byte == b'\n').count();
            NetworkError::Syntax { line, reason: error.message().to_owned() }
        };
        let Versioned { version } = toml::from_str(text).map_err(syntax)?;
        if version != FILE_VERSION {
            return Err(NetworkError::Version(version));
        }
        let file: File = toml::from_str(text).map_err(syntax)?;
        if file.id != file.genesis.id() {
            return Err(NetworkError::Altered);
        }
        let (fixed, named) = seeds::by_kind(file.seeds);
        let network = Self::with_names(file.genesis, file.rules, fixed, named)?;
        Self { stated_family: file.family, ..network }.with_gateways(&file.gateways)
    }

    /// Writes a network file.
    pub fn to_toml(&self) -> String {
        let Self { id, genesis, rules, seeds, named_seeds, gateways, stated_family: family } =
            self.clone();
        let seeds = seeds::entries(seeds, named_seeds);
        toml::to_string(&File {
            version: FILE_VERSION,
            id,
            family,
            gateways,
            rules,
            genesis,
            seeds,
        })
        .expect("a network is always valid TOML")
    }
}
