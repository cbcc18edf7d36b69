//! Each rule over all of its small cases, with groups of seven.

use thistle_crypto::{Claim, Hash, PublicKey};
use thistle_money::{Address, Compact, Lock, Spend, TxId};
use thistle_overlay::{Group, GroupId, Mandate, Quorum, Roster, Seat};
use thistle_protocol::replication::{Detail, SpendVersion};
use thistle_protocol::{
    Acknowledgement, Certificate, Held, Mark, Record, ShortCertificate, ShortId, Statement,
};
use thistle_rules::{
    Finding, Grant, Merged, Passed, Pledge, Shown, Vouched, Vouches, Word, Words, backs, merge,
};
use thistle_world::{Plan, Purse, World};

const WORDS: [Option<Word>; 5] =
    [None, Some(Word::Absent), Some(Word::Unmarked), Some(Word::Other), Some(Word::Vouches)];
const MARKS: [Mark; 7] = [
    Mark::None,
    Mark::Saved,
    Mark::Passed(None),
    Mark::Passed(Some(ShortId([1; 16]))),
    Mark::Passed(Some(ShortId([2; 16]))),
    Mark::AfterSettles(ShortId([1; 16])),
    Mark::AfterSettles(ShortId([3; 16])),
];

struct Scene {
    world: World,
    quorum: Quorum,
    /// Eight nodes. The old group lacks the last, and the new one the first.
    keys: Vec<PublicKey>,
    groups: [Group; 2],
    spend: Spend,
}

fn tx(spend: &Spend) -> TxId {
    spend.signed().unwrap().tx
}

fn lock(spend: &Spend) -> Lock {
    Lock { key: spend.key, tx: tx(spend) }
}

fn is_good((key, digest, signature): &Claim) -> bool {
    key.verify(digest, signature)
}

fn record(spend: &Spend, mark: Mark) -> Record {
    Record { tx: tx(spend), held: Held::Bare(spend.compact()).with_mark(mark), rival: None }
}

/// Every sequence of `length` of `choices`.
fn sequences<T: Copy>(choices: &[T], length: u32) -> impl Iterator<Item = Vec<T>> {
    let base = choices.len();
    let digits = move |number: usize| (0..length).map(move |place| number / base.pow(place) % base);
    (0..base.pow(length)).map(move |number| digits(number).map(|digit| choices[digit]).collect())
}

impl Scene {
    fn new() -> Self {
        let world = World::found(Plan { nodes: 8, outputs: Purse::outputs(2), ..Plan::default() });
        let seats = world.roster().live().to_vec();
        Self {
            quorum: world.network().quorum(),
            keys: seats.iter().map(|seat| seat.key).collect(),
            groups: [&seats[..7], &seats[1..]].map(|seats| Group::new(seats.to_vec())),
            spend: world.purse(0).pay(100).0,
            world,
        }
    }

    /// What these words on `spend` show in the old group.
    fn finding(
        &self,
        spend: &Spend,
        heard: impl IntoIterator<Item = (usize, GroupId, Word)>,
    ) -> Option<Finding> {
        let mut words = Words::new(spend.address(), tx(spend), self.quorum);
        for (from, named, word) in heard {
            words.hear(&self.groups, self.keys[from], named, word);
        }
        words.finding(self.quorum, &self.groups[0])
    }

    fn vouched(&self, spend: &Spend) -> Vouched {
        match self.finding(spend, (0..5).map(|from| (from, self.groups[0].id(), Word::Vouches))) {
            Some(Finding::Saved(vouched)) => vouched,
            other => panic!("five vouches show {other:?}"),
        }
    }

    /// The short certificate that the first `count` members of the old group would give.
    fn signed(&self, address: Address, tx: TxId, count: usize, is_vouch: bool) -> ShortCertificate {
        let whole = (0..count).map(|place| (place, self.groups[0].id()));
        self.signed_as(address, tx, whole, is_vouch)
    }

    /// The same for the members at these places, each in its own name.
    fn signed_as(
        &self,
        address: Address,
        tx: TxId,
        signers: impl IntoIterator<Item = (usize, GroupId)>,
        is_vouch: bool,
    ) -> ShortCertificate {
        let (group, network) = (&self.groups[0], self.world.network().id());
        let statement = Statement { address, tx, group: group.id() };
        let sign = |(place, name): (usize, GroupId)| {
            let (seat, statement) =
                (group.members()[place], Statement { group: name, ..statement });
            let secret = self.world.secret(self.world.id_of(&seat.key).unwrap());
            Acknowledgement::sign_with_vouches(
                network,
                secret,
                seat.stage,
                &[(statement, is_vouch)],
            )
        };
        let acknowledgements = signers.into_iter().flat_map(sign).collect();
        ShortCertificate::new(&Certificate { statement, acknowledgements }, self.quorum, group)
    }

