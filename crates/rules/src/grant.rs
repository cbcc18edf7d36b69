//! The three grounds for a mark.

use thistle_crypto::PublicKey;
use thistle_money::{Checked, Spend, TxId};
use thistle_overlay::Quorum;
use thistle_protocol::replication::SpendVersion;
use thistle_protocol::{Mark, ShortId};

use crate::Vouched;

/// Proof that all of a spend's parents are saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Passed {
    tx: TxId,
    parent: Option<ShortId>,
}

impl Passed {
    /// Unless some parent of `spend`, which is `checked`, is not among `vouched`.
    pub fn new(spend: &Spend, checked: &Checked, vouched: &[Vouched]) -> Option<Self> {
        let tx = checked.signed.tx;
        let Some((paying, keys)) = &checked.parents else { return Some(Self { tx, parent: None }) };
        let is_vouched = |address| vouched.contains(&Vouched { address, tx: *paying });
        // A draw names its ticket itself.
        let parent = (!spend.inputs()[0].is_of_draw()).then(|| ShortId::of(*paying));
        keys.iter().all(|key| is_vouched(key.address())).then_some(Self { tx, parent })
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
        is_alone.then_some(Self { tx: passed.tx, mark: Mark::Passed(passed.parent) })
    }

    /// For a spend that a majority has been heard to speak for.
    pub fn saved(vouched: Vouched) -> Self {
        Self { tx: vouched.tx, mark: Mark::Saved }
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
    let is_same_mark =
        word.mark == claim.mark || (word.mark, claim.mark) == (Mark::Saved, Mark::Passed(None));
    word.tx == claim.tx && word.detail <= claim.detail && word.is_marked() && is_same_mark
}
