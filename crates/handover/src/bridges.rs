//! Where a member goes on answering between a change of view and its next seal.
//!
//! Its answers count only with those of its *survivors*: the members that have had the same seat in the group of
//! every view that it has had since it sealed, owed or not. A majority of them is one in each of those views, so any
//! hearing meets it. A bridge binds the node to nothing, and is not stored: a restart or a new level ends it.

use thistle_overlay::{Cell, Mandate, Position, Quorum, Seat};

use crate::territory::Patch;

/// Changes that outrun seals cut cells ever finer. Parts beyond these wait for their seal.
const MAX_BRIDGES: usize = 1024;

/// The survivors of each cell, up to the view before the present one.
#[derive(Default)]
pub(crate) struct Bridges(Vec<(Cell, Vec<Seat>)>);

impl Bridges {
    /// The mandate at `position`, which lies in the unsealed `patch`.
    pub fn mandate(&self, quorum: Quorum, patch: &Patch, position: Position) -> Option<Mandate> {
        let (_, survivors) = self.0.iter().find(|(cell, _)| cell.contains(position))?;
        let has_stayed = |seat: &Seat| survivors.iter().any(|it| it.is_same_incarnation(seat));
        Mandate::among(quorum, patch.group.clone(), has_stayed).filter(|_| patch.is_member)
    }

    /// Must see all patches whenever they are about to be given other views.
    pub fn pass(&mut self, quorum: Quorum, outgoing: &[Patch]) {
        let earlier = std::mem::take(&mut self.0);
        for patch in outgoing.iter().filter(|patch| patch.duty.is_custodian) {
            if patch.is_sealed() {
                self.0.push((patch.cell, patch.group.members().to_vec()));
                continue;
            }
            for (cell, survivors) in &earlier {
                let Some(part) = cell.intersection(patch.cell) else { continue };
                let stays = |seat: &&Seat| patch.is_member && patch.group.seats(seat);
                let survivors = Vec::from_iter(survivors.iter().filter(stays).copied());
                self.0.extend((survivors.len() >= quorum.majority()).then_some((part, survivors)));
            }
        }
        self.0.truncate(MAX_BRIDGES);
    }
}
