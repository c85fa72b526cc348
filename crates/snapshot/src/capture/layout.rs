//! Decides how each mapping is to come back.

use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::ptr;

use rustix::mm::ProtFlags;

use crate::image::{FileCatalog, FileId, Region, is_stand_in};
use crate::maps::Mapping;
use crate::sys::PAGE_BYTES;
use crate::{Declined, Options};

/// Shared memory does not stand still for a fork, so it is copied during the pause.
const MAX_SHARED_BYTES: usize = 4 << 20;
const ADVICE: &[(&str, i32)] = &[
    ("hg", libc::MADV_HUGEPAGE),
    ("nh", libc::MADV_NOHUGEPAGE),
    ("wf", libc::MADV_WIPEONFORK),
    ("dd", libc::MADV_DONTDUMP),
];

/// Which of a region's pages an image must hold.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Contents {
    Nothing,
    /// Those that the process has written.
    Written,
    All,
}

#[derive(PartialEq)]
enum Treatment {
    Left,
    Anonymous,
    File,
    Updated,
    /// It has no file that could be mapped again.
    Copied,
    PrivatelyShared,
    Vvar,
}

pub fn is_left(mapping: &Mapping, options: &Options) -> bool {
    let name = name_of(mapping);
    options.leave_mappings.iter().any(|part| if mapping.has_file() { name.contains(part) } else { name == *part })
}

/// As a refusal gives it.
pub fn name_of(mapping: &Mapping) -> String {
    if mapping.has_file() { mapping.name() } else { format!("{:#x}", mapping.range.start) }
}

fn stood_in_for<'a>(mapping: &Mapping, options: &'a Options) -> Option<&'a Path> {
    options.stand_ins.iter().find(|(name, _)| name == mapping.path()).map(|(_, path)| path.as_path())
}

fn treatment(mapping: &Mapping, options: &Options) -> Result<Treatment, Declined> {
    let decline = |why: &str| Err(Declined::Mapping { path: mapping.name(), why: why.into() });
    if mapping.is_vvar() {
        return Ok(Treatment::Vvar);
    }
    if mapping.is_vdso() {
        return Ok(Treatment::Copied);
    }
    if !mapping.has_file() && !mapping.is_shared {
        return Ok(if is_left(mapping, options) { Treatment::Left } else { Treatment::Anonymous });
    }
    let name = mapping.name();
    if stood_in_for(mapping, options).is_some() {
        return Ok(Treatment::Updated);
    }
    if is_left(mapping, options) {
        return Ok(Treatment::Left);
    }
    match (mapping.is_shared, mapping.is_deleted()) {
        (false, _) if name == "/dev/zero" => Ok(Treatment::Anonymous),
        (_, false) if !name.starts_with('/') || (name.starts_with("/dev/") && !name.starts_with("/dev/shm/")) => {
            decline("belongs to a device")
        }
        (true, false) if options.updated_files.iter().any(|path| path == mapping.path()) => Ok(Treatment::Updated),
        (true, _) if options.copied_files.iter().any(|path| path == mapping.path()) => Ok(Treatment::Copied),
        (true, _) if options.cache_mappings.iter().any(|part| name.contains(part)) => Ok(Treatment::Copied),
        (false, false) => Ok(Treatment::File),
        (false, true) => Ok(Treatment::Copied),
        (true, false) if !mapping.protection.contains(ProtFlags::WRITE) => Ok(Treatment::File),
        // Memory that never had a path may be another process's. A file that has lost its own is as good as finished.
        (true, true) if !mapping.protection.contains(ProtFlags::WRITE) && was_a_file(mapping) => Ok(Treatment::Copied),
        (true, true) if name.starts_with("/dev/zero") || name.starts_with("/dev/shm/sem.") => {
            Ok(Treatment::PrivatelyShared)
        }
        (true, true) if name.starts_with("/SYSV") && attachments_of(mapping.inode).is_some() => {
            Ok(Treatment::PrivatelyShared)
        }
        (true, _) => decline("may be written by, or for, other processes"),
    }
}

