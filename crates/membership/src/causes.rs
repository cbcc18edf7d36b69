//! Counts why members leave, and why this node asks others about members.

use thistle_overlay::Seat;

/// A juror sits in about 7 juries.
const GROUNDS_KEPT: usize = 8;

#[derive(Default)]
pub struct Causes {
    /// By name, in the order in which the names first came up. `docs/membership.md` lists them.
    counts: Vec<(String, u64)>,
    grounds: Vec<(Seat, &'static str)>,
}

impl Causes {
    /// Counts one under the name that `parts` make.
    pub fn count(&mut self, parts: &[&str]) {
        let is_named = |(name, _): &&mut (String, u64)| name.split('.').eq(parts.iter().copied());
        match self.counts.iter_mut().find(is_named) {
            Some((_, count)) => *count += 1,
            None => self.counts.push((parts.join("."), 1)),
        }
    }

    pub fn all(&self) -> &[(String, u64)] {
        &self.counts
    }

    /// Notes that `seat` has left, as this node had endorsed.
    pub fn count_endorsed(&mut self, seat: Seat, ground: Ground) {
        self.count(&["endorsed", ground.name()]);
        if self.grounds.len() == GROUNDS_KEPT {
            self.grounds.remove(0);
        }
        self.grounds.push((seat, ground.name()));
    }

    pub fn grounds(&self) -> &[(Seat, &'static str)] {
        &self.grounds
    }
}

/// The evidence on which a juror endorses.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ground {
    Request,
    QuickSilence,
    LongSilence,
    Idleness,
    OldLevel,
    Equivocation,
}

impl Ground {
    pub fn name(self) -> &'static str {
        match self {
            Self::Request => "request",
            Self::QuickSilence => "quick_silence",
            Self::LongSilence => "long_silence",
            Self::Idleness => "idleness",
            Self::OldLevel => "old_level",
            Self::Equivocation => "equivocation",
        }
    }
}

/// Why a node ends its incarnation and keeps its seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Motive {
    /// Its disk cannot serve yet.
    NotReady,
    /// Its machine or provider has too many members in one group.
    Aside,
}

impl Motive {
    pub fn name(self) -> &'static str {
        match self {
            Self::NotReady => "not_ready",
            Self::Aside => "aside",
        }
    }
}

/// How a fact was proven to this node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    Votes,
    Certificate,
    Bulletin,
    Batch,
    Rumour,
    Pages,
}

impl Origin {
    pub fn name(self) -> &'static str {
        match self {
            Self::Votes => "votes",
            Self::Certificate => "certificate",
            Self::Bulletin => "bulletin",
            Self::Batch => "batch",
            Self::Rumour => "rumour",
            Self::Pages => "pages",
        }
    }
}
