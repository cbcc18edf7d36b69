//! Files and bodies of every kind, at their limits and past them, for programs whose memory is capped.

use std::fs;
use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::thread::{self, ScopedJoinHandle};

use crate::holder::Scene;
use crate::support::{Folder, Process, free_address};

const MIB: usize = 1 << 20;

/// The command, with room for so much data, and its threads' stacks.
fn capped(folder: &Folder, mib: usize, line: &str) -> Command {
    let (plain, mut shell) = (folder.command(line), Command::new("sh"));
    shell.args(["-c", &format!("ulimit -c 0 && ulimit -d {} && exec \"$@\"", mib << 10), "sh"]);
    shell.arg(plain.get_program()).args(plain.get_args()).current_dir(folder.path(""));
    shell.envs(plain.get_envs().filter_map(|(name, value)| Some((name, value?))));
    shell.env("RAYON_NUM_THREADS", "4");
    shell
}

/// It must end by itself, and briefly. Returns whether it succeeded, and its complaint.
#[track_caller]
fn run_capped(folder: &Folder, mib: usize, line: &str) -> (bool, String) {
    let output = capped(folder, mib, line).stdin(fs::File::open("/dev/zero").unwrap()).output();
    let (status, said) = output.map(|it| (it.status, it.stderr)).unwrap();
    let start = String::from_utf8_lossy(&said[..said.len().min(2000)]).into_owned();
    assert!(matches!(status.code(), Some(0..=3)), "`{line}` ended with {status}: {start}");
    assert!(said.len() < 32 * 1024, "`{line}` says too much: {start}");
    (status.success(), start)
}

/// `head`, then `unit` as often as fits in `bytes` but at most `times`, then `tail`.
fn filled(head: &str, unit: impl AsRef<[u8]>, tail: &str, bytes: usize, times: usize) -> Vec<u8> {
    let times = times.min((bytes - head.len() - tail.len()) / unit.as_ref().len());
    [head.as_bytes(), &unit.as_ref().repeat(times), tail.as_bytes()].concat()
}

/// Payout files of `bytes` and `lines` that pay nothing, and whose parts are as costly as they can be.
fn bad_sheets(to: &str, bytes: usize, lines: usize) -> impl Iterator<Item = Vec<u8>> {
    let head = "address,amount,memo\n";
    let names = String::from_iter((0..256).map(|it| format!(",c{it}")));
    let (wide, commas) = (format!("address,amount{names}\n"), ",".repeat(60_000));
    let rows = [
        (head.to_owned(), b"\r\n".to_vec()),
        (head.to_owned(), b"a,1\n".to_vec()),
        (format!("{head}{commas}\n"), b"a\n".to_vec()),
        (head.to_owned(), format!("a{commas}b\n").into()),
        (head.to_owned(), format!("{to},{}\n", "\x01".repeat(60_000)).into()),
        (head.to_owned(), [&[0xff; 250][..], b"\n"].concat()),
        (wide.clone(), b"a\n".to_vec()),
        (wide.clone(), format!("a,1{}\n", ",x".repeat(256)).into()),
        (format!("{wide}a,1\n"), format!("{to},1.5{}\n", ",x".repeat(256)).into()),
    ];
    let cells = [
        (head.to_owned(), ","),
        (head.to_owned(), "\""),
        ("address,amount".to_owned(), ",x"),
        (format!("{head}\""), "a"),
        (format!("{head}thistle:{to}?"), "x-a=1&"),
        (format!("{head}{to},1,"), "\x01"),
    ];
    let rows = rows.into_iter().map(move |(head, row)| filled(&head, row, "", bytes, lines - 2));
    rows.chain(cells.into_iter().map(move |(head, it)| filled(&head, it, "\n", bytes, bytes)))
}

#[test]
fn no_payout_file_takes_all_memory_and_a_wide_blank_row_does_no_harm() {
    let scene = Scene::new();
    let folder = &scene.folder;
    let read = |file: &[u8], mib| {
        fs::write(folder.path("rows.csv"), file).unwrap();
        run_capped(folder, mib, "wallet --dir alice payout rows.csv --digest")
    };
    for (form, file) in bad_sheets(&scene.bob, 256 * MIB, usize::MAX).enumerate() {
        let (is_read, said) = read(&file, 2560);
        assert!(!is_read && !said.contains("MiB") && !said.contains("memory"), "{form}: {said}");
    }
    let head = format!("address,amount\n{}\n", ",".repeat(16_383));
    let good = filled(&head, format!("{},1.5\n", scene.bob), "", 16 * MIB, 40_000);
    assert_eq!(read(&good, 256), (true, String::new()));
}

