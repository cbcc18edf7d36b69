//! The connection between a run and a site: compressed lines of JSON, once the run has shown that it knows the token.

use std::{
    io::{BufRead, BufReader, BufWriter, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::mpsc::{Receiver, RecvTimeoutError},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use thistle_crypto::{Hash, hash};

const VERSION: u32 = 5;
/// The list of 40,000 founders takes 7 MB.
const MAX_LINE_BYTES: u64 = 32 << 20;
/// What a caller may send before it has shown that it knows the token.
const MAX_GREETING_BYTES: u64 = 256;
const MIN_TOKEN_BYTES: usize = 16;
/// An idle end sends an empty line this often, since a machine that loses power closes no connection.
const HEARTBEAT: Duration = Duration::from_secs(1);
/// An end that has been silent for this long is lost.
const SILENCE_LIMIT: Duration = Duration::from_secs(10);
/// After each batch, messages gather for this long. A packet for each would cost the run a core or more.
const GATHERING: Duration = Duration::from_millis(10);
/// The quickest level that still packs hex digits into half their size.
const COMPRESSION_LEVEL: i32 = 1;
/// Room for the largest genesis.
const MAX_CARGO_BYTES: usize = 256 << 20;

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
    /// Run wallets, or the audit.
    Wallets,
}

/// A line that [`Link::sender`] can send.
pub trait Parcel: Serialize {
    /// Bytes that follow the line as they are. The line must say how many, for [`Link::cargo`].
    fn cargo(&self) -> &[u8] {
        &[]
    }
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
    stream: TcpStream,
    input: BufReader<zstd::Decoder<'static, BufReader<TcpStream>>>,
}

/// A connection before the token has been shown. Its lines are plain.
struct Greeting(BufReader<TcpStream>);

impl Greeting {
    fn over(stream: TcpStream) -> Result<Self> {
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(SILENCE_LIMIT))?;
        Ok(Self(BufReader::new(stream)))
    }

    fn send(&self, message: &impl Serialize) -> Result<()> {
        Ok(self.0.get_ref().write_all((serde_json::to_string(message)? + "\n").as_bytes())?)
    }

    fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        Ok(serde_json::from_str(&line(&mut self.0, MAX_GREETING_BYTES)?)?)
    }

    fn into_link(self) -> Result<Link> {
        let stream = self.0.get_ref().try_clone()?;
        Ok(Link { stream, input: BufReader::new(zstd::Decoder::with_buffer(self.0)?) })
    }
}

impl Link {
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
        let (mut greeting, nonce) = (Greeting::over(stream)?, Hash(rand::random()));
        greeting.send(&Challenge { version: VERSION, nonce })?;
        let (shown, duty): (Hash, Duty) = greeting.receive()?;
        ensure!(shown == proof(token, &nonce)?, "it does not know the token");
        greeting.send(&true)?;
        Ok((greeting.into_link()?, duty))
    }

    fn hail(site: SocketAddr) -> Result<(Greeting, Hash)> {
        let stream = TcpStream::connect_timeout(&site, SILENCE_LIMIT)
            .context("is `thistle-lab site` running there?")?;
        let mut greeting = Greeting::over(stream)?;
        let Ok(Challenge { version: VERSION, nonce }) = greeting.receive() else {
            bail!("it is busy, or is not a site of this release");
        };
        Ok((greeting, nonce))
    }

    /// Fails unless a site is ready for a run there. It stays so.
    pub fn probe(site: SocketAddr) -> Result<()> {
        Self::hail(site).map(drop)
    }

    /// Calls a site.
    pub fn connect(site: SocketAddr, token: &str, duty: &Duty) -> Result<Self> {
        proof(token, &Hash::default())?;
        let (mut greeting, nonce) = Self::hail(site)?;
        greeting.send(&(proof(token, &nonce)?, duty))?;
        greeting.receive::<bool>().context("it refused THISTLE_LAB_TOKEN")?;
        greeting.into_link()
    }

    /// Has the other end count as lost only after a silence of this length.
    pub fn bear_silence(&self, limit: Duration) -> Result<()> {
        Ok(self.stream.set_read_timeout(Some(limit))?)
    }

    /// This end's address.
    pub fn local_address(&self) -> Result<SocketAddr> {
        Ok(self.stream.local_addr()?)
    }

    /// Sends one message at once. Not for use after [`Self::sender`].
    pub fn send(&self, message: &impl Serialize) -> Result<()> {
        let line = serde_json::to_string(message)? + "\n";
        Ok((&self.stream).write_all(&zstd::encode_all(line.as_bytes(), COMPRESSION_LEVEL)?)?)
    }

    /// Work for a thread: it sends all that is queued, with heartbeats, until either end goes.
    pub fn sender<T: Parcel>(
        &self,
        queue: Receiver<T>,
    ) -> Result<impl FnOnce() -> Result<()> + use<T>> {
        let stream = BufWriter::with_capacity(1 << 16, self.stream.try_clone()?);
        let mut output = BufWriter::new(zstd::Encoder::new(stream, COMPRESSION_LEVEL)?);
        Ok(move || {
            loop {
                match queue.recv_timeout(HEARTBEAT) {
                    Ok(first) => {
                        for message in std::iter::once(first).chain(queue.try_iter()) {
                            serde_json::to_writer(&mut output, &message)?;
                            output.write_all(b"\n")?;
                            output.write_all(message.cargo())?;
                        }
                    }
                    Err(RecvTimeoutError::Timeout) => output.write_all(b"\n")?,
                    Err(RecvTimeoutError::Disconnected) => return Ok(()),
                }
                output.flush()?;
                thread::sleep(GATHERING);
            }
        })
    }

    /// The next message. Fails if the other end has hung up or gone silent.
    pub fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        loop {
            let line = line(&mut self.input, MAX_LINE_BYTES)?;
            if line != "\n" {
                return serde_json::from_str(&line)
                    .context("the other end sent a line that is not the lab's");
            }
        }
    }

    /// The bytes that follow the last message.
    pub fn cargo(&mut self, length: usize) -> Result<Vec<u8>> {
        ensure!(length <= MAX_CARGO_BYTES, "the other end sent over {MAX_CARGO_BYTES} bytes");
        let mut bytes = vec![0; length];
        self.input.read_exact(&mut bytes).context(GONE)?;
        Ok(bytes)
    }
}

const GONE: &str = "the other end has hung up, or gone silent";

fn line(input: &mut impl BufRead, limit_bytes: u64) -> Result<String> {
    let mut line = String::new();
    input.take(limit_bytes).read_line(&mut line).context(GONE)?;
    ensure!(
        line.ends_with('\n'),
        "the other end has hung up, or sent a line of over {limit_bytes} bytes"
    );
    Ok(line)
}

impl Drop for Link {
    fn drop(&mut self) {
        _ = self.stream.shutdown(Shutdown::Both);
    }
}
