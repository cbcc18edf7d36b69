//! An input is a byte that picks what to replace in an empty store, and then the replacement.

use std::{fs, ops::ControlFlow, path::PathBuf, sync::LazyLock};

use tempfile::TempDir;
use thistle_store::{DiskStore, Store, Table, encode, origin};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::parity;

const SALT: u64 = 7;

const RAW_HEAD: u8 = 0;
const RAW_JOURNAL: u8 = 1;
/// These two get a right checksum, so that what lies behind it is read.
const HEAD_BODY: u8 = 2;
const FRAME_WRITES: u8 = 3;
const ORIGIN: u8 = 4;
const PROGRESS: u8 = 5;
/// The rest is for [`parity`].
const PARITY: u8 = 6;

/// A store's folders and files, parents first. Making a store afresh for each input costs many fsyncs.
pub struct Image(Vec<(PathBuf, Option<Vec<u8>>)>);

impl Image {
    pub fn of(fill: impl FnOnce(&mut DiskStore)) -> Self {
        let root = tempfile::tempdir().expect("there is a temporary folder");
        fill(&mut DiskStore::open_small(&root).expect("an empty store opens"));
        let (mut entries, mut folders) = (Vec::new(), vec![PathBuf::new()]);
        while let Some(folder) = folders.pop() {
            for entry in
                fs::read_dir(root.path().join(&folder)).expect("the folder is readable").flatten()
            {
                let (path, contents) =
                    (folder.join(entry.file_name()), fs::read(entry.path()).ok());
                folders.extend(contents.is_none().then(|| path.clone()));
                entries.push((path, contents));
            }
        }
        Self(entries)
    }

    pub fn unpack(&self) -> TempDir {
        let folder = tempfile::tempdir().expect("there is a temporary folder");
        for (path, contents) in &self.0 {
            let path = folder.path().join(path);
            contents
                .as_ref()
                .map_or_else(|| fs::create_dir(&path), |bytes| fs::write(&path, bytes))
                .expect("the folder is writable");
        }
        folder
    }
}

static EMPTY_STORE: LazyLock<Image> = LazyLock::new(|| Image::of(|_| {}));

fn head_body() -> Vec<u8> {
    borsh::to_vec(&(1u32, SALT, 0u64)).expect("it encodes")
}

fn head(body: &[u8]) -> Vec<u8> {
    [&xxh3_64(body).to_le_bytes(), body].concat()
}

fn first_frame(writes: &[u8]) -> Vec<u8> {
    let body = [&1u64.to_le_bytes(), &(writes.len() as u64).to_le_bytes(), writes].concat();
    [&xxh3_64_with_seed(&body, SALT).to_le_bytes(), &body[..]].concat()
}

pub fn feed(input: &[u8]) -> bool {
    let [choice, bytes @ ..] = input else { return false };
    let replacement = match choice % (PARITY + 1) {
        RAW_HEAD => ("head", bytes.to_vec()),
        RAW_JOURNAL => ("journal-0", bytes.to_vec()),
        HEAD_BODY => ("head", head(bytes)),
        FRAME_WRITES => ("journal-0", first_frame(bytes)),
        ORIGIN => ("origin", bytes.to_vec()),
        PROGRESS => ("synced.0", bytes.to_vec()),
        _ => return parity::feed(bytes),
    };
    let folder = EMPTY_STORE.unpack();
    for (name, contents) in [("head", head(&head_body())), replacement] {
        fs::write(folder.path().join(name), contents).expect("the folder is writable");
    }
    let Ok(mut store) = DiskStore::open(&folder) else { return false };
    origin::follow(&mut store, folder.path()).expect("a bad mark only makes it a copy");
    origin::of(folder.path(), 0).expect("the folder is readable");
    store.put(Table(1), b"after", vec![1]);
    store
        .sync()
        .and_then(|()| store.scan(Table(1), &[], &mut |_, _| ControlFlow::Continue(())))
        .is_ok()
}

pub fn examples() -> Vec<Vec<u8>> {
    let writes =
        borsh::to_vec(&((1u8, &b"key"[..], Some(&b"value"[..])), (2u8, &b"gone"[..], None::<u8>)))
            .expect("it encodes");
    let (file, handle) = ((1u64, Some(2u128)), Some(&b"handle"[..]));
    let inputs = [
        (RAW_HEAD, head(&head_body())),
        (RAW_JOURNAL, first_frame(&writes)),
        (HEAD_BODY, head_body()),
        (FRAME_WRITES, writes),
        (ORIGIN, encode(&([file; 2], 0u64, "folder", 0u8))),
        (PROGRESS, encode(&[(file, handle); 2])),
        (PROGRESS, encode(&(file, handle, 3u64, Some(4u128), Some(&[5u8; 16][..])))),
        (PARITY, parity::EXAMPLE.into()),
    ];
    inputs.map(|(choice, bytes)| [vec![choice], bytes].concat()).into()
}
