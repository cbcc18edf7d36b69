//! `wallet serve` as a process, beside other commands and with the system's certificates.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::{Command, Stdio};

use rustix::process::Signal;
use thistle_store::{DiskStore, Table};

use crate::holder::Scene;
use crate::operator::{NETWORK, found, http, start_all};
use crate::support::{Folder, Process, TOKEN, free_address, wait_until};

const SERVE: &str = "--supervised wallet --dir alice serve --listen 127.0.0.1:0";

#[test]
fn a_command_names_the_server_that_holds_its_wallet_and_works_once_that_is_killed() {
    let scene = Scene::new();
    let folder = &scene.folder;
    let mut server = Process::start(folder.command(SERVE), folder.path("serve.log"));
    server.wait_for_line("Tokens:");
    let log = server.log();
    let url = log.lines().find_map(|line| line.strip_prefix("Serving on ")).unwrap();
    folder.leaves_open("wallet --dir alice cancel x", &format!("its API at {url},"));
    for command in ["sync --timeout 3", "serve"] {
        folder.refuses(&format!("wallet --dir alice {command}"), &format!("its API at {url},"));
    }
    folder.run("wallet --dir alice address");
    server.kill();
    folder.run("wallet --dir alice history");
    assert_eq!(folder.read("alice/lock"), "");
}

#[test]
fn a_command_asks_its_own_server_in_a_folder_of_any_depth_and_nobody_at_a_port() {
    let scene = Scene::new();
    let (folder, deep) = (&scene.folder, "deep".repeat(50));
    fs::rename(folder.path("alice"), folder.path(&deep)).unwrap();
    let wallet = |line| format!("wallet --dir {deep} {line}");
    let balance = folder.json(&wallet("balance"));
    let mut server = folder.start(&wallet("serve --listen 127.0.0.1:0"), "serve.log");
    server.wait_for_line("Tokens:");
    // As if the server were in a container, and a stranger had the same port outside.
    let stranger = TcpListener::bind("127.0.0.1:0").unwrap();
    stranger.set_nonblocking(true).unwrap();
    folder.write(&format!("{deep}/lock"), &format!("http://{}", stranger.local_addr().unwrap()));
    assert_eq!(folder.json(&wallet("balance"))["spendable"], balance["spendable"]);
    assert!(folder.run(&wallet("history --csv")).contains("received"));
    assert!(stranger.accept().is_err(), "the stranger was asked");
    server.signal(Signal::TERM);
    assert!(server.end().success());
    assert_eq!(folder.read(&format!("{deep}/lock")), "", "commands would not wait for its end");
    assert!(!folder.path(format!("{deep}/shop/server.sock")).exists());
}

#[test]
fn a_memos_codes_reach_no_terminal_and_stay_in_data() {
    const MEMO: &str = "\x1b[2K\u{9b}\u{202e}x";
    let scene = Scene::new();
    let (folder, at) = (&scene.folder, free_address());
    folder.run(&format!("wallet --dir alice send {} 1 --memo {MEMO}", scene.bob));
    let check = || {
        let json = folder.run("wallet --dir alice history --json");
        assert!(json.is_ascii() && json.contains(r"\u001b[2K\u009b\u202ex"), "{json:?}");
        assert!(folder.run("wallet --dir alice history --csv").contains(MEMO));
        let program = env!("CARGO_BIN_EXE_thistle");
        let mut terminal = Command::new("python3");
        terminal.args(["-c", "import pty, sys; pty.spawn(sys.argv[1:])", program]);
        terminal.args("wallet --dir alice history --csv".split(' ')).current_dir(folder.path(""));
        let shown = terminal.env("THISTLE_PASSPHRASE", "test").output().unwrap().stdout;
        let shown = String::from_utf8(shown).unwrap();
        assert!(shown.contains(r"\u001b[2K\u009b\u202ex"), "{shown:?}");
    };
    check();
    let mut server = folder.start(&format!("wallet --dir alice serve --listen {at}"), "serve.log");
    server.wait_for_line("Tokens:");
    check();
    let (mut link, token) = (TcpStream::connect(at).unwrap(), folder.read("alice/shop/read.token"));
    let head =
        format!("GET /v1/history HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", token.trim());
    link.write_all(head.as_bytes()).unwrap();
    let answer = std::io::read_to_string(link).unwrap();
    assert!(answer.is_ascii() && answer.contains(r"\u009b\u202ex"), "{answer:?}");
}

