//! A group member's side of the draw.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{PublicKey, SecretKey};
use thistle_money::{Address, NetworkId, Spend, TxId};
use thistle_overlay::Quorum;

use crate::escrow::{Escrow, Shares, Stamp};
use crate::{Admission, Dealing, Draw, Plea, Share, Ticket};

/// What a joiner asks of the group at its draw key's address.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DrawRequest {
    /// Asks for the member's dealing.
    Deal {
        /// The draw's key.
        key: PublicKey,
    },
    /// Asks which of these dealings give the member a good share.
    Approve(Draw),
    /// Asks for the member's shares, now that the draw is saved.
    Reveal(Ticket),
    /// Asks a trustee to see that a sealed draw is written. Other trustees add the shares that they have.
    Entrust(Box<Escrow>, Shares),
    /// Asks a member at a second key to check the first, and to remember that it passed.
    Plead(Plea),
    /// Asks a member to take this draw as saved, now that its pardon is.
    Restore(Box<Spend>),
}

/// A member's answer. Lists follow the order of the request's dealings.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DrawReply {
    /// The member's dealing.
    Dealt(Dealing),
    /// Whether it holds a good share of each dealing, and when it said so.
    Approved(Vec<bool>, Stamp),
    /// Its good shares.
    Revealed(Vec<Option<Share>>),
    /// It will not answer.
    Refused(DrawRefusal),
    /// In place of shares: the draw has been opened, and the member keeps the result.
    Opened(Admission),
    /// It has taken the escrow, the plea or the pardoned draw.
    Taken,
}

/// Why a member takes no part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum DrawRefusal {
    /// It was asked to deal, and is not in the group.
    #[error("this node is not in the ticket's group; look the group up again")]
    NotInGroup,
    /// The draw is larger than any real one.
    #[error("the draw does not fit this network's group size")]
    Malformed,
    /// It knows no saved spend of the draw's key.
    #[error("this node does not know the draw to be saved; finish writing it, then ask again")]
    NotSaved,
    /// The saved spend of the draw's key fixes another draw.
    #[error("the key was spent on something other than this draw")]
    OtherTicket,
    /// An escrow is too old or not for this node, or what the request rests on has yet to pass its check.
    #[error("this node will not take that now; ask again, or have the draw approved again")]
    NotTaken,
}

/// What a node knows at [`DrawRequest::address`].
#[derive(Clone, Copy, Debug)]
pub struct Member<'a> {
    /// The node's own key.
    pub secret: &'a SecretKey,
    /// The network.
    pub network: NetworkId,
    /// The network's thresholds.
    pub quorum: Quorum,
    /// The group there, by the node's own roster, in any order.
    pub group: &'a [PublicKey],
    /// The transaction that the node knows to be *saved* there. A pending one will not do: the
    /// joiner could learn its position, and then sign another draw.
    pub saved: Option<TxId>,
    /// The node's clock.
    pub now: Stamp,
}

impl DrawRequest {
    /// Where the draw is kept.
    pub fn address(&self) -> Address {
        match self {
            Self::Deal { key } => Address::of(key),
            Self::Entrust(escrow, _) => Address::of(&escrow.key()),
            Self::Plead(plea) => Address::of(&plea.second),
            Self::Restore(spend) => spend.address(),
            Self::Approve(draw) | Self::Reveal(Ticket { draw, .. }) => Address::of(&draw.key),
        }
    }
}

/// A member's answer. It costs a Diffie-Hellman for each member of the group, so limit its rate.
pub fn answer(request: &DrawRequest, member: &Member) -> DrawReply {
    let &Member { secret, network, quorum, group, saved, now } = member;
    let reply = match request {
        DrawRequest::Deal { key } if group.contains(&secret.public()) => {
            Ok(DrawReply::Dealt(Dealing::new(secret, network, quorum, key, group)))
        }
        DrawRequest::Deal { .. } => Err(DrawRefusal::NotInGroup),
        DrawRequest::Approve(draw) => shares(draw, member)
            .map(|shares| DrawReply::Approved(shares.iter().map(Option::is_some).collect(), now)),
        // These take a memory, which only a node has.
        DrawRequest::Entrust(..) | DrawRequest::Plead(_) | DrawRequest::Restore(_) => {
            Err(DrawRefusal::NotTaken)
        }
        DrawRequest::Reveal(ticket) => match saved {
            None => Err(DrawRefusal::NotSaved),
            Some(saved) if ticket.transaction(network).id(network) == Ok(saved) => {
                shares(&ticket.draw, member).map(DrawReply::Revealed)
            }
            Some(_) => Err(DrawRefusal::OtherTicket),
        },
    };
    reply.unwrap_or_else(DrawReply::Refused)
}

fn shares(draw: &Draw, member: &Member) -> Result<Vec<Option<Share>>, DrawRefusal> {
    let Draw { key, dealings } = draw;
    if !draw.has_shape(member.quorum) {
        return Err(DrawRefusal::Malformed);
    }
    Ok(dealings.iter().map(|dealing| dealing.open(member.secret, member.network, key)).collect())
}
