//! What `status` says about a node's address, copies of it, and peers of another release.

use thistle_daemon::Status;
use thistle_node::Reach;
use thistle_runtime::WIRE_VERSION;

pub fn summary(status: &Status) -> &'static str {
    match status.node.whereabouts.reach {
        _ if status.is_reachable() => "reachable",
        Reach::Untested if status.traffic.silent_s < Status::SILENCE_S => "in doubt",
        _ => "not reached",
    }
}

pub fn advice(status: &Status) -> Vec<String> {
    let Status { address, configured_address, traffic, .. } = status;
    let (whereabouts, mut advice) = (status.node.whereabouts, Vec::new());
    if !traffic.other_versions.is_empty() {
        let peers = traffic.other_versions.iter();
        let named: Vec<_> =
            peers.map(|it| format!("{} (version {})", it.address, it.version)).collect();
        advice.push(format!(
            "Upgrade the older side: this node speaks wire version {WIRE_VERSION}, and cannot talk \
             to these members: {}.",
            named.join(", ")
        ));
    }
    advice.extend(match (whereabouts.reach, whereabouts.seen_at) {
        (Reach::Blocked, seen_at) => Some(format!(
            "Strangers cannot reach {address}, so the node loses its place until they can.{} Let \
             UDP through to that port from anywhere, or correct `advertise` and restart.",
            seen_at.map(|at| format!(" Its neighbours hear it from {at}.")).unwrap_or_default()
        )),
        _ if !traffic.other_versions.is_empty() || status.is_reachable() => None,
        _ if traffic.silent_s >= Status::SILENCE_S => Some(format!(
            "Nothing reaches the node. Let UDP through to {address}, and check that other nodes are up. \
             If all that it knew have left, put a current network.toml in its directory."
        )),
        (Reach::Unanswered, _) => Some(format!(
            "Too few neighbours answer to test {address}. Check the network, and that they are up."
        )),
        _ => Some(format!("Ask again in 10 s: the node is testing whether strangers can reach {address}.")),
    });
    if address != configured_address && status.is_reachable() {
        advice.push(format!(
            "{configured_address} does not lead to this node, so it has moved to {address}. \
             Correct `advertise`, if that is for good."
        ));
    }
    advice.extend(whereabouts.copy_at.map(|copy| {
        format!(
            "Another copy of this node was started at {copy}, and was told to stop. Remove it, or \
             it takes the seat when this one is down."
        )
    }));
    advice
}
