//! Every bound of the transport, with its reason.

/// The largest datagram: the MTU that every IPv6 path has, less the IPv6 and UDP headers.
pub const DATAGRAM_BYTES: usize = 1_280 - NETWORK_HEADER_BYTES;

/// The largest message that goes in one datagram. A longer one goes in fragments.
pub const SINGLE_MESSAGE_BYTES: usize = crate::frame::BODY_BYTES;

/// The largest message.
pub const MESSAGE_BYTES: usize = 256 * 1024;

/// The most datagrams in one [`Transmit`](crate::Transmit): what fits the 64 KiB that the kernel
/// takes in one segmented send.
pub const TRAIN_DATAGRAMS: usize = 53;

/// Peers whose keys are cached, at about 330 bytes each. A miss costs one Diffie-Hellman, and
/// a busy wallet talks to every node of a network of 40,000.
pub const CACHED_PEERS: usize = 49_152;

/// How many times its own traffic an unvalidated address may be sent.
pub const AMPLIFICATION: usize = 3;

/// What a client pads its first datagram to, which pays for a reply of [`COLD_REPLY_BYTES`].
pub const COLD_REQUEST_BYTES: usize = 900;

/// The largest reply that reaches a client's unvalidated address at once.
pub const COLD_REPLY_BYTES: usize = 2_048;

/// A validation ends after this much silence, since the address may have changed hands.
pub const VALIDATION_MICROS: u64 = 120_000_000;

/// Messages that wait for validation, over all peers. The oldest go first.
pub const HELD_BYTES: usize = 4 * 1024 * 1024;

/// How long messages wait for validation: several round trips across the world.
pub const HELD_MICROS: u64 = 2_000_000;

/// Incomplete messages. Trusted peers and strangers each have this much, so that neither can
/// push out the other's.
pub const REASSEMBLY_BYTES: usize = 8 * 1024 * 1024;

/// How long an incomplete message that came while there was room is safe from later ones: as long
/// as a client's longest pause between sends.
pub const KEPT_MICROS: u64 = 4_000_000;

/// The longest that an incomplete message waits for its next fragment: longer than callers' back-off.
pub const REASSEMBLY_MICROS: u64 = 15_000_000;

/// Messages accepted by `send` and not yet taken by `poll_transmit`.
pub const OUTBOX_BYTES: usize = 32 * 1024 * 1024;

/// The IPv6 and UDP headers, which an amplification victim receives too.
pub(crate) const NETWORK_HEADER_BYTES: usize = 48;

const _: () = assert!(TRAIN_DATAGRAMS * DATAGRAM_BYTES + NETWORK_HEADER_BYTES < 64 * 1024);
const _: () = assert!(MESSAGE_BYTES <= HELD_BYTES && MESSAGE_BYTES <= REASSEMBLY_BYTES);
const _: () = assert!(KEPT_MICROS < REASSEMBLY_MICROS);
