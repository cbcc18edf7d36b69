//! Turns a client's reports into events.

use std::collections::HashSet;

use thistle_client::{Error, Operation, Reading, Report, Settled};
use thistle_money::{
    Body, BurnProof, Effect, Input, NetworkId, OneTimeKey, Source, Spend, Subtree, TxId,
};
use thistle_overlay::{Group, GroupId};
use thistle_protocol::{Network, Time};

use crate::{
    Acknowledgement, Certificate, Coin, Event, Read, ReadResult, Roots, Settle, SettleResult, Sum,
    VERSION, Write, WriteResult,
};

/// Records what one host's clients do.
pub struct Recorder {
    network: NetworkId,
    group_size: usize,
    is_far: bool,
    listed_groups: HashSet<GroupId>,
    draw_keys: HashSet<OneTimeKey>,
}

impl Recorder {
    /// Set this bit in a client's label if it signs keys twice on purpose.
    pub const CHEAT: u64 = 1 << 40;

    /// A recorder for a host whose clock is the history's.
    pub fn new(network: &Network) -> Self {
        Self {
            network: network.id(),
            group_size: network.quorum().size(),
            is_far: false,
            listed_groups: HashSet::new(),
            draw_keys: HashSet::new(),
        }
    }

    /// Says whether the host stands with the nodes that a partition cuts off.
    pub fn on_far_side(self, is_far: bool) -> Self {
        Self { is_far, ..self }
    }

    /// The first line of a history of `network`.
    pub fn header(network: &Network) -> Event {
        Event::Network {
            version: VERSION,
            network: network.id().0,
            f: network.quorum(),
            supply: network.genesis().supply.0,
            genesis: Some(Roots {
                charter: network.genesis().charter,
                root: network.genesis().root,
            }),
        }
    }

    /// Gives `sink` the event for `report`, after its group's if that is new.
    pub fn record(&mut self, report: &Report<'_>, mut sink: impl FnMut(Event)) {
        if self.is_about_draw(report) {
            return;
        }
        match &report.operation {
            Operation::Settle { tx, result } => {
                let mut settle = self.settle(report, *tx, settle_result(result));
                if let Ok(Settled::Saved(written)) = result {
                    self.list(report.group, &mut sink);
                    settle.certificate = Some(Self::certificate(report.end, &written.certificate));
                }
                sink(Event::Settle(Box::new(settle)));
            }
            Operation::ReadSettle { tx, is_saved } => {
                let result = if *is_saved { SettleResult::Saved } else { SettleResult::Unsaved };
                sink(Event::Settle(Box::new(self.settle(report, *tx, result))));
            }
            Operation::AwaitSettle { written } => {
                self.list(report.group, &mut sink);
                sink(Event::Awaited {
                    start_us: report.start.0,
                    address: written.certificate.statement.address.0,
                    tx: written.certificate.statement.tx.0,
                    certificate: Self::certificate(report.end, &written.certificate).into(),
                });
            }
            Operation::Write { spend, tx, result, .. } => {
                let mut write = self.write(report, spend, *tx, result.as_ref().err());
                if let Ok(written) = result {
                    self.list(report.group, &mut sink);
                    write.certificate = Some(Self::certificate(report.end, &written.certificate));
                }
                sink(Event::Write(Box::new(write)));
            }
            Operation::Saved { tx } => {
                sink(Event::Saved { at_us: report.end.0, key: report.key.0, tx: tx.0 })
            }
            Operation::Read { result } => {
                // A fleet that has shrunk below a whole group can still answer reads.
                let group = report.group.filter(|group| group.members().len() == self.group_size);
                self.list(group, &mut sink);
                sink(Event::Read(Box::new(self.read(report, group, result.as_ref().ok()))))
            }
        }
    }

    /// A history is about money. A ticket's draw holds none, and is left out as slots are.
    fn is_about_draw(&mut self, report: &Report<'_>) -> bool {
        let transaction = match &report.operation {
            Operation::Write { spend, .. } => spend.transaction(),
            Operation::Read {
                result:
                    Ok(Reading::Unsaved(spend) | Reading::Undecided(spend) | Reading::Valid(spend)),
            }
            | Operation::Read { result: Ok(Reading::Burnt { saved: Some(spend), .. }) } => {
                spend.transaction()
            }
            _ => None,
        };
        let is_draw = transaction.is_some_and(|it| matches!(it.effect, Effect::Draw(..)));
        if is_draw {
            self.draw_keys.insert(report.key);
        }
        let is_read = matches!(report.operation, Operation::Read { .. });
        is_draw || is_read && self.draw_keys.contains(&report.key)
    }

    fn list(&mut self, group: Option<&Group>, sink: impl FnMut(Event)) {
        let new = group.filter(|group| self.listed_groups.insert(group.id()));
        new.map(listing).into_iter().for_each(sink);
    }

