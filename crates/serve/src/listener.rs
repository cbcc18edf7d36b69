//! Accepting connections, with bounds on how many there are and how long they may dawdle.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::Router;
use axum::extract::Request;
use axum::middleware::{self, Next};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustix::net::sockopt::set_tcp_user_timeout;
use thistle_program::open_files::raise_limit;
use thistle_program::output::notice;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, copy, sink};
use tokio::net::{TcpListener, UnixListener};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

use crate::failure::Code;

/// A request waits about half a second, so 3,000 a second need 1,500.
const MAX_CONNECTIONS: u64 = 3520;
const MIN_CONNECTIONS: u64 = 64;
/// Open files that connections must leave: 256 tables for each of two stores, and all the rest.
const OTHER_FILES: u64 = 2 * 256 + 64;
const MAX_HEADER_BYTES: usize = 16 * 1024;
/// It also ends an idle connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// How long an answer may wait for a client that reads nothing.
const UNREAD_TIMEOUT_MS: u32 = 30_000;
/// Longer than any handler waits, so it ends only requests whose body never comes.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a client may go on sending a body that was refused unread. A reset would hide the answer.
const LINGER: Duration = Duration::from_secs(5);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

/// How many connections the process has files for, once it has raised its limit as far as it needs and may.
pub(crate) fn make_room() -> Result<usize> {
    let wanted = OTHER_FILES + MAX_CONNECTIONS;
    let files = raise_limit(wanted).context("cannot raise the limit on open files")?;
    let (places, advice) = (files.saturating_sub(OTHER_FILES), format!("`ulimit -n {wanted}`"));
    ensure!(places >= MIN_CONNECTIONS, "a server needs more than {files} open files; set {advice}");
    if places < MAX_CONNECTIONS {
        notice!(
            "There are files for only {places} connections. For {MAX_CONNECTIONS}, set {advice}."
        );
    }
    Ok(usize::try_from(places)?)
}

pub(crate) async fn serve(listener: TcpListener, connections: usize, router: Router) {
    let (router, places) = (in_time(router), Arc::new(Semaphore::new(connections)));
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(PAUSE_AFTER_ERROR).await;
            continue;
        };
        // One too many is closed at once.
        let Ok(place) = Arc::clone(&places).try_acquire_owned() else { continue };
        let _ = stream.set_nodelay(true);
        let _ = set_tcp_user_timeout(&stream, UNREAD_TIMEOUT_MS);
        tokio::spawn(converse(stream, router.clone(), place));
    }
}

pub(crate) async fn serve_commands(listener: UnixListener, connections: usize, router: Router) {
    let (router, places) = (in_time(router), Arc::new(Semaphore::new(connections)));
    while let Ok(place) = Arc::clone(&places).acquire_owned().await {
        match listener.accept().await {
            Ok((stream, _)) => drop(tokio::spawn(converse(stream, router.clone(), place))),
            Err(_) => sleep(PAUSE_AFTER_ERROR).await,
        }
    }
}

fn in_time(router: Router) -> Router {
    router.layer(middleware::from_fn(async |request: Request, next: Next| {
        let response = timeout(REQUEST_TIMEOUT, next.run(request)).await;
        response.map_err(|_| Code::OutcomeUnknown.because("the request took too long; repeat it"))
    }))
}

/// A broken connection is its client's affair.
async fn converse(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    router: Router,
    _place: OwnedSemaphorePermit,
) {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_HEADER_BYTES);
    let service = TowerToHyperService::new(router);
    if http.serve_connection(TokioIo::new(&mut stream), service).await.is_ok() {
        let _ = stream.shutdown().await;
        let _ = timeout(LINGER, copy(&mut stream, &mut sink())).await;
    }
}
