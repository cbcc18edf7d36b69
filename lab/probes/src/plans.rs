//! Plans and signed plans: their files, and what lies behind a right checksum.

use std::sync::LazyLock;

use thistle_crypto::Hash;
use thistle_money::{Amount, GenesisTree, Source, WalletKeys};
use thistle_overlay::Cell;
use thistle_protocol::stalls::Stalls;
use thistle_signing::{File, Journal, Purpose, Row, Signed, Unsigned};
use thistle_wallet::Errands;
use thistle_wallet::payout::Name;

const COINS: u32 = 2;

static WALLET: LazyLock<(WalletKeys, GenesisTree)> = LazyLock::new(|| {
    let keys = WalletKeys::from_seed(b"signer");
    let output = |index| keys.view().own_output(Source::Genesis, index, Amount(1000));
    let tree = GenesisTree::new(Hash::default(), (0..COINS).map(output).collect());
    (keys, tree.expect("its outputs are sound"))
});

/// What is signed must be what is shown, and must open at the desk.
fn sign(plan: Unsigned) -> Option<Signed> {
    let ((keys, tree), journal) = (&*WALLET, Journal::default());
    let checked = plan.check(&tree.genesis(), keys).ok()?;
    let review = journal.review(&checked);
    assert!(!review.to_string().contains(|it: char| it.is_control() && it != '\n'));
    let signed = checked.sign(keys, &journal).expect("the journal is empty");
    Journal::default().add(&signed);
    let opened = signed.open(tree.genesis().id(), keys.view()).expect("it is ours");
    let lines = opened.iter().flat_map(|(plan, _)| &plan.orders).flat_map(|it| &it.lines);
    assert!(lines.map(|it| it.amount).eq(review.payments.iter().map(|it| it.amount)));
    Some(signed)
}

pub fn feed(input: &[u8]) -> bool {
    let (keys, tree) = &*WALLET;
    let opens = |signed: Signed| signed.open(tree.genesis().id(), keys.view()).is_ok();
    File::from_bytes(input).is_ok()
        || borsh::from_slice(input).ok().and_then(sign).is_some()
        || borsh::from_slice(input).is_ok_and(opens)
}

pub fn examples() -> Vec<Vec<u8>> {
    let (keys, tree) = &*WALLET;
    let coin =
        |index| tree.output(index).and_then(|(input, origin)| keys.view().own_coin(input, origin));
    let row = Row { to: keys.view().receiver(1).public(), amount: Amount(7), memo: "March".into() };
    let name = Name::new("2027-03").expect("it is short");
    let purposes = [
        Purpose::Payout {
            name,
            version: 1,
            items: Vec::from([0, 1, 499, 500].map(|it| (it, row.clone()))),
        },
        Purpose::Payment { id: "rent".into(), row },
        Purpose::Upkeep,
    ];
    let forms = |purpose| {
        let expires = matches!(purpose, Purpose::Payment { .. }).then_some(2);
        let conditions = thistle_signing::Conditions { expires, ..Default::default() };
        let plan = Unsigned {
            network: tree.genesis().id(),
            wallet: keys.view().public(),
            unix_ms: 1,
            coins: (0..COINS).filter_map(coin).collect(),
            stalls: Stalls::new([Cell::new(15 << 60, 0)]),
            purpose,
            errands: Errands::default(),
            conditions,
        };
        let signed = sign(plan.clone()).expect("it is sound");
        // Only a file has room for conditions.
        let plain = Unsigned { conditions: Default::default(), ..plan.clone() };
        let bare =
            [borsh::to_vec(&plain), borsh::to_vec(&sign(plain.clone()).expect("it is sound"))];
        let bare = bare.map(|it| it.expect("it encodes"));
        bare.into_iter().chain([plan.to_bytes(), signed.to_bytes()])
    };
    purposes.into_iter().flat_map(forms).collect()
}
