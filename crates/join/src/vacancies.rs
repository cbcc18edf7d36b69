//! Whether a seat that an operator owns is free for a new node.
//!
//! Nothing tells a dead node from one that is paused on a machine that cannot be reached. So a seat
//! is idle once every sign of its node is gone. If that node wakes after all, it and its successor are
//! two copies, of which the roster lets one run.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use thistle_client::Client;
use thistle_crypto::SecretKey;
use thistle_overlay::{Peer, Position, Seat, Stage};
use thistle_protocol::{Reply, Request};

use crate::error::unless_final;
use crate::stalls::while_clear;
use crate::tenancy::{self, Register, Tenancy};
use crate::{Home, JoinError, starts};

/// How long a seat's node gets to answer, and its group to agree before it is asked again.
const PATIENCE: Duration = Duration::from_secs(3);
/// How long a seat in doubt is watched. A silent member's grace period and its neighbours' turn are over by then.
const EVICTION: Duration = Duration::from_secs(90);
/// Seats that are looked at side by side.
const WINDOW: usize = 256;

/// A seat in a keyring.
pub struct Owned<'a> {
    /// Its node key.
    pub secret: SecretKey,
    /// Its place.
    pub position: Position,
    /// Whether a directory on this machine holds a node with that key, which has not left.
    pub is_in: Box<dyn Fn(&str) -> bool + 'a>,
}

/// What has become of a seat's last node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum State {
    /// It has left, or was evicted and is nowhere to be found.
    Idle,
    /// It is in this directory, whether or not it runs.
    Here(String),
    /// It answers at this address.
    Running(SocketAddr),
    /// It is a member at this address, and does not answer.
    Silent(SocketAddr),
    /// It was set up here, and has never run.
    Unstarted(Home),
    /// It was told to retire, and will if it ever runs again.
    Retiring,
    /// It gave the seat up for good.
    Retired,
    /// A stalled cell holds its position, its tenancy or its start, and so hides the answer.
    Stalled,
    /// It is no member, and may run at this address, to which no gateway forwards.
    Unreachable(SocketAddr),
}

/// A seat at one moment.
pub struct Sighting {
    /// What was seen.
    pub state: State,
    next_tenancy: u32,
    stage: Stage,
    handed_over: Option<Stage>,
}

impl Owned<'_> {
    /// Looks at the seat, for a new node whose address has been tested, if there is one.
    pub async fn look(&self, client: &Client, new: Option<&Home>) -> Result<Sighting, JoinError> {
        match while_clear(client, || self.is_clear(client), self.sight(client, new)).await {
            Err(JoinError::Stalled) => Ok(Sighting {
                state: State::Stalled,
                next_tenancy: 0,
                stage: Stage::ABSENT,
                handed_over: None,
            }),
            result => result,
        }
    }

    /// Gives the seat to the node at `home`. Returns false if any other has had it since `sighting`.
    pub async fn take(
        &self,
        client: &Client,
        sighting: &Sighting,
        home: &Home,
    ) -> Result<bool, JoinError> {
        let taken = Tenancy::Taken {
            home: home.clone(),
            after: sighting.stage.left(),
            handed_over: sighting.handed_over,
        };
        let write = tenancy::write(client, &self.secret, sighting.next_tenancy, &taken);
        match while_clear(client, || self.is_clear(client), write).await {
            Err(JoinError::Stalled) => Ok(false),
            result => result,
        }
    }

    /// False also if its tenancy does not answer soon.
    async fn was_given_to(&self, client: &Client, new: &Home) -> bool {
        let register = client.timeout(PATIENCE, tenancy::read(client, &self.secret)).await;
        let tenancy = register.and_then(Result::ok).and_then(|it| it.tenancy);
        matches!(tenancy, Some(Tenancy::Taken { home, .. }) if home == *new)
    }

    /// What a call to `address` says of a node that is no member.
    async fn call(&self, client: &Client, address: SocketAddr) -> State {
        let (node, was_relayed) =
            (Peer { key: self.secret.public(), address }, client.is_relayed());
        match client.with_patience(PATIENCE).call(node, Request::Payout).await {
            Ok(_) => State::Running(address),
            Err(_) if was_relayed || client.is_relayed() => State::Unreachable(address),
            Err(_) => State::Idle,
        }
    }

    fn is_clear(&self, client: &Client) -> bool {
        tenancy::is_clear(client, &self.secret)
            && !client.stalls().contains(&Request::SeatAt(self.position).address())
    }

    /// The tenancy is read first. One that begins later then spoils [`Self::take`].
    async fn sight(&self, client: &Client, new: Option<&Home>) -> Result<Sighting, JoinError> {
        let Register { tenancy, next } = tenancy::read(client, &self.secret).await?;
        let handed_over = tenancy.as_ref().and_then(Tenancy::handed_over);
        let seen = |state, stage| Ok(Sighting { state, next_tenancy: next, stage, handed_over });
        let fact = seat_at(client, self.position).await?;
        let fact = fact.filter(|(seat, _)| seat.key == self.secret.public());
        let stage = fact.map_or(Stage::SEATED, |(seat, _)| seat.stage);
        if fact.is_some_and(|(_, is_retired)| is_retired) {
            return seen(State::Retired, stage);
        }
        if let Some(Tenancy::Taken { home, .. }) = &tenancy
            && (self.is_in)(&home.directory)
        {
            return seen(State::Here(home.directory.clone()), stage);
        }
        // No other node can be at an address that the new one has.
        let is_other = |address| new.is_none_or(|new| new.address != address);
        let mut state = State::Idle;
        if let Some((seat, _)) = fact.filter(|(it, _)| is_other(it.address)) {
            state = self.call(client, seat.address).await;
            if matches!(state, State::Running(_)) {
                return seen(state, stage);
            } else if stage.is_live() {
                return seen(State::Silent(seat.address), stage);
            }
        }
        match tenancy {
            Some(Tenancy::Taken { home, after, .. })
                if stage.left() <= after && new != Some(&home) =>
            {
                match starts::first_address(client, &self.secret, next - 1).await? {
                    None => seen(State::Unstarted(home), stage),
                    Some(at) if is_other(at) => seen(self.call(client, at).await, stage),
                    Some(_) => seen(state, stage),
                }
            }
            Some(Tenancy::Retiring) => seen(State::Retiring, stage),
            Some(Tenancy::Vacant { .. }) => seen(State::Idle, stage),
            // An earlier run of this join has found it idle.
            Some(Tenancy::Taken { home, .. }) if new == Some(&home) => seen(State::Idle, stage),
            _ => seen(state, stage),
        }
    }
}

