//! A `maps` file.

use std::ffi::OsStr;
use std::fmt::Display;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::{fs, io};

pub fn read(process: impl Display) -> io::Result<Vec<u8>> {
    fs::read(format!("/proc/{process}/maps"))
}

pub fn lines(table: &[u8]) -> impl Iterator<Item = Line<'_>> {
    table.split(|byte| *byte == b'\n').filter_map(Line::parse)
}

#[derive(Debug)]
pub struct Line<'a> {
    pub range: Range<usize>,
    /// Such as `rw-s`.
    pub access: &'a str,
    pub offset: u64,
    pub device: u64,
    pub inode: u64,
    /// A path, something like `[vdso]`, or nothing.
    pub name: &'a [u8],
    /// The text up to its device, and from there on.
    pub halves: (&'a [u8], &'a [u8]),
}

impl<'a> Line<'a> {
    pub fn parse(line: &'a [u8]) -> Option<Self> {
        let mut fields = line.splitn(6, |byte| *byte == b' ');
        let mut next = || str::from_utf8(fields.next()?).ok();
        let (range, access, offset, device, inode) = (next()?, next()?, next()?, next()?, next()?);
        let ((start, end), (major, minor)) = (range.split_once('-')?, device.split_once(':')?);
        let hex = |digits| u64::from_str_radix(digits, 16).ok();
        Some(Line {
            range: hex(start)? as usize..hex(end)? as usize,
            access,
            offset: hex(offset)?,
            device: rustix::fs::makedev(hex(major)? as u32, hex(minor)? as u32),
            inode: inode.parse().ok()?,
            name: fields.next().unwrap_or_default().trim_ascii_start(),
            halves: line.split_at([range, access, offset].iter().map(|it| it.len() + 1).sum()),
        })
    }

    pub fn is_shared(&self) -> bool {
        self.access.ends_with('s')
    }

    /// It ends in " (deleted)" if the file has lost its name.
    pub fn path(&self) -> Option<&'a Path> {
        self.name.starts_with(b"/").then(|| OsStr::from_bytes(self.name).as_ref())
    }

    /// The file that a store there would change.
    pub fn written_path(&self) -> Option<&'a Path> {
        self.path().filter(|_| self.access == "rw-s")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE: &[u8] = b"7f00-7f80 rw-s 00001000 fd:01 42      /data/a b\xff (deleted)\n\
        7f80-8000 rw-p 00000000 00:00 0 \n\
        9000-9100 r-xp 00000000 00:00 0       [vdso]\n";

    #[test]
    fn a_name_may_have_spaces_and_any_bytes_or_be_missing() {
        let [file, plain, vdso] = &Vec::from_iter(lines(TABLE))[..] else { panic!("a line is missing") };
        assert_eq!((file.range.clone(), file.offset, file.device, file.inode), (0x7f00..0x7f80, 0x1000, 0xfd01, 42));
        assert_eq!(file.written_path().unwrap().as_os_str().as_bytes(), b"/data/a b\xff (deleted)");
        assert_eq!(file.halves.0, b"7f00-7f80 rw-s 00001000 ");
        assert!(file.is_shared() && !plain.is_shared() && plain.name.is_empty());
        assert_eq!((vdso.name, vdso.path()), (&b"[vdso]"[..], None));
    }

    #[test]
    fn this_code_is_in_the_programs_file() {
        let (table, address) = (read("self").unwrap(), (Line::parse as *const ()).addr());
        let line = lines(&table).find(|it| it.range.contains(&address)).unwrap();
        assert_eq!((line.access, line.path()), ("r-xp", Some(&*std::env::current_exe().unwrap())));
    }
}
