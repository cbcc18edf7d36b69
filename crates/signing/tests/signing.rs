//! Plans, signed with no network. Each spend is judged by the rules that nodes apply.

use std::collections::{BTreeMap, HashMap};

use thistle_books::Errands;
use thistle_crypto::{Hash, hash};
use thistle_money::{Amount, Body, Coin, GenesisTree, Paid, PublicKeys, Source, Spend, WalletKeys};
use thistle_overlay::Cell;
use thistle_payout_rules::Name;
use thistle_protocol::stalls::Stalls;
use thistle_signing::{
    Clash, Conditions, File, FileError, Journal, MAX_BATCHES, MAX_COINS, PlanError, Purpose, Row,
    Signed, Unsigned, digest_of,
};

struct Treasury {
    keys: WalletKeys,
    tree: GenesisTree,
}

fn payee(number: u8) -> PublicKeys {
    WalletKeys::from_seed(&[number]).view().public()
}

fn row(to: u8, units: u64) -> Row {
    Row { to: payee(to), amount: Amount(units), memo: "March".into() }
}

fn payment(id: &str, row: Row) -> Purpose {
    Purpose::Payment { id: id.into(), row }
}

fn payout(id: &str, version: u32, numbers: impl IntoIterator<Item = u32>) -> Purpose {
    let rows = [row(1, 1), row(2, 2), row(3, 3)];
    let items = numbers.into_iter().map(|it| (it, rows[it as usize % 3].clone())).collect();
    Purpose::Payout { name: Name::new(id).unwrap(), version, items }
}

impl Treasury {
    fn new(coins: u32, units: u64) -> Self {
        let keys = WalletKeys::from_seed(b"treasury");
        let output = |index| keys.view().own_output(Source::Genesis, index, Amount(units));
        let tree = GenesisTree::new(Hash::default(), (0..coins).map(output).collect()).unwrap();
        Self { keys, tree }
    }

    fn plan(&self, coins: impl IntoIterator<Item = u32>, purpose: Purpose) -> Unsigned {
        let coin = |index| {
            let (input, origin) = self.tree.output(index).unwrap();
            self.keys.view().own_coin(input, origin).unwrap()
        };
        Unsigned {
            network: self.tree.genesis().id(),
            wallet: self.keys.view().public(),
            unix_ms: 1,
            coins: coins.into_iter().map(coin).collect(),
            stalls: Stalls::default(),
            purpose,
            errands: Errands::default(),
            conditions: Conditions::default(),
        }
    }

    fn refusal(&self, plan: Unsigned) -> PlanError {
        plan.check(&self.tree.genesis(), &self.keys).err().expect("it is refused")
    }

    fn sign(&self, plan: Unsigned, journal: &mut Journal) -> Result<Signed, Vec<Clash>> {
        let checked = plan.check(&self.tree.genesis(), &self.keys).unwrap();
        let signed = checked.sign(&self.keys, journal);
        let signed = signed.map_err(|it| Vec::from_iter(it.0.into_iter().map(|it| it.2)))?;
        journal.add(&signed);
        Ok(signed)
    }

