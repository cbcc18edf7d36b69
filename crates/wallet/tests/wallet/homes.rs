//! No one cell can stop a wallet. Two of its homes can, and then it says that it does not know.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use thistle_crypto::hash;
use thistle_money::{Address, Amount};
use thistle_protocol::Request;
use thistle_wallet::{Look, Payment, SendError, WalletError};
use thistle_world::{Filter, Verdict};

use crate::completeness::{inboxes, look};
use crate::freshness::shower;
use crate::orders::{SECOND, ask_and_give_up};
use crate::restoring::watch_only;
use crate::town::{Holder, Town, named, plain, request, seeds, settled, value};

const BANK: u32 = 1;
const UNITS: u64 = 8000;

/// A wallet whose log has pages, and where the first of them lies.
struct Scene {
    town: Town,
    bank: Holder,
    first: Holder,
    page: [Address; 3],
}

impl Scene {
    fn new(world_seed: u64, name: u32) -> Scene {
        let mut town = Town::new(world_seed, 60, &[(BANK, 100_000); 8]);
        let (bank, first) = (town.create(BANK), town.create(name));
        shower(&mut town, &bank, &first, 16, UNITS / 16);
        let slots = Rc::<RefCell<Vec<Address>>>::default();
        let (noted, homes) = (Rc::clone(&slots), town.homes(name));
        let watch = town.world.filter(move |it| {
            if let Some(accept @ Request::Accept { .. }) = request(it)
                && !homes.contains(&accept.address())
                && !noted.borrow().contains(&accept.address())
            {
                noted.borrow_mut().push(accept.address());
            }
            Verdict::Pass
        });
        bank.wallet.go_offline();
        town.sync(&bank);
        slots.take();
        town.sync(&first);
        town.world.lift(watch);
        let is_own = |it: &Address| !town.homes(BANK).contains(it);
        let page = Vec::from_iter(slots.take().into_iter().filter(is_own).take(3));
        Scene { page: page.try_into().expect("16 receipts fill a page"), town, bank, first }
    }

    fn cells(&self) -> Vec<Address> {
        self.town.homes(self.first.name).into_iter().chain(self.page).collect()
    }

    /// Whether the loss of that group's first three members spares the inboxes that the test uses, and the
    /// parent that all its coins share.
    fn is_spared_by(&self, cell: Address) -> bool {
        let lost = self.town.world.group(cell)[..3].to_vec();
        let is_hit = |it| lost.iter().all(|node| self.town.world.group(it).contains(node));
        let inboxes = (0..4).flat_map(|number| inboxes(&self.town, self.first.name, number));
        !inboxes.chain([self.first.wallet.payers().unwrap()[0].address()]).any(is_hit)
    }
}

