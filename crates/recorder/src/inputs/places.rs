//! Remembers what has been worked out for a place in the Python code, such as the site of an input that is read there.

use pyo3::types::{PyDict, PyTuple};
use pyo3::{ffi, intern, prelude::*};
use upwell_client::Mutex;
use upwell_protocol::Map;

/// Code that is compiled again and again would otherwise be kept for ever.
const MAX_PLACES: usize = 10_000;
/// The same for a place that asks for ever new sizes, say.
const MAX_SITES_AT_A_PLACE: usize = 256;
const MAX_FRAMES: usize = 5;

/// The address of the code, and the instruction, of a frame and of those that have called it.
type Place<const FRAMES: usize> = [(usize, i32); FRAMES];

/// It keeps its place's code alive.
type Entry<T> = (T, Vec<Py<PyAny>>);

pub struct Places<T, const FRAMES: usize>(Mutex<Map<Place<FRAMES>, Entry<T>>>);

impl<T, const FRAMES: usize> Default for Places<T, FRAMES> {
    fn default() -> Self {
        Places(Mutex::default())
    }
}

impl<T, const FRAMES: usize> Places<T, FRAMES> {
    /// Has `read` look at the entry for so many frames, which `make` may first have to make.
    pub fn with<R>(
        &self,
        frame: &Bound<PyAny>,
        depth: usize,
        make: impl FnOnce() -> PyResult<T>,
        read: impl FnOnce(&T) -> R,
    ) -> PyResult<R> {
        let (mut place, mut codes) = ([(0, 0); FRAMES], [const { None }; FRAMES]);
        let mut next = Some(frame.clone());
        for at in 0..depth {
            let Some(frame) = next.take() else { break };
            // SAFETY: it is a frame, and both functions return new references. The second may return null.
            let code = unsafe {
                let (py, frame) = (frame.py(), frame.as_ptr().cast());
                next = (at + 1 < depth)
                    .then(|| Bound::from_owned_ptr_or_opt(py, ffi::PyFrame_GetBack(frame).cast()))
                    .flatten();
                Bound::from_owned_ptr(py, ffi::PyFrame_GetCode(frame).cast())
            };
            place[at] = (code.as_ptr().addr(), frame.getattr(intern!(frame.py(), "f_lasti"))?.extract()?);
            codes[at] = Some(code);
        }
        if let Some((entry, _)) = self.0.lock().get(&place) {
            return Ok(read(entry));
        }
        let entry = make()?;
        let (outcome, mut places) = (read(&entry), self.0.lock());
        // Dropped only once the lock is free, since dropping code can run any.
        let forgotten = (places.len() >= MAX_PLACES).then(|| std::mem::take(&mut *places));
        let replaced = places.insert(place, (entry, codes.into_iter().flatten().map(Bound::unbind).collect()));
        drop(places);
        drop((forgotten, replaced));
        Ok(outcome)
    }
}

/// Stands in front of the function that works out a site.
#[pyclass(frozen, module = "upwell._native")]
pub struct Sites {
    work_out: Py<PyAny>,
    /// Each has the sites by what is read there.
    known: [Places<Py<PyDict>, MAX_FRAMES>; MAX_FRAMES + 1],
}

#[pymethods]
impl Sites {
    #[new]
    fn new(work_out: Py<PyAny>) -> Self {
        Sites { work_out, known: Default::default() }
    }

    #[pyo3(signature = (frame, *what, depth=MAX_FRAMES))]
    fn at<'py>(
        &self,
        frame: &Bound<'py, PyAny>,
        what: &Bound<'py, PyTuple>,
        depth: usize,
    ) -> PyResult<Bound<'py, PyAny>> {
        let py = frame.py();
        let work_out =
            || crate::host::call_or_stay(self.work_out.bind(py), &(frame, what, depth).into_pyobject(py)?, None);
        // SAFETY: the object is alive.
        let Some(known) = self.known.get(depth).filter(|_| unsafe { ffi::PyFrame_Check(frame.as_ptr()) } != 0) else {
            return work_out();
        };
        let sites = known.with(frame, depth, || Ok(PyDict::new(py).unbind()), |it| it.bind(py).clone())?;
        if let Some(site) = sites.get_item(what)? {
            return Ok(site);
        }
        (sites.len() >= MAX_SITES_AT_A_PLACE).then(|| sites.clear());
        work_out().and_then(|site| sites.set_item(what, &site).map(|()| site))
    }
}
