//! Hashes an object by a number that a replay repeats, where Python would use its address. So a replay walks a set of
//! them in the same order.
//!
//! The numbers are kept beside the objects, until their memory is freed.

use std::ffi::{CStr, c_int, c_ulong, c_void};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicPtr, AtomicU32, Ordering::Relaxed};

use pyo3::{ffi, intern, prelude::*};
use upwell_client::Site;
use upwell_interpose::Global;
use upwell_protocol::{Map, Set};

use super::{recorder, reprs};

type Free = extern "C" fn(*mut c_void, *mut c_void);

/// Each of these puts two words ahead of an object: the collector's links, and the interpreter's own slots.
const HEADER_FLAGS: [c_ulong; 2] = [ffi::Py_TPFLAGS_HAVE_GC, 1 << 3 | 1 << 4];
/// Of a tuple in a set, so many are looked at.
const MAX_ITEMS: isize = 8;
/// Of a frozen set's table.
const MAX_SLOTS: usize = 128;
/// Of tuples and frozen sets within each other.
const MAX_DEPTH: usize = 4;
const BUCKETS: usize = 1 << 14;

/// By the address of the object's block of memory.
static NUMBERS: Global<Map<usize, isize>> = Global::new(Default::default);
/// How many of those addresses fall in each bucket. Nearly every block that is freed is seen here to have no number.
static COUNTS: [AtomicU32; BUCKETS] = [const { AtomicU32::new(0) }; BUCKETS];
static ORIGINALS: OnceLock<Originals> = OnceLock::new();
/// The allocator's own function.
static FREE_BLOCK: AtomicPtr<()> = AtomicPtr::new(std::ptr::null_mut());

struct Originals {
    hash_by_address: ffi::hashfunc,
    set_class: ffi::setter,
    /// The addresses of the objects that there were. They are never freed, so no newer one has such an address.
    older: Set<usize>,
}

/// For the objects that are made from now on. `older` has every class, and all other such objects, which may be in sets
/// already.
#[pyfunction]
pub fn number_plain_objects(py: Python, older: Vec<Bound<PyAny>>) -> PyResult<()> {
    let own = |class: Bound<PyAny>, name| Ok::<_, PyErr>(class.getattr("__dict__")?.get_item(name)?.as_ptr());
    let (object, domain) = (py.get_type::<PyAny>().into_any(), ffi::PyMemAllocatorDomain::PYMEM_DOMAIN_OBJ);
    let method = py.import("types")?.getattr("MethodType")?;
    let of_objects = own(object.clone(), "__hash__")?.cast::<ffi::PyWrapperDescrObject>();
    let of_methods = own(method.clone(), "__hash__")?.cast::<ffi::PyWrapperDescrObject>();
    let class_field = own(object, "__class__")?.cast::<ffi::PyGetSetDescrObject>();
    // SAFETY: those are two slots' wrappers and a field's descriptor, and the interpreter's lock is held. The allocator
    // and the field's setter are only wrapped, and whatever exists now keeps its hash.
    unsafe {
        let mut allocator = std::mem::zeroed();
        ffi::PyMem_GetAllocator(domain, &mut allocator);
        let field = *(*class_field).d_getset;
        let (Some(hash_by_address), Some(free_block), Some(set_class)) =
            (ffi::PyBaseObject_Type.tp_hash, allocator.free, field.set)
        else {
            return Ok(());
        };
        let addresses = older.iter().map(|it| it.clone().into_ptr() as usize).collect();
        if ORIGINALS.set(Originals { hash_by_address, set_class, older: addresses }).is_err() {
            return Ok(());
        }
        FREE_BLOCK.store(free_block as *mut (), Relaxed);
        allocator.free = Some(free);
        ffi::PyMem_SetAllocator(domain, &mut allocator);
        (*of_objects).d_wrapped = hash as *mut c_void;
        (*of_methods).d_wrapped = hash_method as *mut c_void;
        (*method.as_ptr().cast::<ffi::PyTypeObject>()).tp_hash = Some(hash_method);
        (*class_field).d_getset = Box::leak(Box::new(ffi::PyGetSetDef { set: Some(change_class), ..field }));
        for class in older.iter().filter_map(|it| Some(it.cast::<pyo3::types::PyType>().ok()?.as_type_ptr())) {
            if is_hashed_by(class, hash_by_address) {
                (*class).tp_hash = Some(hash);
            }
        }
    }
    reprs::record_reprs(py)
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

#[inline]
fn count_of(block: usize) -> &'static AtomicU32 {
    &COUNTS[(block >> 4) % BUCKETS]
}

