//! The breakpoints, and the handler of their signal. That may run on any thread, so nothing here has a lock.

use std::arch::asm;
use std::ffi::c_int;
use std::os::unix::fs::FileExt;
use std::sync::Once;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::{fs, mem};

use libc::{REG_EFL, REG_RAX, REG_RCX, REG_RDX, REG_RIP};

const BREAKPOINT: u8 = 0xcc;
const MAX_SITES: usize = 1 << 14;

static SITES: [Site; MAX_SITES] = [const { Site::unused() }; MAX_SITES];
/// How many of those have ever been used.
static COUNT: AtomicUsize = AtomicUsize::new(0);
static IS_ANY_UNARMED: AtomicBool = AtomicBool::new(false);
/// One of those may have run, and that would count.
static MAY_HAVE_RUN: AtomicBool = AtomicBool::new(false);
static HAS_HANDLER: AtomicBool = AtomicBool::new(false);
/// What the signal goes on to if it is another's.
static EARLIER_HANDLER: AtomicUsize = AtomicUsize::new(libc::SIG_DFL);
/// The details of the one that is being passed on. A later handler may pass it back.
static PASSING_ON: AtomicUsize = AtomicUsize::new(0);

struct Site {
    /// 0 once its library has gone.
    address: AtomicUsize,
    library: AtomicUsize,
    /// The instruction, and in the last byte its length.
    bytes: AtomicU64,
    is_installed: AtomicBool,
    is_armed: AtomicBool,
}

impl Site {
    const fn unused() -> Self {
        let (address, library, bytes) = (AtomicUsize::new(0), AtomicUsize::new(0), AtomicU64::new(0));
        Site { address, library, bytes, is_installed: AtomicBool::new(false), is_armed: AtomicBool::new(false) }
    }

    fn instruction(&self) -> ([u8; 8], usize) {
        let bytes = self.bytes.load(SeqCst).to_le_bytes();
        (bytes, bytes[7].into())
    }

    /// It leaves alone whatever else has come to lie there.
    fn write(&self, memory: &fs::File, is_armed: bool) -> Option<()> {
        let (address, (bytes, length), mut found) = (self.address.load(SeqCst) as u64, self.instruction(), [0; 8]);
        memory.read_exact_at(&mut found[..length], address).ok()?;
        let is_there = [bytes[0], BREAKPOINT].contains(&found[0]) && found[1..length] == bytes[1..length];
        is_there.then(|| memory.write_all_at(&[if is_armed { BREAKPOINT } else { bytes[0] }], address).ok())?
    }

    fn disarm(&self, memory: &fs::File) {
        self.write(memory, false);
        self.is_armed.store(false, SeqCst);
        IS_ANY_UNARMED.store(true, SeqCst);
    }
}

fn sites() -> impl Iterator<Item = &'static Site> {
    SITES[..COUNT.load(SeqCst)].iter().filter(|site| site.address.load(SeqCst) != 0)
}

fn with_memory(work: impl FnOnce(&fs::File)) -> Option<()> {
    upwell_interpose::exempt(|| {
        fs::File::options().read(true).write(true).open("/proc/self/mem").ok().map(|it| work(&it))
    })
}

/// Returns whether there was room for it.
pub fn add(instruction: &[u8], library: usize, is_installed: bool) -> bool {
    let Some(place) = SITES.iter().position(|site| site.address.load(SeqCst) == 0) else { return false };
    let (site, mut bytes, length) = (&SITES[place], [0; 8], instruction.len().min(7));
    bytes[..length].copy_from_slice(&instruction[..length]);
    bytes[7] = length as u8;
    site.bytes.store(u64::from_le_bytes(bytes), SeqCst);
    site.library.store(library, SeqCst);
    site.is_installed.store(is_installed, SeqCst);
    site.is_armed.store(false, SeqCst);
    site.address.store(instruction.as_ptr().addr(), SeqCst);
    COUNT.fetch_max(place + 1, SeqCst);
    [&MAY_HAVE_RUN, &IS_ANY_UNARMED].iter().for_each(|flag| flag.store(true, SeqCst));
    true
}

