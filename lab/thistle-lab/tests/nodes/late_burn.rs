//! A payer signs its old key again, long after paying.

use futures_util::future::join_all;
use thistle_client::{Error, Reading};
use thistle_fleet::Holding;
use thistle_protocol::{Message, Refusal, Reply, Request};

use crate::rig::{LIMIT, Rig};

#[test]
fn a_thousand_conflicts_leave_a_bounded_record_and_settled_money_good() {
    let mut rig = Rig::start(10, 0);
    let (network, client) = (rig.network, rig.client());
    let (_, alice) = rig.paid_coin();
    let (payment, bob_received) = alice.pass_on(network, 0);
    let half = thistle_money::Amount(alice.input.amount.0 / 2);
    let (mut onward, coins) =
        thistle_bench::pay(network, &[&bob_received], &[half, half], 0).unwrap();
    rig.pay(&payment);

    let (conflicts, unpaid): (Vec<_>, Vec<_>) =
        (1..=1000).map(|variant| alice.pass_on(network, variant)).unzip();
    let results = rig.run(join_all(conflicts.iter().map(|conflict| client.write(conflict))));
    assert_eq!(results.iter().find(|result| !matches!(result, Err(Error::Burnt(_)))), None);

    let fleet = rig.fleet.clone();
    assert!(rig.run(fleet.await_copies(&client, vec![payment.key()], Holding::Burnt, LIMIT)));
    for member in rig.members(&payment) {
        let body = rig.ask(member, Request::Read(payment.address()));
        assert!(
            matches!(&body, Reply::Record(Some(record)) if record.tx == payment.signed().unwrap().tx),
            "{body:?}"
        );
        let bytes =
            Message::Reply { id: 0, group: thistle_overlay::GroupId::NONE, body }.encode().len();
        assert!(bytes < 1000, "the record has grown to {bytes} bytes");
    }
    rig.assert_marked_and_burnt(&client, &payment);
    assert_eq!(
        rig.run(client.write_and_settle(&unpaid[0].pass_on(network, 0).0)),
        Err(Error::Refused(Refusal::ParentBurnt))
    );

    assert_eq!(
        rig.write(&unpaid[0].pass_on(network, 0).0),
        Err(Error::Refused(Refusal::ParentMissing))
    );

    // Bob has done nothing until now.
    let onward = onward.remove(0);
    rig.pay(&onward);
    assert_eq!(rig.read(&onward), Reading::Valid(onward.compact()));
    for carols_or_bobs_change in coins {
        rig.write(&carols_or_bobs_change.pass_on(network, 0).0).unwrap();
    }
    rig.finish();
}

#[test]
fn the_probe_of_a_burn_forgets_a_members_proof_when_that_member_denies_it() {
    let mut rig = Rig::start(7, 0);
    let (fleet, client, (spend, _)) = (rig.fleet.clone(), rig.client(), rig.paid_coin());
    let mut holders = rig.members(&spend).iter().map(|member| member.key).collect();
    assert!(!rig.run(fleet.is_burn_shown(&client, spend.key(), &mut holders)));
    rig.finish();
}
