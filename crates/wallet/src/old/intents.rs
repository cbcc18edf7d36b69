//! Whether an intent in old slots may have been signed.
//!
//! It was signed only once each of its slots was decided for it, and a decided slot always shows its value
//! or the signature. So one that some slot does not show was never signed. One that all show may have been,
//! or may be held by a single member, and show to one copy only. It counts unless the log has a record of one
//! of its coins or ids, which only a copy that saw it missing there can have written.

use futures_util::future::join_all;
use thistle_books::Built;
use thistle_books::old::{Certainty, Intent, Lasting, Pointer, Value};
use thistle_crypto::PublicKey;
use thistle_money::TxId;

use super::Old;
use super::slots::{Shown, Unknown};
use crate::context::Result;

/// What a slot's value leads to.
pub(super) enum Trace {
    /// Nothing that was signed.
    Dead,
    /// An intent that was signed, or may have been.
    Intent(Intent, Certainty),
    /// A signed transaction, whose first coin's slot is gone.
    Signed(Pointer),
}

impl Old {
    pub(super) fn transaction_of(&self, intent: &Intent) -> Result<TxId> {
        Ok(Built::new(intent.plan.clone(), &intent.coins, &self.keys)?.id())
    }

    /// Looks at all its slots. `None` if one has gone to something else.
    pub(super) async fn judge(&self, intent: &Intent) -> Result<Option<Certainty>, Unknown> {
        let (looks, transaction) = (self.look_at_slots(intent).await, self.transaction_of(intent)?);
        if looks.iter().any(|it| matches!(it, Ok(Shown::Signature(id)) if *id == transaction)) {
            return Ok(Some(Certainty::Decided));
        }
        let (mut certainty, mut silence) = (Certainty::Shown, None);
        for (look, own) in looks.into_iter().zip(&intent.generations) {
            match look {
                Ok(Shown::Slot { generation, value, .. }) if generation <= *own => match value {
                    Some(value) if generation == *own && value.is_of(&intent.plan.entropy) => {}
                    Some(_) if generation == *own => return Ok(None),
                    _ => certainty = Certainty::Undecided,
                },
                Ok(_) => return Ok(None),
                Err(unknown) => silence = Some(unknown),
            }
        }
        match (silence, certainty) {
            (None, _) => Ok(Some(certainty)),
            // It was never signed, and the silent slot may have gone to a rival that was.
            (Some(_), Certainty::Undecided) => Ok(None),
            (Some(unknown), _) => Err(unknown),
        }
    }

    async fn look_at_slots(&self, intent: &Intent) -> Vec<Result<Shown, Unknown>> {
        let coins = intent.coins.iter().map(|coin| coin.input.key.0);
        let ids = intent.plan.ids().map(|id| self.keys.owner(&Lasting::Id(id)));
        join_all(coins.chain(ids).map(|owner: PublicKey| self.look_at(owner))).await
    }

    pub(super) async fn trace(&self, value: Value) -> Result<Trace, Unknown> {
        let intent = match value {
            Value::Void | Value::Refused { .. } | Value::Closed => return Ok(Trace::Dead),
            Value::Intent(intent) => intent,
            Value::Pointer(pointer) => {
                let lead = self.keys.lead_of(&pointer);
                match self.look_at(lead.0).await? {
                    Shown::Slot { value: Some(Value::Intent(intent)), .. }
                        if intent.plan.entropy == pointer.entropy =>
                    {
                        intent
                    }
                    Shown::Signature(id) if id == pointer.transaction => {
                        return Ok(match self.find_plan(lead, id).await? {
                            Some(intent) => Trace::Intent(intent, Certainty::Decided),
                            None => Trace::Signed(pointer),
                        });
                    }
                    _ => return Ok(Trace::Dead),
                }
            }
        };
        Ok(match self.judge(&intent).await? {
            None | Some(Certainty::Undecided) => Trace::Dead,
            Some(certainty) => Trace::Intent(intent, certainty),
        })
    }
}
