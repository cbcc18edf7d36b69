//! Writes and reads.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use thistle_client::{Error, Operation, Reading, Written};
use thistle_crypto::Signature;
use thistle_money::{BurnProof, Compact, Signed, Spend};
use thistle_protocol::{Acknowledgement, Held, Record, Refusal, Reply, Request, position_of};

use crate::member::{Member, record};
use crate::stage::{ROUND_TRIP, Stage, warm};

pub fn write(stage: &mut Stage, spend: &Spend) -> (Result<Written, Error>, Duration) {
    let spend = spend.clone();
    stage.timed(async move |client| client.write(&spend).await)
}

pub fn read(stage: &mut Stage, spend: &Spend) -> Result<Reading, Error> {
    let key = spend.key();
    stage.run(async move |client| client.read(key).await)
}

/// Makes the first `count` members answer everything with `reply`, ahead of the honest ones.
pub fn liars_say(stage: &mut Stage, spend: &Spend, count: usize, reply: &Reply) {
    for (index, member) in stage.group(spend.address()).into_iter().enumerate() {
        let reply = reply.clone();
        if index < count {
            member.lie(move |_, _| vec![reply.clone()]);
        } else {
            member.delay = Duration::from_millis(1);
        }
    }
}

pub fn each(stage: &mut Stage, members: std::ops::Range<usize>, change: impl FnMut(&mut Member)) {
    let address = stage.spend(0, 0).address();
    stage.group(address).drain(members).for_each(change);
}

fn showing(record: Record) -> Reply {
    Reply::Record(Some(Box::new(record)))
}

#[test]
fn a_write_takes_one_exchange_with_two_members_dead() {
    let (mut stage, spend, _) = warm();
    each(&mut stage, 0..2, |member| member.is_down = true);
    let (written, took) = write(&mut stage, &spend);
    let group = stage.roster.group(position_of(&spend.address()));
    assert_eq!(
        written.unwrap().certificate.verify(stage.network.id(), stage.network.quorum(), &group),
        Ok(())
    );
    assert_eq!(took, ROUND_TRIP);
    assert_eq!(stage.heard(|request| matches!(request, Request::Write { .. })), 5);
    assert_eq!(read(&mut stage, &spend), Ok(Reading::Valid(spend.compact())));
}

#[test]
fn a_busy_host_whose_helpers_check_its_signatures_takes_no_forged_one() {
    static JOBS: AtomicUsize = AtomicUsize::new(0);
    let (mut stage, ..) = warm();
    stage.host.set_helpers(|job| {
        JOBS.fetch_add(1, Ordering::Relaxed);
        job();
    });
    each(&mut stage, 2..7, |member| member.delay = Duration::from_millis(1));
    each(&mut stage, 0..2, |member| {
        member.lie(|_, mut replies| {
            for reply in &mut replies {
                if let Reply::Acknowledged(it) = reply {
                    it.signature.0[0] ^= 1;
                }
            }
            replies
        })
    });
    let spends = Vec::from_iter((0..64).map(|coin| stage.spend(coin, 0)));
    let group = stage.roster.group(position_of(&spends[0].address()));
    let all =
        stage.run(async move |client| join_all(spends.iter().map(|it| client.write(it))).await);
    for written in all {
        let (network, quorum) = (stage.network.id(), stage.network.quorum());
        assert_eq!(written.unwrap().certificate.verify(network, quorum, &group), Ok(()));
    }
    assert!(JOBS.load(Ordering::Relaxed) > 0, "no helper was used");
}

#[test]
fn a_write_gets_through_heavy_loss_with_two_members_dead() {
    let mut stage = Stage::new(7);
    stage.loss = 0.2;
    each(&mut stage, 0..2, |member| member.is_down = true);
    for coin in 0..64 {
        let spend = stage.spend(coin, 0);
        let patient = stage.client().with_patience(Duration::from_secs(120));
        stage.finish(async move { patient.write(&spend).await }).0.unwrap();
    }
}

#[test]
fn four_members_give_unknown_and_unavailable_and_never_absent() {
    let (mut stage, spend, _) = warm();
    each(&mut stage, 0..3, |member| member.is_down = true);
    assert_eq!(read(&mut stage, &spend), Err(Error::Unavailable));
    assert_eq!(write(&mut stage, &spend).0, Err(Error::Unknown));
}

#[test]
fn a_write_that_found_no_group_was_never_sent() {
    let mut stage = Stage::new(7);
    each(&mut stage, 0..5, |member| member.is_down = true);
    let spend = stage.spend(0, 0);
    assert_eq!(write(&mut stage, &spend).0, Err(Error::Unavailable));
    assert_eq!(stage.heard(|request| matches!(request, Request::Write { .. })), 0);
}

