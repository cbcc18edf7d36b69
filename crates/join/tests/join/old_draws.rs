//! Draws that a release before 0.5.0 sent with no escrow, and that two liars have kept.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use thistle_client::Reading;
use thistle_money::{Address, BurnProof, Lock, Spend};
use thistle_protocol::replication::{self, Answer, Entry, Query, Version, Word};
use thistle_protocol::{Held, Mark, Message, Record, Reply, Request, ShortId, position_of};
use thistle_store::{Store, StoreExt, Table};
use thistle_ticket::{DrawRequest, Form, draw_secret, is_waiver};
use thistle_world::{Id, Verdict};

use crate::churn::{Exit, fund, operator, operator_with, order};
use crate::escrows::entrusted;
use crate::operator::Operator;

const SCENE: Duration = Duration::from_secs(20);

/// A join of release 0.4.0 whose ticket is saved.
struct OldJoin {
    operator: Operator,
    paid: Spend,
    orders: u64,
}

fn record(draw: &Spend, rival: Option<&Spend>) -> Record {
    let rival = rival.map(|rival| rival.signed().unwrap());
    Record { tx: draw.signed().unwrap().tx, held: Held::Bare(draw.compact()), rival }
}

fn marked(draw: &Spend) -> Record {
    let bare = record(draw, None);
    Record { held: bare.held.with_mark(Mark::Passed(None)), ..bare }
}

impl OldJoin {
    fn new() -> Self {
        Self::of(operator(5))
    }

    fn of(mut operator: Operator) -> Self {
        let paid = fund(&mut operator);
        let (client, ticket) = (operator.world.client(operator.machine), paid.clone());
        let write = async move { client.write(&ticket).await };
        operator.world.block_on(operator.machine, write).unwrap();
        Self { operator, paid, orders: 0 }
    }

    /// Decides and signs a draw of the present group, which no honest node gets.
    fn draw(&mut self) -> Spend {
        let (ticket, _) = order(&mut self.operator, &self.paid, Form::Apart, self.orders);
        self.orders += 1;
        let assembled = ticket.transaction(self.paid.network).assemble(self.paid.network).unwrap();
        assembled.spend(&draw_secret(&self.operator.secret), ticket.draw_origin().unwrap()).unwrap()
    }

    /// The two closest members. From now on they reveal no share, deny no spend and help no ruling.
    fn liars(&mut self) -> [Id; 2] {
        let group = self.operator.group();
        let liars = [group[0], group[1]];
        self.operator.world.filter(move |envelope| {
            let is_lost = match &envelope.message {
                Message::Request { body: Request::Draw(request), .. } => {
                    liars.contains(&envelope.to) && matches!(**request, DrawRequest::Reveal(_))
                }
                Message::Reply { body: Reply::Record(_), .. }
                | Message::Replication(replication::Message::Answer {
                    body: Answer::Recalled { .. },
                    ..
                }) => liars.contains(&envelope.from),
                _ => false,
            };
            if is_lost { Verdict::Drop } else { Verdict::Pass }
        });
        liars
    }

    fn offer(&mut self, liar: Id, record: Record) {
        let offer = Message::Replication(replication::Message::Query(1, Query::Keep(vec![record])));
        for member in self.operator.group().into_iter().filter(|it| *it != liar) {
            self.operator.world.send(liar, member, offer.clone());
        }
        self.operator.world.run_for(SCENE);
    }

