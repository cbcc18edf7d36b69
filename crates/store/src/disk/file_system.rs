//! What each kind of file system keeps of a file's identity.

use std::fs::File;
use std::io;

/// What outlasts a new mount, and passes to no other file. A file system may still fail to give it.
#[derive(Clone, Copy)]
pub enum Proof {
    Either,
    /// Each mount deals new handles.
    Birth,
    /// A snapshot keeps a file's birth, or a file inherits that of a deleted one with its name.
    Handle,
    Neither,
}

impl Proof {
    pub fn has_births(self) -> bool {
        matches!(self, Self::Either | Self::Birth)
    }

    pub fn has_handles(self) -> bool {
        matches!(self, Self::Either | Self::Handle)
    }
}

const EXT4: u32 = 0x0000_ef53;
const XFS: u32 = 0x5846_5342;

/// By the numbers of Linux's `statfs`. Any other has [`Proof::Either`], as the kernel asks of handles.
const KNOWN: [(u32, &str, Proof); 14] = [
    (0x0000_6969, "NFS", Proof::Either),
    (EXT4, "ext2, ext3 or ext4", Proof::Either),
    (0x794c_7630, "overlayfs", Proof::Either),
    (0x8584_58f6, "ramfs", Proof::Either),
    (0x0102_1997, "9p", Proof::Birth),
    (0x6573_5546, "FUSE", Proof::Birth),
    (0x5346_544e, "NTFS", Proof::Handle),
    (0x7366_746e, "NTFS", Proof::Handle),
    (0x9123_683e, "btrfs", Proof::Handle),
    (0x0000_4d44, "FAT", Proof::Neither),
    (0x0000_517b, "SMB", Proof::Neither),
    (0x2011_bab0, "exFAT", Proof::Neither),
    (0xfe53_4d42, "SMB", Proof::Neither),
    (0xff53_4d42, "SMB", Proof::Neither),
];

pub struct FileSystem(u32);

impl FileSystem {
    pub fn of(file: &File) -> io::Result<Self> {
        // The field's type differs from one platform to the next.
        Ok(Self(i128::from(rustix::fs::fstatfs(file)?.f_type) as u32))
    }

    fn known(&self) -> Option<(u32, &'static str, Proof)> {
        KNOWN.into_iter().find(|(number, ..)| *number == self.0)
    }

    pub fn name(&self) -> String {
        self.known().map_or_else(|| format!("type {:#x}", self.0), |(_, name, _)| name.into())
    }

    /// Whether a durable rename makes the file's length durable too. On btrfs it does not.
    pub fn keeps_order(&self) -> bool {
        matches!(self.0, EXT4 | XFS)
    }

    pub fn proof(&self) -> Proof {
        self.known().map_or(Proof::Either, |(.., proof)| proof)
    }
}
