//! A treasurer's slips, and the way out of each. Every story ends by counting what the payees have.

use serde_json::{Value, json};
use thistle_embed::{Error, Handle, Objection, Payout, Sheet};

use crate::holder::Scene;
use crate::interrupted_payouts::{leave_waiting, pay_untold};
use crate::support::{Folder, TOKEN};

const STAFF: [&str; 4] = ["ada", "ben", "cy", "dan"];
const SECOND_TIME: &str = "would be paid a second time";
const DIFFERS: &str = "the file differs";

/// Alice, her copy `office`, and the wallets of the [`STAFF`].
struct Firm {
    scene: Scene,
    staff: [String; 4],
}

impl Firm {
    fn new() -> Firm {
        let scene = Scene::new();
        scene.rebuild("restore", "office", "wallet --dir alice seed-words");
        let staff = STAFF.map(|name| {
            let create = format!("wallet --dir {name} create --network net/network.toml");
            let created = scene.folder.command(&create).env("THISTLE_PASSPHRASE", "").output();
            assert!(created.unwrap().status.success());
            scene.folder.run(&format!("wallet --dir {name} address")).trim().to_owned()
        });
        let firm = Firm { scene, staff };
        firm.save("march.csv", [1; 4]);
        firm.save("raised.csv", [2; 4]);
        firm
    }

    fn folder(&self) -> &Folder {
        &self.scene.folder
    }

    /// Whoever gets 0 has no row.
    fn save(&self, file: &str, wages: [u64; 4]) {
        let rows = self.staff.iter().zip(wages).filter(|(_, wage)| *wage > 0);
        let rows = String::from_iter(rows.map(|(address, wage)| format!("{address},{wage}\n")));
        self.folder().write(file, &format!("address,amount\n{rows}"));
    }

    fn run(&self, line: &str) -> Value {
        self.folder().json(&format!("wallet --dir alice {line}"))
    }

    #[track_caller]
    fn refuses(&self, line: &str, cause: &str) {
        for copy in ["office", "alice"] {
            self.folder().run(&format!("wallet --dir {copy} sync"));
            self.folder().refuses(&format!("wallet --dir {copy} {line}"), cause);
        }
    }

    /// Leaves `march.csv` as the payout `2027-03`, cancelled with its first two rows paid.
    fn pay_half(&self) {
        self.save("half.csv", [1, 1, 0, 0]);
        pay_untold(self.folder(), "half.csv --id 2027-03");
        self.run("payout march.csv --id 2027-03 --amend");
        self.folder().refuses("wallet --dir alice cancel 2027-03", "too late");
    }

    #[track_caller]
    fn assert_paid(&self, tokens: [u64; 4]) {
        self.run("sync");
        assert_eq!(STAFF.map(|it| self.folder().synced_balance(it)), tokens.map(|it| it * TOKEN));
    }
}

#[test]
fn corrected_amounts_under_a_new_id_do_not_follow_a_run_that_ended_unseen() {
    let firm = Firm::new();
    pay_untold(firm.folder(), "march.csv --id 2027-03");
    firm.refuses("payout raised.csv --id 2027-03-v2", "which no run has shown to be finished");
    firm.refuses("payout raised.csv", SECOND_TIME);
    firm.refuses("payout raised.csv --id 2027-03 --amend", "What is paid cannot be changed");
    firm.assert_paid([1; 4]);
}

#[test]
fn the_whole_sheet_at_a_new_rate_does_not_follow_a_payout_that_was_ended_half_paid() {
    let firm = Firm::new();
    firm.pay_half();
    let ended = firm.run("cancel 2027-03 --for-good");
    assert_eq!(ended, json!({ "id": "2027-03", "dropped": 2, "paid": 2 }));
    firm.refuses("payout raised.csv --id 2027-03-fix", "which was cancelled or corrected");
    firm.refuses("payout march.csv --id 2027-03", "row 4: it was dropped");
    assert_eq!(firm.run("payout --id 2027-03")["paid"], 0);
    firm.assert_paid([1, 1, 0, 0]);
    firm.run("payout march.csv --id 2027-04");
    firm.refuses("payout raised.csv --id 2027-03-fix", SECOND_TIME);
    firm.assert_paid([2, 2, 1, 1]);
}

#[test]
fn the_old_job_of_a_cancelled_id_pays_nothing_once_another_id_has_corrected_it() {
    let firm = Firm::new();
    firm.run("cancel 2027-03");
    firm.run("payout raised.csv --id 2027-03-fix");
    firm.refuses("payout march.csv --id 2027-03", "since this payout was cancelled or held");
    firm.assert_paid([2; 4]);
}

#[test]
fn paid_people_who_are_pasted_over_the_unpaid_rows_are_not_paid_again() {
    let firm = Firm::new();
    firm.pay_half();
    let [ada, ben, ..] = &firm.staff;
    firm.folder()
        .write("pasted.csv", &format!("address,amount\n{ada},1\n{ben},1\n{ada},2\n{ben},2\n"));
    firm.refuses("payout pasted.csv --id 2027-03 --amend", "its address would gain a row");
    firm.save("rest.csv", [2, 2, 0, 0]);
    for file in ["rest.csv", "raised.csv"] {
        firm.refuses(&format!("payout {file} --id 2027-03 --amend --again"), "lacks or changes 2");
    }
    firm.run("payout --id 2027-03");
    firm.assert_paid([1; 4]);
}