    /// Has `liar` slip `words` into a page of its log. Gives whether its reader has stored the last.
    fn forge(&mut self, liar: Id, words: impl Iterator<Item = (Address, Word)>) -> bool {
        let reader = self.operator.group()[2];
        let (world, caught) = (&mut self.operator.world, Rc::new(RefCell::new(None)));
        let page = caught.clone();
        let filter = world.filter(move |envelope| match &envelope.message {
            Message::Replication(
                it @ replication::Message::Answer {
                    body: Answer::Tail { .. } | Answer::Brief { .. },
                    ..
                },
            ) if (envelope.from, envelope.to) == (liar, reader) => {
                page.replace(Some(it.clone()));
                Verdict::Drop
            }
            _ => Verdict::Pass,
        });
        assert!(world.run_until(SCENE, |_| caught.borrow().is_some()));
        world.lift(filter);
        let mut page = caught.take().unwrap();
        let replication::Message::Answer {
            body: Answer::Tail { entries, .. } | Answer::Brief { entries, .. },
            ..
        } = &mut page
        else {
            unreachable!()
        };
        entries.extend(words.map(|(at, it)| Entry { key: it.key(at), version: Version::Word(it) }));
        let last = entries.last().unwrap().key;
        world.send(liar, reader, Message::Replication(page));
        world.run_until(SCENE, |it| it.node(reader).unwrap().item(&last).unwrap().is_some())
    }

    /// If nodes take all junk, it is as if liars had gathered it over many days.
    fn retire_under_forged_words(leavers: usize, junk_pages: u8, is_shown: bool) {
        for takes_all in [false, true] {
            Self::retire_once(leavers, junk_pages, is_shown, takes_all);
        }
    }

    /// Liars forge every member's word for the later of two draws. `junk_pages` of other words lie before those.
    fn retire_once(leavers: usize, junk_pages: u8, is_shown: bool, takes_all: bool) {
        let mut config = thistle_node::Config::default();
        if takes_all {
            config.lone_allowance = usize::MAX;
        }
        let mut join = Self::of(operator_with(5, config));
        join.draw();
        let (group, draw, [liar, _]) = (join.operator.group(), join.draw(), join.liars());
        if is_shown {
            join.offer(liar, record(&draw, None));
        }
        let (address, tx) = (draw.address(), ShortId::of(draw.signed().unwrap().tx));
        let word = |id: &Id| Word { tx, speaker: join.operator.world.peer(*id).key };
        let words = Vec::from_iter(group.iter().map(word));
        assert_eq!(join.forge(liar, words.iter().map(|word| (address, *word))), is_shown);
        // A word needs a record, and an unmarked settle needs no signature.
        let (roster, first) = (join.operator.world.roster(), draw.signed().unwrap().tx);
        let settle = |number: u64| {
            let mut tx = first;
            tx.0.0[..8].copy_from_slice(&number.to_be_bytes());
            Record::of_settle(Lock { key: draw.key, tx })
        };
        let group_at = |address| roster.group(position_of(&address)).id();
        let is_before =
            |it: &Record| it.address() < address && group_at(it.address()) == group_at(address);
        let mut settles = (0..).map(settle).filter(is_before);
        for _ in 0..junk_pages {
            let junk = Vec::from_iter(settles.by_ref().take(480));
            for (id, parcel) in (0..).zip(junk.chunks(120)) {
                let offer = replication::Message::Query(id, Query::Keep(parcel.to_vec()));
                join.operator.world.deliver(liar, group[2], Message::Replication(offer));
            }
            join.operator.world.run_for(Duration::from_millis(200));
            let word = |it: &Record| (it.address(), Word { tx: ShortId::of(it.tx), ..words[0] });
            assert!(join.forge(liar, junk.iter().map(word)) || !takes_all);
        }
        join.operator.replace(group[7 - leavers..].to_vec(), Exit::Retire);
        // Holders of the draw are kept for its sake, but their successors are not.
        join.operator.replace(join.operator.group()[6..].to_vec(), Exit::Retire);
        join.assert_seated_by_second_key();
    }

    /// Restarts the group on stores of release 0.4.0, of which those of `holders` have `record`.
    fn upgrade(&mut self, holders: &[Id], record: &Record) {
        let (group, world) = (self.operator.group(), &mut self.operator.world);
        group.iter().for_each(|id| world.crash(*id));
        for &id in &group {
            let mut disk = world.disk(id);
            if holders.contains(&id) {
                thistle_world::plant(&mut disk, self.paid.network, record.clone());
                disk.put(Table(9), &record.address().0.0, Vec::new());
            }
            disk.save(Table(0), b"format", &4u32);
            disk.sync().unwrap();
            world.reboot(id);
        }
        world.settle();
    }

