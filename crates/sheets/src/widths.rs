//! A separator in a name moves the cells after it, and a missing one moves them back. If that changes the
//! amount or the memo, and leaves the address, only the rows' widths show it.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::record::Record;

/// Where the header has what is paid.
#[derive(Clone, Copy)]
pub struct Columns {
    pub count: usize,
    pub address: usize,
    pub amount: usize,
    pub memo: Option<usize>,
}

/// What is wrong with the rows of each width.
#[derive(Default)]
pub struct OddWidths(BTreeMap<usize, String>);

impl OddWidths {
    /// None is odd unless some row has a second reading. Nothing shows which width is right, so each but
    /// the commonest is refused, and names a row to compare with.
    pub fn of(records: &[Record], columns: Columns) -> Self {
        let mut lines = BTreeMap::<_, Vec<_>>::new();
        records.iter().for_each(|it| lines.entry(it.len()).or_default().push(it.line));
        let (Some(&least), Some(&most)) = (lines.keys().next(), lines.keys().next_back()) else {
            return Self::default();
        };
        if !records.iter().any(|it| columns.may_have_moved(it, least, most)) {
            return Self::default();
        }
        let mut commonest = Vec::from_iter(&lines);
        commonest.sort_by_key(|it| it.1.len());
        let problem = |(&width, own): (&usize, &Vec<u64>)| {
            let other = match commonest.iter().rfind(|it| *it.0 != width) {
                Some((_, theirs)) if theirs.len() < own.len() && width <= columns.count => {
                    return None;
                }
                Some((cells, theirs)) => format!("row {} has {cells}", theirs[0]),
                None => format!("the header has {}", columns.count),
            };
            let problem = format!(
                "it has {width} cells, and {other}, so some may stand in the wrong column; compare the \
                 two, quote any text that has a separator, and only then give all rows the header's cells"
            );
            Some((width, problem))
        };
        Self(lines.iter().filter_map(problem).collect())
    }

    pub fn check(&self, record: &Record) -> Result<(), String> {
        self.0.get(&record.len()).cloned().map_or(Ok(()), Err)
    }
}

impl Columns {
    /// The file's rows have from `least` to `most` cells.
    fn may_have_moved(self, record: &Record, least: usize, most: usize) -> bool {
        let Self { count, address, amount, memo } = self;
        let surplus = record.len() - least.min(count);
        let lack = most.min(count).saturating_sub(record.len());
        let sticks_out = record.len() > least.max(count);
        let cells = |columns: Range<usize>| columns.map_while(|it| record.get(it)).map(str::trim);
        let follows_text = |column: usize| column > address + 1 && column != amount + 1;

        let near = amount.saturating_sub(lack).max(address + 1)..amount + 1 + surplus;
        let has_other_number = cells(near).filter(|it| may_be_a_number(it)).count() > 1;
        let has_other_memo = |memo: usize| {
            let has_text_from = |first| cells(first..memo + 1 + surplus).any(|it| !it.is_empty());
            match follows_text(memo) {
                true => lack > 0 || sticks_out || (surplus > 0 && has_text_from(memo)),
                false => sticks_out && memo > address && has_text_from(memo + 1),
            }
        };
        (follows_text(amount) && (sticks_out || has_other_number))
            || memo.is_some_and(has_other_memo)
    }
}

/// A mistyped one counts too.
fn may_be_a_number(cell: &str) -> bool {
    cell.chars().find(|it| it.is_alphanumeric()).is_some_and(char::is_numeric)
}
