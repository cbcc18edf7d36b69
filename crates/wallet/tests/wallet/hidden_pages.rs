//! Which line of the chronicle completes an invoice, at a copy from which a hole hides a page.

use std::ops::Range;
use std::time::Duration;

use thistle_money::Amount;
use thistle_wallet::{Fact, Payment, Terms, Wallet, WalletError};
use thistle_world::{Id, Verdict};

use crate::completeness::are_apart;
use crate::holes::lasting;
use crate::missed_pages::flags;
use crate::town::{Holder, Town, named};
use crate::unread_pages::{page, silence};

const MEMO: &str = "invoice:a";
const DUE: Step = Step::Bill(Some(10));

/// Each makes one page, and one line of the chronicle.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Bill(Option<u64>),
    Pay(u64),
    /// A page that has nothing to do with the invoice.
    Other,
}

struct Scene {
    town: Town,
    payer: Holder,
    first: Holder,
    lost: Vec<Id>,
}

impl Scene {
    /// The first copy takes the steps, and then the cell of `place` alone stalls.
    fn new(steps: &[Step], place: u64) -> Self {
        let mut scene = Self::before_a_stall_of(place..place + 1);
        scene.take(steps);
        scene.stall(place);
        scene
    }

    /// These places share a cell, which has no other early place and no flag.
    fn before_a_stall_of(places: Range<u64>) -> Self {
        Self::with_wallet(places, |_, _| true)
    }

    fn with_wallet(places: Range<u64>, suits: impl Fn(&Town, u32) -> bool) -> Self {
        let mut town = Town::new(1, 100, &[(2, 1000); 4]);
        let is_apart = |name: &u32| {
            let (page, hole) = (|it| page(&town, *name, it), page(&town, *name, places.start));
            let others = (0..6).filter(|it| !places.contains(it)).map(page);
            let flags = (0..3u32).map(|it| lasting(&town, *name, (2u8, it)));
            places.clone().all(|it| town.world.group(page(it)) == town.world.group(hole))
                && are_apart(&town, &[hole], &Vec::from_iter(flags.chain(others)))
        };
        let name = (3..).filter(is_apart).find(|name| suits(&town, *name)).unwrap();
        let (payer, first) = (town.create(2), town.restore(name));
        Self { town, payer, first, lost: Vec::new() }
    }

    fn take(&mut self, steps: &[Step]) {
        steps.iter().for_each(|step| take(&mut self.town, &self.payer, &self.first, *step));
    }

    fn stall(&mut self, place: u64) {
        (self.lost, _) = self.town.make_hole(page(&self.town, self.first.name, place));
        self.town.go_online(&self.payer);
        self.town.world.run_for(Duration::from_secs(60));
    }

    fn serve(&mut self) {
        self.town.go_online(&self.first);
        self.town.world.run_for(Duration::from_secs(5));
    }

    /// As `serve` starts.
    fn open_shop(&mut self) {
        self.first.wallet.go_online();
        self.first.wallet.lease_next_place();
        self.serve();
    }

    fn kill(&mut self) {
        self.first = self.town.run_again(&self.first);
    }

    fn stop(&mut self) {
        self.first.wallet.give_up_lease().unwrap();
        self.kill();
    }

    /// The cell of `place` stalls, and the server is asked for the invoice before that is listed.
    fn bill_at_the_onset_of_a_stall(&mut self, place: u64) {
        let address = page(&self.town, self.first.name, place);
        self.lost = self.town.world.group(address)[..3].to_vec();
        self.lost.iter().for_each(|node| self.town.world.crash(*node));
        assert!(self.first.wallet.attach(MEMO.into(), terms(Some(10))).unwrap());
        self.town.world.run_for(Duration::from_secs(6));
        assert_eq!(lines(&self.first), []);
    }

