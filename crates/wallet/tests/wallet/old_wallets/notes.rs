//! Notes that only an earlier release's store has.

use thistle_client::Inbox;
use thistle_store::{Store, StoreExt, Table};

use super::earlier::{ALL, granted};
use super::{ALICE, scene, takings};

#[test]
fn a_note_that_was_never_posted_reaches_its_recipient() {
    for format in [1, 2] {
        let (mut town, alice, coins, bob) = scene(1, 7);
        alice.page(&mut town, 0, &[granted(&coins[0], ""), granted(&coins[1], "")], ALL);
        let rent = alice.intent(&coins[..1], "rent", bob.wallet.address(), 30);
        alice.sign(&mut town, &rent, 0);
        alice.page(&mut town, 1, &[rent.sent()], ALL);
        let (mut disk, note) = (alice.store(format, 2, &coins[1..], &[]), rent.note());
        let inbox = Inbox::of(&bob.wallet.address());
        match format {
            1 => disk.save(Table(13), &note.id().0, &(inbox.key, &note)),
            _ => disk.save(Table(13), &note.id().0, &(inbox, &note)),
        }
        disk.sync().unwrap();
        assert!(takings(&mut town, &bob).is_empty());
        let copy = town.open(ALICE, disk);
        town.sync(&copy);
        assert_eq!(takings(&mut town, &bob), ["rent"], "format {format}");
    }
}

#[test]
fn a_note_that_waited_is_collected_by_any_copy_once_it_is_paid() {
    for (format, is_upgraded) in [(1, true), (1, false), (2, true), (2, false)] {
        let (mut town, alice, coins, _) = scene(1, 7);
        let own = alice.keys.view().address(town.world.network().id());
        let income = alice.intent(&coins[..1], "income", own, 50);
        let (mut disk, note) = (alice.store(format, 0, &[], &[]), income.note());
        // It has no date, so no page is known to have it.
        disk.save(Table(12), &note.id().0, &(0_u32, &note, 32_u32, true, false));
        disk.sync().unwrap();
        let upgraded = town.open(ALICE, disk);
        town.sync(&upgraded);
        let upgraded = town.run_again(&upgraded);
        let copy = if is_upgraded { upgraded } else { town.restore(ALICE) };
        alice.sign(&mut town, &income, 0);
        town.sync(&copy);
        assert_eq!(copy.received(), ["income"], "format {format}");
    }
}
