//! Trips between a desk and a signer that has no network.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::{Command, Output, Stdio};

use rustix::process::Signal;
use serde_json::{Value, json};
use thistle_embed::{
    Amount, Error, Handle, Pay, Payout, PlanFile, PlanningError, Sheet, Signer, SubmitError,
    Unsigned,
};
use thistle_money::{WalletAddress, WalletKeys};
use thistle_signing::{Purpose, Row};

use crate::grants::run_on;
use crate::holder::Scene;
use crate::support::{Folder, TOKEN, free_address, wait_until};

const NETWORK: &str = "net/network.toml";
const FUNDS: u64 = 1000 * TOKEN;
const NO_SOCKETS: &str = "#include <stdlib.h>\nint socket(int a, int b, int c) { abort(); }\n";
const ALSO_AT_FSYNC: &str = "int fsync(int file) { return fdatasync(file); }\n";

/// A scene with a `signer` whose seed has never been online, and its `desk`, which has [`FUNDS`].
struct Treasury(Scene);

impl Treasury {
    fn new(coins: u64) -> Self {
        let treasury = Self(Scene::new());
        let folder = treasury.folder();
        fs::rename(folder.shim(NO_SOCKETS), folder.path("no-sockets.so")).unwrap();
        folder.shim(&format!("{}{ALSO_AT_FSYNC}", include_str!("signal_at_sync.c")));
        let mut create = offline(folder, &format!("--dir signer create --network {NETWORK}"));
        assert!(create.env_remove("LD_PRELOAD").output().unwrap().status.success());
        folder.write("words", &treasury.at_signer("seed-words"));
        folder.write("desk.key", &treasury.at_signer("desk-key"));
        let row = format!("{},{}\n", treasury.at_signer("address").trim(), Amount(FUNDS / coins));
        folder.write("funds.csv", &format!("address,amount\n{}", row.repeat(coins as usize)));
        folder.run("wallet --dir net/treasury payout funds.csv");
        treasury.restore_desk("desk");
        treasury
    }

    fn folder(&self) -> &Folder {
        &self.0.folder
    }

    fn restore_desk(&self, name: &str) {
        let _ = fs::remove_dir_all(self.folder().path(name));
        run_on(
            self.folder(),
            &format!("wallet --dir {name} watch --network {NETWORK}"),
            "desk.key",
        );
    }

    fn restore_signer(&self) {
        fs::remove_dir_all(self.folder().path("signer")).unwrap();
        let mut restore =
            offline(self.folder(), &format!("--dir signer restore --offline --network {NETWORK}"));
        restore.stdin(fs::File::open(self.folder().path("words")).unwrap());
        assert!(restore.output().unwrap().status.success());
    }

    fn try_signer(&self, line: &str) -> (bool, String) {
        let Output { status, stdout, stderr } =
            offline(self.folder(), &format!("--dir signer {line}")).output().unwrap();
        assert!(matches!(status.code(), Some(0..=100)), "`{line}`: {status}");
        (status.success(), String::from_utf8([stdout, stderr].concat()).unwrap())
    }

    fn at_signer(&self, line: &str) -> String {
        let (is_done, text) = self.try_signer(line);
        assert!(is_done, "`{line}` failed:\n{text}");
        text
    }

    fn signer_refuses(&self, line: &str, cause: &str) {
        let (is_done, text) = self.try_signer(&format!("{line} --out refused"));
        assert!(!is_done && text.contains(cause), "`{line}` did not say {cause:?}, but:\n{text}");
        assert!(!self.folder().path("refused").exists());
    }

    /// Signs the plan `name` into `name.signed`, and gives what was shown.
    fn sign(&self, name: &str) -> Value {
        self.at_signer(&format!("sign {name} --out {name}.signed --yes --json")).parse().unwrap()
    }

    fn at_desk(&self, line: &str) -> Value {
        self.folder().json(&format!("wallet --dir desk {line}"))
    }

    fn desk_refuses(&self, line: &str, cause: &str) {
        self.folder().refuses(&format!("wallet --dir desk {line}"), cause);
    }

    fn bytes(&self, name: &str) -> Vec<u8> {
        fs::read(self.folder().path(name)).unwrap()
    }

    /// Writes a payout to Bob of 1, 2, 3... base units, and gives its total.
    fn write_rows(&self, name: &str, rows: u64) -> u64 {
        let row = |units| format!("{},{},row {units}\n", self.0.bob, Amount(units));
        self.folder().write(
            name,
            &format!("address,amount,memo\n{}", String::from_iter((1..=rows).map(row))),
        );
        rows * (rows + 1) / 2
    }

