//! A bounded cache.

use std::hash::Hash;

use foldhash::HashMap;

/// Remembers at least the last `capacity` insertions since it was last aged, and at most twice that.
pub struct Recent<K, V> {
    new: HashMap<K, V>,
    old: HashMap<K, V>,
    capacity: usize,
}

impl<K: Hash + Eq, V> Recent<K, V> {
    /// An empty cache, which allocates nothing yet.
    pub fn new(capacity: usize) -> Self {
        Self { new: HashMap::default(), old: HashMap::default(), capacity }
    }

    /// The value under `key`. Looking does not keep it longer.
    pub fn get(&self, key: &K) -> Option<&V> {
        self.new.get(key).or_else(|| self.old.get(key))
    }

    /// Remembers `value`, and may forget the older half.
    pub fn insert(&mut self, key: K, value: V) {
        self.make_room();
        self.new.insert(key, value);
    }

    /// The value under `key`, which starts as `first()` and counts as newly inserted.
    pub fn entry(&mut self, key: K, first: impl FnOnce() -> V) -> &mut V {
        self.make_room();
        let old = &mut self.old;
        self.new.entry(key).or_insert_with_key(|key| old.remove(key).unwrap_or_else(first))
    }

    fn make_room(&mut self) {
        if self.new.len() >= self.capacity {
            std::mem::swap(&mut self.old, &mut self.new);
            self.new.clear();
        }
    }

    /// Forgets `key`, and returns its newest value.
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let old = self.old.remove(key);
        self.new.remove(key).or(old)
    }

    /// How many it has taken since it last forgot any.
    pub fn newer_count(&self) -> usize {
        self.new.len()
    }

    /// Forgets the older half. Twice over, this gives the memory of a burst back.
    pub fn age(&mut self) {
        self.old = std::mem::take(&mut self.new);
    }
}
