//! The set-up that the test programs `node` and `rushes` share.

use std::time::Duration;

use thistle_client::{Client, Error};
use thistle_money::{Lock, Spend};
use thistle_world::{Id, Plan, World};

pub const SOON: Duration = Duration::from_secs(10);

/// A settled network, and one client of it.
pub struct Scene {
    pub world: World,
    pub client: Id,
}

impl Scene {
    pub fn of(plan: Plan) -> Self {
        let mut world = World::found(plan);
        world.settle();
        Self { client: world.add_client(), world }
    }

    pub fn write(&mut self, spend: &Spend) -> Result<(), Error> {
        let (client, spend) = (self.world.client(self.client), spend.clone());
        self.world.block_on(self.client, async move { write(&client, &spend).await })
    }
}

/// Writes a spend and its settle, if it has one. It brings no certificates, so its members read its parents.
pub async fn write(client: &Client, spend: &Spend) -> Result<(), Error> {
    let has_settle = spend.transaction().is_none_or(|it| !it.outputs().is_empty());
    let vouches = client.write_with(spend, Vec::new(), has_settle).await?.short;
    if has_settle {
        client.settle(lock(spend), Some(vouches), SOON).await?.saved()?;
    }
    Ok(())
}

pub fn lock(spend: &Spend) -> Lock {
    Lock { key: spend.key, tx: spend.signed().unwrap().tx }
}
