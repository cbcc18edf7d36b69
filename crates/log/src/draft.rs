//! The log as a leader extends it: which items go into which page, and what each head holds.

use std::collections::VecDeque;

use crate::format::{Item, Link, MAX_PAGE_BYTES, MAX_TAIL_BYTES, Mark, Name, Page};

/// Fewer bytes are cheaper to repeat in each head than to store as a page.
const LEAST_PAGE_BYTES: usize = 1024;
/// Every 8th page takes over the links to the 7 before it, every 64th also those to the 7 such pages
/// before those, and so on. So a head has few links, and any page is few fetches away.
const FAN_OUT: u64 = 8;
/// The most bytes that wait for a page. The rest stay in the outbox.
const MAX_UNCUT_BYTES: usize = FAN_OUT as usize * MAX_PAGE_BYTES;

/// A page that is being stored.
struct Cut {
    links: usize,
    end: Mark,
    bytes: usize,
}

pub(crate) struct Draft {
    /// How many pages a quorum has, with all before them. Only those may be named.
    pages: u64,
    links: Vec<Link>,
    /// The end of those pages, and the items after it.
    start: Mark,
    items: VecDeque<Item>,
    cuts: VecDeque<Cut>,
    uncut_bytes: usize,
    /// The end of the last head. No later one may be shorter.
    shown: u64,
}

impl Draft {
    pub fn new(pages: u64, tail: Page) -> Self {
        let (shown, Page { links, start, items }) = (tail.end(), tail);
        let uncut_bytes = items.iter().map(Item::encoded_bytes).sum();
        Self { pages, links, start, items: items.into(), cuts: VecDeque::new(), uncut_bytes, shown }
    }

    pub fn end(&self) -> u64 {
        self.start.entries + self.items.len() as u64
    }

    pub fn has_room(&self) -> bool {
        self.uncut_bytes < MAX_UNCUT_BYTES
    }

    pub fn push(&mut self, item: Item) {
        self.uncut_bytes += item.encoded_bytes();
        self.items.push_back(item);
    }

    /// How many of the head's links the next page takes over.
    fn links_of_next(&self) -> usize {
        let number = self.pages + self.cuts.len() as u64 + 1;
        let levels = number.trailing_zeros() / FAN_OUT.trailing_zeros();
        self.links.len().min(levels as usize * (FAN_OUT as usize - 1))
    }

    /// Whether there is enough for a page. One with links waits for their names.
    pub fn can_cut(&self) -> bool {
        let has_links = (self.pages + self.cuts.len() as u64 + 1).is_multiple_of(FAN_OUT);
        self.uncut_bytes >= LEAST_PAGE_BYTES && (!has_links || self.cuts.is_empty())
    }

    pub fn has_full_page(&self) -> bool {
        self.uncut_bytes >= MAX_PAGE_BYTES
    }

    pub fn cut(&mut self) -> Page {
        let start = self.cuts.back().map_or(self.start, |cut| cut.end);
        let uncut = self.items.range((start.entries - self.start.entries) as usize..);
        let items = Vec::from_iter(within(uncut, MAX_PAGE_BYTES).cloned());
        let bytes = items.iter().map(Item::encoded_bytes).sum();
        self.uncut_bytes -= bytes;
        let links = self.links[self.links.len() - self.links_of_next()..].to_vec();
        self.cuts.push_back(Cut { links: links.len(), end: start.after(&items), bytes });
        Page { links, start, items }
    }

    /// A quorum has the oldest page that was cut.
    pub fn stored(&mut self, name: Name) {
        let Cut { links, end, bytes } =
            self.cuts.pop_front().expect("only a page that was cut is stored");
        self.links.truncate(self.links.len() - links);
        self.links.push(Link { name, end: end.entries, bytes: bytes as u32 });
        self.items.drain(..(end.entries - self.start.entries) as usize);
        (self.pages, self.start) = (self.pages + 1, end);
    }

    /// Where the next head would end. Items that do not all fit wait for their page.
    fn reach(&self) -> u64 {
        let all_fit = within(self.items.iter(), MAX_TAIL_BYTES).count() == self.items.len();
        if all_fit { self.end() } else { self.shown.max(self.start.entries) }
    }

    pub fn has_more_to_show(&self) -> bool {
        self.reach() > self.shown
    }

    /// Whether the next head would bring all items that no head has had, and there are some.
    pub fn would_show_the_rest(&self) -> bool {
        self.shown < self.end() && self.reach() == self.end()
    }

    /// The next head's count of pages, and its tail.
    pub fn show(&mut self) -> (u64, Page) {
        self.shown = self.reach();
        let items =
            self.items.range(..(self.shown - self.start.entries) as usize).cloned().collect();
        (self.pages, Page { links: self.links.clone(), start: self.start, items })
    }
}

/// The first of `items` that together have at most so many bytes.
fn within<'a>(
    items: impl Iterator<Item = &'a Item>,
    most: usize,
) -> impl Iterator<Item = &'a Item> {
    items.scan(0, move |bytes, item| {
        *bytes += item.encoded_bytes();
        (*bytes <= most).then_some(item)
    })
}