    /// The server's page with this payment is decided, and the server is paused before it hears so.
    fn archive_unheard(&mut self, units: u64) {
        let payment = Payment { id: None, ..named(MEMO, &self.first, units) };
        self.town.send(&self.payer, payment).unwrap();
        self.town.world.run_for(Duration::from_secs(5));
        self.unheard(|wallet| wallet.hurry_archive().unwrap());
    }

    fn unheard(&mut self, write: impl FnOnce(&Wallet)) {
        let server = self.first.id;
        let is_deaf = move |to| if to == server { Verdict::Drop } else { Verdict::Pass };
        let deafness = self.town.world.filter(move |envelope| is_deaf(envelope.to));
        write(&self.first.wallet);
        self.town.world.run_for(Duration::from_secs(1));
        self.town.world.pause(server);
        self.town.world.run_for(Duration::from_secs(1));
        self.town.world.lift(deafness);
    }

    /// The first copy makes the invoice, which is paid in full.
    fn assert_sale_is_told(&mut self) {
        let sale = [DUE, Step::Pay(10)];
        self.take(&sale);
        assert_eq!(lines(&self.first), sale, "a paid invoice has no event");
    }

    fn restore(&mut self, steps: &[Step]) -> Holder {
        let copy = self.town.restore(self.first.name);
        assert!(copy.wallet.balance().has_stalled_records);
        steps.iter().for_each(|step| take(&mut self.town, &self.payer, &copy, *step));
        copy
    }

    /// Gives the invoice's lines at the first copy, and at this one.
    fn reopen(&mut self, copy: &Holder) -> [Vec<Step>; 2] {
        self.town.reopen(&self.lost);
        [&self.first, copy].map(|copy| {
            self.town.sync(copy);
            lines(copy)
        })
    }
}

fn take(town: &mut Town, payer: &Holder, copy: &Holder, step: Step) {
    match step {
        Step::Bill(amount) => bill(town, copy, amount),
        Step::Pay(units) => {
            town.send(payer, Payment { id: None, ..named(MEMO, copy, units) }).unwrap();
            town.sync(copy);
        }
        Step::Other => {
            let name = format!("invoice:{:?}", town.world.now());
            town.attach(copy, &name, 1);
        }
    }
}

fn terms(amount: Option<u64>) -> Vec<u8> {
    Terms { amount: amount.map(Amount), lifetime_s: None, created_unix_ms: 1 }.to_bytes()
}

fn bill(town: &mut Town, copy: &Holder, amount: Option<u64>) {
    let wallet = copy.wallet.clone();
    town.world.block_on(copy.id, async move {
        assert!(wallet.attach(MEMO.into(), terms(amount)).unwrap());
        wallet.await_archived(MEMO).await.unwrap();
    });
}

/// The lines that can make an event. Terms that come a second time make none.
fn lines(copy: &Holder) -> Vec<Step> {
    let mut lines = Vec::new();
    for fact in copy.wallet.chronicle(0, usize::MAX).unwrap() {
        match fact {
            Fact::Received(entry) => lines.push(Step::Pay(entry.amount.0)),
            Fact::Attached(it) if it.name == MEMO => {
                let bill = Step::Bill(Terms::of(&it).unwrap().amount.map(|amount| amount.0));
                lines.extend((!lines.contains(&bill)).then_some(bill));
            }
            Fact::Attached(_) | Fact::Held(..) => {}
        }
    }
    lines
}

fn held_total(copy: &Holder) -> Option<u64> {
    let total = |fact| match fact {
        Fact::Held(terms, total) if terms.name == MEMO => Some(total.0),
        _ => None,
    };
    copy.wallet.chronicle(0, usize::MAX).unwrap().into_iter().filter_map(total).next_back()
}

#[test]
fn copies_agree_on_an_invoice_that_is_paid_in_parts_whichever_page_a_hole_hid() {
    let [one, two] = [4, 6].map(Step::Pay);
    for steps in [[DUE, one, two], [one, DUE, two], [one, two, DUE]] {
        for place in 0..2 {
            let mut scene = Scene::new(&steps, place);
            let restored = scene.restore(&[]);
            let restored = scene.town.run_again(&restored);
            assert_eq!(scene.reopen(&restored), [steps; 2], "the orders differ, hiding {place}");
        }
    }
}

