//! Calls that take turns if they are about the same thing.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use tokio::sync::{Mutex, OwnedMutexGuard};

#[derive(Clone, Default)]
pub(crate) struct Turns(Arc<Mutex<HashMap<String, Weak<Mutex<()>>>>>);

impl Turns {
    /// Waits for the earlier calls about `name`.
    pub async fn take(&self, name: String) -> OwnedMutexGuard<()> {
        let mut all = self.0.lock().await;
        all.retain(|_, turn| turn.strong_count() > 0);
        let turn = all.get(&name).and_then(Weak::upgrade).unwrap_or_default();
        all.insert(name, Arc::downgrade(&turn));
        drop(all);
        turn.lock_owned().await
    }
}
