//! Reading a log that has been given up, from whichever homes are left.

use crate::Error;
use crate::format::Head;
use crate::keys::QUORUM;
use crate::run::Run;

impl Run<'_> {
    /// Ends only if the owner halts, or the log moves.
    pub async fn keep_salvaging(&self) -> Error {
        loop {
            while !self.shared.salvages.any() {
                self.shared.changed.notified().await;
            }
            let callers = self.shared.salvages.take();
            let salvaged = self.salvage().await;
            callers.answer(&salvaged);
            if let Err(end @ (Error::Halted | Error::Moved)) = salvaged {
                return end;
            }
        }
    }

    async fn salvage(&self) -> Result<bool, Error> {
        let asked_at = self.folded();
        let (head, homes) = self.homes.peek_outside_stalls(&self.client()).await?;
        match self.catch_up(&Head { decided: head.tail.end(), ..head }, asked_at).await {
            // A leader needs only the other two, so a lone home may well be behind this copy.
            Err(Error::Contradicted) if homes < QUORUM => Ok(homes > 0),
            // What came before the missing page is folded.
            Err(Error::Unavailable) if !self.client().stalls().is_empty() => Ok(false),
            result => result.map(|_| homes > 0),
        }
    }
}
