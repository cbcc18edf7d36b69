//! Ids whose slots are open before their orders come, which saves each order its Prepare.
//!
//! An opening is a ballot that may go straight to Accept. It lives in memory only and leaves it once,
//! so no ballot is ever used for two values. That is all that safety needs. If another copy has been
//! at the id since, the Accept is outbid, and the order looks at its id as after any dead intent.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};

use thistle_client::Prepared;
use thistle_crypto::{Hash, hash};

use crate::keyring::Lasting;
use crate::pool::Opening;
use crate::pursuits::Pursuits;
use crate::{InvalidPayment, MAX_ID_BYTES, SendError, Wallet, WalletError};

/// An opening is forgotten after this many later ones. Its order then takes one more round trip.
pub const MAX_EARLY_IDS: usize = 65_536;

#[derive(Default)]
pub(super) struct EarlyIds {
    openings: RefCell<BTreeMap<Hash, Opening>>,
    oldest_first: RefCell<VecDeque<Hash>>,
    /// Held during a Prepare, which an order had better wait for than outbid.
    turns: Pursuits,
}

fn name_of(id: &str) -> Hash {
    hash("thistle/early-id", id)
}

impl EarlyIds {
    fn keep(&self, name: Hash, opening: Opening) {
        let mut openings = self.openings.borrow_mut();
        let mut oldest_first = self.oldest_first.borrow_mut();
        if oldest_first.len() == MAX_EARLY_IDS
            && let Some(oldest) = oldest_first.pop_front()
        {
            openings.remove(&oldest);
        }
        oldest_first.push_back(name);
        openings.insert(name, opening);
    }

    /// The id's opening, which nobody else will get.
    pub async fn take(&self, id: &str) -> Option<Opening> {
        let name = name_of(id);
        let _turn = self.turns.begin(name).await;
        self.openings.borrow_mut().remove(&name)
    }
}

impl Wallet {
    /// A new, random id, whose slot is in no cell that is known to be stalled. In all else it is like one
    /// of the caller's own, and any copy may be asked to pay or cancel it.
    ///
    /// It sends and stores nothing, so the caller must remember the id to repeat the payment.
    pub fn new_id(&self) -> Result<String, SendError> {
        self.0.keys.spending().map_err(|_| SendError::WatchOnly)?;
        // When nearly all is stalled, that is an outage. Its order waits, as one with the caller's own id does.
        let id = self.draw_id().unwrap_or_else(|| self.random_id());
        self.client().look_up(self.address_of(&Lasting::Id(&id)));
        Ok(id)
    }

    /// Spends now the round trip that a payment with this id would begin with. It pays, promises and
    /// refuses nothing, and may be dropped at any time.
    ///
    /// False if there is nothing to gain, since the id has been paid, refused elsewhere or ordered.
    pub async fn prepare_id(&self, id: &str) -> Result<bool, SendError> {
        if !(1..=MAX_ID_BYTES).contains(&id.len()) {
            return Err(SendError::Invalid(InvalidPayment::Id));
        }
        let owner = self.0.keys.owner(&Lasting::Id(id)).map_err(|_| SendError::WatchOnly)?;
        let (early, name) = (&self.0.orders.early, name_of(id));
        let _turn = early.turns.begin(name).await;
        if self.0.orders.find(id).is_some() || self.receipt(id)?.is_some() {
            return Ok(false);
        }
        if early.openings.borrow().contains_key(&name) {
            return Ok(true);
        }
        let mut generation = self.read(|books| books.first_generation(id))?.0;
        loop {
            match self.client().prepare(&owner, generation).await.map_err(WalletError::from)? {
                Prepared::Free(ballot) => {
                    early.keep(name, Opening { generation, ballot });
                    return Ok(true);
                }
                Prepared::Moved { generation: later } => generation = later,
                // Finishing what is there could make a payment, which is for an order to do.
                Prepared::Taken { .. } | Prepared::Spent(_) => return Ok(false),
            }
        }
    }
}