    fn read(&mut self) -> Reading {
        let Operator { machine, .. } = self.operator;
        let (client, key) = (self.operator.world.client(machine), self.operator.draw_key());
        self.operator.world.block_on(machine, async move { client.read(key).await.unwrap() })
    }

    fn assert_seated_by_second_key(&mut self) {
        assert_ne!(self.operator.assert_keeps_ticket().address, self.operator.draw_key().address());
    }
}

#[test]
fn liars_that_kept_a_stale_draw_of_an_earlier_release_cannot_block_its_replacement() {
    let mut join = OldJoin::new();
    let (stale, operator) = (join.draw(), &mut join.operator);
    operator.replace_group(Exit::Retire);
    let next = operator.stop_at(operator.draw_key(), 1);
    let (first, second) = (stale.signed().unwrap(), next.signed().unwrap());
    let proof = BurnProof { key: stale.key, first, second };
    let (client, peer) =
        (operator.world.client(operator.machine), operator.world.peer(operator.group()[0]));
    operator.world.block_on(operator.machine, async move {
        while client.call(peer, Request::Burn(Box::new(proof))).await != Ok(Reply::Done) {}
    });
    join.assert_seated_by_second_key();
}

#[test]
fn nor_by_offering_it_as_a_record_to_copy() {
    let mut join = OldJoin::new();
    let stale = join.draw();
    join.operator.replace_group(Exit::Retire);
    let next = join.operator.stop_at(stale.key, 1);
    let [liar, _] = join.liars();
    join.offer(liar, record(&next, Some(&stale)));
    join.assert_seated_by_second_key();
}

#[test]
fn nor_by_having_it_saved_when_they_are_two_of_its_last_three_holders() {
    let mut join = OldJoin::new();
    let (holders, stale) = (join.operator.group(), join.draw());
    join.operator.replace(holders[3..].to_vec(), Exit::Retire);
    let [liar, _] = join.liars();
    join.offer(liar, record(&stale, None));
    assert!(matches!(join.read(), Reading::Unsaved(_)));
    join.assert_seated_by_second_key();
}

#[test]
fn nor_by_burning_the_key_with_two_such_draws() {
    let mut join = OldJoin::new();
    let (holders, first) = (join.operator.group(), join.draw());
    join.operator.replace(holders[4..].to_vec(), Exit::Retire);
    let (second, [liar, _]) = (join.draw(), join.liars());
    join.offer(liar, record(&second, Some(&first)));
    assert!(matches!(join.read(), Reading::Burnt { saved: None, .. }));
    join.assert_seated_by_second_key();
}

#[test]
fn nor_by_forging_words_for_members_that_then_retire() {
    OldJoin::retire_under_forged_words(1, 0, true);
    OldJoin::retire_under_forged_words(1, 0, false);
    OldJoin::retire_under_forged_words(3, 0, true);
}

#[test]
fn nor_by_burying_those_words_in_junk() {
    OldJoin::retire_under_forged_words(1, 30, true);
}

#[test]
fn a_draw_that_was_saved_before_the_upgrade_is_opened_without_its_joiner() {
    let mut join = OldJoin::new();
    let (group, marked) = (join.operator.group(), marked(&join.draw()));
    join.upgrade(&group[..5], &marked);
    join.operator.replace_group(Exit::Retire);
    assert_eq!(join.operator.assert_keeps_ticket().tx, marked.tx);
}

