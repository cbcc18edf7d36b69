//! The parsers of outside input, for fuzzing. Each says whether it accepts its input.

use thistle_embed::local::Secret;
use thistle_money::NetworkId;

/// A payout file.
pub fn sheet(bytes: &[u8], network: NetworkId) -> bool {
    thistle_sheets::Sheet::read(bytes, network, None).is_ok()
}

/// Seed words, a view key or a desk key.
pub fn words(text: &str) -> bool {
    Secret::from_words(text).is_ok() || Secret::from_view_or_desk_key(text).is_ok()
}
