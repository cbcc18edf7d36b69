//! The commands that give a node its key and its seat.

use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::json;
use thistle_daemon::{Config, FOUNDERS_FILE, Founders, GatewaySettings, NodeDirectory};
use thistle_money::Deposit;
use thistle_program::files::read_network;
use thistle_program::output::Format;

/// Where a node is, and where it is paid.
#[derive(clap::Args)]
pub struct Place {
    /// The UDP address to listen on, such as 192.0.2.1:7400
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Where others reach the node, if that differs, as it does behind NAT
    #[arg(long, value_name = "IP:PORT")]
    advertise: Option<SocketAddr>,
    /// Where you want to be paid: an address, or an exchange's deposit request. Anyone can ask the node for it
    #[arg(long, value_name = "ADDRESS")]
    payout_address: Option<Deposit>,
    /// The network's table of providers: an ASN database in the MaxMind DB format
    #[arg(long, value_name = "FILE", value_parser = |it: &str| std::path::absolute(it))]
    providers: Option<PathBuf>,
    /// The number of your provider's autonomous system, if that table lacks your address
    #[arg(long, value_name = "NUMBER", requires = "providers")]
    own_provider: Option<u32>,
}

/// What goes into `node.toml`.
#[derive(clap::Args)]
pub struct Settings {
    #[command(flatten)]
    place: Place,
    /// Serve Prometheus metrics here, such as 127.0.0.1:9400
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    /// Offer wallets without UDP a gateway: plain WebSockets at this TCP address, such as 127.0.0.1:7480
    #[arg(long, value_name = "IP:PORT")]
    gateway: Option<SocketAddr>,
    /// The TLS proxy in front of the gateway, whose X-Forwarded-For is believed
    #[arg(long, value_name = "IP", requires = "gateway")]
    gateway_proxy: Option<IpAddr>,
}

impl Place {
    pub fn config(&self) -> Config {
        let mut config = Config::new(self.listen);
        config.advertise = self.advertise;
        (config.providers, config.own_provider) = (self.providers.clone(), self.own_provider);
        config.payout_address = self.payout_address.clone();
        config
    }
}

impl Settings {
    pub fn config(&self) -> Config {
        let mut config = self.place.config();
        config.metrics = self.metrics;
        let gateway =
            |at| GatewaySettings { proxy: self.gateway_proxy, ..GatewaySettings::new(at) };
        config.gateway = self.gateway.map(gateway);
        config
    }
}

#[derive(clap::Args)]
pub struct FoundArgs {
    /// The network file that `thistle genesis` wrote, with its founders.toml beside it
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
}

pub fn init(directory: &Path, settings: &Settings, format: Format) -> Result<()> {
    anyhow::ensure!(
        settings.place.payout_address.is_none(),
        "an address names its network, which does not exist yet. Once it runs, set `payout_address` in node.toml"
    );
    settings.config().read_providers()?;
    let peer = NodeDirectory::create(directory, &settings.config())?.peer();
    let entry = Founders::new(vec![peer]);
    format.print_after(&format!("the node was made. Its entry is:\n\n{entry}"), &peer, entry)
}

pub fn found(directory: &Path, args: &FoundArgs, format: Format) -> Result<()> {
    let (node, network) = (NodeDirectory::open(directory)?, read_network(&args.network)?);
    let founders = Founders::read(&args.network.with_file_name(FOUNDERS_FILE))?;
    let seats = network.rules().founders_seats(&founders).context(
        "the founders cannot start the network: they are not the ones that its genesis names. Use \
         founders.toml as it was published, even if an address has changed, and a release no earlier \
         than the one that made it",
    )?;
    node.found(&network, &seats)?;
    let seat = seats.iter().find(|seat| seat.key == node.peer().key).context("no seat")?;
    format.print(
        &json!({"key": seat.key, "position": seat.position, "network_id": network.id()}),
        format_args!(
            "The node is a founder of network {}.\nCheck that the others see the same id, then run \
             `thistle node run --dir {}`.",
            network.id(),
            directory.display()
        ),
    )
}