#[test]
fn one_with_too_many_marks_to_be_denied_is_finished_by_its_joiner() {
    let mut join = OldJoin::new();
    let (group, marked) = (join.operator.group(), marked(&join.draw()));
    join.upgrade(&group[2..3], &marked);
    let [liar, _] = join.liars();
    join.offer(liar, marked.clone());
    assert!(matches!(join.read(), Reading::Undecided(_)));
    join.operator.world.filter(move |it| match &it.message {
        Message::Reply { body: Reply::Refused(_), .. } if group[..2].contains(&it.from) => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    assert_eq!(join.operator.assert_keeps_ticket().tx, marked.tx);
}

#[test]
fn so_is_one_that_has_lost_a_holder_and_that_liars_do_not_approve() {
    let mut join = OldJoin::new();
    let (group, marked) = (join.operator.group(), marked(&join.draw()));
    join.upgrade(&group[2..3], &marked);
    let liars = join.liars();
    join.operator.world.filter(move |it| match &it.message {
        Message::Reply { body: Reply::Draw(_), .. } if liars.contains(&it.from) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    join.operator.replace(group[6..].to_vec(), Exit::Retire);
    assert_eq!(join.operator.assert_keeps_ticket().tx, marked.tx);
}

impl OldJoin {
    /// The upgrade has cut the write of a new draw short, and only `marker` has it.
    fn cut_short(&mut self, marker: Id) -> Record {
        let marked = marked(&self.draw());
        self.upgrade(&[marker], &marked);
        marked
    }

    /// The two closest members answer reads of the draw key only until a request `is_cue`.
    fn deny_until(&mut self, is_cue: fn(&Request) -> bool) {
        let (group, key, is_over) =
            (self.operator.group(), self.operator.draw_key(), Cell::new(false));
        self.operator.world.filter(move |it| match &it.message {
            Message::Request { body, .. } if is_cue(body) => {
                is_over.set(true);
                Verdict::Pass
            }
            Message::Reply { body: Reply::Record(Some(record)), .. }
                if is_over.get() && record.held.key() == key && group[..2].contains(&it.from) =>
            {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        });
    }
}

#[test]
fn so_is_one_that_liars_deny_until_its_waiver_has_burnt_it() {
    for gone in 0..=2 {
        let mut join = OldJoin::new();
        let group = join.operator.group();
        let marked = join.cut_short(group[2]);
        join.operator.replace(group[7 - gone..].to_vec(), Exit::Retire);
        join.deny_until(|it| matches!(it, Request::Write { spend, .. } if is_waiver(spend)));
        assert_eq!(join.operator.assert_keeps_ticket().tx, marked.tx);
    }
}

#[test]
fn so_is_one_that_liars_burn_with_the_draw_before_it() {
    let mut join = OldJoin::new();
    let (holders, first) = (join.operator.group(), join.draw());
    join.operator.replace(holders[4..].to_vec(), Exit::Retire);
    let marked = join.cut_short(join.operator.group()[2]);
    let [liar, _] = join.liars();
    join.offer(liar, Record { rival: first.signed().ok(), ..marked.clone() });
    assert!(matches!(join.read(), Reading::Burnt { saved: None, .. }));
    assert_eq!(join.operator.assert_keeps_ticket().tx, marked.tx);
}

#[test]
fn so_is_one_that_liars_keep_in_doubt_beside_a_lost_member() {
    let mut join = OldJoin::new();
    let (group, draw, [liar, _]) = (join.operator.group(), join.draw(), join.liars());
    let tx = draw.signed().unwrap().tx;
    let word = |id: Id| Word { tx: ShortId::of(tx), speaker: join.operator.world.peer(id).key };
    let words = [group[0], group[1], group[6]].map(|id| (draw.address(), word(id)));
    join.offer(liar, record(&draw, None));
    assert!(join.forge(liar, words.into_iter()));
    join.operator.replace(group[6..].to_vec(), Exit::Vanish);
    assert_eq!(join.operator.assert_keeps_ticket().tx, tx);
}

fn is_deal(request: &Request) -> bool {
    matches!(request, Request::Draw(step) if matches!(**step, DrawRequest::Deal { .. }))
}

#[test]
fn liars_cannot_take_their_denials_back_once_the_second_key_draws() {
    let mut join = OldJoin::new();
    let group = join.operator.group();
    join.cut_short(group[2]);
    join.operator.replace(group[3..].to_vec(), Exit::Retire);
    join.deny_until(is_deal);
    join.assert_seated_by_second_key();
}

#[test]
fn a_second_draw_is_not_sent_to_a_group_that_has_forgotten_those_denials() {
    let mut join = OldJoin::new();
    let marked = join.cut_short(join.operator.group()[2]);
    join.deny_until(is_deal);
    let operator = &mut join.operator;
    let (is_sent, machine) = (Rc::new(Cell::new(false)), operator.machine);
    let seen = is_sent.clone();
    let filter = operator.world.filter(move |it| {
        seen.set(seen.get() || entrusted(&it.message).is_some());
        if seen.get() && it.from == machine { Verdict::Drop } else { Verdict::Pass }
    });
    let _task = operator.start();
    assert!(operator.world.run_until(3 * SCENE, |_| is_sent.get()));
    operator.crash();
    operator.world.lift(filter);
    // It restarts every node.
    operator.replace(Vec::new(), Exit::Retire);
    assert_eq!(operator.assert_keeps_ticket().tx, marked.tx);
}

impl OldJoin {
    fn assert_gets_no_second_draw(&mut self) {
        self.operator.world.filter(|envelope| match &envelope.message {
            Message::Request { body, .. } if is_deal(body) => {
                panic!("the first key passed for void")
            }
            _ => Verdict::Pass,
        });
        let mut task = self.operator.start();
        self.operator.world.run_for(10 * SCENE);
        assert!(task.try_take().is_none_or(|result| result.is_err()));
    }
}

/// Its honest members cannot tell it from a draw whose joiner has the liars' shares and knows its position.
#[test]
fn a_draw_that_liars_had_saved_before_the_upgrade_with_one_honest_holder_gets_no_second() {
    let mut join = OldJoin::new();
    let (holders, marked) = (join.operator.group(), marked(&join.draw()));
    join.operator.replace(holders[3..].to_vec(), Exit::Retire);
    join.liars();
    join.upgrade(&join.operator.group(), &marked);
    join.assert_gets_no_second_draw();
}

/// The silent two may be honest members that saved it with two of the deniers, and revealed their shares.
#[test]
fn nor_does_one_with_an_honest_mark_and_too_few_honest_holders_while_liars_are_silent() {
    let mut join = OldJoin::new();
    let group = join.operator.group();
    join.cut_short(group[2]);
    join.liars();
    join.operator.replace(group[3..].to_vec(), Exit::Retire);
    join.assert_gets_no_second_draw();
}

/// They may have saved either.
#[test]
fn of_two_draws_with_an_honest_mark_each_neither_is_opened_while_liars_are_silent() {
    let mut join = OldJoin::new();
    let (holders, first) = (join.operator.group(), marked(&join.draw()));
    join.operator.replace(holders[4..].to_vec(), Exit::Retire);
    join.liars();
    join.cut_short(holders[3]);
    join.upgrade(&holders[2..3], &first);
    join.assert_gets_no_second_draw();
    assert!(matches!(join.read(), Reading::Burnt { saved: None, .. }));
}

#[test]
fn a_key_that_liars_burnt_before_the_upgrade_gets_a_second() {
    let mut join = OldJoin::new();
    let (holders, first) = (join.operator.group(), join.draw());
    join.operator.replace(holders[4..].to_vec(), Exit::Retire);
    let (burnt, group) = (record(&join.draw(), Some(&first)), join.operator.group());
    join.offer(group[0], burnt.clone());
    join.upgrade(&group, &burnt);
    join.operator.replace(group[..5].to_vec(), Exit::Retire);
    join.assert_seated_by_second_key();
}

#[test]
fn but_not_if_its_draw_was_opened_and_the_marks_were_lost() {
    let mut join = OldJoin::new();
    let draw = join.draw();
    join.upgrade(&join.operator.group(), &marked(&draw));
    assert_eq!(join.operator.assert_keeps_ticket().address, draw.address());
    join.operator.replace(join.operator.group()[4..].to_vec(), Exit::Retire);
    let burnt = record(&join.draw(), Some(&draw));
    join.upgrade(&join.operator.group(), &burnt);
    let Operator { machine, .. } = join.operator;
    let (client, tx) = (join.operator.world.client(machine), ShortId::of(burnt.tx));
    let denial = async move { client.marked(draw.key, tx).await };
    assert!(join.operator.world.block_on(machine, denial).is_err(), "the key passed for void");
}
