//! How many events go in a post. A receiver may have a limit on a post's bytes or on its time, and
//! need not say so: some answer 413, and others 400 or 500, or nothing.

/// So a receiver with a limit refuses about one post in this many.
const LONGEST_TRIAL_POSTS: u32 = 1024;

pub(super) struct Portion {
    pub events: usize,
    most: usize,
    /// Full posts that were accepted since the size last changed, and how many make it grow.
    accepted: u32,
    trial: u32,
    has_just_grown: bool,
}

impl Portion {
    pub fn new(most: usize) -> Self {
        Self { events: most, most, accepted: 0, trial: 1, has_just_grown: false }
    }

    pub fn accept(&mut self, events: usize) {
        if events < self.events {
            return;
        }
        self.accepted = self.accepted.saturating_add(1);
        if std::mem::take(&mut self.has_just_grown) {
            self.trial = 1;
        }
        if self.accepted >= self.trial && self.events < self.most {
            (self.events, self.accepted) = (self.most.min(events * 2), 0);
            self.has_just_grown = true;
        }
    }

    pub fn halve(&mut self, refused_events: usize) {
        if std::mem::take(&mut self.has_just_grown) {
            self.trial = (self.trial * 4).min(LONGEST_TRIAL_POSTS);
        }
        (self.events, self.accepted) = (refused_events.div_ceil(2), 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_is_found_and_seldom_tried_again_and_an_outage_is_soon_forgotten() {
        for limit in [1, 3, 400, 999] {
            let (mut portion, mut refusals, mut delivered) = (Portion::new(1000), 0, 0);
            for _ in 0..2000 {
                match portion.events {
                    events if events > limit => (portion.halve(events), refusals += 1),
                    events => (portion.accept(events), delivered += events),
                };
            }
            assert!(refusals < 20 && delivered >= 990 * limit, "{limit}: {refusals}, {delivered}");
        }
        let mut portion = Portion::new(1000);
        (0..50).for_each(|_| portion.halve(portion.events));
        (0..10).for_each(|_| portion.accept(portion.events));
        assert_eq!(portion.events, 1000);
    }
}
