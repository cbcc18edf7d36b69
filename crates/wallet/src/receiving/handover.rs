//! Money that comes through no watched inbox: notes handed over as text, and genesis coins.

use thistle_books::{Claim, WalletError};
use thistle_money::{
    Amount, Coin, Delivery, GenesisTree, Note, NoteError, NoteVersion, PayError, Received, Source,
    ViewKeys,
};

use super::{Cue, Receiving};
use crate::context::Result;

const TREASURY_MEMO: &str = "genesis";

/// A genesis whose only output is this one needs no note kept: the wallet's keys and the network's
/// supply lead to it, so any sync finds it.
pub fn treasury_delivery(view: &ViewKeys, supply: Amount) -> Result<Delivery, PayError> {
    let secret = view.derive("thistle/treasury-secret", &supply);
    Delivery::new(&view.public(), &secret, Source::Genesis, 0, supply)
}

impl Receiving {
    /// Credits the supply, if genesis paid it to this wallet by [`treasury_delivery`].
    pub fn find_treasury(&self) -> Result<()> {
        let genesis = *self.client().network().genesis();
        let note = || {
            let delivery = treasury_delivery(&self.keys.view, genesis.supply).ok()?;
            let tree = GenesisTree::new(genesis.charter, vec![delivery.input().output()]).ok()?;
            let (_, origin) = tree.output(0).filter(|_| tree.genesis() == genesis)?;
            delivery.note(origin, TREASURY_MEMO).ok()
        };
        note().map_or(Ok(()), |note| self.import(&note))
    }

    fn credit_genesis(&self, received: &Received) -> Result<()> {
        let unix_ms = self.unix_ms();
        self.write(|books| books.credit(received, &received.coin, unix_ms, self.view_keys()))?;
        self.coins_changed();
        if self.is_online() {
            self.archive_soon();
        }
        Ok(())
    }

    pub fn import(&self, note: &Note) -> Result<()> {
        let genesis = *self.client().network().genesis();
        let open = |number| self.keys.view.receiver(number).open(note, &genesis);
        let mut opened = self.address_numbers()?.map(open);
        let received = opened.find(|result| !matches!(result, Err(NoteError::NotOurs)));
        let received = received.unwrap_or(Err(NoteError::NotOurs)).map_err(WalletError::Note)?;
        if self.read(|books| books.is_credited(&received.coin.input.key))? {
            return Ok(());
        }
        if received.parents.is_none() {
            return self.credit_genesis(&received);
        }
        let (claim, now_unix_ms) =
            (Claim::new(received.coin.address_number, note.clone()), self.unix_ms());
        let id = claim.id();
        self.write(|books| {
            books.park_imported(claim, now_unix_ms);
            Ok(())
        })?;
        self.unanswered.borrow_mut().insert(id, self.now());
        if self.is_online() {
            self.hurry_archive();
            self.spawn(async move |this| this.retry(vec![id]).await);
        }
        Ok(())
    }

    pub fn import_coin(&self, coin: Coin) -> Result<()> {
        let parents = coin.origin.check(&coin.input, self.client().network().genesis());
        let parents = parents.map_err(|error| WalletError::Note(NoteError::Unpaid(error)))?;
        match self.keys.view.own_coin(coin.input, coin.origin) {
            Some(coin) if parents.is_none() => self.credit_genesis(&Received {
                coin,
                parents,
                memo: String::new(),
                unix_ms: None,
                version: NoteVersion::One,
            }),
            _ => Err(WalletError::Note(NoteError::NotOurs)),
        }
    }

    pub fn hold_notes(&self, filter: impl Fn(&str) -> bool + 'static) {
        self.filter.replace(Some(Box::new(filter)));
    }

    pub fn release_notes(&self) {
        for claim in self.held.take() {
            self.spawn(async move |this| {
                let receiver = this.keys.view.receiver(claim.address_number);
                this.take(&receiver.into(), claim, Cue::Push).await
            });
        }
    }
}