/// What a majority of the group at `position` says of the seat there.
async fn seat_at(client: &Client, position: Position) -> Result<Option<(Seat, bool)>, JoinError> {
    let (majority, mut backoff) = (client.network().quorum().majority(), client.backoff());
    for tries in 1.. {
        let (hasty, mut words) = (client.with_patience(PATIENCE * tries.min(8)), BTreeMap::new());
        let asked = hasty.ask_group(Request::SeatAt(position), |from, reply| {
            let Reply::SeatAt(word) = reply else { return None };
            words.insert(from.key, word);
            (words.values().filter(|it| **it == word).count() >= majority).then_some(word)
        });
        if let Some(word) = unless_final(asked.await)? {
            return Ok(word);
        }
        backoff.wait().await;
    }
    unreachable!("no run lasts for that many tries")
}

/// Gives an idle seat among `seats` to the node at `home`, and returns its index.
///
/// A member that has just died is not yet idle, so it waits for the eviction before it gives up.
/// It waits as long for a seat whose state is hidden, and then fails.
/// Any other seat may fall idle meanwhile, so each round looks at all of them.
/// `report` hears each change in the state of a seat that is passed over.
pub async fn take_any(
    client: &Client,
    seats: &[Owned<'_>],
    home: &Home,
    report: impl Fn(usize, &State),
) -> Result<Option<usize>, JoinError> {
    let end = client.now() + EVICTION;
    // A join that was cut short may have been given one already, which nobody else could then take.
    let is_given = async |index: usize| (index, seats[index].was_given_to(client, home).await);
    let given: Vec<_> = stream::iter(0..seats.len()).map(is_given).buffered(WINDOW).collect().await;
    let look = async |index: usize| (index, seats[index].look(client, Some(home)).await);
    let (mut reported, mut backoff) = (vec![State::Idle; seats.len()], client.backoff());
    loop {
        let (mut may_change, mut is_hidden) = (false, false);
        for wanted in [true, false] {
            let indices = given.iter().filter(|it| it.1 == wanted).map(|it| it.0);
            let mut looks = stream::iter(indices).map(&look).buffer_unordered(WINDOW);
            while let Some((index, sighting)) = looks.next().await {
                let sighting = sighting?;
                match &sighting.state {
                    State::Idle if seats[index].take(client, &sighting, home).await? => {
                        return Ok(Some(index));
                    }
                    State::Idle => may_change = true,
                    state => {
                        may_change |= matches!(state, State::Silent(_)) && client.now() < end;
                        is_hidden |= matches!(state, State::Stalled | State::Unreachable(_));
                        if std::mem::replace(&mut reported[index], state.clone()) != *state {
                            report(index, state);
                        }
                    }
                }
            }
        }
        if !may_change && !is_hidden {
            return Ok(None);
        } else if !may_change && client.now() >= end {
            return Err(JoinError::SeatUnknown);
        } else if is_hidden {
            // Only an answer, from any group, brings word that a stall has ended.
            let key = SecretKey::from_seed(&client.random_bytes()).public();
            client.timeout(PATIENCE, client.peek(key)).await;
        }
        backoff.wait().await;
    }
}

/// The state of each of `seats`, in order.
pub async fn survey(client: &Client, seats: &[Owned<'_>]) -> Result<Vec<State>, JoinError> {
    let looks = stream::iter(seats).map(async |seat| Ok(seat.look(client, None).await?.state));
    looks.buffered(WINDOW).collect::<Vec<_>>().await.into_iter().collect()
}
