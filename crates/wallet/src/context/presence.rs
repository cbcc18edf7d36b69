//! Whether the wallet is online, and for how long it may be.

use std::cell::Cell;

use super::Context;

#[derive(Default)]
pub(super) struct Presence {
    is_online: Cell<bool>,
    is_server: Cell<bool>,
    has_stayed: Cell<bool>,
}

impl Context {
    pub fn is_online(&self) -> bool {
        self.presence.is_online.get()
    }

    pub fn is_server(&self) -> bool {
        self.presence.is_server.get()
    }

    /// Whether it watches its spares, and takes the turn at the log as soon as it has money.
    pub fn stays(&self) -> bool {
        self.is_server() || self.presence.has_stayed.get()
    }

    pub fn set_online(&self, is_online: bool) {
        self.presence.is_online.set(is_online);
        self.presence.has_stayed.set(false);
    }

    pub fn set_server(&self) {
        self.presence.is_server.set(true);
    }

    pub fn set_stayed(&self) {
        self.presence.has_stayed.set(true);
    }
}
