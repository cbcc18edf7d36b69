//! Each address has an inbox, and a spare that payers use while the first is in a stalled cell.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, btree_set};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, join, join_all};
use thistle_books::{Books, MAX_ERRANDS, Uncleared};
use thistle_client::{Access, Bookmarks, Inbox, Keeper, NoteId, spare_inbox};
use thistle_crypto::SecretKey;
use thistle_money::{Address, Note};
use thistle_protocol::Time;
use thistle_protocol::inbox::{Clearance, Countersignature};

use super::{Context, Result};

/// The notes that this run has found in spares, and has yet to clear, with their addresses' numbers.
#[derive(Default)]
pub(crate) struct SpareNotes(RefCell<BTreeSet<(u32, NoteId)>>);

/// Each member checks two signatures for a clearance, and keeps it for good.
const CLEARING_GAP: Duration = Duration::from_millis(40);

/// A run remembers no more notes to clear: those of 16 trips.
const MAX_LEFT: usize = 16 * MAX_ERRANDS;

/// The notes that the next clearance will name.
#[derive(Default)]
pub(crate) struct Clearing {
    gathered: RefCell<BTreeMap<u32, Vec<NoteId>>>,
    /// A stalled home lacks the payments of some.
    needs_marker: Cell<bool>,
    due_at: Cell<Time>,
    /// Those that this run would have cleared, if the wallet took no desks.
    left: RefCell<BTreeSet<(u32, NoteId)>>,
}

/// What reads the inboxes of one address.
pub(crate) struct Inboxes {
    first: SecretKey,
    spare: SecretKey,
    keeper: Keeper,
    /// Where the first and the spare lie.
    pub places: [Address; 2],
    /// How far the two have been [listed for news](Context::list_news).
    pub bookmarks: RefCell<[Bookmarks; 2]>,
}

impl Inboxes {
    pub fn first(&self) -> Access<'_> {
        Access { secret: &self.first, keeper: self.keeper }
    }

    pub fn spare(&self) -> Access<'_> {
        Access { secret: &self.spare, keeper: self.keeper }
    }
}

/// By address number. Each takes several curve multiplications, and every look needs them all.
#[derive(Default)]
pub(crate) struct InboxKeys(RefCell<BTreeMap<u32, Rc<Inboxes>>>);

impl Context {
    pub fn inboxes(&self, address_number: u32) -> Rc<Inboxes> {
        let keys = &self.keys;
        let derive = || {
            let receiver = keys.view.receiver(address_number);
            let first = receiver.inbox_secret(keys.network);
            let spare = first.tweaked(&spare_inbox(&first.public()).0);
            let keeper = Inbox::of(&receiver.address(keys.network)).keeper;
            let places = [&first, &spare].map(|key| Address::of(&key.public()));
            Rc::new(Inboxes { first, spare, keeper, places, bookmarks: RefCell::default() })
        };
        Rc::clone(self.inbox_keys.0.borrow_mut().entry(address_number).or_insert_with(derive))
    }

    /// The notes in both of an address's inboxes, but for one in a stalled cell.
    /// The error says that some other inbox did not answer.
    pub async fn list_notes(
        &self,
        address_number: u32,
        is_hurried: bool,
    ) -> (Vec<Note>, Result<()>) {
        let inboxes = self.inboxes(address_number);
        let first = self.list_inbox(inboxes.first(), inboxes.places[0], |_| false, is_hurried);
        let (first, spare) = join(first, self.list_spare(address_number)).await;
        let first = first.map(Option::unwrap_or_default);
        let result = first.as_ref().and(spare.as_ref()).map(drop).map_err(Clone::clone);
        (first.into_iter().chain(spare).flatten().collect(), result)
    }

    /// The same, but without the known notes, and perhaps those before the inboxes' bookmarks. The caller moves those on to the ones
    /// that this gives, once the notes have their claims.
    pub async fn list_news(
        &self,
        address_number: u32,
        is_known: impl Fn(NoteId) -> bool,
    ) -> Result<(Vec<Note>, [Bookmarks; 2])> {
        let (client, inboxes) = (self.client(), self.inboxes(address_number));
        let old = inboxes.bookmarks.borrow().clone();
        let list = async |inbox, at: usize| {
            let listing = client.list_since(inbox, &is_known, &old[at]);
            self.list_unless_stalled(inboxes.places[at], listing)
                .await
                .map(Option::unwrap_or_default)
        };
        let (first, spare) = join(list(inboxes.first(), 0), list(inboxes.spare(), 1)).await;
        let ((mut notes, first), (spare_notes, spare)) = (first?, spare?);
        spare_notes.iter().for_each(|note| self.see_spare_note(address_number, note));
        notes.extend(spare_notes);
        Ok((notes, [first, spare]))
    }

    /// All notes that can be listed, and whether that is so of both inboxes. It is for a caller that clears none.
    pub async fn list_all_notes(&self, address_number: u32) -> Result<(Vec<Note>, bool)> {
        let inboxes = self.inboxes(address_number);
        let list = |inbox, at: usize| self.list_inbox(inbox, inboxes.places[at], |_| false, false);
        let (first, spare) = join(list(inboxes.first(), 0), list(inboxes.spare(), 1)).await;
        let lists = [first?, spare?];
        let is_whole = lists.iter().all(Option::is_some);
        Ok((lists.into_iter().flatten().flatten().collect(), is_whole))
    }

