//! An *output snapshot* stops a process's threads wherever they are, writes down what has changed since the last, and
//! lets them go.

pub mod arena;
mod base_pages;
mod layout;
mod packer;
mod page_index;
mod pages;
mod survey;
pub mod watch;

use std::mem::{self, MaybeUninit};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, Instant};

use self::arena::Arena;
use self::base_pages::BasePages;
use self::packer::Packer;
use self::page_index::PageIndex;
use self::pages::Pass;
use self::survey::Surveyor;
use self::watch::{Tracking, Watch};
use crate::descriptors::Inventory;
use crate::image::changes::Changes;
use crate::image::delta::{self, Items, Summary, Tip};
use crate::image::{Digest, Index, Requirements};
use crate::pause::{self, Moment, incarnation};
use crate::restore::Handover;
use crate::threads::{Rseq, Stopped};
use crate::tree::Tree;
use crate::{Declined, Options, Refused, Resumed, arch, maps, process, sys};

const STACK_BYTES: usize = 256 << 10;
/// The buffers of a larger delta are not kept for the next.
const MAX_KEPT_BYTES: usize = 16 << 20;

/// Makes a chain of deltas that begins at an image of this process. A process can have only one with a base.
#[derive(Default)]
pub struct OutputSnapshotter {
    wanted: Tracking,
    chain: Option<Live>,
}

#[derive(Debug)]
pub enum OutputSnapshot<'a> {
    /// This is the process that called.
    Taken(Delta<'a>),
    /// This is one that has been restored from the chain, and that can go on with it.
    Resumed(Resumed),
}

/// Each must be kept, since the later ones depend on it.
#[derive(Debug)]
pub struct Delta<'a> {
    /// No output snapshot holds this memory. A copy in the heap would be part of the next delta.
    pub bytes: &'a [u8],
    /// Whether it needs more or less of a machine than the chain so far did. See [`OutputSnapshotter::requirements`].
    pub has_new_needs: bool,
    pub figures: Figures,
}

/// What an output snapshot has cost.
#[derive(Clone, Copy, Debug, Default)]
pub struct Figures {
    /// For how long the other threads were stopped, of which the next three are parts.
    pub pause: Duration,
    pub stopping: Duration,
    pub survey: Duration,
    pub pages: Duration,
    pub compared_pages: usize,
    pub changed_pages: usize,
}

struct Live {
    arena: Arena,
    /// It is in the arena, and goes with that.
    state: &'static mut State,
    incarnation: (u32, u32),
}

struct State {
    tracking: Tracking,
    vdso: Range<usize>,
    link: Digest,
    chain_bytes: usize,
    page_index: PageIndex,
    surveyor: Surveyor,
    items: Items,
    /// The output snapshot runs on this, since what it left on the thread's own would be part of the next.
    stack: Box<[MaybeUninit<u8>]>,
    packer: Packer,
    /// The rest is of the output snapshot that is under way.
    summary: Vec<u8>,
    changes: Changes,
    sealed: Vec<u8>,
    has_new_needs: bool,
    figures: Figures,
    outcome: Result<(), Declined>,
    /// The page index has moved on, and there is no delta that says how.
    is_broken: bool,
}

impl OutputSnapshotter {
    pub fn new(tracking: Tracking) -> Self {
        OutputSnapshotter { wanted: tracking, chain: None }
    }

    /// Begins a chain at an image of this process or of a sibling, however long ago that was captured, and ends the last
    /// one. The first index is the image's, and the others must include those that it needs. If all of a whole image
    /// is given for its index, the first delta has differences from its pages.
    pub fn begin(&mut self, images: &[&[u8]]) -> Result<(), Declined> {
        let find = || -> Result<_, Refused> {
            let indexes = images.iter().map(|image| Index::read(image)).collect::<Result<Vec<_>, _>>()?;
            let base = indexes.first().filter(|index| index.image_bytes() == images[0].len());
            Ok((Tip::of_base(&indexes)?, base.and_then(|index| BasePages::of(index, images[0]))))
        };
        self.open(|| find().map_err(|error| Declined::Failed(format!("of its base, {error}"))))?;
        process::trim_heap();
        Ok(())
    }

