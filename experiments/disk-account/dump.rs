//! Build it as an example of `thistle-store`. dump STORE prints the table, key and value of each row of a store that is not in use.
use thistle_store::{DiskStore, Store, Table};

fn main() {
    let store = DiskStore::open(std::env::args().nth(1).unwrap()).unwrap();
    let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|it| format!("{it:02x}")));
    for table in 0..u8::MAX {
        let mut print = |key: &[u8], value: &[u8]| {
            println!("{table},{},{}", hex(key), hex(value));
            std::ops::ControlFlow::Continue(())
        };
        store.scan(Table(table), &[], &mut print).unwrap();
    }
}
