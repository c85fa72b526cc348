//! All that can fail is done first, beside the process's own memory. Then a few instructions, which depend on nothing,
//! unmap that memory, move the image's into place, and jump.

mod handover;
mod staging;
pub mod vdso;

use std::convert::Infallible;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{MemfdFlags, Mode, OFlags, memfd_create};

use self::handover::Draft;
pub use self::handover::Handover;
pub use self::staging::Staging;
use crate::descriptors::Reopened;
use crate::image::{Chain, FileId, Index, LibraryCache, OpenedFile, Place, carried, read_pages};
use crate::threads::{Rseq, or_die};
use crate::tree::{self, Revival};
use crate::{Refused, arch, process, sys};

/// Those of the images and the deltas that are being restored.
pub struct Pages<'a> {
    images: &'a [(Index, &'a [u8])],
    chain: Option<&'a Chain>,
}

impl Pages<'_> {
    pub fn read_memory(
        &self,
        wanted: &std::ops::Range<usize>,
        place: impl FnMut(usize, &[u8]) -> Result<(), Refused>,
    ) -> Result<(), Refused> {
        let is_wanted = |address| wanted.contains(&address);
        match self.chain {
            Some(chain) => chain.read_pages(self.images, &is_wanted, place),
            None => read_pages(self.images, &is_wanted, place),
        }
    }
}

/// Turns this process into the one whose image is the first of `images`. The others must include those that it needs.
/// Its `capture` returns with `note` and `pass`, or the `output_snapshot` that made the last of the `deltas` which
/// follow that image. This returns only to refuse.
///
/// The process must have one thread. It keeps its ID, limits, affinity and whatever else the kernel ties to that.
///
/// # Safety
/// The images are run, so they must be trusted as a program is. No destructor runs, and nothing is flushed.
pub unsafe fn restore(
    images: &[&[u8]],
    deltas: &[&[u8]],
    library_cache: Option<LibraryCache>,
    substitutes: &[(PathBuf, PathBuf)],
    note: &[u8],
    pass: &[RawFd],
) -> Result<Infallible, Refused> {
    // SAFETY: the caller's promise.
    unsafe { replace_process(images, deltas, library_cache, substitutes, note, pass, Aim::Run) }
}

/// Restores the images in a fork, which ends just before any of its own code would run. By the time that this returns,
/// the fork has closed its copies of this process's descriptors, which would keep their locks and pipes alive.
/// Given an empty file as `swap`, it keeps most of its memory there.
///
/// # Safety
/// The images must be trusted as a program is.
pub unsafe fn try_restore(images: &[&[u8]], deltas: &[&[u8]], swap: Option<&File>) -> Result<Trial, Refused> {
    let (mut all_closed, closing) = io::pipe()?;
    let (parent, mut report) = (rustix::process::getpid(), File::from(memfd_create(c"trial", MemfdFlags::CLOEXEC)?));
    Rseq::find();
    // Libraries' fork handlers are side effects too: OpenBLAS's ends its pool, even while another thread is using it.
    // SAFETY: the only locks that the child takes are the allocators', under an alarm, and it exits below.
    let Some(child) = (unsafe { sys::fork_unseen() })? else {
        sys::die_with(parent);
        _ = sys::for_each_number(c"/proc/self/fd", |number, own| {
            let is_swap = swap.is_some_and(|swap| swap.as_raw_fd() == number);
            if number > libc::STDERR_FILENO
                && !is_swap
                && ![own, report.as_raw_fd(), closing.as_raw_fd()].contains(&number)
            {
                // SAFETY: their owners never run here.
                unsafe { sys::close(number) }
            }
        });
        drop(closing);
        process::probe_allocators();
        let pass = [report.as_raw_fd()];
        // SAFETY: the caller's promise.
        let attempt = || unsafe { replace_process(images, deltas, None, &[], &[], &pass, Aim::Trial { swap }) };
        if let Ok(Err(refused)) = catch_unwind(AssertUnwindSafe(attempt)) {
            _ = report.write_all(&postcard::to_stdvec(&Some(refused)).unwrap_or_default());
        }
        sys::exit(1)
    };
    drop(closing);
    _ = all_closed.read_to_end(&mut Vec::new());
    Ok(Trial { child, report })
}

#[must_use]
pub struct Trial {
    child: libc::pid_t,
    report: File,
}

impl Trial {
    /// Gives the processor time that it took.
    pub fn wait(mut self) -> Result<Duration, Refused> {
        let ((status, cpu), mut said) = (sys::reap(self.child)?, Vec::new());
        self.report.rewind()?;
        self.report.read_to_end(&mut said)?;
        match postcard::from_bytes::<Option<Refused>>(&said) {
            Ok(None) => Ok(cpu),
            Ok(Some(refused)) => Err(refused),
            Err(_) => Err(Refused::Failed(format!("a trial ended with {}", sys::describe_end(status)))),
        }
    }
}

#[derive(Clone, Copy)]
enum Aim<'a> {
    Run,
    Trial { swap: Option<&'a File> },
}

/// A thread that has been joined is listed until the kernel has finished with it.
fn await_sole_thread() -> Result<(), Refused> {
    let is_living = |id| upwell_proc::Stat::of_thread("self", id).is_ok_and(|it| !it.is_ending());
    loop {
        let (mut listed, mut living) = (0, 0);
        sys::for_each_number(c"/proc/self/task", |id, _| {
            listed += 1;
            living += u32::from(is_living(id));
        })?;
        match (listed, living) {
            (1, _) => return Ok(()),
            (_, 1) => std::thread::sleep(Duration::from_millis(1)),
            _ => return Err(Refused::Failed(format!("the restoring process has {listed} threads"))),
        }
    }
}