#[test]
fn a_script_that_always_passes_again_does_not_pay_beside_an_unfinished_payout() {
    let firm = Firm::new();
    firm.pay_half();
    firm.refuses("payout march.csv --id retry --again", "an unfinished payout has yet to pay");
    firm.run("payout march.csv --id 2027-03 --again");
    firm.assert_paid([1; 4]);
}

#[test]
fn a_request_that_is_made_again_as_a_reminder_is_paid_once() {
    let firm = Firm::new();
    let ask = || firm.folder().run("wallet --dir ada address --amount 9 --memo rent");
    let save = || firm.folder().write("bill.csv", &format!("address,amount\n{},9\n", ask().trim()));
    save();
    firm.run("payout bill.csv --id bills");
    save();
    firm.refuses(&format!("send {}", ask().trim()), "paid");
    firm.refuses("payout bill.csv --id more-bills", SECOND_TIME);
    firm.assert_paid([9, 0, 0, 0]);
}

#[test]
fn each_month_and_a_bonus_are_paid_and_no_misnamed_repeat() {
    let firm = Firm::new();
    firm.save("bonus.csv", [3, 0, 0, 0]);
    for arguments in ["march.csv --id 2027-02", "march.csv --id 2027-03", "bonus.csv --id bonus"] {
        assert_eq!(firm.run(&format!("payout {arguments}"))["unpaid"], 0);
    }
    for id in ["2027-3", "2027-05", "2027-03-v2"] {
        firm.refuses(&format!("payout march.csv --id {id}"), SECOND_TIME);
    }
    firm.refuses("payout raised.csv", SECOND_TIME);
    firm.assert_paid([5, 2, 2, 2]);
}

#[test]
fn a_month_that_was_ended_by_mistake_excuses_nothing_and_is_paid_by_an_amendment() {
    let firm = Firm::new();
    firm.run("payout march.csv --id 2027-03");
    firm.run("cancel 2027-04 --for-good");
    firm.refuses("payout march.csv --id 2027-05", SECOND_TIME);
    firm.refuses("payout march.csv --id 2027-04", DIFFERS);
    firm.run("payout march.csv --id 2027-04 --amend");
    firm.assert_paid([1; 4]);
    firm.run("payout --id 2027-04");
    firm.run("payout march.csv --id 2027-05");
    firm.assert_paid([3; 4]);
}

#[test]
fn every_cell_of_an_unpaid_row_is_corrected_in_a_listing_at_another_copy() {
    let firm = Firm::new();
    let (folder, [.., cy, dan]) = (firm.folder(), &firm.staff);
    firm.run("payout march.csv --id 2027-02");
    firm.pay_half();
    let payout = "wallet --dir office payout --id 2027-03";
    folder.refuses(&format!("{payout} --status --results list.csv"), "has not paid 2 rows");
    let fresh = folder.run("wallet --dir cy address --fresh");
    let listing =
        folder.read("list.csv").replace(&format!("{cy},1,"), &format!("{},5,fixed", fresh.trim()));
    folder.write("list.csv", &listing.replace(&format!("{dan},1,"), &format!("{dan},6,")));
    for changed in [2, 0] {
        let report = folder.json(&format!("{payout} list.csv --amend"));
        assert_eq!(
            ["dropped", "added"].map(|it| report[it].as_array().unwrap().len()),
            [changed; 2]
        );
    }
    firm.assert_paid([2, 2, 1, 1]);
    firm.refuses("payout march.csv --id 2027-03", DIFFERS);
    assert_eq!(firm.run("payout --id 2027-03")["paid"], 2);
    firm.run("payout march.csv --id 2027-04");
    firm.assert_paid([3, 3, 7, 8]);
}

#[test]
fn a_row_that_was_paid_by_hand_after_a_cancel_is_dropped_and_does_not_return() {
    let firm = Firm::new();
    firm.pay_half();
    firm.run(&format!("send {} 2", firm.staff[3]));
    for line in ["payout march.csv --id 2027-03", "payout --id 2027-03"] {
        firm.refuses(line, "was paid by a single payment since");
    }
    firm.save("rest.csv", [1, 1, 1, 0]);
    firm.run("payout rest.csv --id 2027-03 --amend");
    firm.run("payout --id 2027-03");
    firm.refuses("payout march.csv --id 2027-03 --amend", SECOND_TIME);
    firm.assert_paid([1, 1, 1, 2]);
}

#[test]
fn an_advance_from_before_a_cancel_does_not_stop_the_month() {
    let firm = Firm::new();
    firm.run("payout raised.csv --id 2027-03-advance");
    firm.run("cancel 2027-03");
    firm.run("payout march.csv --id 2027-03");
    firm.assert_paid([3; 4]);
}

