//! `thistle node service` and `thistle nodes service`: a systemd unit.

use std::collections::BTreeSet;
use std::env;
use std::ffi::OsString;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use thistle_daemon::NodeDirectory;
use thistle_program::files::GENESIS_FILE;
use thistle_program::output::Format;

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  thistle node service --dir /var/lib/thistle | sudo tee /etc/systemd/system/thistle.service
  sudo systemctl enable --now thistle")]
pub struct Args {
    /// The account that owns the node's directory
    #[arg(long, default_value = "thistle")]
    user: String,
}

pub fn run(directory: &Path, args: &Args, format: Format) -> Result<()> {
    NodeDirectory::open(directory)?;
    let (program, directory) = (own_path()?, directory.canonicalize()?);
    let unit =
        unit(&program, &directory, &linked_folders(&directory)?, &args.user, ["node run", ""])?;
    format.print(&json!({"unit": unit}), &unit)
}

/// The unit for `thistle nodes run`, as the owner of its `folder`.
pub fn for_many(
    folder: &Path,
    nodes: &[PathBuf],
    metrics: Option<SocketAddr>,
    format: Format,
) -> Result<()> {
    let (program, folder) = (own_path()?, folder.canonicalize()?);
    let mut linked = linked_folders(&folder)?;
    for node in nodes.iter().filter(|node| node.exists()) {
        linked.extend(linked_folders(node)?);
    }
    // Without this sign, one disk that is missing would keep the whole service from starting.
    let optional = |path: PathBuf| OsString::from_iter(["-".as_ref(), path.as_os_str()]).into();
    let linked = linked.into_iter().map(optional).collect();
    let command = metrics.map_or("nodes run".into(), |at| format!("nodes run --metrics {at}"));
    ensure!(!command.contains('%'), "systemd would misread an address with a scope");
    // By default a service ends when any of its processes runs out of memory, and has few threads.
    let settings = "OOMPolicy=continue\nTasksMax=infinity\nKillMode=mixed\n";
    let user = folder.metadata()?.uid().to_string();
    let unit = unit(&program, &folder, &linked, &user, [&command, settings])?;
    format.print(&json!({"unit": unit}), &unit)
}

/// This program by the path that it was called by, since an upgrade may point a link elsewhere.
pub fn own_path() -> Result<PathBuf> {
    let (real, called) = (env::current_exe()?, env::args_os().next().unwrap_or_default());
    let folders = env::var_os("PATH").unwrap_or_default();
    let guesses = env::split_paths(&folders).map(|folder| folder.join(&called));
    let mut guesses = [PathBuf::from(&called)].into_iter().chain(guesses);
    let path = guesses.find(|guess| guess.canonicalize().is_ok_and(|end| end == real));
    Ok(std::path::absolute(path.unwrap_or(real))?)
}

/// Where the node writes through links. Replacing a file takes its folder.
fn linked_folders(directory: &Path) -> Result<BTreeSet<PathBuf>> {
    let mut folders = BTreeSet::new();
    for entry in directory.read_dir()? {
        let path = entry?.path();
        if path.is_symlink() && !path.ends_with(GENESIS_FILE) {
            // A link that leads nowhere is taken for one to a disk that is missing.
            let end = path.read_link().map(|end| resolved(&directory.join(end)));
            let mut end = end.with_context(|| format!("cannot follow {}", path.display()))?;
            if end.is_file() {
                end.pop();
            }
            folders.insert(end);
        }
    }
    Ok(folders)
}

/// As much of `path` as exists is made canonical, since systemd takes no `..`.
fn resolved(path: &Path) -> PathBuf {
    let by_parent = || Some(resolved(path.parent()?).join(path.file_name()?));
    path.canonicalize().ok().or_else(by_parent).unwrap_or_else(|| path.into())
}

fn unit(
    program: &Path,
    directory: &Path,
    linked: &BTreeSet<PathBuf>,
    user: &str,
    [command, settings]: [&str; 2],
) -> Result<String> {
    let is_name = |letter: char| letter.is_ascii_alphanumeric() || "_-.".contains(letter);
    ensure!(!user.is_empty() && user.chars().all(is_name), "{user:?} is not an account's name");
    let (program, directory) = (quoted(program)?, quoted(directory)?);
    let linked = linked.iter().map(|folder| Ok(format!(" {}", quoted(folder)?)));
    let linked = linked.collect::<Result<String>>()?;
    Ok(format!(
        "\
[Unit]
Description=Thistle node
After=network-online.target
Wants=network-online.target
StartLimitIntervalSec=0

[Service]
User={user}
ExecStart={program} {command} --json --dir {directory}
Restart=on-failure
RestartSec=1
{settings}NoNewPrivileges=true
ProtectSystem=strict
ProtectHome=read-only
ReadWritePaths={directory}{linked}
PrivateDevices=true
RestrictAddressFamilies=AF_INET AF_INET6 AF_UNIX

[Install]
WantedBy=multi-user.target"
    ))
}

/// Refuses what systemd would expand, since its settings do not all escape alike.
fn quoted(path: &Path) -> Result<String> {
    let is_special = |letter: char| letter.is_control() || "\"'\\%$".contains(letter);
    let text = path.to_str().filter(|text| !text.contains(is_special));
    text.map(|text| format!("\"{text}\"")).with_context(|| {
        format!("systemd would misread the path {path:?}; use one without quotes, \\, % or $")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paths_and_names_stay_text() {
        let unit = |directory, user| {
            unit(
                Path::new("/bin/thistle"),
                Path::new(directory),
                &BTreeSet::new(),
                user,
                ["node run", ""],
            )
        };
        assert!(unit("/srv/my node", "me").unwrap().contains("--dir \"/srv/my node\"\n"));
        assert!(unit("/srv/a\nUser=root", "me").is_err());
        assert!(unit("/srv/%h", "me").is_err());
        assert!(unit("/srv/node", "me\nExecStartPre=/bin/true").is_err());
    }
}
