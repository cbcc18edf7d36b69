//! Where a peer is, and how much may be sent there before it has proved that.

use std::net::SocketAddr;

use crate::{
    datagram, frame,
    limits::{
        AMPLIFICATION, COLD_REPLY_BYTES, COLD_REQUEST_BYTES, DATAGRAM_BYTES, NETWORK_HEADER_BYTES,
        VALIDATION_MICROS,
    },
};

/// What a datagram costs in credit beside its messages, at most.
const ENVELOPE_BYTES: usize =
    NETWORK_HEADER_BYTES + datagram::OVERHEAD_BYTES + 2 * frame::CONTROL_BYTES;
/// Messages leave enough credit for two bare challenges, as one may be lost.
const RESERVE_BYTES: usize = 2 * ENVELOPE_BYTES;
/// Credit stops growing here, so that it cannot be saved up for one burst.
const CREDIT_BYTES: usize = 8 * 1024;

const _: () = {
    let fragment_heads = 2 * 24;
    let cost = COLD_REPLY_BYTES + fragment_heads + 2 * ENVELOPE_BYTES;
    assert!(cost + RESERVE_BYTES <= AMPLIFICATION * COLD_REQUEST_BYTES);
};

pub(crate) struct Path {
    pub address: SocketAddr,
    state: State,
}

enum State {
    /// We are the first to speak, or have forgotten the peer.
    Unheard,
    /// Datagrams came from here, but their source may be forged.
    Claimed {
        heard_micros: u64,
        credit_bytes: usize,
    },
    Validated {
        heard_micros: u64,
    },
}

impl Path {
    pub fn unheard(address: SocketAddr) -> Self {
        Self { address, state: State::Unheard }
    }

    pub fn validated(address: SocketAddr, now_micros: u64) -> Self {
        Self { address, state: State::Validated { heard_micros: now_micros } }
    }

    pub fn is_validated(&self) -> bool {
        matches!(self.state, State::Validated { .. })
    }

    pub fn is_unheard(&self) -> bool {
        matches!(self.state, State::Unheard)
    }

    pub fn is_heard_within(&self, now_micros: u64, span_micros: u64) -> bool {
        match self.state {
            State::Unheard => false,
            State::Claimed { heard_micros, .. } | State::Validated { heard_micros } => {
                now_micros < heard_micros + span_micros
            }
        }
    }

    /// Forgets a peer that has been silent for too long, and says whether it did.
    pub fn lapse(&mut self, now_micros: u64) -> bool {
        let is_over = !self.is_unheard() && !self.is_heard_within(now_micros, VALIDATION_MICROS);
        if is_over {
            *self = Self::unheard(self.address);
        }
        is_over
    }

    /// Counts a new, authentic datagram from this address.
    pub fn hear(&mut self, now_micros: u64, datagram_bytes: usize) {
        self.state = if self.is_validated() {
            State::Validated { heard_micros: now_micros }
        } else {
            let credit_bytes = CREDIT_BYTES.min(self.credit() + AMPLIFICATION * datagram_bytes);
            State::Claimed { heard_micros: now_micros, credit_bytes }
        };
    }

    fn credit(&self) -> usize {
        match self.state {
            State::Claimed { credit_bytes, .. } => credit_bytes,
            _ => 0,
        }
    }

    /// How many bytes of frames the next datagram to this unvalidated address may carry.
    pub fn room(&self) -> usize {
        self.credit().saturating_sub(RESERVE_BYTES + ENVELOPE_BYTES)
    }

    /// Whether sending `frame_bytes` would leave too little for one more full datagram. Validating
    /// only then spares most cold clients the extra datagram, and spares pushes the wait.
    pub fn is_short_after(&self, frame_bytes: usize) -> bool {
        self.room() < frame_bytes + DATAGRAM_BYTES
    }

    /// Pays for a datagram with `frame_bytes` of messages to this unvalidated address.
    pub fn spend(&mut self, frame_bytes: usize) -> bool {
        let State::Claimed { credit_bytes, .. } = &mut self.state else { return false };
        credit_bytes
            .checked_sub(ENVELOPE_BYTES + frame_bytes)
            .map(|left| *credit_bytes = left)
            .is_some()
    }
}
