//! Room for what is stored on one source's word, and may be made up.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use borsh::BorshSerialize;
use thistle_crypto::PublicKey;
use thistle_money::Address;
use thistle_overlay::Seat;
use thistle_protocol::{Record, ShortId, Time, position_of};

use crate::Result;
use crate::records::SpendName;
use crate::shared::Shared;

/// An item whose spend is never marked counts for this long.
const LAPSES_AFTER: Duration = Duration::from_secs(24 * 3600);
/// A full allowance looks for new marks no more often than this.
const REFUND_GAP: Duration = Duration::from_millis(250);

/// What an item counts as: one for each KiB or part of it.
pub(super) fn units(item: &impl BorshSerialize) -> usize {
    borsh::object_length(item).unwrap_or(0).div_ceil(1024)
}

/// The spend whose mark bears `record` out. For a settle that is its parent, if that is held, since it can
/// have no other. The whole id must match: a settle's is not checked, so any number share a short one.
pub(super) fn signed_spend(shared: &Shared, record: &Record) -> Result<SpendName> {
    let key = record.held.key().address();
    let is_held = shared.records.spend_version(&key)?.is_some_and(|own| own.tx == record.tx);
    Ok((if is_held { key } else { record.address() }, ShortId::of(record.tx)))
}

/// Whether `is_so` of the members of the present group of `address`, or of an earlier one.
pub(super) fn is_so_of_a_known_group(
    shared: &Shared,
    address: &Address,
    is_so: impl Fn(&[Seat]) -> bool,
) -> bool {
    is_so(&shared.roster().nearest(position_of(address), shared.network.quorum().size()))
        || shared.known_groups(address).iter().any(|group| is_so(group.members()))
}

/// Names an allowance.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Account {
    /// All who are in no known group of the address share theirs.
    member: Option<PublicKey>,
    /// The source claims that the parents have passed. The junk that an honest node relays cannot use this up.
    is_first_hand: bool,
}

impl Account {
    pub fn of(shared: &Shared, source: PublicKey, address: &Address, is_first_hand: bool) -> Self {
        let has_source = |members: &[Seat]| members.iter().any(|seat| seat.key == source);
        let is_member = is_so_of_a_known_group(shared, address, has_source);
        Self { member: is_member.then_some(source), is_first_hand }
    }
}

#[derive(Default)]
pub(super) struct Allowances(BTreeMap<Account, Allowance>);

impl Allowances {
    pub fn have_room(&mut self, shared: &Shared, account: Account) -> Result<bool> {
        let (allowance, most) = (self.0.entry(account).or_default(), shared.config.lone_allowance);
        if allowance.used >= most && allowance.refund_at <= shared.now {
            allowance.refund(shared)?;
        }
        Ok(allowance.used < most)
    }

    /// Counts an item that has been stored, until `spend` is marked.
    pub fn charge(
        &mut self,
        shared: &Shared,
        account: Account,
        spend: SpendName,
        units: usize,
    ) -> Result {
        if !shared.records.has_mark(&spend)? {
            let allowance = self.0.entry(account).or_default();
            allowance.charges.push_back((shared.now, spend, units));
            allowance.used += units;
        }
        Ok(())
    }

    pub fn forget_unused(&mut self, now: Time) {
        self.0.retain(|_, it| it.charges.back().is_some_and(|(at, ..)| now - *at < LAPSES_AFTER));
    }
}

#[derive(Default)]
struct Allowance {
    /// When each item was stored, the spend whose mark would bear it out, and its units.
    charges: VecDeque<(Time, SpendName, usize)>,
    used: usize,
    refund_at: Time,
}

impl Allowance {
    fn refund(&mut self, shared: &Shared) -> Result {
        self.refund_at = shared.now + REFUND_GAP;
        for charge @ (at, spend, units) in std::mem::take(&mut self.charges) {
            if shared.now - at >= LAPSES_AFTER || shared.records.has_mark(&spend)? {
                self.used -= units;
            } else {
                self.charges.push_back(charge);
            }
        }
        Ok(())
    }
}
