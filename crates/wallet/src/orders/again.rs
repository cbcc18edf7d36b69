//! Asking for a refused id again.
//!
//! A late request and a new one could be the same bytes, and no clock tells them apart. So a request
//! names the refusal that it follows, which it can do only if it was made after it. The name holds the
//! life that the refusal began, and a check that only this wallet's refusal of this id can have.

use thistle_books::{InvalidPayment, Life, StopsHeard};

use super::Orders;
use crate::context::Result;

impl Orders {
    pub fn last_refusal(&self, id: &str) -> Result<Option<String>> {
        let next = self.read(|books| books.known_life(id))?;
        Ok((next > Life::FIRST && !next.is_closed()).then(|| self.name_refusal(id, next.number())))
    }

    pub fn last_refusal_before(&self, id: &str, began: StopsHeard) -> Result<Option<String>> {
        let is_later = self.read(|books| books.refused_at(id))? > Some(began);
        Ok(self.last_refusal(id)?.filter(|_| !is_later))
    }

    pub async fn is_paid_after(&self, id: &str, refusal: &mut Option<String>) -> Result<bool> {
        let followed = refusal.as_ref().and_then(|name| self.life_after(id, name).ok());
        let own = self.name_refusal(id, followed.map_or(0, Life::number) + 1);
        let is_paid = self.is_paid(id.to_owned()).await?;
        if self.last_refusal(id)?.as_ref() == Some(&own) {
            *refusal = Some(own);
        }
        Ok(is_paid)
    }

    fn name_refusal(&self, id: &str, life: u32) -> String {
        let keys = &self.keys;
        let check = keys.view.derive("thistle/refusal-name", &(keys.network, id, life));
        format!("{life}-{}", hex::encode(&check.0[..12]))
    }

    /// The life that the refusal with this name began.
    pub(super) fn life_after(&self, id: &str, name: &str) -> Result<Life, InvalidPayment> {
        let life = name.split_once('-').and_then(|(life, _)| life.parse().ok());
        let life = life.filter(|life| self.name_refusal(id, *life) == name);
        life.map(Life::new).ok_or(InvalidPayment::Refusal)
    }
}