#[test]
fn a_reader_that_rests_needs_the_server_no_more() {
    const ROWS: usize = 3000;
    let scene = Scene::new();
    let folder = &scene.folder;
    let rows = String::from_iter((0..ROWS).map(|row| format!("{},0.000001,r{row}\n", scene.bob)));
    folder.write("rows.csv", &format!("address,amount,memo\n{rows}"));
    folder.run("wallet --dir alice payout rows.csv --id March");
    let mut server = Process::start(folder.command(SERVE), folder.path("serve.log"));
    server.wait_for_line("Tokens:");
    let mut history = folder.command("wallet --dir alice history --csv --payout March");
    let mut history = history.stdout(Stdio::piped()).spawn().unwrap();
    history.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    server.kill();
    let output = history.wait_with_output().unwrap();
    assert!(output.status.success());
    assert_eq!(String::from_utf8(output.stdout).unwrap().lines().count(), 1 + ROWS);
}

#[test]
fn a_webhook_trusts_the_systems_certificates_and_no_others() {
    let scene = Scene::new();
    let (folder, address) = (&scene.folder, free_address());
    let openssl = |line: &str| {
        let mut command = Command::new("openssl");
        command.args(line.split(' ')).current_dir(folder.path(""));
        command
    };
    let make = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2";
    for arguments in [
        "-subj /CN=company -keyout ca.key -out ca.crt".to_owned(),
        "-subj /CN=stranger -keyout other.key -out other.crt".to_owned(),
        format!(
            "-subj /CN=shop -keyout shop.key -out shop.crt -CA ca.crt -CAkey ca.key \
             -addext subjectAltName=IP:{} -addext basicConstraints=CA:FALSE",
            address.ip()
        ),
    ] {
        assert!(openssl(&format!("{make} {arguments}")).output().unwrap().status.success());
    }
    let receiver =
        openssl(&format!("s_server -quiet -accept {address} -cert shop.crt -key shop.key"));
    let mut receiver = Process::start(receiver, folder.path("receiver.log"));
    let serve = |trusted: &str| {
        let mut command = folder.command(&format!("{SERVE} --webhook https://{address}/hook"));
        command.env("SSL_CERT_FILE", trusted).env_remove("SSL_CERT_DIR");
        Process::start(command, folder.path("serve.log"))
    };
    serve("other.crt").wait_for_line("invalid peer certificate");
    assert!(!receiver.log().contains("POST"));
    let _server = serve("ca.crt");
    receiver.wait_for_line("webhook-id: received-");
}

#[test]
fn a_webhook_trusts_a_named_self_signed_certificate_for_its_own_host_and_dates() {
    let scene = Scene::new();
    let (folder, host) = (&scene.folder, format!("IP:{}", free_address().ip()));
    let openssl = |line: &str| {
        let mut command = Command::new("openssl");
        command.args(line.split(' ')).current_dir(folder.path(""));
        command
    };
    for (name, days, trusted, refusal) in [
        (&host[..], 2, "shown.crt", None),
        (&host, -1, "shown.crt", Some("xpired")),
        (&host, 2, "first.crt", Some("must be in the file that SSL_CERT_FILE names")),
        ("DNS:other.example", 2, "shown.crt", Some("not valid for name")),
    ] {
        let make = format!(
            "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=shop -keyout key \
             -out first.crt -addext subjectAltName={name}"
        );
        for line in [make, format!("x509 -in first.crt -signkey key -days {days} -out shown.crt")] {
            assert!(openssl(&line).output().unwrap().status.success(), "{line}");
        }
        let at = free_address();
        let receiver = openssl(&format!("s_server -quiet -accept {at} -cert shown.crt -key key"));
        let mut receiver = Process::start(receiver, folder.path("receiver.log"));
        let mut serve = folder.command(&format!("{SERVE} --webhook https://ada:word@{at}/"));
        serve.env("SSL_CERT_FILE", trusted).env_remove("SSL_CERT_DIR");
        let mut server = Process::start(serve, folder.path("serve.log"));
        match refusal {
            Some(cause) => server.wait_for_line(cause),
            None => receiver.wait_for_line("authorization: Basic YWRhOndvcmQ="),
        }
        assert_eq!(receiver.log().contains("POST"), refusal.is_none());
    }
}

