//! A true history passes, and each way of spoiling it is caught under the right rule.

use thistle_crypto::{Hash, PublicKey, SecretKey, hash};
use thistle_history::{
    Acknowledgement, Certificate, Coin, Event, FaultKind, Proof, Read, ReadResult, Rule, Settle,
    SettleResult, VERSION, Verdict, Write, WriteResult, check_lines,
};
use thistle_money::{Address, Lock, NetworkId, OneTimeKey, Signed, TxId};
use thistle_overlay::{Cell, Group, Position, Quorum, Roster, Seat, Stage};
use thistle_protocol::{Statement, position_of};

const NETWORK: NetworkId = NetworkId(Hash([7; 32]));
const SECOND: u64 = 1_000_000;

fn secret(name: &str) -> SecretKey {
    SecretKey::from_seed(&hash("key", name).0)
}

fn key(name: &str) -> PublicKey {
    secret(name).public()
}

fn tx(name: &str) -> Hash {
    hash("tx", name)
}

fn nodes() -> impl Iterator<Item = (Seat, SecretKey)> {
    (0..12).map(|number| {
        let secret = secret(&format!("node {number}"));
        let (key, address) = (secret.public(), ([127, 0, 0, 1], 1).into());
        (Seat { position: Position::of(&Hash(key.0)), key, stage: Stage::FOUNDER, address }, secret)
    })
}

fn nearest(name: &str, count: usize) -> Vec<Seat> {
    Roster::new(Quorum::default(), nodes().map(|(seat, _)| seat))
        .nearest(position_of(&Address::of(&key(name))), count)
}

fn proof(name: &str, transactions: [&str; 2]) -> Proof {
    transactions.map(|it| (tx(it), Signed::new(NETWORK, TxId(tx(it)), &secret(name)).signature))
}

struct History(Vec<Event>);

impl History {
    /// Alice pays Bob 60 of her genesis 100 at second 1, and Bob spends it at second 2. It is a history
    /// of release 0.4.0.
    fn good() -> Self {
        let mut events = vec![Event::Network {
            version: 1,
            network: NETWORK.0,
            f: Quorum::default(),
            supply: 100,
            genesis: None,
        }];
        events.extend(nodes().map(|(seat, _)| Event::Roster {
            at_us: 0,
            node: seat.key,
            position: seat.position,
            stage: seat.stage,
        }));
        let mut history = Self(events);
        history.save(1, "alice", "pay", genesis(0, 100), &[("bob", 60), ("change", 40)]);
        history.save(2, "bob", "settle", paid_by("pay", "alice", 0, 60), &[("bob's own", 60)]);
        history.0.push(Event::Credit { at_us: 3 * SECOND, wallet: 1, key: key("bob"), amount: 60 });
        history.read(4, "alice", ReadResult::Valid, Some("pay"));
        history
    }

    /// Alice's spend alone, in today's version.
    fn unsettled() -> Self {
        let mut history = Self::good();
        history.0.retain(|it| matches!(it, Event::Network { .. } | Event::Roster { .. }));
        let Event::Network { version, .. } = &mut history.0[0] else { unreachable!() };
        *version = VERSION;
        history.save(1, "alice", "pay", genesis(0, 100), &[("bob", 60), ("change", 40)]);
        history
    }

    /// Someone writes a settle of Alice's key.
    fn settle(&mut self, second: u64, transaction: &str, result: SettleResult) -> &mut Settle {
        let (start_us, end_us) = (second * SECOND, second * SECOND + 1000);
        let (address, group) = (lock(transaction), Group::new(nearest("alice", 7)));
        let statement = Statement { address, tx: TxId(tx(transaction)), group: group.id() };
        let signers = nodes().filter(|(seat, _)| group.contains(&seat.key)).take(5);
        let acknowledgements = signers.map(|(_, it)| acknowledge(&it, statement, false)).collect();
        let certificate = Certificate { at_us: end_us, group: group.id(), acknowledgements };
        self.0.push(Event::Settle(Box::new(Settle {
            client: 0,
            far: false,
            start_us,
            end_us,
            key: key("alice"),
            tx: tx(transaction),
            sent: true,
            result,
            certificate: (result == SettleResult::Saved).then_some(certificate),
        })));
        let Some(Event::Settle(settle)) = self.0.last_mut() else { unreachable!() };
        settle
    }

