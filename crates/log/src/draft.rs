//! The log as a leader extends it: which items go into which page, and what each head holds.

use std::collections::VecDeque;
use std::ops::Range;

use futures_channel::oneshot;
use futures_util::future::try_join_all;

use crate::format::{Item, Link, MAX_PAGE_BYTES, MAX_TAIL_BYTES, Mark, Name, Page};

/// Fewer bytes are cheaper to repeat in each head than to store as a page.
const LEAST_PAGE_BYTES: usize = 1024;
/// A head that is appended to repeats nothing, so its pages may wait for this much more.
const APPENDED_BYTES: usize = 3 * 1024;
/// It also has room for what a busy leader adds while a page is being stored.
const MAX_APPENDED_TAIL_BYTES: usize = 13 * 1024;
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
    /// What those will be, once all that is cut is stored.
    planned: Vec<oneshot::Receiver<Link>>,
    /// The end of those pages, and the items after it.
    start: Mark,
    items: VecDeque<Item>,
    cuts: VecDeque<Cut>,
    uncut_bytes: usize,
    cut_bytes: usize,
    /// From the first item that a caller waits for to the last.
    awaited: Range<u64>,
    /// The end of the last head. No later one may be shorter.
    shown: u64,
    /// Heads are appended to.
    pub appends: bool,
}

impl Draft {
    pub fn new(pages: u64, tail: Page) -> Self {
        let (shown, Page { links, start, items }) = (tail.end(), tail);
        let uncut_bytes = items.iter().map(Item::encoded_bytes).sum();
        let known = |link: &Link| {
            let (sender, receiver) = oneshot::channel();
            let _ = sender.send(*link);
            receiver
        };
        let planned = links.iter().map(known).collect();
        Self {
            pages,
            links,
            planned,
            start,
            items: items.into(),
            cuts: VecDeque::new(),
            uncut_bytes,
            cut_bytes: 0,
            awaited: 0..0,
            shown,
            appends: false,
        }
    }

    fn extra_bytes(&self) -> usize {
        if self.appends { APPENDED_BYTES } else { 0 }
    }

    pub fn end(&self) -> u64 {
        self.start.entries + self.items.len() as u64
    }

    pub fn has_room(&self) -> bool {
        self.uncut_bytes < MAX_UNCUT_BYTES
    }

    pub fn unstored_bytes(&self) -> usize {
        self.uncut_bytes + self.cut_bytes
    }

    pub fn push(&mut self, item: Item, is_awaited: bool) {
        self.uncut_bytes += item.encoded_bytes();
        self.items.push_back(item);
        if is_awaited {
            let first = if self.has_awaited() { self.awaited.start } else { self.end() - 1 };
            self.awaited = first..self.end();
        }
    }

    /// Whether there is enough for a page. One with links waits for their names, and on a narrow link
    /// later pages would then go ahead of it. So it is cut early only if the `window` holds them all.
    pub fn can_cut(&self, window_bytes: usize) -> bool {
        let next = self.pages + self.cuts.len() as u64 + 1;
        let waits_for_names = next / FAN_OUT > (self.pages + 1) / FAN_OUT;
        self.uncut_bytes >= LEAST_PAGE_BYTES + self.extra_bytes()
            && (!waits_for_names || self.cut_bytes + MAX_PAGE_BYTES <= window_bytes)
    }

    pub fn has_full_page(&self) -> bool {
        self.uncut_bytes >= MAX_PAGE_BYTES
    }

    /// Cuts a page. The result has `store` put it away, once the pages that it links to have their names.
    pub fn cut<S: AsyncFnOnce(Page) -> Name>(
        &mut self,
        store: S,
    ) -> impl Future<Output = Link> + use<S> {
        let start = self.cuts.back().map_or(self.start, |cut| cut.end);
        let uncut = self.items.range((start.entries - self.start.entries) as usize..);
        let items = Vec::from_iter(within(uncut, MAX_PAGE_BYTES).cloned());
        let (bytes, end) = (items.iter().map(Item::encoded_bytes).sum(), start.after(&items));
        (self.uncut_bytes, self.cut_bytes) = (self.uncut_bytes - bytes, self.cut_bytes + bytes);
        let number = self.pages + self.cuts.len() as u64 + 1;
        let levels = number.trailing_zeros() / FAN_OUT.trailing_zeros();
        let kept = self.planned.len().saturating_sub(levels as usize * (FAN_OUT as usize - 1));
        let (links, (named, link)) = (self.planned.split_off(kept), oneshot::channel());
        self.planned.push(link);
        self.cuts.push_back(Cut { links: links.len(), end, bytes });
        async move {
            let links = try_join_all(links).await.expect("a turn drops all its pages at once");
            let name = store(Page { links, start, items }).await;
            let link = Link { name, end: end.entries, bytes: bytes as u32 };
            let _ = named.send(link);
            link
        }
    }

    /// A quorum has the oldest page that was cut.
    pub fn stored(&mut self, link: Link) {
        let Cut { links, end, bytes } =
            self.cuts.pop_front().expect("only a page that was cut is stored");
        self.links.truncate(self.links.len() - links);
        self.links.push(link);
        self.cut_bytes -= bytes;
        self.items.drain(..(end.entries - self.start.entries) as usize);
        (self.pages, self.start) = (self.pages + 1, end);
    }

    /// Where the next head would end. Items that do not all fit wait for their page, unless all that are awaited do.
    pub fn reach(&self) -> u64 {
        let most = if self.appends { MAX_APPENDED_TAIL_BYTES } else { MAX_TAIL_BYTES };
        let fitting = self.start.entries + within(self.items.iter(), most).count() as u64;
        let wanted = [self.end(), self.awaited.end].into_iter().find(|end| *end <= fitting);
        wanted.unwrap_or(0).max(self.shown).max(self.start.entries)
    }

    pub fn has_awaited_to_show(&self) -> bool {
        self.awaited.end > self.shown
    }

    pub fn has_awaited(&self) -> bool {
        !self.awaited.is_empty()
    }

    /// Whether the next head would have none of those, for want of a page.
    pub fn withholds_all_awaited(&self) -> bool {
        self.has_awaited() && self.reach() <= self.awaited.start
    }

    pub fn has_more_to_show(&self) -> bool {
        self.reach() > self.shown
    }

    /// Whether the next head would have all items.
    pub fn would_show_all(&self) -> bool {
        self.reach() == self.end()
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
