//! Agrees keys with the members ahead, so that no payment waits for a Diffie-Hellman between nodes.

use std::time::Duration;

use thistle_overlay::Roster;
use thistle_protocol::Time;
use thistle_runtime::Driver;

/// The keys of so many members take half a MiB. In a larger fleet a node first waits until it has work.
const SMALL_FLEET: usize = 4_096;
/// Acknowledgements since the start.
const SOME_WORK: u64 = 1_000;
/// About a millisecond.
const AGREEMENTS_PER_TURN: usize = 48;
/// A roster that has changed is gone through again this often.
const INTERVAL: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Agreement {
    /// The roster's version when the last pass began.
    version: Option<u64>,
    /// How many members the pass under way has done.
    done: Option<usize>,
    rests_until: Time,
}

impl Agreement {
    /// Does a little, after a turn of a node that has signed so many `acknowledgements`.
    pub fn advance(&mut self, driver: &mut Driver, roster: &Roster, acknowledgements: u64) {
        if self.done.is_none() && self.version != Some(roster.version()) {
            let is_worth_it =
                (1..=SMALL_FLEET).contains(&roster.live().len()) || acknowledgements >= SOME_WORK;
            if is_worth_it && driver.now() >= self.rests_until {
                driver.keep_agreed(|key| {
                    roster.get_resident(key).is_some_and(|it| it.stage.is_live())
                });
                (self.version, self.done) = (Some(roster.version()), Some(0));
                self.rests_until = driver.now() + INTERVAL;
            }
        }
        if let Some(done) = self.done {
            let rest = (done..).zip(roster.live().iter().skip(done));
            let last = rest.filter(|(_, seat)| driver.agree(seat.key)).nth(AGREEMENTS_PER_TURN - 1);
            self.done = last.map(|(index, _)| index + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use thistle_crypto::{Hash, SecretKey, hash};
    use thistle_money::NetworkId;
    use thistle_overlay::{Peer, Quorum, Seat};
    use thistle_protocol::Rules;

    use super::*;

    /// How many members of a fleet of `size` are left to agree with after so many turns.
    fn left_over(size: u32, acknowledgements: u64, turns: usize) -> usize {
        let address = "127.0.0.1:0".parse().unwrap();
        let secret = |number: u32| SecretKey::from_seed(&hash("member", &number).0);
        let peers = Vec::from_iter((0..size).map(|it| Peer { key: secret(it).public(), address }));
        let seats: Vec<Seat> = Rules::seat_founders(&peers);
        let roster = Roster::new(Quorum::default(), seats);
        let mut driver = Driver::bind(address, secret(0), NetworkId(Hash([0; 32]))).unwrap();
        let mut agreement = Agreement::default();
        (0..turns).for_each(|_| agreement.advance(&mut driver, &roster, acknowledgements));
        peers.iter().filter(|peer| driver.agree(peer.key)).count()
    }

    #[test]
    fn keys_are_agreed_a_few_at_a_time_but_not_by_an_idle_node_of_a_large_fleet() {
        assert_eq!(left_over(100, 0, 1), 100 - AGREEMENTS_PER_TURN);
        assert_eq!(left_over(100, 0, 3), 0);
        assert_eq!(left_over(4_200, SOME_WORK - 1, 100), 4_200);
        assert_eq!(left_over(4_200, SOME_WORK, 100), 0);
    }
}