#[test]
fn a_forged_repeated_or_borrowed_acknowledgement_is_not_the_fifth() {
    let (mut stage, spend, _) = warm();
    let genuine = write(&mut stage, &spend).0.unwrap().certificate.acknowledgements;
    let key = stage.group(spend.address())[0].secret.public();
    let borrowed = genuine.iter().find(|each| each.signer != key).unwrap().clone();
    let mut forged = borrowed.clone();
    (forged.signer, forged.signature) = (key, Signature([1; 64]));
    for lie in [borrowed, forged] {
        let replies = vec![Reply::Acknowledged(Box::new(lie))];
        stage.group(spend.address())[0].lie(move |_, _| replies.clone());
        each(&mut stage, 1..3, |member| member.is_down = true);
        each(&mut stage, 3..7, |member| member.lie(|_, honest| vec![honest; 5].concat()));
        assert_eq!(write(&mut stage, &spend).0, Err(Error::Unknown));
    }
}

#[test]
fn nor_is_one_that_names_an_incarnation_which_is_not_in_the_group() {
    let (mut stage, spend, _) = warm();
    let statement = write(&mut stage, &spend).0.unwrap().certificate.statement;
    each(&mut stage, 1..3, |member| member.is_down = true);
    let own = thistle_overlay::Stage::FOUNDER;
    for named in [own, own.left(), own.next(1).unwrap()] {
        each(&mut stage, 0..1, |member| {
            let signed =
                Acknowledgement::sign_all(member.network, &member.secret, named, &[statement]);
            member.lie(move |_, _| vec![Reply::Acknowledged(Box::new(signed[0].clone()))]);
        });
        assert_eq!(write(&mut stage, &spend).0.err(), (named != own).then_some(Error::Unknown));
    }
}

#[test]
fn a_refusal_needs_a_majority_and_takes_an_honest_members_reason() {
    let (mut stage, spend, _) = warm();
    liars_say(&mut stage, &spend, 2, &Reply::Refused(Refusal::ParentBurnt));
    let mut is_behind = true;
    stage.group(spend.address())[2].lie(move |_, honest| {
        if std::mem::take(&mut is_behind) {
            vec![Reply::Refused(Refusal::ParentBurnt)]
        } else {
            honest
        }
    });
    assert!(write(&mut stage, &spend).0.is_ok());

    each(&mut stage, 2..7, |member| {
        member.lie(|_, _| vec![Reply::Refused(Refusal::ParentMissing)])
    });
    assert_eq!(write(&mut stage, &spend).0, Err(Error::Refused(Refusal::ParentMissing)));
}

#[test]
fn a_second_spend_burns_the_key_and_marks_alone_then_show_no_saved_spend() {
    let (mut stage, spend, rival) = warm();
    write(&mut stage, &spend).0.unwrap();
    let Err(Error::Burnt(proof)) = write(&mut stage, &rival).0 else { panic!("not burnt") };
    assert_eq!(proof.verify(stage.network.id()), Ok(()));
    assert_eq!(read(&mut stage, &spend), Ok(Reading::Burnt { proof: *proof, saved: None }));
}

#[test]
fn forged_burns_are_ignored() {
    let (mut stage, spend, rival) = warm();
    let (first, other_key) = (spend.signed().unwrap(), stage.spend(1, 1).signed().unwrap());
    let unsigned = Signed { tx: rival.signed().unwrap().tx, ..first };
    for second in [first, other_key, unsigned] {
        liars_say(
            &mut stage,
            &spend,
            2,
            &Reply::Burnt(Box::new(BurnProof { key: spend.key(), first, second })),
        );
        assert!(write(&mut stage, &spend).0.is_ok());
        liars_say(
            &mut stage,
            &spend,
            2,
            &showing(Record { rival: Some(second), ..record(&spend, true) }),
        );
        assert_eq!(read(&mut stage, &spend), Ok(Reading::Valid(spend.compact())));
    }
}

#[test]
fn a_burn_that_one_member_shows_is_written_back_before_the_read_returns() {
    let (mut stage, spend, rival) = warm();
    each(&mut stage, 0..1, |member| member.hold(&rival, false));
    each(&mut stage, 1..7, |member| member.hold(&spend, true));
    assert!(matches!(read(&mut stage, &spend), Ok(Reading::Burnt { .. })));
    each(&mut stage, 0..1, |member| member.is_down = true);
    assert!(matches!(read(&mut stage, &spend), Ok(Reading::Burnt { .. })));
}

#[test]
fn a_true_burn_of_a_key_that_no_honest_member_knows_is_not_reported() {
    let (mut stage, spend, rival) = warm();
    liars_say(
        &mut stage,
        &spend,
        2,
        &showing(Record { rival: rival.signed().ok(), ..record(&spend, true) }),
    );
    assert_eq!(read(&mut stage, &spend), Ok(Reading::Unsaved(spend.compact())));
}

#[test]
fn two_members_cannot_make_a_spend_valid_or_show_one_of_another_key() {
    let (mut stage, spend, _) = warm();
    liars_say(&mut stage, &spend, 2, &showing(record(&spend, true)));
    assert_eq!(read(&mut stage, &spend), Ok(Reading::Unsaved(spend.compact())));
    let other = record(&stage.spend(1, 1), true);
    liars_say(&mut stage, &spend, 2, &showing(other));
    assert_eq!(read(&mut stage, &spend), Ok(Reading::Absent));
}

