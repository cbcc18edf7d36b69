//! A wallet's seed on a machine with no network. Nothing here opens a socket, or the wallet's store.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, bail};
use thistle_money::{Genesis, Note, WalletAddress, WalletKeys};
use thistle_program::files::read_network;
use thistle_signing::{Checked, Journal, PlanName, Review, Signed, Summary, Unsigned};

use crate::journal::{JournalFolder, Owner};
use crate::local::{Directory, Passphrase, Secret, new_seed};
use crate::{Error, SeedWords};

/// Signs the plans that a desk [makes](crate::Handle::plan_payment). It holds its folder until it is dropped,
/// and each call blocks.
///
/// ```no_run
/// use thistle_embed::{PlanFile, Signer};
///
/// # fn main() -> Result<(), Box<dyn std::error::Error>> {
/// let mut signer = Signer::open("cold", "correct horse")?;
/// let proposal = signer.propose(PlanFile::from_bytes(&std::fs::read("plan")?)?.into_plan())?;
/// println!("{}", proposal.review());
/// // Only once somebody has agreed to that:
/// std::fs::write("signed", proposal.sign()?.to_bytes())?;
/// # Ok(()) }
/// ```
pub struct Signer {
    keys: WalletKeys,
    genesis: Genesis,
    folder: JournalFolder,
    _lock: File,
}

/// A plan that has passed the signer's checks. Dropping it declines the plan, which leaves no trace.
pub struct Proposal<'a> {
    signer: &'a mut Signer,
    checked: Checked,
    journal: Journal,
}

/// A plan in a signer's journal.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
#[non_exhaustive]
pub struct JournalEntry {
    /// Its name.
    pub plan: PlanName,
    /// When its desk says that it was made.
    pub unix_ms: u64,
    /// What it pays.
    #[serde(flatten)]
    pub summary: Summary,
}

impl Signer {
    /// Makes a wallet in `folder`, as [`Handle::create`](crate::Handle::create) does.
    pub fn create(
        folder: impl AsRef<Path>,
        network_file: impl AsRef<Path>,
        passphrase: &str,
    ) -> Result<(Signer, SeedWords), Error> {
        let words = SeedWords::of(&new_seed());
        Ok((Self::restore(folder, network_file, words.as_str(), passphrase)?, words))
    }

    /// Makes a wallet in `folder` from its seed `words`. Its journal is empty until it [remembers](Self::remember).
    pub fn restore(
        folder: impl AsRef<Path>,
        network_file: impl AsRef<Path>,
        words: &str,
        passphrase: &str,
    ) -> Result<Signer, Error> {
        let (directory, passphrase) =
            (Directory::new(folder.as_ref().into()), passphrase.to_owned());
        let secret = || Secret::from_words(words);
        Ok(Self::make(&directory, network_file.as_ref(), secret, || Ok(passphrase.into()))?)
    }

    /// Opens the wallet in `folder`, which must have the seed.
    pub fn open(folder: impl AsRef<Path>, passphrase: &str) -> Result<Signer, Error> {
        let directory = Directory::new(folder.as_ref().into());
        Ok(Self::open_in(&directory, || Ok(passphrase.to_owned().into()))?)
    }

    /// [`Signer::restore`], for a program that asks for the secrets once the rest is in order.
    pub fn make(
        directory: &Directory,
        network_file: &Path,
        secret: impl FnOnce() -> Result<Secret>,
        passphrase: impl FnOnce() -> Result<Passphrase>,
    ) -> Result<Signer> {
        let network = read_network(network_file)?;
        directory.ensure_unused()?;
        let (secret, passphrase) = (secret()?, passphrase()?);
        let lock = directory.prepare(&network, network_file)?;
        directory.save_secret(&secret, &passphrase)?;
        Self::start(directory, *network.genesis(), &secret, lock)
    }

    /// The same for [`Signer::open`].
    pub fn open_in(
        directory: &Directory,
        passphrase: impl FnOnce() -> Result<Passphrase>,
    ) -> Result<Signer> {
        let genesis = *directory.network()?.genesis();
        Self::start(directory, genesis, &directory.unlock(passphrase)?, directory.lock()?)
    }

    fn start(
        directory: &Directory,
        genesis: Genesis,
        secret: &Secret,
        _lock: File,
    ) -> Result<Signer> {
        let Secret::Seed(seed) = secret else {
            bail!("this wallet has no seed, so it is no signer; use the folder that has it")
        };
        let folder = JournalFolder::of(directory.path());
        Ok(Signer { keys: WalletKeys::from_seed(seed), genesis, folder, _lock })
    }

    fn owner(&self) -> Owner<'_> {
        (self.genesis.id(), self.keys.view())
    }

    /// The main address.
    pub fn address(&self) -> WalletAddress {
        self.keys.view().address(self.genesis.id())
    }

    /// Builds the plan's transactions, and checks them against the journal. It signs nothing.
    pub fn propose(&mut self, plan: Unsigned) -> Result<Proposal<'_>, Error> {
        let (checked, mut journal) = (plan.check(&self.genesis, &self.keys)?, Journal::default());
        for signed in self.folder.all(self.owner())? {
            journal.add(&signed?);
        }
        journal.admit(&checked)?;
        Ok(Proposal { signer: self, checked, journal })
    }

    /// All that it has signed and not forgotten, oldest first.
    pub fn journal(&self) -> Result<Vec<JournalEntry>, Error> {
        let entry = |it: Signed| JournalEntry {
            plan: it.name(),
            unix_ms: it.plan().unix_ms,
            summary: it.plan().summary(),
        };
        let mut all =
            self.folder.all(self.owner())?.map(|it| it.map(entry)).collect::<Result<Vec<_>>>()?;
        all.sort_by_key(|it| it.unix_ms);
        Ok(all)
    }

    /// The name that a plan has once it is signed.
    pub fn name_of(&self, plan: Unsigned) -> Result<PlanName, Error> {
        Ok(plan.check(&self.genesis, &self.keys)?.name())
    }

    /// A plan in the journal, as for a file that is lost.
    pub fn signed(&self, name: PlanName) -> Result<Signed, Error> {
        let lack = || format!("the journal has no plan {name}; `journal` lists those that it has");
        Ok(self.folder.find(name, self.owner())?.with_context(lack)?)
    }

    /// Frees the plan's coins, id and rows for other plans. **Whoever has its file can still pay it,** or burn
    /// those coins once they have signed again. So first have the desk cancel its id.
    pub fn forget(&mut self, name: PlanName) -> Result<(), Error> {
        Ok(self.folder.set_aside(&self.signed(name)?)?)
    }

    /// Puts a plan that this seed has signed back in the journal.
    pub fn remember(&mut self, signed: &Signed) -> Result<(), Error> {
        signed.verify(self.genesis.id(), self.keys.view())?;
        Ok(self.folder.keep(signed)?)
    }

    /// Puts back the notes of one file in a journal's `notes/`. The plan that cleared them may since have been
    /// forgotten, or replaced by one with the same name.
    pub fn remember_notes(&mut self, notes: &[Note]) -> Result<(), Error> {
        Ok(self.folder.keep_notes(notes.iter())?)
    }
}

impl Proposal<'_> {
    /// All that signing it would pay.
    pub fn review(&self) -> Review {
        self.journal.review(&self.checked)
    }

    /// Signs it. The journal has it on disk before this returns, and a repeat gives the same signatures.
    pub fn sign(self) -> Result<Signed, Error> {
        let signed = self.checked.sign(&self.signer.keys, &self.journal)?;
        self.signer.folder.keep(&signed)?;
        Ok(signed)
    }
}
