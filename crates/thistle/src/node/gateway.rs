//! What `thistle node status` says about a node's gateway.

use thistle_daemon::GatewayStatus;

pub fn summary(status: &GatewayStatus) -> String {
    let Some(address) = status.address else { return "stopped".into() };
    format!(
        "{address}, {} of {} wallets, {} refused, {} MiB forwarded, {} datagrams dropped",
        status.connections,
        status.max_connections,
        status.refused_connections,
        (status.forwarded_bytes + status.returned_bytes).div_ceil(1 << 20),
        status.dropped_datagrams
    )
}

pub fn advice(status: &GatewayStatus) -> Option<String> {
    if status.address.is_none() {
        return Some("The gateway has stopped. The log says why; restart the node.".into());
    }
    if status.lacks_forwarded_address {
        return Some(
            "The gateway turns wallets down. Have its proxy put each wallet's IP address last in \
             X-Forwarded-For."
                .into(),
        );
    }
    (status.connections >= status.max_connections).then(|| {
        "The gateway is full. Have more nodes offer one, or raise `max_connections` in node.toml and \
         the limit on open files."
            .into()
    })
}
