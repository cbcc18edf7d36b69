//! The transactions of a rescue.
//!
//! Each has one coin, so no coin holds up another. It follows from that coin and the new wallet's address, so a
//! second store that sweeps the coin signs the same one.

use std::rc::Rc;

use thistle_books::{Built, Destination, Line, Order, Plan};
use thistle_money::{Amount, COUNTERS, Input, PublicKeys, Steering, TxId};

use super::Rescue;
use crate::context::Result;

pub(super) const MEMO: &str = "rescue";
/// So many are stored, and then signed, at a time.
const SWEEPS_AT_ONCE: usize = 256;

pub(super) fn order(to: PublicKeys, amount: Amount) -> Order {
    let line = Line { to: Destination::Wallet(to), amount, memo: MEMO.to_owned() };
    Order { id: None, lines: vec![line] }
}

impl Rescue {
    pub(super) async fn sweep(&self, coins: Vec<Input>, to: PublicKeys) -> Result<()> {
        for coins in coins.chunks(SWEEPS_AT_ONCE) {
            let mut sweeps = Vec::new();
            for coin in coins {
                let plan = self.plan_sweep(*coin, to);
                if let Some(steering) = self.steer(&plan) {
                    sweeps.push(self.open_sweep(self.transfers.build(Plan { steering, ..plan })?)?);
                }
            }
            self.finish_cleared(&sweeps).await?;
        }
        Ok(())
    }

    /// Takes over `signed`, if that is the coin's sweep by another store, whose list of stalled cells may have differed.
    pub(super) fn adopt_sweep(&self, coin: Input, to: PublicKeys, signed: TxId) -> Result<bool> {
        for counter in 0..COUNTERS {
            let steering = Steering::Direct(Vec::from_iter((counter > 0).then_some(counter)));
            let built = self.transfers.build(Plan { steering, ..self.plan_sweep(coin, to) })?;
            if built.id() == signed {
                return self.open_sweep(built).map(|_| true);
            }
        }
        Ok(false)
    }

    /// The transaction must be the same in every release.
    fn plan_sweep(&self, coin: Input, to: PublicKeys) -> Plan {
        let keys = &self.keys;
        Plan {
            entropy: keys.view.derive("thistle/rescue", &(keys.network, coin.key, to)),
            unix_ms: self.unix_ms(),
            inputs: vec![coin],
            orders: vec![order(to, coin.amount)],
            change: Vec::new(),
            steering: Steering::default(),
        }
    }

    fn open_sweep(&self, built: Rc<Built>) -> Result<TxId> {
        let id = built.id();
        self.write(|books| books.open_sweep(built)).map(|()| id)
    }
}
