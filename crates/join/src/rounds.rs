//! One attempt at each exchange with the drawing group. `None` means: try again.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use thistle_client::Client;
use thistle_crypto::PublicKey;
use thistle_money::{Address, OneTimeKey};
use thistle_protocol::{Peer, Reply, Request};
use thistle_ticket::escrow::{Escrow, Shares, Stamp};
use thistle_ticket::{Admission, Dealing, Draw, DrawReply, DrawRequest, Opening};

use crate::disputes::{Dispute, may_have_cheated};
use crate::progress::Order;

/// How long one exchange lasts if it does not get enough answers.
const ROUND: Duration = Duration::from_secs(8);

/// Asks all `peers`, and gives `take` each one's first real answer. `take` says whether it has
/// enough; the others then get `grace` to answer too.
async fn gather(
    client: &Client,
    peers: &[Peer],
    request: DrawRequest,
    grace: Duration,
    mut take: impl FnMut(&PublicKey, DrawReply) -> bool,
) {
    let request = &Request::Draw(Box::new(request));
    let ask = async |peer: Peer| {
        let mut backoff = client.backoff();
        loop {
            // A member that is busy, or has yet to hear that the ticket is saved, soon will answer.
            if let Ok(Reply::Draw(reply)) = client.call(peer, request.clone()).await
                && !matches!(*reply, DrawReply::Refused(_))
            {
                return (peer.key, *reply);
            }
            backoff.wait().await;
        }
    };
    let mut answers: FuturesUnordered<_> = peers.iter().copied().map(ask).collect();
    let mut end = client.now() + ROUND;
    while let Some(Some((member, reply))) = client.timeout(end - client.now(), answers.next()).await
    {
        if take(&member, reply) {
            end = end.min(client.now() + grace);
        }
    }
}

/// Gets dealings from `group`, and keeps those that `2f+1` members approve and that are not [in doubt](crate::disputes).
///
/// The honest members alone give `2f+1` approved dealings, so that many are required. Unless liars
/// raise doubts, the draw then outlives any `f` of its dealers.
pub(crate) async fn draw(
    client: &Client,
    key: PublicKey,
    group: &[Peer],
    grace: Duration,
) -> Option<(Draw, Stamps)> {
    let (network, quorum) = (client.network().id(), client.network().quorum());
    let keys: Vec<PublicKey> = group.iter().map(|peer| peer.key).collect();
    let mut dealings = Vec::new();
    gather(client, group, DrawRequest::Deal { key }, grace, |member, reply| {
        if let DrawReply::Dealt(dealing) = reply
            && dealing.dealer == *member
            && dealing.is_well_formed(network, quorum, &key, &keys)
        {
            dealings.push(dealing);
        }
        dealings.len() >= quorum.majority()
    })
    .await;
    if dealings.len() < quorum.majority() {
        return None;
    }

    let asked = Draw { key, dealings: dealings.clone() };
    let Approvals { counts: approvals, disputes, stamps } =
        approve(client, asked, group, quorum.majority(), grace).await;
    let approved =
        dealings.into_iter().zip(approvals).filter(|(_, count)| *count >= quorum.majority());
    let mut dealings: Vec<_> = approved.map(|(dealing, _)| dealing).collect();
    if dealings.len() < quorum.majority() {
        return None;
    }
    let is_sure = |it: &Dealing| !may_have_cheated(&disputes, it.dealer, quorum.faults());
    // With `f` above 2, liars can put so many in doubt that the rest would not be fair.
    if dealings.iter().filter(|it| is_sure(it)).count() >= quorum.witnesses() {
        dealings.retain(is_sure);
    }
    Some((Draw { key, dealings }, stamps))
}

/// The members that have just answered, each with the time by its own clock.
pub(crate) type Stamps = BTreeMap<PublicKey, Stamp>;

pub(crate) struct Approvals {
    /// For each dealing, how many members have a good share.
    pub counts: Vec<usize>,
    disputes: Vec<Dispute>,
    pub stamps: Stamps,
}

