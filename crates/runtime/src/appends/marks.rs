//! The attributes that a node leaves on a file while its log has appends to that.
//!
//! A *mark* lists one primary's latest batches, whose places its log may lack. It only says where to look. A power cut
//! may leave it ahead of the bytes, so those are always compared.
//!
//! A power cut also shortens the file, and others may then append the same bytes in the same place. So whoever begins to
//! append first gives each mark a *cap*: the file's size just then. Unless that mark has changed since, its writer has
//! stopped, and nothing beyond the cap is that writer's.
//!
//! A mark is set ahead of the write, and reaches the disk no later than the file's new size. So a power cut that has taken
//! a primary's first mark has taken all that it wrote.
//!
//! A mark also names the *mount* that it was set through. While that lasts, so does all that was written there.

use std::fs::File;
use std::io;

use rustix::fs::{AtFlags, StatxFlags, XattrFlags, fgetxattr, flistxattr, fremovexattr, fsetxattr, statx};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use upwell_protocol::{Epoch, codec};
use xxhash_rust::xxh3::xxh3_64;

const PREFIX: &str = "user.upwell.appends.";
const CAP_SUFFIX: &str = ".cap";
/// The kernel's limit, for a value and for the list of names.
const MAX_BYTES: usize = 64 << 10;
/// It clears as much as it is offered, so it is offered this first.
const USUAL_BYTES: usize = 1 << 10;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub first: u64,
    pub last: u64,
    /// Until it `is_written`, this is the file's size just before.
    pub position: u64,
    pub size_bytes: u64,
    pub is_written: bool,
}