/// The slots around `cell` answer no client, and no list says so. Spends and notes are spared, which
/// `soaking.rs` is about.
fn mute_slots(town: &mut Town, cell: Address) -> Filter {
    town.world.filter(move |it| match request(it) {
        Some(slot @ (Request::Peek(_) | Request::Prepare { .. } | Request::Accept { .. }))
            if slot.address().0.0[0] >> 4 == cell.0.0[0] >> 4 =>
        {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    })
}

/// A server, a command and a restore each do all that a wallet does.
fn do_everything(Scene { mut town, bank, first, .. }: Scene, case: &str) {
    let (name, mut given) = (first.name, BTreeSet::new());
    let command = town.open(name, first.disk.snapshot());
    town.go_online(&first);
    let copies = [first, command, town.restore(name)];
    for (number, copy) in (0..).zip(&copies) {
        let (start, id) = (town.world.now(), format!("order {number}"));
        assert!(!town.send(copy, named(&id, &bank, 10)).unwrap().repeated, "{case}");
        assert!(town.send(copy, named("order 0", &bank, 10)).unwrap().repeated, "{case}");
        let cancels = town.ask(copy, async move |it| {
            (it.cancel(id).await, it.cancel(format!("stopped {number}")).await)
        });
        assert_eq!(cancels, (Ok(true), Ok(false)), "{case}");
        let stopped = town.send(copy, named("stopped 0", &bank, 10));
        assert_eq!(stopped, Err(SendError::IdClosed), "{case}");
        town.attach(copy, &number.to_string(), number);
        let fresh = town.ask(copy, async |it| it.fresh_address().await).unwrap();
        assert!(given.insert(fresh), "{case}");
        town.send(&bank, Payment::to(fresh, Amount(100))).unwrap();
        town.sync(copy);
        let took = town.world.now() - start;
        assert!(took < 10 * SECOND, "{case}: copy {number} took {took:?}");
    }
    for copy in copies.into_iter().chain([town.restore(name), watch_only(&mut town, name)]) {
        town.sync(&copy);
        let balance = look(&mut town, &copy);
        assert!(balance.complete && !balance.has_stalled_records, "{case}: {balance:?}");
        assert_eq!(balance.spendable.0 + balance.frozen.0, UNITS + 3 * 90, "{case}");
        assert_eq!(["0", "1", "2"].map(|it| value(&copy, it)), [0, 1, 2].map(Some), "{case}");
    }
}

#[test]
fn every_copy_does_everything_whichever_cell_is_silent_and_unlisted() {
    for which in 0..6 {
        let mut scene = Scene::new(1, 2);
        let cell = scene.cells()[which];
        mute_slots(&mut scene.town, cell);
        do_everything(scene, &format!("cell {which}"));
    }
}

#[test]
fn and_whichever_is_stalled_for_good() {
    for which in 0..6 {
        let mut scenes = (2..).map(|name| Scene::new(1, name));
        let mut scene = scenes.find(|it| it.is_spared_by(it.cells()[which])).unwrap();
        let cell = scene.cells()[which];
        scene.town.make_stall(cell);
        // A payer that has not heard of the stall may aim a coin at it.
        scene.town.sync(&scene.bank);
        scene.town.sync(&scene.first);
        do_everything(scene, &format!("cell {which}"));
    }
}

#[test]
fn one_slot_of_a_page_restores_it_and_with_none_the_balance_is_unknown() {
    let Scene { mut town, first, page, .. } = Scene::new(1, 2);
    for silent in [2, 3] {
        let restored = town.seed_only(first.name);
        let filter = crate::town::silence(&mut town, &restored, page[..silent].to_vec());
        let synced = town.try_sync(&restored).map(drop);
        assert_eq!(synced, if silent == 2 { Ok(()) } else { Err(WalletError::Unavailable) });
        assert_eq!(look(&mut town, &restored).complete, silent == 2);
        town.world.lift(filter);
        town.sync(&restored);
        assert_eq!(restored.balance(), settled(UNITS));
    }
}

#[test]
fn with_two_homes_stalled_nothing_is_known_and_nothing_is_paid_twice() {
    for spared in 0..3 {
        let mut town = Town::new(1, 24, &[(2, UNITS / 4); 4]);
        let (bank, first) = (town.create(BANK), town.create(2));
        let backup = town.open(2, first.disk.snapshot());
        town.go_online(&first);
        town.send(&first, named("early", &bank, 10)).unwrap();
        let mut homes = town.homes(2).to_vec();
        homes.remove(spared);
        let lost = Vec::from_iter(homes.iter().flat_map(|it| town.world.group(*it)[..3].to_vec()));
        lost.iter().for_each(|node| town.world.crash(*node));

        let copies = [first, backup, town.seed_only(2)];
        for (number, copy) in copies.iter().enumerate() {
            for id in ["early", "late"].into_iter().skip(usize::from(number == 0)) {
                ask_and_give_up(&mut town, copy, named(id, &bank, 10));
            }
            assert!(!look(&mut town, copy).complete && town.try_sync(copy).is_err());
            let client = town.world.client(copy.id);
            let answers = town.ask(copy, async move |it| {
                let used = client
                    .timeout(12 * SECOND, it.look_at_id("other"))
                    .await
                    .map(|it| it.map(drop));
                let cancelled = client.timeout(12 * SECOND, it.cancel("other".into())).await;
                (used, cancelled, it.fresh_address().await, it.read_archive().await)
            });
            let unknown = WalletError::Unavailable;
            assert_eq!(answers, (None, None, Err(unknown.clone()), Err(unknown)));
        }

        town.reopen(&lost);
        for copy in &copies {
            town.sync(copy);
            assert_eq!(
                town.ask(copy, async |it| it.look_at_id("other").await).map(Look::is_closed),
                Ok(true)
            );
            assert_eq!(copy.balance(), settled(UNITS - 20));
        }
        town.sync(&bank);
        assert_eq!(bank.received().iter().filter(|memo| !memo.is_empty()).count(), 2);
    }
}

/// Three copies, one of them served, collect and give out addresses while stalls open and heal.
/// `STALL_SEEDS=0..500` searches further.
#[test]
fn whichever_home_a_stall_takes_no_copy_calls_a_short_balance_complete_or_repeats_an_address() {
    let mut certain = 0;
    for world_seed in seeds("STALL_SEEDS", 0..3) {
        let mut town = Town::new(world_seed, 40, &[(BANK, 1000); 8]);
        let payer = town.create(BANK);
        let mut copies = [(); 3].map(|()| town.restore(2));
        town.go_online(&copies[0]);
        let (mut paid, mut given, mut lost) = (0, BTreeSet::new(), Vec::new());
        for step in 0..24u32 {
            let [copy, deed, place, ..] = hash("step", &(world_seed, step)).0;
            if step % 6 == 0 && step > 0 {
                town.reopen(&std::mem::take(&mut lost));
            }
            if step == 6 || step == 12 {
                lost = town.make_stall(town.homes(2)[usize::from(place % 3)]).0;
            }
            let copy = usize::from(copy % 3);
            if copy > 0 {
                copies[copy] = town.run_again(&copies[copy]);
            }
            let (copy, case) = (&copies[copy], format!("seed {world_seed}, step {step}"));
            if deed % 2 == 0 {
                let fresh = town.ask(copy, async |it| it.fresh_address().await);
                assert!(given.insert(fresh.expect(&case)), "{case}");
            } else if town.send(&payer, plain(copy, 1)).is_ok() {
                paid += 1;
            }
            town.try_sync(copy).expect(&case);
            let balance = copy.balance();
            let shown = balance.spendable.0 + balance.pending.0 + balance.frozen.0;
            assert!(!balance.complete || shown == paid, "{case}: {shown} of {paid}");
            certain += u32::from(balance.complete);
        }
        town.world.run_for(Duration::from_secs(5));
        for copy in &copies {
            town.sync(copy);
            assert_eq!(copy.balance(), settled(paid), "seed {world_seed}");
        }
    }
    assert!(certain > 0);
}
