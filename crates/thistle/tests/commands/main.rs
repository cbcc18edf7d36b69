//! The program's commands, run as a user runs them, on real node processes.

#[cfg(target_os = "linux")]
mod advice;
mod audit;
mod cold;
mod contacts;
mod cursors;
#[cfg(target_os = "linux")]
mod destinations;
#[cfg(target_os = "linux")]
mod disk_faults;
mod embedded;
mod failed_writes;
mod failures;
mod folders;
mod foreign_stores;
#[cfg(target_os = "linux")]
#[path = "../../../runtime/tests/foreigner/mod.rs"]
mod foreigner;
mod front_ends;
#[cfg(target_os = "linux")]
mod gateways;
mod grants;
mod hardships;
mod health;
mod holder;
#[cfg(target_os = "linux")]
mod interrupted_payouts;
mod joining;
mod keyring;
mod late_sends;
mod later_level;
mod links;
#[cfg(target_os = "linux")]
mod machines;
mod many;
mod memory;
mod old_files;
mod old_payouts;
mod old_shops;
mod one_rule;
mod operator;
mod orders;
#[cfg(target_os = "linux")]
mod other_versions;
#[cfg(target_os = "linux")]
mod owners;
#[cfg(target_os = "linux")]
mod payout_answers;
#[cfg(target_os = "linux")]
mod payout_stories;
mod reach;
mod refusals;
mod rescues;
mod restored_stores;
mod reused_volumes;
mod seats;
mod served;
mod services;
#[cfg(target_os = "linux")]
mod signing;
#[cfg(target_os = "linux")]
mod stalled_payouts;
#[cfg(target_os = "linux")]
mod stalled_shops;
#[cfg(target_os = "linux")]
mod statements;
mod stores;
mod support;
mod sweeps;
mod treasurer;
mod turnover;
#[cfg(target_os = "linux")]
mod unattended;
mod undecided_notes;
#[cfg(target_os = "linux")]
mod untold;
mod upgrade;
mod vacancies;
mod waiting_cancels;