#[test]
fn every_command_refuses_an_endless_file_and_survives_a_costly_one() {
    let scene = Scene::new();
    let folder = &scene.folder;
    let lines = [
        "wallet --dir alice payout FILE --dry-run",
        "wallet --dir alice import --file FILE",
        "wallet --dir alice sign FILE --dry-run",
        "wallet --dir alice submit FILE",
        "wallet --dir alice journal --restore FILE",
        "wallet --dir new create --network FILE",
        "health --network FILE",
        "audit --network alice/network.toml --genesis FILE",
        "genesis --founders FILE --dir launch",
        "genesis --founders net/founders.toml --dir launch --pay FILE",
    ];
    let lists =
        [("a = [", "1,", "]"), ("a = [", "{},", "]"), ("", "[[a]]\n", ""), ("a = ", "[", "")];
    for (number, (head, unit, tail)) in lists.into_iter().enumerate() {
        fs::write(folder.path(number.to_string()), filled(head, unit, tail, 4 * MIB, usize::MAX))
            .unwrap();
    }
    for file in ["/dev/zero", "0", "1", "2", "3"] {
        for line in lines.map(|it| it.replace("FILE", file)) {
            let (has_worked, said) = run_capped(folder, 1024, &line);
            let is_for_another_cause = said.contains("Usage:") || said.contains("memory");
            assert!(!has_worked && !is_for_another_cause, "`{line}`: {said}");
        }
    }
    let restore = "wallet --dir new restore --offline --network alice/network.toml";
    assert!(!run_capped(folder, 256, restore).0);
}

/// The status of the answer, which must be short.
fn post(at: SocketAddr, token: &str, path: &str, body: &[u8]) -> u16 {
    let (mut link, bytes) = (TcpStream::connect(at).unwrap(), body.len());
    let head = format!(
        "POST {path} HTTP/1.0\r\nAuthorization: Bearer {}\r\nContent-Length: {bytes}\r\n\
         Content-Type: application/json\r\n\r\n",
        token.trim()
    );
    link.write_all(head.as_bytes()).and_then(|()| link.write_all(body)).unwrap();
    let answer = std::io::read_to_string(link).unwrap();
    assert!(answer.len() < 256 * 1024, "{path} says too much: {}", &answer[..500]);
    answer.split(' ').nth(1).expect("the server has died").parse().unwrap()
}

#[test]
fn no_body_takes_all_of_a_servers_memory() {
    let scene = Scene::new();
    let (folder, at) = (&scene.folder, free_address());
    let serve =
        capped(folder, 1024, &format!("--supervised wallet --dir alice serve --listen {at}"));
    let mut server = Process::start(serve, folder.path("serve.log"));
    server.wait_for_line("Tokens:");
    let [read, full] = ["read", "full"].map(|it| folder.read(&format!("alice/shop/{it}.token")));
    let refuses = |path: &str, token: &str, count: usize, body: &[u8]| {
        thread::scope(|scope| {
            let requests =
                Vec::from_iter((0..count).map(|_| scope.spawn(|| post(at, token, path, body))));
            let status = |it: ScopedJoinHandle<_>| {
                it.join().unwrap_or_else(|_| panic!("{path}: {}", server.log()))
            };
            let statuses = Vec::from_iter(requests.into_iter().map(status));
            // A request may also give up waiting for its turn.
            assert!(statuses.contains(&400), "{path}: {statuses:?}");
            assert!(statuses.iter().all(|it| [400, 503].contains(it)), "{path}: {statuses:?}");
        })
    };
    for file in bad_sheets(&scene.bob, 16 * MIB, 200_000) {
        refuses("/v1/payouts/file?id=a&mode=status", &read, 3, &file);
    }
    let objects = |list: &str, bytes| {
        let rows = format!(r#"{{"id":"a","{list}":["#);
        [
            filled(&rows, r#"["",1,null],"#, r#"["",1,null]]}"#, bytes, bytes),
            filled(&rows, r#"["",1,null],"#, r#"["",1,null]]}"#, bytes, 199_990),
            filled(r#"{"id":"#, "[", "", bytes, bytes),
            filled(r#"{"id":""#, "\x7f", r#""}"#, bytes, bytes),
            filled(r#"{""#, "\x7f", r#"":1}"#, bytes, bytes),
            filled(&(rows + r#"["",""#), "\x7f", r#""]]}"#, bytes, bytes),
            vec![b' '; bytes + 1],
        ]
    };
    for (path, list, count, bytes) in [
        ("/v1/payouts", "rows", 8, 16 * MIB),
        ("/v1/batch-payments", "recipients", 200, MIB),
        ("/v1/payments", "to", 200, 16 * 1024),
        ("/v1/plans/submit", "rows", 8, 64 * MIB),
    ] {
        objects(list, bytes).iter().for_each(|body| refuses(path, &full, count, body));
    }
    assert!(!server.has_ended(), "{}", server.log());
}
