//! Moves out of the tree what other programs have left there, such as `.nfs0001` or `@eaDir`.
//!
//! The library takes any such file for damage, panics at a folder, and deletes what begins with `v`.

use std::fs;
use std::io;
use std::path::Path;

use super::private;

/// Where they go, in the store's folder.
const FOLDER: &str = "strays";

pub fn remove(store: &Path, tree: &Path) -> io::Result<()> {
    sweep(store, tree, |name, path| match name {
        "tables" => path.is_dir(),
        "current" => path.is_file(),
        _ => name.strip_prefix('v').is_some_and(is_number) && path.is_file(),
    })?;
    let tables = tree.join("tables");
    if tables.try_exists()? {
        sweep(store, &tables, |name, path| is_number(name) && path.is_file())?;
    }
    Ok(())
}

/// As the library writes one: it would read `07` and `+7` as a second table 7.
fn is_number(text: &str) -> bool {
    text.parse::<u64>().is_ok_and(|number| number.to_string() == text)
}

fn sweep(store: &Path, folder: &Path, belongs: impl Fn(&str, &Path) -> bool) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let (name, path) = (entry.file_name(), entry.path());
        if name.to_str().is_some_and(|name| belongs(name, &path)) {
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
