//! Tells that some objects are just as they were, without touching the objects that they refer to.

use std::ffi::{c_int, c_void};
use std::{mem, ptr, slice};

use pyo3::exceptions::PyIndexError;
use pyo3::types::PyList;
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

/// Some objects as they were. It keeps none of them alive.
#[derive(Default)]
struct Drawing {
    entries: Vec<Entry>,
    words: Vec<usize>,
    /// The numbers and strings in parts, so that no others take their addresses.
    atoms: Vec<Py<PyAny>>,
}

impl Drawing {
    /// Adds what the object refers to, to those that are `reached`. False if it cannot be read.
    fn add(&mut self, object: &Bound<PyAny>, reading: Reading, reached: &mut FxHashSet<usize>) -> bool {
        let (is_part, start) = (!matches!(reading, Reading::References), self.words.len());
        // SAFETY: the object is alive, and so are those that it refers to, since no Python code runs meanwhile.
        let is_read = unsafe {
            read(object.as_ptr(), reading, &mut |word, is_reference| {
                self.words.push(word);
                reached.extend(is_reference.then_some(word));
                let referent = ptr::with_exposed_provenance_mut(word);
                if is_reference && is_part && is_atom(referent) {
                    self.atoms.push(Bound::from_borrowed_ptr(object.py(), referent).unbind());
                }
                !is_part || self.words.len() - start <= MAX_WORDS
            })
        };
        self.entries.push(Entry { address: object.as_ptr().expose_provenance(), reading, end: self.words.len() });
        is_read
    }

    /// # Safety
    /// Each object is alive, provided that those before it are unchanged. The thread has the interpreter.
    unsafe fn is_unchanged(&self) -> bool {
        let mut start = 0;
        self.entries.iter().all(|&Entry { address, reading, end }| {
            let mut words = self.words[mem::replace(&mut start, end)..end].iter();
            let object = ptr::with_exposed_provenance_mut(address);
            // SAFETY: the caller's promise.
            (unsafe { read(object, reading, &mut |word, _| words.next() == Some(&word)) }) && words.next().is_none()
        })
    }
}

/// Its *holders* refer to some values, each of which has *parts*. A holder refers to a value's first part, and an
/// earlier part to each of the others. So as long as all before a part is unchanged, its address is a live object's.
#[pyclass(module = "upwell._native")]
pub struct Outline {
    holders: Drawing,
    values: Vec<Option<Drawing>>,
}

#[pymethods]
impl Outline {
    #[new]
    fn new(holders: Vec<Bound<PyAny>>, values: usize) -> Self {
        let (mut drawing, mut reached) = Default::default();
        holders.iter().for_each(|it| _ = Drawing::add(&mut drawing, it, Reading::References, &mut reached));
        Outline { holders: drawing, values: (0..values).map(|_| None).collect() }
    }

    fn draw(&mut self, value: usize, parts: Option<Vec<(Bound<PyAny>, Option<usize>)>>) -> PyResult<()> {
        let place = self.values.get_mut(value).ok_or_else(|| PyIndexError::new_err(value))?;
        let (mut drawing, mut reached) = (Drawing::default(), FxHashSet::default());
        let mut add = |(part, max_bytes): &(Bound<PyAny>, Option<usize>)| {
            let address = part.as_ptr().addr();
            (reached.contains(&address) || self.holders.words.contains(&address))
                && drawing.add(part, max_bytes.map_or(Reading::Whole, Reading::Buffer), &mut reached)
        };
        *place = parts.is_some_and(|parts| parts.iter().all(&mut add)).then_some(drawing);
        Ok(())
    }

    fn changed(&self, holders: &Bound<PyList>) -> Option<Vec<usize>> {
        let addresses = self.holders.entries.iter().map(|it| it.address);
        // SAFETY: the list keeps the holders alive, and the values are read only if those are unchanged.
        unsafe {
            (holders.iter().map(|it| it.as_ptr().addr()).eq(addresses) && self.holders.is_unchanged()).then_some(())?;
            let is_changed = |place: &usize| !self.values[*place].as_ref().is_some_and(|it| it.is_unchanged());
            Some((0..self.values.len()).filter(is_changed).collect())
        }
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