/// `reprs` is to be told when it is freed.
pub fn watch_block(block: usize) {
    count_of(block).fetch_add(1, Relaxed);
}

/// Python calls it for every object that dies, so this much needs no frame of its own.
extern "C" fn free(context: *mut c_void, block: *mut c_void) {
    // SAFETY: the original is stored before this is installed.
    let original = unsafe { std::mem::transmute::<*mut (), Free>(FREE_BLOCK.load(Relaxed)) };
    let free_block = if count_of(block as usize).load(Relaxed) > 0 { forget_and_free } else { original };
    free_block(context, block)
}

#[cold]
extern "C" fn forget_and_free(context: *mut c_void, block: *mut c_void) {
    let had_number = NUMBERS.lock().remove(&(block as usize)).is_some();
    count_of(block as usize).fetch_sub(u32::from(had_number) + u32::from(reprs::forget(block as usize)), Relaxed);
    // SAFETY: as above.
    unsafe { std::mem::transmute::<*mut (), Free>(FREE_BLOCK.load(Relaxed))(context, block) }
}

fn originals() -> &'static Originals {
    ORIGINALS.get().expect("they are kept first")
}

// SAFETY, for all that follow: Python calls a slot with its lock held, and with a living object.

unsafe fn is_hashed_by(class: *mut ffi::PyTypeObject, function: ffi::hashfunc) -> bool {
    // SAFETY: as above.
    unsafe { (*class).tp_hash.is_some_and(|own| own as *const () == function as *const ()) }
}

pub unsafe fn block_of(object: *mut ffi::PyObject) -> usize {
    // SAFETY: as above.
    let own = unsafe { (*ffi::Py_TYPE(object)).tp_flags };
    object as usize - HEADER_FLAGS.iter().filter(|flags| own & **flags != 0).count() * 2 * size_of::<usize>()
}

fn known_number(block: usize) -> Option<isize> {
    (count_of(block).load(Relaxed) > 0).then(|| NUMBERS.lock().get(&block).copied()).flatten()
}

fn keep_number(block: usize, number: isize) -> isize {
    *NUMBERS.lock().entry(block).or_insert_with(|| {
        count_of(block).fetch_add(1, Relaxed);
        number
    })
}

unsafe extern "C" fn hash(object: *mut ffi::PyObject) -> isize {
    // SAFETY: as above.
    unsafe {
        let (block, class, by_address) =
            (block_of(object), ffi::Py_TYPE(object), (originals().hash_by_address)(object));
        let is_class = ffi::PyType_Check(object) != 0;
        if is_class && ffi::PyType_HasFeature(object.cast(), ffi::Py_TPFLAGS_HEAPTYPE) == 0 {
            return by_address;
        }
        if let Some(number) = known_number(block) {
            return number;
        }
        if is_hashed_by(class, hash) { give_number(object) } else { by_address }
    }
}

/// For an object that has none.
unsafe fn give_number(object: *mut ffi::PyObject) -> isize {
    // SAFETY: as above. A class's name is a C string.
    unsafe {
        let by_address = (originals().hash_by_address)(object);
        if originals().older.contains(&(object as usize)) {
            return by_address;
        }
        let number = next_number(Python::assume_attached(), CStr::from_ptr((*ffi::Py_TYPE(object)).tp_name));
        keep_number(block_of(object), number.unwrap_or(by_address))
    }
}

