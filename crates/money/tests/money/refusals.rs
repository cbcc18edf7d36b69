//! One test for each way in which a spend or a burn proof can be wrong by itself.

use thistle_crypto::{PublicKey, SecretKey};
use thistle_money::*;

use crate::{World, change, entropy, note};

/// Alice's two spends of a payment to Bob, and Bob's settle of it.
struct Scene {
    world: World,
    lead: Spend,
    other: Spend,
    settle: Spend,
}

fn scene() -> Scene {
    let world = World::new(&[60, 40]);
    let payment = world.pay_bob(70, 2);
    let [lead, other] = [0, 1]
        .map(|position| world.alice.sign(&payment.assembled, &world.coins[position]).unwrap());
    let coin = world.bob.view().open(note(&payment.paid[0]), &world.genesis).unwrap().coin;
    let settle = world
        .bob
        .sign(
            &world
                .bob
                .view()
                .collection(world.network, &coin, NoteVersion::Two)
                .unwrap()
                .unwrap()
                .assembled,
            &coin,
        )
        .unwrap();
    Scene { world, lead, other, settle }
}

impl Scene {
    /// Asserts that the changed spend is refused with `error`, whose message holds `words`.
    #[track_caller]
    fn refuses(
        &self,
        spend: &Spend,
        tamper: impl FnOnce(&mut Spend),
        error: SpendError,
        words: &str,
    ) {
        spend.verify(&self.world.genesis).unwrap();
        let mut spend = spend.clone();
        tamper(&mut spend);
        assert_eq!(spend.verify(&self.world.genesis), Err(error));
        assert!(error.to_string().contains(words), "{error}");
    }
}

fn inputs(spend: &mut Spend) -> &mut Vec<Input> {
    match &mut spend.body {
        Body::Lead(Transaction { inputs, .. }) | Body::Other { inputs, .. } => inputs,
    }
}

fn outputs(spend: &mut Spend) -> &mut Vec<Output> {
    let Body::Lead(Transaction { effect: Effect::Pay(outputs), .. }) = &mut spend.body else {
        panic!("no outputs")
    };
    outputs
}

fn parent(spend: &mut Spend) -> &mut Summary {
    spend.origin.summary.as_mut().unwrap()
}

fn stranger(number: u8) -> OneTimeKey {
    OneTimeKey(PublicKey([number; 32]))
}

#[test]
fn honest_spends_share_an_id_and_name_their_parents() {
    let Scene { world, lead, other, settle } = scene();
    let [first, second, third] =
        [&lead, &other, &settle].map(|spend| spend.verify(&world.genesis).unwrap());
    assert_eq!((first.parents, second.signed.tx), (None, first.signed.tx));
    assert_eq!(third.parents, Some((first.signed.tx, vec![lead.key, other.key])));
    assert_eq!(lead.compact().verify(world.network), Ok(first.signed));
    assert_eq!(other.compact().verify(world.network), Ok(second.signed));
}

#[test]
fn repeated_inputs_are_refused() {
    let scene = scene();
    for spend in [&scene.lead, &scene.other] {
        let repeat = |spend: &mut Spend| inputs(spend).extend_from_within(..1);
        scene.refuses(spend, repeat, SpendError::RepeatedInput, "repeats an input");
    }
}

#[test]
fn outputs_worth_more_or_less_than_the_inputs_are_refused() {
    let scene = scene();
    let error = |sum| SpendError::Unbalanced { inputs: Amount(100), outputs: Amount(sum) };
    scene.refuses(
        &scene.lead,
        |spend| outputs(spend)[0].amount.0 += 1,
        error(101),
        "add up to 0.000101 tokens",
    );
    scene.refuses(
        &scene.lead,
        |spend| outputs(spend)[0].amount.0 -= 1,
        error(99),
        "the inputs to 0.0001",
    );
    let inflate = |spend: &mut Spend| {
        let Body::Other { root, .. } = &mut spend.body else { panic!("no root") };
        root.sum.0 += 1;
    };
    scene.refuses(&scene.other, inflate, error(101), "add up");
}

#[test]
fn an_input_that_claims_more_than_it_was_paid_is_refused() {
    let scene = scene();
    let inflate = |spend: &mut Spend| {
        inputs(spend)[0].amount.0 += 1;
        outputs(spend)[0].amount.0 += 1;
    };
    for spend in [&scene.lead, &scene.settle] {
        scene.refuses(spend, inflate, SpendError::FalseProof, "does not pay this amount");
    }
}

