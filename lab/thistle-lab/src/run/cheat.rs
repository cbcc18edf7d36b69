//! Double spends.
//!
//! The real wallet never signs twice. So the cheat first pays the larger amount out of its wallet to a
//! key of its own, and signs that key to both recipients.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, bail};
use thistle_client::{Client, Error, Located};
use thistle_crypto::{Hash, SecretKey, hash};
use thistle_fleet::{Condition, Side};
use thistle_history::Recorder;
use thistle_money::{Amount, Coin, Input, Lock, Note, Origin, Paid, Spend, WalletKeys};
use thistle_overlay::Group;
use thistle_protocol::{Peer, Reply, ShortCertificate, Time, position_of};

use super::{game::Game, witness::Errand};
use crate::wallets::{Cue, Encoded, Label, Memo};
use thistle_lab::trace::Transfer;

/// How long the recipients stay online to claim.
pub const CLAIM_TIME: Duration = Duration::from_secs(5);
/// A double spend is skipped if its coin takes longer than this to be saved.
pub const FUNDING_LIMIT: Duration = Duration::from_secs(120);
/// How long a cheat's client waits for answers before it goes away.
const ATTEMPT: Duration = Duration::from_secs(2);

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// One of the two spends.
pub struct Half {
    at: Time,
    recipient: u32,
    spend: Spend,
    note: Box<Note>,
}

/// The key that a double spend signs twice.
pub fn secret(index: usize) -> SecretKey {
    SecretKey::from_seed(&hash("thistle-lab/cheat", &(index as u64)).0)
}

/// Signs a funded double spend, and gives one half to each side of the network.
pub fn stage(game: &Game, index: usize, (input, origin): (Input, Origin)) {
    let (cheat, secret) = (&game.trace.double_spends[index], secret(index));
    let memo = Memo { label: Label::DoubleSpend(index), claim_us: 0 };
    let coin = Coin { input, origin, tweak: Hash::default(), address_number: 0 };
    let first = (game.start + cheat.at).max(thistle_runtime::now());
    for ((transfer, at), witness) in
        cheat.to.into_iter().zip([first, first + cheat.gap]).zip(&game.witnesses)
    {
        let (spend, note) = sign(game, &secret, &coin, transfer, memo, &Hash(rand::random()))
            .expect("the lab's own payment is well formed");
        _ = witness.unbounded_send(Errand::Cheat(Box::new(Half {
            at,
            recipient: transfer.0,
            spend,
            note,
        })));
    }
    game.send_errand(Errand::TimeBurn { key: input.key, from: first + cheat.gap });
}

fn sign(
    game: &Game,
    secret: &SecretKey,
    coin: &Coin,
    (wallet, amount): Transfer,
    memo: Memo,
    entropy: &Hash,
) -> Result<(Spend, Box<Note>)> {
    let mut payees = vec![thistle_money::Payee::Wallet {
        address: game.address(wallet),
        amount: Amount(amount),
        memo: memo.to_string(),
    }];
    payees.extend(
        coin.input
            .amount
            .checked_sub(Amount(amount))
            .filter(|change| *change != Amount::ZERO)
            .map(thistle_money::Payee::Own),
    );
    let keys = WalletKeys::from_seed(&entropy.0);
    let mut payment =
        keys.view().pay(game.fleet.network().id(), std::slice::from_ref(coin), &payees, entropy)?;
    let Paid::Wallet { note, .. } = payment.paid.swap_remove(0) else {
        bail!("a wallet is paid by a note")
    };
    Ok((payment.assembled.spend(secret, coin.origin.clone())?, note))
}

/// Offers one half from one side, while its recipient tries to claim it.
pub async fn offer(game: Arc<Game>, client: Client, side: Side, half: Half) {
    let client = client.with_patience(ATTEMPT);
    // Lookups need a quorum, which the cut-off side of a partition may not have when the time comes.
    client.look_up(half.spend.address());
    client.sleep_until(half.at).await;
    let lock =
        Lock { key: half.spend.key, tx: half.spend.signed().expect("the lab has made it").tx };
    let hand_over = || {
        let note = Encoded(half.note.clone());
        game.cue(half.recipient, Cue::Import { wallet: half.recipient, note });
    };
    // A recipient writes the settle too, so it gets the note both ahead of the spend and after it.
    hand_over();
    let vouches = deliver(&game, &client.with_label(Recorder::CHEAT), side, &half.spend).await;
    _ = client.settle(lock, vouches, ATTEMPT).await;
    hand_over();
}

/// Writes until an honest member has answered for the spend, and no longer: from then on the nodes alone must
/// bring the two halves together. Gives the vouches, if it is saved.
async fn deliver(
    game: &Game,
    client: &Client,
    side: Side,
    spend: &Spend,
) -> Option<ShortCertificate> {
    let is_heard_in_partition = |believed: &Group| {
        let listener = if side == Side::Far { Condition::CutOff } else { Condition::Working };
        let group = game.fleet.roster().group(position_of(&spend.address()));
        game.fleet.is_partitioned()
            && group.count(|key| believed.contains(key) && game.fleet.condition(key) == listener)
                > 0
    };
    let mut is_kept = false;
    loop {
        // A client that is cut off sends only to the group that it knew before.
        let Ok(Located { group, .. }) = client.locate(spend.address()).await else { continue };
        let was_heard = is_heard_in_partition(&group);
        // A member that looks ready may have been down or starting whenever the request came.
        let observer = |from: &Peer, _: &Reply| {
            is_kept |= game.fleet.condition(&from.key) != Condition::Lying;
        };
        match client.write_observed(spend, Vec::new(), true, observer).await {
            Err(Error::Unknown) if is_kept && was_heard && is_heard_in_partition(&group) => {
                return None;
            }
            Err(Error::Unknown) => {}
            // In a cell that is listed as stalled, that comes at once.
            Err(Error::Unavailable) => client.sleep(RETRY_PAUSE).await,
            Err(Error::Refused(refusal)) => {
                game.note(format!("half of a double spend was refused: {refusal}"));
                return None;
            }
            Ok(written) => return Some(written.short),
            Err(Error::Burnt(_)) => return None,
        }
    }
}