#[test]
fn a_held_payout_is_listed_by_every_copy_and_paid_by_one_that_has_no_file() {
    let firm = Firm::new();
    let folder = firm.folder();
    for _ in 0..2 {
        assert_eq!(firm.run("payout march.csv --id 2027-03 --hold")["unpaid"], 4);
    }
    firm.assert_paid([0; 4]);
    // The office had not heard of the hold as this began.
    folder.refuses("wallet --dir office payout --id 2027-03", "run the same command again");
    firm.scene.rebuild("watch", "watcher", "wallet --dir alice view-key");
    let list = |copy: &str, fields: [&str; 3]| {
        let all = folder.json(&format!("wallet --dir {copy} payouts"));
        assert_eq!((&all["complete"], all["payouts"].as_array().unwrap().len()), (&json!(true), 1));
        Value::from_iter(fields.map(|it| all["payouts"][0][it].clone()))
    };
    assert_eq!(
        list("watcher", ["id", "held", "unpaid_total"]),
        json!(["2027-03", true, 4 * TOKEN])
    );
    assert_eq!(folder.json("wallet --dir office payout --id 2027-03")["paid"], 4);
    assert_eq!(list("alice", ["held", "paid", "unpaid"]), json!([false, 4, 0]));
    assert!(folder.run("wallet --dir watcher payouts").starts_with("finished   \"2027-03\""));
    firm.refuses("payout --id 2027-3", "does not exist");
    firm.assert_paid([1; 4]);
}

#[test]
fn a_payout_with_no_id_is_finished_by_the_one_that_the_list_gives_it() {
    let firm = Firm::new();
    firm.run("payout march.csv --hold");
    let id = firm.run("payouts")["payouts"][0]["id"].as_str().unwrap().to_owned();
    firm.run(&format!("payout raised.csv --id {id} --amend"));
    firm.refuses("payout march.csv", DIFFERS);
    firm.run(&format!("payout --id {id}"));
    firm.assert_paid([2; 4]);
}

#[test]
fn the_history_lists_a_payout_that_was_given_no_id_under_the_one_it_got() {
    let firm = Firm::new();
    firm.run("payout march.csv");
    let listed = firm.run("payouts");
    let rows =
        firm.run(&format!("history --payout {}", listed["payouts"][0]["id"].as_str().unwrap()));
    assert_eq!(rows.as_array().unwrap().len(), 4);
}

#[test]
fn a_listing_is_the_payouts_file_whatever_its_memos() {
    let firm = Firm::new();
    let rows = firm.staff.iter().zip(["-5", "=x", "'+1", "plain"]);
    let rows = String::from_iter(rows.map(|(address, memo)| format!("{address},1,{memo}\n")));
    firm.folder().write("odd.csv", &format!("address,amount,memo\n{rows}"));
    firm.run("payout odd.csv --id odd --hold");
    firm.folder().refuses("wallet --dir alice payout --id odd --status --results list.csv", "");
    firm.run("payout list.csv --id odd");
    firm.assert_paid([1; 4]);
}

#[test]
fn a_single_payment_that_has_paid_is_not_called_ended() {
    let firm = Firm::new();
    firm.run(&format!("send {} 2 --id rent", firm.staff[0]));
    firm.refuses("cancel rent --for-good", "which has paid");
    assert_eq!(firm.run("payouts")["payouts"], json!([]));
}

#[test]
fn a_program_amends_pays_holds_and_ends_what_a_command_has_begun() {
    let firm = Firm::new();
    leave_waiting(firm.folder(), "march.csv --id 2027-03");
    let wallet = Handle::open(firm.folder().path("office"), "").wait().unwrap();
    let payout = |id, file| {
        let sheet = Sheet::read(firm.folder().read(file).as_bytes(), wallet.network(), None);
        Payout::new(id, sheet.unwrap())
    };
    let listed = wallet.payouts().wait().unwrap().payouts;
    assert_eq!((&listed[0].id[..], listed[0].held, listed[0].unpaid), ("2027-03", false, 4));
    let raised = payout("2027-03", "raised.csv");
    let rehearsed = wallet.rehearse_amendment(raised.clone()).wait().unwrap();
    let amended = wallet.amend_payout(raised).wait().unwrap();
    assert_eq!(amended.changes, rehearsed.changes);
    assert_eq!(amended.changes.unwrap().added, [2, 3, 4, 5]);

    let march = Payout::existing("2027-03");
    let Err(Error::PayoutRefused { objection, refusal }) = wallet.payout(march.clone()).wait()
    else {
        panic!("a mere repeat has paid a held payout");
    };
    assert!(matches!(*objection, Objection::Cancelled(_)) && refusal == amended.refusal);
    assert_eq!(wallet.payout(march.clone().after_refusal(refusal)).wait().unwrap().paid, 4);
    assert_eq!(wallet.payout_status(march).wait().unwrap().collected, 4);

    let april = payout("2027-04", "raised.csv");
    let held = wallet.hold_payout(april.clone()).wait().unwrap();
    assert_eq!(wallet.end_payout("2027-04").wait().unwrap().dropped, 4);
    assert!(wallet.payout(april.after_refusal(held.refusal)).wait().is_err());
    wallet.close().wait().unwrap();
    firm.assert_paid([2; 4]);
}
