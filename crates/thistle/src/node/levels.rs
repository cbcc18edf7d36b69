//! What `status` says about upgrades.

use thistle_node::{LevelStatus, Phase, Status};

pub fn summary(status: &Status) -> String {
    let Some(LevelStatus { active, highest, next, .. }) = status.level else {
        return "none".into();
    };
    let next =
        next.map(|it| format!("; {} of {} members asked speak the next", it.ready, it.asked()));
    format!("{active}, speaks up to {highest}{}", next.unwrap_or_default())
}

pub fn advice(status: &Status) -> Option<String> {
    let LevelStatus { active, highest, is_outdated, next } = status.level?;
    let advice = match next {
        _ if is_outdated => {
            "Upgrade this node: the network has switched to a level that this release does not \
             speak. The node then returns by itself, for free."
        }
        Some(count) if highest == active && count.is_nearly_whole() => {
            "Upgrade this node now: nearly all members run a later release, so it loses its place \
             until it does too."
        }
        Some(count) if highest == active && count.ready > 0 => {
            "Upgrade this node soon: other members run a later release."
        }
        _ => return None,
    };
    Some(advice.into())
}

/// Whether the node is out of work until it is upgraded. Other advice would mislead.
pub fn is_held_up(status: &Status) -> bool {
    let is_shut_out = |it: LevelStatus| {
        let is_straggler =
            it.highest == it.active && it.next.is_some_and(|it| it.is_nearly_whole());
        it.is_outdated || is_straggler && status.phase == Phase::Joining
    };
    status.level.is_some_and(is_shut_out)
}
