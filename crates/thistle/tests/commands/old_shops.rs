//! A shop that release 0.4.0 left goes on with its events, and completes each invoice once.

use std::collections::BTreeMap;
use std::fs;

use serde_json::{Value, json};
use thistle_store::{DiskStore, Store, StoreExt, Table};

use crate::operator::http;
use crate::support::{Folder, Process, TOKEN, wait_until};
use crate::upgrade::{restore, resume};

pub struct Till {
    _server: Process,
    address: String,
    token: String,
}

impl Till {
    pub fn serve(folder: &Folder, name: &str) -> Self {
        let line = format!("--supervised wallet --dir {name} serve --listen 127.0.0.1:0");
        let mut server = Process::start(folder.command(&line), folder.path(format!("{name}.log")));
        server.wait_for_line("Tokens:");
        let log = server.log();
        let address = log.lines().find_map(|line| line.strip_prefix("Serving on http://"));
        let token = folder.read(&format!("{name}/shop/full.token")).trim().to_owned();
        Self { address: address.unwrap().to_owned(), _server: server, token }
    }

    pub fn ask(&self, method_and_path: &str, body: &str) -> Value {
        self.ask_for_text(method_and_path, body).parse().unwrap()
    }

    pub fn ask_for_text(&self, method_and_path: &str, body: &str) -> String {
        let request = format!(
            "{method_and_path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\
             Authorization: Bearer {}\r\nContent-Type: application/json\r\n\
             Content-Length: {}\r\n\r\n{body}",
            self.token,
            body.len()
        );
        let response = http(&self.address, request.as_bytes());
        response.split_once("\r\n\r\n").unwrap().1.to_owned()
    }

    /// All of them, once there are `count`.
    pub fn events(&self, count: usize) -> Vec<Value> {
        let mut events = Vec::new();
        wait_until("the events are there", || {
            let mut page = self.ask("GET /v1/events", "");
            events = serde_json::from_value(page["events"].take()).unwrap();
            events.len() >= count
        });
        events
    }
}

/// The amount of each event, by its id, with the invoice that it completes.
pub fn meanings(events: &[Value]) -> BTreeMap<String, Value> {
    let meaning = |event: &Value| {
        let completed =
            (event["completes_invoice"] == true).then(|| &event["invoice"]["reference"]);
        (event["id"].to_string(), json!([event["amount"], completed]))
    };
    events.iter().map(meaning).collect()
}

#[test]
fn old_books_keep_their_events_and_every_copy_completes_each_invoice_under_one_id() {
    let (_, folder, _) = &resume("0.4.0-unfinished");
    let read = |name: &str| folder.read(name).parse::<Value>().unwrap();
    let (made, old) = (read("till.json"), read("events.json")["events"].take());
    let till = Till::serve(folder, "till");
    // The note that 0.4.0 left in the inbox pays one invoice.
    till.events(4);
    for (tokens, reference) in [(3, "underpaid"), (1, "paid")] {
        let to = made["address"].as_str().unwrap();
        folder.run(&format!(
            "wallet --dir launch/treasury send {to} {tokens} --memo invoice:{reference}"
        ));
    }
    let events = till.events(7);
    assert_eq!(json!(events[..2]), old);
    let completions = events.iter().filter(|it| it["completes_invoice"] == true);
    assert_eq!(
        Value::from_iter(completions.map(|it| json!([it["type"], it["invoice"]["reference"]]))),
        json!([["received", "paid"], ["matched", "uncollected"], ["matched", "underpaid"]])
    );

    restore(folder, "till", "again");
    drop(till);
    fs::remove_dir_all(folder.path("till/shop/books")).unwrap();
    for name in ["till", "again", "watcher"] {
        let told = Till::serve(folder, name).events(7);
        assert_eq!((told.len(), meanings(&told)), (7, meanings(&events)), "{name}");
    }
}

#[test]
fn an_upgraded_server_says_complete_only_once_the_log_has_its_old_completions() {
    let (_, folder, _) = &resume("0.2.0");
    let to = folder.run("wallet --dir bob address");
    folder.run(&format!("wallet --dir launch/treasury send {} 1 --memo invoice:last", to.trim()));
    let history = folder.json("wallet --dir launch/treasury history");
    let sale = history.as_array().unwrap().iter().find(|it| it["memo"] == "invoice:last").unwrap();
    let id = format!("received-{}", sale["key"].as_str().unwrap());
    let event = json!({
        "id": id, "amount": TOKEN, "key": sale["key"], "memo": sale["memo"], "completes_invoice": true,
    });
    // Books of the first format, in which thousands of open invoices come before the completed one.
    fs::create_dir_all(folder.path("bob/shop")).unwrap();
    let mut books = DiskStore::open(folder.path("bob/shop/books")).unwrap();
    for reference in (0..5000).map(|number| number.to_string()).chain(["last".to_owned()]) {
        books.save(Table(1), reference.as_bytes(), &(TOKEN, 0_u64));
    }
    books.save(Table(0), b"head", &(1_u8, to.trim(), [1_u64; 3]));
    books.save(Table(2), &1_u64.to_be_bytes(), &(1_u64, true, event.to_string()));
    books.put(Table(3), id.as_bytes(), Vec::new());
    books.sync().unwrap();
    drop(books);

    let till = Till::serve(folder, "bob");
    wait_until("it is complete", || till.ask("GET /v1/status", "")["complete"] == true);
    drop(till);
    restore(folder, "bob", "again");
    let events = Till::serve(folder, "again").events(2);
    let completions = events.iter().filter(|it| it["completes_invoice"] == true);
    assert_eq!(Vec::from_iter(completions.map(|it| it["id"].clone())), [id]);
}