#[test]
fn a_copy_that_lacks_a_page_of_other_invoices_holds_back_no_line_even_after_a_restart() {
    let mut scene = Scene::new(&[Step::Other, Step::Other], 0);
    let restored = scene.restore(&[DUE, Step::Pay(4)]);
    assert_eq!(lines(&restored), [DUE, Step::Pay(4)]);
    let restored = scene.town.run_again(&restored);
    take(&mut scene.town, &scene.payer, &restored, Step::Pay(6));
    let all = [DUE, Step::Pay(4), Step::Pay(6)];
    assert_eq!(lines(&restored), all);
    assert_eq!(scene.reopen(&restored), [all; 2]);
}

#[test]
fn a_part_that_came_before_the_hidden_page_counts_and_a_late_summary_releases_the_rest() {
    let mut scene = Scene::new(&[DUE, Step::Pay(4), Step::Other], 2);
    let restored = scene.restore(&[Step::Pay(6)]);
    assert_eq!((lines(&restored), held_total(&restored)), (vec![DUE, Step::Pay(4)], Some(10)));
    take(&mut scene.town, &scene.payer, &scene.first, Step::Other);
    scene.town.sync(&restored);
    assert!(restored.wallet.balance().has_stalled_records);
    assert_eq!(lines(&restored), [DUE, Step::Pay(4), Step::Pay(6)]);
}

#[test]
fn a_payment_in_full_before_terms_waits_only_if_the_hidden_page_has_others() {
    let (paid, cheaper) = (Step::Pay(10), Step::Bill(Some(9)));
    for (hidden, all, shown, held) in [
        (cheaper, [cheaper, paid], 0, Some(10)),
        (DUE, [DUE, paid], 2, None),
        (Step::Other, [paid, DUE], 2, None),
    ] {
        let mut scene = Scene::new(&[hidden, paid], 0);
        let restored = scene.restore(&[DUE]);
        assert_eq!((&lines(&restored)[..], held_total(&restored)), (&all[..shown], held));
        assert_eq!(scene.reopen(&restored), [all; 2]);
    }
}

#[test]
fn terms_that_a_rebuilt_store_offers_again_put_no_payment_before_them_at_other_copies() {
    let all = [DUE, Step::Pay(10)];
    let mut scene = Scene::new(&all, 0);
    scene.restore(&[DUE]);
    let other = scene.restore(&[]);
    assert_eq!(lines(&other), all, "a `matched` event completes it again");
    assert_eq!(scene.reopen(&other), [all; 2]);
}

#[test]
fn a_deposit_follows_its_terms_although_they_are_hidden_and_made_again() {
    let account = Step::Bill(None);
    let mut scene = Scene::new(&[account, Step::Pay(100)], 0);
    let restored = scene.restore(&[Step::Pay(7), account]);
    let all = [account, Step::Pay(100), Step::Pay(7)];
    assert_eq!(lines(&restored), all, "its deposits name no invoice");
    assert_eq!(scene.reopen(&restored), [all; 2]);
}

#[test]
fn a_late_summary_puts_terms_that_were_made_again_between_the_same_payments() {
    let all = [Step::Pay(4), DUE, Step::Pay(6)];
    let mut scene = Scene::new(&all[..2], 1);
    let restored = scene.restore(&[all[2], DUE]);
    assert_eq!((lines(&restored), held_total(&restored)), (vec![all[0]], Some(10)));
    scene.take(&[Step::Other]);
    scene.town.sync(&restored);
    assert_eq!(lines(&restored), all);
    assert_eq!(scene.reopen(&restored), [all; 2]);
}

