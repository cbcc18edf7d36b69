//! Values that an application keeps with the wallet.

use std::time::Duration;

use thistle_wallet::Attachment;

use crate::town::Town;

#[test]
fn two_copies_and_a_restore_agree_on_each_attachment() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let first = town.create(1);
    town.sync(&first);
    let second = town.restore(1);
    for (holder, value) in [(&first, 1), (&second, 2)] {
        let wallet = holder.wallet.clone();
        town.world.block_on(holder.id, async move {
            wallet.attach("both".into(), vec![value]).unwrap();
            wallet.attach(format!("only {value}"), vec![value]).unwrap();
            assert_eq!(wallet.attachment("both"), Ok(None), "it may yet give way");
        });
    }
    town.world.run_for(Duration::from_secs(10));
    let restored = town.restore(1);
    let winner = restored.wallet.attachment("both").unwrap().unwrap().value;
    let expected = [("both", winner), ("only 1", vec![1]), ("only 2", vec![2])]
        .map(|(name, value)| Attachment { name: name.into(), value, is_archived: true });
    for holder in [&first, &second, &restored] {
        town.sync(holder);
        let all = holder.wallet.trades_after(0, 100).unwrap();
        assert_eq!(all, restored.wallet.trades_after(0, 100).unwrap());
        assert_eq!(all.len(), expected.len());
        assert!(
            expected.iter().all(|it| all.contains(&thistle_wallet::Trade::Attachment(it.clone())))
        );
    }
}

#[test]
fn a_value_that_an_earlier_run_offered_is_logged_for_whoever_waits_for_it() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let first = town.create(1);
    town.world.isolate(first.id);
    first.wallet.attach("name".into(), vec![1]).unwrap();
    let second = town.run_again(&first);
    assert_eq!(second.wallet.attach("name".into(), vec![1]), Ok(false));
    town.ask(&second, async |it| it.await_archived("name").await).unwrap();
}
