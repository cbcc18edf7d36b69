//! One seeded story is paid and refused alike by the command, the library and the API.

use std::collections::{BTreeSet, HashMap};

use serde_json::{Value, json};
use thistle_crypto::hash;
use thistle_embed::{Amount, Handle, Pay, PaymentUri};

use crate::holder::Scene;
use crate::operator::http;
use crate::support::TOKEN;

/// How the front ends word each way to fail.
const FAILURES: [&str; 6] = [
    "the wallet has",
    "has expired",
    "a different payment",
    "already been paid",
    "can never pay",
    "more than zero",
];

#[derive(Debug)]
enum Step {
    /// With no id, it is paid under the request's own.
    Send(Option<String>, PaymentUri, Amount),
    Cancel(String),
}

/// Whether the id had paid before, or the words of the failure.
type Answer = Result<bool, String>;

fn story(seed: u8, scene: &Scene) -> Vec<Step> {
    let step = |number: u8| {
        let [act, id, tokens, memo, age, ..] = hash("story", &(seed, number)).0.map(usize::from);
        let (id, amount) = (format!("id-{}", id % 12), Amount([1, 2, 500][tokens % 3] * TOKEN));
        let (address, memo) = (scene.bob.parse().unwrap(), format!("bill-{}", memo % 3));
        let request =
            PaymentUri { address, amount: Some(amount), memo, expires: (age < 50).then_some(1) };
        match act % 12 {
            0 => Step::Cancel(id),
            1 => Step::Send(Some(id), PaymentUri { amount: None, ..request }, Amount::ZERO),
            2..6 => Step::Send(None, request, amount),
            _ => Step::Send(Some(id), request, amount),
        }
    };
    (0..40).map(step).collect()
}

fn verdicts(story: &[Step], mut take: impl FnMut(&Step) -> Answer) -> Vec<&'static str> {
    let verdict = |step| match (take(step), step) {
        (Ok(true), Step::Send(None, ..)) => "already been paid",
        (Ok(true), _) => "paid before",
        (Ok(false), _) => "done",
        (Err(said), _) => FAILURES.into_iter().find(|it| said.contains(it)).expect(&said),
    };
    story.iter().map(verdict).collect()
}

fn by_command(scene: &Scene, name: &str, story: &[Step]) -> Vec<&'static str> {
    verdicts(story, |step| {
        let words = match step {
            Step::Send(None, to, _) => format!("send {to}"),
            Step::Send(Some(id), to, amount) => format!("send {to} {amount} --id {id}"),
            Step::Cancel(id) => format!("cancel {id}"),
        };
        let output = scene.folder.output(&format!("wallet --dir {name} {words} --json"));
        let said = String::from_utf8(output.stderr).unwrap();
        match serde_json::from_slice::<Value>(&output.stdout) {
            Ok(answer) if output.status.success() => Ok(answer["repeated"] == true),
            _ if said.contains("too late to cancel") => Ok(true),
            _ => Err(said),
        }
    })
}

fn by_library(scene: &Scene, name: &str, story: &[Step]) -> Vec<&'static str> {
    let wallet = Handle::open(scene.folder.path(name), "").wait().unwrap();
    let take = |step: &Step| match step {
        Step::Send(id, to, amount) => {
            let id = id.clone().or(to.payment_id()).unwrap();
            let refusal = wallet.last_refusal(&id).wait()?;
            Ok(wallet.pay(Pay::new(id, to, *amount).after_refusal(refusal)).wait()?.repeated)
        }
        Step::Cancel(id) => wallet.cancel(id).wait(),
    };
    verdicts(story, |step| take(step).map_err(|error| error.to_string()))
}

fn by_api(scene: &Scene, name: &str, story: &[Step]) -> Vec<&'static str> {
    let mut server =
        scene.folder.start(&format!("wallet --dir {name} serve --listen 127.0.0.1:0"), "log");
    server.wait_for_line("Tokens:");
    let (log, token) = (server.log(), scene.folder.read(&format!("{name}/shop/full.token")));
    let host = log
        .lines()
        .find_map(|it| it.strip_prefix("Serving on http://"))
        .unwrap()
        .trim_end_matches('/');
    let post = |path: &str, body: String| {
        let request = format!(
            "POST {path} HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {}\r\nConnection: close\r\n\
             Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
            token.trim(),
            body.len()
        );
        let answer = http(host, request.as_bytes());
        serde_json::from_str::<Value>(answer.split_once("\r\n\r\n").unwrap().1).unwrap()
    };
    let mut refusals = HashMap::new();
    verdicts(story, |step| {
        let answer = match step {
            Step::Send(id, to, amount) => {
                let id = id.clone().or(to.payment_id()).unwrap();
                let terms = json!({ "id": id, "to": to.to_string(), "amount": amount, "after_refusal": refusals.get(&id) });
                let answer = post("/v1/payments", terms.to_string());
                refusals.extend(answer.get("refusal").map(|it| (id, it.clone())));
                answer
            }
            Step::Cancel(id) => post(&format!("/v1/payment/cancel?id={id}"), String::new()),
        };
        answer["repeated"].as_bool().or(answer["paid"].as_bool()).ok_or(answer.to_string())
    })
}

#[test]
fn a_story_ends_alike_by_command_library_and_api() {
    let (scene, mut met) = (Scene::new(), BTreeSet::new());
    let funded = |name: String| {
        let mut create =
            scene.folder.command(&format!("wallet --dir {name} create --network net/network.toml"));
        assert!(create.env("THISTLE_PASSPHRASE", "").output().unwrap().status.success());
        let address = scene.folder.run(&format!("wallet --dir {name} address"));
        scene.folder.run(&format!("wallet --dir net/treasury send {} 100", address.trim()));
        name
    };
    for seed in 0..3 {
        let story = story(seed, &scene);
        let typed = by_command(&scene, &funded(format!("typed-{seed}")), &story);
        let called = by_library(&scene, &funded(format!("called-{seed}")), &story);
        let served = by_api(&scene, &funded(format!("served-{seed}")), &story);
        let mut paid = BTreeSet::new();
        for (at, step) in story.iter().enumerate() {
            assert_eq!(
                [called[at], served[at]],
                [typed[at]; 2],
                "seed {seed}, step {at}: {step:?}"
            );
            if let (Step::Send(id, request, _), "done") = (step, typed[at]) {
                assert!(
                    paid.insert(request.payment_id()) || id.is_some(),
                    "seed {seed}: step {at} pays twice"
                );
            }
        }
        met.extend(typed);
    }
    assert!(FAILURES.iter().all(|it| met.contains(it)), "the stories meet only {met:?}");
}
