//! What the restoring process leaves for the restored one, which may be of another build of this code.

use std::os::fd::{FromRawFd, OwnedFd, RawFd};
use std::{ptr, slice};

use crate::tree::ids::MAX_MEMBERS;
use crate::{Resumed, sys};

const MAX_OWNERS: usize = 1 << 16;
const IS_TRIAL: usize = 1;
const HAS_SUPERVISOR: usize = 2;

/// It is followed by the numbers of the descriptors, the note, the length and the bytes of a chain's sequel,
/// the count and the addresses of the owners of locks, and then the count of the members, each with its slot and its
/// ID.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Handover {
    flags: usize,
    descriptors: usize,
    note_bytes: usize,
    /// The mapping that holds this and the rest of the switch.
    scaffold: [usize; 2],
}

/// All of it but the place where it will be.
pub struct Draft<'a> {
    pub note: &'a [u8],
    pub descriptors: Vec<RawFd>,
    pub is_trial: bool,
    /// The last of the descriptors leads to one.
    pub has_supervisor: bool,
    pub sequel: &'a [u8],
    pub owners: &'a [usize],
    pub members: &'a [(usize, i32)],
}

impl Draft<'_> {
    pub fn bytes(note: &[u8], descriptors: &[RawFd], max_sequel_bytes: usize) -> usize {
        size_of::<Handover>()
            + size_of_val(descriptors)
            + note.len()
            + max_sequel_bytes
            + (3 + MAX_OWNERS + 2 * MAX_MEMBERS) * size_of::<usize>()
    }

    pub fn encode(&self, scaffold: &std::ops::Range<usize>) -> Vec<u8> {
        let flags = (usize::from(self.is_trial) * IS_TRIAL) | (usize::from(self.has_supervisor) * HAS_SUPERVISOR);
        let header = [flags, self.descriptors.len(), self.note.len(), scaffold.start, scaffold.len()];
        let descriptors = self.descriptors.iter().flat_map(|number| number.to_ne_bytes());
        let start: Vec<u8> = header.into_iter().flat_map(usize::to_ne_bytes).chain(descriptors).collect();
        let owners = &self.owners[..self.owners.len().min(MAX_OWNERS)];
        let owners: Vec<u8> = [owners.len()].iter().chain(owners).flat_map(|word| word.to_ne_bytes()).collect();
        let members = self.members.iter().flat_map(|&(slot, id)| [slot, id as usize]);
        let members: Vec<u8> = [self.members.len()].into_iter().chain(members).flat_map(usize::to_ne_bytes).collect();
        [&start, self.note, &self.sequel.len().to_ne_bytes(), self.sequel, &owners, &members].concat()
    }
}

impl Handover {
    /// # Safety
    /// The address must be the one that the switch gave, and the handover not yet taken.
    unsafe fn at<'a>(address: usize) -> (Self, &'a [RawFd], &'a [u8]) {
        let header = ptr::with_exposed_provenance::<Handover>(address);
        // SAFETY: `Draft::encode` laid them out so, at an aligned address.
        unsafe {
            let descriptors = slice::from_raw_parts(header.add(1).cast::<RawFd>(), (*header).descriptors);
            (*header, descriptors, slice::from_raw_parts(descriptors.as_ptr_range().end.cast(), (*header).note_bytes))
        }
    }

    /// The attachments of the deltas, and then the tip of their chain. It is empty for an image alone.
    ///
    /// # Safety
    /// As for `at`.
    pub unsafe fn sequel<'a>(address: usize) -> &'a [u8] {
        // SAFETY: `Draft::encode` laid it out so.
        unsafe {
            let length = Self::at(address).2.as_ptr_range().end.cast::<usize>();
            slice::from_raw_parts(length.add(1).cast(), length.read_unaligned())
        }
    }

    /// # Safety
    /// As for `at`.
    pub unsafe fn owners(address: usize) -> impl Iterator<Item = usize> {
        // SAFETY: `Draft::encode` laid them out so.
        unsafe {
            let count = Self::sequel(address).as_ptr_range().end.cast::<usize>();
            (1..=count.read_unaligned()).map(move |place| count.add(place).read_unaligned())
        }
    }

    /// # Safety
    /// As for `at`.
    pub unsafe fn members(address: usize) -> impl Iterator<Item = (usize, i32)> {
        // SAFETY: `Draft::encode` laid them out so.
        unsafe {
            let owners = Self::sequel(address).as_ptr_range().end.cast::<usize>();
            let count = owners.add(owners.read_unaligned() + 1);
            let pairs = (0..count.read_unaligned())
                .map(move |place| count.add(1).cast::<[usize; 2]>().add(place).read_unaligned());
            pairs.map(|[slot, id]| (slot, id as i32))
        }
    }

    /// It does not allocate.
    ///
    /// # Safety
    /// As for `at`.
    pub unsafe fn end_if_trial(address: usize) {
        // SAFETY: the caller's promise.
        let (header, descriptors, _) = unsafe { Self::at(address) };
        if header.flags & IS_TRIAL != 0 {
            const NO_REFUSAL: [u8; 1] = [0];
            _ = rustix::io::write(sys::borrow(descriptors[0]), &NO_REFUSAL);
            sys::exit(0);
        }
    }

    /// # Safety
    /// As for `at`.
    pub unsafe fn take(address: usize) -> Resumed {
        // SAFETY: the descriptors were opened for this alone, and every thread has left the scaffold.
        unsafe {
            let (header, descriptors, note) = Self::at(address);
            let mut descriptors: Vec<_> = descriptors.iter().map(|&number| OwnedFd::from_raw_fd(number)).collect();
            let supervisor = descriptors.pop_if(|_| header.flags & HAS_SUPERVISOR != 0);
            let resumed = Resumed { note: note.to_vec(), descriptors, supervisor, attachments: Vec::new() };
            _ = sys::syscall(libc::SYS_munmap, header.scaffold);
            resumed
        }
    }
}
