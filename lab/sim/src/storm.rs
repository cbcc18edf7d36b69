//! The random part of a trial.

use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::failure::Checked;
use crate::trial::Trial;

macro_rules! actions {
    ($($method:ident: $weights:tt $($essential:ident)?,)*) => {
        /// Each thing that can happen in a storm, with its usual shares.
        pub const ACTIONS: &[Action] = &[$(Action {
            name: stringify!($method),
            weights: $weights,
            is_essential: !stringify!($($essential)?).is_empty(),
            perform: |trial| trial.$method().happened(),
        },)*];
    };
}

#[derive(Clone, Copy)]
pub struct Action {
    pub name: &'static str,
    /// In an open storm, and in a siege. One with neither happens only where nodes share machines, or act as a large fleet.
    pub weights: [u32; 2],
    /// No seed turns it off.
    pub is_essential: bool,
    perform: fn(&mut Trial) -> bool,
}

impl std::fmt::Debug for Action {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.name)
    }
}

/// An action that may find nothing to act on returns an `Option`.
trait Happened {
    fn happened(self) -> bool;
}

impl Happened for () {
    fn happened(self) -> bool {
        true
    }
}

impl Happened for Option<()> {
    fn happened(self) -> bool {
        self.is_some()
    }
}

actions! {
    partition: [3, 1],
    blindfold: [3, 0],
    sieve: [4, 3],
    gag: [3, 8] essential,
    change_links: [2, 0],
    lift_one: [9, 6] essential,
    clear_sky: [2, 1] essential,

    crash: [4, 1],
    crash_before_commit: [3, 1],
    bounce: [3, 2],
    blackout: [1, 0],
    pause: [2, 2],
    revive: [10, 5] essential,
    skew: [1, 0],
    move_address: [1, 0],
    renumber: [2, 0],
    wall: [2, 0],
    copy_node: [2, 0],

    shun: [6, 0],
    wipe: [3, 0],
    back_up: [2, 0],
    roll_back: [3, 0],
    unmount: [3, 0],
    remount: [2, 0] essential,
    lend_disk: [2, 0],
    return_disk: [3, 0],
    leave: [1, 0],
    retire: [2, 2],
    buy_ticket: [8, 0] essential,
    interrupt_join: [4, 0],
    join: [8, 0] essential,

    evict: [0, 10] essential,
    grant: [0, 12] essential,
    rumour: [0, 6],
    convene: [0, 14] essential,

    open_duel: [5, 5] essential,
    offer_by_hand: [6, 3],
    offer_by_client: [3, 0],
    offer_child: [3, 0],
    offer_child_by_hand: [3, 0],
    strand_settle: [3, 1],
    read: [4, 1] essential,

    pay: [8, 0] essential,
    crash_wallet: [2, 0],
    copy_wallet: [1, 0],

    crash_machine: [0, 0],
    destroy_machine: [0, 0],
    crash_crowd: [0, 0],
}

impl Trial {
    pub fn storm(&mut self) -> Checked {
        if self.shape.is_siege {
            self.thin_out()?;
        }
        for _ in 0..self.shape.steps {
            let (action, _) = *self
                .shape
                .actions
                .choose_weighted(&mut self.random, |(_, weight)| *weight)
                .expect("some actions are essential");
            if (action.perform)(self) {
                self.outcome.tally.add(action.name, 1);
                // Most steps come in a rush, to land inside one handover. Some wait out an eviction.
                let longest = if self.random.random_ratio(1, 4) {
                    self.shape.lull
                } else {
                    self.shape.links.delay * 20
                };
                let pause = self.moment(longest);
                self.run_for(pause)?;
                self.forgive_if_whole();
            }
        }
        Ok(())
    }
}
