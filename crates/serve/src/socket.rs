//! How commands ask the server that holds their wallet's folder.
//!
//! Anybody may take a port that is free for a moment, or has the same number in another container. Only the
//! owner can listen or ask in the shop's folder, so neither side needs a token there.

use std::fs::{self, Permissions};
use std::io::{self, Seek, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use axum::http::{Request, Response, header};
use http_body_util::BodyExt;
use hyper::client::conn::http1::handshake;
use hyper_util::rt::TokioIo;
use tempfile::SpooledTempFile;
use thistle_program::socket::open_in;
use tokio::net::{UnixListener, UnixStream};
use tokio::time::timeout;

use crate::server::SHOP_FOLDER;

const NAME: &str = "server.sock";
/// More commands wait their turn.
pub(crate) const CONNECTIONS: usize = 16;
/// Beyond all that a server itself waits for.
const PATIENCE: Duration = Duration::from_secs(60);
/// A longer answer goes to a file with no name.
const MAX_BYTES_IN_MEMORY: usize = 1 << 20;

/// The socket's file. It goes with this, since some tools cannot copy a folder that has one.
pub(crate) struct SocketFile(PathBuf);

impl Drop for SocketFile {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.0);
    }
}

/// The caller holds the books, which shows that any old socket is dead.
pub(crate) fn listen(shop_folder: &Path) -> io::Result<(UnixListener, SocketFile)> {
    let file = SocketFile(shop_folder.join(NAME));
    _ = fs::remove_file(&file.0);
    let listener = open_in(shop_folder, NAME, UnixListener::bind)?;
    fs::set_permissions(&file.0, Permissions::from_mode(0o600))?;
    Ok((listener, file))
}

/// The answer of the server in `wallet_folder` to a `GET` of `target`, as for the read token.
///
/// It is read whole first. So a slow reader keeps no server waiting, and no part passes for all.
pub fn ask(wallet_folder: &Path, target: &str) -> Result<Response<impl io::Read + use<>>> {
    let folder = wallet_folder.join(SHOP_FOLDER);
    let socket = open_in(&folder, NAME, std::os::unix::net::UnixStream::connect)?;
    socket.set_nonblocking(true)?;
    let request = Request::get(target).header(header::HOST, "localhost").body(String::new())?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (mut sender, link) = handshake(TokioIo::new(UnixStream::from_std(socket)?)).await?;
        tokio::spawn(link);
        let (head, mut body) = timeout(PATIENCE, sender.send_request(request)).await??.into_parts();
        let mut whole = SpooledTempFile::new(MAX_BYTES_IN_MEMORY);
        while let Some(frame) = timeout(PATIENCE, body.frame()).await? {
            whole.write_all(&frame?.into_data().unwrap_or_default())?;
        }
        whole.rewind()?;
        Ok(Response::from_parts(head, whole))
    })
}