    /// One that has only ever had `group`.
    fn roster(&self, group: &Group) -> Roster {
        Roster::new(self.quorum, group.members().iter().copied())
    }

    fn mandate(&self) -> Mandate {
        Mandate::whole(self.groups[0].clone().into())
    }

    fn certified(&self, group: &Group, lock: Lock, short: &ShortCertificate) -> Option<Vouched> {
        Shown::settle(self.world.network().id(), &self.roster(group), lock, short)?
            .verified(is_good)
    }

    fn vouches(&self, group: &Group, lock: Lock, short: &ShortCertificate) -> Option<Vouches> {
        Shown::vouches(self.world.network().id(), &self.roster(group), lock, short)?
            .verified(is_good)
    }

    fn settled(&self, spend: &Spend) -> Vouched {
        let lock = lock(spend);
        self.certified(&self.groups[0], lock, &self.signed(lock.address(), lock.tx, 5, false))
            .unwrap()
    }

    fn passed(&self, spend: &Spend, vouched: &[Vouched]) -> Option<Passed> {
        Passed::new(spend, &spend.check(self.world.network().genesis()).unwrap(), vouched)
    }

    fn grant(&self, offered: &Record) -> Option<Grant> {
        Grant::seconded(self.quorum, SpendVersion::of(offered), &self.keys[..7], |_| true)
    }

    fn version(&self, mark: Mark) -> SpendVersion {
        SpendVersion::of(&record(&self.spend, mark))
    }
}

#[test]
fn five_vouches_save_a_spend_and_three_keep_it_from_being_refused_as_missing_or_unsaved() {
    let scene = Scene::new();
    let (spend, group, saved) = (&scene.spend, scene.groups[0].id(), scene.vouched(&scene.spend));
    for words in sequences(&WORDS, 7) {
        let count = |word| words.iter().filter(|it| **it == Some(word)).count();
        let [absent, unmarked, other] = [Word::Absent, Word::Unmarked, Word::Other].map(count);
        let expected = match (count(Word::Vouches), other, absent + unmarked + other) {
            (5.., _, _) => Some(Finding::Saved(saved)),
            (_, 3.., _) => Some(Finding::Unrelated),
            (_, _, ..5) => None,
            (0, _, deniers) if deniers == absent => Some(Finding::Missing),
            _ => Some(Finding::Unsaved),
        };
        let heard = (0..).zip(&words).filter_map(|(from, word)| Some((from, group, (*word)?)));
        assert_eq!(scene.finding(spend, heard), expected, "{words:?}");
    }
}

#[test]
fn a_fifth_vouch_is_none_from_a_stranger_from_one_of_the_four_or_in_another_group() {
    let scene = Scene::new();
    let ([old, new], unknown) = (scene.groups.each_ref().map(Group::id), GroupId(Hash([9; 32])));
    let fifths = [(7, old), (7, new), (0, old), (1, new), (1, unknown), (4, new), (4, unknown)];
    for extra in sequences(&fifths, 3) {
        let four = (0..4).map(|from| (from, old));
        let heard = extra.iter().copied().chain(four).chain(extra.iter().copied());
        let heard = heard.map(|(from, named)| (from, named, Word::Vouches));
        assert_eq!(scene.finding(&scene.spend, heard), None, "{extra:?}");
    }
}

#[test]
fn a_liar_that_names_a_thousand_groups_takes_one_place() {
    let scene = Scene::new();
    let mut words = Words::new(scene.spend.address(), tx(&scene.spend), scene.quorum);
    for number in 0..1000 {
        let named = GroupId(thistle_crypto::hash("group", &number));
        words.hear(&scene.groups, scene.keys[0], named, Word::Vouches);
    }
    assert_eq!(words.count(), 1);
}

#[test]
fn beside_a_rival_only_a_draw_that_is_known_to_be_saved_is_vouched_for() {
    let scene = Scene::new();
    let rival = scene.world.purse(0).pay(101).0.signed().unwrap();
    for mark in MARKS {
        let (alone, own) = (record(&scene.spend, mark), tx(&scene.spend));
        let burnt = Record { rival: Some(rival), ..alone.clone() };
        let vouches = |record, tx| Word::of_draw(Some(record), tx) == Word::Vouches;
        assert_eq!(vouches(&alone, own), mark != Mark::None);
        assert_eq!(vouches(&burnt, own), mark == Mark::Saved);
        assert!(!vouches(&alone, rival.tx) && !vouches(&burnt, rival.tx));
        assert_eq!(Word::of(&burnt.state(), own), Word::Unmarked);
    }
}