    /// Checks that Bob has had just this much, that no key is burnt, and that all the rest can be spent.
    fn assert_paid(&self, units: u64) {
        let folder = self.folder();
        assert_eq!(["bob", "desk"].map(|it| folder.synced_balance(it)), [units, FUNDS - units]);
        self.at_desk(&format!("send {} all --unsigned rest", self.0.bob));
        self.sign("rest");
        self.at_desk("submit rest.signed");
        assert_eq!(["bob", "desk"].map(|it| folder.synced_balance(it)), [FUNDS, 0]);
        let audit = folder.json(&format!("audit --network {NETWORK}"));
        assert_eq!(audit["unspent"], audit["genesis_supply"]);
    }

    /// Whether the command ended before that sync.
    fn ends_before(&self, sync: u64, line: &str) -> bool {
        let mut command = self.folder().command(&format!("wallet {line}"));
        command.env("LD_PRELOAD", self.folder().path("shim.so")).stdout(Stdio::null());
        command.env("SIGNAL", Signal::KILL.as_raw().to_string()).env("AT_SYNC", sync.to_string());
        let status = command.status().unwrap();
        assert!(status.success() || status.code().is_none(), "`{line}`: {status}");
        status.success()
    }
}

/// A wallet command in an empty network namespace, which dies if it asks for a socket.
fn offline(folder: &Folder, line: &str) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--user", "--map-root-user", "--net", env!("CARGO_BIN_EXE_thistle"), "wallet"]);
    command.args(line.split(' ')).current_dir(folder.path("")).stdin(Stdio::null());
    command.env("THISTLE_PASSPHRASE", "").env("LD_PRELOAD", folder.path("no-sockets.so"));
    command
}

#[test]
fn one_trip_makes_a_single_payment_once() {
    let treasury = Treasury::new(1);
    let (folder, bob) = (treasury.folder(), &treasury.0.bob);
    treasury.desk_refuses(&format!("send {bob} 5"), "--unsigned");
    treasury.desk_refuses(&format!("send {bob} 1001 --unsigned plan"), "the wallet has 1000");
    treasury
        .desk_refuses(&format!("send {bob} 5 --unsigned desk/keys.json"), "wallet's own folder");
    folder.refuses(&format!("wallet --dir alice send {bob} 5 --unsigned plan"), "only a desk");
    let send = format!("send {bob} 5 --memo rent --unsigned plan");
    let planned = treasury.at_desk(&send);
    treasury.desk_refuses("submit plan", "not signed yet");
    treasury.desk_refuses("sign plan --out signed --yes", "has no seed");
    folder.refuses("wallet --dir alice sign plan --out signed --yes", "for another wallet");
    treasury.signer_refuses("sign plan", "add --yes");
    let shown = treasury.at_signer("sign plan --dry-run");
    assert!(shown.contains(&format!(" 5  NEW  {bob}  \"rent\"")), "{shown}");
    assert!(!folder.path("signer/journal").exists());

    treasury.sign("plan");
    assert_eq!(["bob", "desk"].map(|it| folder.synced_balance(it)), [0, FUNDS]);
    let mut cut_off = offline(folder, "--dir desk submit plan.signed --timeout 1");
    assert_eq!(cut_off.env_remove("LD_PRELOAD").output().unwrap().status.code(), Some(3));
    let [first, again] = [(); 2].map(|()| treasury.at_desk("submit plan.signed"));
    assert_eq!([&first["repeated"], &again["repeated"]], [false, true]);
    assert_eq!([&again["id"], &again["key"]], [&planned["id"], &first["key"]]);
    folder.run(&format!("wallet --dir desk prove {}", first["key"].as_str().unwrap()));
    treasury.desk_refuses(&send, "give a new --id");
    treasury.assert_paid(5 * TOKEN);
    assert_eq!(folder.json("wallet --dir bob history")[0]["memo"], "rent");
}

