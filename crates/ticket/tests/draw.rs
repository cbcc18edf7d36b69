//! Whole draws, between members that are plain function calls.

use std::collections::BTreeSet;

use thistle_crypto::{Hash, PublicKey, SecretKey, hash};
use thistle_money::{Amount, Effect, Genesis, Input, OneTimeKey, Source, Spend, Transaction, TxId};
use thistle_overlay::Quorum;
use thistle_ticket::escrow::{Escrow, Shares, Stamp};
use thistle_ticket::*;

const PRICE: Amount = Amount(100);
const GENESIS: Genesis =
    Genesis { charter: Hash([1; 32]), root: Hash([2; 32]), supply: Amount(1_000) };

fn secret(number: usize) -> SecretKey {
    SecretKey::from_seed(&hash("key", &(number as u64)).0)
}

fn coin(draw: &Draw) -> Input {
    Input { key: OneTimeKey(draw.key), source: Source::Genesis, index: 0, amount: PRICE }
}

fn ticket(draw: &Draw) -> Ticket {
    Ticket { draw: draw.clone(), coin: coin(draw), form: Form::Apart }
}

fn ticket_id(draw: &Draw) -> TxId {
    ticket(draw).transaction(GENESIS.id()).id(GENESIS.id()).unwrap()
}

struct Group {
    quorum: Quorum,
    keys: Vec<PublicKey>,
}

impl Group {
    fn new(faults: u8) -> Self {
        let quorum = Quorum::new(faults).unwrap();
        Self { quorum, keys: (0..quorum.size()).map(|number| secret(number).public()).collect() }
    }

    fn ask(&self, number: usize, request: &DrawRequest, saved: Option<TxId>) -> DrawReply {
        let (secret, network) = (&secret(number), GENESIS.id());
        answer(
            request,
            &Member {
                secret,
                network,
                quorum: self.quorum,
                group: &self.keys,
                saved,
                now: Default::default(),
            },
        )
    }

    fn deal(&self, joiner: usize, dealers: impl IntoIterator<Item = usize>) -> Draw {
        let key = secret(joiner).public();
        let deal = |dealer| match self.ask(dealer, &DrawRequest::Deal { key }, None) {
            DrawReply::Dealt(dealing) => dealing,
            other => panic!("{other:?}"),
        };
        Draw { key, dealings: dealers.into_iter().map(deal).collect() }
    }

    fn reveal(&self, holder: usize, draw: &Draw, saved: Option<TxId>) -> DrawReply {
        self.ask(holder, &DrawRequest::Reveal(ticket(draw)), saved)
    }

    fn collect(
        &self,
        opening: &mut Opening,
        draw: &Draw,
        holders: impl IntoIterator<Item = usize>,
    ) {
        for holder in holders {
            let DrawReply::Revealed(shares) = self.reveal(holder, draw, Some(ticket_id(draw)))
            else {
                panic!("member {holder} did not reveal");
            };
            opening.add(&self.keys[holder], &shares);
        }
    }

    fn open(&self, draw: &Draw, holders: impl IntoIterator<Item = usize>) -> Option<Admission> {
        let mut opening = Opening::new(ticket(draw));
        self.collect(&mut opening, draw, holders);
        opening.admission()
    }
}

#[test]
fn any_witnesses_open_the_same_position_and_fewer_open_none() {
    for faults in 1..=4 {
        let (group, f) = (Group::new(faults), usize::from(faults));
        let draw = group.deal(100, 0..=2 * f);
        let is_good = |dealing: &Dealing| {
            dealing.is_well_formed(GENESIS.id(), group.quorum, &draw.key, &group.keys)
        };
        assert!(draw.dealings.iter().all(is_good));
        let admission = group.open(&draw, 0..=f).unwrap();
        assert_eq!(group.open(&draw, 2 * f..=3 * f).as_ref(), Some(&admission));
        assert_eq!(group.open(&draw, (0..f).chain(0..f)), None);
        let admitted = admission.verify(&GENESIS, group.quorum, PRICE).unwrap();
        assert_eq!((admitted.tx, admitted.address), (ticket_id(&draw), coin(&draw).key.address()));
        assert_eq!(admitted.dealers, group.keys[..=2 * f]);
    }
}