/// Of a segment of System V's, unless it has a key by which another process could find it.
pub fn attachments_of(id: u64) -> Option<u64> {
    // SAFETY: all zeros is a valid status, and the call writes only there.
    unsafe {
        let mut status: libc::shmid_ds = std::mem::zeroed();
        let is_known = libc::shmctl(id as _, libc::IPC_STAT, &mut status) == 0;
        (is_known && status.shm_perm.__key == libc::IPC_PRIVATE).then_some(status.shm_nattch)
    }
}

pub fn was_a_file(mapping: &Mapping) -> bool {
    let name = mapping.name();
    is_stand_in(mapping.path()) || !["/memfd:", "/dev/", "/SYSV"].iter().any(|kind| name.starts_with(kind))
}

/// The shared library that has this very code, if it has a file still. If not, it is copied as any other such is.
pub fn add_engine(mappings: &[Mapping], files: &mut FileCatalog) -> Result<(), Declined> {
    let own = mappings.iter().find(|mapping| mapping.range.contains(&(add_engine as *const ()).addr()));
    if let Some(own) = own.filter(|own| !own.is_deleted() && own.path().extension() == Some("so".as_ref())) {
        let parts = mappings.iter().filter(|mapping| mapping.path() == own.path());
        files.add_engine(own.path(), parts.map(|part| part.offset + part.range.len() as u64).max().unwrap_or(0))?;
    }
    Ok(())
}

/// The regions of an image, in order.
pub fn plan(
    mappings: &[Mapping],
    options: &Options,
    files: &mut FileCatalog,
) -> Result<Vec<(Region, Contents)>, Declined> {
    let mut regions = Vec::new();
    for mapping in mappings {
        let region = |range: Range<usize>, protection: ProtFlags| Region {
            range,
            protection: protection.bits(),
            is_shared: false,
            grows_down: mapping.has_flag("gd"),
            has_pages: false,
            file: None,
            advice: ADVICE.iter().filter(|(flag, _)| mapping.has_flag(flag)).map(|(_, advice)| *advice).collect(),
        };
        let whole = region(mapping.range.clone(), mapping.protection);
        let written = if mapping.has_own_pages { Contents::Written } else { Contents::Nothing };
        let segment = mapping.is_shared.then(|| files.add_segment(mapping.device, mapping.inode, mapping.path()));
        if let Some(segment) = segment.transpose()?.flatten() {
            regions
                .push((Region { is_shared: true, file: Some((segment, mapping.offset)), ..whole }, Contents::Nothing));
            continue;
        }
        match treatment(mapping, options)? {
            Treatment::Anonymous => regions.push((whole, written)),
            Treatment::Copied => regions.push((whole, Contents::All)),
            Treatment::PrivatelyShared => regions.push((Region { is_shared: true, ..whole }, Contents::Nothing)),
            // A restore puts the way to the new vDSO here.
            Treatment::Vvar => {
                regions.push((region(whole.range, ProtFlags::READ | ProtFlags::EXEC), Contents::Nothing))
            }
            Treatment::File => {
                let file = match files.add_known_library(mapping.path(), mapping.device, mapping.inode) {
                    Some(library) => library,
                    None => add_mapped(mapping, files)?,
                };
                let file = Some((file, mapping.offset));
                regions.push((Region { is_shared: mapping.is_shared, file, ..whole }, written));
            }
            Treatment::Updated => {
                let path = stood_in_for(mapping, options).unwrap_or(mapping.path());
                let file = Some((files.add_updated(path), mapping.offset));
                regions.push((Region { is_shared: true, file, ..whole }, Contents::Nothing));
            }
            Treatment::Left => {
                let mut start = mapping.range.start;
                for copied in whole_pages_within(&options.copy_ranges, &mapping.range) {
                    regions.push((region(start..copied.start, ProtFlags::empty()), Contents::Nothing));
                    start = copied.end;
                    regions.push((region(copied, mapping.protection), Contents::All));
                }
                regions.push((region(start..mapping.range.end, ProtFlags::empty()), Contents::Nothing));
            }
        }
    }
    regions.retain(|(region, _)| !region.range.is_empty());
    regions.iter_mut().for_each(|(region, contents)| region.has_pages = *contents != Contents::Nothing);
    Ok(regions)
}

