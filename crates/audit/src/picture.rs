//! Draws the transactions around one payment, as SVG.

use std::collections::{BTreeMap, VecDeque};

use thistle_crypto::Hash;
use thistle_money::{Amount, Effect, OneTimeKey, Source, Transaction, TxId};
use thistle_store::StoreError;

use crate::{
    Error, Walker,
    cache::{Cache, Cursor, Entry, Verdict},
};

/// Generations drawn on each side of the payment.
const GENERATIONS: i32 = 3;
/// Boxes in one generation. More could not be read.
const MAX_ROWS: usize = 6;

const BOX_WIDTH: usize = 170;
const BOX_HEIGHT: usize = 70;
const COLUMN_WIDTH: usize = 270;
const ROW_HEIGHT: usize = 94;
const MARGIN: usize = 20;

/// Genesis, or a finished transaction.
struct Shape {
    /// Counted from the payment: negative for ancestors.
    generation: i32,
    row: usize,
    transaction: Option<(TxId, Transaction)>,
}

impl Walker {
    /// The payment whose id, or one of whose keys, is `around`, with its nearest ancestors and
    /// descendants. It draws what the last [`Walker::audit`] found.
    pub fn picture(&self, around: Hash) -> Result<String, Error> {
        let cache = self.cache();
        let centre = find(&cache, around)?.ok_or(Error::UnknownPayment(around))?;
        let shapes = gather(&cache, centre)?;
        let first = shapes.values().map(|shape| shape.generation).min().unwrap_or(0);
        let corner = |shape: &Shape| {
            (
                MARGIN + shape.generation.abs_diff(first) as usize * COLUMN_WIDTH,
                MARGIN + shape.row * ROW_HEIGHT,
            )
        };
        let mut elements = Vec::new();
        for shape in shapes.values() {
            let inputs =
                shape.transaction.as_ref().map_or(&[][..], |(_, transaction)| &transaction.inputs);
            let mut paid: BTreeMap<Source, Vec<Amount>> = BTreeMap::new();
            for input in inputs {
                // A claim that its source never paid gets no arrow.
                if cache.spender(input.source, input.index)? == Some(inputs[0].key) {
                    paid.entry(input.source).or_default().push(input.amount);
                }
            }
            paid.retain(|source, _| shapes.contains_key(source));
            for (place, (source, amounts)) in paid.iter().enumerate() {
                let ((from_x, from_y), (x, y)) = (corner(&shapes[source]), corner(shape));
                let end = (x, y + BOX_HEIGHT * (place + 1) / (paid.len() + 1));
                elements.push(arrow(
                    (from_x + BOX_WIDTH, from_y + BOX_HEIGHT / 2),
                    end,
                    total(amounts.iter().copied()),
                ));
            }
        }
        for (source, shape) in &shapes {
            let (lines, fill) = describe(&cache, *source, shape)?;
            elements.push(labelled_box(
                corner(shape),
                &lines,
                fill,
                *source == Source::Lead(centre),
            ));
        }
        let width =
            shapes.values().map(|shape| corner(shape).0).max().unwrap_or(0) + BOX_WIDTH + MARGIN;
        let height =
            shapes.values().map(|shape| corner(shape).1).max().unwrap_or(0) + BOX_HEIGHT + MARGIN;
        Ok(format!(
            r##"<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" font-family="sans-serif" font-size="12">
<marker id="tip" markerWidth="8" markerHeight="8" refX="8" refY="4" orient="auto"><path d="M0 0L8 4L0 8z" fill="#667"/></marker>
<rect width="100%" height="100%" fill="white"/>
{}
</svg>
"##,
            elements.join("\n")
        ))
    }
}

/// The transaction that has `around` as its id or pays it, or else the one that spends it.
fn find(cache: &Cache, around: Hash) -> Result<Option<OneTimeKey>, StoreError> {
    let (mut cursor, mut spender) = (Cursor::START, None);
    while let Some(page) = cache.next_page(&mut cursor)? {
        for Entry { key, saved, .. } in page.into_iter().filter(|entry| entry.verdict.is_some()) {
            let Some(transaction) = saved.transaction else { continue };
            if saved.tx.0 == around
                || transaction.outputs().iter().any(|output| output.key.0.0 == around.0)
            {
                return Ok(Some(key));
            }
            if transaction.inputs.iter().any(|input| input.key.0.0 == around.0) {
                spender = Some(key);
            }
        }
    }
    Ok(spender)
}

