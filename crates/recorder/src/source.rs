//! A payload that is about to be sent, as Python holds it.

use pyo3::buffer::PyUntypedBuffer;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyList};
use upwell_client::Outgoing;
use upwell_protocol::ObjectId;

/// Keeps alive, and in place, all that an [`Outgoing`] points to.
pub enum Source<'py> {
    Plain(Bound<'py, PyBytes>),
    Full { tag: u8, stream: Vec<Piece<'py>>, buffers: Vec<Piece<'py>>, refs: HeldRefs<'py> },
}

#[derive(Default)]
pub struct HeldRefs<'py> {
    pub objects: Vec<Bound<'py, PyAny>>,
    pub ids: Vec<ObjectId>,
}

pub enum Piece<'py> {
    Bytes(Bound<'py, PyBytes>),
    Buffer(PyUntypedBuffer),
}

impl<'py> Source<'py> {
    pub fn without_refs(payload: &Bound<'py, PyAny>) -> PyResult<Self> {
        Self::new(payload, |_| Ok(HeldRefs::default()))
    }

    /// `hold` is given the list of its refs.
    pub fn new(
        payload: &Bound<'py, PyAny>,
        hold: impl FnOnce(Bound<'py, PyList>) -> PyResult<HeldRefs<'py>>,
    ) -> PyResult<Self> {
        if let Ok(bytes) = payload.cast::<PyBytes>() {
            return Ok(Source::Plain(bytes.clone()));
        }
        let (tag, stream, buffers, refs): (u8, Bound<PyList>, Bound<PyList>, Bound<PyList>) = payload.extract()?;
        let pieces = |list: Bound<'py, PyList>| list.iter().map(Piece::new).collect::<PyResult<_>>();
        let refs = hold(refs)?;
        Ok(Source::Full { tag, stream: pieces(stream)?, buffers: pieces(buffers)?, refs })
    }

    pub fn outgoing(&self) -> Outgoing<'_> {
        match self {
            Source::Plain(bytes) => Outgoing::plain(bytes.as_bytes()),
            Source::Full { tag, stream, buffers, refs } => Outgoing {
                tag: *tag,
                stream: stream.iter().map(Piece::bytes).collect(),
                buffers: buffers.iter().map(Piece::bytes).collect(),
                refs: refs.ids.clone(),
            },
        }
    }
}

impl<'py> Piece<'py> {
    fn new(object: Bound<'py, PyAny>) -> PyResult<Self> {
        if let Ok(bytes) = object.cast::<PyBytes>() {
            return Ok(Piece::Bytes(bytes.clone()));
        }
        let buffer = PyUntypedBuffer::get(&object)?;
        if !buffer.is_c_contiguous() && !buffer.is_fortran_contiguous() {
            return Err(PyValueError::new_err("a payload's buffers must be contiguous"));
        }
        Ok(Piece::Buffer(buffer))
    }

    fn bytes(&self) -> &[u8] {
        match self {
            Piece::Bytes(bytes) => bytes.as_bytes(),
            Piece::Buffer(buffer) if buffer.len_bytes() == 0 => &[],
            // SAFETY: the buffer is contiguous, and its exporter keeps it in place until it is released. The bytes are
            // only copied and hashed, so a user's thread that writes to them meanwhile spoils nothing but that value.
            Piece::Buffer(buffer) => unsafe { std::slice::from_raw_parts(buffer.buf_ptr().cast(), buffer.len_bytes()) },
        }
    }
}
