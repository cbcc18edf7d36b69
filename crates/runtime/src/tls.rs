//! TLS to a gateway, checked against the system's roots.

use std::{
    io::{self, ErrorKind, Read, Write},
    net::TcpStream,
    sync::Arc,
};

use rustls::ClientConnection;

use crate::dial::DialError;

/// Unlike the stream of `rustls`, this reads while its writes are blocked, and only when it is asked to.
pub(crate) struct Tls {
    session: ClientConnection,
    tcp: TcpStream,
}

impl Tls {
    /// Blocks for the handshake.
    pub fn connect(host: &str, mut tcp: TcpStream) -> Result<Self, DialError> {
        let config = crate::tls_config()?;
        let mut session = ClientConnection::new(Arc::new(config), host.to_owned().try_into()?)?;
        session.complete_io(&mut tcp)?;
        Ok(Self { session, tcp })
    }
}

impl Read for Tls {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.session.reader().read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                outcome => return outcome,
            }
            self.session.read_tls(&mut self.tcp)?;
            self.session.process_new_packets().map_err(io::Error::other)?;
        }
    }
}

impl Write for Tls {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.flush()?;
        let taken = self.session.writer().write(bytes)?;
        // The next call meets the same error, and these bytes must count as taken.
        let _ = self.flush();
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        while self.session.wants_write() {
            self.session.write_tls(&mut self.tcp)?;
        }
        Ok(())
    }
}
