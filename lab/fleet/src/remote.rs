//! Nodes on other machines.
//!
//! Someone starts a site there by hand. A run can give it only an [`Order`]: nothing that it sends names a
//! program, a path or an address to listen on. A site outlives a broken connection, and one that is started
//! again after a power cut finds its nodes' disks. The run keeps calling until it is back.

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    path::Path,
    sync::{
        Arc, Mutex, Weak,
        mpsc::{self, Receiver, RecvTimeoutError, Sender},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::{
    Usage,
    fleet::lock,
    link::{Duty, Link, Parcel},
    process::News,
    site::{Local, Number, Order},
};

/// Founding hundreds of nodes on a slow disk is the longest order.
const ORDER_LIMIT: Duration = Duration::from_secs(600);
const RECALL_PAUSE: Duration = Duration::from_secs(1);
/// How long a run that is over waits for a site to take its leave.
const FAREWELL_LIMIT: Duration = Duration::from_secs(2);

/// What a run says. None ends the site.
type Call = Option<(Arc<Order>, Vec<Number>)>;
type Answer = Result<Usage, String>;

/// What a site says.
#[derive(Serialize, Deserialize)]
enum Message {
    Done(Box<Answer>),
    News(Number, Box<News>),
}

impl Parcel for Call {}
impl Parcel for Message {}

/// Where a site's node with this rank among its own listens.
pub fn node_address(site: SocketAddr, rank: usize) -> Result<SocketAddr> {
    let port = u16::try_from(usize::from(site.port()).saturating_add(rank).saturating_add(1));
    Ok(SocketAddr::new(
        site.ip(),
        port.with_context(|| format!("site {site} has no more ports above its own"))?,
    ))
}

/// The site's end: its nodes, which keep running between connections.
pub struct NodeSite {
    run: u64,
    local: Local,
    relay: Arc<Mutex<Relay>>,
}

#[derive(Default)]
struct Relay {
    /// Each node's latest news, for a run that has missed some.
    latest: BTreeMap<Number, News>,
    outbox: Option<Sender<Message>>,
}

impl NodeSite {
    /// Opens the site's share of a run. Its nodes listen on the UDP ports after `here`.
    pub fn open(
        here: SocketAddr,
        run: u64,
        sites: usize,
        max_nodes: usize,
        directory: &Path,
    ) -> Result<Self> {
        let address_of = move |node: Number| {
            let rank = node / sites.max(1);
            ensure!(
                rank < max_nodes,
                "this site runs at most {max_nodes} nodes: raise its --max-nodes"
            );
            node_address(here, rank)
        };
        let (sender, news) = mpsc::channel();
        let root = directory.join(format!("thistle-lab-{run:016x}-{}-{}", here.ip(), here.port()));
        let local =
            Local::start(vec![std::env::current_exe()?], root, Box::new(address_of), sender)?;
        let relay = Arc::<Mutex<Relay>>::default();
        let forward = Arc::clone(&relay);
        thread::spawn(move || {
            for (number, news) in news {
                let mut relay = lock(&forward);
                relay.latest.insert(number, News::clone(&news));
                _ = relay
                    .outbox
                    .as_ref()
                    .map(|outbox| outbox.send(Message::News(number, news.into())));
            }
        });
        Ok(Self { run, local, relay })
    }

    /// The run that it belongs to.
    pub fn run(&self) -> u64 {
        self.run
    }

    /// Obeys until the run says that it is over, and returns what the nodes used. Fails if the connection breaks.
    pub fn serve(&self, mut link: Link) -> Result<Usage> {
        let (outbox, outgoing) = mpsc::channel();
        thread::spawn(link.sender(outgoing)?);
        {
            let mut relay = lock(&self.relay);
            relay.latest.iter().try_for_each(|(number, news)| {
                outbox.send(Message::News(*number, news.clone().into()))
            })?;
            relay.outbox = Some(outbox.clone());
        }
        while let Some((order, nodes)) = link.receive::<Call>()? {
            outbox.send(Message::Done(Box::new(
                self.local.order(&order, &nodes).map_err(|error| format!("{error:#}")),
            )))?;
        }
        self.local.order(&Order::Measure, &[])
    }
}

/// The run's end of the connection to a site.
pub struct Remote {
    pub address: SocketAddr,
    /// The address by which the site's machine reaches this one.
    pub own_ip: IpAddr,
    line: Arc<Mutex<Line>>,
}

#[derive(Default)]
struct Line {
    /// None while the site is lost.
    open: Option<(Sender<Call>, Receiver<Answer>)>,
    /// What the site's earlier processes used, and what the present one last said.
    earlier: Usage,
    latest: Usage,
}

/// The thread that listens to one site, and calls it again when it is lost.
struct Listener {
    address: SocketAddr,
    rank: usize,
    token: String,
    duty: Duty,
    line: Weak<Mutex<Line>>,
    news: Sender<(Number, News)>,
}

impl Remote {
    /// `rank` is the site's place among the run's sites. It is also the number of the site's first node.
    pub fn connect(
        address: SocketAddr,
        rank: usize,
        token: &str,
        duty: &Duty,
        news: Sender<(Number, News)>,
    ) -> Result<Self> {
        let line = Arc::default();
        let listener = Listener {
            address,
            rank,
            token: token.to_owned(),
            duty: duty.clone(),
            line: Arc::downgrade(&line),
            news,
        };
        let (link, answers) = listener.call()?;
        let own_ip = link.local_address()?.ip();
        thread::spawn(move || listener.listen(link, answers));
        Ok(Self { address, own_ip, line })
    }

    /// An order to a lost site does nothing. The fleet puts the site's nodes right when it is back.
    pub fn order(&self, order: &Arc<Order>, nodes: Vec<Number>) -> Result<Usage> {
        let mut line = lock(&self.line);
        let answer = line.open.as_ref().map(|(calls, answers)| {
            _ = calls.send(Some((Arc::clone(order), nodes)));
            answers.recv_timeout(ORDER_LIMIT)
        });
        match answer {
            Some(Err(RecvTimeoutError::Timeout)) => {
                bail!("site {} does not carry out its orders", self.address)
            }
            Some(Ok(Err(cause))) => return Err(anyhow!("site {}: {cause}", self.address)),
            Some(Ok(Ok(usage))) if matches!(**order, Order::Measure) => {
                if usage.cpu < line.latest.cpu {
                    line.earlier = line.earlier.plus(&line.latest).ended();
                }
                line.latest = usage;
            }
            _ => {}
        }
        Ok(line.earlier.plus(&line.latest))
    }

    /// Tells the site to delete its nodes and exit.
    pub fn dismiss(&self) {
        if let Some((calls, answers)) = lock(&self.line).open.take() {
            _ = calls.send(None);
            _ = answers.recv_timeout(FAREWELL_LIMIT);
        }
    }
}

impl Drop for Remote {
    fn drop(&mut self) {
        self.dismiss();
    }
}

impl Listener {
    fn call(&self) -> Result<(Link, Sender<Answer>)> {
        let link = Link::connect(self.address, &self.token, &self.duty)?;
        let ((calls, queue), (sender, answers)) = (mpsc::channel(), mpsc::channel());
        thread::spawn(link.sender(queue)?);
        let line = self.line.upgrade().context("the run is over")?;
        lock(&line).open = Some((calls, answers));
        Ok((link, sender))
    }

    fn listen(&self, mut link: Link, mut answers: Sender<Answer>) {
        loop {
            while let Ok(message) = link.receive() {
                match message {
                    Message::Done(answer) => _ = answers.send(*answer),
                    Message::News(number, news) => _ = self.news.send((number, *news)),
                }
            }
            drop((link, answers));
            let was_wanted =
                self.line.upgrade().is_some_and(|line| lock(&line).open.take().is_some());
            if !was_wanted {
                return;
            }
            _ = self.news.send((self.rank, News::SiteLost));
            (link, answers) = loop {
                thread::sleep(RECALL_PAUSE);
                if self.line.strong_count() == 0 {
                    return;
                } else if let Ok(opened) = self.call() {
                    break opened;
                }
            };
            _ = self.news.send((self.rank, News::SiteBack));
        }
    }
}