#[test]
fn terms_that_are_made_again_wait_for_a_payment_on_their_hidden_page() {
    let all = [Step::Pay(10), DUE];
    let mut scene = Scene::before_a_stall_of(0..1);
    let payment = Payment { id: None, ..named(MEMO, &scene.first, 10) };
    scene.town.send(&scene.payer, payment).unwrap();
    // An online copy archives in batches, so the payment shares a page with the terms.
    scene.serve();
    assert_eq!(scene.first.wallet.balance().spendable, Amount(10));
    assert_eq!(lines(&scene.first), []);
    scene.take(&[DUE, Step::Other]);
    scene.stall(0);
    let restored = scene.restore(&[DUE]);
    let shown = (lines(&restored), held_total(&restored));
    assert_eq!(scene.reopen(&restored), [all; 2], "the orders differ");
    assert_eq!(shown, (vec![], Some(0)));
}

#[test]
fn a_deposit_stays_before_its_account_although_a_hole_hid_an_earlier_page() {
    let all = [Step::Pay(7), Step::Bill(None)];
    let mut scene = Scene::new(&[Step::Other, all[0], all[1]], 0);
    let restored = scene.restore(&[]);
    assert_eq!(lines(&restored), all);
    assert_eq!(scene.reopen(&restored), [all; 2]);
}

#[test]
fn copies_agree_on_an_invoice_that_is_paid_again_in_full_beside_a_hole() {
    // The second has a summary of the hidden page.
    for steps in [&[DUE, Step::Pay(10)][..], &[DUE, Step::Pay(10), Step::Other]] {
        let mut scene = Scene::new(steps, 1);
        let restored = scene.restore(&[Step::Pay(11)]);
        let [first, restored] = scene.reopen(&restored);
        assert_eq!((first.len(), restored.len()), (3, 3));
        assert_eq!(first, restored, "the orders differ");
    }
}

#[test]
fn a_deposit_has_one_running_total_although_a_hole_hid_an_earlier_one() {
    let mut scene = Scene::new(&[Step::Bill(None), Step::Pay(100)], 1);
    let restored = scene.restore(&[Step::Pay(7)]);
    let [first, restored] = scene.reopen(&restored);
    assert_eq!((first.len(), restored.len()), (3, 3));
    assert_eq!(first, restored, "the running totals differ");
}

#[test]
fn a_server_that_was_killed_before_a_stall_tells_of_a_new_sale() {
    // Which of them is the first empty one depends on what the new run writes.
    for place in 1..6 {
        let mut scene = Scene::before_a_stall_of(place..place + 1);
        scene.serve();
        scene.take(&[Step::Other]);
        scene.kill();
        scene.serve();
        scene.stall(place);
        scene.assert_sale_is_told();
    }
}

#[test]
fn a_server_tells_of_a_new_sale_although_one_cell_has_its_next_two_places() {
    let mut scene = Scene::before_a_stall_of(1..3);
    scene.serve();
    scene.take(&[Step::Other]);
    scene.stall(1);
    scene.assert_sale_is_told();
}

#[test]
fn a_server_that_was_stopped_when_a_stall_began_tells_of_a_new_sale() {
    let mut scene = Scene::before_a_stall_of(1..2);
    scene.serve();
    scene.take(&[Step::Other]);
    scene.stop();
    scene.stall(1);
    scene.serve();
    scene.assert_sale_is_told();
    assert!(!scene.first.wallet.balance().has_stalled_records);
}

#[test]
fn a_server_that_is_stopped_while_its_page_hangs_in_a_stall_tells_of_that_sale() {
    for (places, restarts) in [(1..2, 1), (1..2, 2), (1..3, 1)] {
        let mut scene = Scene::before_a_stall_of(places);
        scene.serve();
        scene.take(&[Step::Other]);
        scene.bill_at_the_onset_of_a_stall(1);
        for _ in 0..restarts {
            scene.stop();
            scene.first.wallet.go_online();
            scene.town.world.run_for(Duration::from_secs(5));
        }
        scene.town.go_online(&scene.payer);
        scene.town.world.run_for(Duration::from_secs(90));
        scene.take(&[Step::Pay(10)]);
        let all = [DUE, Step::Pay(10)];
        assert_eq!(lines(&scene.first), all, "a paid invoice has no event");
        let restored = scene.town.restore(scene.first.name);
        assert_eq!(lines(&restored), all);
        assert_eq!(scene.reopen(&restored), [all; 2]);
    }
}

