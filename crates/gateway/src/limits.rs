//! Every bound of a gateway, with its reason. The operator sets two more, in [`Settings`](crate::Settings).

use std::time::Duration;

/// The connections of one subnet: enough for an office, or for a carrier's NAT.
pub const SUBNET_CONNECTIONS: usize = 128;
/// New connections of one subnet, each second. Each is a new port, which nodes have not yet blamed.
pub const SUBNET_ARRIVALS_PER_S: u64 = 8;
/// How many it may make at once, as when another gateway has failed.
pub const SUBNET_ARRIVAL_BURST: u64 = 256;
/// Subnets whose use is remembered. While there are more, new ones are refused.
pub const SUBNETS: usize = 65_536;

/// A subnet may use one part in this many of the gateway's bytes.
pub const SUBNET_PARTS: u64 = 2;
/// The same for a connection, so one alone leaves as much to the others of its subnet.
pub const CONNECTION_PARTS: u64 = 4;
/// What each message counts beside its bytes, for its headers and its system calls.
pub const MESSAGE_COST_BYTES: usize = 128;
/// What a returned mark counts. It often shares its packet with replies.
pub const MARK_COST_BYTES: usize = 64;
/// Replies count although nobody can hold them back, so an allowance can be overdrawn, by this long.
pub const LONGEST_DEBT: Duration = Duration::from_secs(60);
/// What a connection moves in one turn: about one request to a group.
pub const TURN_BYTES: usize = 8 * 1024;

/// A datagram that has waited this long is dropped, since its wallet is about to ask again.
pub const LONGEST_WAIT: Duration = Duration::from_millis(250);
/// A *patient* wallet sends marks, and does not ask again. Its requests are never dropped, and its replies after
/// this long, as long as it reads them.
pub const LONGEST_PATIENT_WAIT: Duration = Duration::from_secs(15);
/// It hears within a second after this that it is still in line, or it would soon dial again.
pub const TELL_AFTER: Duration = Duration::from_millis(1500);
/// What comes for a wallet this long after its last request is taken for a push.
pub const PUSHED_AFTER: Duration = Duration::from_secs(3);
/// Every member pushes each note, and those copies alone can fill a gateway. So a full one passes on this much of a
/// patient wallet's pushes in a second: two notes. The wallet finds any other when it renews its watch.
pub const PUSHED_BYTES_PER_S: u64 = 2048;
/// The replies that wait for one wallet: a group's largest.
pub const CONNECTION_QUEUE_BYTES: usize = 1 << 20;
/// Those that wait for all. A subnet may hold only as much as is left free.
pub const QUEUE_BYTES: usize = 32 << 20;

const _: () = assert!(2 * CONNECTION_QUEUE_BYTES <= QUEUE_BYTES);

/// Connections that have not finished their request. One more displaces one of the subnet with most.
pub const HANDSHAKES: usize = 512;
/// How long the request may take.
pub const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(5);
/// How long it may be.
pub const HANDSHAKE_BYTES: usize = 8 * 1024;
/// A connection that has sent no member anything for this long is closed. An open wallet does each minute.
pub const LONGEST_SILENCE: Duration = Duration::from_secs(180);

const _: () = assert!(thistle_protocol::limits::WATCH.as_secs() < LONGEST_SILENCE.as_secs());

/// The open files that a gateway leaves to its node.
pub const NODE_FILES: u64 = 2048;
