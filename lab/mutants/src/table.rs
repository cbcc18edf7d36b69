//! The table of mutants, and how one is written into source text.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

/// The environment variable that names the one active mutant of a mutated build.
pub const SWITCH: &str = "THISTLE_MUTANT";

/// Stands in a replacement for "this mutant is the active one".
const PLACEHOLDER: &str = "MUTANT";

/// One rule taken out of the product.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mutant {
    pub name: String,
    /// The rule that is missing while the mutant is active.
    pub rule: String,
    /// The arguments of `sim` that must catch it.
    #[serde(default)]
    pub hunt: Vec<String>,
    /// Or else the test that must, after the name of its program.
    pub test: Option<(String, String)>,
    /// The checks, or words of the test's failure, that count as catching it. A failure of any other kind does not.
    pub caught_by: Vec<String>,
    #[serde(rename = "edit")]
    pub edits: Vec<Edit>,
}

/// An exact replacement in one file.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Edit {
    /// Relative to the workspace root.
    pub file: String,
    find: String,
    replace: String,
}

/// Every committed mutant.
pub fn load() -> Result<Vec<Mutant>> {
    #[derive(Deserialize)]
    struct Table {
        mutant: Vec<Mutant>,
    }
    let table: Table = toml::from_str(include_str!("../mutants.toml")).context("mutants.toml")?;
    Ok(table.mutant)
}

impl Edit {
    /// `source` with this edit made. It takes effect only while the mutant `name` is active.
    pub fn apply(&self, name: &str, source: &str) -> Result<String> {
        let Self { file, find, replace } = self;
        let matches = source.matches(find).count();
        ensure!(
            matches == 1,
            "mutant {name}: `{find}` occurs {matches} times in {file}, and must occur once. \
             Update lab/mutants/mutants.toml to follow the code."
        );
        ensure!(
            replace.contains(PLACEHOLDER),
            "mutant {name}: a replacement in {file} lacks {PLACEHOLDER}, so it would always be active"
        );
        let is_active = format!(
            "std::convert::identity({{ static ACTIVE: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| \
             std::env::var({SWITCH:?}).as_deref() == Ok({name:?})); *ACTIVE }})"
        );
        Ok(source.replace(find, &replace.replace(PLACEHOLDER, &is_active)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn edit(find: &str, replace: &str) -> Edit {
        Edit { file: "a.rs".into(), find: find.into(), replace: replace.into() }
    }

    #[test]
    fn a_pattern_must_match_exactly_once() {
        let edit = edit("sync()", "MUTANT || sync()");
        assert!(edit.apply("m", "flush()").unwrap_err().to_string().contains("0 times"));
        assert!(edit.apply("m", "sync(); sync()").unwrap_err().to_string().contains("2 times"));
        assert!(edit.apply("m", "sync()").unwrap().contains(SWITCH));
    }

    #[test]
    fn a_replacement_must_be_switchable() {
        assert!(edit("sync()", "true").apply("m", "sync()").is_err());
    }
}