#[test]
fn a_server_closes_the_place_of_its_hanging_page_although_one_far_ahead_is_unread() {
    // Beside a stalled flag, a reading takes each stalled place up to 8 ahead as unread.
    let holes = |town: &Town, name| [flags(town, name)[0], page(town, name, 8)];
    let mut scene = Scene::with_wallet(1..2, |town, name| {
        let others = (0..8).map(|it| page(town, name, it)).chain([flags(town, name)[1]]);
        are_apart(town, &holes(town, name), &Vec::from_iter(others))
    });
    scene.serve();
    scene.take(&[Step::Other]);
    for hole in holes(&scene.town, scene.first.name) {
        scene.town.make_hole(hole);
    }
    scene.town.world.run_for(Duration::from_secs(60));
    assert_eq!(scene.town.read_archive(&scene.first), Err(WalletError::UnreadPages));
    scene.bill_at_the_onset_of_a_stall(1);
    scene.town.world.run_for(Duration::from_secs(90));
    assert_eq!(lines(&scene.first), [DUE], "its lines are held");
}

#[test]
fn a_server_closes_no_place_whose_page_another_copy_has_followed() {
    for is_stopped in [true, false] {
        let mut scene = Scene::before_a_stall_of(1..2);
        scene.serve();
        scene.take(&[DUE]);
        scene.archive_unheard(10);
        if is_stopped {
            scene.stop();
            scene.town.world.pause(scene.first.id);
        }
        let other = scene.town.restore(scene.first.name);
        take(&mut scene.town, &scene.payer, &other, Step::Pay(11));
        let all = [DUE, Step::Pay(10), Step::Pay(11)];
        assert_eq!(lines(&other), all);
        scene.stall(1);
        scene.town.world.resume(scene.first.id);
        scene.serve();
        scene.town.world.run_for(Duration::from_secs(60));
        let restored = scene.town.restore(scene.first.name);
        assert_eq!(scene.reopen(&restored), [all; 2], "the orders differ, stopped: {is_stopped}");
    }
}

#[test]
fn a_server_closes_its_place_although_another_copy_has_archived_the_same_payment_first() {
    let mut scene = Scene::before_a_stall_of(1..2);
    scene.serve();
    scene.take(&[DUE]);
    scene.archive_unheard(10);
    scene.stall(1);
    let other = scene.restore(&[Step::Pay(11)]);
    assert_eq!((lines(&other), held_total(&other)), (vec![DUE], Some(21)));
    scene.town.world.resume(scene.first.id);
    scene.town.world.run_for(Duration::from_secs(60));
    scene.town.sync(&other);
    let all = [DUE, Step::Pay(10), Step::Pay(11)];
    assert_eq!([&scene.first, &other].map(lines), [all; 2]);
}

#[test]
fn terms_that_lost_to_an_unanswered_page_count_at_no_copy() {
    let mut scene = Scene::before_a_stall_of(1..2);
    scene.serve();
    scene.take(&[Step::Other]);
    let other = scene.town.restore(scene.first.name);
    scene.unheard(|wallet| assert!(wallet.attach(MEMO.into(), terms(Some(10))).unwrap()));
    bill(&mut scene.town, &other, Some(1));
    take(&mut scene.town, &scene.payer, &other, Step::Pay(1));
    scene.stall(1);
    scene.town.world.resume(scene.first.id);
    scene.town.world.run_for(Duration::from_secs(60));
    let shown = scene.first.wallet.attachment(MEMO).unwrap().map(|it| it.value);
    assert_eq!(shown, Some(terms(Some(10))), "other terms count");
    assert_eq!(scene.reopen(&other), [[DUE, Step::Pay(1)]; 2]);
}

