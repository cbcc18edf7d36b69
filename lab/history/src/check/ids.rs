//! The ids in a history are the hashes of what it says, and genesis coins are in genesis.

use thistle_money::{
    Amount, Body, Effect, Genesis, Input, OneTimeKey, Origin, Output, Proof, Source, Spend,
    Subtree, Trail, Transaction,
};

use super::{Verdict, require};
use crate::{Sum, Write};

fn subtree(&(hash, sum): &Sum) -> Subtree {
    Subtree { hash, sum: Amount(sum) }
}

/// Only a certified write is held to this: a cheat may offer anything.
pub fn check(write: &Write, genesis: &Genesis, verdict: &mut Verdict) {
    if write.certificate.is_none() {
        return;
    }
    let (key, coin, spend) = (write.key, &write.coin, rebuild(write, genesis));
    let is_named = write.sources.len() == write.inputs.len()
        && spend.signed().is_ok_and(|signed| signed.tx.0 == write.tx);
    require!(verdict, Supply, is_named, "key {key}: the transaction does not hash to {}", write.tx);
    let input = Input {
        key: OneTimeKey(key),
        source: source(coin.source.and(coin.parents.first().copied())),
        index: coin.index,
        amount: Amount(coin.amount),
    };
    require!(
        verdict,
        Supply,
        spend.inputs().contains(&input),
        "key {key} spent a coin that is no input of {}",
        write.tx
    );
    require!(
        verdict,
        Supply,
        coin.source.is_some() || spend.origin.check(&input, genesis).is_ok(),
        "key {key} spent a coin that is not in genesis"
    );
}

fn source(lead: Option<thistle_crypto::PublicKey>) -> Source {
    lead.map_or(Source::Genesis, |key| Source::Lead(OneTimeKey(key)))
}

/// Its origin is true only for a genesis coin.
fn rebuild(write: &Write, genesis: &Genesis) -> Spend {
    let output =
        |&(key, amount): &(_, u64)| Output { key: OneTimeKey(key), amount: Amount(amount) };
    let inputs = write.inputs.iter().zip(&write.sources);
    let inputs =
        inputs.map(|(paid, &(lead, index))| output(paid).as_input(source(lead), index)).collect();
    let body = match (&write.outputs, write.ticket, &write.root) {
        (None, _, Some(root)) => Body::Other { inputs, root: subtree(root) },
        (Some(outputs), Some(seat), _) if outputs.is_empty() => {
            Body::Lead(Transaction { inputs, effect: Effect::Ticket(seat) })
        }
        (outputs, ..) => {
            let effect = Effect::Pay(outputs.iter().flatten().map(output).collect());
            Body::Lead(Transaction { inputs, effect })
        }
    };
    let proof = Proof(write.coin.path.iter().map(subtree).collect());
    Spend {
        network: genesis.id(),
        key: OneTimeKey(write.key),
        body,
        signature: write.signature,
        origin: Origin { summary: None, proof, trail: Trail::default() },
        shortcuts: Vec::new(),
    }
}