/// # Safety
/// As for [`restore`].
unsafe fn replace_process(
    images: &[&[u8]],
    deltas: &[&[u8]],
    library_cache: Option<LibraryCache>,
    substitutes: &[(PathBuf, PathBuf)],
    note: &[u8],
    pass: &[RawFd],
    aim: Aim,
) -> Result<Infallible, Refused> {
    let is_trial = matches!(aim, Aim::Trial { .. });
    let indexed: Vec<_> =
        images.iter().map(|&image| Ok((Index::read(image)?, image))).collect::<Result<_, Refused>>()?;
    let (base, _) = indexed.first().ok_or_else(|| Refused::Failed("no image was given".into()))?;
    let chain = (!deltas.is_empty()).then(|| Chain::read(base, deltas)).transpose()?;
    let manifest = chain.as_ref().map_or(&base.manifest, |chain| &chain.manifest);
    await_sole_thread()?;
    let own_descriptors = sys::open_descriptors()?;
    let requirements = manifest.requirements.clone().with_substitutes(substitutes);
    let mut files = requirements.open_files(library_cache).map_err(Refused::Lacking)?;
    let directory = if is_trial { Path::new("/") } else { &manifest.requirements.directory };
    std::fs::create_dir_all(directory)?;
    let directory = rustix::fs::open(directory, OFlags::PATH | OFlags::DIRECTORY, Mode::empty())?;

    let wanted = tree::supervisor::SUPERVISOR.get().filter(|_| !is_trial && !manifest.members.is_empty());
    let (supervisor, link) = wanted.and_then(|it| Some((*it, it.start()?))).unzip();
    let pass = &[pass, link.as_slice()].concat();
    let max_sequel_bytes = chain.as_ref().map_or(0, |chain| chain.max_sequel_bytes(base));
    let space = manifest.space(0, manifest.bounds, manifest.vdso.clone());
    let mut staging = Staging::map(&space, &files, Draft::bytes(note, pass, max_sequel_bytes))?;
    // Its children would share those pages.
    if let Aim::Trial { swap: Some(swap) } = aim
        && manifest.members.is_empty()
    {
        staging.back_with(swap)?;
    }
    let mut fill = |place, pages: &[u8]| match place {
        Place::File(file, offset) => Ok(files[file.0].fill(offset, pages)?),
        Place::Memory(address) if tree::addresses_of(0).contains(&address) => staging.fill(address, pages),
        Place::Memory(_) => Ok(()),
    };
    // Half of a small image is the engine, which is nearly always here already.
    let is_needed = |file: FileId| files.get(file.0).is_none_or(OpenedFile::is_stand_in);
    let sequel = match &chain {
        Some(chain) => {
            let tip = chain.fold(&indexed, is_needed, fill)?;
            postcard::to_stdvec(&(chain.attachments(), tip)).map_err(io::Error::other)?
        }
        None => {
            let place =
                |address| carried::locate(address).map_or(Place::Memory(address), |(file, at)| Place::File(file, at));
            let is_wanted = |address| carried::locate(address).is_none_or(|(file, _)| is_needed(file));
            read_pages(&indexed, &is_wanted, |address, pages| fill(place(address), pages)).map(|()| Vec::new())?
        }
    };
    assert!(sequel.len() <= max_sequel_bytes);
    let owners = staging.find_owners_of_locks()?;
    staging.redirect_vdso()?;
    if !is_trial {
        Revival::await_predecessors(&manifest.members);
        files.iter_mut().try_for_each(OpenedFile::settle)?;
    }
    let place_of_sockets = (!is_trial).then_some(&*manifest.requirements.directory);
    let mut descriptors = Reopened::open(manifest, &files, &own_descriptors, pass, place_of_sockets)?;

    let mask = sys::set_signal_mask(sys::BLOCKED_IN_PAUSE);
    let prepare = || -> Result<_, Refused> {
        let pages = Pages { images: &indexed, chain: chain.as_ref() };
        // SAFETY: the caller's promise.
        let revived = unsafe {
            Revival { manifest, pages: &pages, files: &files, descriptors: &descriptors, supervisor }.run(&staging)
        }?;
        descriptors.give_back(&manifest.members);
        descriptors.open_processes(|old| Ok(revived.new_id(&manifest.members, old)))?;
        let (passed, members) = (descriptors.passed().collect(), &revived.ids);
        let handover = Draft {
            note,
            descriptors: passed,
            is_trial,
            has_supervisor: link.is_some(),
            sequel: &sequel,
            owners: &owners,
            members,
        };
        let handover = handover.encode(&staging.scaffold());
        let switch = staging.finish(&handover, &[arch::set_thread_pointer(manifest.first_thread.thread_pointer)])?;
        if !is_trial {
            revived.keep(&manifest.members);
        }
        Ok(switch)
    };
    let switch = prepare().inspect_err(|_| _ = sys::set_signal_mask(mask))?;

    // From here there is no way back.
    or_die(rustix::process::fchdir(directory).map_err(Into::into));
    or_die(Rseq::find().map_or(Ok(()), Rseq::unregister));
    // SAFETY: this process's own code has run for the last time, and the caller trusts the image's.
    unsafe {
        or_die(descriptors.install(|| ()));
        switch.run(manifest.first_thread.stack)
    }
}