#[test]
fn a_key_is_called_void_only_with_no_mark_and_its_waiver_or_a_burn() {
    let scene = Scene::new();
    let rival = scene.world.purse(0).pay(101).0.signed().unwrap();
    assert_eq!(Word::of_waiver(None, rival.tx), Word::Absent);
    for mark in MARKS {
        let (alone, own) = (record(&scene.spend, mark), tx(&scene.spend));
        let burnt = Record { rival: Some(rival), ..alone.clone() };
        let is_void = |record, waiver| Word::of_waiver(Some(record), waiver) == Word::Vouches;
        assert_eq!(is_void(&alone, own), mark == Mark::None);
        assert_eq!(is_void(&burnt, rival.tx), mark == Mark::None);
        assert!(!is_void(&alone, rival.tx));
    }
}

#[test]
fn a_spend_passes_only_with_every_settle_in_its_own_transaction_and_its_mark_names_that() {
    let scene = Scene::new();
    let (parents, coin) = Purse::merge(&[0, 1].map(|index| scene.world.purse(index)), 100);
    let [first, second] = [0, 1].map(|index| scene.settled(&parents[index]));
    let unsettled = scene.vouched(&parents[1]);
    let (child, unrelated) = (coin.pay(101).0, scene.settled(&scene.world.purse(1).pay(7).0));
    for vouched in [&[][..], &[first], &[second, second], &[first, unrelated], &[first, unsettled]]
    {
        assert_eq!(scene.passed(&child, vouched), None);
    }
    let grant = Grant::first_hand(None, scene.passed(&child, &[second, first]).unwrap());
    let mark = merge(None, record(&child, Mark::None), grant).record.held.mark();
    assert_eq!(mark, Mark::AfterSettles(ShortId::of(tx(&parents[0]))));
}

#[test]
fn a_member_that_knows_a_rival_neither_marks_at_first_hand_nor_pledges() {
    let scene = Scene::new();
    let passed = scene.passed(&scene.spend, &[]).unwrap();
    let pledges =
        |own| Pledge::new(&scene.keys[0], &scene.mandate(), Address(Hash([0; 32])), own).is_some();
    for own in MARKS.map(|mark| scene.version(mark)) {
        let burnt = SpendVersion { is_burnt: true, ..own };
        let other = SpendVersion { tx: TxId(Hash([1; 32])), ..own };
        let marks = [own, burnt, other].map(|own| Grant::first_hand(Some(own), passed).is_some());
        assert_eq!(marks, [true, false, false]);
        assert_eq!([own, burnt].map(pledges), [own.is_marked(), false]);
    }
}

#[test]
fn a_mark_passes_on_three_words_of_its_group_and_no_fewer() {
    let scene = Scene::new();
    for (backers, mark) in sequences(&[false, true], 8).zip(MARKS.into_iter().cycle()) {
        let is_backer =
            |key: &PublicKey| scene.keys.iter().zip(&backers).any(|it| it == (key, &true));
        let grant = Grant::seconded(scene.quorum, scene.version(mark), &scene.keys[..7], is_backer);
        let count = backers[..7].iter().filter(|it| **it).count();
        assert_eq!(grant.is_some(), count >= 3 && mark != Mark::None, "{backers:?}");
    }
}

#[test]
fn a_word_backs_no_other_parent_no_higher_mark_and_no_stripped_copy() {
    let scene = Scene::new();
    for marks in sequences(&MARKS, 2) {
        let [word, claim] = [0, 1].map(|index| scene.version(marks[index]));
        let is_implied = marks[0] == marks[1]
            || marks == [Mark::Saved, Mark::Passed(None)]
            || marks == [MARKS[5], MARKS[3]];
        assert_eq!(backs(&word, &claim), is_implied && word.is_marked(), "{marks:?}");
        assert!(!backs(&word, &SpendVersion { detail: Detail::Signature, ..claim }));
        assert!(!backs(&word, &SpendVersion { tx: TxId(Hash([1; 32])), ..claim }));
    }
}

