//! An operator that joins, on the virtual network.

use std::{cell::Cell, rc::Rc, time::Duration};

use thistle_client::{Reading, Task};
use thistle_crypto::SecretKey;
use thistle_join::{JoinError, Step, join};
use thistle_money::{Amount, OneTimeKey, Source, WalletKeys};
use thistle_store::MemoryStore;
use thistle_ticket::{Admission, Admitted, draw_secret, payment};
use thistle_wallet::{Config, Seed, Wallet};
use thistle_world::{Id, Plan, Purse, World};

pub const SEED: Seed = Seed([4; 32]);
/// Another wallet, which owns genesis output 2.
pub const OTHER_SEED: Seed = Seed([5; 32]);
pub const FUNDS: Amount = Amount(10 * PRICE.0);
pub const PRICE: Amount = Amount::TOKEN;

/// An operator with a funded wallet and a new node key.
pub struct Operator {
    pub world: World,
    pub machine: Id,
    pub node: Id,
    pub secret: SecretKey,
    pub wallet_disk: MemoryStore,
    pub node_disk: MemoryStore,
    pub step: Rc<Cell<Option<Step>>>,
}

impl Operator {
    pub fn new(plan: Plan) -> Self {
        let keys = WalletKeys::from_seed(&SEED.0);
        let others =
            WalletKeys::from_seed(&OTHER_SEED.0).view().own_output(Source::Genesis, 2, FUNDS);
        let own = keys.view().own_output(Source::Genesis, 0, FUNDS);
        let outputs = vec![own, Purse::output(1, Amount(1)), others];
        let mut world = World::found(Plan { outputs, ticket_price: PRICE, ..plan });
        world.settle();
        let (machine, node) = (world.add_client(), world.new_node());
        let secret = world.secret(node).clone();
        let (wallet_disk, node_disk) = (MemoryStore::new(), MemoryStore::new());
        let operator =
            Self { world, machine, node, secret, wallet_disk, node_disk, step: Rc::default() };
        let (input, origin) = operator.world.genesis().output(0).unwrap();
        let wallet = operator.wallet();
        wallet.import_coin(keys.view().own_coin(input, origin).unwrap()).unwrap();
        wallet.flush().unwrap();
        wallet.close();
        operator
    }

    pub fn seeded(seed: u64) -> Self {
        Self::new(Plan { seed, ..Plan::default() })
    }

    pub fn wallet(&self) -> Wallet {
        let disk = Box::new(self.wallet_disk.clone());
        Wallet::open(self.world.client(self.machine), disk, &SEED, Config::default()).unwrap()
    }

    /// Starts `node join`, which gives the admission and what is left in the wallet.
    pub fn start(&self) -> Task<Result<(Admission, Amount), JoinError>> {
        let (client, wallet) = (self.world.client(self.machine), self.wallet());
        let (secret, mut disk, step) =
            (self.secret.clone(), self.node_disk.clone(), self.step.clone());
        self.world.spawn(self.machine, async move {
            let admission =
                join(&client, &wallet, &secret, &mut disk, |now| step.set(Some(now))).await?;
            wallet.sync().await.unwrap();
            Ok((admission, wallet.balance().spendable))
        })
    }

    pub fn reach(&mut self, step: Step) {
        assert!(self.world.run_until(Duration::from_secs(60), |_| self.step.get() == Some(step)));
    }

    pub fn crash(&mut self) {
        self.world.crash(self.machine);
        self.wallet_disk.crash();
        self.node_disk.crash();
        self.world.restart(self.machine);
    }

    pub fn draw_key(&self) -> OneTimeKey {
        OneTimeKey(draw_secret(&self.secret).public())
    }

    /// The drawing group.
    pub fn group(&self) -> Vec<Id> {
        self.world.group(self.draw_key().address())
    }

    /// Runs a join to its end, and checks that one price bought one unburnt ticket.
    pub fn finish(
        &mut self,
        task: Task<Result<(Admission, Amount), JoinError>>,
    ) -> (Admission, Admitted) {
        let (admission, left) = self.world.finish(task).unwrap();
        assert_eq!(left, Amount(FUNDS.0 - PRICE.0));
        let network = self.world.network().clone();
        let admitted = admission.verify(network.genesis(), network.quorum(), PRICE).unwrap();
        let (client, key) = (self.world.client(self.machine), OneTimeKey(self.secret.public()));
        match self.world.block_on(self.machine, async move { client.read(key).await }) {
            Ok(Reading::Valid(spend)) if admitted.is_vetted => {
                let ticket = spend.transaction().unwrap();
                assert_eq!(*ticket, payment(ticket.inputs[0], &self.draw_key().0));
            }
            Ok(Reading::Valid(spend)) => assert_eq!(spend.signed(network.id()).tx, admitted.tx),
            other => panic!("the ticket reads as {other:?}"),
        }
        (admission, admitted)
    }

    pub fn join(&mut self) -> (Admission, Admitted) {
        let task = self.start();
        self.finish(task)
    }

    pub fn assert_seated(&mut self, (admission, admitted): (Admission, Admitted)) {
        self.world.start_with(self.node, admission);
        let key = self.secret.public();
        let seat =
            |world: &World| world.roster().get(&key).copied().filter(|seat| seat.stage.is_live());
        assert!(self.world.run_until(Duration::from_secs(120), |world| seat(world).is_some()));
        assert_eq!(seat(&self.world).unwrap().position, admitted.position);
    }
}
