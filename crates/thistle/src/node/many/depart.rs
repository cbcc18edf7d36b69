//! `thistle nodes leave` and `thistle nodes retire`. Nodes go one at a time, since each pauses its cells.

use std::path::Path;

use anyhow::{Result, ensure};
use serde_json::json;
use thistle_daemon::{DaemonError, NodeDirectory, control};
use thistle_node::Phase;
use thistle_program::output::{Format, notice};

use super::folder::Folder;
use crate::node::depart::{self, LeaveArgs, RetireArgs};

#[derive(clap::Args)]
pub struct Args<Way: clap::Args> {
    /// The nodes, by their names in `list`
    #[arg(required_unless_present = "all", conflicts_with = "all")]
    names: Vec<String>,
    /// Every node in the folder
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    way: Way,
}

impl<Way: clap::Args> Args<Way> {
    /// `--all` leaves out those that went `the_other_way`.
    fn chosen(
        &self,
        folder: &Folder,
        the_other_way: fn(DaemonError) -> bool,
    ) -> Result<Vec<String>> {
        let mut names = folder.names()?;
        for name in &self.names {
            let shown = folder.0.display();
            ensure!(names.contains(name), "nothing was changed: {shown} has no node {name:?}");
        }
        names.retain(|name| self.all || self.names.contains(name));
        folder.ensure_none_hangs(&names)?;
        let is_out = |name: &str| NodeDirectory::open(folder.node(name)).is_err_and(the_other_way);
        names.retain(|name| self.names.contains(name) || !is_out(name));
        // One that stands aside would otherwise come in for a leaver, only to go again.
        names.sort_by_cached_key(|name| {
            !control::status(&folder.node(name)).is_ok_and(|it| it.node.phase == Phase::Aside)
        });
        Ok(names)
    }
}

pub fn leave(folder: &Folder, args: &Args<LeaveArgs>, format: Format) -> Result<()> {
    let names = args.chosen(folder, |error| matches!(error, DaemonError::Retired(_)))?;
    see_off(folder, &names, "left", format, |node| depart::leave_seat(node, &args.way).map(drop))
}

pub fn retire(folder: &Folder, args: &Args<RetireArgs>, format: Format) -> Result<()> {
    let names = args.chosen(folder, |error| matches!(error, DaemonError::Left(_)))?;
    args.way.confirm(names.len())?;
    see_off(folder, &names, "retired", format, |node| depart::retire_seat(node, || Ok(())))
}

fn see_off(
    folder: &Folder,
    names: &[String],
    done: &str,
    format: Format,
    depart: impl Fn(&Path) -> Result<()>,
) -> Result<()> {
    let (gone, failed): (Vec<&str>, Vec<&str>) =
        names.iter().map(String::as_str).partition(|name| {
            notice!("node {name}:");
            depart(&folder.node(name)).inspect_err(|error| notice!("error: {error:#}")).is_ok()
        });
    format.print(
        &json!({done: gone, "failed": failed}),
        format_args!(
            "{} nodes have {done}. Delete their directories: {}",
            gone.len(),
            gone.join(" ")
        ),
    )?;
    ensure!(failed.is_empty(), "it failed for these, as said above: {}", failed.join(" "));
    Ok(())
}