#[test]
fn one_trip_merges_many_coins_and_pays_a_large_payout() {
    let treasury = Treasury::new(40);
    let (folder, bob) = (treasury.folder(), &treasury.0.bob);
    let total = treasury.write_rows("march.csv", 2600) + 900 * TOKEN;
    folder.write("march.csv", &format!("{}{bob},900,bonus\n", folder.read("march.csv")));
    treasury.at_desk("payout march.csv --id 2027-03 --unsigned plan");
    let second = folder.json(&format!("wallet payout march.csv --digest --network {NETWORK}"));
    let digest = second["digest"].as_str().unwrap();
    treasury.signer_refuses(&format!("sign plan --yes --digest {}", "0".repeat(64)), "not those");
    treasury.at_signer(&format!("sign plan --dry-run --digest {digest} --rows rows.csv"));
    assert_eq!(folder.json("wallet --dir bob payout rows.csv --digest"), second);
    let shown = treasury.sign("plan");
    let figures = ["rows", "total", "coins", "transactions"].map(|it| shown[it].as_u64().unwrap());
    assert_eq!(figures, [2601, total, 37, 3 + 1 + 6]);

    assert_eq!(treasury.at_desk("submit plan.signed")["total"], total);
    assert_eq!(treasury.at_desk("payout march.csv --id 2027-03 --status")["collected"], 2601);
    treasury.desk_refuses("payout march.csv --id 2027-03 --unsigned plan", "nothing to sign");
    treasury.desk_refuses("payout march.csv --id 2027-3 --unsigned plan", "--again");
    treasury.assert_paid(total);
}

#[test]
fn a_desk_plans_no_payment_that_a_send_would_refuse() {
    let treasury = Treasury::new(1);
    let (folder, bob) = (treasury.folder(), &treasury.0.bob);
    let request = |tokens| folder.run(&format!("wallet --dir bob address --amount {tokens}"));
    let [paid, owed] = [2, 3].map(|tokens| request(tokens).trim().to_owned());
    treasury.at_desk(&format!("send {bob} 2 --id by-hand --unsigned plan"));
    treasury.sign("plan");
    treasury.at_desk("submit plan.signed");
    treasury.at_desk("cancel closed");
    folder.write("held.csv", &format!("address,amount\n{owed},3\n"));
    treasury.at_desk("payout held.csv --id held --hold");
    for (terms, code) in [
        (paid, "conflict"),
        (format!("{bob} 4 --id by-hand"), "conflict"),
        (format!("{bob} 4 --id closed"), "cancelled"),
        (owed, "cancelled"),
        (format!("thistle:{bob}?req-expires=5 4"), "expired"),
        (format!("{bob} 4 --id rows-{}-1-0-1", "0".repeat(32)), "invalid"),
        (format!("{bob} 0"), "invalid"),
    ] {
        let output =
            folder.output(&format!("wallet --dir desk send {terms} --unsigned refused --json"));
        let told = serde_json::from_slice::<Value>(&output.stdout).unwrap();
        assert_eq!(
            (output.status.code(), &told["code"]),
            (Some(1), &json!(code)),
            "{terms}: {told}"
        );
        assert!(!folder.path("refused").exists());
    }
}

#[test]
fn more_coins_than_a_plan_takes_are_merged_by_a_trip_of_their_own() {
    let treasury = Treasury::new(5000);
    let (bob, own) = (&treasury.0.bob, treasury.at_signer("address"));
    treasury.desk_refuses(&format!("send {bob} all --unsigned plan"), "hold only 819.2 tokens");
    treasury.at_desk(&format!("send {} 819.2 --unsigned plan", own.trim()));
    assert_eq!(treasury.sign("plan")["transactions"], 256 + 16 + 1);
    treasury.at_desk("submit plan.signed");
    treasury.assert_paid(0);
}

#[test]
fn a_trip_clears_the_inboxes_and_the_signer_keeps_their_notes() {
    let treasury = Treasury::new(5);
    let folder = treasury.folder();
    assert_eq!(treasury.at_desk("sync --unsigned plan")["clears"], 5);
    assert_eq!(treasury.sign("plan")["total"], 0);
    treasury.at_desk("submit plan.signed");
    assert_eq!(treasury.at_desk("sync --unsigned plan")["clears"], 0);
    treasury.restore_desk("desk");
    let kept =
        fs::read_dir(folder.path("signer/journal/notes")).unwrap().next().unwrap().unwrap().path();
    assert_eq!(fs::read_to_string(&kept).unwrap().lines().count(), 5);
    assert_eq!(treasury.at_desk(&format!("import --file {}", kept.display()))["spendable"], FUNDS);
    treasury.assert_paid(0);
}

