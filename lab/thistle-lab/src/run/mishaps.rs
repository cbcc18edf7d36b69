//! What goes wrong with the lab itself, and how a run goes on to its report all the same.

use std::{
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Result, bail};
use thistle_fleet::{Link, all_at_once};
use thistle_protocol::Time;
use thistle_runtime::now;

/// One site in so many may be left out.
const SITES_PER_ABSENT: usize = 10;
/// How long the last checks and the audit may go on beyond the limit.
const GRACE: Duration = Duration::from_secs(180);
const NO_LIMIT: Duration = Duration::from_secs(365 * 86_400);

/// Each counts as a violation.
#[derive(Clone, Default)]
pub struct Failures(Arc<Mutex<Vec<String>>>);

impl Failures {
    pub fn add(&self, text: String) {
        eprintln!("failure: {text}");
        self.0.lock().expect("no holder panics").push(text);
    }

    /// The result of a step that the run can do without.
    pub fn unless_failed<T>(&self, step: &str, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.add(format!("{step} failed: {error:#}"))).ok()
    }

    pub fn all(&self) -> Vec<String> {
        self.0.lock().expect("no holder panics").clone()
    }
}

/// When a run stops offering and waiting.
#[derive(Clone, Copy)]
pub struct Limit(Time);

impl Limit {
    pub fn after(seconds: Option<u32>) -> Self {
        Self(now() + seconds.map_or(NO_LIMIT, |it| Duration::from_secs(it.into())))
    }

    pub fn left(self) -> Duration {
        self.0 - now()
    }

    pub fn has_passed(self) -> bool {
        self.left().is_zero()
    }

    pub fn left_for_checks(self) -> Duration {
        self.0 + GRACE - now()
    }
}

/// Those of `sites` that answer. The rest go in `absent`, unless they are more than a tenth.
pub fn present(sites: &[SocketAddr], absent: &mut Vec<SocketAddr>) -> Result<Vec<SocketAddr>> {
    let answers = sites.iter().zip(all_at_once(sites, |_, site| Link::probe(*site)));
    let mut missing = Vec::from_iter(answers.filter_map(|(site, it)| Some((*site, it.err()?))));
    if missing.len() > sites.len() / SITES_PER_ABSENT {
        let (site, error) = missing.remove(0);
        bail!("site {site} does not answer, nor do {} more: {error:#}", missing.len());
    }
    missing.iter().for_each(|(site, error)| eprintln!("site {site} is left out: {error:#}"));
    absent.extend(missing.iter().map(|(site, _)| site));
    Ok(sites.iter().copied().filter(|site| !absent.contains(site)).collect())
}
