//! `thistle audit --follow`. Nobody need read its output, and it keeps its way to the network.

use std::cell::Cell;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use thistle_client::Client;
use thistle_program::files::{self, Readers, nobody_answers, read_network};
use thistle_program::output::{Format, notice};
use thistle_runtime::Driver;

use crate::command::{Args, ProgressLine, walker};
use crate::{Fault, Progress, Round};

/// More are dropped. Each round has all faults so far, so the next one that is shown names theirs.
const MOST_UNSHOWN: usize = 64;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// A network file, by a name that no published one in that folder has.
const OWN_FILE: &str = "renewed-seeds.toml";
/// How often it looks whether its seeds still do.
const LOOK_INTERVAL: Duration = Duration::from_secs(2);

enum News {
    Progress(Progress),
    /// With what to do, if nobody has answered.
    Round(Round, Option<String>),
}

/// Runs `thistle audit --follow`, and shows each round to `on_round` too. It ends only by failing.
pub fn follow(args: &Args, mut on_round: impl FnMut(&Round)) -> anyhow::Result<()> {
    let (mut driver, mut host) = Driver::host(&read_network(&args.network)?)?;
    let (client, format) = (host.client(), args.format);
    let (rounds, news) = mpsc::sync_channel(MOST_UNSHOWN);
    let (progress, told_at) = (rounds.clone(), Cell::new(Instant::now()));
    let walker = walker(&client, &args.cache(), &args.genesis())?.with_progress(move |it| {
        if told_at.get().elapsed() >= PROGRESS_INTERVAL {
            told_at.set(Instant::now());
            _ = progress.try_send(News::Progress(it));
        }
    });
    thread::Builder::new().spawn(move || print(&news, format))?;
    let own_file = args.cache().join(OWN_FILE);
    drop(client.spawn(keep_seeds(client.clone(), args.network.clone(), own_file)));
    let show = |round: &Round| {
        on_round(round);
        let advice = || nobody_answers(&args.network) + &client.gateway_failures();
        _ = rounds.try_send(News::Round(round.clone(), (round.members == 0).then(advice)));
    };
    driver.block_on(&mut host, walker.follow(show, || false))??;
    Ok(())
}

/// Keeps working seeds in its `own` file, since the `given` one may be the published one. While it is lost, it
/// reads that again. A wrong one is named at the next start.
async fn keep_seeds(client: Client, given: PathBuf, own: PathBuf) {
    let read = |path| read_network(path).ok().filter(|it| it.id() == client.network().id());
    let mut kept = read(&own).inspect(|it| client.add_contacts(&it.seeds));
    loop {
        client.sleep(LOOK_INTERVAL).await;
        let file = kept.clone().unwrap_or_else(|| client.network_file());
        if client.lost_since().is_some() {
            read(&given).into_iter().for_each(|it| client.set_network_file(it));
        } else if !client.would_do_as_seeds(&file.seeds).await
            && let Ok(renewed) = client.renew_seeds(&file).await
            && files::replace(&own, renewed.to_toml().as_bytes(), Readers::Anyone).is_ok()
        {
            kept = Some(renewed);
        }
    }
}

fn print(news: &Receiver<News>, format: Format) {
    let (mut line, mut last) = (Some(ProgressLine::new()), None::<Round>);
    for news in news {
        match news {
            News::Progress(progress) => line.iter().for_each(|line| line.show(progress)),
            News::Round(round, advice) => {
                drop(line.take());
                advice.inspect(|advice| notice!("{advice}"));
                let last = last.replace(round.clone());
                let is_same = last.as_ref().is_some_and(|it| it.to_string() == round.to_string());
                if format.json || !is_same {
                    let is_new =
                        |it: &&Fault| last.as_ref().is_none_or(|last| !last.faults.contains(it));
                    let faults = round.faults.iter().filter(is_new).copied().collect();
                    // Its metrics are worth serving even if nobody reads this.
                    _ = format.print(&round, Round { faults, ..round.clone() });
                }
            }
        }
    }
}
