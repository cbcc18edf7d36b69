//! This release in a network that has gone on to the next level.

use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use thistle_daemon::{Hooks, NodeDirectory, control};
use thistle_node::{Config, Node};
use thistle_protocol::{Level, Levels};
use thistle_runtime::Driver;

use crate::operator::found;
use crate::support::{Folder, free_address, wait_until};

const NEXT: Level = Level(Levels::SPOKEN.highest.0 + 1);

/// A node that speaks the next level, for as long as the test lasts.
struct Later(Weak<()>);

impl Hooks for Later {
    type Machine = Node;

    fn configure(&mut self, config: &mut Config) {
        config.membership.levels = Levels { lowest: Levels::SPOKEN.highest, highest: NEXT };
        config.membership.grace = Duration::from_secs(9);
    }

    fn wrap(&mut self, node: Node, _: &mut Driver) -> Node {
        node
    }

    fn node(machine: &mut Node) -> &mut Node {
        machine
    }

    fn after_turn(&mut self, _: &mut Node, _: &mut Driver) -> ControlFlow<()> {
        self.0.upgrade().map_or(ControlFlow::Break(()), |_| ControlFlow::Continue(()))
    }
}

#[test]
fn a_join_says_to_upgrade() {
    let folder = Folder::new();
    found(&folder, 7);
    std::thread::scope(|scope| {
        let (test, paths) = (Arc::new(()), (0..7).map(|n| folder.path(format!("n{n}"))));
        for path in paths.clone() {
            let (node, hooks) = (NodeDirectory::open(path).unwrap(), Later(Arc::downgrade(&test)));
            scope.spawn(move || thistle_daemon::run(&node, hooks).unwrap());
        }
        wait_until("all have switched", || {
            let level = |path: PathBuf| control::status(&path).ok()?.node.level;
            paths.clone().all(|path| level(path).is_some_and(|it| it.active == NEXT))
        });
        let at = free_address();
        let join = format!("node join --dir new --wallet launch/treasury --listen {at}");
        folder.refuses(&join, "Upgrade, and run this again");
    });
}
