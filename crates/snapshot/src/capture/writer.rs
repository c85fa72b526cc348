//! The forked child that writes an image.

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, Read, Write};
use std::mem::ManuallyDrop;
use std::os::fd::{FromRawFd, RawFd};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, SystemTime};
use std::{ptr, slice};

use super::layout::{self, PrivatelyShared};
use super::memory::Frozen;
use crate::arch::Context;
use crate::descriptors::Inventory;
use crate::image::{FileCatalog, Index, Manifest, PageWriter, Requirements, carried};
use crate::maps::{self, Mapping};
use crate::output_snapshot::arena;
use crate::pause::Moment;
use crate::process::{self, Bounds};
use crate::tree::Copies;
use crate::{Declined, Options, sys};

/// An image that is complete in its file.
#[derive(Debug)]
pub struct Written {
    /// For [`Index::read`], and for the options of later captures.
    pub index: Vec<u8>,
    /// All that the writer took, in the kernel too.
    pub cpu: Duration,
}

pub struct WorkItem<'a> {
    pub options: &'a Options<'a>,
    pub descriptors: &'a Inventory<'a>,
    pub shared: &'a PrivatelyShared,
    pub copies: Option<&'a Copies<'a>>,
    /// Of the process's mappings, at the pause.
    pub listing: &'a [u8],
    pub first_thread: Context,
    pub has_threads: bool,
    pub paused_at: SystemTime,
    pub out: RawFd,
    pub report: RawFd,
}

impl<'a> WorkItem<'a> {
    pub fn new(
        options: &'a Options,
        descriptors: &'a Inventory,
        shared: &'a PrivatelyShared,
        listing: &'a [u8],
        &Moment { first_thread, has_threads }: &Moment,
        [out, report, _]: [RawFd; 3],
    ) -> Self {
        let paused_at = SystemTime::now();
        WorkItem {
            options,
            descriptors,
            shared,
            copies: None,
            listing,
            first_thread,
            has_threads,
            paused_at,
            out,
            report,
        }
    }

    /// All signals must be blocked.
    pub fn start(&self) -> io::Result<libc::pid_t> {
        let parent = rustix::process::getpid();
        // SAFETY: the only locks that the child takes are the allocators', under an alarm, and it exits below.
        if let Some(child) = unsafe { sys::fork_unseen() }? {
            return Ok(child);
        }
        sys::die_with(parent);
        arena::leave();
        let written = catch_unwind(AssertUnwindSafe(|| self.write()));
        let outcome = written.unwrap_or_else(|_| Err(Declined::Failed("its writer panicked".into())));
        // SAFETY: in this process nothing else uses it.
        let mut report = unsafe { File::from_raw_fd(self.report) };
        _ = report.write_all(&postcard::to_stdvec(&outcome).unwrap_or_default());
        sys::exit(0)
    }

