//! Each member forks a copy that never runs, from which an image's writer reads while the member goes on.
//!
//! A copy is its member's child, but no ordinary `wait` sees it. The member is made to collect it at the next pause.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use super::ids::MAX_MEMBERS;
use super::{Living, Tree, addresses_of, status};
use crate::capture::{Contents, complete, copy_pages, plan, written_pages};
use crate::image::{FileCatalog, PageWriter, Region};
use crate::{Declined, Options, maps, sys};

const NAME: &str = "upwell-image";

/// Those that may still be alive.
static IDS: [AtomicI32; MAX_MEMBERS] = [const { AtomicI32::new(0) }; MAX_MEMBERS];

pub struct Copies<'a> {
    pub tree: &'a Tree,
    /// The ID and the memory of each. Only an ancestor may be allowed to open that.
    each: Vec<(i32, File)>,
}

impl<'a> Copies<'a> {
    pub fn of(tree: &'a Tree) -> io::Result<Self> {
        end_copies();
        let each = tree.living.iter().zip(&IDS).map(|(living, id)| fork(living, id));
        Ok(Copies { tree, each: each.collect::<Result<_, _>>()? })
    }

    /// Those that the writer needs.
    pub fn descriptors(&self) -> Vec<RawFd> {
        self.each.iter().map(|(_, memory)| memory.as_raw_fd()).chain(self.tree.tools()).collect()
    }

    /// The regions of each.
    pub fn plan(&self, options: &Options, files: &mut FileCatalog) -> Result<Vec<Vec<(Region, Contents)>>, Declined> {
        let plan_one = |(living, (id, _)): (&Living, &(i32, File))| {
            let forked = maps::parse(&fs::read(format!("/proc/{id}/smaps"))?)?;
            if forked.is_empty() {
                return Err(Declined::Failed("a child process has ended meanwhile".into()));
            }
            plan(&complete(forked, living.mappings().to_vec(), options)?, options, files)
        };
        self.tree.living.iter().zip(&self.each).map(plan_one).collect()
    }

    /// Gives the regions of all, in order, at the addresses where they are stored.
    pub fn write(
        &self,
        plans: Vec<Vec<(Region, Contents)>>,
        pages: &mut PageWriter<impl Write>,
    ) -> io::Result<Vec<Region>> {
        let mut regions = Vec::new();
        for ((living, (id, memory)), plan) in self.tree.living.iter().zip(&self.each).zip(plans) {
            let (pagemap, shift) = (File::open(format!("/proc/{id}/pagemap"))?, addresses_of(living.slot).start);
            let mut ranges = Vec::new();
            for (region, contents) in plan {
                let own = match contents {
                    Contents::Nothing => Vec::new(),
                    Contents::Written => written_pages(&pagemap, &region.range)?,
                    Contents::All => vec![region.range.clone()],
                };
                ranges.extend(own.into_iter().map(|range| (range, region.file.is_none())));
                regions.push(region.moved_up(shift));
            }
            copy_pages(memory, ranges, shift, pages)?;
            sys::kill(*id);
        }
        Ok(regions)
    }
}

fn fork(living: &Living, noted: &AtomicI32) -> io::Result<(i32, File)> {
    let memory = &living.memory;
    let mut copy = living.threads.0[0].start(memory, 0)?;
    noted.store(copy.id, Relaxed);
    // It waits for nothing, with every signal blocked.
    (copy.registers, copy.mask) = (copy.about_to_call(memory, libc::SYS_ppoll, &[]), u64::MAX);
    let prepare = || {
        let own = memory.of_fork(copy.id)?;
        copy.set_name(&own, NAME.as_bytes())?;
        copy.call(memory, libc::SYS_prctl, &[libc::PR_SET_PDEATHSIG as usize, libc::SIGKILL as usize])?;
        copy.call(memory, libc::SYS_close_range, &[0, u32::MAX as usize])?;
        io::Result::Ok(own.file)
    };
    Ok((copy.id, prepare().inspect_err(|_| sys::kill(copy.id))?))
}

pub(super) fn is_one(id: i32) -> bool {
    status::text_of(id, "comm").is_ok_and(|name| name.trim_end() == NAME)
}

/// For when their writer has gone.
pub fn end_copies() {
    let noted = IDS.iter().take_while(|id| id.load(Relaxed) != 0).map(|id| id.swap(0, Relaxed));
    noted.filter(|id| is_one(*id)).for_each(sys::kill);
}

/// In a restored process, where those IDs are other processes'.
pub(super) fn forget() {
    IDS.iter().take_while(|id| id.load(Relaxed) != 0).for_each(|id| id.store(0, Relaxed));
}
