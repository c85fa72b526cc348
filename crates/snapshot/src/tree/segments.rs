//! A *segment* is memory, or a file with no path, that the processes of a tree share and no other can reach. It is
//! copied during the pause, travels as a carried file does, and comes back as one object that all of them have again.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::fd::RawFd;
use std::os::unix::fs::{DirEntryExt, FileExt};
use std::path::{Path, PathBuf};

use rustix::fs::{FileType, MemfdFlags, OFlags, fcntl_getfl, fstat, memfd_create};
use rustix::mm::ProtFlags;

use super::{Member, Tree};
use crate::capture::{attachments_of, is_left, was_a_file};
use crate::image::SHARED_STAND_IN;
use crate::image::carried::MAX_SPARED_BYTES;
use crate::maps::{self, Mapping};
use crate::sys::{self, borrow};
use crate::{Declined, Options};

const SEMAPHORE: &str = "/dev/shm/sem.";
const SYSTEM_V: &str = "/SYSV";
/// What these name is for a process and its children, even while no child has it.
const FOR_CHILDREN: [&str; 7] =
    ["/dev/zero", SEMAPHORE, SYSTEM_V, "/pym-", "/dev/shm/torch_", "/memfd:tape", SHARED_STAND_IN];
const COPY_BYTES: usize = 256 << 10;

pub struct Segment {
    device: u64,
    pub inode: u64,
    /// As `/proc` shows it.
    pub name: PathBuf,
    /// A semaphore is made under one name, and then given another by which children open it.
    pub link: Option<PathBuf>,
    pub bytes: u64,
    pub copy: File,
    copied: Vec<Range<u64>>,
}

impl Segment {
    /// Some layered filesystems show a mapping on another device than its descriptor.
    pub fn is(&self, device: u64, inode: u64, name: &Path) -> bool {
        // System V's have their IDs for inodes, on the device of other shared memory.
        self.inode == inode
            && ((self.device == device && !is_system_v(name) && !is_system_v(&self.name)) || self.name == name)
    }

    /// Adds the part at `range`, which `from` has at `offset`. What cannot be read is beyond its end.
    fn add(&mut self, range: Range<u64>, from: &File, offset: u64) -> io::Result<()> {
        if self.copied.iter().any(|it| it.start <= range.start && range.end <= it.end) {
            return Ok(());
        }
        let (mut buffer, mut done) = (vec![0; COPY_BYTES.min((range.end - range.start) as usize)], 0);
        while range.start + done < range.end {
            let room = buffer.len().min((range.end - range.start - done) as usize);
            let Ok(count @ 1..) = from.read_at(&mut buffer[..room], offset + done) else { break };
            self.copy.write_all_at(&buffer[..count], range.start + done)?;
            done += count as u64;
        }
        self.bytes = self.bytes.max(range.start + done);
        self.copied.push(range);
        Ok(())
    }
}

/// A descriptor or a mapping that may lead to a segment.
struct View<'a> {
    device: u64,
    inode: u64,
    name: PathBuf,
    is_members: bool,
    range: Range<u64>,
    source: Source<'a>,
}

enum Source<'a> {
    Descriptor(RawFd),
    Memory(&'a File, usize),
}