#[test]
fn a_plan_of_all_that_has_paid_says_so_when_it_is_begun_anew() {
    let treasury = Treasury::new(1);
    let send = format!("send {} all --id rest --unsigned plan", treasury.0.bob);
    treasury.at_desk(&send);
    treasury.sign("plan");
    treasury.at_desk("submit plan.signed");
    treasury.desk_refuses(&send, "nothing to sign");
}

#[test]
fn a_seed_that_has_been_online_goes_offline_and_keeps_its_ids() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    folder.run(&format!("wallet --dir alice send {bob} 1 --id before"));
    scene.rebuild("watch", "desk", "wallet --dir alice desk-key --move --yes");
    let send = |id| format!("wallet --dir desk send {bob} 1 --id {id} --unsigned plan");
    folder.refuses(&send("before"), "nothing to sign");
    folder.run(&send("after"));
    assert!(
        offline(folder, "--dir alice sign plan --out signed --yes")
            .output()
            .unwrap()
            .status
            .success()
    );
    folder.run("wallet --dir desk submit signed");
    assert_eq!(["bob", "desk"].map(|it| folder.synced_balance(it)), [2 * TOKEN, 98 * TOKEN]);
}

#[test]
fn lost_files_and_lost_machines_pay_nothing_twice() {
    let treasury = Treasury::new(1);
    let (folder, total) = (treasury.folder(), treasury.write_rows("march.csv", 600));
    treasury.0.copy("desk", "old-desk");
    treasury.at_desk("payout march.csv --id 2027-03 --unsigned plan");
    let name = treasury.sign("plan")["plan"].take();
    let signed = treasury.bytes("plan.signed");
    treasury.at_signer(&format!("sign {} --out again --yes", name.as_str().unwrap()));
    assert_eq!(treasury.bytes("again"), signed);

    // Both machines and both files are lost, but a courier has kept a copy.
    treasury.restore_desk("desk");
    treasury.restore_signer();
    treasury.at_desk("payout --id 2027-03 --unsigned second");
    assert_eq!(treasury.sign("second")["plan"], name);
    std::thread::scope(|scope| {
        scope.spawn(|| folder.run("wallet --dir old-desk submit plan.signed"));
        treasury.at_desk("submit second.signed");
    });
    treasury.restore_desk("third-desk");
    assert_eq!(folder.json("wallet --dir third-desk submit again")["repeated"], true);

    treasury.restore_signer();
    let listed = treasury.at_signer("journal --restore desk/journal --json");
    assert_eq!(listed.parse::<Value>().unwrap()["plans"][0]["plan"], name);
    let entry = format!("signer/journal/{}.signed", name.as_str().unwrap());
    fs::write(folder.path(&entry), &signed[..100]).unwrap();
    treasury.signer_refuses("sign plan --yes", "restore that from a backup");
    treasury.at_signer("journal --restore again");
    assert_eq!(treasury.sign("plan")["repeated"], true);
    treasury.assert_paid(total);
}

#[test]
fn a_trip_that_is_killed_at_each_sync_pays_once() {
    let treasury = Treasury::new(1);
    let (folder, mut total) = (treasury.folder(), 0);
    treasury.restore_desk("other");
    for sync in 1.. {
        assert!(sync < 100, "no command makes so many");
        total += treasury.write_rows("rows.csv", 3);
        let id = format!("round-{sync}");
        let plan = format!("payout rows.csv --id {id} --again --unsigned {id}");
        let mut has_ended = treasury.ends_before(sync, &format!("--dir desk {plan}"));
        treasury.at_desk(&plan);
        has_ended &=
            treasury.ends_before(sync, &format!("--dir signer sign {id} --out {id}.signed --yes"));
        let was_given_out = folder.path(format!("{id}.signed")).exists();
        let is_remembered = treasury.sign(&id)["repeated"] == true;
        assert!(is_remembered || !was_given_out, "signatures left before the journal had them");
        has_ended &= treasury.ends_before(sync, &format!("--dir desk submit {id}.signed"));
        folder.run(&format!(
            "wallet --dir {} submit {id}.signed",
            ["desk", "other"][sync as usize % 2]
        ));
        if has_ended {
            break;
        }
    }
    treasury.assert_paid(total);
}

