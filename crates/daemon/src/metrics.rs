//! `GET /metrics`, in the Prometheus text format, and `GET /health`.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

use serde::{Deserialize, Serialize};
use thistle_node::{Phase, Reach, Room};

use crate::listener::{Listener, PATIENCE, read_request};
use crate::status::Reporter;
use crate::{DaemonError, Status};

const MOST_HEADERS: usize = 64;
/// Further connections are closed at once.
const MOST_CONNECTIONS: usize = 32;

/// One value of one node.
#[derive(Serialize, Deserialize)]
pub struct Sample {
    name: String,
    help: String,
    labels: Vec<String>,
    value: u64,
    /// Why this value makes `/health` fail, if it does.
    #[serde(default)]
    ailment: Option<String>,
}

impl Sample {
    /// From its name after `thistle_`, its help and its value.
    pub fn of((name, help, value): (&str, &str, u64)) -> Self {
        Self { name: name.into(), help: help.into(), labels: Vec::new(), value, ailment: None }
    }

    /// One that is 1 unless there is an `ailment`, which `/health` then tells.
    pub fn verdict(name: &str, help: &str, ailment: Option<&str>) -> Self {
        Self {
            ailment: ailment.map(Into::into),
            ..Self::of((name, help, ailment.is_none().into()))
        }
    }

    fn up(answers: bool) -> Self {
        Self::verdict("up", "1 if the node answers.", (!answers).then_some("it does not answer"))
    }
}

fn label(name: &str, value: &str) -> String {
    let value = value.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n");
    format!("{name}=\"{value}\"")
}

/// The samples of several nodes, each with its name, and its own samples if it answered. With no node,
/// one sample says that they are down, since a folder that has lost its volume looks like that.
pub fn of_many(nodes: impl Iterator<Item = (String, Option<Vec<Sample>>)>) -> Vec<Sample> {
    let mut nodes = nodes.peekable();
    if nodes.peek().is_none() {
        let ailment = Some("the folder has no node to run; is its volume mounted?".into());
        return vec![Sample { ailment, ..Sample::up(false) }];
    }
    Vec::from_iter(nodes.flat_map(|(name, samples)| {
        let up = Sample::up(samples.is_some());
        samples.into_iter().flatten().chain([up]).map(move |mut sample| {
            sample.labels.insert(0, label("node", &name));
            sample
        })
    }))
}

/// The page of metrics. Its format wants all samples of one name together.
pub fn render(samples: impl IntoIterator<Item = Sample>) -> String {
    let mut families = BTreeMap::new();
    for Sample { name, help, labels, value, .. } in samples {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        let head = || format!("# HELP thistle_{name} {help}\n# TYPE thistle_{name} {kind}\n");
        let labels =
            if labels.is_empty() { String::new() } else { format!("{{{}}}", labels.join(",")) };
        *families.entry(name.clone()).or_insert_with(head) +=
            &format!("thistle_{name}{labels} {value}\n");
    }
    families.into_values().collect()
}

pub(crate) fn of_node(address: SocketAddr, reporter: Reporter) -> Result<Listener, DaemonError> {
    listen(address, move || {
        Some(samples(&reporter.status().ok()?).into_iter().chain([Sample::up(true)]).collect())
    })
}

/// One line for each ailment.
fn ailments(samples: &[Sample]) -> String {
    let line = |Sample { labels, ailment, .. }: &Sample| {
        Some([&labels[..], &[format!("not well: {}\n", ailment.as_ref()?)]].concat().join(" "))
    };
    samples.iter().filter_map(line).collect()
}

/// Serves the samples that `page` gives, until the listener is dropped.
pub fn listen(
    address: SocketAddr,
    page: impl FnMut() -> Option<Vec<Sample>> + Send + 'static,
) -> Result<Listener, DaemonError> {
    let page = Arc::new(Mutex::new(page));
    let start = || {
        let listener = TcpListener::bind(address)?;
        let bound = listener.local_addr()?;
        tracing::info!(address = %bound, "serving metrics");
        let knock = move || TcpStream::connect_timeout(&bound, PATIENCE).is_ok();
        let serve_one = move || {
            let (socket, _) = listener.accept()?;
            if Arc::strong_count(&page) > MOST_CONNECTIONS {
                return Err(io::ErrorKind::ResourceBusy.into());
            }
            let page = Arc::clone(&page);
            thread::Builder::new().spawn(move || answer(&socket, || page.lock().ok()?())).map(drop)
        };
        Listener::start("metrics", serve_one, knock)
    };
    start().map_err(|cause| DaemonError::Metrics { address, cause })
}

