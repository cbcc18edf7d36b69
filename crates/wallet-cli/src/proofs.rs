//! `prove`, `note`, `check-proof` and `verify`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::json;
use thistle_embed::local::{Directory, sole_key};
use thistle_money::{OneTimeKey, PaymentUri};
use thistle_program::files::{nobody_answers, read_network};
use thistle_program::output::{Format, notice};
use thistle_runtime::Driver;
use thistle_teller::failure::Code;
use thistle_wallet::{PaymentProof, ProofError};

use crate::Session;
use crate::asking::Source;
use crate::failure::{because, print_before};
use crate::report::STALLED_RECORDS;
use crate::setup::NetworkFile;

const NO_SUCH_PAYMENT: &str = "this wallet knows of no payment to an address with that key or id; run `sync`, and see `history --csv`";

/// A proof needs no network, so an outage must not hold it up for long.
const SETTLE_PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct ProveArgs {
    /// The payment's id, or its key from `send`, `payout` or `history --csv`
    #[arg(required_unless_present = "id")]
    payment: Option<String>,
    /// The payment's id, even if it looks like a key
    #[arg(long, conflicts_with = "payment")]
    id: Option<String>,
}

impl ProveArgs {
    /// The key, or else the id.
    fn name(&self) -> Result<OneTimeKey, &str> {
        match &self.payment {
            Some(text) => text.parse().map_err(|_| text.as_str()),
            None => Err(self.id.as_deref().unwrap_or_default()),
        }
    }

    fn key(&self, session: &mut Session) -> Result<OneTimeKey> {
        self.name().or_else(|id| match session.wallet.sent_receipt(id)? {
            Some(receipt) => sole_key(&receipt),
            None => {
                let key = session.handle().with_patience(SETTLE_PATIENCE).key_paid_by(id);
                let key =
                    session.block_on(key)?.context("that id's payment is not known to be final")?;
                known(session, key)
            }
        })
    }
}

#[derive(clap::Args)]
pub struct CheckArgs {
    /// The proof, which begins with `thistleproof`
    proof: String,
    /// Pass only a payment to this address, or for this request. A proof of release 0.3.0 or earlier needs it
    #[arg(long, value_name = "ADDRESS")]
    to: Option<PaymentUri>,
    #[command(flatten)]
    file: NetworkFile,
}

#[derive(clap::Args)]
pub struct VerifyArgs {
    /// Walk all the way back; the nodes vouch only for a coin's parents
    #[arg(long, required = true)]
    to_genesis: bool,
    /// The network's genesis.bin, unless it was beside the network file when the wallet was made
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
}

pub fn verify(session: &mut Session, args: VerifyArgs, format: Format) -> Result<()> {
    let genesis = args.genesis.unwrap_or_else(|| session.directory.genesis_file());
    ensure!(
        genesis.exists(),
        "{} is missing; name the network's genesis.bin with --genesis",
        genesis.display()
    );
    session.ensure_nothing_waits("verify")?;
    let balance = session.sync(None)?.balance;
    if balance.has_stalled_records {
        notice!("INCOMPLETE: {STALLED_RECORDS}.");
    }
    let (client, cache, wallet) =
        (session.client(), session.directory.walk_cache(), session.wallet.clone());
    let (coins, payers) = session.block_on(wallet.holdings())??;
    let verification = session
        .block_on(thistle_audit::verify_to_genesis(&client, &cache, &genesis, &coins, payers))??;
    let stale = "this copy is not up to date, so the wallet may have coins that were not checked; `sync` says why";
    let failure = match verification.problem() {
        Some(problem) => Some(because(Code::Conflict, problem)),
        None => (!balance.complete).then(|| because(Code::Unavailable, stale)),
    };
    print_before(failure.as_ref(), format, &verification, &verification)?;
    failure.map_or(Ok(()), Err)
}

fn known<T>(session: &Session, of_payment: Option<T>) -> Result<T> {
    if of_payment.is_none() {
        session.wallet.check_archive().context("no payment with that key or id was found")?;
    }
    of_payment.ok_or_else(|| because(Code::NotFound, NO_SUCH_PAYMENT))
}

pub fn prove(directory: Directory, args: &ProveArgs, format: Format) -> Result<()> {
    let Proven { proof } = match (Source::open(directory)?, args.name()) {
        (Source::Folder(mut session), _) => {
            Proven { proof: proof_in(&mut session, args)?.to_string() }
        }
        (Source::Server(server), Ok(key)) => server.get_json(&format!("proofs/{key}"), &())?,
        (Source::Server(server), Err(id)) => server.get_json("proof", &[("id", id)])?,
    };
    format.print(&json!({ "proof": proof }), &proof)
}

#[derive(Deserialize)]
struct Proven {
    proof: String,
}

fn proof_in(session: &mut Session, args: &ProveArgs) -> Result<PaymentProof> {
    let key = args.key(session)?;
    let (wallet, client) = (session.wallet.clone(), session.client());
    let proof = known(session, wallet.prove(&key)?)?;
    if session.block_on(client.timeout(SETTLE_PATIENCE, wallet.settle_proven(&key)))?
        != Some(Ok(()))
    {
        notice!(
            "An earlier release made this payment, and it may not be final until you run this again."
        );
    }
    Ok(proof)
}

pub fn note(session: &mut Session, args: &ProveArgs, format: Format) -> Result<()> {
    let (key, wallet) = (args.key(session)?, session.wallet.clone());
    let note = session.block_on(wallet.note(&key))??;
    let note = known(session, note)?;
    format.print(&json!({ "note": note.to_string() }), &note)
}

pub fn check(args: &CheckArgs, format: Format) -> Result<()> {
    let proof: PaymentProof = args.proof.trim().parse()?;
    let (mut driver, mut host) = Driver::host(&read_network(&args.file.network)?)?;
    let (client, checked, to) =
        (host.client(), proof.clone(), args.to.as_ref().map(|it| it.address));
    let is_final =
        driver.block_on(&mut host, async move { checked.check_for(&client, to).await })?;
    if host.client().lost_since().is_some() {
        notice!("{}{}", nobody_answers(&args.file.network), host.client().gateway_failures());
    }
    ensure!(is_final != Err(ProofError::NeedsAddress), "{} with --to", ProofError::NeedsAddress);
    let is_final = is_final?;
    let (address, amount, key) = (proof.to, proof.amount(), proof.output.key);
    let memo = match &proof.memo {
        Some(memo) => format!("Memo: {memo:?}"),
        None => "The payment is from an earlier release, so its memo is not proved.".to_owned(),
    };
    if let Some(request) = &args.to {
        // What an earlier release has not proved, the answer says.
        let paid_memo = proof.memo.as_ref().unwrap_or(&request.memo);
        ensure!(
            request.memo_for(amount, paid_memo).is_ok_and(|it| it == *paid_memo),
            "the payment of {amount} tokens has another amount or memo than the request. {memo}"
        );
    }
    let state = match is_final {
        true => "The payment is final.",
        false => "It is NOT final: the payer has not finished it, and can still destroy it.",
    };
    let failure = (!is_final).then(|| {
        because(
            Code::Unavailable,
            "the payment is not final; check again once the recipient has synced",
        )
    });
    print_before(
        failure.as_ref(),
        format,
        &json!({ "address": address, "amount": amount, "key": key, "memo": proof.memo, "final": is_final }),
        format_args!("{amount} tokens were paid to {address}\nPayment key: {key}\n{memo}\n{state}"),
    )?;
    failure.map_or(Ok(()), Err)
}
