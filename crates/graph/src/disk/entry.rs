//! What a manifest says of one file, and reading a whole file against that.
//!
//! A file is called `KIND.EPOCH.SERIAL`, is written once, and means nothing until a manifest names it.
//! One that would be empty is left out. The name ends in `.TABLE`, unless that is the table which has this kind of
//! file in a graph without types.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use xxhash_rust::xxh3::Xxh3Default;

use crate::{Damage, Epoch, StoreError, TableId};

/// What a file holds. The module that reads a kind explains it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Rows,
    Versions,
    Sealed,
    SealedSlots,
    SealedSteps,
    SealedFirsts,
    SealedEnds,
    Ids,
    Directory,
    Slots,
    Names,
    Freed,
    ImportedCreated,
    Created,
    CreatedSooner,
    Timeline,
    Ahead,
    RowTimes,
    Waiting,
    Dates,
    Holes,
    Erased,
    Former,
    Starts,
    Neighbors,
    EdgeTimes,
    EdgeData,
    LateMarks,
    LateTimes,
    Members,
    PastStarts,
    PastDegrees,
    Segment,
    Tally,
    Sums,
    Runs,
    Log,
    Waited,
    Strings,
    NewStrings,
}

const KINDS: [(Kind, &str); 40] = [
    (Kind::Rows, "rows"),
    (Kind::Versions, "versions"),
    (Kind::Sealed, "sealed"),
    (Kind::SealedSlots, "sealed-slots"),
    (Kind::SealedSteps, "sealed-steps"),
    (Kind::SealedFirsts, "sealed-firsts"),
    (Kind::SealedEnds, "sealed-ends"),
    (Kind::Ids, "ids"),
    (Kind::Directory, "directory"),
    (Kind::Slots, "slots"),
    (Kind::Names, "names"),
    (Kind::Freed, "freed"),
    (Kind::ImportedCreated, "imported-created"),
    (Kind::Created, "created"),
    (Kind::CreatedSooner, "sooner"),
    (Kind::Timeline, "timeline"),
    (Kind::Ahead, "ahead"),
    (Kind::RowTimes, "row-times"),
    (Kind::Waiting, "waiting"),
    (Kind::Dates, "dates"),
    (Kind::Holes, "holes"),
    (Kind::Erased, "erased"),
    (Kind::Former, "former"),
    (Kind::Starts, "starts"),
    (Kind::Neighbors, "neighbors"),
    (Kind::EdgeTimes, "edge-times"),
    (Kind::EdgeData, "edge-data"),
    (Kind::LateMarks, "late-marks"),
    (Kind::LateTimes, "late-times"),
    (Kind::Members, "members"),
    (Kind::PastStarts, "past-starts"),
    (Kind::PastDegrees, "past-degrees"),
    (Kind::Segment, "segment"),
    (Kind::Tally, "tally"),
    (Kind::Sums, "sums"),
    (Kind::Runs, "runs"),
    (Kind::Log, "log"),
    (Kind::Waited, "waited"),
    (Kind::Strings, "strings"),
    (Kind::NewStrings, "new-strings"),
];

impl Kind {
    /// The kinds of file that a stripe of neighbor lists is made of.
    pub const OF_STRIPE: [Self; 9] = [
        Self::Starts,
        Self::Neighbors,
        Self::EdgeTimes,
        Self::EdgeData,
        Self::LateMarks,
        Self::LateTimes,
        Self::Members,
        Self::PastStarts,
        Self::PastDegrees,
    ];

    /// The table that has this kind of file in a graph without types. The log belongs to none.
    fn plain_table(self) -> Option<TableId> {
        match self {
            Self::Log | Self::Waited => None,
            Self::Rows | Self::Versions | Self::RowTimes => Some(TableId::ROWS),
            Self::Sealed | Self::SealedSlots | Self::SealedSteps => Some(TableId::ROWS),
            Self::SealedFirsts | Self::SealedEnds => Some(TableId::ROWS),
            Self::Segment | Self::Tally | Self::Sums | Self::Runs => Some(TableId::LISTS),
            kind if kind == Self::Ahead || Self::OF_STRIPE.contains(&kind) => Some(TableId::LISTS),
            _ => Some(TableId::NODES),
        }
    }

    /// The kind of a file, if its name is one that a replica uses. Such a name has no `/` or `..`, so
    /// it is safe to join to a path.
    pub fn of(name: &str) -> Option<Self> {
        parse(name).map(|(kind, _)| kind)
    }
}

/// What the names of the files of one [`FileSet`] have in common.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct FileSetName {
    pub epoch: Epoch,
    pub serial: u64,
    /// Without one, it is the table of a graph without types.
    pub table: Option<TableId>,
}

impl FileSetName {
    /// The set of the file that has this name, if it is one that a replica uses.
    pub fn of_file(name: &str) -> Option<Self> {
        parse(name).map(|it| it.1)
    }

    /// The name of the set's file of one kind.
    pub fn of(self, kind: Kind) -> String {
        let (_, word) =
            KINDS.iter().find(|(known, _)| *known == kind).expect("every kind has a name");
        match self.table.filter(|&table| kind.plain_table().is_some_and(|it| it != table)) {
            Some(table) => format!("{word}.{}.{}.{table}", self.epoch, self.serial),
            None => format!("{word}.{}.{}", self.epoch, self.serial),
        }
    }

    /// Whether its files were written before those of another set.
    #[inline(always)]
    pub fn is_before(self, other: Self) -> bool {
        (self.epoch, self.serial) < (other.epoch, other.serial)
    }

    /// That file among `files`, unless it was left out.
    pub fn find(self, kind: Kind, files: &[FileEntry]) -> Option<&FileEntry> {
        let name = self.of(kind);
        files.iter().find(|file| file.name == name)
    }
}