type Value = (Vec<Batch>, Option<u64>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Mark {
    name: u64,
    epoch: Epoch,
    mount: Option<u64>,
}

impl Mark {
    pub fn new(name: u64, epoch: Epoch) -> Self {
        Mark { name, epoch, mount: None }
    }

    /// As it is set through this [mount](mount_of).
    pub fn through(self, mount: Option<u64>) -> Self {
        Mark { mount, ..self }
    }

    /// That of another of its shard's primaries.
    pub fn in_epoch(&self, epoch: Epoch) -> Self {
        Mark { epoch, ..*self }
    }

    pub fn is_of_same_shard(&self, other: &Mark) -> bool {
        self.name == other.name
    }

    fn attribute(&self) -> String {
        format!("{PREFIX}{:x}.{}", self.name, self.epoch.0)
    }

    fn cap_attribute(&self) -> String {
        self.attribute() + CAP_SUFFIX
    }

    fn parse(attribute: &str) -> Option<Self> {
        let (name, epoch) = attribute.strip_prefix(PREFIX)?.split_once('.')?;
        Some(Mark::new(u64::from_str_radix(name, 16).ok()?, Epoch(epoch.parse().ok()?)))
    }

    pub fn set(&self, file: &File, batches: &[Batch]) -> io::Result<()> {
        Ok(fsetxattr(file, self.attribute(), &codec::encode(&(batches, self.mount)), XattrFlags::empty())?)
    }

    /// From now on, earlier primaries see that they have a successor.
    pub fn claim(&self, file: &File) -> io::Result<()> {
        get(file, &self.attribute())?.map_or_else(|| self.set(file, &[]), |_| Ok(()))
    }

    pub fn is_on(&self, file: &File) -> io::Result<bool> {
        Ok(get(file, &self.attribute())?.is_some())
    }

    pub fn has_successor(&self, file: &File) -> io::Result<bool> {
        Ok(all(file)?.iter().any(|it| it.name == self.name && it.epoch > self.epoch))
    }

    /// Its batches, and its cap if that still holds.
    pub fn read(&self, file: &File) -> io::Result<(Vec<Batch>, Option<u64>)> {
        let Some(value) = get(file, &self.attribute())? else { return Ok((Vec::new(), None)) };
        Ok((codec::decode::<Value>(&value).unwrap_or_default().0, self.cap_of(file, &value)?))
    }

    /// Whether it was set through the same mount, so that no power cut has come since.
    pub fn is_of_same_mount(&self, file: &File) -> io::Result<bool> {
        let value = get(file, &self.attribute())?.and_then(|it| codec::decode::<Value>(&it).ok());
        Ok(self.mount.is_some() && value.is_some_and(|(_, mount)| mount == self.mount))
    }

    fn cap_of(&self, file: &File, value: &[u8]) -> io::Result<Option<u64>> {
        let cap = get(file, &self.cap_attribute())?.and_then(|it| codec::decode::<(u64, u64)>(&it).ok());
        Ok(cap.filter(|(digest, _)| *digest == xxh3_64(value)).map(|(_, size_bytes)| size_bytes))
    }

    /// The size is read after the mark, so it covers what that lists. It is read ahead of any other's cap, so it does not
    /// cover what that other goes on to write. A power cut may spare a cap, and leave the file shorter than that.
    fn cap(&self, file: &File) -> io::Result<()> {
        let Some(value) = get(file, &self.attribute())? else { return Ok(()) };
        let size_bytes = file.metadata()?.len();
        if self.cap_of(file, &value)?.is_none_or(|cap| cap > size_bytes) {
            fsetxattr(file, self.cap_attribute(), &codec::encode(&(xxh3_64(&value), size_bytes)), XattrFlags::empty())?;
        }
        Ok(())
    }

    /// Those of earlier primaries too, and any cap that was set just as its mark was removed.
    pub fn remove_all(&self, file: &File) {
        let is_own = |it: &Mark| it.name == self.name && it.epoch <= self.epoch;
        for mark in all(file).unwrap_or_default().into_iter().filter(is_own) {
            _ = fremovexattr(file, mark.attribute());
        }
        let names = names(file).unwrap_or_default();
        let is_orphan =
            |it: &&String| it.strip_suffix(CAP_SUFFIX).is_some_and(|it| !names.iter().any(|name| name == it));
        names.iter().filter(is_orphan).for_each(|cap| _ = fremovexattr(file, cap));
    }
}

/// A number that no other mount has, in this boot or another. Linux gives one from 6.8 on.
pub fn mount_of(file: &File, boot: u64) -> Option<u64> {
    let unique = StatxFlags::from_bits_retain(libc::STATX_MNT_ID_UNIQUE);
    let status = statx(file, "", AtFlags::EMPTY_PATH, unique).ok().filter(|it| it.stx_mask & unique.bits() != 0)?;
    Some(xxh3_64(&codec::encode(&(boot, status.stx_mnt_id))))
}

pub fn all(file: &File) -> io::Result<Vec<Mark>> {
    Ok(names(file)?.iter().filter_map(|it| Mark::parse(it)).collect())
}

pub fn cap_all(file: &File) -> io::Result<()> {
    all(file)?.iter().try_for_each(|mark| mark.cap(file))
}

fn names(file: &File) -> io::Result<Vec<String>> {
    let list = fetch(|buffer| flistxattr(file, buffer))?;
    let ours = list.split(|byte| *byte == 0).filter(|it| it.starts_with(PREFIX.as_bytes()));
    Ok(ours.map(|it| String::from_utf8_lossy(it).into()).collect())
}

fn get(file: &File, attribute: &str) -> io::Result<Option<Vec<u8>>> {
    match fetch(|buffer| fgetxattr(file, attribute, buffer)) {
        Err(Errno::NODATA) => Ok(None),
        value => Ok(Some(value?)),
    }
}

fn fetch(call: impl Fn(&mut [u8]) -> Result<usize, Errno>) -> Result<Vec<u8>, Errno> {
    let with_room = |room_bytes| {
        let mut buffer = vec![0; room_bytes];
        call(&mut buffer).map(|size_bytes| buffer[..size_bytes].to_vec())
    };
    with_room(USUAL_BYTES).or_else(|error| if error == Errno::RANGE { with_room(MAX_BYTES) } else { Err(error) })
}
