//! Tells that some objects are just as they were, without touching the objects that they refer to.

use std::ffi::{c_int, c_void};
use std::{mem, ptr, slice};

use pyo3::exceptions::PyValueError;
use pyo3::{ffi, prelude::*};
use rustc_hash::FxHashSet;

/// Of a part's references and fields. To compare more would take longer than the caller's own way.
const MAX_WORDS: usize = 2048;

#[derive(Clone, Copy)]
enum Reading {
    References,
    /// With its type, its keys and its fields.
    Whole,
    /// Its type, its size, and so many of its first bytes.
    Buffer(usize),
}

struct Entry {
    address: usize,
    reading: Reading,
    /// Where its words end.
    end: usize,
}

/// The *holders* are kept alive, and their *parts* are not. An earlier entry refers to each part, so as long as the
/// entries before one are unchanged, its address is that of a live object.
#[pyclass(frozen, module = "upwell._native")]
pub struct Outline {
    entries: Vec<Entry>,
    words: Vec<usize>,
    /// With the numbers and strings in the parts, so that no others take their addresses.
    _kept: Vec<Py<PyAny>>,
}

#[pymethods]
impl Outline {
    #[new]
    fn new(holders: Vec<Bound<PyAny>>, parts: Vec<(Bound<PyAny>, Option<usize>)>) -> PyResult<Self> {
        let (mut entries, mut words, mut kept) = (Vec::new(), Vec::new(), Vec::new());
        let mut reached = FxHashSet::default();
        let holders = holders.iter().map(|it| (it, Reading::References));
        for (object, reading) in
            holders.chain(parts.iter().map(|it| (&it.0, it.1.map_or(Reading::Whole, Reading::Buffer))))
        {
            let (address, start) = (object.as_ptr().expose_provenance(), words.len());
            let is_holder = matches!(reading, Reading::References);
            if !is_holder && !reached.contains(&address) {
                return Err(PyValueError::new_err("nothing ahead of this part refers to it"));
            }
            // SAFETY: the object is alive, and so are those that it refers to, since no Python code runs meanwhile.
            unsafe {
                let is_read = read(object.as_ptr(), reading, &mut |word, is_reference| {
                    words.push(word);
                    reached.extend(is_reference.then_some(word));
                    let referent = ptr::with_exposed_provenance_mut(word);
                    if is_reference && !is_holder && is_atom(referent) {
                        kept.push(Bound::from_borrowed_ptr(object.py(), referent).unbind());
                    }
                    is_holder || words.len() - start <= MAX_WORDS
                });
                if !is_read {
                    return Err(PyValueError::new_err("this part is too large, or is in pieces"));
                }
            }
            kept.extend(is_holder.then(|| object.clone().unbind()));
            entries.push(Entry { address, reading, end: words.len() });
        }
        Ok(Outline { entries, words, _kept: kept })
    }

    fn is_unchanged(&self, _attached: Python) -> bool {
        let mut start = 0;
        self.entries.iter().all(|&Entry { address, reading, end }| {
            let mut words = self.words[mem::replace(&mut start, end)..end].iter();
            let object = ptr::with_exposed_provenance_mut(address);
            // SAFETY: it is a holder, or an entry that has just been found unchanged refers to it.
            (unsafe { read(object, reading, &mut |word, _| words.next() == Some(&word)) }) && words.next().is_none()
        })
    }
}

unsafe fn is_atom(object: *mut ffi::PyObject) -> bool {
    use ffi::*;
    let atoms = [
        &raw mut PyLong_Type,
        &raw mut PyFloat_Type,
        &raw mut PyComplex_Type,
        &raw mut PyUnicode_Type,
        &raw mut PyBytes_Type,
        &raw mut PyRange_Type,
    ];
    // SAFETY: the object is alive.
    atoms.contains(&unsafe { Py_TYPE(object) })
}

/// Gives each word to `take`, with whether it is a reference, until that returns false. Returns whether all were taken.
/// The type comes first, so nothing more is read of an object that has come to have another.
///
/// # Safety
/// The object is alive, and the thread has the interpreter.
unsafe fn read<F: FnMut(usize, bool) -> bool>(object: *mut ffi::PyObject, reading: Reading, take: &mut F) -> bool {
    unsafe extern "C" fn visit<F: FnMut(usize, bool) -> bool>(
        referent: *mut ffi::PyObject,
        take: *mut c_void,
    ) -> c_int {
        // SAFETY: it is the argument of `read`.
        c_int::from(!unsafe { (*take.cast::<F>())(referent.expose_provenance(), true) })
    }
    // SAFETY: the caller's promise. Each access is one that the object's type allows.
    unsafe {
        let kind = ffi::Py_TYPE(object);
        let traverse = |take: &mut F| {
            let traverse = (*kind).tp_traverse.filter(|_| ffi::PyObject_IS_GC(object) != 0);
            traverse.is_none_or(|traverse| traverse(object, visit::<F>, ptr::from_mut(take).cast()) == 0)
        };
        match reading {
            Reading::References => traverse(take),
            _ if !take(kind.addr(), false) => false,
            Reading::Buffer(max_bytes) => {
                let mut view = ffi::Py_buffer::new();
                if ffi::PyObject_GetBuffer(object, &raw mut view, ffi::PyBUF_SIMPLE) != 0 {
                    ffi::PyErr_Clear();
                    return false;
                }
                let size_bytes = view.len as usize;
                let bytes = if size_bytes == 0 { &[] } else { slice::from_raw_parts(view.buf.cast(), size_bytes) };
                let (words, rest) = bytes[..size_bytes.min(max_bytes)].as_chunks();
                let mut words =
                    words.iter().copied().map(usize::from_ne_bytes).chain(rest.iter().map(|it| (*it).into()));
                let is_taken = take(size_bytes, false) && words.all(|word| take(word, false));
                ffi::PyBuffer_Release(&raw mut view);
                is_taken
            }
            Reading::Whole if ffi::PyDict_Check(object) != 0 && !read_keys(object, take) => false,
            Reading::Whole if is_container(object) => traverse(take),
            Reading::Whole => {
                let count = ((*kind).tp_basicsize as usize - size_of::<ffi::PyObject>()) / size_of::<usize>();
                let fields = slice::from_raw_parts(object.add(1).cast::<usize>(), count);
                fields.iter().all(|word| take(*word, false)) && traverse(take)
            }
        }
    }
}

/// Its fields say only how its items are stored.
unsafe fn is_container(object: *mut ffi::PyObject) -> bool {
    use ffi::*;
    // SAFETY: the object is alive.
    unsafe { PyDict_CheckExact(object) | PyList_CheckExact(object) | PyTuple_CheckExact(object) != 0 }
}

/// The collector is not shown those that are strings.
unsafe fn read_keys(dictionary: *mut ffi::PyObject, take: &mut impl FnMut(usize, bool) -> bool) -> bool {
    let (mut place, mut key) = (0, ptr::null_mut());
    // SAFETY: it is a live dictionary, and nothing changes it meanwhile.
    while unsafe { ffi::PyDict_Next(dictionary, &raw mut place, &raw mut key, ptr::null_mut()) } != 0 {
        if !take(key.expose_provenance(), true) {
            return false;
        }
    }
    true
}
