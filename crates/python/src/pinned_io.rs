//! Any block of a node's heap may be swapped out, and the kernel cannot load it. So the linker puts these between all
//! our Rust, its libraries included, and the C library's functions that take a buffer. `build.rs` lists them.

use std::ffi::{c_int, c_void};
use std::slice;

use libc::{epoll_event, iovec, msghdr};
use upwell_runtime::{Pages, Pin};

macro_rules! wrap {
    ($($name:ident($($argument:ident: $type:ty),*) -> $result:ty = $pins:expr;)*) => {$(
        #[unsafe(export_name = concat!("__wrap_", stringify!($name)))]
        unsafe extern "C" fn $name($($argument: $type),*) -> $result {
            unsafe extern "C" {
                #[link_name = concat!("__real_", stringify!($name))]
                fn real($($argument: $type),*) -> $result;
            }
            // SAFETY: the caller has made the promises that the real function needs.
            unsafe {
                let _pins = $pins;
                real($($argument),*)
            }
        }
    )*};
}

wrap! {
    read(file: c_int, buffer: *mut c_void, size: usize) -> isize = Pages::pin(buffer, size);
    write(file: c_int, buffer: *const c_void, size: usize) -> isize = Pages::pin(buffer, size);
    pread64(file: c_int, buffer: *mut c_void, size: usize, offset: i64) -> isize = Pages::pin(buffer, size);
    pwrite64(file: c_int, buffer: *const c_void, size: usize, offset: i64) -> isize = Pages::pin(buffer, size);
    recv(socket: c_int, buffer: *mut c_void, size: usize, flags: c_int) -> isize = Pages::pin(buffer, size);
    send(socket: c_int, buffer: *const c_void, size: usize, flags: c_int) -> isize = Pages::pin(buffer, size);
    writev(file: c_int, parts: *const iovec, count: c_int) -> isize = pin_parts(parts, count as usize);
    sendmsg(socket: c_int, message: &msghdr, flags: c_int) -> isize = pin_parts(message.msg_iov, message.msg_iovlen);
    epoll_wait(epoll: c_int, events: *mut epoll_event, count: c_int, timeout: c_int) -> c_int =
        Pages::pin(events, count as usize * size_of::<epoll_event>());
}

/// # Safety
/// There must be that many, each of a valid buffer.
unsafe fn pin_parts(parts: *const iovec, count: usize) -> Vec<Pin> {
    // SAFETY: the caller's promise, and an `IoSlice` is an `iovec`.
    Pages::pin_slices(if count == 0 { &[] } else { unsafe { slice::from_raw_parts(parts.cast(), count) } })
}