#[test]
fn a_server_that_meets_damage_in_its_books_gives_advice_that_works() {
    let scene = Scene::new();
    let folder = &scene.folder;
    let serve = || {
        let mut server = Process::start(folder.command(SERVE), folder.path("serve.log"));
        server.wait_for_line("Tokens:");
        let log = server.log();
        let address = log.lines().find_map(|line| line.strip_prefix("Serving on http://"));
        (server, address.unwrap().to_owned())
    };
    drop(serve());
    // Old events lie in a file that is read only when they are asked for.
    let events = (1..=1000_u64).map(|number| (number.to_be_bytes().to_vec(), vec![7; 64]));
    let books = folder.path("alice/shop/books");
    DiskStore::open(&books).unwrap().import(Table(2), events).unwrap();
    fs::remove_dir_all(books.join("parity")).unwrap();
    let file = fs::read_dir(books.join("tree/tables")).unwrap().next().unwrap().unwrap().path();
    let mut bytes = fs::read(&file).unwrap();
    bytes[100] ^= 1;
    fs::write(file, bytes).unwrap();

    let token = folder.read("alice/shop/full.token");
    let request = format!(
        "GET /v1/events HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\
         Authorization: Bearer {}\r\n\r\n",
        token.trim()
    );
    let (mut server, address) = serve();
    let mut connection = TcpStream::connect(address).unwrap();
    connection.write_all(request.as_bytes()).unwrap();
    assert_eq!(server.end().code(), Some(1));
    let log = server.log();
    assert!(log.contains("Move alice/shop/books away") && log.contains("from 0"), "{log}");

    fs::rename(books, folder.path("damaged-books")).unwrap();
    let (_server, address) = serve();
    wait_until("the events are back", || http(&address, request.as_bytes()).contains("received-"));
}

/// Asks for one token to be paid to Bob.
fn order_as_clerk(folder: &Folder, bob: &str, at: SocketAddr, id: usize) -> TcpStream {
    let body = serde_json::json!({ "id": id.to_string(), "to": bob, "amount": TOKEN });
    let (body, token) = (body.to_string(), folder.read("alice/shop/clerk.token"));
    let request = format!(
        "POST /v1/payments HTTP/1.0\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\
         Content-Type: application/json\r\n\r\n{body}",
        token.trim(),
        body.len()
    );
    let mut connection = TcpStream::connect(at).unwrap();
    connection.write_all(request.as_bytes()).map(|()| connection).unwrap()
}

#[test]
fn no_kill_lets_a_token_pay_more_than_its_limit_or_costs_it_any() {
    const LIMIT: usize = 40;
    let scene = Scene::new();
    let (folder, at) = (&scene.folder, free_address());
    let serve = format!("wallet --dir alice serve --listen {at} --daily-limit");
    for (limit, cause) in [
        ("5", "as in `refunds=250`"),
        ("full=5", "choose another name"),
        ("../a=5", "small letters"),
        ("a=1 --daily-limit a=2", "twice"),
    ] {
        folder.refuses(&format!("{serve} {limit}"), cause);
    }
    let start = || {
        let mut server = folder.start(&format!("{serve} clerk={LIMIT}"), "serve.log");
        server.wait_for_line("Tokens:");
        server
    };
    let order = |id| order_as_clerk(folder, &scene.bob, at, id);
    for round in 0..8 {
        let _killed = start();
        let _waiting = Vec::from_iter((8 * round..8 * round + 8).map(order));
        std::thread::sleep(std::time::Duration::from_millis(1 << round));
    }
    let server = start();
    let answers = (0..64).map(|id| std::io::read_to_string(order(id)).unwrap());
    let (paid, refused): (Vec<_>, Vec<_>) = answers.partition(|it| it.contains("200 OK"));
    assert!(refused.iter().all(|it| it.contains("over_limit")), "{refused:?}");
    drop(server);
    assert_eq!((paid.len(), folder.synced_balance("bob")), (LIMIT, LIMIT as u64 * TOKEN));
}

