//! `thistle network`: a network file whose seeds are members now.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::StreamExt;
use serde::{Deserialize, Serialize};
use serde_json::json;
use thistle_client::Client;
use thistle_embed::local::Directory;
use thistle_program::files::{
    NETWORK_FILE, Readers, nobody_answers, read_network, read_text, replace,
};
use thistle_program::home;
use thistle_program::output::{Format, notice};
use thistle_protocol::{GatewayUrl, NamedSeed, Network};
use thistle_runtime::{Driver, names};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  thistle network --from node --out network.toml
  thistle network --from alice --out for-bob.toml
  thistle network --from network.toml --names names.toml --out network.toml
  thistle network --from node --gateway wss://gateway.example.org --out network.toml

It asks the network, and needs no passphrase. Whoever uses the file trusts its seeds, so hand it
over in a way that nobody can alter.")]
pub struct Args {
    /// A node's directory, a wallet's folder or a network file, any of which still reaches the network
    #[arg(long, value_name = "PATH", visible_alias = "network")]
    from: PathBuf,
    /// What `thistle node seed` printed for each named seed, in one file [default: keep the names]
    #[arg(long, value_name = "FILE")]
    names: Option<PathBuf>,
    /// A gateway to list, for wallets without UDP; repeat it for each [default: keep the gateways]
    #[arg(long = "gateway", value_name = "URL")]
    gateways: Vec<GatewayUrl>,
    /// Where to write it. Only a file of the same network is replaced
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    format: Format,
}

/// A list of named seeds. Two lists written one after the other are a list.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Names {
    #[serde(default)]
    pub seeds: Vec<NamedSeed>,
}

pub fn run(args: &Args) -> Result<()> {
    let folder = Some(&args.from).filter(|path| path.is_dir());
    let path = folder.map_or(args.from.clone(), |folder| folder.join(NETWORK_FILE));
    let known = folder.map_or_else(|| read_network(&path), |folder| home::network(folder))?;
    check_destination(&args.out, &known)?;
    let named = match &args.names {
        Some(names) => {
            read_names(names, &known).with_context(|| format!("cannot use {}", names.display()))?
        }
        None => kept(Network::named_seeds, &known, folder.is_some(), &args.out),
    };
    let gateways = match &args.gateways[..] {
        [] => kept(Network::gateways, &known, folder.is_some(), &args.out),
        given => given.to_vec(),
    };
    let known = known.with_gateways(&gateways)?;

    let (mut driver, mut host) = Driver::host(&known)?;
    let client = host.client();
    if let Some(folder) = folder {
        Directory::new(folder.clone()).load_routes(&client);
    }
    let fresh =
        driver.block_on(&mut host, client.renew_seeds(&known))?.map_err(|_| {
            match client.lost_since() {
                Some(_) => anyhow!(nobody_answers(&path) + &client.gateway_failures()),
                None => anyhow!("no whole group answered, so nothing was written; try again later"),
            }
        })?;
    let fresh = Network::with_names(*known.genesis(), *known.rules(), fresh.seeds, named)?
        .with_gateways(&gateways)?;
    let silent = driver.block_on(&mut host, silent_names(&client, &fresh))?;
    check_destination(&args.out, &known)?;
    replace(&args.out, fresh.to_toml().as_bytes(), Readers::Anyone)?;
    args.format.print(
        &json!({"network_id": fresh.id(), "network": args.out, "seeds": fresh.seeds,
            "named_seeds": fresh.named_seeds(), "silent_named_seeds": silent,
            "gateways": fresh.gateways()}),
        format_args!(
            "Wrote {} for network {}, with {} members and {} named seeds.",
            args.out.display(),
            fresh.id(),
            fresh.seeds.len(),
            fresh.named_seeds().len()
        ),
    )
}

/// A published file's lists outrank those of a node's or wallet's folder, which nobody keeps up.
fn kept<T: Clone>(
    list: fn(&Network) -> &[T],
    source: &Network,
    is_from_folder: bool,
    out: &Path,
) -> Vec<T> {
    // A folder of this network may be given a new file because its own is unreadable.
    let replaced = read_network(out).ok().filter(|replaced| replaced.id() == source.id());
    let replaced = replaced.as_ref().map_or(&[][..], list);
    let takes_replaced = !replaced.is_empty() && (is_from_folder || list(source).is_empty());
    if takes_replaced { replaced } else { list(source) }.to_vec()
}

fn read_names(path: &Path, network: &Network) -> Result<Vec<NamedSeed>> {
    // The parser's whole complaint would quote the line, and a wrong file may hold secrets.
    let Names { seeds } = toml::from_str(&read_text(path)?).map_err(|error| {
        anyhow!("it is not what `thistle node seed` prints: {}", error.message())
    })?;
    let most = network.quorum().size();
    ensure!(seeds.len() <= most, "it has {} seeds, and a file holds {most} at most", seeds.len());
    for (index, seed) in seeds.iter().enumerate() {
        let is_first = seeds[..index].iter().all(|earlier| earlier.key != seed.key);
        ensure!(is_first, "it has the key of {} twice", seed.address);
    }
    Ok(seeds)
}

/// Refuses to replace anything but a file of `network`, or to put one into another network's folder.
fn check_destination(path: &Path, network: &Network) -> Result<()> {
    if path.ends_with(NETWORK_FILE)
        && let Some(folder) = path.parent()
        && home::is_bound(folder, network.id())?
    {
        return Ok(());
    }
    ensure!(
        !path.try_exists()? || read_network(path).is_ok_and(|old| old.id() == network.id()),
        "{} is not a file of this network, and was left alone; choose another --out",
        path.display()
    );
    Ok(())
}

async fn silent_names(client: &Client, file: &Network) -> Vec<NamedSeed> {
    let (mut answers, mut silent) = (names::introductions(client, file, names::system), Vec::new());
    while let Some((seed, answer)) = answers.next().await {
        if let Err(error) = answer {
            notice!("warning: the seed {} is kept, but {error}", seed.address);
            silent.push(seed.clone());
        }
    }
    let (named, needed) = (file.named_seeds().len(), file.quorum().witnesses());
    if named > 0 && named - silent.len() < needed {
        notice!("warning: the named seeds let nobody in unless {needed} of them answer");
    }
    silent
}
