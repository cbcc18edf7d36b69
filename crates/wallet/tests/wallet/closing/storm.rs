//! Statements at random copies, among payments, outages, crashes, restores, wrong clocks and lying payers.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use thistle_books::DAY_MS;
use thistle_crypto::hash;
use thistle_protocol::Request;
use thistle_store::MemoryStore;
use thistle_wallet::Clock;
use thistle_world::Filter;

use super::{
    HOUR_MS, RIGHT, Role, Statement, WALL_MS, by, closing, copy, open_with, scene, statement,
    up_to, with_clock,
};
use crate::freshness::drop_requests;
use crate::town::{Holder, Town, plain, seeds};

const STEPS: u32 = 150;

const SLOW: Clock = Clock::Wall(|| WALL_MS.get() - 3 * DAY_MS);
const FAST: Clock = Clock::Wall(|| WALL_MS.get() + DAY_MS);
const STOPPED: Clock = Clock::Wall(|| 0);

const OUTAGES: [fn(&Request) -> bool; 3] = [
    |_| true,
    |it| matches!(it, Request::Accept { .. }),
    |it| matches!(it, Request::Write { .. } | Request::Post { .. }),
];

/// The complete statements, with their last days.
type Filed = Rc<RefCell<Vec<(u64, Statement)>>>;

struct Member {
    holder: Holder,
    role: Role,
    outage: Option<Filter>,
}

impl Member {
    fn restart(&mut self, town: &mut Town, is_wiped: bool, clock: Clock, is_online: bool) {
        town.crash(&self.holder);
        let disk = if is_wiped { MemoryStore::new() } else { self.holder.disk.clone() };
        self.holder = open_with(town, self.role, disk, by(clock));
        self.outage.take().into_iter().for_each(|it| town.world.lift(it));
        let wallet = self.holder.wallet.clone();
        if is_online {
            drop(town.world.spawn(self.holder.id, async move { wallet.go_online() }));
        }
    }
}

/// Returns how many complete statements were compared with an earlier one while the faults lasted.
fn storm(seed: u64) -> usize {
    let mut draws = 0_u32;
    let mut below = |end: usize| {
        draws += 1;
        usize::from(hash("closing-storm", &(seed, draws)).0[0]) % end
    };
    let (mut town, shop, mut payer) = scene(seed, &[1000; 4]);
    let third = if seed.is_multiple_of(2) { Role::Seed } else { Role::Desk };
    if third == Role::Desk {
        town.ask(&shop, async |wallet| wallet.admit_desks().await).unwrap();
    }
    let mut members =
        Vec::from([Role::Seed, third, Role::Watcher, Role::Watcher].map(|role| Member {
            holder: copy(&mut town, role),
            role,
            outage: None,
        }));
    members.push(Member { holder: shop, role: Role::Seed, outage: None });
    let filed = Filed::default();
    for _ in 0..STEPS {
        let member = &mut members[below(5)];
        let (id, wallet) = (member.holder.id, member.holder.wallet.clone());
        let units = 1 + below(20) as u64;
        match below(16) {
            0 | 1 => WALL_MS.set(WALL_MS.get() + below(24) as u64 * HOUR_MS),
            2 | 3 if member.role == Role::Seed => {
                drop(town.start(&member.holder, plain(&payer, units)))
            }
            4 | 5 => {
                let clock = [RIGHT, SLOW, FAST, STOPPED][below(4)];
                payer = with_clock(&mut town, &payer, clock);
                town.send(&payer, plain(&member.holder, units)).unwrap();
            }
            6 => match member.outage.take() {
                Some(outage) => town.world.lift(outage),
                None => {
                    let lost = OUTAGES[below(OUTAGES.len())];
                    member.outage = Some(drop_requests(&mut town, &member.holder, lost));
                }
            },
            7 => {
                let clock = [RIGHT, RIGHT, SLOW, SLOW, FAST][below(5)];
                member.restart(&mut town, below(3) == 0, clock, below(2) == 0);
            }
            8..11 => drop(town.world.spawn(id, async move { wallet.sync().await })),
            _ => {
                let (day, filed) = (WALL_MS.get() / DAY_MS - below(3) as u64, filed.clone());
                let file = async move {
                    let rows = statement(wallet, day).await;
                    filed.borrow_mut().extend(rows.map(|it| (day, it)));
                };
                drop(town.world.spawn(id, file));
            }
        }
        town.world.run_for(Duration::from_millis([20, 200, 1500][below(3)]));
    }

    WALL_MS.set(WALL_MS.get() + 3 * DAY_MS);
    let (yesterday, mut first) = (WALL_MS.get() / DAY_MS - 1, BTreeMap::new());
    members.iter_mut().for_each(|it| it.restart(&mut town, false, RIGHT, false));
    for (day, rows) in filed.borrow().iter() {
        assert_eq!(first.entry(*day).or_insert(rows.clone()), rows, "seed {seed}, day {day}");
    }
    let mut copies = Vec::from_iter(members.into_iter().map(|it| (it.role, it.holder)));
    copies.sort_by_key(|(role, _)| *role == Role::Watcher);
    copies.iter().for_each(|(_, it)| _ = town.sync(it));
    copies.extend([Role::Seed, Role::Watcher].map(|role| (role, copy(&mut town, role))));
    // What was collected only now may be dated today.
    WALL_MS.set(WALL_MS.get() + DAY_MS);
    for (role, copy) in &copies {
        town.sync(copy);
        let balance = copy.balance().spendable.0.cast_signed();
        assert_eq!(closing(&mut town, copy, yesterday + 1), Ok(balance), "seed {seed}, {role:?}");
        for (day, rows) in &first {
            let found = up_to(&mut town, copy, *day);
            assert_eq!(found.as_ref(), Ok(rows), "seed {seed}, day {day}, {role:?}");
        }
    }
    filed.borrow().len() - first.len()
}

#[test]
fn every_complete_statement_of_a_period_is_the_same_and_every_ended_day_can_be_closed() {
    let seeds = seeds("THISTLE_CLOSING_SEEDS", 0..24);
    let compared = seeds.clone().map(storm).sum::<usize>();
    assert!(compared >= 5 * seeds.count(), "only {compared} statements were compared");
}