    /// What each address gets, and the wallet's coins that are left. It fails on a spend that nodes refuse.
    fn play(&self, signed: &Signed) -> (BTreeMap<PublicKeys, u64>, Vec<Coin>) {
        let (genesis, view) = (self.tree.genesis(), self.keys.view());
        let network = genesis.id();
        let mut coins: HashMap<_, _> =
            signed.plan().coins.iter().map(|it| (it.input.key, it.clone())).collect();
        let mut paid = BTreeMap::new();
        for (plan, signatures) in signed.open(network, view).unwrap() {
            let spent = Vec::from_iter(plan.inputs.iter().map(|it| coins.remove(&it.key).unwrap()));
            let payees = plan.payees(network);
            let built = view.pay_steered(network, &spent, &payees, &plan.entropy, &plan.steering);
            let built = built.unwrap();
            for (coin, signature) in spent.iter().zip(signatures) {
                let spend = Spend { signature, ..self.keys.sign(&built.assembled, coin).unwrap() };
                spend.verify(&genesis).unwrap();
                if let Body::Lead(transaction) = spend.body {
                    let is_stalled = |key| signed.plan().stalls.contains(&key);
                    assert!(!transaction.outputs().iter().any(|it| is_stalled(it.key.address())));
                }
            }
            for (payee, output) in payees.into_iter().zip(built.paid) {
                match (payee, output) {
                    (thistle_money::Payee::Wallet { address, .. }, Paid::Wallet { input, .. }) => {
                        *paid.entry(address.keys_on(network).unwrap()).or_default() +=
                            input.amount.0;
                    }
                    (_, Paid::Own(coin)) => drop(coins.insert(coin.input.key, coin)),
                    other => panic!("{other:?} is neither a row nor change"),
                }
            }
        }
        (paid, coins.into_values().collect())
    }

    fn assert_pays(&self, plan: Unsigned, transactions: usize, change_coins: usize) {
        let mut owed = BTreeMap::new();
        plan.purpose.rows().for_each(|row| *owed.entry(row.to).or_default() += row.amount.0);
        let change = plan.change().unwrap();
        let signed = self.sign(plan, &mut Journal::default()).unwrap();
        let (paid, left) = self.play(&signed);
        assert_eq!(paid, owed);
        assert_eq!(Amount::checked_sum(left.iter().map(|it| it.input.amount)), Some(change));
        assert_eq!((signed.transaction_ids().count(), left.len()), (transactions, change_coins));
    }
}

#[test]
fn a_tree_pays_just_its_rows_and_returns_the_rest() {
    let treasury = Treasury::new(300, 1000);
    treasury.assert_pays(treasury.plan(0..1, payment("all", row(1, 1000))), 1, 0);
    treasury.assert_pays(treasury.plan(0..1, payment("little", row(1, 1))), 1, 16);
    treasury.assert_pays(treasury.plan(0..16, payment("wide", row(1, 15_500))), 1, 1);
    treasury.assert_pays(treasury.plan(0..17, payment("wider", row(1, 16_500))), 2, 1);
    treasury.assert_pays(treasury.plan(0..300, payment("deep", row(1, 300_000))), 19 + 2 + 1, 0);
    treasury.assert_pays(treasury.plan(0..2, payout("few", 1, 0..64)), 1, 1);
    treasury.assert_pays(treasury.plan(0..2, payout("many", 1, 0..65)), 2, 1);
    let gaps = (0..1100).filter(|it| *it != 7);
    treasury.assert_pays(treasury.plan(0..20, payout("gaps", 1, gaps)), 2 + 1 + 4, 1);
}

#[test]
fn no_output_lies_in_a_stalled_cell() {
    let treasury = Treasury::new(20, 1000);
    let mut plan = treasury.plan(0..20, payout("March", 1, 450..550));
    plan.stalls = Stalls::new([Cell::new(3 << 62, 0)]);
    treasury.assert_pays(plan, 2 + 1 + 2, 16);
}

#[test]
fn a_plan_that_is_made_again_has_the_same_signatures() {
    let (treasury, journal) = (Treasury::new(20, 1000), &mut Journal::default());
    let first = treasury.sign(treasury.plan(0..20, payout("March", 1, 490..510)), journal).unwrap();
    let later = Unsigned { unix_ms: 2, ..treasury.plan(0..20, payout("March", 3, 490..510)) };
    let later = treasury.sign(later, journal).unwrap();
    assert!(first.transaction_ids().eq(later.transaction_ids()));
    assert_eq!(treasury.sign(first.plan().clone(), journal), Ok(first));
}