/// By the base of each one's library. Those that stay are set again.
pub fn retain(is_kept: impl Fn(usize) -> bool) {
    with_memory(|memory| {
        for site in sites() {
            if is_kept(site.library.load(SeqCst)) {
                site.is_armed.store(false, SeqCst);
                IS_ANY_UNARMED.store(true, SeqCst);
            } else {
                site.disarm(memory);
                site.address.store(0, SeqCst);
            }
        }
    });
}

/// Sets those that are not set. Returns whether any may have run meanwhile.
pub fn arm() -> bool {
    if !IS_ANY_UNARMED.load(SeqCst) {
        return false;
    }
    // Only interception keeps the signal from being blocked, and could say that the program has taken it over.
    if !upwell_interpose::is_up() {
        return sites().any(|site| !site.is_installed.load(SeqCst));
    }
    IS_ANY_UNARMED.store(false, SeqCst);
    let (mut may_have_run, mut are_all_set) = (MAY_HAVE_RUN.swap(false, SeqCst), true);
    if !HAS_HANDLER.swap(true, SeqCst) {
        set_handler();
    }
    let is_open = with_memory(|memory| {
        for site in sites().filter(|site| !site.is_armed.swap(true, SeqCst)) {
            let is_set = site.write(memory, true).is_some();
            site.is_armed.store(is_set, SeqCst);
            are_all_set &= is_set;
        }
    });
    if is_open.is_none() || !are_all_set {
        IS_ANY_UNARMED.store(true, SeqCst);
        may_have_run |= sites().any(|site| !site.is_armed.load(SeqCst) && !site.is_installed.load(SeqCst));
    }
    may_have_run
}

fn set_handler() {
    static FIRST_TIME: Once = Once::new();
    // SAFETY: all zeros is a valid action, and the handler has the signature that `SA_SIGINFO` calls for.
    unsafe {
        let [mut action, mut earlier]: [libc::sigaction; 2] = mem::zeroed();
        (action.sa_sigaction, action.sa_flags) = (handle as *const () as usize, libc::SA_SIGINFO | libc::SA_ONSTACK);
        libc::sigaction(libc::SIGTRAP, &action, &mut earlier);
        if earlier.sa_sigaction != action.sa_sigaction {
            EARLIER_HANDLER.store(earlier.sa_sigaction, SeqCst);
        }
        FIRST_TIME.call_once(|| {
            upwell_interpose::before_new_trap_action(step_aside);
            // A fork has no interception to keep the signal from being blocked.
            libc::pthread_atfork(None, None, Some(disarm_all));
        });
    }
}

/// Until the next output, the signal is the program's.
fn step_aside() {
    [&MAY_HAVE_RUN, &IS_ANY_UNARMED].iter().for_each(|flag| flag.store(true, SeqCst));
    HAS_HANDLER.store(false, SeqCst);
    disarm_all();
}

extern "C" fn disarm_all() {
    if sites().any(|site| site.is_armed.load(SeqCst)) {
        with_memory(|memory| sites().filter(|site| site.is_armed.load(SeqCst)).for_each(|site| site.disarm(memory)));
    }
}

