//! The 64-bit space in which nodes and addresses lie, and its subsets.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use thistle_crypto::Hash;

/// A point in the overlay. No two nodes share one, so the first 64 bits of an address already
/// order all nodes by their XOR distance from it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Position(pub u64);

impl Position {
    /// Where a hash lies: its first 8 bytes, big-endian.
    pub fn of(hash: &Hash) -> Self {
        let [a, b, c, d, e, f, g, h, ..] = hash.0;
        Self(u64::from_be_bytes([a, b, c, d, e, f, g, h]))
    }

    /// The XOR distance to `other`.
    pub fn distance(self, other: Self) -> u64 {
        self.0 ^ other.0
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// All positions that share their first `depth` bits. Ordered by first position, then by depth.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct Prefix {
    first: Position,
    depth: u8,
}

impl Prefix {
    /// The whole space.
    pub const ROOT: Self = Self { first: Position(0), depth: 0 };

    /// The first `depth` bits of `position`, or all 64 if `depth` is more.
    pub fn of(position: Position, depth: u8) -> Self {
        let depth = depth.min(64);
        Self { first: Position(position.0 & Self::mask(depth)), depth }
    }

    fn mask(depth: u8) -> u64 {
        !u64::MAX.checked_shr(depth.into()).unwrap_or(0)
    }

    /// How many bits are fixed.
    pub fn depth(self) -> u8 {
        self.depth
    }

    /// The lowest position inside.
    pub fn first(self) -> Position {
        self.first
    }

    /// The highest position inside.
    pub fn last(self) -> Position {
        Position(self.first.0 | !Self::mask(self.depth))
    }

    /// Whether `position` is inside.
    pub fn contains(self, position: Position) -> bool {
        self.cell().contains(position)
    }

    /// The prefix that is `bits` shorter, or the root.
    #[must_use]
    pub fn widened(self, bits: u8) -> Self {
        Self::of(self.first, self.depth.saturating_sub(bits))
    }

    /// The longest prefix that holds both.
    #[must_use]
    pub fn hull(self, other: Self) -> Self {
        self.cell().hull(other.cell()).prefix()
    }

    /// The lower and the upper half. A single position is both of its own halves.
    pub fn halves(self) -> [Self; 2] {
        [self.first, self.last()].map(|end| Self::of(end, self.depth + 1))
    }

    /// The prefixes inside this one that are `bits` longer, or as long as can be, in order.
    pub fn parts(self, bits: u8) -> Vec<Self> {
        let halve = |parts: Vec<Self>, _| parts.into_iter().flat_map(Self::halves).collect();
        (0..bits.min(64 - self.depth)).fold(vec![self], halve)
    }

    /// The same set of positions, as a cell.
    pub fn cell(self) -> Cell {
        Cell { mask: Self::mask(self.depth), value: self.first.0 }
    }
}

impl BorshDeserialize for Prefix {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (first, depth) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::of(first, depth))
    }
}

impl fmt::Debug for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.cell(), f)
    }
}

/// All positions that have given values at given bits. Under XOR distance the addresses that
/// share a group form such a set, and it is not always a prefix.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct Cell {
    value: u64,
    mask: u64,
}

impl Cell {
    /// The whole space.
    pub const ALL: Self = Self { mask: 0, value: 0 };

    /// The positions that agree with `value` on the bits of `mask`.
    pub fn new(mask: u64, value: u64) -> Self {
        Self { mask, value: value & mask }
    }

    /// The lowest position inside.
    pub fn first(self) -> Position {
        Position(self.value)
    }

    /// How many bits are fixed. Each halves the cell.
    pub fn fixed_bits(self) -> u32 {
        self.mask.count_ones()
    }

    /// The share of all positions that lie inside.
    pub fn share(self) -> f64 {
        1.0 / (1_u128 << self.fixed_bits()) as f64
    }

