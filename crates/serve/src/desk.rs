//! The way to the wallet, which lives on its host's thread.

use thistle_client::Client;
use thistle_wallet::Wallet;
use tokio::sync::{mpsc, oneshot};

use crate::failure::Failure;

/// Requests that may wait for the wallet's thread.
const QUEUED_JOBS: usize = 4096;

type Job = Box<dyn FnOnce(Wallet, &Client) + Send>;

#[derive(Clone)]
pub(crate) struct Desk(mpsc::Sender<Job>);

pub(crate) struct Queue(mpsc::Receiver<Job>);

impl Desk {
    pub fn new() -> (Self, Queue) {
        let (jobs, queue) = mpsc::channel(QUEUED_JOBS);
        (Self(jobs), Queue(queue))
    }

    /// Starts `job` beside the wallet's own tasks. An error means that it never started; once it
    /// has, it runs to its end whether or not anyone waits for the result.
    pub fn start<T: Send + 'static>(
        &self,
        job: impl AsyncFnOnce(Wallet, Client) -> T + Send + 'static,
    ) -> Result<oneshot::Receiver<T>, Failure> {
        let (sender, result) = oneshot::channel();
        let job: Job = Box::new(|wallet, client| {
            let own_client = client.clone();
            drop(client.spawn(async { drop(sender.send(job(wallet, own_client).await)) }))
        });
        self.0.try_send(job).map_err(|_| Failure::busy())?;
        Ok(result)
    }

    /// The result of a job that moves no money.
    pub async fn run<T: Send + 'static>(
        &self,
        job: impl AsyncFnOnce(Wallet, Client) -> T + Send + 'static,
    ) -> Result<T, Failure> {
        self.start(job)?.await.map_err(|_| Failure::busy())
    }

    /// The answer to a question that needs no network.
    pub async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&Wallet) -> T + Send + 'static,
    ) -> Result<T, Failure> {
        self.run(async move |wallet, _| question(&wallet)).await
    }
}

impl Queue {
    pub async fn serve(mut self, wallet: &Wallet, client: &Client) {
        while let Some(job) = self.0.recv().await {
            job(wallet.clone(), client);
        }
    }
}