#[test]
fn in_any_order_merges_keep_every_granted_mark_no_other_and_the_burn() {
    let scene = Scene::new();
    let spends = [100, 101, 102].map(|name| scene.world.purse(0).pay(name).0);
    let kinds = [(Mark::None, false), (Mark::Saved, false), (MARKS[3], true), (Mark::Saved, true)];
    let steps = Vec::from_iter(spends.iter().flat_map(|spend| kinds.map(|kind| (spend, kind))));
    for steps in sequences(&steps, 3) {
        let (mut own, mut asides) = (None, Vec::new());
        for (spend, (mark, is_granted)) in &steps {
            let offered = record(spend, *mark);
            let grant = scene.grant(&offered).filter(|_| *is_granted);
            let Merged { record, aside } = merge(own.take(), offered, grant);
            own = Some(record);
            asides.extend(aside);
        }
        let own = own.unwrap();
        let is_conflict = steps.iter().any(|(spend, _)| tx(spend) != own.tx);
        let burns = |record: &Record| {
            record.burn_proof().is_some_and(|it| it.verify(scene.world.network().id()).is_ok())
        };
        assert!(burns(&own) == is_conflict && asides.iter().all(burns));
        let highest = |one: Mark, other| if one.includes(other) { one } else { other };
        for spend in &spends {
            let granted = steps.iter().filter(|(it, (_, is_granted))| *it == spend && *is_granted);
            let kept = asides.iter().chain([&own]).filter(|record| record.tx == tx(spend));
            let granted = granted.map(|(_, (mark, _))| *mark).fold(Mark::None, highest);
            assert_eq!(kept.map(|record| record.held.mark()).fold(Mark::None, highest), granted);
            assert!(own.held.mark().includes(granted), "the record has the highest mark");
        }
    }
}

#[test]
fn a_stripped_copy_never_replaces_a_whole_one() {
    let scene = Scene::new();
    let (key, signed) = (scene.spend.key, scene.spend.signed().unwrap());
    for marks in sequences(&MARKS, 2) {
        let whole = record(&scene.spend, marks[0]);
        let held = Held::Bare(Compact::Other { key, signed }).with_mark(marks[1]);
        let stripped = Record { held, ..whole.clone() };
        for (own, offered) in [(&whole, &stripped), (&stripped, &whole)] {
            let merged = merge(Some(own.clone()), offered.clone(), scene.grant(offered));
            assert_eq!(merged.record.held.compact(), Some(scene.spend.compact()));
        }
    }
}

#[test]
fn a_member_counts_once_although_its_earlier_group_has_been_forgotten() {
    let Scene { quorum, keys, groups, spend, .. } = Scene::new();
    let mut words = Words::new(spend.address(), tx(&spend), quorum);
    for key in &keys[1..5] {
        groups.iter().for_each(|named| words.hear(&groups, *key, named.id(), Word::Vouches));
        words.hear(&groups[1..], *key, groups[1].id(), Word::Vouches);
    }
    assert_eq!(words.finding(quorum, &groups[1]), None);
    words.hear(&groups[1..], keys[5], groups[1].id(), Word::Vouches);
    assert!(matches!(words.finding(quorum, &groups[1]), Some(Finding::Saved(_))));
}

#[test]
fn only_five_members_of_the_present_group_certify_a_settle_or_vouch_for_it() {
    let scene = Scene::new();
    let ([present, later], lock) = (&scene.groups, lock(&scene.spend));
    let other = Lock { tx: TxId(Hash([1; 32])), ..lock };
    let counts = |group, lock, short: &ShortCertificate| {
        [scene.certified(group, lock, short).is_some(), scene.vouches(group, lock, short).is_some()]
    };
    let plain = scene.signed(lock.key.address(), lock.tx, 5, false);
    assert_eq!(counts(present, lock, &plain), [false; 2], "a plain acknowledgement is no vouch");
    for (address, is_vouch) in [(lock.address(), false), (lock.key.address(), true)] {
        let good = scene.signed(address, lock.tx, 5, is_vouch);
        assert_eq!(counts(present, lock, &good), [!is_vouch, is_vouch]);
        let renamed = ShortCertificate { group: later.id(), ..good.clone() };
        assert_eq!([counts(later, lock, &good), counts(later, lock, &renamed)], [[false; 2]; 2]);
        assert_eq!(counts(present, other, &good), [false; 2]);
        let spoilers: [fn(&mut ShortCertificate); 4] = [
            |short| short.signatures.truncate(4),
            |short| short.signatures[4] = short.signatures[3].clone(),
            |short| short.signatures[4].member = 7,
            |short| short.signatures[4].signature.0[40] ^= 1,
        ];
        for spoil in spoilers {
            let mut spoilt = good.clone();
            spoil(&mut spoilt);
            assert_eq!(counts(present, lock, &spoilt), [false; 2]);
        }
    }
}

