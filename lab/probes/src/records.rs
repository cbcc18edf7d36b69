//! Binary formats outside messages. Each input is offered to all of them.

use std::sync::LazyLock;

use thistle_client::Host;
use thistle_crypto::{Hash, PublicKey, SecretKey, hash, sealed};
use thistle_money::{
    Address, Amount, BurnProof, Compact, GenesisTree, NOTE_BYTES, Note, Payee, Spend, WalletKeys,
};
use thistle_protocol::{Machine, Message, Network, Reply, Request, Time};
use thistle_wallet::HeadStart;

use crate::Scene;

const NOTE_HEADER_BYTES: usize = 33;

/// What is kept of one scene.
pub struct Samples {
    pub network: Network,
    pub keys: WalletKeys,
    pub note: Note,
    /// What `note` is sealed under.
    note_key: Hash,
    examples: Vec<Vec<u8>>,
}

pub static SAMPLES: LazyLock<Samples> = LazyLock::new(|| {
    let (scene, keys) = (Scene::play(), Scene::keys(0));
    let network = scene.world.network().clone();
    let mut examples = vec![
        scene.world.genesis().to_bytes(),
        scene.world.client(scene.wallets[0].0).save_routes(),
    ];
    let head_start = scene.wallets.iter().find_map(|(_, wallet)| wallet.head_start().ok()?);
    examples.push(encode(&head_start.expect("a wallet has the turn")));
    let (mut note, mut spends, mut burn) = (None, Vec::new(), None);
    for envelope in &scene.messages {
        match &envelope.message {
            Message::Request { body: Request::Write { spend, .. }, .. } => spends.push(spend),
            Message::Request { body: Request::Post { note: posted, .. }, .. }
                if keys.view().open(posted, network.genesis()).is_ok() =>
            {
                note = Some(Note::clone(posted))
            }
            Message::Reply { body: Reply::Burnt(proof), .. } => burn = Some(proof),
            _ => {}
        }
    }
    let note = note.expect("the first wallet was paid");
    let ephemeral = PublicKey(*note.0[1..].first_chunk().expect("a note is long"));
    let shared = SecretKey::from_seed(&keys.view().export().0.0)
        .shared(&ephemeral)
        .expect("the note opened");
    let note_key = hash("thistle/note-key", &(shared, ephemeral));
    let mut contents = sealed::open(&note_key, &note.trimmed()[NOTE_HEADER_BYTES..])
        .expect("the format is as documented");
    while contents.pop_if(|byte| *byte == 0).is_some() {}
    examples.extend([contents, encode(burn.expect("a key was burnt"))]);
    examples.extend(
        spends
            .iter()
            .step_by(spends.len() / 8)
            .flat_map(|spend| [encode(spend), encode(&spend.compact())]),
    );
    Samples { network, keys, note, note_key, examples }
});

fn encode(value: &impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("it encodes")
}

pub fn feed(input: &[u8]) -> bool {
    let (genesis, network) = (SAMPLES.network.genesis(), SAMPLES.network.id());
    let spend = borsh::from_slice::<Spend>(input).is_ok_and(|spend| {
        let kept = spend.compact().verify(network);
        spend.verify(genesis).inspect(|checked| assert_eq!(kept, Ok(checked.signed))).is_ok()
    });
    let accepted = [
        spend,
        borsh::from_slice::<Compact>(input).is_ok_and(|compact| compact.verify(network).is_ok()),
        borsh::from_slice::<BurnProof>(input).is_ok_and(|proof| proof.verify(network).is_ok()),
        GenesisTree::from_bytes(input, genesis).is_ok(),
        opens_as_note(input),
        loads_as_routes(input),
        starts_as_head_start(input),
        thistle_log::decoders::cursor(input),
    ];
    accepted.contains(&true)
}

/// A payer can seal whatever it likes.
fn opens_as_note(contents: &[u8]) -> bool {
    let (mut note, mut plaintext) = (SAMPLES.note.clone(), contents.to_vec());
    plaintext.resize(NOTE_BYTES - NOTE_HEADER_BYTES - sealed::OVERHEAD_BYTES, 0);
    note.0[NOTE_HEADER_BYTES..].copy_from_slice(&sealed::seal(&SAMPLES.note_key, &plaintext));
    let Ok(received) = SAMPLES.keys.view().open(&note, SAMPLES.network.genesis()) else {
        return false;
    };
    let (network, view, coin) = (SAMPLES.network.id(), SAMPLES.keys.view(), received.coin);
    let assembled = match view
        .collection(network, &coin, received.version)
        .expect("what opens can be collected")
    {
        Some(collection) => collection.assembled,
        None => {
            let (coins, payees) = (std::slice::from_ref(&coin), [Payee::Own(coin.input.amount)]);
            view.pay(network, coins, &payees, &Hash::default())
                .expect("what opens can be spent")
                .assembled
        }
    };
    let spend = SAMPLES.keys.sign(&assembled, &coin).expect("the key is ours");
    spend.verify(SAMPLES.network.genesis()).expect("the spend is valid");
    true
}

fn starts_as_head_start(input: &[u8]) -> bool {
    let Ok(head_start) = borsh::from_slice::<HeadStart>(input) else { return false };
    let mut host = Host::new(&SAMPLES.network, PublicKey([0; 32]), [0; 32], Time(0));
    let _started = head_start.start(&host.client(), Amount(input.len() as u64));
    host.advance(Time(1));
    true
}

fn loads_as_routes(input: &[u8]) -> bool {
    let mut host = Host::new(&SAMPLES.network, PublicKey([0; 32]), [0; 32], Time(0));
    let client = host.client();
    let is_loaded = client.load_routes(input).is_ok();
    if is_loaded {
        for seed in 0..8u8 {
            let client = client.clone();
            host.client()
                .spawn(async move { client.locate(Address(hash("probe", &seed))).await.is_ok() });
        }
        host.advance(Time(1));
    }
    is_loaded
}

/// That of a log which has moved, and whose head has an addition.
fn cursor() -> Vec<u8> {
    let (version, resting, mark) = (1u8, 2u8, (1u64, Hash::default()));
    let (links, items) = (vec![([7u8; 16], 1u64, 256u32)], vec![(0u8, &b"entry"[..])]);
    let head = encode(&(version, resting, 1u64, 1u64, links, mark, &items));
    let text = vec![head, encode(&(version, resting, 2u64, items))];
    encode(&(mark, None::<u8>, text, Some(1u64), PublicKey([9; 32]), mark))
}

pub fn examples() -> Vec<Vec<u8>> {
    [SAMPLES.examples.clone(), vec![cursor()]].concat()
}
