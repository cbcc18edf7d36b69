//! Verifies acknowledgements, accepted spends and burn proofs, in batches on all cores.

use rayon::prelude::*;
use thistle_crypto::{Hash, PublicKey, Signature, verify_batch};
use thistle_money::{Address, NetworkId, OneTimeKey, Signed, TxId};
use thistle_protocol::{Acknowledgement, Statement};

use super::{Rule, Verdict, require, settles};
use crate::{Certificate, Proof, Read, ReadResult, Settle, SettleResult, Write, WriteResult};

/// Signatures that wait before all cores are put to work on them.
const QUEUE: usize = 1 << 16;
/// Larger batches are no cheaper for each signature.
const BATCH: usize = 256;

pub struct Signatures {
    network: NetworkId,
    queue: Vec<Claim>,
}

/// A signature, and what is broken at which key if it is false.
struct Claim {
    signed: (PublicKey, Hash, Signature),
    rule: Rule,
    key: PublicKey,
}

impl Signatures {
    pub fn new(network: Hash) -> Self {
        Self { network: NetworkId(network), queue: Vec::new() }
    }

    pub fn write(&mut self, write: &Write, verdict: &mut Verdict) {
        let key = write.key;
        if let Some(certificate) = &write.certificate {
            self.spend(Rule::Supply, key, (write.tx, write.signature));
            self.certificate(
                key,
                (Address::of(&key), write.tx),
                certificate,
                write.has_settle,
                verdict,
            );
        }
        let is_certified = write.result != WriteResult::Committed || write.certificate.is_some();
        require!(
            verdict,
            Certificate,
            is_certified,
            "key {key} was called saved without a certificate"
        );
        if write.result == WriteResult::Burnt {
            self.burn(key, write.proof, verdict);
        }
        self.verify_if_full(verdict);
    }

    pub fn settle(&mut self, settle: &Settle, verdict: &mut Verdict) {
        let Settle { key, tx, sent, result, .. } = *settle;
        if let Some(certificate) = &settle.certificate {
            self.certificate(key, (settles::address_of(key, tx), tx), certificate, false, verdict);
            self.verify_if_full(verdict);
        } else if sent && result == SettleResult::Saved {
            verdict.breach(
                Rule::Certificate,
                format_args!("key {key} was called settled without a certificate"),
            );
        }
    }

    fn certificate(
        &mut self,
        key: PublicKey,
        (address, tx): (Address, Hash),
        certificate: &Certificate,
        are_vouches: bool,
        verdict: &mut Verdict,
    ) {
        for crate::Acknowledgement { node, stage, name, path, signature } in
            certificate.acknowledgements.iter().cloned()
        {
            let group = name.unwrap_or(certificate.group);
            let statement = Statement { address, tx: TxId(tx), group };
            let signed = Acknowledgement { statement, signer: node, stage, path, signature };
            require!(
                verdict,
                Certificate,
                signed.is_vouch() == are_vouches,
                "key {key}: {node} must vouch if and only if a spend comes with its settle"
            );
            self.queue.push(Claim {
                signed: signed.batch_item(self.network),
                rule: Rule::Certificate,
                key,
            });
        }
    }

    pub fn read(&mut self, read: &Read, verdict: &mut Verdict) {
        if read.result == ReadResult::Burnt {
            self.burn(read.key, read.proof, verdict);
            self.verify_if_full(verdict);
        }
    }

    fn burn(&mut self, key: PublicKey, proof: Option<Proof>, verdict: &mut Verdict) {
        let proof = proof.filter(|[first, second]| first.0 != second.0);
        require!(
            verdict,
            Burn,
            proof.is_some(),
            "key {key} was called burnt without two different spends"
        );
        proof.into_iter().flatten().for_each(|signed| self.spend(Rule::Burn, key, signed));
    }

    fn spend(&mut self, rule: Rule, key: PublicKey, (tx, signature): (Hash, Signature)) {
        let signed = Signed { tx: TxId(tx), signature }.batch_item(self.network, &OneTimeKey(key));
        self.queue.push(Claim { signed, rule, key });
    }

    fn verify_if_full(&mut self, verdict: &mut Verdict) {
        if self.queue.len() >= QUEUE {
            self.verify(verdict);
        }
    }

    /// Verifies all that wait.
    pub fn verify(&mut self, verdict: &mut Verdict) {
        let check = |batch: &[Claim]| {
            verify_batch(&batch.iter().map(|claim| claim.signed).collect::<Vec<_>>())
        };
        let results: Vec<bool> = self.queue.par_chunks(BATCH).flat_map_iter(check).collect();
        verdict.signatures_checked += results.len() as u64;
        for (Claim { signed: (signer, ..), rule, key }, is_true) in
            self.queue.drain(..).zip(results)
        {
            if !is_true {
                verdict.breach(rule, format_args!("key {key}: the signature by {signer} is false"));
            }
        }
    }
}
