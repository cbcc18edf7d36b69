//! Whose answers count as words for a mark, and whose as denials.

use thistle_crypto::PublicKey;
use thistle_overlay::{Group, Quorum};
use thistle_protocol::replication::SpendVersion;
use thistle_rules::backs;

/// What the nodes that were asked about one spend have said.
#[derive(Default)]
pub(crate) struct Testimony {
    /// Those that have marked it, and in which version.
    pub words: Vec<(PublicKey, SpendVersion)>,
    /// Those that answered, and do not.
    pub deniers: Vec<PublicKey>,
}

/// A node that was asked about some spends, and its version of each once it has answered.
pub(crate) type Witness = (PublicKey, Option<Vec<Option<SpendVersion>>>);

/// All that has been heard of one spend.
#[derive(Clone, Copy)]
pub(crate) struct Heard<'a> {
    pub source: PublicKey,
    /// The source's version.
    pub claim: SpendVersion,
    pub witnesses: &'a [Witness],
    /// The spend's place in their answers.
    pub index: usize,
    /// What other neighbours' logs have said. An answer is newer, and replaces that.
    pub logged: &'a [(PublicKey, SpendVersion)],
}

impl Heard<'_> {
    fn answers(self) -> impl Iterator<Item = (PublicKey, Option<SpendVersion>)> {
        let witnesses = self.witnesses.iter();
        witnesses.filter_map(move |(key, versions)| Some((*key, versions.as_ref()?[self.index])))
    }

    /// Who has marked the spend, and in which version.
    fn words(self) -> impl Iterator<Item = (PublicKey, SpendVersion)> {
        let answered = self.answers().filter_map(|(key, version)| Some((key, version?)));
        let has_answered = move |key| self.answers().any(|(witness, _)| witness == key);
        let logged = self.logged.iter().copied().filter(move |(key, _)| !has_answered(*key));
        let all = answered.chain(logged).chain([(self.source, self.claim)]);
        all.filter(move |(_, word)| word.tx == self.claim.tx && word.is_marked())
    }

    /// Those that have answered that they hold the spend, marked or not.
    pub fn holders(self) -> Vec<PublicKey> {
        let answered = self.answers().filter_map(|(key, version)| Some((key, version?)));
        let all = answered.chain(self.logged.iter().copied());
        all.filter(|(_, version)| version.tx == self.claim.tx).map(|(key, _)| key).collect()
    }

    pub fn testimony(self) -> Testimony {
        let backs_claim = |word| backs(&word, &self.claim);
        let denials = self.answers().filter(|(_, version)| !version.is_some_and(backs_claim));
        Testimony { words: self.words().collect(), deniers: denials.map(|(key, _)| key).collect() }
    }

    /// Whether the claimed mark, if there is one, has enough words from `group`.
    pub fn suffices(self, group: &Group, quorum: Quorum) -> bool {
        let agreeing =
            self.words().filter(|(key, word)| backs(word, &self.claim) && group.contains(key));
        !self.claim.is_marked() || agreeing.count() >= quorum.witnesses()
    }
}
