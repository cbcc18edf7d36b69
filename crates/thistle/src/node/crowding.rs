//! What `thistle node status` says about nodes that share a machine or a provider.

use thistle_daemon::{BOARDS_VARIABLE, BoardStatus};
use thistle_node::{Crowding, Phase, Room, Spread, Status};
use thistle_overlay::Quorum;

pub fn summary(node: &Status) -> String {
    let machines = Vec::from_iter(node.crowded.iter().map(|it| it.machine.to_string()));
    match node.crowded_cells() {
        0 if node.phase == Phase::Aside => {
            "standing aside, so that this one crowds no group".into()
        }
        0 => "no cell depends on one machine".into(),
        cells => format!("{cells} cells would stall without {}", machines.join(" or ")),
    }
}

pub fn advice(node: &Status, quorum: Quorum) -> Vec<String> {
    let mut advice = Vec::new();
    if !node.gives_way_to.is_empty() && !matches!(node.phase, Phase::Retiring | Phase::Leaving) {
        let others = Vec::from_iter(node.gives_way_to.iter().map(|peer| peer.address.to_string()));
        let place =
            if node.room_at_provider == Some(Room::GivesWay) { "provider" } else { "machine" };
        advice.push(format!(
            "Keep the node running, or move it to another {place}. It stands aside because a group \
             may have only {} of one {place}, and {} are on this one. It keeps its seat, and comes \
             back by itself when there is room.",
            quorum.faults(),
            others.join(", ")
        ));
    }
    for claimant in &node.claimants {
        advice.push(format!(
            "The node at {} has asked for a place, and is not in yet. If it was deleted, run \
             `thistle node spread --forget {}`.",
            claimant.address, claimant.key
        ));
    }
    if let (Some(provider), Some(Room::CannotSpread), []) =
        (node.provider, node.room_at_provider, &node.crowded[..])
    {
        advice.push(format!(
            "Provider {provider} has more than {} members of one group, which would stall without \
             it. The network has too few members or providers to spread them, so move nodes to others.",
            quorum.faults()
        ));
    }
    // Whoever runs a whole network on a loopback address has no use for this.
    let is_devnet = |it: &&Crowding| it.machine.is_loopback() && it.members == node.members;
    for Crowding { machine, members, can_be_spread, .. } in
        node.crowded.iter().filter(|it| !is_devnet(it))
    {
        let is_own = *machine == node.whereabouts.address.ip().to_canonical();
        let remedy = match can_be_spread {
            false if is_own && node.spread == Some(Spread::Off) => {
                "Its nodes were told not to stand aside. See `thistle node spread --help`."
                    .to_owned()
            }
            true => "Its extra nodes stand aside by themselves. If this lasts, they are down or \
                     cannot reach each other, or are separate systems behind one address."
                .to_owned(),
            false => format!(
                "It runs {members} of the network's {} members, too many to spread. Move nodes to \
                 other machines, or add machines. Among {} machines or more, `thistle node spread on` \
                 at one of its nodes has the extra ones stand aside all the same.",
                node.members,
                quorum.size().div_ceil(quorum.faults().max(1))
            ),
        };
        advice.push(format!(
            "Machine {machine} has more than {} members of one group, which would stall for good \
             if it were lost. {remedy}",
            quorum.faults()
        ));
    }
    advice
}

pub fn board_advice(BoardStatus { folder, error }: &BoardStatus) -> Option<String> {
    let error = error.as_ref()?;
    Some(format!(
        "The node cannot use {folder}: {error}. If this machine has other nodes, they could crowd a \
         group together. Mend that folder, or give them all another in {BOARDS_VARIABLE}."
    ))
}