/// What the hash of a plain object would be, had its class not been given a `__hash__` of its own.
#[pyfunction]
pub fn hash_by_number(object: &Bound<PyAny>) -> isize {
    // SAFETY: the object is alive, and the interpreter's lock is held.
    unsafe { known_number(block_of(object.as_ptr())).unwrap_or_else(|| give_number(object.as_ptr())) }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Hashing {
    Repeatable,
    /// By the address of something that is never freed.
    ByFixedAddress,
    ByAddress,
}

/// For an object that has been hashed. It runs no Python code, and so takes a class's own hash to be repeatable.
pub(crate) unsafe fn hashing_of(object: *mut ffi::PyObject) -> Hashing {
    // SAFETY: as above.
    unsafe { hashing_within(object, MAX_DEPTH) }
}

unsafe fn hashing_within(object: *mut ffi::PyObject, depth: usize) -> Hashing {
    // SAFETY: as above.
    unsafe {
        let of_part = |part| if depth == 0 { Hashing::Repeatable } else { hashing_within(part, depth - 1) };
        let (class, by_address) = (ffi::Py_TYPE(object), originals().hash_by_address);
        if ffi::PyTuple_Check(object) != 0 && ffi::PyTuple_Type.tp_hash.is_some_and(|it| is_hashed_by(class, it)) {
            let items = (0..ffi::PyTuple_GET_SIZE(object).min(MAX_ITEMS)).map(|at| ffi::PyTuple_GET_ITEM(object, at));
            return items.map(of_part).max().unwrap_or(Hashing::Repeatable);
        }
        if ffi::PyFrozenSet_Check(object) != 0 {
            let members = crate::sets::next_members(object.cast(), MAX_SLOTS).take(MAX_ITEMS as usize);
            return members.map(of_part).max().unwrap_or(Hashing::Repeatable);
        }
        if ffi::PyCFunction_Check(object) != 0 {
            let owner = ffi::PyCFunction_GetSelf(object);
            let is_fixed = owner.is_null() || ffi::PyModule_Check(owner) != 0;
            return if is_fixed { Hashing::ByFixedAddress } else { Hashing::ByAddress };
        }
        match is_hashed_by(class, hash).then(|| known_number(block_of(object))) {
            Some(None) => Hashing::ByFixedAddress,
            Some(Some(number)) if number == by_address(object) => Hashing::ByAddress,
            None if is_hashed_by(class, by_address) => Hashing::ByAddress,
            None if is_native_number(class) && ffi::PyObject_Hash(object) == by_address(object) => Hashing::ByAddress,
            _ => Hashing::Repeatable,
        }
    }
}

/// Such a class hashes its NaNs by their addresses.
unsafe fn is_native_number(class: *mut ffi::PyTypeObject) -> bool {
    // SAFETY: as above.
    unsafe {
        ffi::PyType_HasFeature(class, ffi::Py_TPFLAGS_IMMUTABLETYPE) != 0
            && (*class).tp_as_number.as_ref().is_some_and(|slots| slots.nb_float.is_some())
    }
}

/// For an older class, of which a numbered object has become an instance.
unsafe extern "C" fn hash_unless_numbered(object: *mut ffi::PyObject) -> isize {
    // SAFETY: as above.
    unsafe { known_number(block_of(object)).unwrap_or_else(|| (originals().hash_by_address)(object)) }
}

/// As Python does it, but for the number of the method's owner in place of its address.
unsafe extern "C" fn hash_method(method: *mut ffi::PyObject) -> isize {
    unsafe extern "C" {
        fn PyMethod_Function(method: *mut ffi::PyObject) -> *mut ffi::PyObject;
        fn PyMethod_Self(method: *mut ffi::PyObject) -> *mut ffi::PyObject;
    }
    // SAFETY: as above. Nothing inherits from the class of methods.
    match unsafe { (hash(PyMethod_Self(method)), ffi::PyObject_Hash(PyMethod_Function(method))) } {
        (_, -1) => -1,
        (owner, function) if owner ^ function == -1 => -2,
        (owner, function) => owner ^ function,
    }
}

/// An object keeps its hash, whichever way its two classes would have hashed it.
unsafe extern "C" fn change_class(
    object: *mut ffi::PyObject,
    class: *mut ffi::PyObject,
    closure: *mut c_void,
) -> c_int {
    // SAFETY: as above. Python allows the change only between classes with one layout.
    unsafe {
        let was_numbered = is_hashed_by(ffi::Py_TYPE(object), hash);
        if (originals().set_class)(object, class, closure) != 0 {
            return -1;
        }
        let (block, class) = (block_of(object), ffi::Py_TYPE(object));
        if !was_numbered && is_hashed_by(class, hash) {
            keep_number(block, (originals().hash_by_address)(object));
        } else if known_number(block).is_some() && is_hashed_by(class, originals().hash_by_address) {
            (*class).tp_hash = Some(hash_unless_numbered);
        }
        0
    }
}

/// Each class is counted apart in each function, so that what only a cold worker does shifts nothing.
fn next_number(py: Python, class: &CStr) -> Option<isize> {
    Some(recorder()?.next_number(site_of_object(py, class)?)? as isize & isize::MAX)
}

pub fn site_of_object(py: Python, class: &CStr) -> Option<Site> {
    // SAFETY: the thread is attached, and the frame is borrowed or null.
    let frame = unsafe { Bound::from_borrowed_ptr_or_opt(py, ffi::PyEval_GetFrame().cast()) }?;
    let function = frame.getattr(intern!(py, "f_code")).ok()?.getattr(intern!(py, "co_name")).ok()?;
    Some(Site::of(&(class.to_bytes(), function.extract::<&str>().ok()?)))
}