#[test]
fn zero_amounts_are_refused() {
    let scene = scene();
    let nothing = Output { key: stranger(1), amount: Amount::ZERO };
    scene.refuses(
        &scene.lead,
        |spend| outputs(spend).push(nothing),
        SpendError::ZeroAmount,
        "zero",
    );
    let free_input = |spend: &mut Spend| inputs(spend).push(nothing.as_input(Source::Genesis, 2));
    scene.refuses(&scene.other, free_input, SpendError::ZeroAmount, "zero");
}

#[test]
fn amounts_that_would_wrap_around_to_the_right_sum_are_refused() {
    let scene = scene();
    let halves = [1, 2].map(|number| Output { key: stranger(number), amount: Amount(1 << 63) });
    scene.refuses(
        &scene.lead,
        |spend| outputs(spend).extend(halves),
        SpendError::Overflow,
        "overflow",
    );
    let add_inputs = |spend: &mut Spend| {
        inputs(spend).extend(halves.map(|half| half.as_input(Source::Genesis, 0)))
    };
    scene.refuses(&scene.other, add_inputs, SpendError::Overflow, "overflow");
    scene.refuses(
        &scene.settle,
        |spend| spend.origin.proof.0[0].sum = Amount(u64::MAX),
        SpendError::Overflow,
        "overflow",
    );
}

#[test]
fn a_false_output_proof_is_refused() {
    let scene = scene();
    let tampers: [fn(&mut Spend); 6] = [
        |spend| spend.origin.proof.0[0].hash.0[0] ^= 1,
        |spend| spend.origin.proof.0[0].sum.0 += 1,
        |spend| spend.origin.proof.0.clear(),
        |spend| spend.origin.proof.0 = vec![spend.origin.proof.0[0]; 40],
        |spend| inputs(spend)[0].index ^= 1,
        |spend| inputs(spend)[0].index += 2,
    ];
    for tamper in tampers {
        scene.refuses(&scene.lead, tamper, SpendError::FalseProof, "output proof is false");
        scene.refuses(&scene.settle, tamper, SpendError::FalseProof, "output proof is false");
    }
}

#[test]
fn two_outputs_cannot_each_claim_most_of_their_total() {
    let scene = scene();
    let shift = |spend: &mut Spend| {
        inputs(spend)[0].amount.0 += 29;
        outputs(spend)[0].amount.0 += 29;
        spend.origin.proof.0[0].sum.0 -= 29;
    };
    scene.refuses(&scene.settle, shift, SpendError::FalseProof, "output proof is false");
}

#[test]
fn an_unrelated_parent_is_refused() {
    let scene = scene();
    scene.refuses(
        &scene.settle,
        |spend| parent(spend).keys.reverse(),
        SpendError::UnrelatedOrigin,
        "unrelated",
    );
    scene.refuses(
        &scene.settle,
        |spend| parent(spend).keys.clear(),
        SpendError::UnrelatedOrigin,
        "unrelated",
    );
    scene.refuses(
        &scene.settle,
        |spend| spend.origin.summary = None,
        SpendError::UnrelatedOrigin,
        "unrelated",
    );
}

#[test]
fn hiding_one_input_of_the_parent_names_a_transaction_that_nobody_signed() {
    let Scene { world, lead, mut settle, .. } = scene();
    parent(&mut settle).keys.pop();
    let (parent_id, _) = settle.verify(&world.genesis).unwrap().parents.unwrap();
    assert_ne!(parent_id, lead.signed().unwrap().tx);
}

#[test]
fn a_bad_signature_is_refused() {
    let scene = scene();
    let tampers: [fn(&mut Spend); 2] =
        [|spend| spend.signature.0[3] ^= 1, |spend| outputs(spend)[0].key = stranger(1)];
    for tamper in tampers {
        scene.refuses(&scene.lead, tamper, SpendError::BadSignature, "signature");
    }
    scene.refuses(
        &scene.other,
        |spend| spend.signature = scene.lead.signature,
        SpendError::BadSignature,
        "signature",
    );
}