/// Asks `group` about `draw`, until `2f+1` approve each of `wanted` dealings.
pub(crate) async fn approve(
    client: &Client,
    draw: Draw,
    group: &[Peer],
    wanted: usize,
    grace: Duration,
) -> Approvals {
    let dealers = Vec::from_iter(draw.dealings.iter().map(|dealing| dealing.dealer));
    let (mut counts, mut disputes, mut stamps) =
        (vec![0; dealers.len()], Vec::new(), Stamps::new());
    let majority = client.network().quorum().majority();
    gather(client, group, DrawRequest::Approve(draw), grace, |holder, reply| {
        if let DrawReply::Approved(verdicts, stamp) = reply {
            stamps.insert(*holder, stamp);
            for ((count, &dealer), is_good) in counts.iter_mut().zip(&dealers).zip(verdicts) {
                *count += usize::from(is_good);
                disputes.extend((!is_good).then_some(Dispute { holder: *holder, dealer }));
            }
        }
        counts.iter().filter(|&&count| count >= majority).count() >= wanted
    })
    .await;
    Approvals { counts, disputes, stamps }
}

/// Returns whether `2f+1` of `group` have taken `escrow`. The honest among them can then open it alone.
pub(crate) async fn entrust(client: &Client, escrow: Escrow, group: &[Peer]) -> bool {
    let is_trustee = |peer: &&Peer| escrow.trustees().any(|key| key == peer.key);
    let trustees = Vec::from_iter(group.iter().filter(is_trustee).copied());
    tell(client, &trustees, DrawRequest::Entrust(escrow.into(), Shares::new())).await
}

/// Returns whether `2f+1` of the group at `key` have taken `request`.
pub(crate) async fn tell_group(client: &Client, key: PublicKey, request: DrawRequest) -> bool {
    // The read brings the routes up to date.
    match (client.read(OneTimeKey(key)).await, client.locate(Address::of(&key)).await) {
        (Ok(_), Ok(group)) => tell(client, &group.peers, request).await,
        _ => false,
    }
}

async fn tell(client: &Client, peers: &[Peer], request: DrawRequest) -> bool {
    let (mut takers, majority) = (0, client.network().quorum().majority());
    gather(client, peers, request, Duration::ZERO, |_, reply| {
        takers += usize::from(reply == DrawReply::Taken);
        takers >= majority
    })
    .await;
    takers >= majority
}

/// The group of an order's draw, and its holders outside that.
async fn keepers(client: &Client, order: &Order) -> Vec<Peer> {
    let address = Address::of(&order.ticket.draw.key);
    let mut peers = client.locate(address).await.map(|group| group.peers).unwrap_or_default();
    let nearby = client.zone(address).await.map(|zone| zone.seats).unwrap_or_default();
    for holder in &order.holders {
        if peers.iter().all(|peer| peer.key != holder.key) {
            let newest = nearby.iter().find(|seat| seat.key == holder.key);
            peers.push(newest.map_or(*holder, |seat| seat.peer()));
        }
    }
    peers
}

/// Whether `f+1` holders of each secret say that they have a good share, or the draw has been opened.
pub(crate) async fn can_open(client: &Client, order: &Order) -> bool {
    let (draw, peers) = (&order.ticket.draw, keepers(client, order).await);
    let answers = approve(client, draw.clone(), &peers, draw.dealings.len(), Duration::ZERO).await;
    answers.counts.iter().all(|count| *count >= client.network().quorum().witnesses())
        || open(client, order).await.is_some()
}

/// Gets a saved ticket's admission from its group, or else from the shares of its holders.
pub(crate) async fn open(client: &Client, order: &Order) -> Option<Admission> {
    let (network, peers) = (client.network(), keepers(client, order).await);
    let (genesis, price) = (network.genesis(), network.rules().ticket_price);
    let (mut opening, mut admission) = (Opening::new(order.ticket.clone()), None);
    let request = DrawRequest::Reveal(order.ticket.clone());
    gather(client, &peers, request, Duration::ZERO, |from, reply| {
        let heard = || opening.hear(from, reply, genesis, network.quorum(), price);
        admission = admission.take().or_else(heard);
        admission.is_some()
    })
    .await;
    admission
}
