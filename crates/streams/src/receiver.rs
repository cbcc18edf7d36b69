//! The messages that are arriving from one peer.

use std::collections::BTreeMap;

use quinn_proto::{Connection, Dir, Event, ReadError, StreamEvent, StreamId};
use thistle_protocol::limits::MAX_MESSAGE_BYTES;

use crate::table::End;

/// The peer has sent more than an honest one would.
pub(crate) struct Overrun;

#[derive(Default)]
pub(crate) struct Receiver {
    incomplete: BTreeMap<StreamId, Vec<u8>>,
    bytes: usize,
}

impl End for Receiver {
    fn is_idle(&self) -> bool {
        self.incomplete.is_empty()
    }
}

impl Receiver {
    /// The messages that have become whole.
    pub fn read(
        &mut self,
        quic: &mut Connection,
        most_bytes: usize,
    ) -> Result<Vec<Vec<u8>>, Overrun> {
        let mut whole = Vec::new();
        let mut readable = Vec::from_iter(std::iter::from_fn(|| quic.streams().accept(Dir::Uni)));
        while let Some(event) = quic.poll() {
            if let Event::Stream(StreamEvent::Readable { id }) = event {
                readable.push(id);
            }
        }
        for id in readable {
            let mut stream = quic.recv_stream(id);
            let Ok(mut chunks) = stream.read(true) else { continue };
            let message = self.incomplete.entry(id).or_default();
            let end = loop {
                match chunks.next(usize::MAX) {
                    Ok(Some(chunk)) => {
                        message.extend_from_slice(&chunk.bytes);
                        self.bytes += chunk.bytes.len();
                    }
                    end => break end,
                }
            };
            if message.len() > MAX_MESSAGE_BYTES || self.bytes > most_bytes {
                return Err(Overrun);
            } else if end != Err(ReadError::Blocked) {
                self.bytes -= message.len();
                whole.extend(self.incomplete.remove(&id).filter(|_| end.is_ok()));
            }
        }
        Ok(whole)
    }
}