#[test]
fn a_plan_that_is_void_pays_nothing_and_holds_its_coins_until_it_is_forgotten() {
    let treasury = Treasury::new(1);
    let bob = &treasury.0.bob;
    treasury.write_rows("march.csv", 3);
    treasury.desk_refuses("payout march.csv --id 2027-03", "add --unsigned");
    treasury.at_desk("payout march.csv --id 2027-03 --unsigned first");
    treasury.sign("first");
    let total = treasury.write_rows("march.csv", 2);
    treasury.at_desk("payout march.csv --id 2027-03 --amend");
    treasury.desk_refuses("submit first.signed", "is void, since \"2027-03\"");
    let void = treasury.folder().output("wallet --dir desk submit first.signed --json");
    let code = serde_json::from_slice::<Value>(&void.stdout).unwrap()["code"].take();
    assert_eq!((void.status.code(), code), (Some(1), json!("cancelled")));
    treasury.at_desk("payout march.csv --id 2027-03 --unsigned second");
    treasury.signer_refuses("sign second --yes", "pays some of these rows");
    assert!(!treasury.try_signer("sign first --forget").0);
    assert!(treasury.try_signer("sign second --forget --yes").1.contains("has no plan"));
    treasury.at_signer("sign first --forget --yes");
    treasury.sign("second");

    treasury.at_desk(&format!("send {bob} 7 --id early --unsigned early"));
    treasury.signer_refuses("sign early --yes", "spends some of these coins");
    treasury.at_desk("submit second.signed");
    treasury.desk_refuses("submit first.signed", "is void");
    treasury.at_desk(&format!("send {bob} 7 --id unwanted --unsigned unwanted"));
    treasury.sign("unwanted");
    treasury.at_desk("cancel unwanted");
    treasury.desk_refuses("submit unwanted.signed", "is void");
    treasury.at_signer("sign unwanted.signed --forget --yes");
    treasury.assert_paid(total);
}

#[test]
fn a_desk_that_lies_has_nobody_paid_whom_the_signer_did_not_show() {
    let treasury = Treasury::new(1);
    let (folder, total) = (treasury.folder(), treasury.write_rows("march.csv", 100));
    let digest = treasury.at_desk("payout march.csv --digest")["digest"].take();
    treasury.at_desk("payout march.csv --id 2027-03 --unsigned plan");
    let honest = PlanFile::from_bytes(&treasury.bytes("plan")).unwrap().into_plan();
    let thief = WalletKeys::from_seed(b"thief").view().public();
    let forge = |lie: &dyn Fn(&mut Unsigned)| {
        let mut plan = honest.clone();
        lie(&mut plan);
        fs::write(folder.path("lie"), plan.to_bytes()).unwrap();
    };
    fn items(plan: &mut Unsigned) -> &mut Vec<(u32, Row)> {
        let Purpose::Payout { items, .. } = &mut plan.purpose else { panic!("it is a payout") };
        items
    }
    for units in [total, FUNDS + 1] {
        forge(&|plan| plan.coins[0].input.amount.0 = units);
        treasury.signer_refuses("sign lie --yes", "its amount is false");
    }
    forge(&|plan| plan.wallet = thief);
    treasury.signer_refuses("sign lie --yes", "for another wallet");

    let hiding = "\r\u{1b}[2K\u{1b}[1A\u{9b}8m\u{202e}";
    let theft = Row { to: thief, amount: Amount(FUNDS - total), memo: hiding.into() };
    let lies: [&dyn Fn(&mut Unsigned); 3] = [
        &|plan| items(plan).push((100, theft.clone())),
        &|plan| items(plan)[50].1 = theft.clone(),
        &|plan| plan.purpose = Purpose::Payment { id: hiding.into(), row: theft.clone() },
    ];
    for lie in lies {
        forge(lie);
        let shown = treasury.at_signer("sign lie --dry-run --rows rows.csv");
        assert!(shown.contains(&format!(
            "{}  NEW  {}",
            theft.amount,
            thief.address(honest.network)
        )));
        assert!(shown.chars().all(|it| it == '\n' || (' '..='~').contains(&it)), "{shown:?}");
        assert!(!folder.read("rows.csv").contains(|it: char| it.is_control() && it != '\n'));
        treasury.signer_refuses(
            &format!("sign lie --yes --digest {}", digest.as_str().unwrap()),
            "not those",
        );
    }

    treasury.sign("plan");
    forge(&|plan| items(plan)[50].1.to = thief);
    treasury.signer_refuses("sign lie --yes", "has signed otherwise");
    let signed = treasury.bytes("plan.signed");
    let PlanFile::Signed(whole) = PlanFile::from_bytes(&signed).unwrap() else { panic!() };
    let mut contents = borsh::to_vec(&whole).unwrap();
    let payee = borsh::to_vec(&honest.purpose.rows().next().unwrap().to).unwrap();
    let at = contents.windows(64).position(|it| it == payee).unwrap();
    contents[at..at + 64].copy_from_slice(&borsh::to_vec(&thief).unwrap());
    let redirected = borsh::from_slice::<thistle_embed::Signed>(&contents).unwrap().to_bytes();
    for (bytes, cause) in [
        (&redirected[..], "changed after it was signed"),
        (&signed[..signed.len() - 1], "cut short"),
        (&[&signed[..], b"\n"].concat(), "damaged"),
        (b"address,amount\n", "not a Thistle plan"),
    ] {
        fs::write(folder.path("lie"), bytes).unwrap();
        treasury.desk_refuses("submit lie", cause);
        assert!(treasury.try_signer("journal --restore lie").1.contains(cause));
    }
    treasury.at_desk("submit plan.signed");
    treasury.assert_paid(total);
}

