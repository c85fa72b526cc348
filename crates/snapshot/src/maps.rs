//! Reads `/proc/PID/maps` and `smaps`.

use std::ffi::OsStr;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::{fs, io, str};

use rustix::mm::ProtFlags;

use crate::cut::arena;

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
    parse(&fs::read("/proc/thread-self/maps")?)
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
    let mut fields = line.splitn(6, |&byte| byte == b' ');
    let mut next = || str::from_utf8(fields.next()?).ok();
    let ((start, end), access, offset, device, inode) = (next()?.split_once('-')?, next()?, next()?, next()?, next()?);
    let (major, minor) = device.split_once(':')?;
    let rights = [('r', ProtFlags::READ), ('w', ProtFlags::WRITE), ('x', ProtFlags::EXEC)];
    Some(Mapping {
        range: usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?,
        protection: rights.into_iter().filter(|(letter, _)| access.contains(*letter)).map(|(_, right)| right).collect(),
        is_shared: access.ends_with('s'),
        offset: u64::from_str_radix(offset, 16).ok()?,
        device: libc::makedev(u32::from_str_radix(major, 16).ok()?, u32::from_str_radix(minor, 16).ok()?),
        inode: inode.parse().ok()?,
        name: fields.next().unwrap_or_default().trim_ascii_start().to_vec(),
        has_own_pages: false,
        flags: String::new(),
    })
}