    fn write(&self, report: &Report<'_>, spend: &Spend, tx: TxId, error: Option<&Error>) -> Write {
        let input = spend.inputs().iter().find(|input| input.key == spend.key);
        let source = spend.origin.summary.as_ref();
        let (result, cause, proof) = match error {
            None => (WriteResult::Committed, None, None),
            Some(Error::Refused(refusal)) => {
                (WriteResult::Refused, Some(refusal.to_string()), None)
            }
            Some(Error::Burnt(proof)) => (WriteResult::Burnt, None, Some(pair(proof))),
            Some(Error::Unavailable) => (WriteResult::Unavailable, None, None),
            Some(Error::Unknown) => (WriteResult::Unknown, None, None),
        };
        let (outputs, root, ticket) = match &spend.body {
            Body::Lead(transaction) => match &transaction.effect {
                Effect::Pay(outputs) => {
                    (Some(outputs.iter().map(|it| (it.key.0, it.amount.0)).collect()), None, None)
                }
                Effect::Ticket(seat) | Effect::Draw(seat, _) => {
                    (Some(Vec::new()), None, Some(*seat))
                }
            },
            Body::Other { root, .. } => (None, Some(sum(root)), None),
        };
        let paid_by = |input: &Input| match input.source {
            Source::Genesis => (None, input.index),
            Source::Lead(lead) => (Some(lead.0), input.index),
        };
        Write {
            client: report.label & !Self::CHEAT,
            far: self.is_far,
            start_us: report.start.0,
            end_us: report.end.0,
            key: spend.key.0,
            tx: tx.0,
            signature: spend.signature,
            honest: report.label & Self::CHEAT == 0,
            has_settle: matches!(report.operation, Operation::Write { has_settle: true, .. }),
            coin: Coin {
                source: source.map(|summary| summary.id(self.network).0),
                parents: source.iter().flat_map(|summary| &summary.keys).map(|key| key.0).collect(),
                index: input.map_or(0, |input| input.index),
                amount: input.map_or(0, |input| input.amount.0),
                path: spend.origin.proof.0.iter().filter(|_| source.is_none()).map(sum).collect(),
            },
            inputs: spend.inputs().iter().map(|input| (input.key.0, input.amount.0)).collect(),
            sources: spend.inputs().iter().map(paid_by).collect(),
            root,
            ticket,
            outputs,
            result,
            cause,
            certificate: None,
            proof,
        }
    }

    fn settle(&self, report: &Report<'_>, tx: TxId, result: SettleResult) -> Settle {
        Settle {
            client: report.label & !Self::CHEAT,
            far: self.is_far,
            start_us: report.start.0,
            end_us: report.end.0,
            key: report.key.0,
            tx: tx.0,
            sent: matches!(report.operation, Operation::Settle { .. }),
            result,
            certificate: None,
        }
    }

    fn certificate(at: Time, certificate: &thistle_protocol::Certificate) -> Certificate {
        let acknowledgements = certificate.acknowledgements.iter().map(|signed| Acknowledgement {
            node: signed.signer,
            stage: signed.stage,
            name: Some(signed.statement.group).filter(|it| *it != certificate.statement.group),
            path: signed.path.clone(),
            signature: signed.signature,
        });
        Certificate {
            at_us: at.0,
            group: certificate.statement.group,
            acknowledgements: acknowledgements.collect(),
        }
    }

    fn read(&self, report: &Report<'_>, group: Option<&Group>, reading: Option<&Reading>) -> Read {
        let (result, spend, proof) = match reading {
            None => (ReadResult::Unavailable, None, None),
            Some(Reading::Absent) => (ReadResult::Absent, None, None),
            Some(Reading::Undecided(spend)) => (ReadResult::Pending, Some(spend), None),
            Some(Reading::Unsaved(spend)) => (ReadResult::Unsaved, Some(spend), None),
            Some(Reading::Valid(spend)) => (ReadResult::Valid, Some(spend), None),
            Some(Reading::Burnt { proof, saved }) => {
                (ReadResult::Burnt, saved.as_ref(), Some(pair(proof)))
            }
        };
        Read {
            client: report.label & !Self::CHEAT,
            far: self.is_far,
            group: group.map(Group::id),
            start_us: report.start.0,
            end_us: report.end.0,
            key: report.key.0,
            result,
            tx: spend.map(|spend| spend.signed(self.network).tx.0),
            proof,
        }
    }
}

fn settle_result(result: &Result<Settled, Error>) -> SettleResult {
    match result {
        Ok(Settled::Saved(_)) => SettleResult::Saved,
        Ok(Settled::Vouched) => SettleResult::Vouched,
        Ok(Settled::Unpaid) => SettleResult::Unpaid,
        Ok(Settled::Burnt) => SettleResult::Burnt,
        Ok(Settled::Contested { .. }) => SettleResult::Contested,
        Err(_) => SettleResult::Unknown,
    }
}

fn listing(group: &Group) -> Event {
    Event::Group {
        id: group.id(),
        members: group.members().iter().map(|seat| (seat.key, seat.stage)).collect(),
    }
}

fn sum(subtree: &Subtree) -> Sum {
    (subtree.hash, subtree.sum.0)
}

fn pair(proof: &BurnProof) -> crate::Proof {
    [proof.first, proof.second].map(|signed| (signed.tx.0, signed.signature))
}
