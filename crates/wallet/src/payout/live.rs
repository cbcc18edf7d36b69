//! A list whose entries last only as long as their makers keep them.

use std::cell::RefCell;
use std::rc::{Rc, Weak};

#[derive(Default)]
pub(crate) struct Live<T>(RefCell<Vec<Weak<T>>>);

impl<T> Live<T> {
    #[must_use]
    pub fn add(&self, entry: T) -> Rc<T> {
        let (entry, mut entries) = (Rc::new(entry), self.0.borrow_mut());
        entries.retain(|it| it.strong_count() > 0);
        entries.push(Rc::downgrade(&entry));
        entry
    }

    pub fn all(&self) -> Vec<Rc<T>> {
        self.0.borrow().iter().filter_map(Weak::upgrade).collect()
    }
}