#[test]
fn positions_spread_over_the_whole_space() {
    let group = Group::new(1);
    let eighth = |joiner| group.open(&group.deal(joiner, 0..2), 0..2).unwrap().position().0 >> 61;
    assert_eq!((100..180).map(eighth).collect::<BTreeSet<_>>().len(), 8);
}

#[test]
fn nothing_is_revealed_before_payment_or_for_another_ticket() {
    let group = Group::new(2);
    let (paid, other) = (group.deal(100, 0..3), group.deal(100, 1..4));
    assert_eq!(group.reveal(0, &paid, None), DrawReply::Refused(DrawRefusal::NotSaved));
    let refused = DrawReply::Refused(DrawRefusal::OtherTicket);
    assert_eq!(group.reveal(0, &other, Some(ticket_id(&paid))), refused);
}

#[test]
fn a_ticket_for_one_key_opens_no_dealing_of_another() {
    let group = Group::new(2);
    let decoy = Draw { key: secret(101).public(), ..group.deal(100, 0..3) };
    assert_eq!(
        group.reveal(0, &decoy, Some(ticket_id(&decoy))),
        DrawReply::Revealed(vec![None; 3])
    );
}

#[test]
fn a_holder_does_not_approve_a_false_share() {
    let group = Group::new(2);
    let mut draw = group.deal(100, 0..3);
    let victim = draw.dealings[1].shares.iter_mut().find(|share| share.0 == group.keys[5]).unwrap();
    victim.1[0] ^= 1;
    draw.dealings[2].commitments.swap(1, 2);
    let approve = |holder| group.ask(holder, &DrawRequest::Approve(draw.clone()), None);
    assert_eq!(approve(4), DrawReply::Approved(vec![true, true, false], Default::default()));
    assert_eq!(approve(5), DrawReply::Approved(vec![true, false, false], Default::default()));
}

#[test]
fn false_reveals_do_not_spoil_the_opening() {
    let group = Group::new(2);
    let draw = group.deal(100, 0..5);
    let mut opening = Opening::new(ticket(&draw));
    opening.add(&group.keys[0], &[Some(Share([1; 32])); 9]);
    opening.add(&group.keys[1], &[Some(Share([255; 32])), None]);
    group.collect(&mut opening, &draw, 4..7);
    assert_eq!(opening.admission().unwrap(), group.open(&draw, 0..3).unwrap());
}

#[test]
fn a_changed_group_gets_a_fresh_secret() {
    let (before, mut after) = (Group::new(2), Group::new(2));
    after.keys.reverse();
    assert_eq!(before.deal(100, [0]), after.deal(100, [0]));
    after.keys[0] = secret(50).public();
    let commitment = |group: &Group| group.deal(100, [0]).dealings[0].commitments[0];
    assert_ne!(commitment(&before), commitment(&after));
}

#[test]
fn outsiders_do_not_deal_and_oversized_draws_are_refused() {
    let group = Group::new(2);
    let deal = DrawRequest::Deal { key: secret(100).public() };
    assert_eq!(group.ask(50, &deal, None), DrawReply::Refused(DrawRefusal::NotInGroup));
    let oversized = DrawRequest::Approve(group.deal(100, [0; 8]));
    assert_eq!(group.ask(0, &oversized, None), DrawReply::Refused(DrawRefusal::Malformed));
}