fn answer(mut socket: &TcpStream, page: impl FnOnce() -> Option<Vec<Sample>>) -> io::Result<()> {
    socket.set_read_timeout(Some(PATIENCE))?;
    socket.set_write_timeout(Some(PATIENCE))?;
    let request = read_request(socket, |bytes| {
        let mut headers = [httparse::EMPTY_HEADER; MOST_HEADERS];
        let mut request = httparse::Request::new(&mut headers);
        let is_complete = request.parse(bytes).map_err(io::Error::other)?.is_complete();
        let is_head = request.method == Some("HEAD");
        let target = request.path.filter(|_| is_head || request.method == Some("GET"));
        let path = target.and_then(|it| it.split('?').next());
        Ok(is_complete.then(|| (path.unwrap_or_default().to_owned(), is_head)))
    });
    let (code, body) = match request.as_ref().map(|(path, _)| path.as_str()) {
        Ok(path @ ("/metrics" | "/health")) => match page() {
            Some(samples) if path == "/metrics" => ("200 OK", render(samples)),
            Some(samples) => match ailments(&samples) {
                none if none.is_empty() => ("200 OK", "well\n".into()),
                ailments => ("503 Service Unavailable", ailments),
            },
            None => ("503 Service Unavailable", "the node does not answer\n".into()),
        },
        Ok(_) => ("404 Not Found", "only GET /metrics and GET /health are served\n".into()),
        Err(_) => ("400 Bad Request", "this is not a short HTTP request\n".into()),
    };
    let length = body.len();
    let body = if request.is_ok_and(|(_, is_head)| is_head) { "" } else { &body };
    let response = format!(
        "HTTP/1.1 {code}\r\nContent-Type: text/plain; version=0.0.4\r\n\
         Content-Length: {length}\r\nConnection: close\r\n\r\n{body}"
    );
    socket.write_all(response.as_bytes())
}

