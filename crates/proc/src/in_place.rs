//! Reads into the caller's buffers or the stack, for a signal's handler or while other threads are stopped.

use std::ffi::CStr;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, RawFd};

use rustix::fs::{Mode, OFlags, RawDir, open};

/// Visits the entries of a folder of `/proc` that are named by numbers, and tells each visit the folder's descriptor.
pub fn for_each_number(folder: &CStr, mut visit: impl FnMut(i32, RawFd)) -> io::Result<()> {
    let folder = open(folder, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
    let mut buffer = [MaybeUninit::uninit(); 2048];
    let mut entries = RawDir::new(&folder, &mut buffer);
    while let Some(entry) = entries.next() {
        if let Some(number) = entry?.file_name().to_str().ok().and_then(|name| name.parse().ok()) {
            visit(number, folder.as_raw_fd());
        }
    }
    Ok(())
}

/// Fails if the file does not fit in the buffer.
pub fn read_into<'a>(path: &CStr, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
    let (file, mut filled) = (open(path, OFlags::CLOEXEC, Mode::empty())?, 0);
    while filled < buffer.len() {
        match rustix::io::read(&file, &mut buffer[filled..])? {
            0 => return Ok(&buffer[..filled]),
            count => filled += count,
        }
    }
    Err(io::ErrorKind::FileTooLarge.into())
}

/// A small file of `/proc`, such as `/proc/self/task/12/comm`, less its last newline.
pub fn read_line<'a>(path: std::fmt::Arguments, buffer: &'a mut [u8]) -> Option<&'a str> {
    let mut name = [0; 64];
    io::Write::write_fmt(&mut &mut name[..63], path).ok()?;
    str::from_utf8(read_into(CStr::from_bytes_until_nul(&name).ok()?, buffer).ok()?).ok().map(str::trim_end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_read_whole_or_not_at_all() {
        assert_eq!(read_line(format_args!("/proc/sys/kernel/{}", "ostype"), &mut [0; 16]), Some("Linux"));
        assert_eq!(read_line(format_args!("/proc/sys/kernel/ostype"), &mut [0; 4]), None);
    }

    #[test]
    fn a_listing_of_descriptors_says_which_is_its_own() {
        let (file, mut others) = (tempfile::tempfile().unwrap(), Vec::new());
        for_each_number(c"/proc/self/fd", |number, own| others.push((number, number == own))).unwrap();
        assert!(others.contains(&(file.as_raw_fd(), false)));
        assert_eq!(others.iter().filter(|(_, is_own)| *is_own).count(), 1);
    }
}
