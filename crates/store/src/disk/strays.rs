//! Moves out of the tree what other programs have left there, such as `.nfs0001` or `@eaDir`.
//!
//! The library takes any such file for damage, panics at a folder, and deletes what begins with `v`.

use std::fs;
use std::io;
use std::path::Path;

use super::{contents, pages, private};

/// Where they go, in the store's folder.
const FOLDER: &str = "strays";

pub fn remove(store: &Path, tree: &Path) -> io::Result<()> {
    // A file that cannot be looked up is no stray: the disk is failing.
    let is_file = |path: &Path| Ok(fs::metadata(path)?.is_file());
    sweep(store, tree, |name, path| match name {
        "tables" => Ok(fs::metadata(path)?.is_dir()),
        "current" => is_file(path),
        _ => Ok(name.strip_prefix('v').is_some_and(is_number) && is_file(path)?),
    })?;
    let is_spoilt = |path: &Path| contents::are_spoilt(path).map_err(|it| pages::blame(path, it));
    let tables = tree.join("tables");
    if tables.try_exists()? {
        // A spoilt table is damage only if the tree lists it, and then the library misses it.
        sweep(store, &tables, |name, path| {
            Ok(is_number(name) && is_file(path)? && !is_spoilt(path)?)
        })?;
    }
    Ok(())
}

/// As the library writes one: it would read `07` and `+7` as a second table 7.
fn is_number(text: &str) -> bool {
    text.parse::<u64>().is_ok_and(|number| number.to_string() == text)
}

fn sweep(
    store: &Path,
    folder: &Path,
    belongs: impl Fn(&str, &Path) -> io::Result<bool>,
) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let (name, path) = (entry.file_name(), entry.path());
        if name.to_str().map_or(Ok(false), |name| belongs(name, &path))? {
            continue;
        }
        let mut places = (1..).map(|number: u32| store.join(FOLDER).join(number.to_string()));
        let place = places.find(|place| !place.join(&name).exists()).expect("some number is free");
        private::make_folder(&place).and_then(|()| fs::rename(&path, place.join(&name))).map_err(
            |error| {
                let path = path.display();
                io::Error::other(format!("{path} is not the store's, and cannot be moved: {error}"))
            },
        )?;
    }
    Ok(())
}
