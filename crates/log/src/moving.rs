//! A log's move to another key, which can be given to a copy that must not have the first.
//!
//! An ordinary entry names the next key. Once that entry is decided, the log goes on in that key's homes, with the
//! same numbers and digests. Whatever follows it in the first homes is never folded, and its writer proposes it again.

use std::rc::Weak;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_client::Ballot;
use thistle_crypto::{PublicKey, SecretKey, Signature};
use thistle_money::NetworkId;
use thistle_protocol::slot::Proposal;

use crate::format::{Entry, Head, Item, Mark, Page, Stage};
use crate::homes::{Homes, Stop};
use crate::keys::PLACES;
use crate::run::Run;
use crate::text::Text;
use crate::{Error, Keys, Reading, Signer};

/// No bid is this low, and it only ever has one value. So it needs no `Prepare`, and can overwrite nothing.
const LOWEST: Ballot = Ballot { generation: 0, round: 0, nonce: 0 };
/// The client has paced its resends already, so this only keeps a quick failure from spinning.
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// Where a log has gone on, and from which point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Move {
    pub to: PublicKey,
    pub at: Mark,
}

/// What lets a copy write to a log that has moved.
pub struct NextKey {
    /// The secret of the key that the moving entry names.
    pub secret: SecretKey,
    /// That entry, and what makes it the first of an unused log.
    pub opening: Option<(Vec<u8>, Opening)>,
}

/// The first key's signatures of a head with one entry, for each home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Opening([Signature; PLACES]);

fn opening_text(entry: &[u8]) -> Text {
    let tail = Page { items: vec![Item::Inline(entry.to_vec())], ..Page::default() };
    Text::whole(&Head { stage: Stage::Working { next_term: 0 }, tail, ..Head::default() })
}

impl Keys {
    /// Lets anybody begin an unused log with `entry`. A log must only ever have one such entry signed.
    ///
    /// # Panics
    /// At a copy that can only read.
    pub fn sign_opening(&self, network: NetworkId, entry: &[u8]) -> Opening {
        let text = opening_text(entry);
        Opening(self.home_places().map(|place| {
            let value = text.seal(&place.cipher);
            Proposal::new(network, &self.signing_key(&place), LOWEST, value).signature
        }))
    }

    /// Those of the log once it has moved to `owner`.
    pub(crate) fn moved(&self, owner: PublicKey, next: Option<&NextKey>) -> Keys {
        let secret = next.map(|it| it.secret.clone()).filter(|it| it.public() == owner);
        let signer = secret.map(|it| Box::new(move |tweak: &_| it.tweaked(tweak)) as Signer);
        Keys { secret: self.secret, owner, signer }
    }
}

impl Run<'_> {
    /// The key that `entry` would move the log to.
    pub fn move_by(&self, entry: &[u8]) -> Option<PublicKey> {
        if self.moved.is_some() { None } else { self.owner.moves_to(entry) }
    }

    /// Ends a reading at an open move. A later `Prepare` may have hidden the votes for that, and no later head
    /// counts it. So a copy that cannot lead goes by the next homes, which nobody uses before the move is decided.
    pub async fn follow_open_move(&self, reading: &mut Reading) -> Result<(), Error> {
        let mut moves =
            (1..).zip(&reading.open).filter_map(|(end, it)| Some((end, self.move_by(it)?)));
        let Some((end, to)) = moves.next() else { return Ok(()) };
        reading.open.truncate(end);
        if self.keys.signer.is_some() {
            return Ok(());
        }
        let next_homes = Homes::new(&self.keys.moved(to, None), None, None, Weak::new());
        if next_homes.peek(&self.client(), false).await?.highest.is_none() {
            return Ok(());
        }
        // Only a head that is read after those homes is sure to be the decided one.
        let asked_at = self.folded();
        let head = self.homes.peek(&self.client(), false).await?.head;
        let is_move = |it: &Entry| self.move_by(&it.clone().into_bytes()).is_some();
        match self.catch_up(&head, asked_at).await? {
            Some(open) if open.entries.iter().any(is_move) => {
                self.fold(open.first, open.entries.into_iter())
            }
            _ => Ok(()),
        }
    }

    /// All that a copy with only the next key does before the move: it finds that, or makes it the first entry.
    pub async fn await_move(&self) -> Error {
        let shared = self.shared;
        loop {
            let writers = [&shared.leads, &shared.early_leads, &shared.confirms];
            while !shared.reads.any()
                && !writers.iter().any(|it| it.any())
                && shared.outbox.borrow_mut().is_empty()
            {
                shared.changed.notified().await;
            }
            match self.find_move().await {
                Ok(()) => return Error::Unmoved,
                Err(Error::Unavailable) => {
                    shared.reads.answer(&Err(Error::Unavailable));
                    shared.confirms.answer(&Err(Error::Unavailable));
                    self.client().sleep(RETRY_PAUSE).await;
                }
                Err(error) => return error,
            }
        }
    }

    /// Its success is [`Error::Moved`].
    async fn find_move(&self) -> Result<(), Error> {
        let opening = self.shared.next.as_ref().and_then(|next| next.opening.as_ref());
        self.read_once().await?;
        let Some((entry, Opening(signatures))) = opening.filter(|_| self.folded().entries == 0)
        else {
            return Ok(());
        };
        match self.homes.post(&self.client(), LOWEST, &opening_text(entry), signatures).await {
            Ok(()) => {
                let entry = Entry { item: Item::Inline(entry.clone()), joined: Vec::new() };
                self.fold(0, [entry].into_iter())
            }
            // Another copy with this key may just have begun in the next homes.
            Err(Stop::Outbid(_)) => self.read_once().await.map(drop),
            Err(Stop::Failed(error)) => Err(error),
        }
    }
}