    fn credit_bob(&mut self, second: u64, amount: u64) {
        self.0.push(Event::Credit { at_us: second * SECOND, wallet: 1, key: key("bob"), amount });
    }

    /// Bob gets the certificate of Alice's settle by its address.
    fn await_settle(&mut self, second: u64) {
        let certificate =
            self.settle(second, "pay", SettleResult::Saved).certificate.take().unwrap();
        self.0.pop();
        let (start_us, address) = (second * SECOND, lock("pay").0);
        self.0.push(Event::Awaited {
            start_us,
            address,
            tx: tx("pay"),
            certificate: certificate.into(),
        });
    }

    fn save(
        &mut self,
        second: u64,
        name: &str,
        transaction: &str,
        coin: Coin,
        outputs: &[(&str, u64)],
    ) -> &mut Write {
        self.save_in(&Group::new(nearest(name, 7)), second, name, transaction, coin, outputs)
    }

    fn save_in(
        &mut self,
        group: &Group,
        second: u64,
        name: &str,
        transaction: &str,
        coin: Coin,
        outputs: &[(&str, u64)],
    ) -> &mut Write {
        let members = group.members().iter().map(|seat| (seat.key, seat.stage)).collect();
        self.0.push(Event::Group { id: group.id(), members });
        let statement = Statement {
            address: Address::of(&key(name)),
            tx: TxId(tx(transaction)),
            group: group.id(),
        };
        let signers = nodes().filter(|(seat, _)| group.contains(&seat.key)).take(5);
        let acknowledgements =
            signers.map(|(_, secret)| acknowledge(&secret, statement, false)).collect();
        let (start_us, end_us) = (second * SECOND, second * SECOND + 1000);
        self.0.push(Event::Write(Box::new(Write {
            client: 0,
            far: false,
            sources: Vec::new(),
            root: None,
            ticket: None,
            start_us,
            end_us,
            key: key(name),
            tx: tx(transaction),
            signature: Signed::new(NETWORK, statement.tx, &secret(name)).signature,
            honest: true,
            has_settle: false,
            inputs: vec![(key(name), coin.amount)],
            coin,
            outputs: Some(outputs.iter().map(|(name, amount)| (key(name), *amount)).collect()),
            result: WriteResult::Committed,
            cause: None,
            certificate: Some(Certificate { at_us: end_us, group: group.id(), acknowledgements }),
            proof: None,
        })));
        let Some(Event::Write(write)) = self.0.last_mut() else { unreachable!() };
        write
    }

    /// Alice signs her key again, and gets no answer.
    fn cheat(&mut self, second: u64) -> &mut Write {
        let write = self.save(second, "alice", "cheat", genesis(0, 100), &[("carol", 100)]);
        (write.honest, write.result, write.certificate) = (false, WriteResult::Unknown, None);
        write
    }

    fn read(
        &mut self,
        second: u64,
        name: &str,
        result: ReadResult,
        transaction: Option<&str>,
    ) -> &mut Read {
        let (start_us, end_us) = (second * SECOND, second * SECOND + 1000);
        let proof = (result == ReadResult::Burnt).then(|| proof(name, ["pay", "cheat"]));
        self.0.push(Event::Read(Box::new(Read {
            client: 0,
            far: false,
            group: None,
            start_us,
            end_us,
            key: key(name),
            result,
            tx: transaction.map(tx),
            proof,
        })));
        let Some(Event::Read(read)) = self.0.last_mut() else { unreachable!() };
        read
    }

    fn spend_change(&mut self) -> &mut Write {
        self.save(10, "change", "next", paid_by("pay", "alice", 1, 40), &[("dave", 40)])
    }

    fn acknowledgements(&mut self) -> &mut Vec<Acknowledgement> {
        &mut self.spend_change().certificate.as_mut().unwrap().acknowledgements
    }

    fn fault(&mut self, second: u64, kind: FaultKind, nodes: &[Seat]) {
        self.0.push(Event::Fault {
            at_us: second * SECOND,
            kind,
            nodes: nodes.iter().map(|seat| seat.key).collect(),
        });
    }

    fn verdict(&self) -> Verdict {
        let text: String =
            self.0.iter().map(|event| serde_json::to_string(event).unwrap() + "\n").collect();
        check_lines(text.as_bytes()).unwrap()
    }
}

