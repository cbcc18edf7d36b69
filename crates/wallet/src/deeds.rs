//! Which file a payout's name belongs to, known without the archive.
//!
//! A file's rows always get the same ids, so booking them again is harmless. Two files of one name get
//! different ids, so the second must have read all the bookings of the first, and an unread place may
//! have any. So before a file books, it *claims* the name, or it *shares* it, which ends every claim.
//! Only a copy that has read the whole archive may share.
//!
//! A name has a few slots, each in another part of the address space, so that a stalled cell takes few.
//! Generation 0 of each is decided for one file, and sharing moves it on. Both need a majority of the
//! slots. So a claim holds only if no other file has claimed or shared the name.

use std::collections::BTreeSet;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use thistle_client::Decision;
use thistle_crypto::SecretKey;

use crate::bookings::Digest;
use crate::keyring::Lasting;
use crate::{Wallet, WalletError};

/// Each is in another eighth of the address space, so any three eighths may stall.
const SLOTS: u8 = 7;
const MAJORITY: u8 = SLOTS / 2 + 1;

/// What came of claiming or sharing a payout's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deed {
    /// A majority of its slots has recorded it.
    Granted,
    /// Another file has used the name, or has set out to.
    Contested,
    /// Too many of its slots are in stalled cells.
    Stalled,
}

impl Wallet {
    /// Records that only this file books under the name. It waits while the network is unavailable.
    pub async fn claim_name(&self, name: &str, file: Digest) -> Result<Deed, WalletError> {
        self.ask_slots(name, async |owner| {
            let ours = self.0.keys.seal(&owner.public(), &file);
            Ok(self.decide(owner, 0, None, &ours).await? == Decision::Decided(ours))
        })
        .await
    }

    /// Records that several files book under the name. It is never contested.
    pub async fn share_name(&self, name: &str) -> Result<Deed, WalletError> {
        self.ask_slots(name, async |owner| {
            self.persist(async |_| self.raise_flag(owner, 1).await).await.map(|()| true)
        })
        .await
    }

    /// The eighth that is left out differs from name to name, so a stalled half spares every other name.
    fn slots_of<'a>(&self, name: &'a str) -> impl Iterator<Item = Lasting<'a>> {
        let mut eighths = BTreeSet::new();
        (0..)
            .map(move |number| Lasting::Deed(name, number))
            .filter(move |slot| eighths.insert(self.address_of(slot).0.0[0] >> 5))
            .take(SLOTS.into())
    }

    /// Ends as soon as a majority agrees, or none can.
    async fn ask_slots(
        &self,
        name: &str,
        agrees: impl AsyncFn(&SecretKey) -> Result<bool, WalletError>,
    ) -> Result<Deed, WalletError> {
        let ask = async |slot: Lasting| {
            let owner = self.0.keys.owner(&slot)?;
            self.unless_stalled(|| self.address_of(&slot), agrees(&owner)).await.transpose()
        };
        let mut answers: FuturesUnordered<_> = self.slots_of(name).map(ask).collect();
        let (mut ayes, mut noes) = (0, 0);
        while noes < MAJORITY
            && let Some(answer) = answers.next().await.transpose()?
        {
            ayes += u8::from(answer == Some(true));
            noes += u8::from(answer == Some(false));
            if ayes == MAJORITY {
                return Ok(Deed::Granted);
            }
        }
        Ok(if noes > 0 { Deed::Contested } else { Deed::Stalled })
    }
}
