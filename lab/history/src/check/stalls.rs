//! Whether the recorded faults can have stalled a cell for good.

use thistle_overlay::{Cell, Position, Quorum};

/// A node that was a sound member all along, or one whose fault outlasts the run.
#[derive(Clone, Copy)]
pub struct Node {
    pub position: Position,
    pub is_lost: bool,
}

/// Whether some address of `cell` has over `f` lost nodes before it has a majority of sound ones.
pub fn can_stall(cell: Cell, nodes: &[Node], quorum: Quorum) -> bool {
    search(cell, nodes, 63, [quorum.witnesses(), quorum.majority()])
}

/// The `nodes` agree above `bit`. Nearer ones have left so many lost and sound nodes to be met.
fn search(cell: Cell, nodes: &[Node], bit: u32, [lost, sound]: [usize; 2]) -> bool {
    let count_lost = |nodes: &[Node]| nodes.iter().filter(|it| it.is_lost).count();
    let all_lost = count_lost(nodes);
    if all_lost < lost || nodes.len() - all_lost < sound {
        return all_lost >= lost;
    }
    let (ones, zeros): (Vec<_>, Vec<_>) =
        nodes.iter().partition(|it| it.position.0 >> bit & 1 == 1);
    let Some(next) = bit.checked_sub(1) else { return false };
    if ones.is_empty() || zeros.is_empty() {
        return search(cell, nodes, next, [lost, sound]);
    }
    [(0, &zeros, &ones), (1, &ones, &zeros)].into_iter().any(|(value, near, far)| {
        let (near_lost, near_sound) = (count_lost(near), near.len() - count_lost(near));
        cell.intersection(Cell::new(1 << bit, value << bit)).is_some()
            && match near_sound < sound {
                true => {
                    near_lost >= lost
                        || search(cell, far, next, [lost - near_lost, sound - near_sound])
                }
                false => search(cell, near, next, [lost, sound]),
            }
    })
}