/// A server passes over place 1, and bills in place 2. Then the first reopens, and the second stalls, with
/// the one flag that the server could raise or without. Gives a copy that has just synced.
fn copy_before_a_hidden_page(is_flag_hidden: bool, is_restored: bool) -> (Town, Holder) {
    let places = |town: &Town, name| [1, 2].map(|it| page(town, name, it));
    let mut scene = Scene::with_wallet(2..3, |town, name| {
        let others = Vec::from_iter(
            (0..12).filter(|it| ![1, 2].contains(it)).map(|it| page(town, name, it)),
        );
        // So the lease ends with the first.
        let [one, two] = places(town, name).map(|it| it.0.0[0] >> 7);
        one != two && are_apart(town, &[places(town, name), flags(town, name)].concat(), &others)
    });
    let name = scene.first.name;
    let ([passed, hidden], flags) = (places(&scene.town, name), flags(&scene.town, name));
    scene.serve();
    scene.take(&[Step::Other]);
    scene.stop();
    let standby = scene.town.restore(name);
    let (lost, _) = scene.town.make_hole(passed);
    let next = page(&scene.town, name, 3);
    silence(&mut scene.town, &scene.first, vec![next, flags[0]]);
    scene.take(&[DUE]);
    scene.town.crash(&scene.first);
    scene.town.reopen(&lost);
    scene.town.make_hole(hidden);
    if is_flag_hidden {
        scene.town.make_hole(flags[1]);
    }
    let copy = if is_restored { scene.town.restore(name) } else { standby };
    scene.town.sync(&copy);
    assert_eq!(scene.town.read_archive(&copy), Err(WalletError::UnreadPages));
    (scene.town, copy)
}

fn write_before_a_hidden_page(is_flag_hidden: bool, is_restored: bool) {
    let (mut town, copy) = copy_before_a_hidden_page(is_flag_hidden, is_restored);
    assert_writing_closes_no_page(&mut town, &copy);
}

/// The copy goes on, and must not deny the invoice.
fn assert_writing_closes_no_page(town: &mut Town, copy: &Holder) {
    town.attach(copy, "invoice:next", 1);
    let read = town.read_archive(copy);
    assert_eq!(copy.wallet.attachment(MEMO), Ok(None), "the page is in sight");
    assert_eq!(read, Err(WalletError::UnreadPages), "a page is closed");
}

#[test]
fn a_writer_closes_no_stalled_place_that_a_flag_may_tell_of() {
    for (is_flag_hidden, is_restored) in [(false, false), (false, true), (true, true)] {
        write_before_a_hidden_page(is_flag_hidden, is_restored);
    }
}

#[test]
#[should_panic(expected = "a page is closed")] // Known bug: writer-closes-a-hidden-page
fn neither_does_one_that_was_away_while_that_flag_was_raised() {
    write_before_a_hidden_page(true, false);
}

#[test]
fn a_writer_closes_no_place_while_the_flags_are_silent() {
    let (mut town, copy) = copy_before_a_hidden_page(false, false);
    let flags = flags(&town, copy.name).to_vec();
    let cut = silence(&mut town, &copy, flags);
    copy.wallet.go_online();
    assert!(copy.wallet.attach("invoice:early".into(), vec![1]).unwrap());
    town.world.run_for(Duration::from_secs(120));
    town.world.lift(cut);
    assert_writing_closes_no_page(&mut town, &copy);
}

#[test]
fn a_writer_heeds_a_flag_that_has_stalled_since_its_store_read_it() {
    let (mut town, copy) = copy_before_a_hidden_page(false, false);
    town.make_hole(flags(&town, copy.name)[1]);
    let copy = town.run_again(&copy);
    town.sync(&copy);
    assert_writing_closes_no_page(&mut town, &copy);
}