#[test]
fn a_spend_of_another_network_is_refused_as_that() {
    let scene = scene();
    let twin = World::with_charter(entropy(9), &[60, 40]);
    let foreign = twin.alice.sign(&twin.pay_bob(70, 2).assembled, &twin.coins[0]).unwrap();
    scene.refuses(
        &scene.lead,
        |spend| *spend = foreign.clone(),
        SpendError::WrongNetwork,
        "another network",
    );
    let relabel = |spend: &mut Spend| *spend = Spend { network: spend.network, ..foreign.clone() };
    scene.refuses(&scene.lead, relabel, SpendError::BadSignature, "signature");
}

#[test]
fn too_few_or_too_many_inputs_and_outputs_are_refused() {
    let scene = scene();
    let crowd = |number| Output { key: stranger(number), amount: Amount(1) };
    let seventeen = |spend: &mut Spend| {
        inputs(spend).extend((0..15).map(|number| crowd(number).as_input(Source::Genesis, 0)))
    };
    scene.refuses(&scene.lead, seventeen, SpendError::InputCount, "1 to 16 inputs");
    scene.refuses(
        &scene.lead,
        |spend| inputs(spend).clear(),
        SpendError::InputCount,
        "1 to 16 inputs",
    );
    scene.refuses(
        &scene.settle,
        |spend| parent(spend).keys.extend((0..15).map(stranger)),
        SpendError::InputCount,
        "16",
    );
    scene.refuses(
        &scene.lead,
        |spend| outputs(spend).resize(1025, crowd(0)),
        SpendError::OutputCount,
        "1 to 1024 outputs",
    );
    scene.refuses(
        &scene.lead,
        |spend| outputs(spend).clear(),
        SpendError::OutputCount,
        "1 to 1024 outputs",
    );
}

#[test]
fn a_key_that_is_no_input_is_refused() {
    let scene = scene();
    scene.refuses(
        &scene.lead,
        |spend| spend.key = stranger(1),
        SpendError::NotAnInput,
        "not an input",
    );
}

#[test]
fn the_first_input_cannot_withhold_the_outputs() {
    let scene = scene();
    scene.refuses(
        &scene.lead,
        |spend| spend.body = scene.other.body.clone(),
        SpendError::MisplacedOutputs,
        "output list",
    );
    scene.refuses(
        &scene.other,
        |spend| spend.body = scene.lead.body.clone(),
        SpendError::MisplacedOutputs,
        "output list",
    );
}

#[test]
fn hints_cannot_pad_a_record() {
    let scene = scene();
    scene.refuses(
        &scene.lead,
        |spend| spend.shortcuts = vec![stranger(1); 13],
        SpendError::TooManyHints,
        "12 shortcuts",
    );
    scene.refuses(
        &scene.lead,
        |spend| spend.origin.trail.landmarks.push(stranger(1)),
        SpendError::TooManyHints,
        "no trail",
    );
}

#[test]
fn a_ticket_has_one_input_and_pays_nobody() {
    let scene = scene();
    let World { network, coins, alice, genesis, .. } = &scene.world;
    let ticket = |coins: &[Coin]| Transaction {
        inputs: coins.iter().map(|coin| coin.input).collect(),
        effect: Effect::Ticket(entropy(3)),
    };
    assert_eq!(ticket(coins).id(*network), Err(SpendError::TicketInputs));
    let assembled = ticket(&coins[..1]).assemble(*network).unwrap();
    alice.sign(&assembled, &coins[0]).unwrap().verify(genesis).unwrap();
    assert_eq!(assembled.output(0), None);
    scene.refuses(
        &scene.settle,
        |spend| *parent(spend) = assembled.summary().clone(),
        SpendError::FalseProof,
        "does not pay",
    );
}

