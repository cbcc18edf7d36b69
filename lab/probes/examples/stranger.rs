//! `stranger NODES CORPUS` sends the fuzzers' corpus to each node that has a folder in `NODES`, now or later.
//!
//! It begins with the packets that ended release 0.5.0, and starts over when it is through. Each volley is repeated
//! until the node answers around it. When `NODES` is gone, it prints how many passes each node has had.
//! Inputs name addresses to which a node may write, so use a network namespace that has only loopback.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;
use std::{env, fs, io, thread};

use thistle_daemon::NodeDirectory;
use thistle_probes::stranger::{Stranger, Volley};

const MESSAGES_PER_VOLLEY: usize = 16;
/// So many sockets share the volleys for one node.
const LANES: usize = 5;
const GAP: Duration = Duration::from_millis(100);
const RETRY_GAP: Duration = Duration::from_millis(500);

fn volleys(corpus: &Path) -> io::Result<Vec<Volley>> {
    // As `crates/streams/tests/malformed.rs` makes them.
    let fatal = include_str!("fatal-packets.hex").lines().map(|line| {
        let packet = borsh::from_slice(&hex::decode(line).expect("it is hex"));
        Volley::Packets(vec![packet.expect("it is a packet")])
    });
    let mut volleys = Vec::from_iter(fatal);
    for target in thistle_probes::TARGETS {
        let files = fs::read_dir(corpus.join(target.name))?;
        let mut inputs =
            files.map(|file| fs::read(file?.path())).collect::<io::Result<Vec<_>>>()?;
        if target.name == "messages" {
            inputs.iter_mut().for_each(|input| drop(input.drain(..input.len().min(2))));
        }
        match target.name {
            "datagram" => volleys.extend(inputs.into_iter().map(Volley::Datagrams)),
            "streams" => volleys.extend(inputs.iter().map(|input| Volley::of_steps(input))),
            _ => volleys
                .extend(inputs.chunks(MESSAGES_PER_VOLLEY).map(|it| Volley::Messages(it.into()))),
        }
    }
    Ok(volleys)
}

fn visit(mut stranger: Stranger, volleys: &[Volley], lane: usize, count: &AtomicU32) {
    for volley in volleys.iter().skip(lane).step_by(LANES).cycle() {
        while !stranger.send(volley) {
            thread::sleep(RETRY_GAP);
        }
        count.fetch_add(1, Ordering::Relaxed);
        thread::sleep(GAP);
    }
}

fn main() -> io::Result<()> {
    let Ok([nodes, corpus]) =
        <[_; 2]>::try_from(Vec::from_iter(env::args().skip(1).map(PathBuf::from)))
    else {
        return Err(io::Error::other("usage: stranger NODES CORPUS"));
    };
    let (volleys, mut visited) = (&*volleys(&corpus)?.leak(), BTreeMap::new());
    eprintln!("a pass has {} volleys", volleys.len());
    while let Ok(folders) = fs::read_dir(&nodes) {
        for folder in folders.flatten().map(|it| it.path()) {
            if !visited.contains_key(&folder)
                && let Ok(directory) = NodeDirectory::open(&folder)
                && let Ok(network) = directory.network()
            {
                let (node, counts) = (directory.peer(), Arc::<[AtomicU32; LANES]>::default());
                for lane in 0..LANES {
                    let (stranger, counts) = (Stranger::new(network.id(), node), counts.clone());
                    thread::spawn(move || visit(stranger, volleys, lane, &counts[lane]));
                }
                visited.insert(folder, (node.key, counts));
            }
        }
        thread::sleep(RETRY_GAP);
    }
    for (key, counts) in visited.values() {
        let least = counts.iter().map(|it| it.load(Ordering::Relaxed)).min().unwrap_or(0);
        println!("{:.4} {key}", f64::from(least) / volleys.len().div_ceil(LANES) as f64);
    }
    Ok(())
}
