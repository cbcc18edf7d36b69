//! The files of release 0.2.0 that no run has booked, as the guard sees them.
//!
//! Their names are guesses, and some wait only in this folder. So they are no items of the fold.

use std::collections::HashMap;

use thistle_books::log::Plain;
use thistle_books::payout::old;
use thistle_books::payout::old::{Knowledge, OldFile, birth};
use thistle_books::{Books, Order, Payment};
use thistle_payout_rules::{Dealing, Digest, Name, Payee, Place, Summary, names_near};
use thistle_store::StoreError;
use thistle_store::short::{List, Text};

use crate::context::Result;
use crate::orders::OpenOrder;
use crate::payout::Payouts;
use crate::payout::booking::Aim;

#[derive(Default)]
pub(crate) struct Unadopted {
    pub payouts: Vec<Summary>,
    pub dealings: HashMap<Payee, Vec<Dealing>>,
    /// One of them has paid under the id in hand.
    pub has_namesake: bool,
    /// Those that may have any id, and that their user has not waived.
    pub half_paid: Vec<Digest>,
}

impl Payouts {
    /// The batches that release 0.2.0 left waiting here.
    pub(in crate::payout) fn drafted_batches(&self) -> Result<Vec<Order>> {
        let order = |OpenOrder { id, recipients, .. }| {
            Order::new(&Payment { id: Some(id), recipients }, self.keys.network).ok()
        };
        Ok(self.orders.drafted_orders()?.into_iter().filter_map(order).collect())
    }

    /// For a check of the payout with this name. A batch that waits counts as paid.
    pub(in crate::payout) fn unadopted(&self, name: &Name, aim: Aim) -> Result<Unadopted> {
        let guesses = [names_near(name.as_str()), vec![name.as_str().to_owned()]].concat();
        let (waiting, mut all) = (self.drafted_batches()?, Unadopted::default());
        // That release had no guard. What it paid before a payout began says nothing against finishing that.
        let began = self.standing(name)?.born.filter(|_| aim != Aim::Amend);
        self.read(|books| {
            let files = books.old_files(self.keys.network, &guesses, &waiting)?;
            files.iter().try_for_each(|file| all.add(books, file, name, began))
        })?;
        Ok(all)
    }

    /// Logs that no payout to come corrects a file that may be half paid.
    pub(in crate::payout) async fn waive_half_paid(&self, name: &Name) -> Result<()> {
        for file in self.unadopted(name, Aim::Pay)?.half_paid {
            self.record(Plain::Attached { name: Text(waiver_of(file)), value: List(Vec::new()) })
                .await?;
        }
        Ok(())
    }
}

fn waiver_of(file: Digest) -> String {
    format!("waived:{}", file.batch_id(0))
}

impl Unadopted {
    fn add(
        &mut self,
        books: &Books,
        file: &OldFile,
        asked: &Name,
        began: Option<Place>,
    ) -> Result<(), StoreError> {
        let guessed = match &file.payout {
            old::Name::Given(id) => Name::new(id).ok(),
            _ => None,
        };
        // To that release each file was a payout of its own. Another under its id is likely a correction.
        let is_namesake = guessed.as_ref() == Some(asked);
        let mut payout = Summary {
            name: guessed.filter(|_| !is_namesake).unwrap_or(Name::of_file(file.digest)),
            number: u32::MAX - self.payouts.len() as u32,
            born: file.batches.iter().map(|(date, _)| birth(*date)).min(),
            is_reported: !is_namesake && !file.is_nameless(),
            is_from_archive: true,
            is_undated: true,
            ..Summary::default()
        };
        for (date, booking) in &file.batches {
            if books.payout_of(&booking.id)?.is_some() {
                continue;
            }
            payout.items += booking.rows.len() as u32;
            payout.is_reported &= books.knowledge_of(&booking.id)? > None
                && books.knowledge_of(&booking.id)? != Some(Knowledge::Found);
            let committed = Some(books.place_of_old(&booking.id)?);
            for (mark, _) in booking.rows.iter().copied().filter(|_| Some(birth(*date)) > began) {
                let dealing = Dealing { payout: payout.number, mark, committed };
                self.dealings.entry(mark.payee).or_default().push(dealing);
            }
        }
        if file.is_nameless()
            && payout.items > 0
            && !books.is_attachment_logged(&waiver_of(file.digest))?
        {
            self.half_paid.push(file.digest);
        }
        self.has_namesake |= is_namesake && payout.items > 0;
        self.payouts.extend((payout.items > 0 && payout.name != *asked).then_some(payout));
        Ok(())
    }
}
