//! Wallets that live as on a phone. Each is closed between payments and keeps only its store and its routes.
//! While it is open it has a thread, a socket and a transport key of its own.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use futures_channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use thistle_client::Client;
use thistle_fleet::Usage;

use super::{
    Cue,
    player::{Belongings, Setting, unless_it_panics},
};

/// How many phones one thread of wallets may have open at once.
const MAX_OPEN: usize = 1000;
const POLL_PERIOD: Duration = Duration::from_millis(20);

/// The phones of one thread of wallets.
pub struct Phones {
    setting: Setting,
    /// It keeps the time, and has the routes that each phone starts with.
    client: Client,
    phones: RefCell<BTreeMap<u32, Rc<Phone>>>,
    /// What the phones had used when they closed. The thread of each open one holds a reference.
    used: Arc<Mutex<Usage>>,
}

struct Phone {
    number: u32,
    /// Locked while the wallet is open, so that the next opening waits for the last to end.
    belongings: Arc<Mutex<Belongings>>,
    /// Payments that keep it open.
    reasons: Cell<isize>,
    /// Its thread, unless it has been told to close.
    cues: RefCell<Option<UnboundedSender<Cue>>>,
}

impl Phones {
    pub fn new(setting: Setting, client: Client) -> Rc<Self> {
        Rc::new(Self { setting, client, phones: RefCell::default(), used: Arc::default() })
    }

    /// Takes over a wallet that has been closed.
    pub fn add(&self, number: u32, belongings: Belongings) {
        let belongings = Arc::new(Mutex::new(belongings));
        let phone = Phone { number, belongings, reasons: Cell::new(0), cues: RefCell::default() };
        self.phones.borrow_mut().insert(number, Rc::new(phone));
    }

    pub fn used(&self) -> Usage {
        self.used.lock().expect("no holder panics").clone()
    }

    /// Acts on a cue for a phone, and gives any other back.
    pub fn intercept(self: &Rc<Self>, cue: Cue) -> Option<Cue> {
        let (wallet, at_us, reasons) = match cue {
            Cue::Arrive { wallet, at_us, .. } => (wallet, at_us, 1),
            Cue::Depart { wallet, at_us } => (wallet, at_us, -1),
            Cue::Pay { wallet, .. } | Cue::Warm { wallet } => (wallet, 0, 0),
            _ => return Some(cue),
        };
        let Some(phone) = self.phones.borrow().get(&wallet).cloned() else { return Some(cue) };
        let phones = Rc::clone(self);
        let act = move || {
            phone.reasons.update(|count| count + reasons);
            if phone.reasons.get() <= 0 {
                phone.close();
            } else if let Err(error) = phones.pass_on(&phone, cue) {
                phones.setting.end(Err(error));
            }
        };
        // A payment must find its phone open, so what is due at once keeps its order.
        if at_us == 0 {
            act();
        } else {
            let due = self.client.sleep_until(self.setting.clock.local(at_us));
            self.client.spawn(async {
                due.await;
                act();
            });
        }
        None
    }

    /// Closes every phone, and hands the wallets back when all have finished.
    pub async fn put_away(&self) -> Vec<(u32, Belongings)> {
        let phones = self.phones.take();
        for phone in phones.values() {
            // A departure or an arrival may still be on its way.
            phone.reasons.set(isize::MIN / 2);
            phone.close();
        }
        while self.count_open() > 0 {
            self.client.sleep(POLL_PERIOD).await;
        }
        let belongings =
            |phone: Rc<Phone>| Some((phone.number, phone.belongings.lock().ok()?.clone()));
        phones.into_values().filter_map(belongings).collect()
    }

    fn count_open(&self) -> usize {
        Arc::strong_count(&self.used) - 1
    }

    fn pass_on(&self, phone: &Phone, cue: Cue) -> Result<()> {
        let mut cues = phone.cues.borrow_mut();
        let cues = match &mut *cues {
            Some(cues) => cues,
            closed => closed.insert(self.open(phone)?),
        };
        // A thread that has failed says so itself.
        _ = cues.unbounded_send(cue);
        Ok(())
    }

    fn open(&self, phone: &Phone) -> Result<UnboundedSender<Cue>> {
        ensure!(
            self.count_open() < MAX_OPEN,
            "a thread may have {MAX_OPEN} phones open at once: lower the rate, or add --threads"
        );
        let (cues, queue) = unbounded();
        let (setting, routes) = (self.setting.clone(), self.client.save_routes());
        let (number, belongings) = (phone.number, Arc::clone(&phone.belongings));
        let used = Arc::clone(&self.used);
        let work =
            move || match unless_it_panics(|| visit(&setting, number, &belongings, &routes, queue))
            {
                Ok(usage) => {
                    let mut used = used.lock().expect("no holder panics");
                    *used = used.plus(&usage);
                }
                Err(error) => setting.end(Err(error.context(format!("phone {number}")))),
            };
        thread::Builder::new().spawn(work).context("cannot start a thread for a phone")?;
        Ok(cues)
    }
}

impl Phone {
    fn close(&self) {
        self.cues.take().into_iter().for_each(|cues| _ = cues.unbounded_send(Cue::Close));
    }
}

/// One phone, from when it is opened until it is closed. Returns what it has used.
fn visit(
    setting: &Setting,
    number: u32,
    belongings: &Mutex<Belongings>,
    routes: &[u8],
    mut cues: UnboundedReceiver<Cue>,
) -> Result<Usage> {
    let belongings = belongings.lock().map_err(|_| anyhow!("it failed when it was last open"))?;
    let (mut driver, mut host, player) = setting.player()?;
    host.client().load_routes(routes)?;
    // Its clock has gone on since the prologue, which began at 0.
    player.open(number, belongings.clone(), None, thistle_runtime::now().0 / 1000)?;
    _ = driver.block_on(&mut host, player.obey(&mut cues))??;
    Ok(Usage::of_thread(&driver).ended())
}