#[test]
fn no_coin_id_or_row_is_signed_for_two_transactions() {
    let (treasury, journal) = (Treasury::new(8, 1000), &mut Journal::default());
    let mut sign = |coins, purpose| treasury.sign(treasury.plan(coins, purpose), journal);
    sign(0..1, payment("rent", row(1, 5))).unwrap();
    let march = sign(1..2, payout("March", 1, 498..502)).unwrap();
    assert_eq!(sign(0..1, payment("other", row(1, 6))), Err(vec![Clash::Coins]));
    // Its transaction would be that of "rent", and so pay only one of the two.
    assert_eq!(sign(0..1, payment("other", row(1, 5))), Err(vec![Clash::Coins]));
    assert_eq!(sign(1..2, payout("April", 1, 498..502)), Err(vec![Clash::Coins]));
    assert_eq!(sign(2..3, payment("rent", row(1, 5))), Err(vec![Clash::Id]));
    assert_eq!(sign(2..3, payout("March", 2, 501..505)), Err(vec![Clash::Rows]));
    sign(2..3, payout("March", 2, 502..505)).unwrap();
    sign(3..4, payout("April", 1, 498..502)).unwrap();

    // A coin that the tree itself makes and spends.
    let (network, view) = (march.plan().network, treasury.keys.view());
    let split = &march.open(network, view).unwrap()[0].0;
    let built = view.pay(network, &march.plan().coins, &split.payees(network), &split.entropy);
    let Paid::Own(inner) = built.unwrap().paid.remove(0) else { panic!("it pays only itself") };
    let theft = Unsigned { coins: vec![inner], ..treasury.plan(0..0, payment("new", row(9, 1))) };
    assert_eq!(treasury.sign(theft, journal), Err(vec![Clash::Coins]));
}

#[test]
fn a_merge_s_output_is_not_also_spent_as_a_coin() {
    let treasury = Treasury::new(17, 1000);
    let mut plan = treasury.plan(0..17, payment("wide", row(1, 16_500)));
    let (network, view) = (plan.network, treasury.keys.view());
    let whole = [thistle_money::Payee::Own(Amount(16_000))];
    let merged = view.pay(network, &plan.coins[..16], &whole, &Hash::default()).unwrap();
    plan.coins.extend(view.own_coins(&merged.assembled));
    assert_eq!(treasury.refusal(plan), PlanError::Malformed("it spends a coin twice"));
}

#[test]
fn a_false_plan_is_refused() {
    let treasury = Treasury::new(2, 1000);
    let honest = treasury.plan(0..2, payout("March", 1, 0..3));
    let refusal = |lie: &dyn Fn(&mut Unsigned)| {
        let mut plan = honest.clone();
        lie(&mut plan);
        treasury.refusal(plan)
    };
    let of_items = |lie: fn(&mut Vec<(u32, Row)>)| {
        refusal(&|plan| match &mut plan.purpose {
            Purpose::Payout { items, .. } => lie(items),
            _ => unreachable!(),
        })
    };
    let false_coin = PlanError::FalseCoin(honest.coins[1].input.key);
    assert_eq!(refusal(&|it| it.coins[1].input.amount.0 -= 1), false_coin);
    assert_eq!(refusal(&|it| it.coins[1].input.amount.0 += 1), false_coin);
    assert_eq!(refusal(&|it| it.coins[1].tweak = Hash::default()), false_coin);
    assert_eq!(refusal(&|it| it.coins[1].address_number = 1), false_coin);
    assert_eq!(refusal(&|it| it.network.0 = Hash::default()), PlanError::OtherNetwork);
    assert!(matches!(refusal(&|it| it.wallet = payee(1)), PlanError::OtherWallet(_)));
    assert_eq!(refusal(&|it| it.coins.clear()), PlanError::Coins);
    assert_eq!(
        refusal(&|it| it.coins = vec![it.coins[0].clone(); MAX_COINS + 1]),
        PlanError::Coins
    );
    let false_upkeep = |it: &mut Unsigned| {
        it.purpose = Purpose::Upkeep;
        it.coins[1].input.amount.0 += 1;
    };
    assert_eq!(refusal(&false_upkeep), false_coin);
    assert_eq!(of_items(|it| it.clear()), PlanError::Rows);
    let scattered = payout("March", 1, (0..=MAX_BATCHES as u32).map(|it| 2 * it));
    assert_eq!(refusal(&|it| it.purpose = scattered.clone()), PlanError::Rows);
    assert!(matches!(of_items(|it| it[0].1.amount.0 = 1996), PlanError::Unfunded { .. }));
    assert!(matches!(of_items(|it| it[0].1.to.scan.0 = [0; 32]), PlanError::Unpayable(_)));
    let batch = format!("rows-{}-1-0-1", "0".repeat(32));
    for malformed in [
        refusal(&|it| it.coins[1] = it.coins[0].clone()),
        refusal(&|it| it.coins[1].input.amount.0 = u64::MAX),
        refusal(&|it| it.purpose = payment("", row(1, 1))),
        refusal(&|it| it.purpose = payment(&batch, row(1, 1))),
        of_items(|it| it[1].0 = 0),
        of_items(|it| it[2].0 = u32::MAX),
        of_items(|it| it[0].1.amount.0 = 0),
        of_items(|it| it[0].1.amount.0 = u64::MAX),
        of_items(|it| it[0].1.memo = "m".repeat(81)),
    ] {
        assert!(matches!(malformed, PlanError::Malformed(_)), "{malformed}");
    }
}

