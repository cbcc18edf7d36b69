//! Writes the smallest MaxMind DB file that puts some addresses at one provider.

use std::net::Ipv4Addr;

/// Set aside for private use.
pub const NUMBER: u32 = 64_512;

fn text(text: &str) -> Vec<u8> {
    [&[0x40 | text.len() as u8], text.as_bytes()].concat()
}

fn number(value: u32) -> Vec<u8> {
    [&[0xc4][..], &value.to_be_bytes()].concat()
}

fn map(fields: &[(&str, Vec<u8>)]) -> Vec<u8> {
    let fields_bytes = fields.iter().flat_map(|(name, value)| [text(name), value.clone()].concat());
    [0xe0 | fields.len() as u8].into_iter().chain(fields_bytes).collect()
}

#[derive(Clone, Copy)]
enum Branch {
    Empty,
    Node(usize),
    Entry,
}

pub fn write(addresses: &[Ipv4Addr]) -> Vec<u8> {
    let mut nodes = vec![[Branch::Empty; 2]];
    for bits in addresses.iter().map(|it| it.to_bits() as usize) {
        let mut at = 0;
        for side in (1..32).rev().map(|place| bits >> place & 1) {
            at = if let Branch::Node(next) = nodes[at][side] {
                next
            } else {
                nodes[at][side] = Branch::Node(nodes.len());
                nodes.push([Branch::Empty; 2]);
                nodes.len() - 1
            };
        }
        nodes[at][bits & 1] = Branch::Entry;
    }
    let (count, separator) = (nodes.len() as u32, vec![0; 16]);
    let record = |branch: &Branch| match branch {
        Branch::Node(next) => *next as u32,
        Branch::Empty => count,
        Branch::Entry => count + 16,
    };
    let tree = nodes.iter().flatten().flat_map(|branch| record(branch).to_be_bytes()).collect();
    let short = |value| vec![0xa1, value];
    let metadata = map(&[
        ("binary_format_major_version", short(2)),
        ("binary_format_minor_version", short(0)),
        ("build_epoch", vec![0x01, 0x02, 1]),
        ("database_type", text("Lab-ASN")),
        ("description", map(&[("en", text("lab"))])),
        ("ip_version", short(4)),
        ("languages", vec![0x00, 0x04]),
        ("node_count", number(count)),
        ("record_size", short(32)),
    ]);
    let entry = map(&[("autonomous_system_number", number(NUMBER))]);
    [tree, separator, entry, b"\xab\xcd\xefMaxMind.com".to_vec(), metadata].concat()
}

#[cfg(test)]
mod tests {
    use thistle_daemon::Config;
    use thistle_membership::Provider;

    use super::*;

    #[test]
    fn a_node_reads_it_and_refuses_or_survives_any_damage() {
        let folder = tempfile::tempdir().unwrap();
        let (mut config, path) = (Config::new(([127, 0, 0, 1], 1).into()), folder.path().join("t"));
        config.providers = Some(path.clone());
        let read =
            |bytes: &[u8]| std::fs::write(&path, bytes).map(|()| config.read_providers()).unwrap();
        let addresses = [2, 5, 4].map(|last| Ipv4Addr::new(127, 1, 0, last));
        let bytes = write(&addresses[..2]);
        let (table, listed) = (read(&bytes).unwrap(), Some(Provider::Number(NUMBER)));
        assert_eq!(addresses.map(|ip| table.of(ip.into())), [listed, listed, None]);
        assert_eq!(table.of("::1".parse().unwrap()), None);
        for place in 0..bytes.len() {
            assert!(read(&bytes[..place]).is_err());
            let mut damaged = bytes.clone();
            damaged[place] ^= 0x11;
            _ = read(&damaged).map(|table| table.of(addresses[0].into()));
        }
    }
}
