//! Hashes plain objects by a number that a replay repeats, so that it walks a set of them in the same order.
//!
//! Python hashes them by their address. The numbers are kept beside the objects, until their memory is freed.

use std::ffi::{CStr, c_ulong, c_void};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{LazyLock, OnceLock};

use parking_lot::Mutex;
use pyo3::{ffi, intern, prelude::*};
use upwell_client::Site;
use upwell_protocol::Map;

use super::recorder;

type Free = extern "C" fn(*mut c_void, *mut c_void);

/// Each of these puts two words ahead of an object: the collector's links, and the interpreter's own slots.
const HEADER_FLAGS: [c_ulong; 2] = [ffi::Py_TPFLAGS_HAVE_GC, 1 << 3 | 1 << 4];
const BUCKETS: usize = 1 << 14;

/// By the address of the object's block of memory.
static NUMBERS: LazyLock<Mutex<Map<usize, isize>>> = LazyLock::new(Mutex::default);
/// How many of those addresses fall in each bucket. Nearly every block that is freed is seen here to have no number.
static COUNTS: [AtomicU32; BUCKETS] = [const { AtomicU32::new(0) }; BUCKETS];
static ORIGINALS: OnceLock<(ffi::hashfunc, Free)> = OnceLock::new();

/// For the classes that are made from now on. Instances of older ones may be in sets already.
#[pyfunction]
pub fn number_plain_objects(py: Python) -> PyResult<()> {
    let descriptor = py.get_type::<PyAny>().getattr("__dict__")?.get_item("__hash__")?;
    let (descriptor, domain) =
        (descriptor.as_ptr().cast::<ffi::PyWrapperDescrObject>(), ffi::PyMemAllocatorDomain::PYMEM_DOMAIN_OBJ);
    // SAFETY: `object.__hash__` is a slot's wrapper, and the interpreter's lock is held. The allocator is only wrapped.
    unsafe {
        let mut allocator = std::mem::zeroed();
        ffi::PyMem_GetAllocator(domain, &mut allocator);
        if let Some(originals) = ffi::PyBaseObject_Type.tp_hash.zip(allocator.free)
            && ORIGINALS.set(originals).is_ok()
        {
            allocator.free = Some(free);
            ffi::PyMem_SetAllocator(domain, &mut allocator);
            (*descriptor).d_wrapped = hash as *mut c_void;
        }
    }
    Ok(())
}

/// The caller must make every table again that has None in a key.
#[pyfunction]
pub fn hash_none_by_constant(py: Python) {
    unsafe extern "C" fn constant(_: *mut ffi::PyObject) -> isize {
        0xfca8_6420
    }
    // SAFETY: the interpreter's lock is held, and no class inherits from that of None.
    unsafe { (*ffi::Py_TYPE(py.None().as_ptr())).tp_hash = Some(constant) }
}

fn count_of(block: usize) -> &'static AtomicU32 {
    &COUNTS[(block >> 4) % BUCKETS]
}

extern "C" fn free(context: *mut c_void, block: *mut c_void) {
    let count = count_of(block as usize);
    if count.load(Relaxed) > 0 && NUMBERS.lock().remove(&(block as usize)).is_some() {
        count.fetch_sub(1, Relaxed);
    }
    ORIGINALS.get().expect("they are kept first").1(context, block)
}

unsafe extern "C" fn hash(object: *mut ffi::PyObject) -> isize {
    // SAFETY: Python calls a slot with its lock held, and with a living object.
    let (py, by_address, class) = unsafe {
        (Python::assume_attached(), ORIGINALS.get().expect("they are kept first").0(object), &*ffi::Py_TYPE(object))
    };
    if class.tp_hash.is_none_or(|own| own as *const () != hash as *const ()) {
        return by_address;
    }
    let headers = HEADER_FLAGS.iter().filter(|flags| class.tp_flags & **flags != 0).count();
    let block = object as usize - headers * 2 * size_of::<usize>();
    if let Some(number) = NUMBERS.lock().get(&block) {
        return *number;
    }
    // SAFETY: a class's name is a C string.
    let number = next_number(py, unsafe { CStr::from_ptr(class.tp_name) }).unwrap_or(by_address);
    *NUMBERS.lock().entry(block).or_insert_with(|| {
        count_of(block).fetch_add(1, Relaxed);
        number
    })
}

/// Each class is counted apart in each function, so that what only a cold worker does shifts nothing.
fn next_number(py: Python, class: &CStr) -> Option<isize> {
    let recorder = recorder()?;
    // SAFETY: the thread is attached, and the frame is borrowed or null.
    let frame = unsafe { Bound::from_borrowed_ptr_or_opt(py, ffi::PyEval_GetFrame().cast()) }?;
    let function = frame.getattr(intern!(py, "f_code")).ok()?.getattr(intern!(py, "co_name")).ok()?;
    let site = Site::of(&(class.to_bytes(), function.extract::<&str>().ok()?));
    Some(recorder.next_number(site)? as isize & isize::MAX)
}