pub(crate) fn samples(status: &Status) -> Vec<Sample> {
    let (node, counters) = (&status.node, &status.node.counters);
    let (whereabouts, traffic) = (&node.whereabouts, &status.traffic);
    let metrics: &[(&str, &str, u64)] = &[
        ("member", "1 if the node is a member.", (node.phase == Phase::Member).into()),
        (
            "standing_aside",
            "1 if it leaves its groups to other nodes on its machine or provider.",
            (node.phase == Phase::Aside).into(),
        ),
        (
            "provider_crowded",
            "1 if the loss of its provider would stall one of its cells.",
            matches!(node.room_at_provider, Some(Room::OthersGo | Room::CannotSpread)).into(),
        ),
        (
            "banned_seconds",
            "Time until it may return, after it equivocated.",
            node.banned_s.unwrap_or(0),
        ),
        ("uptime_seconds", "Time since the store was opened.", status.uptime_s),
        ("silent_seconds", "Time since the last message came in.", status.traffic.silent_s),
        (
            "reachable",
            "1 if strangers can reach the node.",
            (whereabouts.reach == Reach::Reached).into(),
        ),
        (
            "address_changed",
            "1 if it has left the address in its settings.",
            (status.address != status.configured_address).into(),
        ),
        (
            "copy_running",
            "1 if another process with its key ran in the last minute.",
            whereabouts.copy_at.is_some().into(),
        ),
        (
            "other_version_members",
            "Members that speak another wire version.",
            traffic.other_versions.len() as u64,
        ),
        ("roster_members", "Live members of the network.", node.members as u64),
        ("cells_sealed", "Cells in which the node votes and answers.", node.sealed as u64),
        ("cells_unsealed", "Cells in which it is catching up.", node.unsealed as u64),
        ("cells_stalled", "Cells that wait for silent members.", node.stalled.len() as u64),
        (
            "cells_stalled_anywhere",
            "Cells that it lists as long stalled, in the whole network.",
            node.stalled_anywhere as u64,
        ),
        (
            "cells_crowded",
            "Cells that the loss of one machine would stall.",
            node.crowded_cells() as u64,
        ),
        ("cells_unreleased", "Cells that it has left but not handed over.", node.unreleased as u64),
        (
            "repair_backlog",
            "Cells still being compared, for each neighbour.",
            node.repair_backlog as u64,
        ),
        ("writes_in_flight", "Keys with a write in progress.", node.writes_in_flight as u64),
        ("store_bytes", "Space that the store takes.", status.store_bytes),
        ("disk_free_bytes", "Space left on the store's disk.", status.free_bytes),
        (
            "damaged_stores",
            "Damaged stores that were set aside.",
            status.damaged_stores.len() as u64,
        ),
        ("spends_acknowledged_total", "Spends acknowledged.", counters.acknowledged),
        ("spends_saved_total", "Spends marked saved.", counters.saved),
        ("keys_burnt_total", "Keys found to have signed twice.", counters.burnt),
        ("requests_refused_total", "Requests refused.", counters.refused),
        ("records_copied_total", "Records copied from neighbours.", counters.copied),
        ("received_bytes_total", "Bytes of datagrams received.", status.traffic.received_bytes),
        ("shed_datagrams_total", "Datagrams dropped in overload.", status.traffic.shed_datagrams),
        (
            "other_version_datagrams_total",
            "Datagrams of another wire version.",
            traffic.other_version_datagrams,
        ),
        ("sent_bytes_total", "Bytes of datagrams sent.", status.traffic.sent_bytes),
    ];
    metrics.iter().copied().map(Sample::of).chain(other_samples(status)).collect()
}

/// Those that have labels or a verdict, or that not every node has.
fn other_samples(status: &Status) -> impl Iterator<Item = Sample> {
    let node = &status.node;
    let gateway = status.gateway.iter().flat_map(thistle_gateway::Status::metrics);
    let causes = node.causes.iter().map(|(cause, count)| Sample {
        labels: vec![label("cause", cause)],
        ..Sample::of(("roster_events_total", "Departures, facts and polls, by cause.", *count))
    });
    let mut release = Sample::of(("build_info", "The running release.", 1));
    release.labels.push(label("version", &status.release));
    let help = "1 if it serves all its cells, or stands aside.";
    let well = Sample::verdict("well", help, status.ailment());
    upgrades(node).into_iter().chain(gateway).map(Sample::of).chain(causes).chain([release, well])
}

fn upgrades(node: &thistle_node::Status) -> Vec<(&'static str, &'static str, u64)> {
    let Some(level) = node.level else { return Vec::new() };
    let count = level.next.unwrap_or_default();
    vec![
        ("level", "The level whose rules it follows.", level.active.0.into()),
        ("level_highest", "The highest level that its release speaks.", level.highest.0.into()),
        (
            "level_outdated",
            "1 if the fleet has switched to a higher one.",
            level.is_outdated.into(),
        ),
        ("next_level_asked", "Members in its last count for the next level.", count.asked() as u64),
        ("next_level_ready", "Those of them that speak it.", count.ready as u64),
    ]
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn a_silent_connection_holds_up_no_scrape() {
        let address = TcpListener::bind("127.91.0.1:0").unwrap().local_addr().unwrap();
        let _listener = listen(address, || Some(vec![Sample::up(true)])).unwrap();
        let [mut silent, mut scrape] = [(); 2].map(|()| TcpStream::connect(address).unwrap());
        for socket in [&mut scrape, &mut silent] {
            socket.write_all(b"GET /health HTTP/1.1\r\n\r\n").unwrap();
            let mut answer = String::new();
            socket.read_to_string(&mut answer).unwrap();
            assert!(answer.ends_with("\r\n\r\nwell\n"), "{answer}");
        }
    }
}