fn lock(transaction: &str) -> Address {
    Lock { key: OneTimeKey(key("alice")), tx: TxId(tx(transaction)) }.address()
}

fn genesis(index: u32, amount: u64) -> Coin {
    Coin { source: None, parents: Vec::new(), index, amount, path: Vec::new() }
}

fn paid_by(transaction: &str, parent: &str, index: u32, amount: u64) -> Coin {
    Coin {
        source: Some(tx(transaction)),
        parents: vec![key(parent)],
        index,
        amount,
        path: Vec::new(),
    }
}

/// Signs it in a batch, so that the path is not empty.
fn acknowledge(secret: &SecretKey, statement: Statement, is_vouch: bool) -> Acknowledgement {
    let other = Statement { tx: TxId(tx("other")), ..statement };
    let signed = thistle_protocol::Acknowledgement::sign_with_vouches(
        NETWORK,
        secret,
        Stage::FOUNDER,
        &[(statement, is_vouch), (other, false)],
    )
    .remove(0);
    Acknowledgement {
        name: None,
        node: signed.signer,
        stage: signed.stage,
        path: signed.path,
        signature: signed.signature,
    }
}

/// The spoilt history must break `rule` in the way named, in whatever order its lines come.
#[track_caller]
fn caught(rule: Rule, words: &str, spoil: impl FnOnce(&mut History)) {
    caught_in(History::good(), rule, words, spoil);
}

#[track_caller]
fn caught_in(mut history: History, rule: Rule, words: &str, spoil: impl FnOnce(&mut History)) {
    spoil(&mut history);
    for _ in 0..2 {
        let found = history.verdict().examples;
        assert!(found.iter().any(|it| it.rule == rule && it.detail.contains(words)), "{found:#?}");
        history.0[1..].reverse();
    }
}

#[test]
fn a_true_history_with_a_late_burn_and_faults_passes() {
    let mut history = History::good();
    history.spend_change();
    history.fault(11, FaultKind::Kill, &nearest("alice", 2));
    history.cheat(12);
    history.read(13, "alice", ReadResult::Valid, Some("pay"));
    history.read(14, "alice", ReadResult::Burnt, Some("pay"));
    history.read(15, "alice", ReadResult::Unavailable, None);
    history.fault(15, FaultKind::Restart, &nearest("alice", 2));
    history.save(16, "bob's own", "onward", paid_by("settle", "bob", 0, 60), &[("erin", 60)]);
    history.0.push(Event::Burn {
        key: key("alice"),
        from_us: 12 * SECOND,
        until_us: 14 * SECOND,
        done: true,
    });
    history.0.push(Event::Payment { id: "broke".into(), due_us: 0, final_us: None, owed: false });
    let verdict = history.verdict();
    assert_eq!(verdict.examples, []);
    assert_eq!(
        (verdict.spends_saved, verdict.signatures_checked, verdict.burn_s_max),
        (4, 26, Some(2.0))
    );
}

#[test]
fn a_group_that_outlives_a_change_of_the_roster_shows_as_lag() {
    let change = |node, position, stage| Event::Roster { at_us: 7 * SECOND, node, position, stage };
    let (member, address) = (nearest("change", 7)[6], position_of(&Address::of(&key("change"))));
    let left = change(member.key, member.position, Stage(Stage::FOUNDER.0 + 1));
    for event in [left, change(key("newcomer"), address, Stage(2))] {
        let mut history = History::good();
        history.spend_change();
        assert_eq!(history.verdict().roster_lag_s_max, None);
        history.0.push(event);
        let verdict = history.verdict();
        assert_eq!((verdict.violations, verdict.roster_lag_s_max), (0, Some(3.0)));
    }
}

