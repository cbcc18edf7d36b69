//! Checks that no client could make: they see every message and look inside every node.
//!
//! Liars are taken to have signed everything, whatever they did send. So a spend counts as saved
//! as soon as they could complete its certificate, and a schedule need not get that far to fail.

mod grounds;
mod halves;
mod marks;
mod names;
mod settles;
mod subject;
mod tap;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_money::{Address, TxId};
use thistle_node::Node;
use thistle_overlay::{Group, GroupId, Position, Roster, Seat, Stage};
use thistle_protocol::position_of;
use thistle_world::{Id, Verdict, World};

use grounds::Diary;
use halves::Halves;
use marks::Marks;
use names::{Speakers, stem};
use settles::Backing;
pub use subject::{Subject, has_mark, record};
pub use tap::settle_in;
use tap::{Tap, Word};

use crate::failure::{Checked, require};
use crate::mounts::Mounts;
use crate::premise::Premise;

/// The honest members that have vouched for one subject in one group, and their views then.
#[derive(Default)]
struct Ballots {
    speakers: Speakers,
    views: Vec<Vec<Seat>>,
}

pub struct Oracle {
    tap: Rc<RefCell<Tap>>,
    /// By their [stems](stem), as are all groups here.
    groups: BTreeMap<GroupId, Group>,
    /// The same, with each member's incarnation there.
    seats: BTreeMap<GroupId, Vec<(Id, Stage)>>,
    open: BTreeMap<(Subject, GroupId), Ballots>,
    /// With the group that first saved each, and its speakers' views.
    saved: BTreeMap<Subject, (GroupId, Vec<Vec<Seat>>)>,
    /// What each node has spoken for since it got its present disk.
    choices: BTreeMap<Id, BTreeMap<Address, TxId>>,
    diaries: BTreeMap<Id, Diary>,
    /// By the address and transaction of the parent.
    backings: BTreeMap<(Address, TxId), Backing>,
    pub marks: Marks,
    pub halves: Halves,
    /// When each node last answered another's notice of leaving.
    pub notices_answered: BTreeMap<(Id, Id), Duration>,
    checks_successors: bool,
    /// How many were sent by honest nodes, and by liars.
    pub bulletins: u64,
    pub forged_bulletins: u64,
}

/// What the oracle looks at.
#[derive(Clone, Copy)]
pub struct Sight<'a> {
    pub world: &'a World,
    pub premise: &'a Premise,
    pub mounts: &'a Mounts,
}

impl Oracle {
    pub fn new(world: &mut World, wallet_keys: Vec<PublicKey>, checks_successors: bool) -> Self {
        let tap = Rc::new(RefCell::new(Tap::new(*world.network().genesis(), wallet_keys)));
        let listener = tap.clone();
        world.filter(move |envelope| {
            listener.borrow_mut().listen(envelope);
            Verdict::Pass
        });
        let (groups, open, saved, choices, diaries, marks, halves) = Default::default();
        Self {
            tap,
            groups,
            seats: BTreeMap::new(),
            open,
            saved,
            choices,
            diaries,
            backings: BTreeMap::new(),
            marks,
            halves,
            notices_answered: BTreeMap::new(),
            checks_successors,
            bulletins: 0,
            forged_bulletins: 0,
        }
    }

    /// The transaction that is saved at `address`.
    pub fn saved_at(&self, address: Address) -> Option<TxId> {
        match self.saved.range(Subject::Spend(address, TxId(Default::default()))..).next() {
            Some((Subject::Spend(found, tx), _)) if *found == address => Some(*tx),
            _ => None,
        }
    }

    pub fn saved_spends(&self) -> impl Iterator<Item = (Address, TxId)> {
        self.saved.keys().filter_map(|subject| match subject {
            Subject::Spend(address, tx) => Some((*address, *tx)),
            _ => None,
        })
    }

    /// All that is saved, and that its owner has not cleared.
    pub fn saved(&self) -> Vec<Subject> {
        let tap = self.tap.borrow();
        self.saved.keys().filter(|subject| !tap.cleared.contains(subject)).copied().collect()
    }

    /// The node has another disk, and cannot be held to what it said before.
    pub fn absolve(&mut self, id: Id) {
        self.forget_words(id);
        self.marks.absolve(id);
    }

    /// The same for a node that has retired, and so has lost nothing.
    pub fn note_heir(&mut self, id: Id) {
        self.forget_words(id);
        self.marks.note_heir(id);
    }

