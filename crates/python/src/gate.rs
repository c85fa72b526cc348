//! The gate that holds a worker's outputs back for cuts of its process.

use std::os::fd::{FromRawFd, OwnedFd, RawFd};

use parking_lot::Mutex;
use pyo3::exceptions::PyRuntimeError;
use pyo3::types::{PyDict, PyTuple};
use pyo3::{ffi, intern, prelude::*};
use upwell_client as client;
use upwell_protocol::{BlobId, Set};

use crate::host::OrRaise;
use crate::images::Resumed;
use crate::payload::{self, Source};
use crate::session::Session;

/// It is used by several threads, but only one takes cuts.
#[pyclass(frozen, module = "upwell._native")]
pub struct Gate {
    session: Py<Session>,
    sealed: Mutex<Option<client::Sealed>>,
    /// Those that the last cut has. A blob never changes, so the next need not read them again.
    loans: Mutex<Set<(BlobId, (usize, usize))>>,
}

impl Gate {
    fn client(&self) -> client::Gate<'_> {
        client::Gate(&self.session.get().client)
    }
}

/// Keeps finalizers from running, since one might want the session.
struct NoCollections(bool);

impl NoCollections {
    fn begin(_: Python) -> Self {
        // SAFETY: the interpreter's lock is held.
        NoCollections(unsafe { ffi::PyGC_Disable() } != 0)
    }
}

impl Drop for NoCollections {
    fn drop(&mut self) {
        if self.0 {
            // SAFETY: it still is.
            unsafe { ffi::PyGC_Enable() };
        }
    }
}

#[pymethods]
impl Gate {
    #[new]
    fn new(session: Py<Session>) -> Self {
        Gate { session, sealed: None.into(), loans: Mutex::default() }
    }

    fn arm(&self) -> PyResult<()> {
        self.client().arm().or_raise()
    }

    fn open(&self) -> PyResult<()> {
        self.client().open().or_raise()
    }

    fn give_up(&self) -> PyResult<()> {
        let sealed = self.sealed.lock().take();
        sealed.map_or(Ok(()), |sealed| self.client().give_up(sealed)).or_raise()
    }

    #[getter]
    fn changes(&self) -> PyResult<u64> {
        self.client().changes().or_raise()
    }

    fn exempt_thread(&self) {
        self.client().exempt_thread();
    }

    fn await_need(&self, py: Python) -> PyResult<bool> {
        self.client().await_need(&self.session.get().host(py)).or_raise()
    }

    #[pyo3(signature = (*, is_thorough=false))]
    fn settle(&self, py: Python, is_thorough: bool) -> PyResult<()> {
        self.client().settle(&self.session.get().host(py), is_thorough).or_raise()
    }

    fn may_cut(&self) -> PyResult<bool> {
        self.client().may_cut().or_raise()
    }

    fn cut<'py>(
        &self,
        capture: &Bound<'py, PyAny>,
        args: &Bound<'py, PyTuple>,
        options: &Bound<'py, PyDict>,
        changes: u64,
    ) -> PyResult<Option<Bound<'py, PyAny>>> {
        let py = capture.py();
        if !self.client().await_blobs(&self.session.get().host(py)).or_raise()? {
            return Ok(None);
        }
        let _collections = NoCollections::begin(py);
        let Some(frozen) = self.client().freeze(changes).or_raise()? else { return Ok(None) };
        let capture = || {
            let left = options.as_any().get_item(intern!(py, "leave_fds"))?;
            left.call_method1(intern!(py, "extend"), (&frozen.holdings().descriptors,))?;
            options.set_item(intern!(py, "copy_ranges"), frozen.holdings().ranges())?;
            let earlier = self.loans.lock();
            let unchanged = frozen.holdings().loans.iter().filter(|it| earlier.contains(it)).map(|(_, range)| *range);
            options.set_item(intern!(py, "unchanged_ranges"), Vec::from_iter(unchanged))?;
            drop(earlier);
            capture.call(args, Some(options))
        };
        let outcome = capture();
        let Some(resumed) = outcome.as_ref().ok().and_then(|outcome| outcome.cast::<Resumed>().ok()) else {
            *self.sealed.lock() = Some(frozen.thaw());
            return outcome.map(Some);
        };
        let take_over = || {
            let descriptors: [RawFd; 2] = resumed.getattr(intern!(py, "fds"))?.extract()?;
            // SAFETY: the restore has just opened them for this process, and nothing else knows their numbers.
            let descriptors = descriptors.map(|descriptor| unsafe { OwnedFd::from_raw_fd(descriptor) });
            let note: Vec<u8> = resumed.getattr(intern!(py, "note"))?.extract()?;
            self.loans.lock().clear();
            frozen.resume(&note, descriptors).or_raise()
        };
        if let Err(error) = take_over() {
            // Its threads must not go on with no session.
            eprintln!("a restored worker could not take over its session: {error}");
            crate::script::traps::exit_now(1);
        }
        outcome.map(Some)
    }

    #[pyo3(signature = (link, *, is_base))]
    fn send(&self, link: &Bound<PyAny>, is_base: bool) -> PyResult<bool> {
        let source = Source::new(Some(&self.session.get().client), link)?;
        let sealed = self.sealed.lock().take().ok_or_else(|| PyRuntimeError::new_err("no cut has been taken"))?;
        *self.loans.lock() = sealed.holdings.loans.iter().copied().collect();
        self.client().send(&self.session.get().host(link.py()), sealed, &source.outgoing(), is_base).or_raise()
    }

    fn take_deltas<'py>(&self, py: Python<'py>) -> PyResult<Vec<Bound<'py, PyAny>>> {
        let open = |delta| payload::to_python(py, self.session.get().client.open(delta).or_raise()?);
        self.client().take_deltas().or_raise()?.into_iter().map(open).collect()
    }
}
