//! Pickles and unpickles the simplest values, for which setting up Python's own pickler is most of the cost.
//!
//! A simple value is `None`, a `bool`, an `int` of 64 bits with or without a sign, a `float`, a short `str` or `bytes`,
//! or a tuple of up to three of those. The opcodes are those that `pickle` would choose, so either side can read the
//! other's work, and digests agree.

use pyo3::types::{PyBool, PyBytes, PyFloat, PyInt, PyList, PyString, PyTuple};
use pyo3::{IntoPyObjectExt, ffi, prelude::*};
use upwell_client::pickle_opcodes as op;

pub const HEADER: [u8; 2] = [op::PROTO, 5];
/// The opcode that makes a tuple of each length.
const TUPLES: [u8; 4] = [op::EMPTY_TUPLE, op::TUPLE1, op::TUPLE2, op::TUPLE3];

#[pyfunction]
pub fn pickle_simple<'py>(value: &Bound<'py, PyAny>) -> Option<Bound<'py, PyBytes>> {
    let mut stream = Vec::with_capacity(64);
    stream.extend(HEADER);
    if let Ok(tuple) = value.cast_exact::<PyTuple>() {
        let maker = *TUPLES.get(tuple.len())?;
        tuple.iter_borrowed().try_for_each(|item| write_scalar(&item, &mut stream))?;
        stream.push(maker);
    } else {
        write_scalar(value, &mut stream)?;
    }
    stream.push(op::STOP);
    Some(PyBytes::new(value.py(), &stream))
}

fn write_scalar(value: &Bound<PyAny>, stream: &mut Vec<u8>) -> Option<()> {
    if value.is_exact_instance_of::<PyInt>() {
        // Hashes and seeds are unsigned. Extracting one as signed would raise an error, which costs more than all this.
        let mut overflow = 0;
        // SAFETY: `value` is an `int`, for which this raises nothing.
        let signed = unsafe { ffi::PyLong_AsLongLongAndOverflow(value.as_ptr(), &raw mut overflow) };
        write_int(if overflow == 0 { signed.into() } else { value.extract::<u64>().ok()?.into() }, stream);
    } else if value.is_none() {
        stream.push(op::NONE);
    } else if let Ok(truth) = value.cast_exact::<PyBool>() {
        stream.push(if truth.is_true() { op::NEWTRUE } else { op::NEWFALSE });
    } else if let Ok(float) = value.cast_exact::<PyFloat>() {
        stream.push(op::BINFLOAT);
        stream.extend(float.value().to_be_bytes());
    } else if let Ok(bytes) = value.cast_exact::<PyBytes>() {
        write_counted(op::SHORT_BINBYTES, bytes.as_bytes(), stream)?;
    } else {
        // A long text is turned down before it is encoded.
        let text = value.cast_exact::<PyString>().ok().filter(|text| text.len().is_ok_and(|chars| chars <= 255))?;
        write_counted(op::SHORT_BINUNICODE, text.to_str().ok()?.as_bytes(), stream)?;
    }
    Some(())
}

pub fn write_int(number: i128, stream: &mut Vec<u8>) {
    let (opcode, size_bytes) = match number {
        0..=0xff => (op::BININT1, 1),
        0x100..=0xffff => (op::BININT2, 2),
        _ if i32::try_from(number).is_ok() => (op::BININT, 4),
        _ => (op::LONG1, (129 - (number ^ (number >> 127)).leading_zeros()).div_ceil(8) as u8),
    };
    stream.push(opcode);
    stream.extend((opcode == op::LONG1).then_some(size_bytes));
    stream.extend(&number.to_le_bytes()[..size_bytes.into()]);
}

fn write_counted(opcode: u8, bytes: &[u8], stream: &mut Vec<u8>) -> Option<()> {
    stream.extend([opcode, u8::try_from(bytes.len()).ok()?]);
    stream.extend_from_slice(bytes);
    Some(())
}

/// Any other stream is left to the caller. Python ends a daemon thread by unwinding it, which no frame of ours
/// survives.
#[pyfunction]
pub fn unpickle_simple<'py>(stream: &Bound<'py, PyBytes>) -> Bound<'py, PyAny> {
    let py = stream.py();
    read_simple(py, stream.as_bytes()).unwrap_or_else(|| py.NotImplemented().into_bound(py))
}

#[pyfunction]
pub fn unpickle_all<'py>(payloads: &Bound<'py, PyList>) -> Option<Vec<Bound<'py, PyAny>>> {
    payloads.iter().map(|payload| read_simple(payloads.py(), payload.cast::<PyBytes>().ok()?.as_bytes())).collect()
}

fn read_simple<'py>(py: Python<'py>, stream: &[u8]) -> Option<Bound<'py, PyAny>> {
    let mut rest = stream.strip_prefix(&HEADER)?.strip_suffix(&[op::STOP])?;
    let mut items = Vec::new();
    while items.len() < TUPLES.len() {
        if rest == [TUPLES[items.len()]] {
            return PyTuple::new(py, items).ok().map(Bound::into_any);
        }
        let item = read_scalar(py, &mut rest)?;
        if rest.is_empty() && items.is_empty() {
            return Some(item);
        }
        items.push(item);
    }
    None
}

fn read_scalar<'py>(py: Python<'py>, rest: &mut &[u8]) -> Option<Bound<'py, PyAny>> {
    let opcode = *rest.split_off_first()?;
    let size_bytes = match opcode {
        op::NONE | op::NEWTRUE | op::NEWFALSE => 0,
        op::BININT1 => 1,
        op::BININT2 => 2,
        op::BININT => 4,
        op::BINFLOAT => 8,
        op::LONG1 | op::SHORT_BINBYTES | op::SHORT_BINUNICODE => usize::from(*rest.split_off_first()?),
        _ => return None,
    };
    let bytes = rest.split_off(..size_bytes)?;
    let number = |sign: i64| bytes.iter().rev().fold(sign, |number, byte| number << 8 | i64::from(*byte));
    let value = match opcode {
        op::NONE => Ok(py.None().into_bound(py)),
        op::NEWTRUE | op::NEWFALSE => (opcode == op::NEWTRUE).into_bound_py_any(py),
        op::BININT1 | op::BININT2 => number(0).into_bound_py_any(py),
        op::BININT | op::LONG1 if size_bytes <= 8 => number(-i64::from(bytes.last()? >> 7)).into_bound_py_any(py),
        op::LONG1 if let [low @ .., 0] = bytes => u64::from_le_bytes(low.try_into().ok()?).into_bound_py_any(py),
        op::BINFLOAT => f64::from_be_bytes(bytes.try_into().ok()?).into_bound_py_any(py),
        op::SHORT_BINBYTES => Ok(PyBytes::new(py, bytes).into_any()),
        op::SHORT_BINUNICODE => str::from_utf8(bytes).ok()?.into_bound_py_any(py),
        _ => return None,
    };
    value.ok()
}
