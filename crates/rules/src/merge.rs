//! How a spend joins what a member holds of its key. Nothing that it has said is ever taken back.

use thistle_protocol::replication::SpendVersion;
use thistle_protocol::{Mark, Record};

use crate::Grant;

/// What a member is to hold of one key.
#[derive(Debug, PartialEq, Eq)]
pub struct Merged {
    /// The record that it answers with.
    pub record: Record,
    /// Another marked spend. Either may be the one that children rest on, so both are kept.
    pub aside: Option<Record>,
}

/// Joins `offered`, whose signatures are verified, to `own`. It keeps no mark but the one granted.
///
/// # Panics
/// If the grant is for another transaction.
pub fn merge(own: Option<Record>, offered: Record, grant: Option<Grant>) -> Merged {
    assert!(grant.is_none_or(|grant| grant.tx == offered.tx), "a grant is for one spend");
    let held = offered.held.with_mark(grant.map_or(Mark::None, |grant| grant.mark));
    let offered = Record { held, ..offered };
    let Some(own) = own else { return Merged { record: offered, aside: None } };
    if own.held.is_settle() || offered.held.is_settle() {
        // A settle has no signature, so nothing that shares its address can burn it.
        return Merged { record: if own.is_marked() { own } else { offered }, aside: None };
    }
    let before = SpendVersion::of(&own);
    let merged = if own.tx == offered.tx { same(own, offered) } else { rivals(own, offered) };
    let has_all = |kept: &Record| SpendVersion::of(kept).includes(before);
    assert!(has_all(&merged.record) || merged.aside.iter().any(has_all), "a merge forgets nothing");
    merged
}

fn same(own: Record, offered: Record) -> Merged {
    let (mine, theirs) = (SpendVersion::of(&own), SpendVersion::of(&offered));
    let mark = if mine.mark.includes(theirs.mark) { mine.mark } else { theirs.mark };
    let rival = own.rival.or(offered.rival);
    let is_fuller = (theirs.detail, theirs.has_witness) > (mine.detail, mine.has_witness);
    let Record { tx, held, .. } = if is_fuller { offered } else { own };
    Merged { record: Record { tx, rival, held: held.with_mark(mark) }, aside: None }
}

fn rivals(own: Record, offered: Record) -> Merged {
    let is_displaced = !own.held.mark().includes(offered.held.mark());
    let (first, second) = if is_displaced { (offered, own) } else { (own, offered) };
    let [first_signed, second_signed] = [&first, &second].map(Record::signed);
    Merged {
        record: Record { rival: first.rival.or(second_signed), ..first },
        aside: second.is_marked().then_some(Record { rival: first_signed, ..second }),
    }
}