    fn open(&mut self, find: impl FnOnce() -> Result<(Tip, Option<BasePages>), Declined>) -> Result<(), Declined> {
        self.end();
        if let Some(shortcoming) = process::shortcoming() {
            return Err(Declined::Platform(shortcoming.into()));
        }
        Rseq::find();
        let (mut arena, wanted) = (Arena::map()?, self.wanted);
        let build = || -> Result<_, Declined> {
            let ((tip, base), requirements) = (find()?, Requirements::here(false, Vec::new(), Vec::new())?);
            Ok(Box::leak(Box::new(State {
                vdso: maps::vdso(&maps::own()?),
                tracking: watch::start(wanted),
                link: tip.link,
                chain_bytes: tip.chain_bytes,
                page_index: PageIndex::new(&tip.pages, base),
                surveyor: Surveyor::new(tip.files, requirements),
                items: Items::default(),
                stack: Box::new_uninit_slice(STACK_BYTES),
                packer: Packer::new(),
                summary: Vec::new(),
                changes: Changes::default(),
                sealed: Vec::new(),
                has_new_needs: false,
                figures: Figures::default(),
                outcome: Ok(()),
                is_broken: false,
            })))
        };
        // SAFETY: the state stays with the arena, and an error is copied out of it.
        let state = unsafe { arena.inside(build) }.map_err(|declined| declined.clone())?;
        self.chain = Some(Live { arena, state, incarnation: incarnation() });
        Ok(())
    }

    /// Ends the chain, and with it the cost of tracking the process.
    pub fn end(&mut self) {
        match self.chain.take() {
            Some(live) if live.incarnation == incarnation() => watch::stop(),
            stale => mem::forget(stale),
        }
    }

    fn state(&self) -> Option<&State> {
        self.chain.as_ref().filter(|live| live.incarnation == incarnation()).map(|live| &*live.state)
    }

    /// A fork has none, nor has a process that was restored from an image alone.
    pub fn has_base(&self) -> bool {
        self.state().is_some()
    }

    /// Of all the deltas since the base.
    pub fn chain_bytes(&self) -> usize {
        self.state().map_or(0, |state| state.chain_bytes)
    }

    /// As the last output snapshot gave it.
    pub fn last_delta(&self) -> &[u8] {
        self.state().map_or(&[], |state| &state.sealed)
    }

    /// The way that the kernel has allowed.
    pub fn tracking(&self) -> Option<Tracking> {
        self.state().map(|state| state.tracking)
    }

    /// What a machine needs in order to restore the chain.
    pub fn requirements(&self) -> Option<Requirements> {
        self.state().map(|state| state.surveyor.requirements())
    }

    /// Returns once here, and once more in each process that is restored from a chain that ends with this delta. It
    /// takes no lock of the C library's or of Python's. If it is declined, the chain can go on while it `has_base`.
    ///
    /// # Safety
    /// As for [`capture`](crate::capture).
    pub unsafe fn take(&mut self, options: &Options, attachment: &[u8]) -> Result<OutputSnapshot<'_>, Declined> {
        let _turn = pause::take_turn();
        let live = self.chain.as_mut().filter(|live| live.incarnation == incarnation());
        let Live { arena, state, .. } = live.ok_or_else(|| Declined::Failed("it has no base".into()))?;
        let began = Instant::now();
        let others = Stopped::anywhere(&options.leave_threads, &state.vdso)?;
        state.figures = Figures { stopping: began.elapsed(), ..Figures::default() };
        // SAFETY: all that is allocated stays in the state. A restored process is cut off before any of it is freed.
        let during = |moment: &Moment| unsafe { arena.inside(|| state.record(options, attachment, moment)) };
        if let Some(handover) = pause::hold(others, during, arena::leave) {
            // SAFETY: `restore` gave that address, for a chain, and nothing else takes it.
            return Ok(OutputSnapshot::Resumed(unsafe { self.resume(handover) }));
        }
        state.figures.pause = began.elapsed();
        if state.is_broken || state.outcome.is_err() {
            let declined = state.outcome.clone().err().unwrap_or(Declined::Failed("its writer crashed".into()));
            if state.is_broken {
                self.end();
            }
            return Err(declined);
        }
        let Live { arena, state, .. } = self.chain.as_mut().expect("it had a base");
        // SAFETY: as above.
        unsafe { arena.inside(|| state.seal()) };
        Ok(OutputSnapshot::Taken(Delta {
            bytes: &state.sealed,
            has_new_needs: state.has_new_needs,
            figures: state.figures,
        }))
    }

    /// If it cannot go on with the chain, it only has no base.
    ///
    /// # Safety
    /// The handover must be of a chain, and not yet taken.
    unsafe fn resume(&mut self, handover: usize) -> Resumed {
        // SAFETY: the caller's promise.
        unsafe {
            let (attachments, tip): (Vec<&[u8]>, _) =
                postcard::take_from_bytes(Handover::sequel(handover)).expect("a restore wrote them");
            let attachments = attachments.into_iter().map(<[u8]>::to_vec).collect();
            _ = self.open(|| Ok((postcard::from_bytes(tip).map_err(std::io::Error::other)?, None)));
            Resumed { attachments, ..Handover::take(handover) }
        }
    }
}

