//! Ids that the wallet makes, and the round trip that a payment can spend ahead.

use hex::FromHex;
use thistle_books::IdState;

use crate::{InvalidPayment, MAX_ID_BYTES, SendError, Wallet, WalletError};

const PREFIX: &str = "send-";
const RANDOM_BYTES: usize = 12;
const MARK_BYTES: usize = 8;

impl Wallet {
    /// A new, random id. It is like one of the caller's own, and any copy may be asked to pay or cancel it.
    ///
    /// It sends and stores nothing, so the caller must remember the id to repeat the payment.
    pub fn new_id(&self) -> Result<String, SendError> {
        self.0.keys.spending().map_err(|_| SendError::WatchOnly)?;
        Ok(self.marked_id(&self.client().random_bytes::<RANDOM_BYTES>()))
    }

    fn marked_id(&self, random: &[u8]) -> String {
        let mark = self.0.keys.view.derive("thistle/id-mark", &random);
        format!("{PREFIX}{}{}", hex::encode(random), hex::encode(&mark.0[..MARK_BYTES]))
    }

    /// Whether [`Wallet::new_id`] made this id, so that no release before 0.5.0 can have used it.
    pub(crate) fn is_marked(&self, id: &str) -> bool {
        let bytes = id.strip_prefix(PREFIX).map(<[u8; RANDOM_BYTES + MARK_BYTES]>::from_hex);
        matches!(bytes, Some(Ok(bytes)) if self.marked_id(&bytes[..RANDOM_BYTES]) == id)
    }

    /// Spends now the round trip that a payment with this id might begin with. It pays, promises and
    /// refuses nothing, and may be dropped at any time.
    ///
    /// False if there is nothing to gain, since the id has been paid, closed or ordered.
    pub async fn prepare_id(&self, id: &str) -> Result<bool, SendError> {
        if !(1..=MAX_ID_BYTES).contains(&id.len()) {
            return Err(SendError::Invalid(InvalidPayment::Id));
        }
        self.0.keys.spending().map_err(|_| SendError::WatchOnly)?;
        let is_idle = || {
            let state = self.read(|books| books.id_state(id))?;
            let is_open = matches!(state, IdState::Open(life) if !life.is_closed());
            Ok::<_, WalletError>(is_open && self.0.orders.find(id).is_none())
        };
        if is_idle()? {
            futures_util::future::try_join(self.lead(), self.consult_old_id(id)).await?;
        }
        Ok(is_idle()?)
    }
}