    fn write(&self) -> Result<Vec<u8>, Declined> {
        let heap_end = process::heap_end();
        let frozen = Frozen::fork()?;
        _ = rustix::thread::set_name(c"upwell-image");
        process::probe_allocators();
        let mut open = sys::open_descriptors()?;
        let of_copies = self.copies.map(Copies::descriptors).unwrap_or_default();
        open.retain(|number| !frozen.descriptors().contains(number) && !of_copies.contains(number));
        // Nobody may be kept waiting for the end of a pipe or a socket.
        let is_needed = |number: RawFd| [self.out, self.report].contains(&number) || self.descriptors.is_file(number);
        for &number in open.iter().filter(|number| !is_needed(**number)) {
            // SAFETY: their owners never run here.
            unsafe { sys::close(number) };
        }

        let reference = self.options.awaits_reference.then(|| self.receive_reference()).transpose()?.flatten();
        let earlier = reference.as_deref().into_iter().chain(self.options.earlier.iter().copied());
        let earlier: Result<Vec<_>, _> = earlier.map(Index::read).collect();
        let earlier = earlier.map_err(|error| Declined::Failed(format!("of an earlier one, {error}")))?;
        let mut files = FileCatalog::new(earlier.iter().flat_map(Index::files).collect(), self.paused_at)?;
        files.lets_inputs_change = self.options.is_last_resort;
        files.segments = self.copies.map_or(&[], |copies| &copies.tree.segments);
        let (descriptors, paths) = self.descriptors.describe(&open, &mut files)?;
        let mappings = complete(frozen.mappings()?, maps::parse(self.listing)?, self.options)?;
        layout::add_engine(&mappings, &mut files)?;
        let regions = layout::plan(&mappings, self.options, &mut files)?;
        let plans = self.copies.map(|copies| copies.plan(self.options, &mut files)).transpose()?;
        if !self.shared.are_those_of(&regions) {
            return Err(Declined::Failed("shared memory was mapped just as the process paused".into()));
        }

        // SAFETY: in this process nothing else uses it.
        let out = ManuallyDrop::new(unsafe { File::from_raw_fd(self.out) });
        let mut pages = PageWriter::new(&*out, &earlier)?;
        let leaning = reference.as_deref().map(|reference| pages.lean_on(reference)).transpose();
        leaning.map_err(|error| Declined::Failed(format!("of its reference, {error}")))?;
        frozen.copy(&regions, &mut pages)?;
        let mut regions: Vec<_> = regions.into_iter().map(|(region, _)| region).collect();
        if let Some((copies, plans)) = self.copies.zip(plans) {
            regions.extend(copies.write(plans, &mut pages)?);
        }
        let members = self.copies.map(|copies| copies.tree.members.clone()).unwrap_or_default();
        carried::write(&files, &mut pages)?;
        let (pages, counterparts) = pages.finish()?;
        let manifest = Manifest {
            requirements: Requirements::here(self.has_threads || !members.is_empty(), files.into_needed(), paths)?,
            regions,
            pages,
            descriptors,
            bounds: Bounds::read(heap_end)?,
            vdso: maps::vdso(&mappings),
            first_thread: self.first_thread,
            members,
        };
        let index = manifest.encode_index(counterparts)?;
        (&*out).write_all(&index)?;
        Ok(index)
    }

    fn receive_reference(&self) -> io::Result<Option<Cow<'static, [u8]>>> {
        // SAFETY: in this process nothing else uses it.
        let (mut link, mut head) = (ManuallyDrop::new(unsafe { File::from_raw_fd(self.report) }), [[0; 8]; 2]);
        link.read_exact(head.as_flattened_mut())?;
        Ok(match head.map(usize::from_ne_bytes) {
            [0, _] => None,
            [length, 0] => {
                let mut image = vec![0; length];
                link.read_exact(&mut image)?;
                Some(image.into())
            }
            // SAFETY: this process has inherited that mapping, and never unmaps it.
            [length, at] => Some(unsafe { slice::from_raw_parts(ptr::with_exposed_provenance(at), length) }.into()),
        })
    }
}

/// A mapping can be kept from forks. If the caller leaves it anyway, its addresses must still be reserved.
pub fn complete(
    mut forked: Vec<Mapping>,
    mut absent: Vec<Mapping>,
    options: &Options,
) -> Result<Vec<Mapping>, Declined> {
    absent.retain(|mapping| {
        let place = forked.partition_point(|other| other.range.end <= mapping.range.start);
        forked.get(place).is_none_or(|other| other.range.start >= mapping.range.end)
    });
    if let Some(lost) = absent.iter().find(|mapping| !layout::is_left(mapping, options)) {
        return Err(Declined::Mapping { path: layout::name_of(lost), why: "is hidden from forks".into() });
    }
    forked.extend(absent);
    forked.sort_by_key(|mapping| mapping.range.start);
    Ok(forked)
}

pub fn read_report(report: &[u8], status: i32, cpu: Duration) -> Result<Written, Declined> {
    match postcard::from_bytes::<Result<Vec<u8>, Declined>>(report) {
        Ok(outcome) => outcome.map(|index| Written { index, cpu }),
        Err(_) => Err(Declined::Failed(format!("its writer ended with {}", sys::describe_end(status)))),
    }
}
