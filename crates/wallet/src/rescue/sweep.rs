//! The transactions of a rescue.
//!
//! Each has one coin, so no coin holds up another. It follows from that coin and the new wallet's address, so a
//! second store that sweeps the coin signs the same one.

use std::rc::Rc;

use thistle_money::{Amount, COUNTERS, Input, PublicKeys, Steering, TxId};
use thistle_store::{StoreExt, Table};

use crate::books::Fate;
use crate::payment::{Destination, Line, Order};
use crate::plan::{Built, Plan};
use crate::transfer::Author;
use crate::{Wallet, WalletError};

/// A sweep's id to itself and its amount.
const SWEEPS: Table = Table(170);
const MEMO: &str = "rescue";
/// So many are stored, and then signed, at a time.
const SWEEPS_AT_ONCE: usize = 256;

pub(super) fn order(to: PublicKeys, amount: Amount) -> Order {
    let line = Line { to: Destination::Wallet(to), amount, memo: MEMO.to_owned() };
    Order { id: None, lines: vec![line] }
}

impl Wallet {
    pub(super) async fn sweep(&self, coins: Vec<Input>, to: PublicKeys) -> Result<(), WalletError> {
        for coins in coins.chunks(SWEEPS_AT_ONCE) {
            let mut sweeps = Vec::new();
            for coin in coins {
                let plan = self.plan_sweep(*coin, to);
                if let Some(steering) = self.steer(&plan) {
                    sweeps.push(self.open_sweep(self.build(Plan { steering, ..plan })?)?);
                }
            }
            self.finish_cleared(&sweeps).await?;
        }
        Ok(())
    }

    /// Takes over `signed`, if that is the coin's sweep by another store, whose list of stalled cells may have differed.
    pub(super) fn adopt_sweep(
        &self,
        coin: Input,
        to: PublicKeys,
        signed: TxId,
    ) -> Result<bool, WalletError> {
        for counter in 0..COUNTERS {
            let steering = Steering::Direct(Vec::from_iter((counter > 0).then_some(counter)));
            let built = self.build(Plan { steering, ..self.plan_sweep(coin, to) })?;
            if built.id() == signed {
                return self.open_sweep(built).map(|_| true);
            }
        }
        Ok(false)
    }

    pub(super) fn is_sweep(&self, transaction: &TxId) -> Result<bool, WalletError> {
        Ok(self.read(|books| books.store.get(SWEEPS, &transaction.0.0))?.is_some())
    }

    /// What the sweeps that have ended have paid.
    pub(super) fn swept(&self) -> Result<Amount, WalletError> {
        self.read(|books| {
            let mut units = 0u64;
            for (_, (id, amount)) in books.range::<(TxId, Amount)>(SWEEPS, &[], usize::MAX)? {
                if books.fate(&id)? == Some(Fate::Paid) && self.0.transfers.get(&id).is_none() {
                    units = units.saturating_add(amount.0);
                }
            }
            Ok(Amount(units))
        })
    }

    /// The transaction must be the same in every release.
    fn plan_sweep(&self, coin: Input, to: PublicKeys) -> Plan {
        let keys = &self.0.keys;
        Plan {
            entropy: keys.view.derive("thistle/rescue", &(keys.network, coin.key, to)),
            unix_ms: self.unix_ms(),
            inputs: vec![coin],
            orders: vec![order(to, coin.amount)],
            change: Vec::new(),
            steering: Steering::default(),
        }
    }

    fn open_sweep(&self, built: Rc<Built>) -> Result<TxId, WalletError> {
        let (id, coin) = (built.id(), built.plan.inputs[0]);
        self.change(|books| {
            // No intent that a later salvage finds may count with this coin.
            books.log_use(&coin.key);
            books.store.save(SWEEPS, &id.0.0, &(id, coin.amount));
        })?;
        self.open_transfer(built, Author::ThisRun).map(|()| id)
    }
}
