//! A map bounded in bytes and in age, which drops its oldest entries.

use std::{collections::BTreeMap, hash::Hash};

use foldhash::HashMap;

/// Charged for each entry beside its contents, so that tiny entries are bounded too.
const ENTRY_BYTES: usize = 256;

pub(crate) struct Pool<K, V> {
    entries: HashMap<K, Entry<V>>,
    by_age: BTreeMap<Age, K>,
    insertions: u64,
    bytes: usize,
    limit_bytes: usize,
    lifetime_micros: u64,
}

/// When an entry expires, then a serial number to break ties.
type Age = (u64, u64);

struct Entry<V> {
    age: Age,
    bytes: usize,
    value: V,
}

impl<K: Copy + Eq + Hash, V> Pool<K, V> {
    pub fn new(limit_bytes: usize, lifetime_micros: u64) -> Self {
        let (entries, by_age) = Default::default();
        Self { entries, by_age, insertions: 0, bytes: 0, limit_bytes, lifetime_micros }
    }

    pub fn take(&mut self, key: &K) -> Option<V> {
        let entry = self.entries.remove(key)?;
        self.by_age.remove(&entry.age);
        self.bytes -= entry.bytes;
        Some(entry.value)
    }

    /// Stores `value` as the youngest entry.
    pub fn put(&mut self, now_micros: u64, key: K, value: V, value_bytes: usize) {
        self.take(&key);
        self.insertions += 1;
        let age = (now_micros + self.lifetime_micros, self.insertions);
        let bytes = value_bytes + ENTRY_BYTES;
        self.bytes += bytes;
        self.by_age.insert(age, key);
        self.entries.insert(key, Entry { age, bytes, value });
        self.trim(now_micros);
    }

    /// Whether a value of this size would push out no other.
    pub fn has_room(&self, value_bytes: usize) -> bool {
        self.bytes + value_bytes + ENTRY_BYTES <= self.limit_bytes
    }

    /// Takes the oldest entry if it has expired, and says when it did.
    pub fn pop_expired(&mut self, now_micros: u64) -> Option<(u64, K, V)> {
        let (&(expiry_micros, _), &key) =
            self.by_age.first_key_value().filter(|(age, _)| age.0 <= now_micros)?;
        Some((expiry_micros, key, self.take(&key)?))
    }

    pub fn trim(&mut self, now_micros: u64) {
        // An emptied tree keeps its root, which would be fetched from memory in every turn.
        while !self.by_age.is_empty()
            && let Some((&(expiry_micros, _), &key)) = self.by_age.first_key_value()
            && (expiry_micros <= now_micros || self.bytes > self.limit_bytes)
        {
            self.take(&key);
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}
