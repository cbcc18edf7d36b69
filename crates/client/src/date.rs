//! The date, as the nodes have it.

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_crypto::Hash;
use thistle_money::Address;
use thistle_protocol::{Refusal, Reply, Request};

use crate::exchange::Exchange;
use crate::{Client, Error};

impl Client {
    /// The time since 1970: the median of a majority of a random group, which lies between two honest
    /// clocks. It is `None` if a majority are at a level that tells no date.
    pub async fn date(&self) -> Result<Option<Duration>, Error> {
        let request = Request::Date(Address(Hash(self.random_bytes())));
        let mut exchange = Exchange::start(self, request).await?;
        let (mut replies, majority) = (BTreeMap::new(), self.quorum().majority());
        loop {
            if let Some(answer) = exchange.next().await? {
                replies.insert(answer.from.key, (answer.group, answer.reply));
            }
            let (group, mut dates, mut refusals) = (exchange.group(), Vec::new(), 0);
            for reply in group.members().iter().filter_map(|seat| replies.get(&seat.key)) {
                match reply {
                    (named, Reply::Date(date)) if *named == group.id() => dates.push(*date),
                    (_, Reply::Refused(Refusal::Unsupported(_))) => refusals += 1,
                    _ => {}
                }
            }
            dates.sort_unstable();
            if dates.len() >= majority {
                return Ok(Some(Duration::from_secs(dates[dates.len() / 2])));
            } else if refusals >= majority {
                return Ok(None);
            }
        }
    }
}
