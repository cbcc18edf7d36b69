//! Members that should stand aside, and that liars keep from it.

use std::time::Duration;

use thistle_overlay::{Cell, Position, Roster, Seat, cells, crowding_machines};
use thistle_world::Id;

use crate::trial::Trial;

/// How long an answer to a leaver's notice shows that its sender runs.
const WORD_LASTS: Duration = Duration::from_secs(1);

impl Trial {
    /// Whether `id` serves and has given notice, and must stay because over `f` liars ignore that.
    /// It cannot tell them from a lost machine, whose members its going could bring into one group.
    pub fn is_hemmed_in(&self, id: Id, roster: &Roster) -> bool {
        let status = self.world.node(id).map(|node| node.status());
        let status = status.filter(|it| it.is_serving() && !it.gives_way_to.is_empty());
        let Some(own) = status.and(roster.get(&self.world.peer(id).key)) else { return false };
        let is_mute = |seat: &&Seat| {
            self.world.id_of(&seat.key).is_some_and(|other| {
                let answered = self.oracle.notices_answered.get(&(other, id));
                self.world.is_lying(other)
                    && answered.is_none_or(|at| self.world.now() - *at > WORD_LASTS)
            })
        };
        let mute = |members: &[Position]| {
            let seats = members.iter().filter_map(|position| roster.at(*position));
            Vec::from_iter(seats.filter(is_mute).map(Seat::peer))
        };
        let positions = Vec::from_iter(roster.live().iter().map(|seat| seat.position));
        let around = |count: usize| {
            let all = cells(&positions, count, Cell::ALL).into_iter();
            all.map(|(_, members)| members).filter(|members| members.contains(&own.position))
        };
        let quorum = self.shape.quorum;
        around(quorum.size() + 1).any(|next| mute(&next).len() > quorum.faults())
            || around(2 * quorum.size()).any(|near| {
                crowding_machines(mute(&near), quorum).iter().any(|it| *it != own.machine())
            })
    }
}

#[cfg(test)]
mod tests {
    use thistle_node::Phase;
    use thistle_protocol::{Message, Notice};
    use thistle_world::{Plan, Verdict, World};

    use super::*;

    /// Groups of 4, so `f` is 1. Nodes 3, 4, 5 and 0 make up the lower one, and 0 and 5 share a
    /// machine. Nodes 1 and 2 are next in line. Those in `deaf` get no leaver's notice.
    fn one_stands_aside(deaf: &[usize]) -> bool {
        let positions = (0..6).map(|node| Position(((node + 3) % 6) << 61)).collect();
        let mut world =
            World::found(Plan { nodes: 6, machines: 5, faults: 1, positions, ..Plan::default() });
        let deaf = Vec::from_iter(deaf.iter().map(|node| world.nodes()[*node]));
        world.filter(move |sent| match sent.message {
            Message::Notice(Notice::Leaving) if deaf.contains(&sent.to) => Verdict::Drop,
            _ => Verdict::Pass,
        });
        world.run_for(Duration::from_secs(400));
        let aside = world.honest_nodes().filter(|(_, node)| node.status().phase == Phase::Aside);
        aside.count() == 1
    }

    #[test]
    fn a_member_stands_aside_unless_over_f_ignore_its_notice() {
        for deaf in 1..=4 {
            assert!(one_stands_aside(&[deaf]), "only f ignore its notice, and it stays: {deaf}");
        }
        assert!(!one_stands_aside(&[1, 3]), "it goes although over f ignore its notice");
    }
}
