//! Looks out for groups that have gone silent far away.
//!
//! Nodes that fill a prefix [watch](crate::liveness::watch) only each other, so all can be lost unnoticed. Each
//! node therefore pings a random member now and then, and follows a silent one's group for a while.

use std::time::Duration;

use rand::seq::IndexedRandom;
use thistle_crypto::PublicKey;
use thistle_overlay::Position;
use thistle_protocol::Time;

use crate::context::Context;
use crate::liveness::census::Census;

/// Each member is pinged this often on average, so one of each group every 2 s.
const PAUSE: Duration = Duration::from_secs(15);
/// Long enough for the host to list the group's cells as stalled.
const FOLLOWED_FOR: Duration = Duration::from_secs(60);

pub struct Patrol {
    due: Time,
    sample: Option<(Position, Census)>,
    /// The group of the last tick's silent sample, and when it was pinged.
    suspect: Option<(Time, Census)>,
    /// The groups that have missed more than `f` members since.
    followed: Vec<(Time, Census)>,
}

impl Patrol {
    pub fn new(context: &Context) -> Self {
        // Nodes that start together must not sample together.
        let due = context.now + PAUSE * u32::from(context.key.0[0]) / 256;
        Self { due, sample: None, suspect: None, followed: Vec::new() }
    }

    pub fn echoed(&mut self, from: &PublicKey, nonce: u64) {
        let groups = self.suspect.iter_mut().chain(&mut self.followed).map(|(_, census)| census);
        let sample = self.sample.iter_mut().map(|(_, census)| census);
        groups.chain(sample).for_each(|census| census.echoed(from, nonce));
    }

    /// The silent members of the groups that are being followed, each with when it was first pinged.
    pub fn silent(&self) -> impl Iterator<Item = (PublicKey, Time)> {
        self.followed
            .iter()
            .flat_map(|(since, census)| census.unanswered().iter().map(|peer| (peer.key, *since)))
    }

    pub fn tick(&mut self, context: &mut Context) {
        let (now, quorum) = (context.now, context.quorum());
        self.followed.extend(self.suspect.take());
        self.followed.retain(|(since, census)| {
            census.missing() > quorum.faults() && now - *since < FOLLOWED_FOR
        });
        self.followed.iter().for_each(|(_, census)| census.ask(context));
        if let Some((position, _)) = self.sample.take().filter(|(_, it)| it.missing() > 0) {
            let group = context.book.roster().group(position);
            self.suspect = Some((now, Census::of(context, group.members())));
        }
        // A smaller fleet cannot lose more than a group, and still work anywhere.
        let live = context.book.roster().live();
        if self.due <= now
            && live.len() > quorum.size() + quorum.majority()
            && let Some(&seat) = live.choose(&mut context.random)
        {
            self.due = now + PAUSE;
            self.sample = Some((seat.position, Census::of(context, &[seat])));
        }
    }
}