#[test]
fn an_admission_needs_the_price_the_network_and_enough_dealers() {
    let group = Group::new(2);
    let verdict = |dealers: &[usize], genesis, price| {
        let admission = group.open(&group.deal(100, dealers.to_vec()), 0..3).unwrap();
        admission.verify(genesis, group.quorum, price).unwrap_err()
    };
    assert_eq!(verdict(&[0, 1], &GENESIS, PRICE), AdmissionError::Dealers);
    assert_eq!(verdict(&[0, 1, 0], &GENESIS, PRICE), AdmissionError::Dealers);
    let price = Amount(101);
    assert_eq!(
        verdict(&[0, 1, 2], &GENESIS, price),
        AdmissionError::Underpaid { paid: PRICE, price }
    );
    let other = Genesis { charter: Hash([9; 32]), ..GENESIS };
    assert_eq!(verdict(&[0, 1, 2], &other, PRICE), AdmissionError::FalseSecret);
}

#[test]
fn no_changed_byte_gives_the_same_ticket_another_key_or_position() {
    let group = Group::new(2);
    let draw = group.deal(100, 0..3);
    let bytes = borsh::to_vec(&group.open(&draw, 0..3).unwrap()).unwrap();
    for index in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[index] ^= 1;
        let admission = borsh::from_slice::<Admission>(&changed).ok();
        let admitted =
            admission.and_then(|admission| admission.verify(&GENESIS, group.quorum, PRICE).ok());
        assert!(admitted.is_none_or(|admitted| admitted.tx != ticket_id(&draw)), "byte {index}");
    }
}

#[test]
fn the_formats_are_pinned() {
    let group = Group::new(2);
    let draw = group.deal(100, 0..5);
    let reply = group.reveal(0, &draw, Some(ticket_id(&draw)));
    // The first is that of release 0.1.0.
    for (form, pin) in [
        (Form::Digest, "aa2c9cd0b612cb12f3f86d376e365a036245de6c81d3af10c714f39dab306389"),
        (Form::Apart, "290e5a3088c696e188080cdd9c96e86d0a72c7e1f5d5355e1fe7e4ac0996cab6"),
    ] {
        let mut opening = Opening::new(Ticket { form, ..ticket(&draw) });
        group.collect(&mut opening, &draw, 0..3);
        let admission = opening.admission().unwrap();
        assert_eq!(hash("pin", &(2u8, &draw, coin(&draw), &reply, &admission)).to_string(), pin);
        assert_eq!(format!("{:016x}", admission.position().0), "1d83b80a3218b706");
        let stored: Admission = borsh::from_slice(&borsh::to_vec(&admission).unwrap()).unwrap();
        let admitted = stored.verify(&GENESIS, group.quorum, PRICE).unwrap();
        assert_eq!(Ok(admitted.tx), opening.ticket().transaction(GENESIS.id()).id(GENESIS.id()));
        assert_eq!(admitted.is_vetted, form == Form::Apart);
    }
    let paid = payment(coin(&draw), &draw_secret(&secret(100)).public()).id(GENESIS.id()).unwrap();
    assert_eq!(
        hash("pin", &(paid, ticket_id(&draw))).to_string(),
        "6b07462c09185d82e975814732dd8d4a0ed01543737e238abf312799e88badbd"
    );
}

#[test]
fn a_draw_must_name_the_price_and_hold_the_dealings_that_it_commits_to() {
    let group = Group::new(2);
    let (shown, hidden) = (ticket(&group.deal(100, 0..5)), ticket(&group.deal(100, 2..7)));
    let of = |transaction: &Transaction, price| {
        Ticket::of(transaction, GENESIS.id(), group.quorum, price)
    };
    let mut transaction = shown.transaction(GENESIS.id());
    assert_eq!(of(&transaction, PRICE), Some(shown));
    assert_eq!(of(&transaction, Amount(101)), None);
    assert_eq!(of(&ticket(&group.deal(100, [0; 8])).transaction(GENESIS.id()), PRICE), None);
    let (Effect::Draw(digest, _), Effect::Draw(other, _)) =
        (&mut transaction.effect, hidden.transaction(GENESIS.id()).effect)
    else {
        panic!("the draw is apart");
    };
    *digest = other;
    assert_eq!(of(&transaction, PRICE), None);
}

