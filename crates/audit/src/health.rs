//! Whether the whole network is well, right now.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use futures_util::future::{join, join_all};
use serde::Serialize;
use thistle_client::Client;
use thistle_overlay::{Cell, Position, Seat, crowding_machines};

use crate::{
    census::{Answer, Census, Part, news},
    sweep::ask_for_stalls,
};

/// The text names this many of each list, and counts the rest.
const MAX_SHOWN: usize = 10;
/// So many groups are asked for the list of stalled cells, since some may be stalled themselves.
const LIST_SOURCES: u64 = 8;
const LIST_PATIENCE: Duration = Duration::from_secs(3);
/// A cell that has just reopened gets so many pauses to come off that list.
const LIST_TRIES: u32 = 5;
/// They begin anew so often, since a client holds its list for a while after each change.
const LIST_CHANGES: u32 = 3;
const LIST_PAUSE: Duration = Duration::from_secs(1);

/// What all members have said.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Health {
    /// Nothing is `stalled` or `unknown`.
    pub well: bool,
    /// The live members.
    pub members: usize,
    /// Those that gave no answer.
    pub silent: Vec<SocketAddr>,
    /// How many of the others follow each level, by their own word.
    pub levels: BTreeMap<u16, usize>,
    /// The cells in which no majority works, or that wallets are told to avoid.
    pub stalled: Vec<StalledCell>,
    /// The machines whose loss would stall cells.
    pub crowded: Vec<CrowdedMachine>,
    /// The cells whose members could not be learnt, by name.
    pub unknown: Vec<String>,
}

/// A cell that takes no payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct StalledCell {
    /// Its name.
    pub cell: String,
    /// Its members that are silent, or do not work there.
    pub missing: Vec<SocketAddr>,
    /// Those of them that answer. They wait to hear other members, present or former.
    pub waiting: Vec<SocketAddr>,
    /// A majority says that it works, but the nodes list the cell as stalled, so no wallet uses it.
    pub only_listed: bool,
}

/// A machine that has more than `f` members of some groups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct CrowdedMachine {
    /// Its address.
    pub machine: IpAddr,
    /// The cells of those groups.
    pub cells: Vec<String>,
}

impl Health {
    /// Asks every member of the client's network.
    pub async fn of(client: &Client) -> Health {
        let mut census = Census::new(client);
        let taken = census.take(async |roster, seat| {
            let news = news(client, roster, seat, None).await?;
            Some(Answer { level: news.level, sealed: news.sealed })
        });
        join(taken, learn_stalls(client)).await;
        let is_listed = |part: &Part| client.stalls().touches(part.cell);
        let all_work = census.parts.iter().all(|part| census.works(part));
        for _ in 0..LIST_CHANGES {
            let before = client.stalls();
            for _ in 0..LIST_TRIES {
                if all_work && client.stalls() == before && census.parts.iter().any(is_listed) {
                    join(client.sleep(LIST_PAUSE), learn_stalls(client)).await;
                }
            }
            if client.stalls() == before {
                break;
            }
        }
        let (roster, mut levels) = (&census.roster, BTreeMap::new());
        let answer = |seat: &Seat| census.answers.get(&seat.key);
        for answer in roster.live().iter().filter_map(answer) {
            *levels.entry(answer.level.0).or_default() += 1;
        }
        // A group's cell may lie in several zones.
        let mut stalled = BTreeMap::<_, (Cell, BTreeSet<_>, bool)>::new();
        let mut crowded = BTreeMap::<_, BTreeMap<_, Cell>>::new();
        for part in &census.parts {
            if !census.works(part) || is_listed(part) {
                let (cell, missing, only_listed) =
                    stalled.entry(&part.members).or_insert((part.cell, [].into(), true));
                *only_listed &= census.works(part);
                *cell = cell.hull(part.cell);
                let idle = part.members.iter().filter(|seat| !part.workers.contains(&seat.key));
                missing.extend(idle.map(|seat| (seat.address, answer(seat).is_some())));
            }
            for machine in crowding_machines(part.members.iter().map(Seat::peer), roster.quorum()) {
                let cell = crowded.entry(machine).or_default().entry(&part.members);
                cell.and_modify(|cell| *cell = cell.hull(part.cell)).or_insert(part.cell);
            }
        }
        let stall =
            |(cell, missing, only_listed): (Cell, BTreeSet<(SocketAddr, bool)>, _)| StalledCell {
                only_listed,
                cell: cell.to_string(),
                missing: missing.iter().map(|(address, _)| *address).collect(),
                waiting: missing.iter().filter(|(_, answers)| *answers).map(|it| it.0).collect(),
            };
        let crowd = |(machine, cells): (_, BTreeMap<_, _>)| CrowdedMachine {
            machine,
            cells: cells.values().map(Cell::to_string).collect(),
        };
        let silent = roster.live().iter().filter(|seat| answer(seat).is_none());
        Health {
            well: stalled.is_empty() && census.unknown.is_empty(),
            members: roster.live().len(),
            silent: silent.map(|seat| seat.address).collect(),
            levels,
            stalled: stalled.into_values().map(stall).collect(),
            crowded: crowded.into_iter().map(crowd).collect(),
            unknown: census.unknown.iter().map(|prefix| prefix.cell().to_string()).collect(),
        }
    }
}