    async fn list_spare(&self, address_number: u32) -> Result<Vec<Note>> {
        let inboxes = self.inboxes(address_number);
        let notes = self.list_inbox(inboxes.spare(), inboxes.places[1], |_| false, false).await?;
        let notes = notes.unwrap_or_default();
        notes.iter().for_each(|note| self.see_spare_note(address_number, note));
        Ok(notes)
    }

    /// `None` if it is in a stalled cell.
    async fn list_inbox(
        &self,
        inbox: Access<'_>,
        place: Address,
        is_known: impl Fn(NoteId) -> bool,
        is_hurried: bool,
    ) -> Result<Option<Vec<Note>>> {
        let client = self.client();
        let listing = match is_hurried {
            true => Either::Left(client.list_quickly(inbox, is_known)),
            false => Either::Right(client.list_except(inbox, is_known)),
        };
        self.list_unless_stalled(place, listing).await
    }

    async fn list_unless_stalled<T>(
        &self,
        place: Address,
        listing: impl Future<Output = Result<T, thistle_client::Error>>,
    ) -> Result<Option<T>> {
        match self.unless_stalled(|| place, listing).await {
            Some(listed) if !self.is_stalled(&place) => Ok(Some(listed?)),
            // The books must know of the stall, or its end would raise no doubt.
            _ => self.heed_stalls().map(|()| None),
        }
    }

    /// Clears notes, by their addresses' numbers, or leaves them to a caller that is waiting to.
    pub(super) async fn clear_soon(&self, notes: BTreeMap<u32, Vec<NoteId>>, is_home_behind: bool) {
        let Clearing { gathered, needs_marker, due_at, left } = &self.clearing;
        // A thief of a desk's key could take a payment out of the log. So only the signer clears, and keeps the notes.
        if self.takes_desks() != Ok(false) {
            let each = notes.iter().flat_map(|(number, ids)| ids.iter().map(|id| (*number, *id)));
            let room = MAX_LEFT.saturating_sub(left.borrow().len());
            return left.borrow_mut().extend(each.take(room));
        }
        let is_first = gathered.borrow().is_empty() && !notes.is_empty();
        for (number, notes) in notes {
            gathered.borrow_mut().entry(number).or_default().extend(notes);
        }
        needs_marker.update(|needs| needs || is_home_behind);
        if is_first {
            self.client().sleep_until(due_at.get()).await;
            due_at.set(self.now() + CLEARING_GAP);
            let mut notes = gathered.take();
            if needs_marker.take() {
                let Ok(replaced) = self.leave_marker().await else { return };
                notes.entry(0).or_default().extend(replaced);
            }
            join_all(notes.iter().map(|(at, notes)| self.clear_notes(*at, notes))).await;
        }
    }

    async fn clear_notes(&self, address_number: u32, notes: &[NoteId]) {
        let (client, keys, inboxes) = (self.client(), &self.keys, self.inboxes(address_number));
        let Ok(spending) = keys.spending() else { return };
        let keeper = spending.clearing_secret(address_number, keys.network);
        let is_spare = |id: &NoteId| self.spare_notes.0.borrow_mut().remove(&(address_number, *id));
        let (spare, first): (Vec<NoteId>, Vec<NoteId>) = notes.iter().copied().partition(is_spare);
        let clear = |inbox, notes| client.clear_as(Some(&keeper), inbox, notes);
        let _ = join(clear(&inboxes.first, &first), clear(&inboxes.spare, &spare)).await;
    }

    /// As many as one trip takes of the notes that this copy has done with, and that their inboxes still have.
    pub async fn uncleared_notes(&self) -> Result<Vec<Uncleared>> {
        self.await_clearing().await?;
        let (mut found, mut room, left) = (Vec::new(), MAX_ERRANDS, &self.clearing.left);
        let numbers = BTreeSet::from_iter(left.borrow().iter().map(|(number, _)| *number));
        for address_number in numbers {
            let inboxes = self.inboxes(address_number);
            for (at, inbox) in [inboxes.first(), inboxes.spare()].into_iter().enumerate() {
                let must_stay = |id| !left.borrow().contains(&(address_number, id));
                let listed = self.list_inbox(inbox, inboxes.places[at], must_stay, false).await?;
                let mut notes = listed.unwrap_or_default();
                notes.retain(|note| !must_stay(NoteId::of(note)));
                notes.truncate(room);
                room -= notes.len();
                if !notes.is_empty() {
                    found.push(Uncleared { address_number, is_spare: at > 0, notes });
                }
            }
        }
        Ok(found)
    }

    /// Has these notes cleared by the signer's word.
    pub async fn clear_by(&self, plain: &Clearance, signed: Countersignature) -> Result<()> {
        self.client().clear_by(plain.clone(), signed).await?;
        let ids = BTreeSet::from_iter(&plain.ids);
        self.clearing.left.borrow_mut().retain(|(_, id)| !ids.contains(id));
        Ok(())
    }

    /// Every address that a payer may have, in ascending order.
    pub fn address_numbers(&self) -> Result<btree_set::IntoIter<u32>> {
        self.read(Books::possible_addresses).map(BTreeSet::into_iter)
    }

    pub fn see_spare_note(&self, address_number: u32, note: &Note) {
        self.spare_notes.0.borrow_mut().insert((address_number, NoteId::of(note)));
    }
}
