//! The dealings that a joiner pays for, and their opening.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::PublicKey;
use thistle_money::{Amount, Genesis, Outcome};
use thistle_overlay::Quorum;

use crate::{
    Admission, Dealing, DrawReply, Form, Share, Ticket, admission::Revealed, sharing::recover,
};

/// The dealings that decide one node's position.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Draw {
    /// The key that signs for it, and at whose address it is made. In release 0.1.0 that was the
    /// node key.
    pub key: PublicKey,
    /// From distinct dealers. `f+1` of them must be in the group that saves the draw, so taking
    /// more lets the draw outlive some of its dealers.
    pub dealings: Vec<Dealing>,
}

impl Draw {
    /// All who were given a share.
    pub fn holders(&self) -> BTreeSet<PublicKey> {
        self.dealings.iter().flat_map(Dealing::holders).collect()
    }

    /// Whether the holders that are `present` have enough shares of every secret, whichever `liars` of them keep theirs.
    pub fn can_open(&self, liars: usize, present: impl Fn(&PublicKey) -> bool) -> bool {
        let has_enough =
            |it: &Dealing| it.holders().filter(&present).count() >= it.commitments.len() + liars;
        self.dealings.iter().all(has_enough)
    }
}

/// Collects revealed shares until every secret of a draw is known.
pub struct Opening {
    ticket: Ticket,
    /// For each dealing, the good shares so far, by holder index.
    shares: Vec<Vec<(usize, Share)>>,
}

impl Opening {
    /// Starts with no shares.
    pub fn new(ticket: Ticket) -> Self {
        Self { shares: vec![Vec::new(); ticket.draw.dealings.len()], ticket }
    }

    /// The ticket whose draw this opens.
    pub fn ticket(&self) -> &Ticket {
        &self.ticket
    }

    /// Takes an answer to [`Reveal`](crate::DrawRequest::Reveal). Gives the ticket's admission,
    /// verified, if the answer shows or completes it.
    pub fn hear(
        &mut self,
        from: &PublicKey,
        reply: DrawReply,
        genesis: &Genesis,
        quorum: Quorum,
        price: Amount,
    ) -> Option<Admission> {
        let admission = match reply {
            DrawReply::Opened(admission) => admission,
            DrawReply::Revealed(shares) => {
                self.add(from, &shares);
                self.admission()?
            }
            _ => return None,
        };
        let tx = self.ticket.transaction(genesis.id()).id(genesis.id()).ok()?;
        (admission.verify(genesis, quorum, price).ok()?.tx == tx).then_some(admission)
    }

    /// Takes what `holder` revealed. False and repeated shares are ignored.
    pub fn add(&mut self, holder: &PublicKey, revealed: &[Option<Share>]) {
        for ((dealing, shares), share) in
            self.ticket.draw.dealings.iter().zip(&mut self.shares).zip(revealed)
        {
            if let (Some(index), Some(share)) = (dealing.index_of(holder), share)
                && shares.len() < dealing.commitments.len()
                && shares.iter().all(|(known, _)| *known != index)
                && share.matches(index, &dealing.commitments)
            {
                shares.push((index, *share));
            }
        }
    }

    /// The admission, once every dealing has enough shares.
    pub fn admission(&self) -> Option<Admission> {
        let open = |(dealing, shares): (&Dealing, &Vec<(usize, Share)>)| {
            (shares.len() == dealing.commitments.len()).then(|| Revealed {
                dealer: dealing.dealer,
                secret: recover(shares),
                body: dealing.body(),
                signature: dealing.signature,
            })
        };
        let Ticket { draw, coin, form } = &self.ticket;
        let dealings = draw.dealings.iter().zip(&self.shares).map(open).collect::<Option<_>>()?;
        let record =
            (*form != Form::Digest).then(|| (draw.key, Outcome::hash_draw(&self.ticket.bytes())));
        Some(Admission { node: coin.key.0, coin: *coin, dealings, record })
    }
}