#[test]
fn no_jump_of_the_date_renews_a_running_servers_limit() {
    let scene = Scene::new();
    let (folder, at) = (&scene.folder, free_address());
    let mut serve =
        folder.command(&format!("wallet --dir alice serve --listen {at} --daily-limit clerk=1"));
    serve.env("LD_PRELOAD", folder.shim(include_str!("jumping_clock.c")));
    let mut server = Process::start(serve, folder.path("serve.log"));
    server.wait_for_line("Tokens:");
    let answer = |id| std::io::read_to_string(order_as_clerk(folder, &scene.bob, at, id)).unwrap();
    assert!(answer(0).contains("200 OK"));
    folder.write("jump", "");
    assert!(answer(1).contains("over_limit"), "it passed its limit");
}

#[test]
fn a_server_that_starts_under_a_future_date_counts_what_it_paid_a_minute_ago() {
    let scene = Scene::new();
    let folder = &scene.folder;
    let shim = folder.shim(include_str!("jumping_clock.c"));
    for (id, expected) in [(0, "200 OK"), (1, "over_limit")] {
        let at = free_address();
        let mut serve = folder
            .command(&format!("wallet --dir alice serve --listen {at} --daily-limit clerk=1"));
        serve.env("LD_PRELOAD", &shim);
        let mut server = Process::start(serve, folder.path(format!("serve{id}.log")));
        server.wait_for_line("Tokens:");
        let answer = std::io::read_to_string(order_as_clerk(folder, &scene.bob, at, id)).unwrap();
        assert!(answer.contains(expected), "{answer}");
        server.signal(Signal::TERM);
        assert!(server.end().success());
        folder.write("jump", "");
    }
}

#[test]
fn dates_renew_a_limit_only_across_a_reboot_and_if_the_server_and_the_nodes_agree() {
    let folder = &Folder::new();
    found(folder, 7);
    let nodes = start_all(folder, 7);
    let [alice, bob] = ["alice", "bob"].map(|name| folder.create_wallet(name, NETWORK));
    folder.run(&format!("wallet --dir launch/treasury send {alice} 10"));
    assert_eq!(folder.synced_balance("alice"), 10 * TOKEN);
    drop(nodes);
    let shim = folder.shim(concat!(include_str!("jumping_clock.c"), include_str!("other_boot.c")));
    folder.write("jump", "");
    let start = |line: &str, log: String, is_ahead: bool| {
        let mut command = folder.command(line);
        command.envs(is_ahead.then_some(("LD_PRELOAD", &shim)));
        Process::start(command, folder.path(log))
    };
    // Whether the nodes are ahead, whether the server is, and its boot unless that is the true one.
    let runs = [
        (false, false, None, "200 OK"),
        (false, true, Some("second"), "over_limit"),
        (false, false, None, "over_limit"),
        (true, true, Some("third"), "200 OK"),
        (false, false, None, "over_limit"),
        (true, true, None, "over_limit"),
    ];
    for (id, (are_nodes_ahead, is_server_ahead, boot, expected)) in runs.into_iter().enumerate() {
        _ = fs::remove_file(folder.path("boot"));
        boot.into_iter().for_each(|name| folder.write("boot", name));
        let node = |n| start(&format!("node run --dir n{n}"), format!("n{n}.log"), are_nodes_ahead);
        let _nodes = Vec::from_iter((0..7).map(node));
        (0..7).for_each(|n| folder.wait_until_sealed(&format!("n{n}")));
        let at = free_address();
        let serve = format!("wallet --dir alice serve --listen {at} --daily-limit clerk=1");
        let mut server = start(&serve, "serve.log".into(), is_server_ahead);
        server.wait_for_line("Tokens:");
        let answer = std::io::read_to_string(order_as_clerk(folder, &bob, at, id)).unwrap();
        assert!(answer.contains(expected), "run {id}: {answer}");
        server.signal(Signal::TERM);
        assert!(server.end().success());
    }
}

