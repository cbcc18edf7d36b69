//! A reverse proxy on loopback, which answers for itself with HTML as real ones do.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

use thistle_bench::Api;

/// What becomes of each `POST /v1/payments`.
#[derive(Clone, Copy, PartialEq)]
pub enum Sends {
    Passed,
    Answered502,
    PassedAndAnswered504,
    /// The server gets it, and is out of reach from then on.
    PassedAndCutOff,
    /// As a browser does by itself when a connection breaks before the answer.
    PassedTwice,
}

struct State {
    server: Option<String>,
    treatment: Sends,
    sends: usize,
    /// Each request for the balance that is held has a clone.
    holding: Option<Arc<()>>,
}

pub struct Proxy {
    pub url: String,
    state: Arc<Mutex<State>>,
}

impl Proxy {
    pub fn start(server: &Api) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let state = Arc::new(Mutex::new(State {
            server: None,
            treatment: Sends::Passed,
            sends: 0,
            holding: None,
        }));
        let proxy = Self {
            url: format!("http://{}", listener.local_addr().unwrap()),
            state: state.clone(),
        };
        proxy.lead_to(Some(server));
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let state = state.clone();
                thread::spawn(move || relay(client, &state));
            }
        });
        proxy
    }

    /// `None` is a server that has stopped.
    pub fn lead_to(&self, server: Option<&Api>) {
        self.state.lock().unwrap().server = server.map(|api| api.url.replace("http://", ""));
    }

    pub fn treat(&self, treatment: Sends) {
        self.state.lock().unwrap().treatment = treatment;
    }

    /// From now on a request for the balance gets no answer, however long the browser waits.
    pub fn hold_balances(&self) {
        self.state.lock().unwrap().holding = Some(Arc::default());
    }

    pub fn held_balances(&self) -> usize {
        self.state.lock().unwrap().holding.as_ref().map_or(0, |it| Arc::strong_count(it) - 1)
    }

    /// How many payments the browser has posted.
    pub fn sends(&self) -> usize {
        self.state.lock().unwrap().sends
    }
}

fn relay(mut client: TcpStream, state: &Mutex<State>) -> io::Result<()> {
    let mut reader = BufReader::new(&client);
    let lines = reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty());
    let head = Vec::from_iter(lines.filter(|line| !line.starts_with("Connection:")));
    let length = head.iter().find_map(|line| line.strip_prefix("Content-Length: ")?.parse().ok());
    let mut request = format!("{}\r\nConnection: close\r\n\r\n", head.join("\r\n"));
    reader.take(length.unwrap_or(0)).read_to_string(&mut request)?;

    if request.starts_with("GET /v1/balance") {
        let held = state.lock().unwrap().holding.clone();
        if held.is_some() {
            return io::read_to_string(client).map(drop);
        }
    }
    let is_send = request.starts_with("POST /v1/payments ");
    let (server, treatment) = {
        let mut state = state.lock().unwrap();
        state.sends += usize::from(is_send);
        (state.server.clone(), if is_send { state.treatment } else { Sends::Passed })
    };
    let own = |status: &str| {
        format!(
            "HTTP/1.1 {status}\r\nConnection: close\r\nContent-Type: text/html\r\n\r\n<h1>{status}</h1>"
        )
    };
    let Some(server) = server.filter(|_| treatment != Sends::Answered502) else {
        return client.write_all(own("502 Bad Gateway").as_bytes());
    };
    if treatment == Sends::PassedAndCutOff {
        state.lock().unwrap().server = None;
        let mut upstream = TcpStream::connect(&server)?;
        upstream.write_all(request.as_bytes())?;
        client.write_all(own("502 Bad Gateway").as_bytes())?;
        drop(client);
        return io::read_to_string(upstream).map(drop);
    }
    let pass = || {
        let mut upstream = TcpStream::connect(&server)?;
        upstream.write_all(request.as_bytes())?;
        io::read_to_string(upstream)
    };
    let first = pass()?;
    let answer = match treatment {
        Sends::PassedAndAnswered504 => own("504 Gateway Timeout"),
        Sends::PassedTwice => pass()?,
        _ => first,
    };
    client.write_all(answer.as_bytes())
}
