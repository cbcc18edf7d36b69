//! Reads a trace and refuses a bad one, naming the line and the cause.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    io::{BufRead, Read},
    ops::Range,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::Number;
use thistle_history::FaultKind;

use super::{FloodKind, Id, Line, Transfer};

/// Genesis holds at most this many outputs.
const MAX_WALLETS: u32 = 3_000_000;
/// Room for a `balances` entry for every wallet.
const MAX_LINE_BYTES: u64 = 128 << 20;
/// A week. A later time is a mistake of units, and would overflow clocks.
const MAX_TIME_MS: f64 = 7.0 * 24.0 * 3_600_000.0;
/// One fault may grow the fleet by at most this many times its starting size.
const MAX_JOIN_FRACTION: f64 = 100.0;
/// Each stage measures every node.
const MAX_STAGES: usize = 256;
/// Each flood has a thread.
const MAX_FLOODS: usize = 64;

/// A checked trace.
#[derive(Debug)]
pub struct Trace {
    pub wallets: u32,
    balance: u64,
    balances: BTreeMap<u32, u64>,
    /// Every wallet is closed between its payments, and has a transport key of its own.
    pub has_phones: bool,
    pub payments: Vec<Payment>,
    pub double_spends: Vec<DoubleSpend>,
    pub faults: Vec<Action>,
    /// Which of the machines that the faults strike, in turn, are one provider's.
    pub provider: Option<Range<usize>>,
    pub floods: Vec<Flood>,
    /// When each part that is reported apart begins, and its name.
    pub stages: Vec<(Duration, String)>,
    /// Fields that were ignored.
    pub unknown_fields: BTreeSet<String>,
}

/// An honest payment.
#[derive(Debug)]
pub struct Payment {
    pub id: Id,
    pub at: Duration,
    pub from: u32,
    pub to: Vec<Transfer>,
    /// An index into [`Trace::payments`].
    pub after: Option<usize>,
    pub claim_after: Duration,
    pub cold: bool,
}

/// One key signed to two recipients.
#[derive(Debug)]
pub struct DoubleSpend {
    pub id: Id,
    pub at: Duration,
    pub from: u32,
    pub to: [Transfer; 2],
    pub gap: Duration,
}

/// A fault, or the undoing of one.
#[derive(Clone, Copy, Debug)]
pub struct Action {
    pub at: Duration,
    pub kind: FaultKind,
    pub fraction: f64,
    /// Unless it is 0, all nodes of so many machines are struck, and `fraction` is 0.
    pub machines: usize,
}

/// Abuse aimed at one cell.
#[derive(Clone, Copy, Debug)]
pub struct Flood {
    pub at: Duration,
    pub kind: FloodKind,
    pub per_second: u32,
    pub length: Duration,
}

impl Trace {
    /// Reads and checks a whole trace.
    pub fn read(mut input: impl BufRead) -> Result<Self> {
        let mut parser: Option<Parser> = None;
        let mut text = String::new();
        for number in 1.. {
            let place = || format!("line {number}");
            text.clear();
            let length =
                input.by_ref().take(MAX_LINE_BYTES).read_line(&mut text).with_context(place)?;
            ensure!(
                (length as u64) < MAX_LINE_BYTES,
                "line {number}: longer than {MAX_LINE_BYTES} bytes"
            );
            if length == 0 {
                break;
            }
            if text.trim().is_empty() {
                continue;
            }
            let line = decode(&text).with_context(place)?;
            match &mut parser {
                None => parser = Some(Parser::start(line).with_context(place)?),
                Some(parser) => parser.add(number, line).with_context(place)?,
            }
        }
        parser.context("line 1: the trace is empty; it must begin with a setup line")?.finish()
    }

    /// What the wallet holds in genesis.
    pub fn balance_of(&self, wallet: u32) -> u64 {
        self.balances.get(&wallet).copied().unwrap_or(self.balance)
    }
}

fn decode(text: &str) -> Result<Line> {
    // Going through a value keeps serde's own position, always "line 1", out of most messages.
    let value: serde_json::Value = serde_json::from_str(text)
        .map_err(|error| anyhow!("not JSON (column {})", error.column()))?;
    ensure!(value.is_object(), "each line must be a JSON object");
    Ok(serde_json::from_value(value)?)
}