    /// The share of all positions that lie inside and below `position`.
    pub fn share_below(self, position: Position) -> f64 {
        // They agree with `position` down to some bit, which is 1 there and 0 in them.
        let parting = (0..64).filter(|bit| (position.0 >> bit) & 1 == 1);
        let lower = parting.map(|bit| Self::new(u64::MAX << bit, position.0 ^ (1 << bit)));
        lower.filter_map(|cell| cell.intersection(self)).map(Self::share).sum()
    }

    /// The longest prefix that holds the whole cell.
    pub fn prefix(self) -> Prefix {
        Prefix::of(self.first(), self.mask.leading_ones() as u8)
    }

    /// Whether `position` is inside.
    pub fn contains(self, position: Position) -> bool {
        position.0 & self.mask == self.value
    }

    /// Whether all of `other` is inside.
    pub fn covers(self, other: Self) -> bool {
        self.mask & !other.mask == 0 && self.contains(other.first())
    }

    /// The positions in both cells, if there are any.
    pub fn intersection(self, other: Self) -> Option<Self> {
        ((self.value ^ other.value) & self.mask & other.mask == 0)
            .then_some(Self { mask: self.mask | other.mask, value: self.value | other.value })
    }

    /// Disjoint cells that together hold the positions of this cell that are in none of `others`.
    pub fn without(self, others: impl IntoIterator<Item = Self>) -> Vec<Self> {
        others.into_iter().fold(vec![self], |pieces, other| {
            pieces.into_iter().flat_map(|piece| piece.without_one(other)).collect()
        })
    }

    fn without_one(mut self, other: Self) -> Vec<Self> {
        if self.intersection(other).is_none() {
            return vec![self];
        }
        let mut pieces = Vec::new();
        while let Some(bit) = (other.mask & !self.mask).checked_ilog2().map(|index| 1 << index) {
            self.mask |= bit;
            pieces.push(Self { value: self.value | (!other.value & bit), ..self });
            self.value |= other.value & bit;
        }
        pieces
    }

    /// The smallest cell that covers both.
    #[must_use]
    pub fn hull(self, other: Self) -> Self {
        Self::new(self.mask & other.mask & !(self.value ^ other.value), self.value)
    }

    /// The lowest position inside that is not below `from`. A scan of a store uses it to jump
    /// over the gaps in a cell.
    pub fn next_from(self, from: Position) -> Option<Position> {
        let Some(index) = ((from.0 ^ self.value) & self.mask).checked_ilog2() else {
            return Some(from);
        };
        // Some bit at or above the first wrong one must go from 0 to 1. Take the lowest that may.
        let may_rise = !from.0 & (!self.mask | self.value) & (u64::MAX << index);
        let bit = 1u64.checked_shl(may_rise.trailing_zeros())?;
        let below = bit - 1;
        Some(Position((from.0 & !below) | bit | (self.value & below)))
    }
}

impl BorshDeserialize for Cell {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (value, mask) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::new(mask, value))
    }
}

/// A cell's name is its bits from the top, with `x` for a free one and `*` for all the rest.
impl fmt::Display for Cell {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for bit in (self.mask.trailing_zeros()..64).rev().map(|index| 1 << index) {
            let fixed = if self.value & bit == 0 { "0" } else { "1" };
            f.write_str(if self.mask & bit == 0 { "x" } else { fixed })?;
        }
        f.write_str("*")
    }
}

impl std::str::FromStr for Cell {
    type Err = NotACell;

    fn from_str(name: &str) -> Result<Self, NotACell> {
        let bits = name.strip_suffix('*').filter(|bits| bits.len() <= 64).ok_or(NotACell)?;
        bits.chars().zip((0..64).rev()).try_fold(Self::ALL, |cell, (sign, index)| match sign {
            'x' => Ok(cell),
            '0' => Ok(Self::new(cell.mask | 1 << index, cell.value)),
            '1' => Ok(Self::new(cell.mask | 1 << index, cell.value | 1 << index)),
            _ => Err(NotACell),
        })
    }
}

/// The text is not the name of a [`Cell`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a cell's name is up to 64 of `0`, `1` and `x`, and then `*`")]
pub struct NotACell;

impl fmt::Debug for Cell {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
