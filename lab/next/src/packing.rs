//! The two variants that the next level adds: one of a request, and one of a message.

use thistle_protocol::limits::MAX_MESSAGE_BYTES;
use thistle_protocol::{Message, Request, Unknown};

/// The tag of both, which the product will not reach.
const PACKED: u8 = 0xf0;

pub fn compress(bytes: &[u8]) -> Vec<u8> {
    zstd::bulk::compress(bytes, 1).expect("compressing in memory cannot fail")
}

pub fn expand(bytes: &[u8]) -> Option<Vec<u8>> {
    zstd::bulk::decompress(bytes, MAX_MESSAGE_BYTES).ok()
}

/// Where the tag goes. A request keeps its head, so that any node can refuse it.
fn head_bytes(is_request: bool) -> usize {
    let request = Message::request(0, thistle_overlay::GroupId::NONE, Request::Payout);
    // The last two are the digest of the stalled cells, which is absent, and the request's tag.
    if is_request { request.encode().len() - 2 } else { 0 }
}

pub fn pack(message: &Message) -> Message {
    let (bytes, is_request) = (message.encode(), matches!(message, Message::Request { .. }));
    let tag: &[u8] = if is_request { &[0, PACKED] } else { &[PACKED] };
    Message::Unknown(Unknown([&bytes[..head_bytes(is_request)], tag, &compress(&bytes)].concat()))
}

pub fn unpack(message: &Message) -> Option<Message> {
    let Message::Unknown(unknown) = message else { return None };
    match unknown.0.get(head_bytes(unknown.request_id().is_some())..)? {
        [0, PACKED, packed @ ..] | [PACKED, packed @ ..] => Message::decode(&expand(packed)?).ok(),
        _ => None,
    }
}