struct Parser {
    trace: Trace,
    latest: Duration,
    /// The line that used each id, and the payment's index unless it is a double spend.
    ids: HashMap<Id, (usize, Option<usize>)>,
    /// Line, payment index and the id that it waits for.
    waits: Vec<(usize, usize, Id)>,
}

impl Parser {
    fn start(line: Line) -> Result<Self> {
        let Line::Setup { wallets, balance, balances, phones, unknown } = line else {
            bail!("the first line must be setup");
        };
        ensure!(
            (1..=MAX_WALLETS).contains(&wallets),
            "wallets must be from 1 to {MAX_WALLETS}, not {wallets}"
        );
        let mut trace = Trace {
            wallets,
            balance,
            balances: BTreeMap::new(),
            has_phones: phones.unwrap_or_default(),
            payments: Vec::new(),
            double_spends: Vec::new(),
            faults: Vec::new(),
            provider: None,
            floods: Vec::new(),
            stages: Vec::new(),
            unknown_fields: unknown.into_keys().collect(),
        };
        for (name, amount) in balances.unwrap_or_default() {
            let wallet = name.parse().ok().filter(|wallet| *wallet < wallets);
            let wallet = wallet.with_context(|| {
                format!("balances: {name:?} is not a wallet from 0 to {}", wallets - 1)
            })?;
            trace.balances.insert(wallet, amount);
        }
        (0..wallets)
            .try_fold(0_u64, |sum, wallet| sum.checked_add(trace.balance_of(wallet)))
            .context("the balances add up to more than 2^64 - 1 base units")?;
        Ok(Self { trace, latest: Duration::ZERO, ids: HashMap::new(), waits: Vec::new() })
    }

    fn add(&mut self, number: usize, line: Line) -> Result<()> {
        self.trace.unknown_fields.extend(line.unknown().keys().cloned());
        match line {
            Line::Setup { .. } => bail!("setup may only be the first line"),
            Line::Pay { id, at_ms, from, to, after, claim_after_ms, cold, .. } => {
                let index = self.trace.payments.len();
                let at = self.advance_to(&at_ms)?;
                self.check_transfers(from, &to)?;
                self.name(&id, number, Some(index))?;
                self.waits.extend(after.map(|after| (number, index, after)));
                let claim_after = duration("claim_after_ms", claim_after_ms.as_ref())?;
                let cold = cold.unwrap_or_default();
                self.trace.payments.push(Payment {
                    id,
                    at,
                    from,
                    to,
                    after: None,
                    claim_after,
                    cold,
                });
            }
            Line::DoubleSpend { id, at_ms, from, to, gap_ms, .. } => {
                ensure!(!self.trace.has_phones, "a trace of phones can have no double_spend");
                let at = self.advance_to(&at_ms)?;
                to.chunks(1).try_for_each(|half| self.check_transfers(from, half))?;
                self.name(&id, number, None)?;
                let gap = duration("gap_ms", gap_ms.as_ref())?;
                self.trace.double_spends.push(DoubleSpend { id, at, from, to, gap });
            }
            Line::Fault { at_ms, kind, fraction, machines, provider, .. } => {
                let (at, machines) = (self.advance_to(&at_ms)?, machines.unwrap_or_default());
                if provider == Some(true) {
                    ensure!(machines > 0, "a provider needs `machines`");
                    ensure!(self.trace.provider.is_none(), "a trace may have only one provider");
                    let destroyed =
                        self.trace.faults.iter().filter(|it| it.kind == FaultKind::Leave);
                    let first = destroyed.map(|it| it.machines).sum();
                    self.trace.provider = Some(first..first + usize::from(machines));
                }
                self.trace.faults.push(action(at, kind, fraction, machines.into())?);
            }
            Line::Stage { at_ms, name, .. } => {
                let (at, stages) = (self.advance_to(&at_ms)?, &mut self.trace.stages);
                ensure!(stages.len() < MAX_STAGES, "a trace may have at most {MAX_STAGES} stages");
                stages.push((at, name));
            }
            Line::Flood { at_ms, kind, per_s, for_ms, .. } => {
                let (at, length) = (self.advance_to(&at_ms)?, duration("for_ms", Some(&for_ms))?);
                ensure!(
                    self.trace.floods.len() < MAX_FLOODS,
                    "a trace may have at most {MAX_FLOODS} floods"
                );
                self.trace.floods.push(Flood { at, kind, per_second: per_s, length });
            }
        }
        Ok(())
    }