#[test]
fn liars_cannot_strip_the_outputs_from_a_valid_spend() {
    let (mut stage, spend, _) = warm();
    let stripped =
        Held::Marked(Compact::Other { key: spend.key(), signed: spend.signed().unwrap() }, None);
    liars_say(&mut stage, &spend, 2, &showing(Record { held: stripped, ..record(&spend, true) }));
    each(&mut stage, 2..5, |member| member.hold(&spend, true));
    each(&mut stage, 5..7, |member| member.is_down = true);
    assert_eq!(read(&mut stage, &spend), Ok(Reading::Valid(spend.compact())));
}

#[test]
fn a_read_waits_briefly_for_stragglers_that_make_a_spend_valid() {
    let (mut stage, spend, _) = warm();
    each(&mut stage, 2..7, |member| member.hold(&spend, true));
    each(&mut stage, 5..7, |member| member.delay = ROUND_TRIP);
    assert_eq!(read(&mut stage, &spend), Ok(Reading::Valid(spend.compact())));
    each(&mut stage, 5..7, |member| member.is_down = true);
    assert_eq!(read(&mut stage, &spend), Ok(Reading::Undecided(spend.compact())));
}

#[test]
fn four_marks_are_not_valid_and_two_quick_liars_do_not_hide_five() {
    let (mut stage, spend, _) = warm();
    each(&mut stage, 3..7, |member| member.hold(&spend, true));
    assert_eq!(read(&mut stage, &spend), Ok(Reading::Undecided(spend.compact())));
    each(&mut stage, 2..3, |member| member.hold(&spend, true));
    liars_say(&mut stage, &spend, 2, &Reply::Record(None));
    assert_eq!(read(&mut stage, &spend), Ok(Reading::Valid(spend.compact())));
}

#[test]
fn two_quick_liars_do_not_hide_the_three_honest_marks_of_a_saved_spend() {
    let (mut stage, spend, _) = warm();
    each(&mut stage, 4..7, |member| member.hold(&spend, true));
    liars_say(&mut stage, &spend, 2, &Reply::Record(None));
    each(&mut stage, 5..7, |member| member.delay = ROUND_TRIP);
    let (key, tx) = (spend.key(), thistle_protocol::ShortId::of(spend.signed().unwrap().tx));
    let marked = stage.run(async move |client| client.marked(key, tx).await).unwrap();
    assert_eq!(marked.map(|marked| marked.spend), Some(spend.compact()));
}

#[test]
fn two_liars_do_not_hide_the_parent_of_a_saved_spend_whether_its_holders_are_slow_or_down() {
    let (mut stage, spend, _) = warm();
    let (key, tx) = (spend.key(), spend.signed().unwrap().tx);
    let parent = Some(thistle_protocol::ShortId::of(tx));
    let held = thistle_protocol::Held::Marked(spend.compact(), parent);
    let record = thistle_protocol::Record { tx, held, rival: None };
    let ask = |stage: &mut Stage| stage.run(async move |client| client.parent_of(key).await);
    assert_eq!(ask(&mut stage), Ok(None));
    liars_say(&mut stage, &spend, 2, &Reply::Record(None));
    each(&mut stage, 4..7, |member| drop(member.records.insert(spend.address(), record.clone())));
    each(&mut stage, 5..7, |member| member.delay = ROUND_TRIP);
    assert_eq!(ask(&mut stage), Ok(parent));
    each(&mut stage, 5..7, |member| member.is_down = true);
    assert_eq!(ask(&mut stage), Err(Error::Unavailable));
}

/// A wallet may credit a coin by it, and the history must show why.
#[test]
fn a_short_read_that_finds_a_spend_saved_is_reported() {
    let (mut stage, spend, _) = warm();
    each(&mut stage, 0..7, |member| member.hold(&spend, true));
    let reports = Rc::new(RefCell::new(Vec::new()));
    let kept = Rc::clone(&reports);
    stage.host.observe(move |report| {
        if let Operation::Saved { tx } = report.operation {
            kept.borrow_mut().push((report.key, tx));
        }
    });
    let key = spend.key();
    stage.run(async move |client| client.standing(key).await).unwrap();
    assert_eq!(*reports.borrow(), [(key, spend.signed().unwrap().tx)]);
}

#[test]
fn a_dropped_write_is_reported_as_unknown() {
    let (mut stage, spend, _) = warm();
    each(&mut stage, 0..3, |member| member.is_down = true);
    let reports = Rc::new(RefCell::new(Vec::new()));
    let kept = Rc::clone(&reports);
    stage.host.observe(move |report| {
        if let Operation::Write { result, .. } = report.operation {
            kept.borrow_mut().push((report.label, result.clone()));
        }
    });
    stage.run(async move |client| {
        client.timeout(2 * ROUND_TRIP, client.with_label(9).write(&spend)).await
    });
    assert_eq!(*reports.borrow(), [(9, Err(Error::Unknown))]);
}
