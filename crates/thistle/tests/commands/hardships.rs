//! A served or embedded wallet whose surroundings fail: its log, its clients, its files and its disk.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::time::Duration;

use thistle_embed::{Amount, Error, Handle, Pay};

use crate::holder::Scene;
use crate::support::{Process, wait_until};

const SERVE: &str = "--supervised wallet --dir alice serve --listen 127.0.0.1:0";
const SCENE: &str = "THISTLE_TEST_SCENE";

/// Starts the server from a shell, which first runs `setting` and then redirects as `ending` says.
fn serve(scene: &Scene, setting: &str, ending: &str) -> Process {
    let mut shell = Command::new("sh");
    let line = format!("{setting}; exec {} {SERVE} {ending}", env!("CARGO_BIN_EXE_thistle"));
    shell.args(["-c", &line]).current_dir(scene.folder.path(""));
    Process::start(shell, scene.folder.path("serve.log"))
}

fn address_of(server: &mut Process) -> String {
    server.wait_for_line("Tokens:");
    server.log().lines().find_map(|line| line.strip_prefix("Serving on http://")).unwrap().into()
}

#[test]
fn a_webhook_is_repeated_although_the_log_cannot_be_written() {
    let scene = Scene::new();
    let receiver = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/hook", receiver.local_addr().unwrap());
    let _server = serve(&scene, "true", &format!("--webhook {url} 2>/dev/full"));
    receiver.set_nonblocking(true).unwrap();
    // Each post is hung up on.
    wait_until("the event is posted", || receiver.accept().is_ok());
    wait_until("the post is repeated", || receiver.accept().is_ok());
}

#[test]
fn a_client_that_reads_no_answers_is_hung_up_on() {
    let scene = Scene::new();
    let mut server = serve(&scene, "true", "");
    let mut client = TcpStream::connect(address_of(&mut server)).unwrap();
    let request = "GET /openapi.json HTTP/1.1\r\nhost: shop\r\n\r\n";
    client.write_all(request.repeat(1000).as_bytes()).unwrap();
    client.set_nonblocking(true).unwrap();
    // Only a write tells of a reset, and an empty line between requests means nothing.
    wait_until("the server hangs up", || {
        std::thread::sleep(Duration::from_secs(1));
        client.write(b"\r\n").is_err_and(|error| error.kind() != ErrorKind::WouldBlock)
    });
}

#[test]
fn connections_never_take_the_files_that_the_stores_need() {
    let scene = Scene::new();
    let mut server = serve(&scene, "ulimit -n 256", "");
    wait_until("it starts or ends", || server.has_ended() || server.log().contains("Tokens:"));
    assert!(server.log().contains("ulimit -n"), "it serves with too few files");
    assert_eq!(server.end().code(), Some(1));

    let mut server = serve(&scene, "ulimit -S -n 256; ulimit -H -n 700", "");
    let address = address_of(&mut server);
    assert!(server.log().contains("only 124 connections"), "{}", server.log());
    let mut clients: Vec<_> = (0..125).map(|_| TcpStream::connect(&address).unwrap()).collect();
    assert_eq!(clients[124].read(&mut [0]).unwrap(), 0);
    clients[123].write_all(b"GET /openapi.json HTTP/1.1\r\nhost: shop\r\n\r\n").unwrap();
    assert_eq!(clients[123].read(&mut [0]).unwrap(), 1);
}

/// Runs in a process of its own, whose disk is full while the file `full` exists.
fn pay_on_a_failing_disk() {
    let bob = fs::read_to_string("bob.txt").unwrap();
    let pay = |wallet: &Handle| wallet.pay(Pay::new("rent", &bob, Amount::TOKEN)).wait();
    let wallet = Handle::open("alice", "").wait().unwrap();
    File::create("full").unwrap();
    let error = pay(&wallet).unwrap_err();
    assert!(matches!(&error, Error::Stopped(why) if why.contains("the disk failed")), "{error:?}");
    fs::remove_file("full").unwrap();
    assert!(matches!(wallet.cancel("other").wait(), Err(Error::Stopped(_))));
    pay(&Handle::open("alice", "").wait().unwrap()).unwrap();
}

#[test]
fn a_handle_whose_disk_failed_says_stopped_and_frees_its_folder() {
    if std::env::var_os(SCENE).is_some() {
        return pay_on_a_failing_disk();
    }
    let scene = Scene::new();
    let folder = &scene.folder;
    folder.write("bob.txt", &scene.bob);
    let mut program = Command::new(std::env::current_exe().unwrap());
    program.args(["--exact", std::thread::current().name().unwrap(), "--nocapture"]);
    program.env(SCENE, "").env("LD_PRELOAD", folder.failing_disk()).env("DISK_FULL", "full");
    let output = program.current_dir(folder.path("")).stdin(Stdio::null()).output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "the embedded wallet: {complaint}");
    assert_eq!(folder.synced_balance("bob"), Amount::TOKEN.0);
}
