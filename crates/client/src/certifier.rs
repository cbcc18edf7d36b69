//! Gathering signed acknowledgements into a certificate.

use thistle_money::{Address, TxId};
use thistle_overlay::GroupId;
use thistle_protocol::{Acknowledgement, Certificate, Peer, ShortCertificate, Statement};

use crate::Written;
use crate::exchange::Exchange;
use crate::tally::{Tally, commonest};

pub(crate) struct Certifier {
    address: Address,
    /// `None` takes any transaction.
    tx: Option<TxId>,
    are_vouches: bool,
    pub heard: Tally<Acknowledgement>,
}

impl Certifier {
    pub fn new(address: Address, tx: Option<TxId>, are_vouches: bool) -> Self {
        Self { address, tx, are_vouches, heard: Tally::new() }
    }

    /// Takes what a member sent in the name of `group`, if it is what was asked for.
    pub fn hear(&mut self, from: &Peer, group: GroupId, acknowledgement: Acknowledgement) {
        let tx = self.tx.unwrap_or(acknowledgement.statement.tx);
        if acknowledgement.statement == (Statement { address: self.address, tx, group })
            && acknowledgement.signer == from.key
            && acknowledgement.is_vouch() == self.are_vouches
        {
            self.heard.insert(from.key, group, acknowledgement);
        }
    }

    /// The believed group's certificate. Signatures are checked only once they could make one.
    pub async fn certify(&mut self, exchange: &mut Exchange) -> Option<Written> {
        let (client, group) = (exchange.client().clone(), exchange.group().clone());
        let (network, quorum) = (client.network().id(), client.quorum());
        let said = |it: &Acknowledgement| Statement { group: group.id(), ..it.statement };
        let statements = self.heard.of(&group).map(said);
        let (statement, _) =
            commonest(statements).filter(|(_, count)| *count >= quorum.majority())?;
        let is_alike = |it: &&Acknowledgement| said(it) == statement;
        let items = self.heard.of(&group).filter(is_alike).map(|it| it.batch_item(network));
        let forged = client.forged(items.collect()).await;
        let misnamed = self.heard.of(&group).filter(|it| !it.is_from(&group)).map(|it| it.signer);
        let liars = Vec::from_iter(misnamed.chain(forged.into_iter().map(|(key, ..)| key)));
        for signer in &liars {
            self.heard.remove(signer);
            exchange.reject(signer);
        }
        if !liars.is_empty() {
            // Others may count now, which have not been checked.
            return Box::pin(self.certify(exchange)).await;
        }
        let acknowledgements = Vec::from_iter(self.heard.of(&group).filter(is_alike).cloned());
        let certificate = Certificate { statement, acknowledgements };
        let short = ShortCertificate::new(&certificate, quorum, &group);
        let signers = short.signatures.iter().map(|it| group.members()[it.place()]).collect();
        Some(Written { certificate, short, signers })
    }
}
