//! What is checked of a request before it is served: its sizes, the money rules, and its signatures.

use thistle_crypto::{Claim, PublicKey};
use thistle_money::{Checked, Lock, Spend, SpendError};
use thistle_protocol::limits::{MAX_NOTE_IDS, MAX_NOTES_TAKEN, MAX_SLOT_VALUE_BYTES};
use thistle_protocol::{Refusal, Request, ShortCertificate};
use thistle_rules::{Shown, Vouched, Vouches};

use crate::draws;
use crate::shared::Shared;

/// What is known of a request before its signatures are.
#[derive(Default)]
pub(crate) struct Inspection {
    /// Its sender's signature.
    claim: Option<Claim>,
    /// A keeper's, on a clearance.
    counterclaim: Option<Claim>,
    checked: Option<Checked>,
    parents: Vec<Shown<Vouched>>,
    vouches: Option<Shown<Vouches>>,
}

/// What is known afterwards.
pub(crate) struct Verified {
    pub checked: Option<Checked>,
    /// The parents of a write that its certificates show to be saved.
    pub parents: Vec<Vouched>,
    pub vouches: Option<Vouches>,
}

impl Inspection {
    /// Certificates are looked at only if they could bring a mark, and those of other groups only if
    /// this node `knows_roster` to be current.
    pub fn of(
        shared: &Shared,
        sender: &PublicKey,
        request: &Request,
        lacks_mark: bool,
        knows_roster: bool,
    ) -> Result<Self, Refusal> {
        let network = shared.network.id();
        let claim = match request {
            Request::Write { spend, parents, .. } => {
                let is_wanted = lacks_mark && knows_roster;
                return Self::of_write(shared, spend, if is_wanted { parents } else { &[] });
            }
            Request::Settle { lock, vouches: Some(vouches) } if lacks_mark => {
                // Those of an earlier group were gathered just before a change, or have been parked.
                let sealed = shared.sealed_group(&lock.address());
                let is_timely = sealed.is_none_or(|group| group.is_named(vouches.group));
                let vouches = Shown::vouches(network, shared.roster(), *lock, vouches);
                let vouches = vouches.filter(|_| is_timely);
                return Ok(Self { vouches, ..Self::default() });
            }
            Request::Accept { proposal, .. } if proposal.value.len() > MAX_SLOT_VALUE_BYTES => {
                return Err(Refusal::Oversized);
            }
            Request::Take { ids, .. } if ids.len() > MAX_NOTES_TAKEN => {
                return Err(Refusal::Oversized);
            }
            Request::Clear(clearance, _) if clearance.ids.len() > MAX_NOTE_IDS => {
                return Err(Refusal::Oversized);
            }
            Request::Show { key, signed } => signed.batch_item(network, key),
            Request::Prepare { owner, promise, .. } => promise.batch_item(network, owner),
            Request::Accept { owner, proposal, .. } => proposal.batch_item(network, owner),
            Request::List { pass, .. }
            | Request::Take { pass, .. }
            | Request::Arrivals { pass, .. } => pass.batch_item(network, sender),
            Request::Clear(plain, keeper) => {
                let counterclaim =
                    keeper.as_ref().map(|it| it.clearance(plain).1.batch_item(network));
                return Ok(Self {
                    claim: Some(plain.batch_item(network)),
                    counterclaim,
                    ..Self::default()
                });
            }
            _ => return Ok(Self::default()),
        };
        Ok(Self { claim: Some(claim), ..Self::default() })
    }

    fn of_write(
        shared: &Shared,
        spend: &Spend,
        certificates: &[Option<ShortCertificate>],
    ) -> Result<Self, Refusal> {
        let checked = spend.check(shared.network.genesis()).map_err(Refusal::Invalid)?;
        if draws::is_malformed(&shared.network, spend) {
            return Err(Refusal::UnfitDraw);
        }
        let network = shared.network.id();
        let show = |(lock, certificate): (Lock, &Option<ShortCertificate>)| {
            Shown::settle(network, shared.roster(), lock, certificate.as_ref()?)
        };
        // A ticket can burn, so a draw's parent is always read.
        let locks = checked.parents.iter().filter(|_| !draws::is_draw(spend)).flat_map(Lock::all);
        Ok(Self {
            claim: Some(checked.signed.batch_item(network, &spend.key)),
            parents: locks.zip(certificates).filter_map(show).collect(),
            checked: Some(checked),
            ..Self::default()
        })
    }

    /// All the signatures that it rests on.
    pub fn claims(&self) -> impl Iterator<Item = &Claim> {
        let parents = self.parents.iter().flat_map(Shown::claims);
        self.claim
            .iter()
            .chain(&self.counterclaim)
            .chain(parents)
            .chain(self.vouches.iter().flat_map(Shown::claims))
    }

    /// A forged certificate counts as left out. Anyone can add one to a true spend, which may be half of a conflict.
    pub fn verified(self, is_good: impl Fn(&Claim) -> bool) -> Result<Verified, Refusal> {
        let Self { claim, counterclaim, checked, parents, vouches } = self;
        if !claim.iter().chain(&counterclaim).all(&is_good) {
            let forged = Refusal::Invalid(SpendError::BadSignature);
            return Err(checked.map_or(Refusal::BadSignature, |_| forged));
        }
        let parents = parents.into_iter().filter_map(|it| it.verified(&is_good)).collect();
        Ok(Verified { checked, parents, vouches: vouches.and_then(|it| it.verified(&is_good)) })
    }
}
