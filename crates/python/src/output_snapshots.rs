//! Chains of deltas that go on from an image: see the `snapshot` crate.

use std::ffi::{OsString, c_int};
use std::os::fd::BorrowedFd;
use std::path::PathBuf;

use pyo3::exceptions::PyBufferError;
use pyo3::types::PyDict;
use pyo3::{ffi, prelude::*};
use rustix::fs::{FileType, fcntl_getfl, fstat};
use upwell_snapshot::{OutputSnapshot, Tracking};

use crate::gate::{self, Gated};
use crate::images::{Buffers, Resumed, declined, options_of};

#[pyclass(module = "upwell._native")]
pub struct OutputSnapshotter {
    output_snapshotter: upwell_snapshot::OutputSnapshotter,
    /// Of its last delta.
    views: usize,
}

impl OutputSnapshotter {
    fn unviewed(&mut self) -> PyResult<&mut upwell_snapshot::OutputSnapshotter> {
        let is_viewed = || PyBufferError::new_err("there is still a view of its last delta");
        (self.views == 0).then_some(&mut self.output_snapshotter).ok_or_else(is_viewed)
    }
}

#[pyclass(module = "upwell._native", frozen, get_all)]
pub struct Delta {
    size: usize,
    has_new_needs: bool,
    pause_s: f64,
    stopping_s: f64,
    survey_s: f64,
    pages_s: f64,
    compared_pages: usize,
    changed_pages: usize,
}

#[pymethods]
impl OutputSnapshotter {
    #[new]
    #[pyo3(signature = (*, compares_all = false))]
    fn new(compares_all: bool) -> Self {
        let tracking = if compares_all { Tracking::Scan } else { Tracking::Faults };
        OutputSnapshotter { output_snapshotter: upwell_snapshot::OutputSnapshotter::new(tracking), views: 0 }
    }

    fn begin(&mut self, py: Python, indexes: Vec<Bound<PyAny>>) -> PyResult<()> {
        self.unviewed()?.begin(&Buffers::of(&indexes)?.slices()).map_err(|why| declined(py, why))
    }

    fn end(&mut self) -> PyResult<()> {
        self.unviewed().map(upwell_snapshot::OutputSnapshotter::end)
    }

    #[getter]
    fn has_base(&self) -> bool {
        self.output_snapshotter.has_base()
    }

    #[getter]
    fn chain_bytes(&self) -> usize {
        self.output_snapshotter.chain_bytes()
    }

    #[getter]
    fn requirements(&self) -> Option<Vec<u8>> {
        self.output_snapshotter.requirements().map(|requirements| requirements.encode())
    }

    unsafe fn __getbuffer__(this: Bound<Self>, view: *mut ffi::Py_buffer, flags: c_int) -> PyResult<()> {
        let mut own = this.try_borrow_mut()?;
        let delta = own.output_snapshotter.last_delta();
        let (start, bytes) = (delta.as_ptr().cast_mut().cast(), delta.len() as isize);
        // SAFETY: the view is read-only and keeps this alive, and nothing changes the delta while there is one.
        if unsafe { ffi::PyBuffer_FillInfo(view, this.as_ptr(), start, bytes, 1, flags) } != 0 {
            return Err(PyErr::fetch(this.py()));
        }
        own.views += 1;
        Ok(())
    }

    unsafe fn __releasebuffer__(&mut self, _view: *mut ffi::Py_buffer) {
        self.views -= 1;
    }

    /// It keeps the interpreter's lock, and runs no Python.
    #[pyo3(signature = (attachment = &[][..], *, gated = None, **options))]
    pub fn take<'py>(
        &mut self,
        py: Python<'py>,
        attachment: &[u8],
        gated: Gated,
        options: Option<&Bound<PyDict>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let options = options_of(options)?;
        let process = std::process::id();
        let output_snapshotter = self.unviewed()?;
        // SAFETY: the caller answers for what it leaves out.
        let output_snapshot = gate::capture(
            gated,
            options,
            |options| unsafe { output_snapshotter.take(options, attachment) },
            |it| if let OutputSnapshot::Resumed(it) = it { Some(it) } else { None },
        )?;
        let delta = match output_snapshot.map_err(|why| declined(py, why))? {
            OutputSnapshot::Taken(delta) => delta,
            OutputSnapshot::Resumed(resumed) => {
                return Ok(Bound::new(py, Resumed::of(py, resumed, process))?.into_any());
            }
        };
        let figures = delta.figures;
        let delta = Delta {
            size: delta.bytes.len(),
            has_new_needs: delta.has_new_needs,
            pause_s: figures.pause.as_secs_f64(),
            stopping_s: figures.stopping.as_secs_f64(),
            survey_s: figures.survey.as_secs_f64(),
            pages_s: figures.pages.as_secs_f64(),
            compared_pages: figures.compared_pages,
            changed_pages: figures.changed_pages,
        };
        Ok(Bound::new(py, delta)?.into_any())
    }
}

#[pyfunction]
pub fn read_without_yielding(path: &str) -> std::io::Result<Vec<u8>> {
    std::fs::read(path)
}

#[pyclass(module = "upwell._native", frozen, get_all)]
pub struct OpenDescriptor {
    number: c_int,
    path: OsString,
    flags: u32,
    /// It is a regular file, and has a name.
    is_file: bool,
    identity: (u64, u64),
}

/// Beside a busy thread, each call of Python's own would cost a wait of 5 ms for the interpreter.
#[pyfunction]
pub fn open_descriptors() -> std::io::Result<Vec<OpenDescriptor>> {
    let describe = |link: PathBuf| {
        let number = link.file_name()?.to_str()?.parse().ok()?;
        // SAFETY: if another thread has closed it, these calls only fail or describe another.
        let descriptor = unsafe { BorrowedFd::borrow_raw(number) };
        let (status, flags) = (fstat(descriptor).ok()?, fcntl_getfl(descriptor).ok()?.bits());
        let is_file = FileType::from_raw_mode(status.st_mode) == FileType::RegularFile && status.st_nlink > 0;
        let path = std::fs::read_link(link).ok()?.into();
        Some(OpenDescriptor { number, path, flags, is_file, identity: (status.st_dev, status.st_ino) })
    };
    upwell_interpose::exempt(|| {
        let links: Vec<_> = std::fs::read_dir("/proc/self/fd")?.flatten().map(|entry| entry.path()).collect();
        Ok(links.into_iter().filter_map(describe).collect())
    })
}
