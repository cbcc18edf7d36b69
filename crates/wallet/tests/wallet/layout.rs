//! The walls that the compiler does not hold.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

/// Each part's module and type, from the lowest.
const PARTS: [(&str, &str); 12] = [
    ("context", "Context"),
    ("transfers", "Transfers"),
    ("old", "Old"),
    ("receiving", "Receiving"),
    ("dispatcher", "Dispatcher"),
    ("orders", "Orders"),
    ("watching", "Watching"),
    ("payout", "Payouts"),
    ("sweeps", "Sweeps"),
    ("trips", "Trips"),
    ("rescue", "Rescue"),
    ("wallet", "Wallet"),
];

fn folder(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(name)
}

/// Each file under `path` that is no test, without its comments.
fn sources(path: &Path) -> Vec<(PathBuf, String)> {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().flat_map(|it| sources(&it.unwrap().path())).collect();
    }
    let name = path.file_name().unwrap().to_str().unwrap();
    if name.ends_with("tests.rs") || name == "formats.rs" {
        return Vec::new();
    }
    let text = fs::read_to_string(path).unwrap();
    let code = text.lines().filter(|line| !line.trim_start().starts_with("//"));
    vec![(path.to_owned(), Vec::from_iter(code).join("\n"))]
}

fn is_between_words(it: char) -> bool {
    !it.is_alphanumeric() && it != '_'
}

/// The word that follows each `prefix`. It is empty if none does.
fn after<'a>(code: &'a str, prefix: &'a str) -> impl Iterator<Item = &'a str> {
    let word = |rest: &'a str| rest.split(is_between_words).next();
    code.split(prefix).skip(1).filter_map(word)
}

#[test]
fn a_part_names_only_those_below_it() {
    let modules = fs::read_dir(folder("src")).unwrap().count();
    assert_eq!(modules, PARTS.len() + ["lib.rs"].len(), "a module is in no part");
    for (rank, (module, _)) in PARTS.into_iter().enumerate() {
        let root = folder("src").join(module);
        for (path, code) in sources(&root) {
            for named in after(&code, "crate::") {
                let is_below = PARTS[..=rank].iter().any(|(it, _)| *it == named);
                assert!(is_below, "{path:?} names `crate::{named}`");
            }
            let depth = path.strip_prefix(&root).unwrap().iter().count();
            let way_out = "super::".repeat(depth + usize::from(!path.ends_with("mod.rs")));
            assert!(!code.contains(&way_out), "{path:?} leaves its part by `super`");
            // A lower part could call such a method, and import nothing.
            for (_, lower) in &PARTS[..rank] {
                assert!(after(&code, "impl ").all(|it| it != *lower), "{path:?} adds to {lower}");
            }
        }
    }
}

#[test]
fn the_books_neither_send_nor_wait() {
    for (path, code) in sources(&folder("../books/src")) {
        let words = BTreeSet::from_iter(code.split(is_between_words));
        for word in ["async", "await", "Future", "Client", "Notify"] {
            assert!(!words.contains(word), "{path:?} has `{word}`");
        }
    }
}

/// The compiler keeps all else in `fold` from its callers. A new way in needs a reason why every copy still agrees.
#[test]
fn the_fold_has_no_further_way_in() {
    let logging = ["fold", "save_cursor", "upgrade", "load_fence"];
    let ahead_of_the_log =
        ["preview_old", "preview_items", "preview_transfer", "explain_by_tickets"];
    let rescuing = ["withdraw_for_rescue", "follow_for_rescue", "open_sweep", "enter_stage"];
    let own_tables = ["log_old_later", "keep_hidden_facts", "end_draft", "log_posted", "see_final"];
    let mut found = BTreeSet::new();
    for (_, code) in sources(&folder("../books/src/fold")) {
        for block in code.split("\nimpl ").filter(|it| it.starts_with("Books")) {
            let methods =
                ["pub fn ", "pub(crate) fn "].into_iter().flat_map(|it| block.split(it).skip(1));
            for (name, rest) in methods.filter_map(|it| it.split_once('(')) {
                found.extend(rest.trim_start().starts_with("&mut self").then(|| name.to_owned()));
            }
        }
    }
    let known = [&logging[..], &ahead_of_the_log, &rescuing, &own_tables].concat();
    assert_eq!(found, known.into_iter().map(str::to_owned).collect());
}

#[test]
fn each_table_has_one_name_and_all_are_in_one_list() {
    let mut numbers = BTreeSet::new();
    for (path, code) in [folder("../books/src"), folder("src")].iter().flat_map(|it| sources(it)) {
        for number in after(&code, "Table(").filter_map(|it| it.parse::<u8>().ok()) {
            assert!(path.ends_with("fold/tables.rs"), "{path:?} names table {number}");
            assert!(numbers.insert(number), "table {number} has two names");
        }
    }
    assert!(numbers.contains(&0));
}
