//! The sizes and costs that those who ask and those who answer both go by.

/// An answer ends with the item that passes this size.
pub(super) const ANSWER_BYTES: usize = 48 * 1024;
/// A question about this few items is part of a seal, and skips the queue of repairs.
pub(super) const SMALL_QUERY: usize = 16;
/// What listing an entry costs.
pub(super) const LISTING_COST: usize = 2;
/// What verifying and storing one item costs, in listed entries. Were it set too low, each turn
/// would earn more work for the next than it did itself, and payments would wait ever longer.
pub(super) const ITEM_COST: usize = 24;
