//! The frame of both files: a line with the kind and the version, a length, the contents, and a checksum.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_books::Conditions;
use thistle_crypto::{Hash, hash};

use crate::plan::Unsigned;
use crate::signed::Signed;

/// Room for [`MAX_ROWS`](crate::MAX_ROWS) with the longest memos, [`MAX_COINS`](crate::MAX_COINS), and the most errands.
pub const MAX_FILE_BYTES: usize = 64 << 20;

const UNSIGNED: &[u8] = b"thistle plan ";
const SIGNED: &[u8] = b"thistle signed plan ";
const FIRST_VERSION: &[u8] = b"1\n";
/// It adds [`Unsigned::conditions`], and coins in an upkeep. A signer of release 0.7.0 cannot read it, so it is written
/// only if it is needed.
const SECOND_VERSION: &[u8] = b"2\n";

/// Why a file cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FileError {
    /// It does not begin as ours do.
    #[error("it is not a Thistle plan")]
    Foreign,
    /// A version that we do not know.
    #[error(
        "it is from a later release, or was copied as text; upgrade Thistle, or copy it as it is"
    )]
    Version,
    /// It is over [`MAX_FILE_BYTES`].
    #[error("it is over {} MiB, which no plan is", MAX_FILE_BYTES >> 20)]
    TooLong,
    /// It ends early.
    #[error("it is cut short; copy it again")]
    Cut,
    /// Its checksum or its contents are wrong.
    #[error("it is damaged, or was edited; copy it again")]
    Damaged,
    /// It needed to be signed.
    #[error("it is a plan that is not signed yet")]
    NotSigned,
}

/// Either file. Nothing in it is checked yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum File {
    /// From a desk.
    Unsigned(Box<Unsigned>),
    /// From a signer.
    Signed(Box<Signed>),
}

fn checksum(contents: &[u8]) -> Hash {
    hash("thistle/plan-file", contents)
}

fn frame(kind: &[u8], contents: &impl BorshSerialize, plan: &Unsigned) -> Vec<u8> {
    let (version, contents) = match plan.later_fields() {
        None => (FIRST_VERSION, borsh::to_vec(contents)),
        Some(later) => (SECOND_VERSION, borsh::to_vec(&(contents, later))),
    };
    let contents = contents.expect("memory takes any encoding");
    let length = (contents.len() as u64).to_le_bytes();
    [kind, version, &length, &contents, &checksum(&contents).0].concat()
}

fn unframe<T: BorshDeserialize>(
    rest: &[u8],
    plan_of: fn(&mut T) -> &mut Unsigned,
) -> Result<T, FileError> {
    let versions = [FIRST_VERSION, SECOND_VERSION];
    let Some(version) = versions.into_iter().find(|it| rest.starts_with(it)) else {
        let is_cut = versions.iter().any(|it| it.starts_with(rest));
        return Err(if is_cut { FileError::Cut } else { FileError::Version });
    };
    let (length, rest) = rest[version.len()..].split_first_chunk().ok_or(FileError::Cut)?;
    let (contents, sum) = rest.split_last_chunk().ok_or(FileError::Cut)?;
    let decoded = match (u64::from_le_bytes(*length), checksum(contents) == Hash(*sum)) {
        (length, false) if length > contents.len() as u64 => return Err(FileError::Cut),
        (length, is_whole) if !is_whole || length != contents.len() as u64 => None,
        _ if version == FIRST_VERSION => {
            borsh::from_slice(contents).ok().map(|it| (it, Conditions::default()))
        }
        _ => borsh::from_slice(contents).ok(),
    };
    let (mut contents, conditions) = decoded.ok_or(FileError::Damaged)?;
    let plan = plan_of(&mut contents);
    plan.conditions = conditions;
    let has_its_version = plan.later_fields().is_some() == (version == SECOND_VERSION);
    has_its_version.then_some(contents).ok_or(FileError::Damaged)
}

impl File {
    /// Reads either kind.
    pub fn from_bytes(bytes: &[u8]) -> Result<File, FileError> {
        if bytes.len() > MAX_FILE_BYTES {
            Err(FileError::TooLong)
        } else if let Some(rest) = bytes.strip_prefix(UNSIGNED) {
            Ok(File::Unsigned(Box::new(unframe(rest, |plan| plan)?)))
        } else if let Some(rest) = bytes.strip_prefix(SIGNED) {
            Ok(File::Signed(Box::new(unframe(rest, |signed: &mut Signed| &mut signed.plan)?)))
        } else if UNSIGNED.starts_with(bytes) || SIGNED.starts_with(bytes) {
            Err(FileError::Cut)
        } else {
            Err(FileError::Foreign)
        }
    }

    /// The plan, without any signatures.
    pub fn into_plan(self) -> Unsigned {
        match self {
            File::Unsigned(plan) => *plan,
            File::Signed(signed) => signed.plan().clone(),
        }
    }
}

impl Unsigned {
    /// Its file.
    pub fn to_bytes(&self) -> Vec<u8> {
        frame(UNSIGNED, self, self)
    }
}

impl Signed {
    /// Its file.
    pub fn to_bytes(&self) -> Vec<u8> {
        frame(SIGNED, self, self.plan())
    }

    /// Reads its file. See [`Signed::verify`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Signed, FileError> {
        match File::from_bytes(bytes)? {
            File::Signed(signed) => Ok(*signed),
            File::Unsigned(_) => Err(FileError::NotSigned),
        }
    }
}
