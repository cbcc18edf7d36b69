//! An attended order ends with the run that took it, so no cancel has to race a restart.

use thistle_protocol::Request;
use thistle_wallet::{Asking, OrderState, SendError};
use thistle_world::Verdict;

use crate::orders::{SECOND, ask_and_give_up, assert_shop_has, scene, scene_of};
use crate::town::{Holder, Town, named, request};

fn attend_and_give_up(town: &mut Town, payer: &Holder, shop: &Holder) {
    let (wallet, client) = (payer.wallet.clone(), town.world.client(payer.id));
    let (rent, asking) =
        (named("rent", shop, 30), Asking { is_attended: true, ..Asking::default() });
    let asked = async move { client.timeout(SECOND, wallet.send_chosen(rent, asking)).await };
    assert_eq!(town.world.block_on(payer.id, asked), None);
}

fn restart_online(town: &mut Town, holder: Holder) -> Holder {
    town.crash(&holder);
    let holder = town.open(1, holder.disk);
    holder.wallet.go_online();
    holder
}

#[test]
fn a_restart_refuses_an_attended_order_and_pays_the_others() {
    let (mut town, [payer, _, shop, _]) = scene();
    town.world.isolate(payer.id);
    attend_and_give_up(&mut town, &payer, &shop);
    ask_and_give_up(&mut town, &payer, named("other", &shop, 1));
    let payer = restart_online(&mut town, payer);
    assert_shop_has(&mut town, &[&payer], &shop, 1);
    assert_eq!(payer.wallet.order("rent"), Ok(OrderState::Refused(SendError::Withdrawn)));

    // Asked for again in the plain way, the id is as any other.
    town.world.isolate(payer.id);
    let (wallet, rent) = (payer.wallet.clone(), named("rent", &shop, 30));
    let asking = Asking::from(wallet.last_refusal("rent").unwrap());
    drop(town.world.spawn(payer.id, async move { wallet.send_chosen(rent, asking).await }));
    town.world.run_for(SECOND);
    let payer = restart_online(&mut town, payer);
    assert_shop_has(&mut town, &[&payer], &shop, 31);
}

#[test]
fn a_restart_does_not_repeat_an_attended_proposal_that_no_member_has() {
    for world_seed in 0..8 {
        let (mut town, [payer, _, shop, _]) = scene_of(world_seed);
        let filter = town.world.filter(|envelope| match request(envelope) {
            Some(Request::Accept { .. }) => Verdict::Drop,
            _ => Verdict::Pass,
        });
        attend_and_give_up(&mut town, &payer, &shop);
        town.crash(&payer);
        town.world.lift(filter);
        let payer = town.open(1, payer.disk);
        payer.wallet.go_online();
        assert_shop_has(&mut town, &[&payer], &shop, 0);
    }
}
