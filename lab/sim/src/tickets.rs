//! New nodes, which buy real tickets, with interruptions, and are started at some later moment.

use rand::seq::IndexedMutRandom;
use thistle_client::Task;
use thistle_ticket::Admission;
use thistle_world::{Id, Purse};

use crate::trial::Trial;

/// A node that is buying its ticket, or has it and waits.
struct Buyer {
    node: Id,
    fare: Purse,
    /// `None` while its operator is away.
    purchase: Option<Task<Admission>>,
}

pub struct Tickets {
    /// Coins for tickets that are not bought yet.
    fares: Vec<Purse>,
    buyers: Vec<Buyer>,
}

impl Tickets {
    pub fn new(fares: Vec<Purse>) -> Self {
        Self { fares, buyers: Vec::new() }
    }

    pub fn is_buyer(&self, id: Id) -> bool {
        self.buyers.iter().any(|buyer| buyer.node == id)
    }

    pub fn unfinished(&self) -> Option<String> {
        self.buyers.first().map(|buyer| format!("{:?} has no ticket yet", buyer.node))
    }
}

impl Trial {
    pub fn buy_ticket(&mut self) -> Option<()> {
        let fare = self.tickets.fares.pop()?;
        let (node, purchase) = self.world.buy_ticket(self.duels.honest_client, fare.clone());
        self.world.trace(format_args!("{node:?} buys a ticket at {}", fare.key().address()));
        self.tickets.buyers.push(Buyer { node, fare, purchase: Some(purchase) });
        Some(())
    }

    /// Kills a join, of which only the key and the coin are left, or resumes one.
    pub fn interrupt_join(&mut self) -> Option<()> {
        let buyer = self.tickets.buyers.choose_mut(&mut self.random)?;
        self.world.trace(format_args!("the join of {:?} stops or resumes", buyer.node));
        match buyer.purchase.take() {
            Some(purchase) => purchase.abort(),
            None => {
                buyer.purchase =
                    Some(self.world.redeem(self.duels.honest_client, buyer.fare.clone()))
            }
        }
        Some(())
    }

    pub fn resume_joins(&mut self) {
        for Buyer { fare, purchase, .. } in &mut self.tickets.buyers {
            purchase
                .get_or_insert_with(|| self.world.redeem(self.duels.honest_client, fare.clone()));
        }
    }

    /// Starts a node that has its ticket.
    pub fn join(&mut self) -> Option<()> {
        let has_ticket = |buyer: &Buyer| buyer.purchase.as_ref().is_some_and(Task::is_finished);
        let index = self.tickets.buyers.iter().position(has_ticket)?;
        let Buyer { node, purchase, .. } = self.tickets.buyers.remove(index);
        self.world.start_with(node, purchase?.try_take()?);
        Some(())
    }
}