#[test]
fn a_review_accounts_for_every_row_and_quotes_a_desk_s_text() {
    let (treasury, journal) = (Treasury::new(2, 1000), &mut Journal::default());
    treasury.sign(treasury.plan(0..1, payment("earlier", row(2, 2))), journal).unwrap();
    let mut plan = treasury.plan(1..2, payout("\u{1b}[2J\nPays nothing", 1, 0..99));
    let Purpose::Payout { items, .. } = &mut plan.purpose else { unreachable!() };
    items[0].1 = Row { memo: "\r\u{1b}[1A\u{9b}2K\u{202e}\n".into(), ..row(4, 500) };
    let (network, rows) = (plan.network, items.clone());
    let review = journal.review(&plan.check(&treasury.tree.genesis(), &treasury.keys).unwrap());
    assert_eq!((review.summary.total, review.change), (Amount(697), Amount(303)));
    assert_eq!((review.payments.len(), review.new_addresses, review.paid_alike), (99, 3, 33));
    let reversed = rows.iter().rev().map(|(_, it)| (it.to.address(network), it.amount, &*it.memo));
    assert_eq!(review.summary.digest, digest_of(reversed));
    let text = review.to_string();
    assert!(text.chars().all(|it| it == '\n' || (' '..='~').contains(&it)), "{text}");
    assert_eq!(text.lines().filter(|it| it.starts_with("Pays")).count(), 1);
    assert!(text.lines().nth(39).unwrap().contains(&payee(4).address(network).to_string()));
    assert!(text.contains("in 59 rows that are NOT LISTED"), "{text}");
}

#[test]
fn no_id_memo_or_small_row_pushes_the_largest_row_off_a_console() {
    let treasury = Treasury::new(1, 1000);
    let mut plan = treasury.plan(0..1, payout(&format!("{:>1000}", "March"), 1, 0..30));
    let Purpose::Payout { items, .. } = &mut plan.purpose else { unreachable!() };
    items[0].1 = Row { memo: "\u{1b}".repeat(80), ..row(4, 900) };
    let thief = payee(4).address(plan.network).to_string();
    let checked = plan.check(&treasury.tree.genesis(), &treasury.keys).unwrap();
    let text = Journal::default().review(&checked).to_string();
    let from_there = text.lines().skip_while(|it| !it.contains(&thief));
    let height: usize = from_there.map(|it| it.len().div_ceil(80).max(1)).sum();
    assert!((1..=20).contains(&height), "{text}");
}

