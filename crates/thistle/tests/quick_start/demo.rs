use std::fs;

use rustix::process::Signal;

use crate::support::Folder;

fn leftovers(folder: &Folder) -> usize {
    fs::read_dir(folder.path("")).unwrap().flatten().filter(|entry| entry.path().is_dir()).count()
}

#[test]
fn the_demo_passes_without_a_passphrase_and_cleans_up() {
    let folder = Folder::new();
    let output = folder.command("demo").env_remove("THISTLE_PASSPHRASE").output().unwrap();
    let story = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{story}{}", String::from_utf8_lossy(&output.stderr));
    assert!(story.contains("the key is burnt") && story.contains("All was right"), "{story}");
    assert_eq!(leftovers(&folder), 0);
}

#[test]
#[cfg(target_os = "linux")]
fn it_also_passes_on_a_file_system_where_no_real_node_is_made() {
    let folder = Folder::new();
    let shim = folder.shim(include_str!("only_inodes.c"));
    let run = |line| folder.command(line).env("LD_PRELOAD", &shim).output().unwrap();
    let refusal = run("node init --listen 127.0.0.1:7400").stderr;
    assert!(String::from_utf8_lossy(&refusal).contains("cannot tell a file from a later one"));
    let output = run("demo");
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn an_interrupted_demo_fails_and_cleans_up() {
    let folder = Folder::new();
    let mut demo = folder.start("demo", "demo.log");
    demo.wait_for_line("1. Start");
    demo.signal(Signal::INT);
    assert_eq!(demo.end().code(), Some(1), "{}", demo.log());
    assert_eq!(leftovers(&folder), 0);
}
