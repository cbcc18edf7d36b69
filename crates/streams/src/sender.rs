//! The messages that are on their way to one peer, each on a stream of its own.

use bytes::Bytes;
use quinn_proto::{Connection, Dir, Event, StreamEvent, StreamId};
use thistle_protocol::Time;

use crate::congestion::has_queue;
use crate::limits::{MEMORY, MESSAGES};
use crate::table::End;

/// A connection sends at most so many times its messages, or a peer could claim loss for ever.
const MOST_SENDS: u64 = 8;

struct Pending {
    name: u64,
    stream: Option<StreamId>,
    whole: Bytes,
    /// What QUIC has yet to take.
    rest: Bytes,
}

#[derive(Default)]
pub(crate) struct Sender {
    /// Oldest first.
    pending: Vec<Pending>,
    /// Until then the path is taken not to carry bursts.
    pub wary_until: Time,
    lost_bytes: u64,
    /// What of that the caller has not been told.
    pub resent_bytes: usize,
    pushed_bytes: u64,
}

impl End for Sender {
    fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }
}

impl Sender {
    /// Drops a message that is on its way already, or that there is no room for.
    pub fn push(
        &mut self,
        now: Time,
        quic: &mut Connection,
        most_bytes: usize,
        name: u64,
        message: &[u8],
    ) {
        let bytes = self.pending_bytes();
        let has_room = self.pending.len() < MESSAGES && bytes + message.len() <= most_bytes;
        if self.pending.iter().any(|it| it.name == name) {
            self.doubt_path(now, quic);
        } else if has_room {
            self.pushed_bytes += message.len() as u64;
            let whole = Bytes::copy_from_slice(message);
            self.pending.push(Pending { name, stream: None, rest: whole.clone(), whole });
            self.advance(now, quic);
        }
    }

    /// Forgets what has arrived, and gives QUIC all that the receiver has room for.
    pub fn advance(&mut self, now: Time, quic: &mut Connection) {
        let lost_bytes = quic.stats().path.lost_bytes;
        let newly_lost = lost_bytes - std::mem::replace(&mut self.lost_bytes, lost_bytes);
        self.resent_bytes += newly_lost as usize;
        if newly_lost > 0 {
            self.doubt_path(now, quic);
        }
        while let Some(event) = quic.poll() {
            if let Event::Stream(StreamEvent::Finished { id }) = event {
                self.pending.retain(|it| it.stream != Some(id));
            }
        }
        for Pending { stream, rest, .. } in self.pending.iter_mut().filter(|it| !it.rest.is_empty())
        {
            *stream = stream.or_else(|| quic.streams().open(Dir::Uni));
            let Some(mut stream) = stream.map(|id| quic.send_stream(id)) else { break };
            if stream.write_chunks(std::slice::from_mut(rest)).is_err()
                || !rest.is_empty()
                || stream.finish().is_err()
            {
                break;
            }
        }
    }

    /// Takes a loss or a delay. Without a queue the path is wide, and bursts pass it better than a stream.
    fn doubt_path(&mut self, now: Time, quic: &Connection) {
        if has_queue(quic) {
            self.wary_until = now + MEMORY;
        }
    }

    pub fn pending_bytes(&self) -> usize {
        self.pending.iter().map(|it| it.whole.len()).sum()
    }

    pub fn is_wasteful(&self, quic: &Connection) -> bool {
        quic.stats().udp_tx.bytes > self.pushed_bytes * MOST_SENDS
    }

    pub fn into_messages(self) -> impl Iterator<Item = Bytes> {
        self.pending.into_iter().map(|it| it.whole)
    }
}
