//! The vouches and certificates that a cheat can put together, from all that was ever sent and the keys that it has.

use thistle_crypto::{SecretKey, Signature};
use thistle_money::{Address, Lock, Spend, TxId};
use thistle_overlay::{Group, Seat};
use thistle_protocol::{
    Acknowledgement, Certificate, Request, ShortAcknowledgement, ShortCertificate, Statement,
    position_of,
};
use thistle_world::Id;

use crate::trial::Trial;

pub fn lock_of(spend: &Spend) -> Lock {
    Lock { key: spend.key, tx: spend.signed().expect("the sums agree").tx }
}

impl Trial {
    /// Sends the settle of `lock` with each set of vouches that the cheat can make for the group that `to` believes in.
    pub fn offer_settle(&mut self, to: Id, lock: Lock) {
        for vouches in self.forgeries_for(to, (lock.key.address(), lock.tx)) {
            self.request(to, Request::Settle { lock, vouches: Some(vouches) });
        }
    }

    /// Sends `child` with each certificate of its parents that the cheat can make. Those of its first parent
    /// stand in for what the others lack.
    pub fn offer_certified(&mut self, to: Id, child: &Spend) {
        let locks = child.origin.locks(self.world.network().id());
        let all =
            Vec::from_iter(locks.iter().map(|it| self.forgeries_for(to, (it.address(), it.tx))));
        for (index, first) in all.first().into_iter().flatten().enumerate() {
            let parents = all.iter().map(|it| Some(it.get(index).unwrap_or(first).clone()));
            self.offer_with(to, child, parents.collect(), true);
        }
    }

    fn forgeries_for(&self, to: Id, subject: (Address, TxId)) -> Vec<ShortCertificate> {
        let group = self.world.node(to).map(|it| it.roster().group(position_of(&subject.0)));
        group.map_or_else(Vec::new, |group| self.forgeries(&group, subject, &self.plot.colluders))
    }

    /// One of vouches and one of plain acknowledgements. One that falls short also comes filled up with
    /// a signer's repeats, and with false signatures.
    pub fn forgeries(
        &self,
        group: &Group,
        (address, tx): (Address, TxId),
        keys: &[SecretKey],
    ) -> Vec<ShortCertificate> {
        let (network, quorum) = (self.world.network().id(), self.shape.quorum);
        let (statement, mut all) = (Statement { address, tx, group: group.id() }, Vec::new());
        // Whoever they leave out.
        let places = 0..group.members().len();
        let pairs = places.clone().flat_map(|one| places.clone().map(move |other| [one, other]));
        let names =
            Vec::from_iter([group.id()].into_iter().chain(pairs.map(|it| group.name_without(it))));
        for is_vouch in [true, false] {
            let obtain = |seat: &Seat| match keys.iter().find(|it| it.public() == seat.key) {
                Some(key) => Acknowledgement::sign_with_vouches(
                    network,
                    key,
                    seat.stage,
                    &[(statement, is_vouch)],
                )
                .pop(),
                None => names.iter().find_map(|name| {
                    self.oracle.overheard(
                        Statement { group: *name, ..statement },
                        is_vouch,
                        seat.key,
                    )
                }),
            };
            let acknowledgements = group.members().iter().filter_map(obtain).collect();
            let best =
                ShortCertificate::new(&Certificate { statement, acknowledgements }, quorum, group);
            if (1..quorum.majority()).contains(&best.signatures.len()) {
                let others = (0..).zip(group.members()).filter(|(place, _)| {
                    best.signatures.iter().all(|it| it.place() != usize::from(*place))
                });
                let invent = |(member, _)| ShortAcknowledgement {
                    member,
                    path: Vec::new(),
                    signature: Signature([1; 64]),
                };
                for filling in [
                    vec![best.signatures[0].clone(); quorum.majority()],
                    others.map(invent).collect(),
                ] {
                    let mut signatures = [best.signatures.clone(), filling].concat();
                    signatures.truncate(quorum.majority());
                    signatures.sort_by_key(ShortAcknowledgement::place);
                    all.push(ShortCertificate { group: best.group, signatures });
                }
            }
            all.push(best);
        }
        all
    }
}
