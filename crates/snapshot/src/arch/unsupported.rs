//! Both `capture` and `restore` ask for the `shortcoming` first, so little else here is ever called.

use std::ffi::c_long;
use std::io;

use super::{Call, Context, Interruption};

pub const ADDRESS_SPACE_END: usize = usize::MAX;
pub const RSEQ_SIGNATURE: usize = 0;
pub const POLLS: &[(c_long, usize)] = &[];
pub const PAUSES: &[c_long] = &[];
pub const SELECTS: &[c_long] = &[];
pub const OPTIONAL_REGISTERS_QUESTION: (c_long, usize) = (0, 0);

pub fn shortcoming() -> Option<&'static str> {
    Some("an x86-64 processor and glibc")
}

pub fn is_instruction_set(_: &str) -> bool {
    false
}

pub fn register_layout(_: bool) -> String {
    std::env::consts::ARCH.into()
}

macro_rules! never_called {
    ($($($word:ident)+ ($($argument:ty),*) -> $result:ty;)*) => {
        $(pub $($word)+ ($(_: $argument),*) -> $result { unreachable!("this platform has no process images") })*
    };
}

never_called! {
    unsafe fn suspend(*mut usize, &mut dyn FnMut()) -> usize;
    unsafe fn run_on(&mut [std::mem::MaybeUninit<u8>], &mut dyn FnMut()) -> ();
    unsafe fn spawn(Context, usize) -> io::Result<()>;
    unsafe fn switch(usize, &[Call], usize, usize) -> !;
    fn switch_code() -> &'static [u8];
    fn thread_pointer() -> usize;
    fn prefetch_page(usize) -> ();
    fn set_thread_pointer(usize) -> Call;
    fn interruption(&libc::ucontext_t) -> Interruption;
    fn restart_call(&mut libc::ucontext_t, c_long) -> ();
    fn finish_call(&mut libc::ucontext_t) -> ();
    fn cut_call_short(&mut libc::ucontext_t) -> ();
    fn call_arguments(&libc::ucontext_t) -> [usize; 6];
    fn end_of_call_at(usize) -> Option<usize>;
    fn follows_call(usize) -> bool;
    fn near_jump(usize, usize) -> Vec<u8>;
    fn far_jump(usize) -> Vec<u8>;
    fn call_stub(c_long) -> Vec<u8>;
    fn has_optional_registers() -> bool;
    fn allows_optional_registers(usize) -> bool;
    fn asking_code() -> &'static [u8];
    fn sequel_code() -> &'static [u8];
    fn translator_code(i64) -> Vec<u8>;
    fn lead_up_bytes(&[u8]) -> Option<usize>;
    fn translated_call(usize, usize, usize) -> Vec<u8>;
    fn request_optional_registers() -> io::Result<()>;
}
