//! A batch of submissions, as a context manager.
//!
//! A thread may leave a block without ending it, at an `await` or a `yield`. So code is inside a block only while the
//! frame that entered it is on the stack.

use parking_lot::Mutex;
use pyo3::types::PyTuple;
use pyo3::{intern, prelude::*};
use upwell_client as client;
use upwell_recorder::host::codes::stack;

/// Each open block's batch, by its address, and the frame that entered it. No Python code runs under this lock.
static BLOCKS: Mutex<Vec<(usize, Py<PyAny>)>> = Mutex::new(Vec::new());

/// Python may be interrupted between any two of its own instructions, but never between these and their block.
#[pyclass(frozen, subclass, module = "upwell._native")]
pub struct Batch(Py<PyAny>);

#[pymethods]
impl Batch {
    #[new]
    fn new(session: Py<PyAny>) -> Self {
        Batch(session)
    }

    fn __enter__(this: &Bound<Self>) -> PyResult<()> {
        let py = this.py();
        let frame = stack(py).find(|frame| !enters_for_its_caller(frame));
        this.get().0.call_method0(py, intern!(py, "begin_batch"))?;
        BLOCKS.lock().extend(frame.map(|frame| (this.as_ptr().addr(), frame.unbind())));
        Ok(())
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(this: &Bound<Self>, _exception: &Bound<PyTuple>) -> PyResult<()> {
        let py = this.py();
        let frames: Vec<_> = stack(py).collect();
        let mut blocks = BLOCKS.lock();
        // As a decorator, one batch may be open in several threads.
        let own = (0..blocks.len()).filter(|&at| blocks[at].0 == this.as_ptr().addr());
        let place = own.max_by_key(|&at| frames.iter().any(|frame| frame.is(&blocks[at].1)));
        let _ended = place.map(|at| blocks.remove(at));
        drop(blocks);
        this.get().0.call_method0(py, intern!(py, "end_batch")).map(drop)
    }
}

/// Makes a request, which waits for its save unless the calling code is inside a block.
pub fn request<T>(py: Python, client: &client::Session, make: impl FnOnce() -> T) -> T {
    let is_inside = || stack(py).any(|frame| BLOCKS.lock().iter().any(|(_, entered)| frame.is(entered)));
    if client.is_batching() && !is_inside() { client.outside_batch(make) } else { make() }
}

fn caller_of<'py>(frame: &Bound<'py, PyAny>) -> Option<Bound<'py, PyAny>> {
    frame.getattr(intern!(frame.py(), "f_back")).ok().filter(|caller| !caller.is_none())
}

/// Whether it is part of another context manager, whose block is then the batch's.
fn enters_for_its_caller(frame: &Bound<PyAny>) -> bool {
    let is_named = |frame: &Bound<PyAny>| {
        let name = frame.getattr("f_code").and_then(|code| code.getattr("co_name")?.extract::<String>());
        name.is_ok_and(|name| matches!(name.as_str(), "__enter__" | "__aenter__" | "enter_context"))
    };
    is_named(frame) || caller_of(frame).is_some_and(|caller| is_named(&caller))
}
