//! `GET /metrics`, in the Prometheus text format.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};

use serde::{Deserialize, Serialize};
use thistle_node::{Phase, Reach, Room};

use crate::listener::{Listener, PATIENCE, read_request};
use crate::status::Reporter;
use crate::{DaemonError, Status};

const MOST_HEADERS: usize = 64;

/// One value of one node.
#[derive(Serialize, Deserialize)]
pub struct Sample {
    name: String,
    help: String,
    labels: Vec<String>,
    value: u64,
}

impl Sample {
    fn of((name, help, value): (&str, &str, u64)) -> Self {
        Self { name: name.into(), help: help.into(), labels: Vec::new(), value }
    }
}

fn label(name: &str, value: &str) -> String {
    let value = value.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n");
    format!("{name}=\"{value}\"")
}

/// The page for several nodes, each with its name, and its samples if it answered.
pub fn render_many(nodes: impl Iterator<Item = (String, Option<Vec<Sample>>)>) -> String {
    render(nodes.flat_map(|(name, samples)| {
        let up = Sample::of(("up", "1 if the node answers.", samples.is_some().into()));
        samples.into_iter().flatten().chain([up]).map(move |mut sample| {
            sample.labels.insert(0, label("node", &name));
            sample
        })
    }))
}

/// The format wants all samples of one name together.
fn render(samples: impl IntoIterator<Item = Sample>) -> String {
    let mut families = BTreeMap::new();
    for Sample { name, help, labels, value } in samples {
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
    listen(address, move || Some(render(samples(&reporter.status().ok()?))))
}

/// Serves what `page` gives, until the listener is dropped.
pub fn listen(
    address: SocketAddr,
    mut page: impl FnMut() -> Option<String> + Send + 'static,
) -> Result<Listener, DaemonError> {
    let start = || {
        let listener = TcpListener::bind(address)?;
        let bound = listener.local_addr()?;
        tracing::info!(address = %bound, "serving metrics");
        let knock = move || TcpStream::connect_timeout(&bound, PATIENCE).is_ok();
        Listener::start("metrics", move || answer(&listener.accept()?.0, &mut page), knock)
    };
    start().map_err(|cause| DaemonError::Metrics { address, cause })
}

fn answer(mut socket: &TcpStream, page: impl FnOnce() -> Option<String>) -> io::Result<()> {
    socket.set_read_timeout(Some(PATIENCE))?;
    socket.set_write_timeout(Some(PATIENCE))?;
    let asks_for_metrics = read_request(socket, |bytes| {
        let mut headers = [httparse::EMPTY_HEADER; MOST_HEADERS];
        let mut request = httparse::Request::new(&mut headers);
        let is_complete = request.parse(bytes).map_err(io::Error::other)?.is_complete();
        Ok(is_complete.then_some((request.method, request.path) == (Some("GET"), Some("/metrics"))))
    });
    let (code, body) = match asks_for_metrics {
        Ok(true) => match page() {
            Some(page) => ("200 OK", page),
            None => ("503 Service Unavailable", "the node does not answer\n".into()),
        },
        Ok(false) => ("404 Not Found", "only GET /metrics is served\n".into()),
        Err(_) => ("400 Bad Request", "this is not a short HTTP request\n".into()),
    };
    let length = body.len();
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
    let upgrades = upgrades(node);
    let gateway = status.gateway.iter().flat_map(thistle_gateway::Status::metrics);
    let causes = node.causes.iter().map(|(cause, count)| Sample {
        labels: vec![label("cause", cause)],
        ..Sample::of(("roster_events_total", "Departures, facts and polls, by cause.", *count))
    });
    let mut release = Sample::of(("build_info", "The running release.", 1));
    release.labels.push(label("version", &status.release));
    metrics
        .iter()
        .copied()
        .chain(upgrades)
        .chain(gateway)
        .map(Sample::of)
        .chain(causes)
        .chain([release])
        .collect()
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
