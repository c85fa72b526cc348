//! A process's mappings, from its `maps` or its `smaps`.

use std::ffi::OsStr;
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rustix::mm::ProtFlags;
use upwell_proc::maps::{self, Line};

use crate::output_snapshot::arena;

const OWN_PAGES: [&[u8]; 4] = [b"Anonymous:", b"Swap:", b"Private_Hugetlb:", b"Shared_Hugetlb:"];

/// One line of the list, with what `smaps` adds to it.
#[derive(Clone, Debug)]
pub struct Mapping {
    pub range: Range<usize>,
    pub protection: ProtFlags,
    pub is_shared: bool,
    pub offset: u64,
    pub device: u64,
    pub inode: u64,
    name: Vec<u8>,
    /// Whether any page is the process's own, and not just a file's or still untouched.
    pub has_own_pages: bool,
    flags: String,
}

impl Mapping {
    pub fn path(&self) -> &Path {
        OsStr::from_bytes(&self.name).as_ref()
    }

    pub fn name(&self) -> String {
        String::from_utf8_lossy(&self.name).into()
    }

    pub fn has_file(&self) -> bool {
        self.inode != 0 || self.name.starts_with(b"/")
    }

    pub fn is_deleted(&self) -> bool {
        self.name.ends_with(b" (deleted)")
    }

    pub fn is_vdso(&self) -> bool {
        self.name == b"[vdso]"
    }

    /// The kernel's pages from which the vDSO reads the time.
    pub fn is_vvar(&self) -> bool {
        self.name.starts_with(b"[vvar")
    }

    /// One of the two-letter `VmFlags`.
    pub fn has_flag(&self, flag: &str) -> bool {
        self.flags.split(' ').any(|other| other == flag)
    }

    pub fn inherit_flags(&mut self, earlier: &Mapping) {
        self.flags.clone_from(&earlier.flags);
    }
}

pub fn own() -> io::Result<Vec<Mapping>> {
    parse(&maps::read("thread-self")?)
}

pub fn vdso(mappings: &[Mapping]) -> Range<usize> {
    mappings.iter().find(|mapping| mapping.is_vdso()).map_or(0..0, |vdso| vdso.range.clone())
}

pub fn parse(text: &[u8]) -> io::Result<Vec<Mapping>> {
    let mut mappings: Vec<Mapping> = Vec::new();
    for line in text.split(|&byte| byte == b'\n').filter(|line| !line.is_empty()) {
        if !line[0].is_ascii_uppercase() {
            let unreadable = || io::Error::other(format!("cannot read {:?}", String::from_utf8_lossy(line)));
            mappings.push(parse_line(line).ok_or_else(unreadable)?);
        } else if let Some(last) = mappings.last_mut() {
            if let Some(flags) = line.strip_prefix(b"VmFlags:") {
                last.flags = String::from_utf8_lossy(flags).into();
            } else if OWN_PAGES.iter().any(|key| line.starts_with(key)) {
                last.has_own_pages |= !line.ends_with(b" 0 kB");
            }
        }
    }
    // It is at the same place in every process, and cannot be touched.
    mappings.retain(|mapping| mapping.name != b"[vsyscall]");
    // A child may have memory of its own among the arena's addresses, since Go chooses a place for its heap at random.
    let mut arena_end = arena::ADDRESSES.start;
    mappings.retain(|mapping| {
        let is_arenas = mapping.range.start == arena_end;
        arena_end = if is_arenas { mapping.range.end } else { arena_end };
        !is_arenas
    });
    Ok(mappings)
}

fn parse_line(line: &[u8]) -> Option<Mapping> {
    let line @ Line { access, offset, device, inode, name, .. } = Line::parse(line)?;
    let rights = [('r', ProtFlags::READ), ('w', ProtFlags::WRITE), ('x', ProtFlags::EXEC)];
    Some(Mapping {
        is_shared: line.is_shared(),
        range: line.range,
        protection: rights.into_iter().filter(|(letter, _)| access.contains(*letter)).map(|(_, right)| right).collect(),
        offset,
        device,
        inode,
        name: name.to_vec(),
        has_own_pages: false,
        flags: String::new(),
    })
}
