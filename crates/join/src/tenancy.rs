//! Which node a seat was last given to.
//!
//! That is kept in a slot of the node key's, and not in a keyring, which may be one of several copies
//! or a backup. Each generation of the slot is one tenancy, so of two joins only one gets the next.

use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_client::{Client, Decision, Peeked};
use thistle_crypto::{Hash, SecretKey, sealed};
use thistle_money::Address;
use thistle_overlay::Stage;

use crate::{JoinError, error::unless_final, stalls::while_clear};

/// Where a node is set up.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Home {
    /// The whole path of its directory, on a machine that is not named.
    pub directory: String,
    /// Where others reach it.
    pub address: SocketAddr,
}

/// The variant number serves as the format's version: add variants, and change none.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Tenancy {
    /// The last node has handed over and ended.
    Vacant { handed_over: Option<Stage> },
    /// A node has the seat. Every stage of its own is later than `after`.
    Taken { home: Home, after: Stage, handed_over: Option<Stage> },
    /// A node may have been told to retire. Its disk would do so whenever it ran, whoever had the seat by then.
    Retiring,
}

impl Tenancy {
    pub fn handed_over(&self) -> Option<Stage> {
        match self {
            Self::Vacant { handed_over } | Self::Taken { handed_over, .. } => *handed_over,
            Self::Retiring => None,
        }
    }
}

/// What the network has of the node that holds a seat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tenant {
    /// The number of its tenancy, unless the record lies in a stalled cell, where no join can take
    /// the seat either.
    pub number: Option<u32>,
    /// The stage at which a node on this seat last finished leaving.
    pub handed_over: Option<Stage>,
}

/// What the slot shows.
pub(crate) struct Register {
    /// `None` if it was never written, or if a run that began a generation has not finished it.
    pub tenancy: Option<Tenancy>,
    /// The generation of the next tenancy.
    pub next: u32,
}

pub(crate) fn owner(client: &Client, secret: &SecretKey) -> SecretKey {
    SecretKey::from_seed(&secret.derive("thistle/seat-tenancy", &client.network().id()).0)
}

pub(crate) fn is_clear(client: &Client, secret: &SecretKey) -> bool {
    !client.stalls().contains(&Address::of(&owner(client, secret).public()))
}

/// The salt also tells two runs' equal tenancies apart.
fn sealing_key(secret: &SecretKey, salt: &[u8; 16]) -> Hash {
    secret.derive("thistle/seat-tenancy-seal", salt)
}

fn unseal(secret: &SecretKey, value: &[u8]) -> Option<Tenancy> {
    let (salt, rest) = value.split_first_chunk()?;
    borsh::from_slice(&sealed::open(&sealing_key(secret, salt), rest)?).ok()
}

/// It has a tenancy that is only proposed decided, or the next one could follow a rival that nobody has read.
pub(crate) async fn read(client: &Client, secret: &SecretKey) -> Result<Register, JoinError> {
    let (owner, mut backoff) = (owner(client, secret), client.backoff());
    loop {
        match unless_final(client.peek(owner.public()).await)? {
            None => backoff.wait().await,
            Some(Peeked::Empty { generation }) => {
                return Ok(Register { tenancy: None, next: generation });
            }
            Some(Peeked::Value { generation, mut value, decided, .. }) => {
                if !decided {
                    let decision = client.decide(&owner, generation, None, &value).await;
                    let Some(Decision::Decided(winner)) = unless_final(decision)? else {
                        backoff.wait().await;
                        continue;
                    };
                    value = winner;
                }
                let tenancy = unseal(secret, &value).ok_or(JoinError::NewerFormat)?;
                return Ok(Register { tenancy: Some(tenancy), next: generation.saturating_add(1) });
            }
            Some(Peeked::Spent(_)) => return Err(JoinError::KeyUsed),
        }
    }
}

/// Returns whether `generation` went to this very call.
pub(crate) async fn write(
    client: &Client,
    secret: &SecretKey,
    generation: u32,
    tenancy: &Tenancy,
) -> Result<bool, JoinError> {
    let (salt, bytes) =
        (client.random_bytes(), borsh::to_vec(tenancy).expect("encoding into memory cannot fail"));
    let value = [&salt[..], &sealed::seal(&sealing_key(secret, &salt), &bytes)].concat();
    let (owner, mut backoff) = (owner(client, secret), client.backoff());
    loop {
        match unless_final(client.decide(&owner, generation, None, &value).await)? {
            None => backoff.wait().await,
            Some(Decision::Decided(decided)) => return Ok(decided == value),
            Some(Decision::Moved { .. }) => return Ok(false),
            Some(Decision::Spent(_)) => return Err(JoinError::KeyUsed),
        }
    }
}

/// Records that the node at `home` has the seat of `secret`, whoever had it.
pub async fn register(
    client: &Client,
    secret: &SecretKey,
    home: &Home,
) -> Result<Tenant, JoinError> {
    let work = async {
        loop {
            let Register { tenancy, next } = read(client, secret).await?;
            let handed_over = tenancy.as_ref().and_then(Tenancy::handed_over);
            let tenant = |number| Ok(Tenant { number: Some(number), handed_over });
            let after = match tenancy {
                Some(Tenancy::Taken { home: own, .. }) if own == *home => return tenant(next - 1),
                Some(Tenancy::Taken { after, .. }) => after,
                Some(Tenancy::Vacant { .. }) | None => Stage::SEATED,
                Some(Tenancy::Retiring) => return Err(JoinError::Retiring),
            };
            let taken = Tenancy::Taken { home: home.clone(), after, handed_over };
            if write(client, secret, next, &taken).await? {
                return tenant(next);
            }
        }
    };
    match while_clear(client, || is_clear(client, secret), work).await {
        Err(JoinError::Stalled) => Ok(Tenant::default()),
        result => result,
    }
}

/// Ends the tenancy with this `number`, whose node has left. A later one is not touched.
pub async fn release(
    client: &Client,
    secret: &SecretKey,
    number: u32,
    handed_over: Option<Stage>,
) -> Result<(), JoinError> {
    let vacant = Tenancy::Vacant { handed_over };
    let work = async {
        if !write(client, secret, number.saturating_add(1), &vacant).await? {
            // A node that has left never took the order to retire.
            let Register { tenancy, next } = read(client, secret).await?;
            if matches!(tenancy, Some(Tenancy::Retiring)) && next == number.saturating_add(2) {
                write(client, secret, next, &vacant).await?;
            }
        }
        Ok(())
    };
    while_clear(client, || is_clear(client, secret), work).await
}

/// Keeps every join from the seat. The node with the tenancy `number` may be told to retire only after this.
pub async fn renounce(
    client: &Client,
    secret: &SecretKey,
    number: Option<u32>,
) -> Result<(), JoinError> {
    let work = async {
        loop {
            let Register { tenancy, next } = read(client, secret).await?;
            match tenancy {
                Some(Tenancy::Retiring) => return Ok(()),
                Some(Tenancy::Taken { .. }) | None if next.checked_sub(1) > number => {
                    return Err(JoinError::PassedOn);
                }
                _ if write(client, secret, next, &Tenancy::Retiring).await? => return Ok(()),
                _ => {}
            }
        }
    };
    while_clear(client, || is_clear(client, secret), work).await
}
