//! busy_inbox NETWORK.toml RATE SECONDS LAG_MS: posts to one watched inbox, lists it, and clears each note so much later.
//! Build it as a program of `thistle-lab`, in `src/bin`.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::Bookmarks;
use thistle_crypto::SecretKey;
use thistle_money::Note;
use thistle_protocol::Network;
use thistle_protocol::inbox::NoteId;
use thistle_runtime::Driver;

fn main() -> anyhow::Result<()> {
    let args = Vec::from_iter(std::env::args());
    let network = Network::from_toml(&std::fs::read_to_string(&args[1])?)?;
    let (rate, seconds): (u32, u32) = (args[2].parse()?, args[3].parse()?);
    let lag = Duration::from_millis(args[4].parse()?);
    let (mut driver, mut host) = Driver::host(&network)?;
    let (client, owner) = (host.client(), SecretKey::from_seed(&[1; 32]));
    let (posted, count) = (Rc::new(RefCell::new(VecDeque::new())), Rc::new(Cell::new(0)));
    let work = async {
        let (mut watch, start) = (client.watch(&owner), client.now());
        let (lister, inbox) = (client.clone(), owner.clone());
        let mut tasks = vec![client.spawn(async move {
            let mut bookmarks = Bookmarks::default();
            while let Ok((_, next)) = lister.list_since((&inbox).into(), |_| true, &bookmarks).await
            {
                bookmarks = next;
                lister.sleep(Duration::from_millis(300)).await;
            }
        })];
        for step in 0..seconds * 100 {
            client.sleep_until(start + Duration::from_millis(10) * step).await;
            while watch.try_next().is_some() {}
            for _ in 0..rate / 100 {
                let (poster, inbox) = (client.clone(), owner.public());
                let (posted, count) = (posted.clone(), count.clone());
                tasks.push(client.spawn(async move {
                    let note = Note(rand::random());
                    if poster.post(inbox, &note).await.is_ok() {
                        posted.borrow_mut().push_back((poster.now(), NoteId::of(&note)));
                        count.set(count.get() + 1);
                    }
                }));
            }
            let due = posted.borrow().partition_point(|(at, _)| *at + lag <= client.now());
            if due >= 256 {
                let ids = Vec::from_iter(posted.borrow_mut().drain(..256).map(|(_, id)| id));
                let (clearer, inbox) = (client.clone(), owner.clone());
                tasks.push(client.spawn(async move { _ = clearer.clear(&inbox, &ids).await }));
            }
        }
    };
    driver.block_on(&mut host, work)?;
    println!("{} posted", count.get());
    Ok(())
}