    fn advance_to(&mut self, at_ms: &Number) -> Result<Duration> {
        let at = duration("at_ms", Some(at_ms))?;
        ensure!(
            at >= self.latest,
            "at_ms {at_ms} is earlier than the line before; sort the trace by at_ms"
        );
        self.latest = at;
        Ok(at)
    }

    fn name(&mut self, id: &Id, number: usize, index: Option<usize>) -> Result<()> {
        match self.ids.insert(id.clone(), (number, index)) {
            Some((earlier, _)) => bail!("id {id} was already used on line {earlier}"),
            None => Ok(()),
        }
    }

    fn check_transfers(&self, from: u32, to: &[Transfer]) -> Result<()> {
        let last = self.trace.wallets - 1;
        ensure!(from <= last, "from: there is no wallet {from}; wallets are 0 to {last}");
        ensure!(!to.is_empty(), "to: needs at least one recipient");
        let mut total = 0_u64;
        for &(wallet, amount) in to {
            ensure!(wallet <= last, "to: there is no wallet {wallet}; wallets are 0 to {last}");
            ensure!(amount > 0, "to: the amount for wallet {wallet} is zero");
            total = total
                .checked_add(amount)
                .context("to: the amounts add up to more than 2^64 - 1")?;
        }
        Ok(())
    }

    fn finish(mut self) -> Result<Trace> {
        let payments = &mut self.trace.payments;
        for (number, index, id) in &self.waits {
            payments[*index].after = match self.ids.get(id) {
                Some((_, Some(awaited))) => Some(*awaited),
                Some((_, None)) => {
                    bail!("line {number}: after: {id} is a double spend, which may never be final")
                }
                None => bail!("line {number}: after: no payment has the id {id}"),
            };
        }
        // Each walk marks the payments that it passes; meeting its own mark is a circle.
        let mut walked_by = vec![None; payments.len()];
        for (number, start, _) in &self.waits {
            let mut next = Some(*start);
            while let Some(index) = next.filter(|index| walked_by[*index].is_none()) {
                walked_by[index] = Some(*start);
                next = payments[index].after;
            }
            let circle = next.is_some_and(|index| walked_by[index] == Some(*start));
            ensure!(!circle, "line {number}: after: the payments wait for each other in a circle");
        }
        Ok(self.trace)
    }
}

fn action(at: Duration, kind: FaultKind, fraction: Option<f64>, machines: usize) -> Result<Action> {
    if machines > 0 {
        ensure!(fraction.is_none(), "give `fraction` or `machines`, not both");
        ensure!(
            kind.undone_by().is_some() || kind == FaultKind::Leave,
            "only kill, pause, leave and partitions strike `machines`"
        );
    }
    let fraction = if kind.is_undoing() || machines > 0 {
        0.0
    } else {
        fraction.context("missing field `fraction`")?
    };
    let most = if kind == FaultKind::Join { MAX_JOIN_FRACTION } else { 1.0 };
    ensure!((0.0..=most).contains(&fraction), "fraction must be from 0 to {most}, not {fraction}");
    Ok(Action { at, kind, fraction, machines })
}

