//! The grounds for a mark.

use thistle_crypto::PublicKey;
use thistle_money::{Address, Checked, NetworkId, Spend, TxId};
use thistle_overlay::Quorum;
use thistle_protocol::replication::SpendVersion;
use thistle_protocol::{Mark, ShortId};
use thistle_ticket::{Ticket, Waived, is_waiver};

use crate::{Vouched, Vouches};

/// Proof that all of a spend's parents are saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Passed {
    tx: TxId,
    mark: Mark,
}

impl Passed {
    /// Unless some parent of `spend`, which is `checked`, is not among `vouched`. A second key's spend also
    /// needs the [first key's waiver](crate::Word::of_waiver) there.
    pub fn new(spend: &Spend, checked: &Checked, vouched: &[Vouched]) -> Option<Self> {
        let tx = checked.signed.tx;
        let Some((paying, _)) = checked.parents else {
            return Some(Self { tx, mark: Mark::Passed(None) });
        };
        let is_vouched = |address| vouched.contains(&Vouched { address, tx: paying });
        let is_void = |Waived { address, tx, .. }| vouched.contains(&Vouched { address, tx });
        if !Waived::before(spend).is_none_or(is_void) {
            return None;
        }
        let mark = match spend.inputs()[0].is_of_draw() {
            // Its mark would hide a draw's from readers.
            true if is_waiver(spend) => Mark::None,
            // A draw names its ticket itself.
            true => Mark::Passed(None),
            false => Mark::AfterSettles(ShortId::of(paying)),
        };
        spend.parent_addresses(checked).into_iter().all(is_vouched).then_some(Self { tx, mark })
    }
}

/// Leave to mark one spend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    pub(crate) tx: TxId,
    pub(crate) mark: Mark,
}

impl Grant {
    /// For a member that holds `own`, and has itself seen the parents pass. A spend beside a rival
    /// can never be spoken for, so it gets no mark.
    pub fn first_hand(own: Option<SpendVersion>, passed: Passed) -> Option<Self> {
        let is_alone = own.is_none_or(|own| own.tx == passed.tx && !own.is_burnt);
        is_alone.then_some(Self { tx: passed.tx, mark: passed.mark })
    }

    /// For a settle, at a member that holds `parent` at its key. It need not hold the parent itself, but
    /// one that knows a rival refuses.
    pub fn settle(parent: Option<SpendVersion>, Vouches(lock): Vouches) -> Option<Self> {
        let knows_no_rival = parent.is_none_or(|parent| parent.tx == lock.tx && !parent.is_burnt);
        knows_no_rival.then_some(Self { tx: lock.tx, mark: Mark::Passed(None) })
    }

    /// For a spend that a majority has been heard to speak for.
    pub fn saved(vouched: Vouched) -> Self {
        Self { tx: vouched.tx, mark: Mark::Saved }
    }

    /// For the draw of `ticket`, if it is its pardon that is `vouched`. It then counts as saved.
    pub fn pardoned(network: NetworkId, ticket: &Ticket, vouched: Vouched) -> Option<Self> {
        let id = |ticket: &Ticket| ticket.transaction(network).id(network).ok();
        let pardon = ticket.pardon(network)?;
        let needed = Vouched { address: Address::of(&pardon.draw.key), tx: id(&pardon)? };
        (vouched == needed).then_some(Self { tx: id(ticket)?, mark: Mark::Saved })
    }

    /// For the mark of `claim`, if `f+1` members of one known group [back](backs) it, since one of them
    /// is honest. That is how a saved spend outlives the members that marked it, and its parents' burn.
    pub fn seconded<'a>(
        quorum: Quorum,
        claim: SpendVersion,
        group: impl IntoIterator<Item = &'a PublicKey>,
        is_backer: impl Fn(&PublicKey) -> bool,
    ) -> Option<Self> {
        let backers = group.into_iter().filter(|member| is_backer(member)).count();
        (claim.is_marked() && backers >= quorum.witnesses())
            .then_some(Self { tx: claim.tx, mark: claim.mark })
    }
}

/// Whether a member that holds `word` backs the mark of `claim`.
///
/// A word for a fuller copy does not count, or a liar could have a stripped one marked.
pub fn backs(word: &SpendVersion, claim: &SpendVersion) -> bool {
    word.tx == claim.tx
        && word.detail <= claim.detail
        && word.is_marked()
        && word.mark.implies(claim.mark)
}