#[test]
fn five_count_together_only_if_none_leaves_out_another() {
    let scene = Scene::new();
    let (group, lock) = (&scene.groups[0], lock(&scene.spend));
    let choices: [&[usize]; 5] = [&[], &[5], &[6], &[5, 6], &[4]];
    for left_out in sequences(&choices, 4) {
        let names = left_out.iter().map(|it| group.name_without(it.iter().copied()));
        let signers = Vec::from_iter(names.chain([group.id()]).enumerate());
        let is_majority = left_out.iter().all(|it| !it.contains(&4));
        let words = signers.iter().map(|(place, name)| (*place, *name, Word::Vouches));
        assert_eq!(scene.finding(&scene.spend, words).is_some(), is_majority, "{left_out:?}");
        let short = scene.signed_as(lock.address(), lock.tx, signers, false);
        assert_eq!(scene.certified(group, lock, &short).is_some(), is_majority, "{left_out:?}");
    }
}

#[test]
fn a_certificate_cannot_hide_whom_a_signer_left_out() {
    let scene = Scene::new();
    let (group, lock) = (&scene.groups[0], lock(&scene.spend));
    let signers = (0..5).map(|place| (place, group.name_without((place == 0).then_some(4))));
    let short = scene.signed_as(lock.address(), lock.tx, signers, false);
    for name in [group.id(), group.name_without([4]), group.name_without([5, 6])] {
        for flags in [0, 64, 128, 192] {
            let mut renamed = ShortCertificate { group: name, ..short.clone() };
            renamed.signatures[0].member = flags;
            assert_eq!(scene.certified(group, lock, &renamed), None);
        }
    }
}

#[test]
fn an_earlier_groups_certificate_lasts_while_its_signers_are_members() {
    let scene = Scene::new();
    let (network, lock) = (scene.world.network().id(), lock(&scene.spend));
    let short = scene.signed(lock.address(), lock.tx, 5, false);
    let vouches = scene.signed(lock.key.address(), lock.tx, 5, true);
    for (place, seat) in scene.groups[0].members().iter().enumerate() {
        let mut roster = scene.roster(&scene.groups[0]);
        roster.merge(Seat { stage: seat.stage.next(0).unwrap(), ..*seat });
        let counts = [
            Shown::settle(network, &roster, lock, &short).is_some(),
            Shown::vouches(network, &roster, lock, &vouches).is_some(),
        ];
        assert_eq!(counts, [place >= 5; 2], "another disk at {place}");
    }
}

#[test]
fn a_member_that_knows_a_rival_of_the_parent_neither_vouches_nor_marks_the_settle() {
    let scene = Scene::new();
    let (group, lock) = (&scene.groups[0], lock(&scene.spend));
    let vouches = scene.vouches(group, lock, &scene.signed(lock.key.address(), lock.tx, 5, true));
    assert!(Grant::settle(None, vouches.unwrap()).is_some());
    for own in MARKS.map(|mark| scene.version(mark)) {
        let parents = [
            own,
            SpendVersion { is_burnt: true, ..own },
            SpendVersion { tx: TxId(Hash([1; 32])), ..own },
        ];
        let marks = parents.map(|it| Grant::settle(Some(it), vouches.unwrap()).is_some());
        let vouches =
            parents.map(|it| Pledge::vouch(&scene.keys[0], &scene.mandate(), lock, it).is_some());
        assert_eq!([marks, vouches], [[true, false, false], [own.is_marked(), false, false]]);
    }
}

#[test]
fn another_lock_at_the_same_address_neither_burns_a_settle_nor_keeps_it_out() {
    let scene = Scene::new();
    let settle = Record::of_settle(lock(&scene.spend));
    let marked =
        Record { held: settle.held.clone().with_mark(Mark::Passed(None)), ..settle.clone() };
    let other = Record { tx: TxId(Hash([1; 32])), ..marked.clone() };
    let expected = Merged { record: marked.clone(), aside: None };
    assert_eq!(merge(Some(marked.clone()), other.clone(), None), expected);
    let squatter = merge(None, other, None).record;
    assert_eq!(merge(Some(squatter), settle, scene.grant(&marked)), expected);
}

#[test]
fn a_mark_that_a_liar_has_weakened_comes_to_rest_on_settles_again() {
    let scene = Scene::new();
    let [weak, full] = [Mark::Passed(Some(ShortId([1; 16]))), Mark::AfterSettles(ShortId([1; 16]))];
    let take = |own, mark| {
        let claim = scene.version(mark);
        let is_backer = |_: &PublicKey| backs(&scene.version(full), &claim);
        let grant = Grant::seconded(scene.quorum, claim, &scene.keys, is_backer);
        merge(own, record(&scene.spend, mark), grant).record
    };
    assert_eq!(take(Some(take(None, weak)), full).held.mark(), full, "the mark stays weak");
}