fn add_mapped(mapping: &Mapping, files: &mut FileCatalog) -> Result<FileId, Declined> {
    let file = files.add_mapped(mapping.path())?;
    match is_replaced(mapping) {
        true => Err(Declined::Failed(format!("{} was replaced meanwhile", mapping.name()))),
        false => Ok(file),
    }
}

/// Some layered filesystems show a mapping under another inode than its path has, but then on another device too.
fn is_replaced(mapping: &Mapping) -> bool {
    mapping.path().metadata().is_ok_and(|named| named.dev() == mapping.device && named.ino() != mapping.inode)
}

/// The pages of `bounds` that any of the ranges touch, merged and in order.
fn whole_pages_within(ranges: &[Range<usize>], bounds: &Range<usize>) -> Vec<Range<usize>> {
    let clip = |range: &Range<usize>| {
        (range.start / PAGE_BYTES * PAGE_BYTES).max(bounds.start)
            ..range.end.next_multiple_of(PAGE_BYTES).min(bounds.end)
    };
    let mut pages: Vec<_> = ranges.iter().map(clip).filter(|range| !range.is_empty()).collect();
    pages.sort_by_key(|range| range.start);
    pages.dedup_by(|next, last| {
        let touches = next.start <= last.end;
        last.end = if touches { last.end.max(next.end) } else { last.end };
        touches
    });
    pages
}

/// Memory that is shared only with children, of which the process has none, such as a `multiprocessing.Lock`.
#[derive(Default)]
pub struct PrivatelyShared(Vec<(usize, Vec<u8>)>);

impl PrivatelyShared {
    /// It declines at once whatever mapping the writer would.
    pub fn find(mappings: &[Mapping], options: &Options) -> Result<Self, Declined> {
        let mut found: Vec<&Mapping> = Vec::new();
        for mapping in mappings {
            if treatment(mapping, options)? != Treatment::PrivatelyShared {
                continue;
            }
            // The writer could not ask this, since it has the segment too.
            if mapping.name().starts_with("/SYSV") && attachments_of(mapping.inode) != Some(1) {
                return Err(Declined::Mapping { path: mapping.name(), why: "is attached by another process".into() });
            }
            let is_plain = mapping.protection == ProtFlags::READ | ProtFlags::WRITE
                && found.iter().all(|other| (other.device, other.inode) != (mapping.device, mapping.inode));
            found.push(mapping);
            if !is_plain || found.iter().map(|mapping| mapping.range.len()).sum::<usize>() > MAX_SHARED_BYTES {
                return Err(Declined::Mapping {
                    path: mapping.name(),
                    why: "is too much shared memory to copy".into(),
                });
            }
        }
        Ok(PrivatelyShared(found.iter().map(|mapping| (mapping.range.start, vec![0; mapping.range.len()])).collect()))
    }

    /// Whether these are still all that there is.
    pub fn are_those_of(&self, regions: &[(Region, Contents)]) -> bool {
        let shared = regions.iter().filter(|(region, _)| region.is_shared && region.file.is_none());
        shared.map(|(region, _)| region.range.clone()).eq(self.0.iter().map(|(start, copy)| *start..start + copy.len()))
    }

    /// Through the kernel, since another thread may have unmapped one before it was stopped.
    pub fn save(&mut self) -> std::io::Result<()> {
        self.0.iter_mut().try_for_each(|(start, copy)| super::memory::read_own(*start, copy))
    }

    /// # Safety
    /// This must be a restored process, whose other threads have not been released.
    pub unsafe fn put_back(&self) {
        for (start, copy) in &self.0 {
            // SAFETY: the writer saw to it that the image has a writable region just there.
            unsafe { ptr::copy_nonoverlapping(copy.as_ptr(), ptr::with_exposed_provenance_mut(*start), copy.len()) };
        }
    }
}
