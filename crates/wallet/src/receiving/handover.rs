//! Money that comes through no watched inbox: notes handed over as text, and genesis coins.

use thistle_books::Claim;
use thistle_money::{
    Amount, Coin, Delivery, GenesisTree, Note, NoteError, NoteVersion, PayError, Received, Source,
    ViewKeys,
};

use super::{Collector, Cue};
use crate::{Wallet, WalletError};

const TREASURY_MEMO: &str = "genesis";

/// A genesis whose only output is this one needs no note kept: the wallet's keys and the network's
/// supply lead to it, so any sync finds it.
pub fn treasury_delivery(view: &ViewKeys, supply: Amount) -> Result<Delivery, PayError> {
    let secret = view.derive("thistle/treasury-secret", &supply);
    Delivery::new(&view.public(), &secret, Source::Genesis, 0, supply)
}

impl Collector<'_> {
    /// Credits the supply, if genesis paid it to this wallet by [`treasury_delivery`].
    pub fn find_treasury(self) -> Result<(), WalletError> {
        let genesis = *self.0.client().network().genesis();
        let note = || {
            let delivery = treasury_delivery(&self.0.0.keys.view, genesis.supply).ok()?;
            let tree = GenesisTree::new(genesis.charter, vec![delivery.input().output()]).ok()?;
            let (_, origin) = tree.output(0).filter(|_| tree.genesis() == genesis)?;
            delivery.note(origin, TREASURY_MEMO).ok()
        };
        note().map_or(Ok(()), |note| self.0.import(&note))
    }

    fn credit_genesis(self, received: &Received) -> Result<(), WalletError> {
        let unix_ms = self.0.unix_ms();
        self.0
            .write(|books| books.credit(received, &received.coin, unix_ms, self.0.view_keys()))?;
        self.0.coins_changed();
        if self.0.is_online() {
            self.0.archive_soon();
        }
        Ok(())
    }
}

impl Wallet {
    /// Takes a note that was handed over directly. A genesis coin is spendable at once. Any other is
    /// claimed when the wallet is online or next syncs.
    ///
    /// Keep the note until [`Wallet::archive`] or a sync has ended: only then does the seed lead to it.
    pub fn import(&self, note: &Note) -> Result<(), WalletError> {
        let genesis = *self.client().network().genesis();
        let open = |number| self.0.keys.view.receiver(number).open(note, &genesis);
        let mut opened = self.address_numbers()?.map(open);
        let received = opened.find(|result| !matches!(result, Err(NoteError::NotOurs)));
        let received = received.unwrap_or(Err(NoteError::NotOurs)).map_err(WalletError::Note)?;
        if self.read(|books| books.is_credited(&received.coin.input.key))? {
            return Ok(());
        }
        if received.parents.is_none() {
            return Collector(self).credit_genesis(&received);
        }
        let (claim, now_unix_ms) =
            (Claim::new(received.coin.address_number, note.clone()), self.unix_ms());
        let id = claim.id();
        self.write(|books| {
            books.park_imported(claim, now_unix_ms);
            Ok(())
        })?;
        self.0.claims.unanswered.borrow_mut().insert(id, self.now());
        if self.is_online() {
            self.hurry_archive();
            self.spawn(async move |wallet| Collector(&wallet).retry(vec![id]).await);
        }
        Ok(())
    }

    /// Takes a genesis coin that has no note: one made with [`thistle_money::ViewKeys::own_coin`].
    pub fn import_coin(&self, coin: Coin) -> Result<(), WalletError> {
        let parents = coin.origin.check(&coin.input, self.client().network().genesis());
        let parents = parents.map_err(|error| WalletError::Note(NoteError::Unpaid(error)))?;
        match self.0.keys.view.own_coin(coin.input, coin.origin) {
            Some(coin) if parents.is_none() => Collector(self).credit_genesis(&Received {
                coin,
                parents,
                memo: String::new(),
                unix_ms: None,
                version: NoteVersion::One,
            }),
            _ => Err(WalletError::Note(NoteError::NotOurs)),
        }
    }

    /// Leaves unclaimed the notes whose memo `filter` takes, as if the wallet were offline for them.
    pub fn hold_notes(&self, filter: impl Fn(&str) -> bool + 'static) {
        self.0.claims.filter.replace(Some(Box::new(filter)));
    }

    /// Shows the held notes to the filter again, and claims those that it no longer takes.
    pub fn release_notes(&self) {
        for claim in self.0.claims.held.take() {
            self.spawn(async move |wallet| {
                let receiver = wallet.0.keys.view.receiver(claim.address_number);
                Collector(&wallet).take(&receiver.into(), claim, Cue::Push).await
            });
        }
    }
}