fn gather(cache: &Cache, centre: OneTimeKey) -> Result<BTreeMap<Source, Shape>, StoreError> {
    let mut shapes: BTreeMap<Source, Shape> = BTreeMap::new();
    let mut queue = VecDeque::from([(Source::Lead(centre), 0i32)]);
    let mut reaches_genesis = false;
    while let Some((source, generation)) = queue.pop_front() {
        let row = shapes.values().filter(|shape| shape.generation == generation).count();
        let Source::Lead(lead) = source else {
            reaches_genesis |= generation >= -GENERATIONS;
            continue;
        };
        if generation.abs() > GENERATIONS
            || row == MAX_ROWS
            || shapes.contains_key(&source)
            || cache.verdict(lead)?.is_none()
        {
            continue;
        }
        let Some((tx, transaction)) =
            cache.saved(lead)?.and_then(|saved| Some((saved.tx, saved.transaction?)))
        else {
            continue;
        };
        if generation <= 0 {
            queue.extend(transaction.inputs.iter().map(|input| (input.source, generation - 1)));
        }
        if generation >= 0 {
            for (index, _) in (0..).zip(transaction.outputs()) {
                queue.extend(
                    cache
                        .spender(source, index)?
                        .map(|child| (Source::Lead(child), generation + 1)),
                );
            }
        }
        shapes.insert(source, Shape { generation, row, transaction: Some((tx, transaction)) });
    }
    if reaches_genesis {
        let generation = shapes.values().map(|shape| shape.generation).min().unwrap_or(0) - 1;
        shapes.insert(Source::Genesis, Shape { generation, row: 0, transaction: None });
    }
    Ok(shapes)
}

/// A box's text and colour. The text holds only our own words, hex and numbers, so it needs no escaping.
fn describe(
    cache: &Cache,
    source: Source,
    shape: &Shape,
) -> Result<(Vec<String>, &'static str), StoreError> {
    let Some((tx, transaction)) = &shape.transaction else {
        return Ok((vec!["genesis".to_owned()], "#e8e8ec"));
    };
    let mut unspent = Vec::new();
    for (index, output) in (0..).zip(transaction.outputs()) {
        if cache.spender(source, index)?.is_none() {
            unspent.push(output.amount);
        }
    }
    let value = total(transaction.inputs.iter().map(|input| input.amount));
    let mut lines = vec![
        format!("{tx:.12}"),
        format!("{value}: {} in, {} out", transaction.inputs.len(), transaction.outputs().len()),
        match transaction.effect {
            Effect::Ticket(_) => "destroyed for a ticket".to_owned(),
            Effect::Draw(..) => "the draw of a ticket".to_owned(),
            Effect::Pay(_) => format!("{} unspent", total(unspent)),
        },
    ];
    if cache.verdict(transaction.inputs[0].key)? == Some(Verdict::Tainted) {
        lines.push("NOT FROM GENESIS".to_owned());
        return Ok((lines, "#ffd0d0"));
    }
    for input in &transaction.inputs {
        if cache.is_burnt(input.key) {
            lines.push("an input was burnt later".to_owned());
            return Ok((lines, "#ffe9c0"));
        }
    }
    Ok((lines, "#ece2f6"))
}

fn total(amounts: impl IntoIterator<Item = Amount>) -> Amount {
    Amount::checked_sum(amounts).expect("the sums of a cached transaction were checked")
}

fn arrow((from_x, from_y): (usize, usize), (x, y): (usize, usize), amount: Amount) -> String {
    let (turn_x, label_x, label_y) =
        (x.saturating_sub(COLUMN_WIDTH - BOX_WIDTH - 20), x.saturating_sub(11), y - 3);
    // An arrow that skips a column runs between the rows, not behind a box.
    let lane_y = if turn_x == from_x + 20 { from_y } else { from_y + ROW_HEIGHT / 2 };
    format!(
        r##"<path d="M{from_x} {from_y}h10V{lane_y}H{turn_x}V{y}H{x}" fill="none" stroke="#667" marker-end="url(#tip)"/><text x="{label_x}" y="{label_y}" text-anchor="end" font-size="10">{amount}</text>"##
    )
}

fn labelled_box((x, y): (usize, usize), lines: &[String], fill: &str, is_centre: bool) -> String {
    let stroke = if is_centre { 3 } else { 1 };
    let line =
        |(row, text)| format!(r#"<text x="{}" y="{}">{text}</text>"#, x + 8, y + 17 + 15 * row);
    let text: String = lines.iter().enumerate().map(line).collect();
    format!(
        r##"<rect x="{x}" y="{y}" width="{BOX_WIDTH}" height="{BOX_HEIGHT}" rx="6" fill="{fill}" stroke="#536" stroke-width="{stroke}"/>{text}"##
    )
}
