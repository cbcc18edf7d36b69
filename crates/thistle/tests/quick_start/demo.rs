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
fn an_interrupted_demo_fails_and_cleans_up() {
    let folder = Folder::new();
    let mut demo = folder.start("demo", "demo.log");
    demo.wait_for_line("1. Start");
    demo.signal(Signal::INT);
    assert_eq!(demo.end().code(), Some(1), "{}", demo.log());
    assert_eq!(leftovers(&folder), 0);
}
