//! A saved spend is sure of only three honest marks, so four members may deny it.

use std::time::Duration;

use thistle_client::{Error, Reading, Standing};
use thistle_money::Spend;
use thistle_protocol::{Refusal, Reply};

use crate::spends::{each, liars_say, read, write};
use crate::stage::{Stage, warm};

fn standing(stage: &mut Stage, spend: &Spend) -> Result<Standing, Error> {
    let key = spend.key();
    stage.run(async move |client| client.standing(key).await)
}

/// Two liars and three honest members saved it. The liars now deny it, and two members missed it.
fn barely_saved() -> (Stage, Spend) {
    let (mut stage, spend, _) = warm();
    each(&mut stage, 4..7, |member| member.hold(&spend, true));
    (stage, spend)
}

#[test]
fn four_denials_do_not_show_a_spend_unsaved() {
    let (mut stage, spend) = barely_saved();
    assert_eq!(standing(&mut stage, &spend), Err(Error::Unavailable), "a saved spend was denied");
    assert_eq!(read(&mut stage, &spend), Ok(Reading::Undecided(spend.compact())));
}

#[test]
fn five_denials_do_and_silence_is_no_denial() {
    let (mut stage, spend, _) = warm();
    each(&mut stage, 0..2, |member| member.hold(&spend, true));
    assert_eq!(standing(&mut stage, &spend), Ok(Standing::Unsaved));
    assert_eq!(read(&mut stage, &spend), Ok(Reading::Unsaved(spend.compact())));
    each(&mut stage, 6..7, |member| member.is_down = true);
    assert_eq!(standing(&mut stage, &spend), Err(Error::Unavailable));
    assert_eq!(read(&mut stage, &spend), Ok(Reading::Undecided(spend.compact())));
}

#[test]
fn nor_is_a_doubt() {
    let (mut stage, spend, _) = warm();
    each(&mut stage, 0..2, |member| member.hold(&spend, true));
    let doubted = Reply::Doubted(Box::new(crate::member::record(&spend, false)));
    each(&mut stage, 6..7, |member| {
        let doubted = doubted.clone();
        member.lie(move |_, _| vec![doubted.clone()])
    });
    assert_eq!(read(&mut stage, &spend), Ok(Reading::Undecided(spend.compact())));
}

#[test]
fn a_saved_spend_whose_key_has_burnt_is_not_called_unsaved() {
    let (mut stage, spend, rival) = warm();
    write(&mut stage, &spend).0.unwrap();
    assert_eq!(standing(&mut stage, &spend), Ok(Standing::Saved(spend.signed().unwrap().tx)));
    write(&mut stage, &rival).0.unwrap_err();
    assert_eq!(standing(&mut stage, &spend), Ok(Standing::Burnt));
}

#[test]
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
