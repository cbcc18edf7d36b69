//! The payouts that releases up to 0.2.0 began, which are in no register.
//!
//! Their batches' ids hold a digest of the `--id` and all the rows. So a guess at the name can be checked
//! once each batch has paid, or waits in this copy, and not otherwise.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;

use thistle_money::{Amount, WalletAddress};

use crate::bookings::{Contents, Digest, Name};
use crate::{Entry, Kind, Payee, Receipt, Recipient, Wallet, WalletError};

const RECEIPTS_PER_READ: usize = 64;

type Row = (WalletAddress, Amount, String);

/// What this copy knows of one file: the rows of each batch, by its id.
type Batches = BTreeMap<String, Rc<[Row]>>;

/// The rows of the unbooked batches that have paid, by id. Reading 40,000 again would hold up the wallet for
/// half a second at each cancel.
#[derive(Default)]
pub(super) struct PaidRows(RefCell<Batches>);

/// The unbooked batches that bear on a name.
#[derive(Default)]
pub(super) struct Unbooked {
    /// Those of a payout with this name.
    pub batches: Vec<String>,
    /// Those that have paid, or wait here, of a payout whose name cannot be checked.
    pub nameless: Vec<String>,
}

impl Wallet {
    /// `booked` has the payout of each id in the register.
    pub(super) fn unbooked_batches(
        &self,
        name: &str,
        booked: &HashMap<String, Name>,
    ) -> Result<Unbooked, WalletError> {
        let named: HashMap<_, _> =
            booked.iter().filter_map(|(id, name)| Some((Digest::in_id(id)?, name))).collect();
        let mut found = Unbooked::default();
        for (digest, batches) in self.unbooked_files(|id| !booked.contains_key(id))? {
            let rows = batches
                .values()
                .flat_map(|it| &**it)
                .map(|(to, amount, memo)| (*to, *amount, &**memo));
            let mut rows: Vec<Contents> = rows.collect();
            rows.sort();
            // A later run may have been killed between two pages of its bookings.
            let given = named.get(&digest);
            if given.is_some_and(|it| it.given() == Some(name))
                || Digest::of(Some(name), &rows) == digest
            {
                found.batches.extend(batches.into_keys());
            } else if given.is_none()
                && !digest.is_whole_file(batches.iter().map(|(id, rows)| (id, rows.len())))
                && Digest::of(None, &rows) != digest
            {
                for id in batches.into_keys() {
                    if self.receipt(&id)?.is_some() || self.last_refusal(&id)?.is_none() {
                        found.nameless.push(id);
                    }
                }
            }
        }
        Ok(found)
    }

    /// It goes by the receipts, since a shop's history is too long to read for each cancel.
    fn unbooked_files(
        &self,
        is_unbooked: impl Fn(&String) -> bool,
    ) -> Result<HashMap<Digest, Batches>, WalletError> {
        let digest_in = |id: &String| Digest::in_id(id).filter(|_| is_unbooked(id));
        let mut files: HashMap<Digest, Batches> = HashMap::new();
        for order in self.orders()? {
            let Some(digest) = digest_in(&order.id) else { continue };
            let row = |Recipient { payee, amount, memo }| match payee {
                Payee::Address(to) => Some((to, amount, memo)),
                Payee::Key(_) => None,
            };
            let rows = order.recipients.into_iter().filter_map(row).collect();
            files.entry(digest).or_default().insert(order.id, rows);
        }
        let mut after = Digest::ID_PREFIX.to_owned();
        while after.starts_with(Digest::ID_PREFIX) {
            let receipts = self.read(|books| books.receipts_after(&after, RECEIPTS_PER_READ))?;
            let Some((last, _)) = receipts.last() else { break };
            after = last.clone();
            for (id, receipt) in receipts {
                let Some(digest) = digest_in(&id) else { continue };
                let rows = self.paid_rows(&id, &receipt)?;
                files.entry(digest).or_default().insert(id, rows);
            }
        }
        Ok(files)
    }

    /// The rows whose payees are known. The rest may yet be learnt.
    fn paid_rows(&self, id: &str, receipt: &Receipt) -> Result<Rc<[Row]>, WalletError> {
        let known = &self.0.orders.cancels.paid_rows.0;
        if let Some(rows) = known.borrow().get(id) {
            return Ok(Rc::clone(rows));
        }
        let mut rows = Vec::new();
        for output in &receipt.outputs {
            if let Some(Entry { kind: Kind::Sent { to: Some(to), .. }, amount, memo, .. }) =
                self.sent_entry(&output.key)?
            {
                rows.push((to, amount, memo));
            }
        }
        let rows: Rc<[Row]> = rows.into();
        if rows.len() == receipt.outputs.len() {
            known.borrow_mut().insert(id.to_owned(), Rc::clone(&rows));
        }
        Ok(rows)
    }
}