#[test]
fn false_certificates_are_caught() {
    caught(Rule::Certificate, "too few", |it| it.acknowledgements().truncate(4));
    caught(Rule::Certificate, "too few", |it| {
        let all = it.acknowledgements();
        *all = vec![all[0].clone(); 5];
    });
    caught(Rule::Certificate, "is false", |it| it.acknowledgements()[3].signature.0[40] ^= 1);
    caught(Rule::Certificate, "is false", |it| it.spend_change().tx = tx("another"));
    caught(Rule::Certificate, "leaves out another", |it| {
        let (group, all) = (Group::new(nearest("change", 7)), it.acknowledgements());
        all[0].name = Some(group.name_without(group.index_of(&all[1].node)));
    });
    caught(Rule::Certificate, "not in the group", |it| {
        it.acknowledgements()[0].node = nearest("change", 8)[7].key
    });
    caught(Rule::Certificate, "without a certificate", |it| it.spend_change().certificate = None);
    caught(Rule::Certificate, "does not list", |it| {
        it.0.retain(|event| !matches!(event, Event::Group { .. }))
    });
    caught(Rule::Certificate, "never in the roster", |it| {
        it.0.retain(|event| !matches!(event, Event::Roster { .. }))
    });
    for (seats, words) in
        [(&nearest("change", 8)[1..], "closer node"), (&nearest("change", 6), "not 7 distinct")]
    {
        caught(Rule::Certificate, words, |it| {
            it.save_in(
                &Group::new(seats.to_vec()),
                10,
                "change",
                "next",
                paid_by("pay", "alice", 1, 40),
                &[],
            );
        });
    }
}

#[test]
fn a_saved_spend_that_a_later_read_lacks_is_caught() {
    caught(Rule::Durability, "lacked", |it| _ = it.read(9, "bob", ReadResult::Absent, None));
    caught(Rule::Durability, "lacked", |it| {
        _ = it.read(9, "alice", ReadResult::Unsaved, Some("pay"))
    });
    caught(Rule::Durability, "lacked", |it| {
        _ = it.read(9, "bob", ReadResult::Pending, Some("another"))
    });
}

#[test]
fn made_money_is_caught() {
    caught(Rule::Supply, "spent 40 and paid 41", |it| {
        it.spend_change().outputs = Some(vec![(key("dave"), 41)])
    });
    caught(Rule::Supply, "spent 40 and paid 80", |it| {
        let write = it.spend_change();
        write.inputs.push(write.inputs[0]);
        write.outputs = Some(vec![(key("dave"), 80)]);
    });
    caught(Rule::Supply, "did not pay it", |it| it.spend_change().coin.amount = 50);
    caught(Rule::Supply, "from a genesis of 100", |it| {
        _ = it.save(5, "forger", "mint", genesis(1, 1), &[])
    });
    caught(Rule::Supply, "another accepted spend", |it| {
        _ = it.save(5, "forger", "mint", genesis(0, 0), &[])
    });
    caught(Rule::Supply, "is false", |it| it.spend_change().signature.0[40] ^= 1);
}

#[test]
fn two_accepted_spends_are_caught() {
    caught(Rule::DoubleSpend, "2 spends", |it| {
        _ = it.save(5, "alice", "cheat", genesis(0, 100), &[])
    });
    caught(Rule::DoubleSpend, "2 spends", |it| {
        _ = it.read(5, "alice", ReadResult::Valid, Some("cheat"))
    });
    caught(Rule::HonestBurn, "signed 2 times", |it| it.cheat(5).honest = true);
}

#[test]
fn false_late_and_forgotten_burns_are_caught() {
    caught(Rule::Burn, "two different", |it| {
        it.read(5, "bob", ReadResult::Burnt, None).proof = None
    });
    caught(Rule::Burn, "two different", |it| {
        it.read(5, "bob", ReadResult::Burnt, None).proof = Some(proof("bob", ["a", "a"]))
    });
    caught(Rule::Burn, "is false", |it| {
        it.read(5, "bob", ReadResult::Burnt, None).proof = Some(proof("eve", ["a", "b"]))
    });
    caught(Rule::Burn, "but not at", |it| {
        it.read(5, "alice", ReadResult::Burnt, None);
        it.read(6, "alice", ReadResult::Valid, Some("pay"));
    });
    caught(Rule::Burn, "showed no burn", |it| {
        it.cheat(5);
        it.read(66, "alice", ReadResult::Valid, Some("pay"));
    });
    caught(Rule::Burn, "61 s", |it| {
        it.0.push(Event::Burn { key: key("alice"), from_us: 0, until_us: 61 * SECOND, done: true })
    });
}

#[test]
fn a_burn_may_wait_for_the_network_to_heal() {
    let mut history = History::good();
    history.fault(5, FaultKind::Partition, &nearest("alice", 2));
    history.cheat(6);
    history.read(150, "alice", ReadResult::Valid, Some("pay"));
    assert_eq!(history.verdict().examples, []);
    history.fault(100, FaultKind::Heal, &nearest("alice", 2));
    assert_eq!(history.verdict().examples, []);
    history.read(161, "alice", ReadResult::Valid, Some("pay"));
    assert_eq!(history.verdict().examples[0].rule, Rule::Burn);
}

