//! Reads a table of providers: an ASN database in the MaxMind DB format.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use maxminddb::Reader;
use serde::Deserialize;
use thistle_membership::Providers;

use crate::DaemonError;

/// It stays in memory.
const MOST_BYTES: u64 = 32 << 20;
/// A table in which so many entries in a row name no provider is of something else, such as countries.
const ENTRIES_TRIED: usize = 1000;

#[derive(Deserialize)]
struct Entry {
    autonomous_system_number: u32,
}

pub fn read(path: &Path) -> Result<Providers, DaemonError> {
    let mut bytes = Vec::new();
    let read = File::open(path).and_then(|file| file.take(MOST_BYTES + 1).read_to_end(&mut bytes));
    if read.map_err(DaemonError::file(path))? as u64 > MOST_BYTES {
        return Err(DaemonError::malformed(path)("a table of providers has 32 MiB at most"));
    }
    bytes.shrink_to_fit();
    let unfit = || {
        DaemonError::malformed(path)(
            "it is not a MaxMind DB file whose entries have an autonomous_system_number",
        )
    };
    let table = Reader::from_source(bytes).map_err(|_| unfit())?;
    let entries = table.networks(Default::default()).map_err(|_| unfit())?;
    if !entries.take(ENTRIES_TRIED).flatten().any(|it| matches!(it.decode::<Entry>(), Ok(Some(_))))
    {
        return Err(unfit());
    }
    Ok(Providers::new(move |ip| {
        Some(table.lookup(ip).ok()?.decode::<Entry>().ok()??.autonomous_system_number)
    }))
}
