//! A saved spend is sure of only three honest marks, so four members may deny it.

use std::time::Duration;

use thistle_client::{Error, Reading};
use thistle_money::Spend;
use thistle_protocol::{Refusal, Reply};

use crate::spends::{each, liars_say, read, write};
use crate::stage::{Stage, warm};

fn is_denied(stage: &mut Stage, spend: &Spend) -> bool {
    let key = spend.key();
    stage.run(async move |client| client.saved(key).await) == Ok(None)
}

/// Two liars and three honest members saved it. The liars now deny it, and two members missed it.
fn barely_saved() -> (Stage, Spend) {
    let (mut stage, spend, _) = warm();
    each(&mut stage, 4..7, |member| member.hold(&spend, true));
    (stage, spend)
}

#[test]
#[should_panic(expected = "a saved spend was denied")] // Known bug: final-proof-denied-beside-liars
fn four_denials_do_not_show_a_spend_unsaved() {
    let (mut stage, spend) = barely_saved();
    assert!(!is_denied(&mut stage, &spend), "a saved spend was denied");
}

#[test]
#[should_panic(expected = "a read gave up at once")] // Known bug: final-payment-read-as-unsaved
fn a_read_waits_for_a_mark_to_spread() {
    let (mut stage, spend) = barely_saved();
    for member in stage.group(spend.address()).drain(2..4) {
        let (mut asked, marked) = (0, crate::member::record(&spend, true));
        member.lie(move |_, honest| {
            asked += 1;
            if asked > 2 { vec![Reply::Record(Some(Box::new(marked.clone())))] } else { honest }
        });
    }
    let valid = Ok(Reading::Valid(spend.compact()));
    assert!(read(&mut stage, &spend) == valid, "a read gave up at once");
}

#[test]
#[should_panic(expected = "three like reasons")] // Known bug: refused-on-three-reasons
fn a_refusal_takes_five_like_reasons() {
    let (mut stage, spend, _) = warm();
    liars_say(&mut stage, &spend, 3, &Reply::Refused(Refusal::UnfitDraw));
    each(&mut stage, 3..7, |member| {
        member.delay = Duration::from_millis(1);
        member.lie(|_, _| vec![Reply::Refused(Refusal::ParentMissing)]);
    });
    assert_eq!(write(&mut stage, &spend).0, Err(Error::Unknown), "three like reasons");
    each(&mut stage, 2..3, |member| {
        member.lie(|_, _| vec![Reply::Refused(Refusal::ParentUnsaved)])
    });
    assert_eq!(write(&mut stage, &spend).0, Err(Error::Refused(Refusal::ParentMissing)));
}