#[test]
fn bad_parents_are_caught() {
    caught(Rule::Parents, "was missing", |it| {
        it.spend_change().coin = paid_by("unknown", "nobody", 0, 40)
    });
    caught(Rule::Parents, "not the inputs", |it| it.spend_change().coin.parents = vec![key("bob")]);
    caught(Rule::Parents, "was burnt", |it| {
        it.read(5, "alice", ReadResult::Burnt, Some("pay"));
        it.spend_change();
    });
    caught(Rule::Parents, "another transaction", |it| {
        it.cheat(5);
        it.save(6, "carol", "claim", paid_by("cheat", "alice", 0, 100), &[]);
    });
    caught(Rule::Parents, "was not saved", |it| {
        let write = it.spend_change();
        (write.result, write.certificate) = (WriteResult::Unknown, None);
        it.save(11, "dave", "claim", paid_by("next", "change", 0, 40), &[]);
        it.read(12, "change", ReadResult::Absent, None);
    });
}

#[test]
fn answers_without_a_running_quorum_are_caught() {
    caught(Rule::Quorum, "not running", |it| {
        it.fault(5, FaultKind::Kill, &nearest("change", 3));
        it.spend_change();
    });
    caught(Rule::Quorum, "4 running members", |it| {
        it.fault(5, FaultKind::Pause, &nearest("nobody", 3));
        it.read(6, "nobody", ReadResult::Absent, None);
        it.fault(7, FaultKind::Resume, &nearest("nobody", 3));
    });
}

#[test]
fn wrong_wallets_and_slow_fleets_are_caught() {
    let credit =
        |name, amount| Event::Credit { at_us: 20 * SECOND, wallet: 2, key: key(name), amount };
    let repair = |seconds, done| Event::Repair {
        cause: FaultKind::Leave,
        records: 1,
        from_us: 0,
        until_us: seconds * SECOND,
        done,
    };
    let audit = |done, sound, spends| Event::Audit {
        done,
        sound,
        spends,
        spends_known: 2,
        unverified: Vec::new(),
    };
    caught(Rule::KeyReuse, "paid again", |it| {
        it.spend_change().outputs = Some(vec![(key("bob"), 40)])
    });
    for (rule, words, event) in [
        (Rule::Finality, "twice", credit("bob", 60)),
        (Rule::Finality, "before its settle", credit("change", 40)),
        (Rule::Finality, "not its amount", credit("alice", 99)),
        (
            Rule::Balance,
            "has 5",
            Event::Balance { wallet: 1, spendable: 5, pending: 1, least: 6, most: 6 },
        ),
        (
            Rule::Progress,
            "never became final",
            Event::Payment { id: "1".into(), due_us: 0, final_us: None, owed: true },
        ),
        (
            Rule::Progress,
            "panic",
            Event::Crash { at_us: 0, node: key("node 0"), cause: "panic".into() },
        ),
        (Rule::Progress, "audit could not", audit(false, false, 0)),
        (Rule::Certificate, "no ticket", Event::Intruder { at_us: 0, node: key("puppet") }),
        (Rule::Supply, "unsound", audit(true, false, 2)),
        (Rule::Supply, "the cell 11*", incomplete_audit(&[("00*", true), ("11*", false)])),
        (Rule::Durability, "1 of 2", audit(true, true, 1)),
        (Rule::Repair, "601 s", repair(601, true)),
        (Rule::Repair, "5 s", repair(5, false)),
    ] {
        caught(rule, words, |it| it.0.push(event));
    }
}

fn incomplete_audit(cells: &[(&str, bool)]) -> Event {
    let unverified = cells.iter().map(|(name, is_stalled)| (name.to_string(), *is_stalled));
    let unverified = unverified.collect();
    Event::Audit { done: true, sound: false, spends: 2, spends_known: 2, unverified }
}