impl Drop for OutputSnapshotter {
    fn drop(&mut self) {
        self.end();
    }
}

impl State {
    /// The process is stopped.
    fn record(&mut self, options: &Options, attachment: &[u8], moment: &Moment) {
        let began = Instant::now();
        let tree = match Tree::is_wanted(options).then(|| Tree::stop(options)).transpose() {
            Ok(tree) => tree,
            Err(declined) => return self.outcome = Err(declined),
        };
        let inventory = process::check_can_be_carried(options, tree.is_some())
            .and_then(|()| Inventory::take(options, &[], tree.as_ref()));
        let inventory = match inventory.and_then(|mut it| Ok(it.refresh().map(|()| it)?)) {
            Ok(inventory) => inventory,
            Err(declined) => return self.outcome = Err(declined),
        };
        let no_tree = Tree::default();
        let tree = tree.as_ref().unwrap_or(&no_tree);
        tree.living.iter().for_each(watch::start_in);
        let mut stack = mem::take(&mut self.stack);
        (self.outcome, self.is_broken) = (Ok(()), true);
        let mut work = || self.outcome = self.write(options, attachment, moment, &inventory, tree, began);
        // Closing a file gives up the process's locks on it, unless it was opened with other descriptors than its own.
        let may_hold_locks = !options.locked_descriptors.is_empty() || inventory.leaves_any_file();
        // SAFETY: signals are blocked, the stack is large enough, and nothing there takes a lock.
        let ran = unsafe {
            match may_hold_locks {
                true => sys::run_with_own_descriptors(&mut stack, &mut work),
                false => {
                    arch::run_on(&mut stack, &mut || _ = catch_unwind(AssertUnwindSafe(&mut work)));
                    Ok(())
                }
            }
        };
        if let Err(error) = ran {
            (self.outcome, self.is_broken) = (Err(error.into()), false);
        }
        self.stack = stack;
    }

    fn write(
        &mut self,
        options: &Options,
        attachment: &[u8],
        moment: &Moment,
        inventory: &Inventory,
        tree: &Tree,
        began: Instant,
    ) -> Result<(), Declined> {
        let watch = Watch::open(self.tracking).map_err(Declined::from);
        let found = watch.and_then(|watch| {
            Ok((watch, self.surveyor.survey(options, inventory, tree, moment.first_thread, moment.has_threads)?))
        });
        let (watch, survey) = found.inspect_err(|_| self.is_broken = false)?;
        self.figures.survey = began.elapsed();

        self.changes.clear();
        self.changes.max_bytes = options.max_delta_bytes;
        let mut pass = Pass::new(&mut self.page_index, &mut self.changes);
        let memory = std::fs::File::open("/proc/thread-self/mem")?;
        pass.memory((0, &memory), &self.surveyor.layout.regions, &watch, &options.unchanged_pages())?;
        for member in &tree.living {
            let (regions, watch) =
                (&self.surveyor.members[&member.slot].regions, Watch::of_member(self.tracking, member)?);
            pass.memory((member.slot, member.memory()), regions, &watch, &options.unchanged_pages())?;
        }
        survey.carried.iter().for_each(|(slot, bytes, file)| pass.file(*slot, *bytes, file.as_ref()));
        self.figures.compared_pages = pass.compared_pages;
        let summary = Summary { attachment, edits: survey.items.edits_since(&self.items), dropped: pass.finish() };
        if self.changes.is_too_large() {
            return Err(Declined::Failed("too much has changed for a delta".into()));
        }
        self.summary = postcard::to_stdvec(&summary).map_err(std::io::Error::other)?;
        drop(summary);
        (self.items, self.has_new_needs, self.is_broken) = (survey.items, survey.has_new_needs, false);
        (self.figures.pages, self.figures.changed_pages) = (began.elapsed() - self.figures.survey, self.changes.pages);
        Ok(())
    }

    fn seal(&mut self) {
        // A chain's first delta has whole pages, and so is several times as large as the next.
        let max_kept_bytes = if self.page_index.output_snapshots() <= 2 { 0 } else { MAX_KEPT_BYTES };
        if self.sealed.capacity() > max_kept_bytes {
            self.sealed = Vec::new();
        }
        self.link = delta::seal(self.link, &mut self.sealed, |out| {
            self.packer.pack(&self.summary, out);
            self.packer.pack(&self.changes.bytes, out);
        });
        self.chain_bytes += self.sealed.len();
        if self.changes.bytes.capacity() > max_kept_bytes {
            self.changes = Changes::default();
        }
    }
}
