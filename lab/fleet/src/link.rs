//! The connection between a run and a site: lines of JSON, once the run has shown that it knows the token.

use std::{
    io::{BufRead, BufReader, BufWriter, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::mpsc::{Receiver, RecvTimeoutError},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use thistle_crypto::{Hash, hash};

const VERSION: u32 = 4;
/// The list of 40,000 founders takes 7 MB.
const MAX_LINE_BYTES: u64 = 32 << 20;
/// What a caller may send before it has shown that it knows the token.
const MAX_GREETING_BYTES: u64 = 256;
const MIN_TOKEN_BYTES: usize = 16;
/// An idle end sends an empty line this often, since a machine that loses power closes no connection.
const HEARTBEAT: Duration = Duration::from_secs(1);
/// An end that has been silent for this long is lost.
const SILENCE_LIMIT: Duration = Duration::from_secs(10);

/// What a run wants of a site. It is the first line after the greeting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Duty {
    /// Run every `sites`-th node of the run with this random name.
    Nodes {
        /// Names the site's folder, so that a site that is started again finds its nodes.
        run: u64,
        /// How many sites share the nodes.
        sites: usize,
    },
    /// Run wallets.
    Wallets,
}

#[derive(Serialize, Deserialize)]
struct Challenge {
    version: u32,
    nonce: Hash,
}

fn proof(token: &str, nonce: &Hash) -> Result<Hash> {
    ensure!(
        token.len() >= MIN_TOKEN_BYTES,
        "set THISTLE_LAB_TOKEN to one secret of {MIN_TOKEN_BYTES} or more characters on every machine"
    );
    Ok(hash("thistle-lab/site", &(token, nonce)))
}

/// One end of a connection. Dropping it hangs up.
pub struct Link {
    input: BufReader<TcpStream>,
}

impl Link {
    fn over(stream: TcpStream) -> Result<Self> {
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(SILENCE_LIMIT))?;
        Ok(Self { input: BufReader::new(stream) })
    }

    /// Waits for a run that knows `token`.
    pub fn accept(listener: &TcpListener, token: &str) -> Result<(Self, Duty)> {
        proof(token, &Hash::default())?;
        loop {
            let (stream, caller) = listener.accept()?;
            match Self::admit(stream, token) {
                Ok(admitted) => return Ok(admitted),
                Err(error) => eprintln!("refused {caller}: {error:#}"),
            }
        }
    }

    fn admit(stream: TcpStream, token: &str) -> Result<(Self, Duty)> {
        let (mut link, nonce) = (Self::over(stream)?, Hash(rand::random()));
        link.send(&Challenge { version: VERSION, nonce })?;
        let (shown, duty): (Hash, Duty) = serde_json::from_str(&link.line(MAX_GREETING_BYTES)?)?;
        ensure!(shown == proof(token, &nonce)?, "it does not know the token");
        link.send(&true)?;
        Ok((link, duty))
    }

    /// Calls a site.
    pub fn connect(site: SocketAddr, token: &str, duty: &Duty) -> Result<Self> {
        proof(token, &Hash::default())?;
        let stream = TcpStream::connect_timeout(&site, SILENCE_LIMIT)
            .context("is `thistle-lab site` running there?")?;
        let mut link = Self::over(stream)?;
        let Ok(Challenge { version: VERSION, nonce }) = link.receive() else {
            bail!("it is busy, or is not a site of this release");
        };
        link.send(&(proof(token, &nonce)?, duty))?;
        link.receive::<bool>().context("it refused THISTLE_LAB_TOKEN")?;
        Ok(link)
    }

    /// This end's address.
    pub fn local_address(&self) -> Result<SocketAddr> {
        Ok(self.input.get_ref().local_addr()?)
    }

    /// Sends one message at once. Not for use after [`Self::sender`].
    pub fn send(&self, message: &impl Serialize) -> Result<()> {
        Ok(self.input.get_ref().write_all((serde_json::to_string(message)? + "\n").as_bytes())?)
    }

    /// Work for a thread: it sends all that is queued, with heartbeats, until either end goes.
    pub fn sender<T: Serialize>(
        &self,
        queue: Receiver<T>,
    ) -> Result<impl FnOnce() -> Result<()> + use<T>> {
        let mut output = BufWriter::new(self.input.get_ref().try_clone()?);
        Ok(move || {
            loop {
                match queue.recv_timeout(HEARTBEAT) {
                    Ok(first) => {
                        for message in std::iter::once(first).chain(queue.try_iter()) {
                            serde_json::to_writer(&mut output, &message)?;
                            output.write_all(b"\n")?;
                        }
                    }
                    Err(RecvTimeoutError::Timeout) => output.write_all(b"\n")?,
                    Err(RecvTimeoutError::Disconnected) => return Ok(()),
                }
                output.flush()?;
            }
        })
    }

    /// The next message. Fails if the other end has hung up or gone silent.
    pub fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        loop {
            let line = self.line(MAX_LINE_BYTES)?;
            if line != "\n" {
                return serde_json::from_str(&line)
                    .context("the other end sent a line that is not the lab's");
            }
        }
    }

    fn line(&mut self, limit_bytes: u64) -> Result<String> {
        let mut line = String::new();
        self.input
            .by_ref()
            .take(limit_bytes)
            .read_line(&mut line)
            .context("the other end has gone silent")?;
        ensure!(
            line.ends_with('\n'),
            "the other end has hung up, or sent a line of over {limit_bytes} bytes"
        );
        Ok(line)
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        _ = self.input.get_ref().shutdown(Shutdown::Both);
    }
}