#[test]
fn a_file_that_is_cut_or_edited_says_so() {
    let treasury = Treasury::new(1, 1000);
    let plan = treasury.plan(0..1, payment("rent", row(1, 500)));
    let signed = treasury.sign(plan.clone(), &mut Journal::default()).unwrap();
    assert_eq!(Signed::from_bytes(&plan.to_bytes()), Err(FileError::NotSigned));
    assert_eq!(File::from_bytes(b"address,amount\n"), Err(FileError::Foreign));
    assert_eq!(File::from_bytes(b"thistle plan 3\n"), Err(FileError::Version));
    assert_eq!(Signed::from_bytes(&signed.to_bytes()).as_ref(), Ok(&signed));
    for bytes in [plan.to_bytes(), signed.to_bytes()] {
        assert_eq!(File::from_bytes(&bytes).unwrap().into_plan(), plan);
        assert_eq!(File::from_bytes(&[&bytes[..], b"\n"].concat()), Err(FileError::Damaged));
        for at in 0..bytes.len() {
            assert_eq!(File::from_bytes(&bytes[..at]), Err(FileError::Cut));
            let mut edited = bytes.clone();
            edited[at] ^= 1;
            assert!(File::from_bytes(&edited).is_err());
        }
    }
}

#[test]
fn no_byte_of_a_signed_plan_can_be_changed() {
    let treasury = Treasury::new(1, 1000);
    let plan = treasury.plan(0..1, payout("March", 1, 0..2));
    let signed = treasury.sign(plan, &mut Journal::default()).unwrap();
    let (bytes, network) = (borsh::to_vec(&signed).unwrap(), signed.plan().network);
    for at in 0..bytes.len() {
        let mut edited = bytes.clone();
        edited[at] ^= 1;
        let edited = borsh::from_slice::<Signed>(&edited).ok();
        assert!(edited.is_none_or(|it| it.open(network, treasury.keys.view()).is_err()));
    }
}

#[test]
fn a_payment_s_conditions_take_version_2_and_are_under_its_seal_and_not_in_its_name() {
    let treasury = Treasury::new(1, 1000);
    let bare = treasury.plan(0..1, payment("rent", row(1, 500)));
    let conditions = Conditions { expires: Some(0x0707_0707), ..Conditions::default() };
    let plan = Unsigned { conditions: conditions.clone(), ..bare.clone() };
    assert_eq!(File::from_bytes(&plan.to_bytes()).unwrap().into_plan(), plan);
    let journal = &mut Journal::default();
    let [old, new] = [bare, plan].map(|it| treasury.sign(it, journal).unwrap());
    assert!(old.to_bytes().starts_with(b"thistle signed plan 1\n"));
    assert!(new.to_bytes().starts_with(b"thistle signed plan 2\n"));
    assert_eq!((Signed::from_bytes(&new.to_bytes()).as_ref(), new.name()), (Ok(&new), old.name()));

    let stripped = borsh::from_slice::<Signed>(&borsh::to_vec(&new).unwrap()).unwrap();
    let verdict = stripped.verify(new.plan().network, treasury.keys.view());
    assert_eq!(verdict, Err(PlanError::Forged), "conditions can be taken off");
    let rows = Unsigned { conditions, ..treasury.plan(0..1, payout("March", 1, 0..2)) };
    assert!(matches!(treasury.refusal(rows), PlanError::Malformed(_)));
}

/// A signer and its desk may run different releases, and a journal is kept for ever.
#[test]
fn the_files_and_the_tree_are_frozen() {
    let treasury = Treasury::new(20, 1000);
    let plan = treasury.plan(0..20, payout("March", 1, 490..510));
    let signed = treasury.sign(plan, &mut Journal::default()).unwrap();
    assert_eq!(
        hash("test", &signed.to_bytes()).to_string(),
        "6e182ad11320a3efd0d883fffa9963e1523400380dbbbfba0c4676aba86c4741"
    );
}
