//! The operator's tools say what is so, and what they advise is safe to do.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixListener;

use rustix::process::Signal;

use crate::operator::{NETWORK, found, start_all};
use crate::support::Folder;

#[test]
fn the_free_space_is_that_of_the_stores_disk() {
    let folder = Folder::new();
    found(&folder, 7);
    let disk = tempfile::tempdir_in("/dev/shm").unwrap();
    crate::old_files::copy(&folder.path("n0/store"), disk.path());
    fs::remove_dir_all(folder.path("n0/store")).unwrap();
    std::os::unix::fs::symlink(&disk, folder.path("n0/store")).unwrap();
    let _nodes = start_all(&folder, 7);
    let told = folder.json("node status --dir n0")["free_bytes"].as_u64().unwrap();
    let distance = |path: &str| {
        let disk = rustix::fs::statvfs(folder.path(path)).unwrap();
        told.abs_diff(disk.f_bavail * disk.f_frsize)
    };
    assert!(distance("n0/store") <= distance("n0"), "{told} is another disk's");
}

#[test]
fn a_published_file_keeps_its_names_when_it_is_written_again_from_a_node() {
    let folder = Folder::new();
    found(&folder, 7);
    folder.write("names.toml", &folder.run("node seed --dir n0 localhost:9"));
    let _nodes = start_all(&folder, 7);
    let first = folder.json("network --from n0 --names names.toml --out published.toml");
    assert_eq!(first["named_seeds"].as_array().unwrap().len(), 1);
    let second = folder.json("network --from n0 --out published.toml");
    assert_eq!(second["named_seeds"], first["named_seeds"], "the file lost its names");
}

#[test]
fn an_audit_does_not_advise_deleting_a_running_nodes_store() {
    let folder = Folder::new();
    found(&folder, 7);
    let _nodes = start_all(&folder, 7);
    let output = folder.output(&format!("audit --network {NETWORK} --cache n0/store"));
    let complaint = String::from_utf8(output.stderr).unwrap();
    assert!(!complaint.contains("delete"), "it advises deleting the store: {complaint}");
    assert!(complaint.contains("name another --cache"), "{complaint}");
}

#[test]
fn a_node_whose_status_has_other_fields_is_said_to_run_another_release() {
    let folder = Folder::new();
    found(&folder, 7);
    fs::create_dir_all(folder.path("n0/control")).unwrap();
    let socket = UnixListener::bind(folder.path("n0/control/socket")).unwrap();
    std::thread::spawn(move || {
        for mut asker in socket.incoming().map(Result::unwrap) {
            let mut request = Vec::new();
            BufReader::new(&asker).read_until(b'}', &mut request).unwrap();
            let is_probe = String::from_utf8(request).unwrap().contains("probe");
            asker.write_all(if is_probe { b"null" } else { br#"{"release":"0.2.0"}"# }).unwrap();
        }
    });
    folder.refuses("node status --dir n0", "runs another release");
}

#[test]
fn a_devnet_resumes_without_the_directory_of_a_node_that_retired() {
    let folder = Folder::new();
    for is_first_run in [true, false] {
        let mut devnet = folder.start("devnet --nodes 8 --dir net", "devnet.log");
        devnet.wait_for_line("ready:");
        folder.keep_ports("net");
        if is_first_run {
            folder.run("node retire --dir net/nodes/3 --yes");
        }
        folder.run("audit --network net/network.toml");
        devnet.signal(Signal::TERM);
        assert!(devnet.end().success());
        if is_first_run {
            fs::remove_dir_all(folder.path("net/nodes/3")).unwrap();
        }
    }
}
