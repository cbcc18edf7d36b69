//! Which dealings to leave out when members say that their shares are bad.
//!
//! Nobody else can check a share. But of a member that disapproves and its dealer, one is a liar, and
//! there are at most `f` liars. A dealing is left out if its dealer may be the one. Every other gives
//! good shares to all honest members that answered, so it outlives as many holders as an honest one.
//! With `f = 2`, liars can get at most 2 honest dealings left out.

use std::collections::BTreeSet;

use thistle_crypto::PublicKey;

/// `holder` has disapproved the dealing of `dealer`.
#[derive(Clone, Copy)]
pub(crate) struct Dispute {
    pub holder: PublicKey,
    pub dealer: PublicKey,
}

impl Dispute {
    fn opponent_of(&self, party: PublicKey) -> Option<PublicKey> {
        (self.holder == party)
            .then_some(self.dealer)
            .or((self.dealer == party).then_some(self.holder))
    }
}

/// Whether `dealer` may have cheated an honest holder.
pub(crate) fn may_have_cheated(disputes: &[Dispute], dealer: PublicKey, faults: usize) -> bool {
    let may_be_honest = |holder| {
        let liars = BTreeSet::from_iter(disputes.iter().filter_map(|it| it.opponent_of(holder)));
        !liars.contains(&holder) && can_explain(disputes, liars, faults)
    };
    disputes.iter().any(|it| it.dealer == dealer && may_be_honest(it.holder))
}

/// Whether `liars` and others, `faults` in all, can be party to every dispute.
fn can_explain(disputes: &[Dispute], liars: BTreeSet<PublicKey>, faults: usize) -> bool {
    let is_open = |it: &&Dispute| !liars.contains(&it.holder) && !liars.contains(&it.dealer);
    let with = |party| can_explain(disputes, &liars | &BTreeSet::from([party]), faults);
    liars.len() <= faults
        && disputes.iter().find(is_open).is_none_or(|it| with(it.holder) || with(it.dealer))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Members 0 and 1 lie. Each may cheat any of the five others, and disapprove any of their dealings.
    #[test]
    fn whatever_two_liars_do_each_cheat_is_left_out_and_three_honest_dealings_stay() {
        let key = |index: u32| PublicKey([index as u8; 32]);
        // More than three disputes with one liar tell nothing new.
        let deeds = Vec::from_iter((0..1u32 << 10).filter(|deeds| deeds.count_ones() <= 3));
        for (first, second) in deeds.iter().flat_map(|a| deeds.iter().map(move |b| (*a, *b))) {
            let mut disputes = Vec::new();
            for (liar, deeds) in [(key(0), first), (key(1), second)] {
                disputes.extend((0..10).filter(|bit| deeds >> bit & 1 == 1).map(|bit| match bit {
                    0..5 => Dispute { holder: key(2 + bit), dealer: liar },
                    _ => Dispute { holder: liar, dealer: key(bit - 3) },
                }));
            }
            let is_out = |index: &u32| may_have_cheated(&disputes, key(*index), 2);
            assert_eq!([0, 1].map(|liar| is_out(&liar)), [first, second].map(|it| it & 31 != 0));
            assert!((2..7).filter(is_out).count() <= 2);
        }
    }
}
