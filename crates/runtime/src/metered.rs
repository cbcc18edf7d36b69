//! A stream that gives only so many bytes at a time.

use std::io::{self, Read, Write};

/// A WebSocket reads until it has a whole message, and a peer can send empty fragments for ever.
/// Beneath it, this gives the thread back.
pub struct Metered<S> {
    /// What is read and written.
    pub stream: S,
    /// What may still be read. At zero a read says that it would block.
    pub allowance_bytes: usize,
}

impl<S: Read> Read for Metered<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.allowance_bytes == 0 {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let most = buffer.len().min(self.allowance_bytes);
        self.stream.read(&mut buffer[..most]).inspect(|bytes| self.allowance_bytes -= bytes)
    }
}

impl<S: Write> Write for Metered<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stream.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}

/// Whether a WebSocket that failed with `error` only has to wait.
pub fn would_block(error: &tungstenite::Error) -> bool {
    matches!(error, tungstenite::Error::Io(error) if error.kind() == io::ErrorKind::WouldBlock)
}