fn duration(field: &str, milliseconds: Option<&Number>) -> Result<Duration> {
    let value = milliseconds.and_then(Number::as_f64).unwrap_or_default();
    ensure!(
        (0.0..=MAX_TIME_MS).contains(&value),
        "{field} must be from 0 to {MAX_TIME_MS}, not {value}"
    );
    Ok(Duration::from_micros((value * 1000.0).round() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SETUP: &str = r#"{"op":"setup","wallets":3,"balance":10,"balances":{"2":7}}"#;

    fn read(lines: &[&str]) -> Result<Trace> {
        Trace::read(lines.join("\n").as_bytes())
    }

    #[test]
    fn every_field_is_read() {
        let trace = read(&[
            SETUP,
            r#"{"op":"pay","id":"a","at_ms":1.5,"from":0,"to":[[1,2],[2,3]],"after":7,"memo":"x"}"#,
            "",
            r#"{"op":"pay","id":7,"at_ms":2,"from":1,"to":[[0,1]],"after":null,"claim_after_ms":40,"cold":true}"#,
            r#"{"op":"double_spend","id":8,"at_ms":2,"from":2,"to":[[0,5],[1,6]],"gap_ms":9}"#,
            r#"{"op":"fault","at_ms":3,"kind":"join","fraction":7}"#,
            r#"{"op":"fault","at_ms":4,"kind":"heal"}"#,
        ])
        .unwrap();
        assert_eq!([0, 1, 2].map(|wallet| trace.balance_of(wallet)), [10, 10, 7]);
        let [first, second] = &trace.payments[..] else { panic!("two payments") };
        assert_eq!(
            (first.at, first.after, &first.to),
            (Duration::from_micros(1500), Some(1), &vec![(1, 2), (2, 3)])
        );
        assert_eq!(
            (second.after, second.claim_after, second.cold),
            (None, Duration::from_millis(40), true)
        );
        assert_eq!(
            (trace.double_spends[0].to, trace.double_spends[0].gap.as_millis()),
            ([(0, 5), (1, 6)], 9)
        );
        assert_eq!((trace.faults[0].kind, trace.faults[0].fraction), (FaultKind::Join, 7.0));
        assert_eq!(trace.unknown_fields, BTreeSet::from(["memo".to_owned()]));
    }

    #[test]
    fn a_bad_line_is_named_with_its_cause() {
        let good = r#"{"op":"pay","id":1,"at_ms":5,"from":0,"to":[[1,2]]}"#;
        for (line, cause) in [
            ("{", "not JSON"),
            ("[]", "JSON object"),
            (SETUP, "only be the first line"),
            (good, "already used on line 2"),
            (r#"{"op":"mint"}"#, "unknown variant `mint`"),
            (r#"{"op":"pay","id":2,"at_ms":4,"from":0,"to":[[1,2]]}"#, "sort the trace"),
            (r#"{"op":"pay","id":2,"at_ms":1e30,"from":0,"to":[[1,2]]}"#, "at_ms must be from 0"),
            (r#"{"op":"pay","id":2,"at_ms":5,"to":[[1,2]]}"#, "missing field `from`"),
            (r#"{"op":"pay","id":2,"at_ms":5,"from":3,"to":[[1,2]]}"#, "no wallet 3"),
            (r#"{"op":"pay","id":2,"at_ms":5,"from":0,"to":[]}"#, "at least one recipient"),
            (r#"{"op":"pay","id":2,"at_ms":5,"from":0,"to":[[1,0]]}"#, "is zero"),
            (r#"{"op":"pay","id":2,"at_ms":5,"from":0,"to":[[1,-1]]}"#, "-1"),
            (
                r#"{"op":"pay","id":2,"at_ms":5,"from":0,"to":[[1,2]],"after":9}"#,
                "no payment has the id 9",
            ),
            (r#"{"op":"pay","id":2,"at_ms":5,"from":0,"to":[[1,2]],"after":2}"#, "circle"),
            (r#"{"op":"double_spend","id":2,"at_ms":5,"from":0,"to":[[1,2]]}"#, "invalid length 1"),
            (r#"{"op":"fault","at_ms":5,"kind":"melt","fraction":0.1}"#, "unknown variant `melt`"),
            (r#"{"op":"fault","at_ms":5,"kind":"kill"}"#, "`fraction`"),
            (r#"{"op":"fault","at_ms":5,"kind":"lie","machines":1}"#, "only kill, pause"),
            (r#"{"op":"fault","at_ms":5,"kind":"kill","machines":1,"fraction":1}"#, "not both"),
            (r#"{"op":"fault","at_ms":5,"kind":"kill","fraction":1.5}"#, "from 0 to 1"),
        ] {
            let message = format!("{:#}", read(&[SETUP, good, line]).unwrap_err());
            assert!(
                message.starts_with("line 3: ") && message.contains(cause),
                "{line} gave: {message}"
            );
        }
    }

    #[test]
    fn a_bad_setup_is_refused() {
        for (line, cause) in [
            ("", "empty"),
            (r#"{"op":"fault","at_ms":5,"kind":"heal"}"#, "must be setup"),
            (r#"{"op":"setup","wallets":3000001,"balance":1}"#, "from 1 to 3000000"),
            (r#"{"op":"setup","wallets":2,"balance":18446744073709551615}"#, "add up"),
            (r#"{"op":"setup","wallets":2,"balance":1,"balances":{"2":1}}"#, "not a wallet"),
        ] {
            let message = format!("{:#}", read(&[line]).unwrap_err());
            assert!(
                message.starts_with("line 1: ") && message.contains(cause),
                "{line} gave: {message}"
            );
        }
    }
}
