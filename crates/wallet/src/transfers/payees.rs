//! The inboxes of those whom this run has lately paid. Each takes two curve multiplications to find.

use std::cell::RefCell;

use thistle_client::Inbox;
use thistle_money::PublicKeys;
use thistle_protocol::Recent;

use super::Transfers;

const REMEMBERED_PAYEES: usize = 2048;

pub(crate) struct Payees(RefCell<Recent<PublicKeys, Inbox>>);

impl Default for Payees {
    fn default() -> Self {
        Self(Recent::new(REMEMBERED_PAYEES).into())
    }
}

impl Transfers {
    pub(super) async fn inbox_of(&self, payee: PublicKeys) -> Inbox {
        if let Some(inbox) = self.payees.0.borrow().get(&payee) {
            return *inbox;
        }
        let address = payee.address(self.keys.network);
        let inbox = self.client().compute(move || Inbox::of(&address)).await;
        self.payees.0.borrow_mut().insert(payee, inbox);
        inbox
    }
}
