//! Catches a member that acknowledges two spends of one key, and has it evicted.

use std::collections::HashSet;

use thistle_crypto::PublicKey;
use thistle_money::Address;
use thistle_overlay::Stage;
use thistle_protocol::{Acknowledgement, Recent, Reply, Request};

use crate::Client;

/// Acknowledgements in each of two generations, of about 300 bytes each.
const GENERATION_ACKNOWLEDGEMENTS: usize = 2048;
/// The most incarnations that are being accused at once. A further one is let off.
const MAX_ACCUSED: usize = 16;

/// The latest acknowledgements that reached a host, unverified.
pub(crate) struct Evidence {
    seen: Recent<(Address, PublicKey), Acknowledgement>,
    accused: HashSet<(PublicKey, Stage)>,
}

impl Default for Evidence {
    fn default() -> Self {
        Self { seen: Recent::new(GENERATION_ACKNOWLEDGEMENTS), accused: HashSet::new() }
    }
}

impl Evidence {
    /// Returns an earlier acknowledgement that `new` conflicts with.
    fn insert(&mut self, new: &Acknowledgement) -> Option<Acknowledgement> {
        let name = (new.statement.address, new.signer);
        let earlier = self.seen.remove(&name);
        self.seen.insert(name, new.clone());
        earlier.filter(|earlier| earlier.conflicts_with(new))
    }
}

impl Client {
    /// Takes any acknowledgement from its signer, even one that no operation waits for any more.
    pub(crate) fn witness(&self, new: &Acknowledgement) {
        let mut evidence = self.shared.evidence.borrow_mut();
        let Some(earlier) = evidence.insert(new) else { return };
        let (culprit, pair) = ((new.signer, new.stage), Box::new([earlier, new.clone()]));
        if evidence.accused.len() < MAX_ACCUSED
            && !evidence.accused.contains(&culprit)
            && pair.iter().all(|one| one.verify(self.network().id()))
        {
            evidence.accused.insert(culprit);
            let client = self.clone();
            self.spawn(async move {
                client.accuse(pair).await;
                client.shared.evidence.borrow_mut().accused.remove(&culprit);
            });
        }
    }

    /// Shows the proof to the group of its address. Any honest member that has it sees the eviction
    /// through, and nothing here depends on that, so a failure is not reported.
    async fn accuse(&self, pair: Box<[Acknowledgement; 2]>) {
        let mut told = HashSet::new();
        let asking = self.ask_group(Request::Accuse(pair), |member, reply| {
            told.extend((reply == Reply::Done).then_some(member.key));
            (told.len() >= self.quorum().majority()).then_some(())
        });
        _ = asking.await;
    }
}
