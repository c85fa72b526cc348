//! An `inotify` instance comes back with its watches, with the events that it had queued, and with more for what has
//! changed since.
//!
//! The kernel shows neither a watch's path nor what is queued. So `paths` notes the one, and a *twin* with the same
//! watches is read for the other.

mod injection;
mod listing;
pub mod paths;
pub mod twins;
pub mod writers;

use std::ffi::OsStr;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;
use std::{fs, io, iter};

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use serde::{Deserialize, Serialize};

use self::listing::Listing;
use crate::sys::{self, hex_field, syscall};

pub const TARGET: &str = "anon_inode:inotify";
const SET_NEXT_NUMBER: usize = 0x4004_4900;
const HEADER_BYTES: usize = size_of::<libc::inotify_event>();
/// To be told of one of these twice, or not at all, would mislead a program.
const COUNTED: u32 = libc::IN_CREATE | libc::IN_DELETE | libc::IN_MOVE | libc::IN_CLOSE_WRITE | libc::IN_IGNORED;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Instance {
    watches: Vec<Watch>,
    queued: Vec<u8>,
    pub twin: RawFd,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Watch {
    number: i32,
    mask: u32,
    path: Vec<u8>,
    listing: Listing,
    /// The names of the files that the process is writing itself.
    own_writes: Vec<Vec<u8>>,
}

/// A watch as the kernel shows it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Mark {
    number: i32,
    mask: u32,
    inode: u64,
    device: u64,
}

impl Instance {
    /// `None` unless the path of each watch is known. Its twin must have been renewed.
    pub fn read(number: RawFd) -> io::Result<Option<Self>> {
        let Some(twin) = twins::of(number) else { return Ok(None) };
        let marks = marks_of(number)?;
        let Some(paths) = paths::find(&marks)? else { return Ok(None) };
        let written = writers::paths()?;
        let watch = |(mark, path): (&Mark, std::path::PathBuf)| {
            let listing = Listing::read(&path)?;
            let own_writes = written.iter().flat_map(|it| it.strip_prefix(&path));
            let own_writes = own_writes.map(|name| name.as_os_str().as_bytes().to_vec()).collect();
            Ok(Watch {
                number: mark.number,
                mask: mark.mask,
                listing,
                own_writes,
                path: path.into_os_string().into_vec(),
            })
        };
        let watches = marks.iter().zip(paths).map(watch).collect::<io::Result<_>>()?;
        Ok(Some(Instance { watches, queued: Vec::new(), twin }))
    }

    pub fn with_queued(&self, queued: &[u8]) -> Self {
        Instance { queued: queued.to_vec(), ..self.clone() }
    }

    /// How much room `peek` needs, beside that for the events.
    pub fn room_bytes(&self) -> usize {
        self.watches.len() * 512
    }

    /// Copies the queued events. It fails if the listings are out of date. It does not allocate.
    pub fn peek(&self, number: RawFd, room: &mut [u8]) -> io::Result<usize> {
        let info =
            sys::read_line(format_args!("/proc/thread-self/fdinfo/{number}"), room).ok_or(rustix::io::Errno::AGAIN)?;
        let is_known = |mark: Mark| {
            let place = self.watches.binary_search_by_key(&mark.number, |it| it.number);
            place.is_ok_and(|place| self.watches[place].mask == mark.mask)
        };
        if !marks_in(info).all(is_known) || marks_in(info).count() != self.watches.len() {
            return Err(rustix::io::Errno::AGAIN.into());
        }
        twins::copy_queued(number, room)
    }
}

impl Watch {
    fn path(&self) -> &Path {
        Path::new(OsStr::from_bytes(&self.path))
    }
}

/// In the order of their numbers.
fn marks_of(instance: RawFd) -> io::Result<Vec<Mark>> {
    let mut marks: Vec<_> = marks_in(&fs::read_to_string(format!("/proc/thread-self/fdinfo/{instance}"))?).collect();
    marks.sort_unstable();
    Ok(marks)
}

fn marks_in(info: &str) -> impl Iterator<Item = Mark> {
    info.lines().filter_map(|line| {
        let [number, mask, inode, device] = [" wd:", " mask:", " ino:", " sdev:"].map(|key| hex_field(line, key));
        let device = rustix::fs::makedev((device? >> 20) as u32, (device? & 0xfffff) as u32);
        Some(Mark { number: number? as i32, mask: mask? as u32, inode: inode?, device })
    })
}

fn create() -> io::Result<OwnedFd> {
    Ok(inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?)
}

fn add_watch(instance: impl AsFd, number: i32, path: &Path, mask: u32) -> io::Result<()> {
    // SAFETY: it touches no memory.
    unsafe { syscall(libc::SYS_ioctl, [instance.as_fd().as_raw_fd() as usize, SET_NEXT_NUMBER, number as usize]) }?;
    match inotify::add_watch(instance, path, WatchFlags::from_bits_retain(mask))? == number {
        true => Ok(()),
        false => Err(io::Error::other(format!("{} is watched under another name", path.display()))),
    }
}

/// Each with its name.
fn events_in(mut queued: &[u8]) -> impl Iterator<Item = &[u8]> {
    iter::from_fn(move || queued.split_off(..HEADER_BYTES + word_of(queued, 3)? as usize))
}

fn word_of(event: &[u8], place: usize) -> Option<u32> {
    event.as_chunks().0.get(place).map(|word| u32::from_ne_bytes(*word))
}

fn mask_of(event: &[u8]) -> u32 {
    word_of(event, 1).unwrap_or(0)
}