#[test]
fn no_changed_byte_of_a_draw_passes_but_in_a_signature() {
    let group = Group::new(1);
    let ticket = ticket(&group.deal(100, 0..3));
    let Transaction { inputs, effect: Effect::Draw(digest, bytes) } =
        ticket.transaction(GENESIS.id())
    else {
        panic!("the draw is apart");
    };
    let passes = |index: &usize| {
        let mut changed = bytes.clone();
        changed[*index] ^= 0x80;
        let changed = Transaction { inputs: inputs.clone(), effect: Effect::Draw(digest, changed) };
        Ticket::of(&changed, GENESIS.id(), group.quorum, PRICE).is_some()
    };
    assert_eq!((0..bytes.len()).filter(passes).count(), 3 * 64);
}

#[test]
fn the_admission_of_another_ticket_opens_nothing() {
    let group = Group::new(2);
    let (paid, other) = (group.deal(100, 0..3), group.deal(100, 1..4));
    let hear = |draw| {
        let reply = DrawReply::Opened(group.open(draw, 0..3).unwrap());
        Opening::new(ticket(&paid)).hear(&group.keys[0], reply, &GENESIS, group.quorum, PRICE)
    };
    assert_eq!((hear(&other), hear(&paid)), (None, group.open(&paid, 4..7)));
}

/// The escrow of the largest draw that `group` can make.
fn escrow(group: &Group, run: u64) -> (Escrow, Spend) {
    let (ticket, drawer) = (ticket(&group.deal(100, 0..group.keys.len())), secret(100));
    let ticket =
        Ticket { coin: Input { key: OneTimeKey(secret(101).public()), ..ticket.coin }, ..ticket };
    let assembled = ticket.transaction(GENESIS.id()).assemble(GENESIS.id()).unwrap();
    let spend = assembled.spend(&drawer, ticket.draw_origin().unwrap()).unwrap();
    let stamps = group.keys.iter().map(|key| (*key, Stamp { run, milliseconds: 0 })).collect();
    (Escrow::new(&drawer, group.quorum, ticket.coin, &spend, &stamps), spend)
}

fn released(escrow: &Escrow, trustee: usize, run: u64) -> Shares {
    let (secret, now) = (secret(trustee), Stamp { run, milliseconds: 1 });
    let share = escrow.release(&secret, GENESIS.id(), now, &Shares::new());
    Shares::from_iter(share.map(|share| (secret.public(), share)))
}

#[test]
fn an_escrow_opens_on_any_witnesses_shares_and_on_no_others() {
    for faults in [1, 2, 3, 8] {
        let group = Group::new(faults);
        let ((escrow, spend), (earlier, _)) = (escrow(&group, 1), escrow(&group, 2));
        assert!(escrow.is_well_formed(GENESIS.id(), group.quorum));
        let mut shares = Shares::new();
        for trustee in (0..group.keys.len()).rev().take(group.quorum.witnesses()) {
            assert!(released(&escrow, trustee, 2).is_empty(), "another run's stamp counted");
            escrow.take_shares(&mut shares, &released(&earlier, trustee, 2));
            assert_eq!(escrow.open(&shares), None);
            escrow.take_shares(&mut shares, &released(&escrow, trustee, 1));
        }
        assert_eq!(escrow.open(&shares), Some(spend));
    }
}

#[test]
fn no_part_of_an_escrow_can_be_changed() {
    let group = Group::new(1);
    let bytes = borsh::to_vec(&escrow(&group, 1).0).unwrap();
    for place in (0..bytes.len()).step_by(7) {
        let mut changed = bytes.clone();
        changed[place] ^= 1;
        let decoded = borsh::from_slice::<Escrow>(&changed);
        assert!(!decoded.is_ok_and(|it| it.is_well_formed(GENESIS.id(), group.quorum)), "{place}");
    }
}