/// The status and the body of the answer.
fn post(at: SocketAddr, token: &str, path: &str, body: &[u8]) -> (u16, Vec<u8>) {
    let (mut socket, mut answer, length) =
        (TcpStream::connect(at).unwrap(), Vec::new(), body.len());
    let head = format!(
        "POST {path} HTTP/1.1\r\nHost: desk\r\nAuthorization: Bearer {}\r\nConnection: close\r\n\
         Content-Type: application/json\r\nContent-Length: {length}\r\n\r\n",
        token.trim()
    );
    socket.write_all(&[head.as_bytes(), body].concat()).unwrap();
    socket.read_to_end(&mut answer).unwrap();
    let body = answer.split_off(answer.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4);
    (str::from_utf8(&answer[9..12]).unwrap().parse().unwrap(), body)
}

#[test]
fn a_served_desk_plans_and_submits_what_the_hold_token_has_proposed() {
    let treasury = Treasury::new(1);
    let (folder, bob, at) = (treasury.folder(), &treasury.0.bob, free_address());
    let mut server = folder.start(&format!("wallet --dir desk serve --listen {at}"), "serve.log");
    server.wait_for_line("Tokens:");
    let [full, hold] = ["full", "hold"].map(|it| folder.read(&format!("desk/shop/{it}.token")));
    let ask = |token: &str, path: &str, body: &[u8]| {
        let mut answers = (0..10).map(|_| post(at, token, path, body));
        answers.find(|(status, _)| *status < 503).unwrap()
    };
    let json_of =
        |(status, body): (u16, Vec<u8>)| (status, serde_json::from_slice::<Value>(&body).unwrap());
    let plan = |terms: &Value| ask(&full, "/v1/plans", terms.to_string().as_bytes());
    let submit = |name| json_of(ask(&full, "/v1/plans/submit", &treasury.bytes(name)));
    let total = treasury.write_rows("march.csv", 501);
    let held =
        json_of(ask(&hold, "/v1/payouts/file?id=2027-03&mode=hold", &treasury.bytes("march.csv")))
            .1;
    let unapproved = json_of(plan(&json!({ "payout": { "id": "2027-03" } }))).1;
    assert_eq!(
        [&unapproved["code"], &unapproved["refusal"]],
        [&json!("payout_stopped"), &held["refusal"]]
    );
    let dear = json!({ "payment": { "id": "dear", "to": bob, "amount": FUNDS + 1 } });
    assert_eq!(json_of(plan(&dear)).1["code"], "insufficient_funds");

    for terms in [
        json!({ "payout": { "id": "2027-03", "after_refusal": held["refusal"] } }),
        json!({ "payment": { "id": "rent", "to": bob, "amount": 5, "memo": "rent" } }),
    ] {
        let (status, file) = plan(&terms);
        assert_eq!(status, 200, "{}", String::from_utf8_lossy(&file));
        fs::write(folder.path("plan"), file).unwrap();
        assert_eq!(submit("plan").0, 400);
        let shown = treasury.sign("plan");
        let (status, paid) = submit("plan.signed");
        assert_eq!((status, &paid["digest"]), (200, &shown["digest"]), "{paid}");
        assert_eq!(submit("plan.signed").1["repeated"], true);
        assert_eq!(json_of(plan(&terms)).1["code"], "conflict");
    }
    assert_eq!(ask(&full, "/v1/payments/2027-03/cancel", b"{}").0, 409);
    treasury.write_rows("more.csv", 502);
    let amend = "/v1/payouts/file?id=2027-03&mode=amend";
    assert_eq!(ask(&hold, amend, &treasury.bytes("more.csv")).0, 403);

    run_on(folder, &format!("wallet --dir hot restore --network {NETWORK}"), "words");
    folder.refuses(&format!("wallet --dir hot send {bob} 5000 --id dear"), "5000");
    let mut cheap = json!({ "payment": { "id": "dear", "to": bob, "amount": 5 } });
    let (status, refused) = json_of(plan(&cheap));
    assert_eq!((status, &refused["code"]), (422, &json!("insufficient_funds")), "{refused}");
    cheap["payment"]["after_refusal"] = refused["refusal"].clone();
    assert_eq!(plan(&cheap).0, 200);
    drop(server);
    treasury.restore_signer();
    assert!(treasury.at_signer("journal --restore desk/journal").contains("Signed plans: 2"));
    treasury.assert_paid(total + 5);
}