#[test]
fn an_audit_may_leave_out_only_a_cell_that_the_recorded_faults_have_stalled() {
    let cell = Cell::new(u64::MAX << 40, position_of(&Address::of(&key("far"))).0).to_string();
    let around = Vec::from_iter(nearest("far", 12).iter().map(|seat| seat.key));
    for (killed, restarted, is_stalled) in [
        (4..7, 0..0, true),
        (0..0, 0..0, false),
        (0..2, 0..0, false),
        (5..8, 0..0, false),
        (0..3, 2..3, false),
    ] {
        let mut history = History::good();
        for (second, kind, nodes) in
            [(8, FaultKind::Kill, killed), (9, FaultKind::Restart, restarted)]
        {
            history.0.push(Event::Fault {
                at_us: second * SECOND,
                kind,
                nodes: around[nodes].to_vec(),
            });
        }
        history.0.push(incomplete_audit(&[(&cell, true)]));
        assert_eq!(history.verdict().examples.is_empty(), is_stalled);
    }
}

#[test]
fn a_file_that_is_no_history_is_refused_with_its_line() {
    let header = serde_json::to_string(&History::good().0[0]).unwrap();
    for (text, words) in [
        (String::new(), "line 1: a history must begin"),
        (header.replace("\"version\":1", "\"version\":3"), "line 1: a history must begin"),
        (format!("{header}\n\n{{\"event\":\"write\"}}\n"), "line 3: not a history event"),
    ] {
        let message = check_lines(text.as_bytes()).unwrap_err().to_string();
        assert!(message.starts_with(words), "{message}");
    }
}

#[test]
fn a_settled_payment_may_be_credited_and_spent_after_its_key_has_burnt() {
    let mut history = History::unsettled();
    history.settle(2, "pay", SettleResult::Unknown);
    history.cheat(3);
    history.read(4, "alice", ReadResult::Burnt, None);
    history.settle(5, "cheat", SettleResult::Burnt);
    history.await_settle(6);
    history.credit_bob(7, 60);
    history.spend_change();
    for _ in 0..2 {
        let verdict = history.verdict();
        assert_eq!((verdict.examples, verdict.settles_saved), (Vec::new(), 1));
        history.0[1..].reverse();
    }
}

#[test]
fn false_late_and_forgotten_settles_are_caught() {
    use SettleResult::{Burnt, Saved, Unknown, Unpaid, Unsaved};
    let caught =
        |rule, words, spoil: fn(&mut History)| caught_in(History::unsettled(), rule, words, spoil);
    caught(Rule::Certificate, "settled without", |it| {
        it.settle(2, "pay", Saved).certificate = None
    });
    caught(Rule::Certificate, "too few", |it| {
        it.settle(2, "pay", Saved).certificate.as_mut().unwrap().acknowledgements.pop();
    });
    caught(Rule::Certificate, "is false", |it| it.settle(2, "cheat", Saved).tx = tx("pay"));
    caught(Rule::Certificate, "must vouch", |it| it.spend_change().has_settle = true);
    caught(Rule::DoubleSpend, "2 spends", |it| {
        it.cheat(2);
        it.settle(3, "cheat", Saved);
    });
    caught(Rule::Parents, "was burnt", |it| {
        it.read(2, "alice", ReadResult::Burnt, None);
        it.settle(3, "pay", Saved);
    });
    caught(Rule::Parents, "was burnt", |it| {
        it.read(2, "alice", ReadResult::Burnt, None);
        it.settle(3, "pay", Unknown);
        it.spend_change();
    });
    caught(Rule::Parents, "was missing", |it| _ = it.settle(0, "pay", Saved));
    caught(Rule::Parents, "had no settle", |it| _ = it.spend_change());
    caught(Rule::Parents, "nobody sent", |it| it.await_settle(2));
    caught(Rule::Parents, "denied afterwards", |it| {
        it.settle(2, "pay", Unknown);
        it.spend_change();
        it.settle(11, "pay", Unsaved);
    });
    caught(Rule::Durability, "and denied", |it| {
        it.settle(2, "pay", Saved);
        it.cheat(3);
        it.settle(4, "pay", Burnt);
    });
    caught(Rule::Durability, "lacked", |it| _ = it.settle(2, "pay", Unpaid));
    caught(Rule::Burn, "had not signed twice", |it| _ = it.settle(2, "pay", Burnt));
    caught(Rule::Finality, "before its settles", |it| {
        it.credit_bob(2, 60);
        it.settle(3, "pay", Saved);
    });
    caught(Rule::Finality, "not its amount", |it| {
        it.settle(2, "pay", Saved);
        it.credit_bob(3, 61);
    });
}
