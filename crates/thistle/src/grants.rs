//! `thistle genesis --pay`: a supply that starts with holders whose seeds the founders never see.

use std::fmt::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use thistle_crypto::Hash;
use thistle_daemon::Founding;
use thistle_embed::DecimalMark;
use thistle_money::{Amount, Delivery, PublicKeys};
use thistle_overlay::Peer;
use thistle_program::files::{Readers, replace};
use thistle_wallet_cli::{UNBORN_NETWORK, read_sheet};

use crate::genesis::Terms;

/// One note on each line. Only its holder can read it, so the file is published.
pub const NOTES_FILE: &str = "genesis-notes.txt";
/// Their notes take 150 MB.
const MAX_GRANTS: usize = 100_000;

/// Who gets how much of the supply.
pub struct Grants(Vec<(PublicKeys, Amount)>);

impl Grants {
    /// The rows must add up to the `supply`, which also shows a file that was cut short.
    pub fn read(path: &Path, decimal: Option<DecimalMark>, supply: Amount) -> Result<Self> {
        let read = || {
            let sheet = read_sheet(path, UNBORN_NETWORK, decimal)?;
            let rows = sheet.rows();
            ensure!(rows.len() <= MAX_GRANTS, "it has over {MAX_GRANTS} rows");
            let total = Amount(rows.iter().map(|row| row.amount.0).sum());
            ensure!(total == supply, "its rows add up to {total} tokens, but --supply is {supply}");
            let grants =
                rows.iter().map(|row| Ok((row.address.keys_on(UNBORN_NETWORK)?, row.amount)));
            grants.collect::<Result<_>>().map(Self)
        };
        read().with_context(|| {
            format!(
                "--pay needs amounts, and addresses from `thistle wallet genesis-address`. Nothing was \
                 made, because of {}",
                path.display()
            )
        })
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Writes a new network's files into `folder`.
    pub fn found(&self, folder: &Path, founders: &[Peer], terms: &Terms) -> Result<Founding> {
        let deliveries = Delivery::to_all(&self.0, &Hash(thistle_wallet_cli::new_seed().0))?;
        let outputs = deliveries.iter().map(|it| it.input().output()).collect();
        let founding = Founding::new(terms.check()?, terms.ticket_price, founders, outputs)?;
        let mut notes = String::new();
        for (index, delivery) in (0..).zip(&deliveries) {
            let (_, origin) = founding.tree.output(index).context("genesis lacks an output")?;
            writeln!(notes, "{}", delivery.note(origin, "genesis")?)?;
        }
        // The notes come first: a network file would be taken for a network, and nobody could find its money.
        replace(&folder.join(NOTES_FILE), notes.as_bytes(), Readers::Anyone)?;
        founding.write(folder)?;
        Ok(founding)
    }
}