    fn forget_words(&mut self, id: Id) {
        self.choices.remove(&id);
        self.diaries.remove(&id);
        self.halves.absolve(id);
    }

    /// Takes in what was said in the last turn.
    pub fn hear(&mut self, sight: Sight) -> Checked {
        let words = std::mem::take(&mut self.tap.borrow_mut().words);
        let is_honest = |id: Id| !sight.world.is_lying(id) && !sight.world.is_copy(id);
        for (id, word) in words {
            match word {
                Word::Bulletin if !is_honest(id) => self.forged_bulletins += 1,
                Word::StandsBy(leaver) => {
                    self.notices_answered.insert((id, leaver), sight.world.now());
                }
                Word::Sends(lock) => self.note_first_sending(sight, lock),
                Word::Backs(..) if sight.world.is_lying(id) => {}
                Word::Backs(statement, is_asked) => {
                    self.hear_vouch(sight, id, statement, is_asked)?
                }
                // Like a node on an old disk, it is held to nothing, but may complete a quorum.
                Word::Vouches(subject, group) if sight.world.is_copy(id) => {
                    self.cast(sight, id, subject, group)?;
                }
                Word::Shows(address, version, group) if sight.world.is_copy(id) => {
                    if version.is_marked() && !version.is_burnt {
                        self.cast(sight, id, Subject::Spend(address, version.tx), group)?;
                    }
                }
                _ if !is_honest(id) => {}
                Word::Bulletin => self.bulletins += 1,
                Word::Vouches(subject, group) => self.count(sight, id, subject, group)?,
                Word::Betrays(key) => {
                    require!("privacy", false, "{id:?} sent the wallet key {key}");
                }
                Word::Shows(_, version, _) if !version.is_marked() => {}
                Word::Shows(address, version, group) => {
                    self.check_mark(sight, id, address, version)?;
                    if version.is_burnt {
                        self.note_mark(sight, id, (address, version.tx), group)?;
                    } else {
                        self.count(sight, id, Subject::Spend(address, version.tx), group)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn note_mark(
        &mut self,
        sight: Sight,
        id: Id,
        spend: (Address, TxId),
        group: GroupId,
    ) -> Checked {
        if !sight.premise.is_liar(id) {
            self.learn_group(sight, id, spend.0, group)?;
            let seats = self.seats.get(&stem(group)).map_or(&[][..], Vec::as_slice);
            self.marks.hear(sight, id, spend, seats);
        }
        Ok(())
    }

    fn count(&mut self, sight: Sight, id: Id, subject: Subject, group: GroupId) -> Checked {
        // A node on an old disk is held to nothing, but its word may complete a quorum.
        if let Subject::Spend(address, tx) = subject
            && !sight.premise.is_liar(id)
        {
            self.check_choice(sight, id, address, tx)?;
            self.note_mark(sight, id, (address, tx), group)?;
        }
        self.cast(sight, id, subject, group)
    }

    /// Counts a word, and finds whether it saves its subject.
    fn cast(&mut self, sight: Sight, id: Id, subject: Subject, group: GroupId) -> Checked {
        if self.saved.contains_key(&subject) {
            return Ok(());
        }
        self.learn_group(sight, id, subject.address(), group)?;
        let position = position_of(&subject.address());
        let ballots = self.open.entry((subject, stem(group))).or_default();
        // It may have crashed in the turn in which it spoke. Then its view is unknown, and no
        // view is known to be later.
        let roster = sight.world.node(id).map(Node::roster);
        // A second copy speaks for the seat of the first.
        let id = sight.world.id_of(&sight.world.peer(id).key).unwrap_or(id);
        if ballots.speakers.insert((id, group)) {
            ballots.views.extend(roster.map(|roster| facts_in_view(roster, position)));
        }
        let Some(group) = self.groups.get(&stem(group)) else { return Ok(()) };
        let members = members(sight.world, group);
        require!(
            "false_group",
            members.contains(&id),
            "{id:?} vouched for {subject:?} in {members:?}"
        );
        if !names::have_majority(sight, group, &ballots.speakers) {
            return Ok(());
        }
        sight
            .world
            .trace(format_args!("{subject:?} is saved by {:?} of {members:?}", ballots.speakers));
        let views = std::mem::take(&mut ballots.views);
        if let Subject::Spend(address, tx) = subject {
            let earlier = self.saved_at(address);
            require!(
                "double_spend",
                earlier.is_none(),
                "{tx} and {earlier:?} are both saved at {address}"
            );
        }
        self.saved.insert(subject, (group.id(), views));
        sight
            .world
            .honest_nodes()
            .try_for_each(|(id, node)| self.check_sight(sight, id, node, subject))
    }

    /// Finds the members of the group that `id` has named, unless it has crashed since.
    fn learn_group(&mut self, sight: Sight, id: Id, address: Address, group: GroupId) -> Checked {
        if let Some(node) = sight.world.node(id).filter(|_| !self.groups.contains_key(&stem(group)))
        {
            let mut known = node.roster().known_groups(position_of(&address)).into_iter();
            let named = known.find(|known| known.is_named(group));
            require!(
                "false_group",
                named.is_some(),
                "{id:?} spoke at {address} in a group that it never had"
            );
            if let Some(named) = named {
                let seat = |it: &Seat| Some((sight.world.id_of(&it.key)?, it.stage));
                self.seats.insert(stem(group), named.members().iter().filter_map(seat).collect());
                self.groups.insert(stem(group), named);
            }
        }
        Ok(())
    }

    fn check_choice(&mut self, sight: Sight, id: Id, address: Address, tx: TxId) -> Checked {
        self.check_silence(sight, id, address)?;
        if let Some(earlier) = self.choices.entry(id).or_default().insert(address, tx) {
            require!(
                "equivocation",
                earlier == tx,
                "{id:?} spoke for both {earlier} and {tx} at {address}"
            );
            return Ok(());
        }
        require!(
            "parents",
            !self.saved_payers(sight, id, address, tx)?.is_empty(),
            "{id:?} spoke for {tx} at {address}, whose parents are not all saved"
        );
        Ok(())
    }

    /// Checks a node that has just sealed somewhere, or begun to bridge.
    pub fn inspect(&self, sight: Sight, id: Id, node: &Node) -> Checked {
        for (address, tx) in self.choices.get(&id).into_iter().flatten() {
            let answers = node.mandate(position_of(address)).is_some();
            let remembers = !answers || Subject::Spend(*address, *tx).is_known_to(node);
            require!(
                "forgotten",
                remembers,
                "{id:?} answers at {address} without {tx}, which it spoke for"
            );
        }
        self.saved.keys().try_for_each(|subject| self.check_sight(sight, id, node, *subject))
    }

    /// A sealed node may lack a saved subject only in the group that saved it, or an older one,
    /// and no node together with so many others that they could answer a read.
    fn check_sight(&self, sight: Sight, id: Id, node: &Node, subject: Subject) -> Checked {
        let position = position_of(&subject.address());
        let blind_mandate = |it: &Node| it.mandate(position).filter(|_| !subject.is_known_to(it));
        let Some(mandate) = blind_mandate(node) else { return Ok(()) };
        let group = mandate.group();
        if sight.premise.is_liar(id) || self.tap.borrow().cleared.contains(&subject) {
            return Ok(());
        }
        let name = |id| Some((id, sight.world.node(id).and_then(blind_mandate)?.name()));
        let blind = members(sight.world, group).into_iter().filter_map(name).collect();
        let is_quorum = names::have_majority(sight, group, &blind);
        require!(
            "blind_quorum",
            !is_quorum,
            "{blind:?} would answer a read without the saved {subject:?}"
        );

        let (saving_group, views) = &self.saved[&subject];
        let (roster, scope) = (node.roster(), node.roster().view(position).scope());
        let is_known = |seat: &Seat| {
            !scope.contains(seat.position)
                || roster.at(seat.position).is_some_and(|own| own.stage >= seat.stage)
        };
        let is_later = node.sealed_group(position).is_some()
            && group.id() != *saving_group
            && views.iter().flatten().all(is_known);
        require!(
            "blind_successor",
            !(is_later && self.checks_successors),
            "{id:?} sealed in a later view without the saved {subject:?}"
        );
        Ok(())
    }
}

/// All that the view of `position` stands for. The oracle does not rely on a view's sums.
fn facts_in_view(roster: &Roster, position: Position) -> Vec<Seat> {
    let seats = roster.seats_under(roster.view(position).scope());
    seats.filter(|seat| seat.stage > Stage::SEATED).copied().collect()
}

fn members(world: &World, group: &Group) -> Vec<Id> {
    group.members().iter().filter_map(|seat| world.id_of(&seat.key)).collect()
}