/// Brings the client's list of stalled cells up to date, as a wallet's requests do.
async fn learn_stalls(client: &Client) {
    let asked = (0..LIST_SOURCES).map(|salt| ask_for_stalls(client, Position(salt)));
    client.timeout(LIST_PATIENCE, join_all(asked)).await;
}

/// The first few of `items` between `separator`s, and how many more there are.
pub(crate) fn some_of(items: impl IntoIterator<Item: ToString>, separator: &str) -> String {
    let mut items = items.into_iter();
    let mut shown = Vec::from_iter(items.by_ref().take(MAX_SHOWN).map(|it| it.to_string()));
    shown.extend(Some(items.count()).filter(|rest| *rest > 0).map(|it| format!("and {it} more")));
    if shown.is_empty() { "none".into() } else { shown.join(separator) }
}

impl fmt::Display for StalledCell {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cell, missing, waiting, only_listed } = self;
        if *only_listed {
            return write!(
                formatter,
                "cell {cell} is listed as stalled, as when its members do not hear each other"
            );
        }
        let silent = Vec::from_iter(missing.iter().filter(|it| !waiting.contains(it)));
        match silent.is_empty() {
            true => write!(
                formatter,
                "cell {cell} has members that cannot hear others, present or former"
            ),
            false => write!(formatter, "cell {cell} lacks {}", some_of(silent, ", ")),
        }?;
        waiting.first().map_or(Ok(()), |member| {
            write!(formatter, "; `thistle node status` at {member} says whom it waits for")
        })
    }
}

impl fmt::Display for Health {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        const NEXT_LINE: &str = "\n         ";
        if !self.unknown.is_empty() {
            let cells = some_of(&self.unknown, ", ");
            return write!(formatter, "NOT WELL: nobody named the members of the cells {cells}.");
        }
        let levels = self.levels.iter().map(|(level, count)| format!("{count} at level {level}"));
        let crowded = self.crowded.iter().map(|CrowdedMachine { machine, cells }| {
            format!("{} cells would stall without {machine}", cells.len())
        });
        writeln!(formatter, "Members  {}", self.members)?;
        writeln!(formatter, "Silent   {}", some_of(&self.silent, ", "))?;
        writeln!(formatter, "Levels   {}", some_of(levels, ", "))?;
        writeln!(formatter, "Stalled  {}", some_of(&self.stalled, NEXT_LINE))?;
        writeln!(formatter, "Crowded  {}", some_of(crowded, NEXT_LINE))?;
        match self.stalled.len() {
            0 => write!(formatter, "Well: in every cell a majority of the members is at work."),
            cells => write!(formatter, "NOT WELL: too few members are at work in {cells} cells."),
        }
    }
}
