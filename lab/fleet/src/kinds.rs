//! Counts one thread's messages by kind. Kinds are named after their variants, so a new one needs no code here.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    fmt::Debug,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    mem::{Discriminant, discriminant},
    sync::{Arc, Mutex, MutexGuard},
};

use thistle_membership::wire;
use thistle_protocol::{Message, replication};

/// Counts by name.
pub type Kinds = BTreeMap<String, u64>;

/// In the order in which the kinds were first seen.
#[derive(Default)]
pub struct Counts {
    ids: Vec<(Discriminant<Message>, u64)>,
    pub named: Vec<(String, u64)>,
}

thread_local! {
    static SENT: RefCell<Sent> = RefCell::default();
    /// The requests that the product's own wallet programs made of this node.
    pub static FROM_OUTSIDE: RefCell<Counts> = RefCell::default();
    static HAS_NEWS: Cell<bool> = const { Cell::new(false) };
}

/// Whether a request has come from outside since the last call. Those are counted for single commands.
pub fn take_news_from_outside() -> bool {
    HAS_NEWS.take()
}

/// What a thread has sent, with the threads that work for it.
#[derive(Clone, Default)]
pub struct Sent(Arc<Mutex<Counts>>);

impl Sent {
    /// The calling thread's.
    pub fn here() -> Self {
        SENT.with_borrow(Self::clone)
    }

    /// Counts here what the sockets send that the calling thread goes on to open.
    pub fn include_this_thread(&self) {
        SENT.set(self.clone());
    }

    pub(crate) fn counts(&self) -> MutexGuard<'_, Counts> {
        self.0.lock().expect("no holder panics")
    }
}

pub fn count_from_outside(message: &Message) {
    HAS_NEWS.set(true);
    FROM_OUTSIDE.with_borrow_mut(|counts| counts.add(message));
}

impl Counts {
    pub fn add(&mut self, message: &Message) {
        let (part, name): (u64, &dyn Fn() -> String) = match message {
            Message::Request { body, .. } => (tag(body.inner()), &|| variant(body.inner())),
            Message::Reply { body, .. } => (tag(body), &|| variant(body)),
            Message::Replication(replication::Message::Query(_, body)) => {
                (tag(body), &|| variant(body))
            }
            Message::Replication(body) => (!tag(body), &|| variant(body)),
            // The byte after the version is the variant.
            Message::Membership(bytes) => (bytes.get(1).copied().unwrap_or(0).into(), &|| {
                wire::Message::decode(bytes).map(|body| variant(&body)).unwrap_or_default()
            }),
            _ => (0, &String::new),
        };
        let id = (discriminant(message), part);
        let place = self.ids.iter().position(|known| *known == id).unwrap_or_else(|| {
            let name = format!("{}.{}", variant(message), name());
            self.named.push((name.trim_end_matches('.').to_owned(), 0));
            self.ids.push(id);
            self.ids.len() - 1
        });
        self.named[place].1 += 1;
    }
}

fn tag<T>(value: &T) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(discriminant(value))
}

fn variant(value: &impl Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphanumeric).collect()
}

#[cfg(test)]
mod tests {
    use thistle_crypto::Hash;
    use thistle_money::Address;
    use thistle_overlay::GroupId;
    use thistle_protocol::Request;

    use super::*;

    #[test]
    fn messages_are_counted_under_the_names_of_their_variants() {
        let group = borsh::from_slice::<GroupId>(&[0; size_of::<GroupId>()]).unwrap();
        let request = |body| Message::request(0, group, body);
        let read = || request(Request::Read(Address(Hash(rand::random()))));
        let pong = Message::Membership(
            wire::Message::Pong { nonce: 1, levels: Default::default() }.encode(),
        );
        let mut counts = Counts::default();
        [read(), pong, request(Request::Payout), read()].iter().for_each(|it| counts.add(it));
        let named = [("Request.Read", 2), ("Membership.Pong", 1), ("Request.Payout", 1)];
        assert_eq!(counts.named, named.map(|(name, count)| (name.to_owned(), count)));
    }
}