#[test]
fn a_draw_moves_no_money_and_follows_only_a_ticket() {
    let World { network, coins, genesis, .. } = &scene().world;
    let (secret, coin) = (SecretKey::from_seed(&[7; 32]), coins[0].input);
    let input = Input::of_draw(OneTimeKey(secret.public()), coin.key);
    let with = |inputs: &[Input], effect: &Effect| Transaction {
        inputs: inputs.to_vec(),
        effect: effect.clone(),
    };
    let (draw, ticket) = (Effect::Draw(entropy(3), [1].into()), Effect::Ticket(entropy(3)));
    for inputs in [&[coin][..], &[input, coin], &[Input { amount: Amount(1), ..input }]] {
        assert_eq!(with(inputs, &draw).id(*network), Err(SpendError::DrawInput));
    }
    assert_eq!(with(&[input], &ticket).id(*network), Err(SpendError::ZeroAmount));

    let after = |parent: Transaction| {
        let origin = Origin::of_draw(parent.summary().unwrap());
        assert!(origin.check(&input, genesis).is_err(), "it is no coin");
        let spend = with(&[input], &draw).assemble(*network).unwrap().spend(&secret, origin);
        spend.unwrap().verify(genesis).map(|checked| checked.parents)
    };
    let paid = with(&[coin], &ticket).id(*network).unwrap();
    assert_eq!(after(with(&[coin], &ticket)), Ok(Some((paid, vec![coin.key]))));
    assert_eq!(after(with(&[coins[1].input], &ticket)), Err(SpendError::UnrelatedOrigin));
    assert_eq!(
        after(with(&[coin], &Effect::Pay(vec![coin.output()]))),
        Err(SpendError::FalseProof)
    );
}

#[test]
fn a_truncated_or_extended_spend_does_not_decode() {
    let mut bytes = borsh::to_vec(&scene().settle).unwrap();
    assert!((0..bytes.len()).all(|length| borsh::from_slice::<Spend>(&bytes[..length]).is_err()));
    bytes.push(0);
    assert!(borsh::from_slice::<Spend>(&bytes).is_err());
}

#[test]
fn only_two_real_signatures_of_different_transactions_prove_a_burn() {
    let Scene { world, lead, other, .. } = scene();
    let rival = world.pay_bob(10, 3);
    let second = world.alice.sign(&rival.assembled, &world.coins[0]).unwrap().signed().unwrap();
    let proof = BurnProof { key: lead.key, first: lead.signed().unwrap(), second };
    assert_eq!(proof.verify(world.network), Ok(()));

    let verdict = |forged: BurnProof| forged.verify(world.network).unwrap_err();
    assert_eq!(verdict(BurnProof { second: proof.first, ..proof }), BurnError::SameTransaction);
    assert_eq!(
        verdict(BurnProof { second: Signed { tx: second.tx, ..proof.first }, ..proof }),
        BurnError::BadSignature
    );
    assert_eq!(
        verdict(BurnProof { first: other.signed().unwrap(), ..proof }),
        BurnError::BadSignature
    );
    assert_eq!(
        verdict(BurnProof { key: change(&rival.paid[1]).input.key, ..proof }),
        BurnError::BadSignature
    );
    assert!(BurnError::BadSignature.to_string().contains("forged"));
}

#[test]
fn one_spend_on_each_of_two_networks_is_no_burn() {
    let secret = SecretKey::from_seed(&[1; 32]);
    let networks = [1, 2].map(|seed| NetworkId(entropy(seed)));
    let [first, second] = networks.map(|network| Signed::new(network, TxId(network.0), &secret));
    let proof = BurnProof { key: OneTimeKey(secret.public()), first, second };
    assert_eq!(networks.map(|network| proof.verify(network)), [Err(BurnError::BadSignature); 2]);
}

#[test]
fn an_unusable_genesis_is_refused() {
    let build = |amounts: &[u64]| {
        let outputs =
            amounts.iter().map(|amount| Output { key: stranger(1), amount: Amount(*amount) });
        GenesisTree::new(entropy(0), outputs.collect()).unwrap_err()
    };
    assert_eq!(build(&[]), GenesisError::OutputCount);
    assert_eq!(build(&[1, 0]), GenesisError::Amounts(SpendError::ZeroAmount));
    assert_eq!(build(&[1, u64::MAX]), GenesisError::Amounts(SpendError::Overflow));
}

#[test]
fn a_damaged_genesis_file_is_refused() {
    let world = World::new(&[60, 40]);
    let bytes = world.tree.to_bytes();
    assert_eq!(
        GenesisTree::from_bytes(&bytes, &world.genesis).unwrap().outputs(),
        world.tree.outputs()
    );
    for position in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[position] ^= 1;
        assert!(GenesisTree::from_bytes(&damaged, &world.genesis).is_err());
        assert_eq!(
            GenesisTree::from_bytes(&bytes[..position], &world.genesis).unwrap_err(),
            GenesisError::Malformed
        );
    }
}
