//! Lies about parents: forged, repeated and misplaced vouches, and tips that go astray.

use thistle_crypto::hash;
use thistle_money::{Address, Signed, Spend};
use thistle_overlay::GroupId;
use thistle_protocol::{Message, Record, Request, SpendState, Tip, Vouch, position_of};

use crate::{Scene, Tactic};

impl Scene<'_> {
    pub(crate) fn false_state(&self, address: Address) -> SpendState {
        self.false_record(address, None).as_ref().map_or(SpendState::Absent, Record::state)
    }

    /// Tells the child's group what the tactic has the liar hold.
    pub(crate) fn answer_tip(&mut self, group: GroupId, tip: &Tip) {
        self.vouch_often(group, tip, &self.false_state(tip.parent));
    }

    /// Vouches for each parent of a spend that it is shown, whether or not it is in their groups.
    pub(crate) fn vouch_unasked(&mut self, child: &Spend, signed: &Signed) {
        let Some(summary) = &child.origin.summary else { return };
        let (child, token) = (child.address(), Tip::token(signed));
        for parent in summary.keys.iter().map(|key| key.address()) {
            let state = match self.tactic {
                Tactic::ForgeSaved => SpendState::Marked(summary.id(self.network)),
                _ => self.false_state(parent),
            };
            let group = self.roster.group(position_of(&parent)).id();
            self.vouch_often(group, &Tip { parent, child, token }, &state);
        }
    }

    /// In `group`, in groups that never were, and in `group` again. Each would be enough if it counted.
    fn vouch_often(&mut self, group: GroupId, tip: &Tip, state: &SpendState) {
        let invented = |number: u8| GroupId(hash("thistle/liar-group", &number));
        for group in [group, invented(0), group, invented(1), group] {
            let vouch = Vouch { parent: tip.parent, token: tip.token, group, state: state.clone() };
            self.tell_group(tip.child, &Message::Vouch(vouch));
        }
    }

    /// Passes a tip on with another child, or with another token, or keeps it.
    pub(crate) fn relay_astray(&mut self, tip: Tip) {
        let token = hash("thistle/liar-token", &tip.token);
        let choices = [Some(Tip { child: tip.parent, ..tip }), Some(Tip { token, ..tip }), None];
        if let Some(tip) = self.plot.pick(&tip, &choices) {
            let group = self.roster.group(position_of(&tip.parent)).id();
            self.tell_group(tip.parent, &Message::request(0, group, Request::Tip(tip)));
        }
    }

    fn tell_group(&mut self, address: Address, message: &Message) {
        let group = self.roster.group(position_of(&address));
        let others = group.members().iter().filter(|seat| seat.key != self.secret.public());
        self.lies.extend(others.map(|seat| (seat.peer(), message.clone())));
    }
}