#[test]
#[cfg(target_os = "linux")]
fn after_a_reboot_an_order_waits_for_a_cancel_that_tcp_brings_late() {
    let (folder, at) = (Folder::new(), free_address().to_string());
    found(&folder, 7);
    let nodes = start_all(&folder, 7);
    let (bob, treasury) = (folder.create_wallet("bob", NETWORK), "wallet --dir launch/treasury");
    folder.run(&format!("{treasury} sync"));
    nodes.iter().for_each(|node| node.signal(Signal::STOP));
    folder.leaves_open(&format!("{treasury} send {bob} 1 --id rent --timeout 1"), "rent");
    nodes.iter().for_each(|node| node.signal(Signal::CONT));

    let uptime = fs::read_to_string("/proc/uptime").unwrap();
    let mut rebooted = Command::new("unshare");
    rebooted.args(["-rT", &format!("--boottime=-{}", uptime.split('.').next().unwrap())]);
    rebooted.arg(env!("CARGO_BIN_EXE_thistle")).current_dir(folder.path(""));
    rebooted.args(format!("{treasury} serve --listen {at}").split(' '));
    rebooted.env("THISTLE_PASSPHRASE", "test");
    let mut server = Process::start(rebooted, folder.path("serve.log"));
    server.wait_for_line("Tokens:");
    // The longest time between two attempts to connect.
    std::thread::sleep(std::time::Duration::from_secs(65));
    let token = folder.read("launch/treasury/shop/full.token");
    let cancel = format!(
        "POST /v1/payment/cancel?id=rent HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n",
        token.trim()
    );
    let answer = http(&at, cancel.as_bytes());
    assert!(answer.contains("200 OK"), "{answer}");
    assert_eq!(folder.synced_balance("bob"), 0, "the cancel was too late");
}

#[test]
fn a_hangup_does_not_end_a_server() {
    let scene = Scene::new();
    let (folder, at) = (&scene.folder, free_address().to_string());
    let mut server = folder.start(&format!("wallet --dir alice serve --listen {at}"), "serve.log");
    server.wait_for_line("Tokens:");
    server.signal(Signal::HUP);
    wait_until("it answers", || {
        assert!(!server.has_ended(), "SIGHUP ended it");
        let answer = TcpStream::connect(&at).and_then(|mut connection| {
            connection.write_all(b"GET /health HTTP/1.0\r\n\r\n")?;
            std::io::read_to_string(connection)
        });
        answer.is_ok_and(|it| it.contains("200 OK"))
    });
    server.signal(Signal::TERM);
    assert!(server.end().success());
}

#[test]
#[should_panic(expected = "the wrong date has stayed")] // Known bug: wrong-clock-outlasts-its-correction
fn an_invoice_lasts_its_hour_although_the_clock_was_wrong_as_it_was_made() {
    let Scene { folder, .. } = &Scene::new();
    let at = free_address().to_string();
    let mut command = folder.command(&format!("wallet --dir alice serve --listen {at}"));
    command.env("LD_PRELOAD", folder.shim(include_str!("jumping_clock.c")));
    let mut server = Process::start(command, folder.path("serve.log"));
    server.wait_for_line("Tokens:");
    let expiry = |reference| {
        let terms = format!(r#"{{"reference": "{reference}", "amount": 1, "expires_in_s": 3600}}"#);
        let request = format!(
            "POST /v1/invoices HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nAuthorization: Bearer {}\r\n\
             Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{terms}",
            folder.read("alice/shop/full.token").trim(),
            terms.len()
        );
        let answer = crate::operator::http(&at, request.as_bytes());
        let bill: serde_json::Value = answer.split_once("\r\n\r\n").unwrap().1.parse().unwrap();
        bill["expires_unix_ms"].as_u64().unwrap()
    };
    folder.write("jump", "");
    expiry("early");
    fs::remove_file(folder.path("jump")).unwrap();
    assert!(expiry("early") <= expiry("late") + 60_000, "the wrong date has stayed");
}