fn parse(name: &str) -> Option<(Kind, FileSetName)> {
    let (word, numbers) = name.split_once('.')?;
    let (epoch, serial) = numbers.split_once('.')?;
    let number = |text: &str| text.parse::<u64>().ok().filter(|_| text.len() <= 20);
    let (serial, table) = match serial.split_once('.') {
        Some((serial, table)) => (serial, Some(TableId(number(table)?.try_into().ok()?))),
        None => (serial, None),
    };
    let (kind, _) = KINDS.iter().find(|(_, known)| *known == word)?;
    Some((*kind, FileSetName { epoch: Epoch(number(epoch)?), serial: number(serial)?, table }))
}

/// The table that the file of this name belongs to.
pub(crate) fn table_of(name: &str) -> Option<TableId> {
    parse(name).and_then(|(kind, set)| set.table.or(kind.plain_table()))
}

/// One file of a replica.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileEntry {
    /// Its name in the replica's folder.
    pub name: String,
    /// Its length, never zero.
    pub bytes: u64,
    /// The XXH3-64 of all of it.
    pub checksum: u64,
    /// It is mixed into any checksums inside the file, so that bytes of another file fail them.
    pub salt: u32,
}
shoal_wire::message! { FileEntry { 1: name, 2: bytes, 3: checksum, 4: salt } }

impl FileEntry {
    /// Whether it holds history, which is never rewritten and is checked piece by piece as it is read.
    pub fn is_sealed(&self) -> bool {
        matches!(
            Kind::of(&self.name),
            Some(Kind::Sealed | Kind::Segment | Kind::Tally | Kind::Sums)
        )
    }

    /// Reads the file in `dir` to see that it is whole.
    pub fn verify(&self, dir: &Path) -> Result<(), StoreError> {
        self.read(dir, &mut |_| Ok(()))
    }

    /// Verifies the file, gives it the companions that it lacks, and syncs it.
    pub fn settle(&self, dir: &Path) -> Result<(), StoreError> {
        if !self.renew_companions(dir, &mut |_| true)? {
            self.verify(dir)?;
        }
        self.open(dir)?.sync_all().map_err(StoreError::at(&dir.join(&self.name)))
    }

    /// Like [`FileEntry::verify`], but reads the disk itself and not the kernel's cache of it. `goes_on`
    /// is told each amount read, and may sleep. If it returns false, this fails as interrupted.
    pub fn verify_on_disk(
        &self,
        dir: &Path,
        goes_on: &mut dyn FnMut(u64) -> bool,
    ) -> Result<(), StoreError> {
        drop_from_cache(&self.open(dir)?);
        self.read(dir, &mut |piece| match goes_on(piece.len() as u64) {
            true => Ok(()),
            false => Err(StoreError::at(dir)(io::ErrorKind::Interrupted.into())),
        })
    }

    /// The epoch in a file's name, if the name is one that a replica uses. The file holds no later write.
    pub fn epoch_in(name: &str) -> Option<Epoch> {
        parse(name).map(|(_, set)| set.epoch)
    }

    pub(crate) fn is(&self, kind: Kind) -> bool {
        Kind::of(&self.name) == Some(kind)
    }

    /// The table that the file belongs to. A manifest has its files in this order.
    pub(crate) fn table(&self) -> Option<TableId> {
        table_of(&self.name)
    }

    /// The group of features that it belongs to, if any.
    pub(crate) fn group(&self) -> Option<TableId> {
        let (kind, set) = parse(&self.name)?;
        (kind.plain_table() == Some(TableId::ROWS)).then(|| set.table.unwrap_or(TableId::ROWS))
    }

    pub(crate) fn set(&self) -> FileSetName {
        parse(&self.name).map(|(_, set)| set).unwrap_or_default()
    }

    /// Opens the file, which must be there and of the right length.
    pub(crate) fn open(&self, dir: &Path) -> Result<File, StoreError> {
        let path = dir.join(&self.name);
        let file = File::open(&path).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => Damage::new(&path, "it is missing").into(),
            _ => StoreError::at(&path)(error),
        })?;
        let found = file.metadata().map_err(StoreError::at(&path))?.len();
        if found != self.bytes {
            return Err(Damage::new(&path, format!("{found} bytes, not {}", self.bytes)).into());
        }
        Ok(file)
    }

    /// As [`FileEntry::read`], for a file that will not be read again. Its pieces are whole multiples of a page.
    pub(crate) fn read_once(
        &self,
        dir: &Path,
        each: &mut dyn FnMut(&[u8]) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        self.read(dir, each)?;
        self.open(dir).map(|file| drop_from_cache(&file))
    }

    /// Passes the file's contents to the caller piece by piece. The checksum is compared only at the
    /// end, so the pieces can be trusted only once this succeeds.
    pub(crate) fn read(
        &self,
        dir: &Path,
        each: &mut dyn FnMut(&[u8]) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let (mut file, path) = (self.open(dir)?, dir.join(&self.name));
        let (mut hasher, mut left) = (Xxh3Default::new(), self.bytes);
        let mut buffer = vec![0; left.min(256 << 10) as usize];
        while left > 0 {
            let length = left.min(buffer.len() as u64);
            let piece = &mut buffer[..length as usize];
            file.read_exact(piece).map_err(|error| Damage::new(&path, error))?;
            hasher.update(piece);
            each(piece)?;
            left -= length;
        }
        if hasher.digest() != self.checksum {
            return Err(Damage::new(&path, "its checksum is wrong").into());
        }
        Ok(())
    }
}

/// Makes the kernel forget its copy of a file that has been synced, so that the next read is from the disk.
pub(crate) fn drop_from_cache(file: &File) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
    let _ = file;
}
