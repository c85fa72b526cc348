//! The layout of a set's hash table, which decides the order of its members now and later, and which pickle forgets.
//!
//! That order depends on the table's size, on collisions with members that have since left, and on where the last
//! `pop` stopped. None of it can be set from Python.

use std::{ptr, slice};

use pyo3::exceptions::{PyMemoryError, PyTypeError};
use pyo3::types::{PyBytes, PyList, PySet};
use pyo3::{ffi, prelude::*};

/// A layout is the `pop` finger, then a byte for each slot, then a checksum of the members' hashes.
const WORD_BYTES: usize = 8;
const EMPTY: u8 = 0;
const DELETED: u8 = 1;
const MEMBER: u8 = 2;
/// No object has this hash. It marks a slot whose member has left.
const DELETED_HASH: ffi::Py_hash_t = -1;

/// The members in the order of their slots, and the layout.
#[pyfunction]
pub fn set_layout<'py>(set: &Bound<'py, PyAny>) -> PyResult<(Bound<'py, PyList>, Bound<'py, PyBytes>)> {
    let raw = raw_set(set)?;
    // SAFETY: it is a set, and no Python code runs while its table is borrowed.
    let (finger, table) = unsafe { ((*raw).finger, table_of(raw)) };
    let entries = || table.iter().filter(|entry| slot_of(entry) == MEMBER);
    // SAFETY: the set holds its members.
    let members: Vec<_> = entries().map(|entry| unsafe { Bound::from_borrowed_ptr(set.py(), entry.key) }).collect();
    let mut layout = (finger as u64).to_le_bytes().to_vec();
    layout.extend(table.iter().map(slot_of));
    layout.extend(checksum(entries().map(|entry| entry.hash)));
    Ok((PyList::new(set.py(), members)?, PyBytes::new(set.py(), &layout)))
}

/// Gives a set the members and the layout that `set_layout` found. If their hashes are not what they were then, it
/// returns false and changes nothing.
#[pyfunction]
pub fn lay_out_set(set: &Bound<PyAny>, members: Vec<Bound<PyAny>>, layout: &[u8]) -> PyResult<bool> {
    let (raw, deleted) = (raw_set(set)?, deleted_key(set.py())?);
    let hashes = members.iter().map(|member| member.hash()).collect::<PyResult<Vec<_>>>()?;
    let Some((finger, rest)) = layout.split_first_chunk::<WORD_BYTES>() else { return Ok(false) };
    let Some((slots, sum)) = rest.split_last_chunk::<WORD_BYTES>() else { return Ok(false) };
    let count = |kind| slots.iter().filter(|slot| **slot == kind).count();
    let (used, fill) = (count(MEMBER), count(MEMBER) + count(DELETED));
    let is_table = slots.len().is_power_of_two() && slots.len() >= ffi::PySet_MINSIZE && fill < slots.len();
    if !is_table || used != members.len() || *sum != checksum(hashes.iter().copied()) {
        return Ok(false);
    }

    let mut incoming = members.into_iter().zip(hashes);
    let entry_for = |slot: &u8| match *slot {
        MEMBER => incoming.next().map(|(member, hash)| ffi::setentry { key: member.into_ptr(), hash }).unwrap(),
        DELETED => ffi::setentry { key: deleted, hash: DELETED_HASH },
        _ => ffi::setentry { key: ptr::null_mut(), hash: 0 },
    };
    // SAFETY: it is a set, and this keeps what `setobject.c` expects: a table of a power of two with an empty slot,
    // inside the set if it is of the least size and otherwise from `PyMem`, which owns its members. No Python code runs
    // until the set is whole again, since the old members are released last.
    unsafe {
        let (old, small) = ((*raw).table, (&raw mut (*raw).smalltable).cast::<ffi::setentry>());
        let is_small = slots.len() == ffi::PySet_MINSIZE;
        let table = if is_small { small } else { ffi::PyMem_Calloc(slots.len(), size_of::<ffi::setentry>()).cast() };
        if table.is_null() {
            return Err(PyMemoryError::new_err(()));
        }
        let outgoing = table_of(raw).iter().filter(|entry| slot_of(entry) == MEMBER);
        let outgoing: Vec<_> = outgoing.map(|entry| Bound::from_owned_ptr(set.py(), entry.key)).collect();
        slots.iter().map(entry_for).enumerate().for_each(|(place, entry)| table.add(place).write(entry));
        if old != small {
            ffi::PyMem_Free(old.cast());
        }
        ((*raw).table, (*raw).mask) = (table, slots.len() as isize - 1);
        ((*raw).used, (*raw).fill) = (used as isize, fill as isize);
        // A frozen set's own hash is worked out again when it is wanted.
        ((*raw).finger, (*raw).hash) = (u64::from_le_bytes(*finger) as isize, -1);
        drop(outgoing);
    }
    Ok(true)
}

/// Those in so many slots, from where `pop` would look next.
///
/// # Safety
/// As for `table_of`.
pub unsafe fn next_members(set: *mut ffi::PySetObject, slots: usize) -> impl Iterator<Item = *mut ffi::PyObject> {
    // SAFETY: the caller's promise.
    let (before, after) = unsafe { table_of(set).split_at(((*set).finger & (*set).mask) as usize) };
    after.iter().chain(before).take(slots).filter(|entry| slot_of(entry) == MEMBER).map(|entry| entry.key)
}

fn raw_set(set: &Bound<PyAny>) -> PyResult<*mut ffi::PySetObject> {
    // SAFETY: it is a live object.
    let is_set = unsafe { ffi::PyAnySet_Check(set.as_ptr()) } != 0;
    is_set.then(|| set.as_ptr().cast()).ok_or_else(|| PyTypeError::new_err("expected a set"))
}

/// # Safety
/// `set` must be a set, which must not change while the result is in use.
unsafe fn table_of<'a>(set: *mut ffi::PySetObject) -> &'a [ffi::setentry] {
    // SAFETY: a set's table has one slot more than its mask.
    unsafe { slice::from_raw_parts((*set).table, (*set).mask as usize + 1) }
}

fn slot_of(entry: &ffi::setentry) -> u8 {
    match entry.hash {
        _ if entry.key.is_null() => EMPTY,
        DELETED_HASH => DELETED,
        _ => MEMBER,
    }
}

/// The static object that CPython leaves in a deleted slot, which not every version exports.
fn deleted_key(py: Python) -> PyResult<*mut ffi::PyObject> {
    let set = PySet::new(py, [0])?;
    set.discard(0)?;
    // SAFETY: it is a set, which nothing else has seen. Zero's hash is zero, and so its slot is the first.
    Ok(unsafe { table_of(set.as_ptr().cast())[0].key })
}

fn checksum(hashes: impl Iterator<Item = ffi::Py_hash_t>) -> [u8; WORD_BYTES] {
    const ODD_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    hashes.fold(0u64, |sum, hash| (sum.rotate_left(29) ^ hash as u64).wrapping_mul(ODD_MULTIPLIER)).to_le_bytes()
}