#[test]
fn the_library_makes_a_trip_at_both_ends() {
    let treasury = Treasury::new(1);
    let (folder, total) = (treasury.folder(), treasury.write_rows("march.csv", 501));
    let desk = Handle::open(folder.path("desk"), "").wait().unwrap();
    let mut signer = Signer::open(folder.path("signer"), "").unwrap();
    let pay = |id| desk.plan_payment(Pay::new(id, &treasury.0.bob, Amount(5))).wait();
    let void = signer.propose(pay("void").unwrap()).unwrap().sign().unwrap();
    assert!(!desk.cancel("void").wait().unwrap());
    assert!(matches!(desk.submit(void.clone()).wait(), Err(Error::Submit(SubmitError::Void(_)))));

    let sheet = Sheet::read(&treasury.bytes("march.csv"), desk.network(), None).unwrap();
    let plan = desk.plan_payout(Payout::new("2027-03", sheet)).wait().unwrap();
    assert!(matches!(signer.propose(plan.clone()), Err(Error::SignedOtherwise(_))));
    signer.forget(void.name()).unwrap();
    let proposal = signer.propose(plan).unwrap();
    assert_eq!(proposal.review().summary.total, Amount(total));
    assert_eq!(desk.submit(proposal.sign().unwrap()).wait().unwrap().summary.rows, 501);

    let signed = signer.propose(pay("rent").unwrap()).unwrap().sign().unwrap();
    assert!(desk.submit(signed).wait().unwrap().key.is_some());
    assert!(matches!(pay("rent"), Err(Error::Planning(PlanningError::Paid))));
    assert_eq!(signer.journal().unwrap().len(), 2);
    desk.close().wait().unwrap();
    drop(signer);
    treasury.assert_paid(total + 5);
}

#[test]
fn a_submit_that_nobody_awaits_leaves_its_payout_in_doubt() {
    let treasury = Treasury::new(1);
    let (folder, bob) = (treasury.folder(), &treasury.0.bob);
    let desk = Handle::open(folder.path("desk"), "").wait().unwrap();
    let plan = |id, tokens| {
        let file = format!("address,amount\n{bob},{tokens}\n");
        let sheet = Sheet::read(file.as_bytes(), desk.network(), None).unwrap();
        desk.plan_payout(Payout::new(id, sheet)).wait()
    };
    let mut signer = Signer::open(folder.path("signer"), "").unwrap();
    let signed = signer.propose(plan("bonus", 100).unwrap()).unwrap().sign().unwrap();
    drop(desk.submit(signed.clone()));
    wait_until("Bob is paid", || folder.synced_balance("bob") == 100 * TOKEN);
    let doubt = plan("corrected", 110).unwrap_err().to_string();
    assert!(doubt.contains("no run has shown to be finished"), "{doubt}");
    assert!(desk.submit(signed).wait().unwrap().repeated);
    plan("corrected", 110).unwrap();
}

