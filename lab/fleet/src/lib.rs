//! A network of real node processes, with delay on every link and faults on demand.
//!
//! It needs Linux: it reads `/proc`, and gives every node a loopback address of its own.

mod conditions;
mod copies;
mod evictions;
mod faults;
mod fleet;
mod instruction_count;
mod joining;
mod kinds;
mod link;
mod machines;
mod measure;
mod memory_file;
mod node_process;
mod outages;
mod premise;
mod process;
mod provider_table;
mod remote;
mod shelves;
mod shut;
mod site;
mod sites;
mod state;
mod traffic;
mod vitals;

pub use conditions::{Conditions, Links};
pub use copies::Holding;
pub use evictions::{Eviction, Inquest};
pub use faults::Struck;
pub use fleet::{Fleet, Plan, Side};
pub use kinds::{Kinds, Sent};
pub use link::{Duty, Link, Parcel};
pub use machines::{Machines, Ticks};
pub use measure::{Percentiles, Usage, thread_cpu};
pub use node_process::run_node_process;
pub use process::run_tethered;
pub use remote::NodeSite;
pub use shelves::Shelves;
pub use shut::{Hindrance, ShutCell};
pub use sites::all_at_once;
pub use state::Condition;
pub use traffic::{Totals, Traffic};
pub use vitals::LargeNode;