pub fn copy(tree: &Tree, options: &Options) -> Result<Vec<Segment>, Declined> {
    let mut views = open_views(tree, options)?;
    let (own_memory, own_mappings) = (File::open("/proc/thread-self/mem")?, maps::own()?);
    let members = tree.living.iter().map(|living| (living.memory(), living.mappings(), true));
    for (memory, mappings, is_members) in members.chain([(&own_memory, &own_mappings[..], false)]) {
        let is_removed = |it: &Mapping| it.is_shared && options.removed_files.contains(&it.inode);
        views.extend(mappings.iter().filter(|it| (may_be_segment(it) || is_removed(it)) && !is_left(it, options)).map(
            |it| View {
                device: it.device,
                inode: it.inode,
                name: it.path().into(),
                is_members,
                range: it.offset..it.offset + it.range.len() as u64,
                source: Source::Memory(memory, it.range.start),
            },
        ));
    }
    let (mut segments, mut total_bytes) = (Vec::<Segment>::new(), 0);
    for View { device, inode, name, is_members, .. } in &views {
        let is_trees = *is_members || FOR_CHILDREN.iter().any(|kind| name.to_string_lossy().contains(kind));
        if !(is_trees || options.removed_files.contains(inode))
            || segments.iter().any(|segment| segment.is(*device, *inode, name))
        {
            continue;
        }
        let (copy, name) = (memfd_create(c"segment", MemfdFlags::CLOEXEC)?.into(), name.clone());
        let mut segment = Segment { device: *device, inode: *inode, name, link: None, bytes: 0, copy, copied: vec![] };
        let its: Vec<_> = views.iter().filter(|view| segment.is(view.device, view.inode, &view.name)).collect();
        if is_system_v(&segment.name) && attachments_of(*inode).is_none_or(|count| count > its.len() as u64) {
            let path = segment.name.display().to_string();
            return Err(Declined::Mapping { path, why: "is attached by another process".into() });
        }
        total_bytes += its.iter().map(|view| view.range.end).max().unwrap_or(0);
        if total_bytes > MAX_SPARED_BYTES {
            let path = segment.name.display().to_string();
            return Err(Declined::Mapping { path, why: "is too much shared memory to copy".into() });
        }
        for view in its {
            match view.source {
                Source::Memory(memory, address) => segment.add(view.range.clone(), memory, address as u64)?,
                Source::Descriptor(number) => {
                    segment.add(view.range.clone(), &File::open(format!("/proc/thread-self/fd/{number}"))?, 0)?;
                    segment.copied.push(0..u64::MAX);
                }
            }
        }
        segments.push(segment);
    }
    find_links(&mut segments);
    Ok(segments)
}

fn may_be_segment(mapping: &Mapping) -> bool {
    let may_change = mapping.protection.contains(ProtFlags::WRITE);
    mapping.is_shared
        && mapping.is_deleted()
        && (may_change || !was_a_file(mapping))
        && (!is_system_v(mapping.path()) || attachments_of(mapping.inode).is_some())
}

fn is_system_v(name: &Path) -> bool {
    name.as_os_str().as_encoded_bytes().starts_with(SYSTEM_V.as_bytes())
}

fn open_views(tree: &Tree, options: &Options) -> io::Result<Vec<View<'static>>> {
    let mut views = Vec::new();
    for number in sys::open_descriptors()?.into_iter().filter(|it| !options.inherit_descriptors.contains(it)) {
        let file = fstat(borrow(number))?;
        let has_path = file.st_nlink > 0 && !options.removed_files.contains(&file.st_ino);
        if FileType::from_raw_mode(file.st_mode) != FileType::RegularFile || has_path {
            continue;
        }
        let name = fs::read_link(format!("/proc/thread-self/fd/{number}"))?;
        let is_left = options.leave_mappings.iter().any(|part| name.to_string_lossy().contains(part));
        if !is_left && fcntl_getfl(borrow(number))?.intersects(OFlags::WRONLY | OFlags::RDWR) {
            let is_members = tree.members.iter().flat_map(Member::descriptors).any(|held| held.original == number);
            let (range, source) = (0..file.st_size as u64, Source::Descriptor(number));
            views.push(View { device: file.st_dev, inode: file.st_ino, name, is_members, range, source });
        }
    }
    Ok(views)
}

fn find_links(segments: &mut [Segment]) {
    let mut semaphores: Vec<_> =
        segments.iter_mut().filter(|it| it.name.to_string_lossy().contains(SEMAPHORE)).collect();
    let listing = (!semaphores.is_empty()).then(|| fs::read_dir("/dev/shm").ok()).flatten();
    for entry in listing.into_iter().flatten().flatten() {
        semaphores.iter_mut().filter(|it| it.inode == entry.ino()).for_each(|it| it.link = Some(entry.path()));
    }
}