#[test]
fn a_send_at_a_signer_with_no_network_is_not_paid_beside_a_trip() {
    let treasury = Treasury::new(2);
    let (folder, bob) = (treasury.folder(), &treasury.0.bob);
    let slip = |tokens: u64| {
        let mut send = offline(folder, &format!("--dir signer send {bob} {tokens} --timeout 1"));
        assert!(!send.env_remove("LD_PRELOAD").output().unwrap().status.success());
    };
    slip(5);
    treasury.at_desk(&format!("send {bob} 5 --unsigned plan"));
    treasury.sign("plan");
    treasury.at_desk("submit plan.signed");
    folder.run("wallet --dir signer sync");
    assert_eq!(folder.synced_balance("bob"), 5 * TOKEN);

    // A folder that has been online keeps the order.
    slip(6);
    treasury.at_desk(&format!("send {bob} 6 --unsigned plan"));
    treasury.signer_refuses("sign plan --yes", "was begun in this folder");
    let (_, advice) = treasury.try_signer("sign plan --yes --out refused");
    for id in [advice.split('"').nth(1).unwrap(), "next-month"] {
        treasury.at_desk(&format!("send {bob} 6 --id {id} --unsigned plan"));
        treasury.sign("plan");
        treasury.at_desk("submit plan.signed");
    }
    folder.run("wallet --dir signer sync");
    assert_eq!(folder.synced_balance("bob"), 17 * TOKEN);
}

#[test]
fn a_label_gives_no_stranger_s_address_that_a_desk_s_thief_has_logged() {
    let treasury = Treasury::new(1);
    let folder = treasury.folder();
    let thief = Handle::open(folder.path("desk"), "").wait().unwrap();
    let loot = borsh::to_vec(&treasury.0.bob.parse::<WalletAddress>().unwrap()).unwrap();
    thief.ask(|wallet| wallet.attach("address:carol".into(), loot)).wait().unwrap().unwrap();
    let honest = thief.address_for("dave").wait().unwrap();
    thief.close().wait().unwrap();
    run_on(folder, &format!("wallet --dir hot restore --network {NETWORK}"), "words");
    let hot = Handle::open(folder.path("hot"), "").wait().unwrap();
    assert_eq!(hot.address_for("dave").wait().unwrap(), honest);
    assert!(hot.address_for("carol").wait().unwrap_err().to_string().contains("desk key"));
}

#[test]
fn a_desk_key_that_cannot_be_used_says_why() {
    let scene = Scene::new();
    let folder = &scene.folder;
    let watch = |name: &str, network: &str, key: &str| {
        folder.write("key", key);
        let mut watch = folder.command(&format!("wallet --dir {name} watch --network {network}"));
        let output = watch.stdin(fs::File::open(folder.path("key")).unwrap()).output().unwrap();
        (output.status.success(), String::from_utf8(output.stderr).unwrap())
    };
    let (key, _other) = (folder.run("wallet --dir alice desk-key"), folder.devnet("other"));
    for (network, key, cause) in [
        (NETWORK, &key[..key.len() - 9], "not a whole desk key"),
        ("other/network.toml", &key[..], "for another network"),
        (NETWORK, &key[..], "desk-key --move"),
    ] {
        let (is_done, told) = watch("desk", network, key);
        assert!(!is_done && told.contains(cause), "{told}");
    }
    assert_eq!(folder.run("wallet --dir alice desk-key --move"), key);
    assert!(watch("desk", NETWORK, &key).0);
    assert_eq!(folder.synced_balance("desk"), 100 * TOKEN);
    folder.refuses("wallet --dir desk desk-key --move", "needs the seed");
    folder.refuses("wallet --dir desk seed-words", "no seed words");
    scene.rebuild("watch", "eye", "wallet --dir desk view-key");
    folder.refuses("wallet --dir eye desk-key", "watch-only");
}

#[test]
fn the_words_and_the_signers_notes_rescue_a_wallet_whose_desk_is_stolen() {
    let treasury = Treasury::new(4);
    let (folder, bob) = (treasury.folder(), &treasury.0.bob);
    treasury.at_desk(&format!("send {bob} 300 --unsigned plan"));
    treasury.sign("plan");
    treasury.at_desk("submit plan.signed");
    let rescue = |name| format!("wallet --dir {name} rescue {bob} --stolen-desk --yes --json");
    run_on(folder, &format!("wallet --dir hot restore --network {NETWORK}"), "words");
    folder.refuses(&rescue("hot"), "restore --offline");
    run_on(folder, &format!("wallet --dir clean restore --offline --network {NETWORK}"), "words");
    folder.refuses(&(rescue("clean") + " --notes words"), "line 1");
    let kept = fs::read_dir(folder.path("signer/journal/notes")).unwrap();
    let kept =
        String::from_iter(kept.map(|it| format!(" --notes {}", it.unwrap().path().display())));
    let output = folder.output(&(rescue("clean") + &kept));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((&report["moved"], folder.synced_balance("bob")), (&json!(700 * TOKEN), FUNDS));
}
