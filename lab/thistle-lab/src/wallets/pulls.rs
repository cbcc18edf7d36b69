//! Asks the sites for their history, a few parts at a time.
//!
//! So it takes whatever room the run's link has, and live news never queues behind more than those parts.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    sync::{Mutex, mpsc::Sender},
};

use super::remote::Call;

/// About 2 MB, which is 50 ms at 300 Mbit/s.
const PARTS_AT_ONCE: usize = 8;

#[derive(Default)]
pub struct Pulls(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    /// The oldest first.
    offers: VecDeque<(SocketAddr, Sender<Call>)>,
    asked: Vec<SocketAddr>,
}

impl Pulls {
    pub fn offer(&self, site: SocketAddr, calls: &Sender<Call>) {
        self.change(|queue| queue.offers.push_back((site, calls.clone())));
    }

    pub fn arrived(&self, site: SocketAddr) {
        self.change(|Queue { asked, .. }| {
            _ = asked.iter().position(|it| *it == site).map(|place| asked.swap_remove(place))
        });
    }

    /// The site is gone, and others get its turns.
    pub fn forget(&self, site: SocketAddr) {
        self.change(|queue| {
            queue.offers.retain(|(other, _)| *other != site);
            queue.asked.retain(|other| *other != site);
        });
    }

    /// How many parts have yet to be asked for.
    pub fn waiting(&self) -> usize {
        self.0.lock().expect("no holder panics").offers.len()
    }

    fn change(&self, change: impl FnOnce(&mut Queue)) {
        let mut queue = self.0.lock().expect("no holder panics");
        change(&mut queue);
        while queue.asked.len() < PARTS_AT_ONCE
            && let Some((site, calls)) = queue.offers.pop_front()
        {
            queue.asked.push(site);
            _ = calls.send(Call::Pull);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn few_parts_are_under_way_at_once_and_a_lost_site_gives_up_its_turns() {
        let pulls = Pulls::default();
        let [(lost, lost_calls), (kept, kept_calls)] = [1, 2].map(|port| {
            let (site, (calls, heard)) = (([127, 0, 0, 1], port).into(), mpsc::channel());
            (0..20).for_each(|_| pulls.offer(site, &calls));
            (site, heard)
        });
        let asked = || [&lost_calls, &kept_calls].map(|it| it.try_iter().count());
        assert_eq!(asked(), [PARTS_AT_ONCE, 0]);
        pulls.forget(lost);
        assert_eq!(asked(), [0, PARTS_AT_ONCE]);
        pulls.arrived(kept);
        assert_eq!((asked(), pulls.waiting()), ([0, 1], 19 - PARTS_AT_ONCE));
    }
}