extern "C" fn handle(signal: c_int, info: *mut libc::siginfo_t, context: &mut libc::ucontext_t) {
    let registers = &mut context.uc_mcontext.gregs;
    let address = registers[REG_RIP as usize] as usize - 1;
    // SAFETY: the kernel gives the details.
    let is_breakpoint = unsafe { (*info).si_code } == libc::SI_KERNEL;
    let Some(site) = sites().find(|site| is_breakpoint && site.address.load(SeqCst) == address) else {
        return pass_on(signal, info, context);
    };
    registers[REG_RIP as usize] -= 1;
    let is_installed = site.is_installed.load(SeqCst);
    // As for any draw that is claimed, such as a key of TLS.
    if is_installed && upwell_interpose::is_claimed() {
        return emulate(site, registers);
    }
    // A library's own thread times its idling so, as OpenBLAS's do. That it has run at all is noticed by interception.
    // SAFETY: it only reads a key of the thread's.
    if !is_installed || !unsafe { pyo3::ffi::PyGILState_GetThisThreadState() }.is_null() {
        MAY_HAVE_RUN.store(true, SeqCst);
        crate::nondeterminism::note_as_draw();
    }
    // SAFETY: it is this thread's own, which the code that was interrupted may be about to read.
    let errno = unsafe { &mut *libc::__errno_location() };
    let error = *errno;
    if with_memory(|memory| site.disarm(memory)).is_none() {
        emulate(site, registers);
    }
    *errno = error;
}

/// Does what the instruction would have done, and leaves its breakpoint there.
fn emulate(site: &Site, registers: &mut [libc::greg_t; 23]) {
    use libc::{REG_R8, REG_RBP, REG_RBX, REG_RDI, REG_RSI, REG_RSP};
    const LOW_REGISTERS: [c_int; 8] = [REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP, REG_RSI, REG_RDI];
    const ARITHMETIC_FLAGS: i64 = 0x8d5;
    let (bytes, length) = site.instruction();
    registers[REG_RIP as usize] += length as i64;
    let [low, high, core]: [i64; 3];
    match &bytes[..length] {
        // SAFETY: the program has been about to run the same instruction.
        [prefixes @ .., 0x0f, 0xc7, operand] => unsafe {
            let is_ready: u8;
            match operand & 8 {
                0 => asm!("rdrand {}", "setc {}", out(reg) low, out(reg_byte) is_ready),
                _ => asm!("rdseed {}", "setc {}", out(reg) low, out(reg_byte) is_ready),
            }
            let (rex, number) = (prefixes.last().filter(|it| *it >> 4 == 4).unwrap_or(&0), operand & 7);
            let name = if rex & 1 == 0 { LOW_REGISTERS[usize::from(number)] } else { REG_R8 + c_int::from(number) };
            let register = &mut registers[name as usize];
            *register = match (rex & 8 != 0, prefixes.contains(&0x66)) {
                (true, _) => low,
                (_, true) => *register & !0xffff | low & 0xffff,
                _ => low & 0xffff_ffff,
            };
            registers[REG_EFL as usize] = registers[REG_EFL as usize] & !ARITHMETIC_FLAGS | i64::from(is_ready);
        },
        // SAFETY: as above.
        [.., 0x31] => unsafe {
            asm!("rdtsc", out("rax") low, out("rdx") high);
            (registers[REG_RAX as usize], registers[REG_RDX as usize]) = (low, high);
        },
        // SAFETY: as above.
        _ => unsafe {
            asm!("rdtscp", out("rax") low, out("rdx") high, out("rcx") core);
            (registers[REG_RAX as usize], registers[REG_RDX as usize], registers[REG_RCX as usize]) = (low, high, core);
        },
    }
}

fn pass_on(signal: c_int, info: *mut libc::siginfo_t, context: &mut libc::ucontext_t) {
    type Handler = extern "C" fn(c_int, *mut libc::siginfo_t, &mut libc::ucontext_t);
    let has_come_back = PASSING_ON.swap(info.addr(), SeqCst) == info.addr();
    // SAFETY: an earlier handler is called as the kernel would call it.
    unsafe {
        match if has_come_back { libc::SIG_DFL } else { EARLIER_HANDLER.load(SeqCst) } {
            libc::SIG_IGN => {}
            libc::SIG_DFL => _ = (libc::signal(signal, libc::SIG_DFL), libc::raise(signal)),
            earlier => mem::transmute::<usize, Handler>(earlier)(signal, info, context),
        }
    }
    PASSING_ON.store(0, SeqCst);
}