/// The cell of the first place after the server's lease stalls, just before a sale.
fn sell_at_the_onset_of_a_stall_beyond_the_lease(is_restarted: bool) {
    let half = |town: &Town, name, place| page(town, name, place).0.0[0] >> 7;
    let mut scene =
        Scene::with_wallet(2..3, |town, name| half(town, name, 1) != half(town, name, 2));
    scene.serve();
    scene.take(&[Step::Other]);
    if is_restarted {
        scene.stop();
        scene.open_shop();
    }
    scene.lost = scene.town.world.group(page(&scene.town, scene.first.name, 2))[..3].to_vec();
    scene.lost.iter().for_each(|node| scene.town.world.crash(*node));
    assert!(scene.first.wallet.attach("invoice:early".into(), terms(Some(1))).unwrap());
    scene.town.go_online(&scene.payer);
    scene.town.world.run_for(Duration::from_secs(90));
    scene.assert_sale_is_told();
}

#[test]
fn a_server_tells_of_a_sale_that_follows_one_at_the_onset_of_a_stall() {
    sell_at_the_onset_of_a_stall_beyond_the_lease(false);
}

#[test]
#[should_panic(expected = "a paid invoice has no event")] // Known bug: clean-restart-then-early-sale
fn so_does_one_that_has_written_nothing_since_a_clean_restart() {
    sell_at_the_onset_of_a_stall_beyond_the_lease(true);
}

#[test]
fn a_new_shop_tells_of_its_first_sale() {
    for (has_command_written, is_killed) in [(false, false), (true, false), (false, true)] {
        for place in 0..4 {
            let mut scene = Scene::before_a_stall_of(place..place + 1);
            if has_command_written {
                scene.town.attach(&scene.first, "note", 1);
            }
            scene.open_shop();
            if is_killed {
                scene.kill();
                scene.open_shop();
            }
            scene.stall(place);
            scene.assert_sale_is_told();
        }
    }
}

#[test]
fn a_standby_that_starts_takes_no_lease_from_the_server() {
    let mut scene = Scene::before_a_stall_of(1..2);
    scene.open_shop();
    let standby = scene.town.restore(scene.first.name);
    let server = std::mem::replace(&mut scene.first, standby);
    scene.open_shop();
    scene.first = server;
    scene.stall(1);
    let restored = scene.restore(&[]);
    scene.assert_sale_is_told();
    scene.town.sync(&restored);
    assert!(!restored.wallet.balance().has_stalled_records, "the place is not closed");
}

#[test]
fn another_copy_leaves_every_place_empty_that_a_server_may_close() {
    let mut scene = Scene::before_a_stall_of(1..3);
    scene.serve();
    scene.take(&[Step::Other]);
    scene.first.wallet.give_up_lease().unwrap();
    let other = scene.town.restore(scene.first.name);
    scene.kill();
    bill(&mut scene.town, &other, Some(10));
    scene.stall(1);
    scene.take(&[Step::Pay(10)]);
    assert_eq!(lines(&scene.first), [DUE, Step::Pay(10)]);
}

#[test]
fn a_backup_of_a_running_server_closes_no_place_that_the_server_may_have_used() {
    let mut scene = Scene::before_a_stall_of(1..2);
    scene.serve();
    scene.take(&[DUE]);
    scene.first.wallet.flush().unwrap();
    let backup = scene.first.disk.snapshot();
    scene.take(&[Step::Pay(10)]);
    scene.stall(1);
    let backup = scene.town.open(scene.first.name, backup);
    scene.town.go_online(&backup);
    take(&mut scene.town, &scene.payer, &backup, Step::Pay(11));
    assert_eq!(lines(&backup), [DUE]);
    assert_eq!(scene.reopen(&backup), [[DUE, Step::Pay(10), Step::Pay(11)]; 2]);
}

#[test]
#[should_panic(expected = "a paid invoice has no event")] // Known bug: empty-place-stops-events
fn a_server_that_lay_dead_when_a_stall_began_tells_of_a_new_sale() {
    let mut scene = Scene::before_a_stall_of(1..2);
    scene.serve();
    scene.take(&[Step::Other]);
    scene.kill();
    scene.stall(1);
    scene.serve();
    scene.assert_sale_is_told();
}
