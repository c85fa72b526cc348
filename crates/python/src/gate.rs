//! The gate that holds a worker's outputs back for output snapshots of its process.

use std::{mem, time::Duration};

use parking_lot::Mutex;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use upwell_client as client;
use upwell_interpose::exempt;
use upwell_protocol::{BlobId, Set};
use upwell_recorder::{
    files::{children, protected},
    host::OrRaise,
};
use upwell_snapshot::{Declined, Options, Resumed};

use crate::payload;
use crate::session::Session;

/// It is used by several threads, but only one takes output snapshots.
#[pyclass(frozen, module = "upwell._native")]
pub struct Gate {
    session: Py<Session>,
    sealed: Mutex<Option<client::Sealed>>,
    /// Those that the last output snapshot has. A blob never changes, so the next need not read them again.
    pins: Mutex<Set<(BlobId, (usize, usize))>>,
}

impl Gate {
    fn client(&self) -> client::Gate<'_> {
        client::Gate(&self.session.get().client)
    }
}

/// A gate, and the [`client::Gate::changes`] that its caller has seen.
pub type Gated<'py> = Option<(Bound<'py, Gate>, u64)>;

/// Has `take` capture the process. With a gate, no other thread can use the session meanwhile, and a restored
/// process has taken over the one in its note by the time that this returns.
///
/// Other threads wait for the session while they hold the interpreter. So `take` must not touch that, since PyO3 may
/// let go of it even to make an exception.
pub fn capture<T>(
    gated: Gated,
    mut options: Options,
    take: impl FnOnce(&Options) -> Result<T, Declined>,
    resumed: fn(&mut T) -> Option<&mut Resumed>,
) -> PyResult<Result<T, Declined>> {
    upwell_recorder::restored_threads::before_capture();
    let take = |options: &Options| protected::capture(|| children::maps::capture(options, take));
    let take = |options: &Options| {
        let mut outcome = take(options);
        let link = outcome.as_mut().ok().and_then(resumed).and_then(|it| it.supervisor.take());
        link.inspect(children::come_back);
        outcome
    };
    let Some((gate, changes)) = gated else { return Ok(exempt(|| take(&options))) };
    let (py, gate) = (gate.py(), gate.get());
    gate.client().await_blobs(&gate.session.get().host(py)).or_raise()?;
    let Some(frozen) = gate.client().freeze(changes).or_raise()? else {
        return Ok(Err(Declined::Failed("another thread was in the way".into())));
    };
    options.leave_descriptors.extend(&frozen.holdings().descriptors);
    for pin @ &(_, (start, size_bytes)) in &frozen.holdings().pins {
        options.copy_ranges.push(start..start + size_bytes);
        options.unchanged_ranges.extend(gate.pins.lock().contains(pin).then_some(start..start + size_bytes));
    }
    let mut outcome = exempt(|| crate::script::with_output_at_rest(|| take(&options)));
    let Some(resumed) = outcome.as_mut().ok().and_then(resumed) else {
        *gate.sealed.lock() = Some(frozen.thaw());
        return Ok(outcome);
    };
    gate.pins.lock().clear();
    let descriptors = mem::take(&mut resumed.descriptors).try_into().map_err(|_| client::Error::BadPayload);
    if let Err(error) = descriptors.and_then(|descriptors| frozen.resume(&resumed.note, descriptors)) {
        // Its threads must not go on with no session.
        eprintln!("a restored worker could not take over its session: {error}");
        upwell_recorder::traps::exit_now(1);
    }
    Ok(outcome)
}

#[pymethods]
impl Gate {
    #[new]
    fn new(session: Py<Session>) -> Self {
        Gate { session, sealed: None.into(), pins: Mutex::default() }
    }

    fn arm(&self) -> PyResult<()> {
        self.client().arm().or_raise()
    }

    fn open(&self) -> PyResult<()> {
        self.client().open().or_raise()
    }

    fn open_for_exit(&self) -> PyResult<()> {
        self.client().open_for_exit().or_raise()
    }

    fn open_past_reserve(&self) -> PyResult<()> {
        self.client().open_past_reserve().or_raise()
    }

    fn pass_inexact(&self, reason: &str) -> PyResult<()> {
        self.client().pass_inexact(reason, false).or_raise()
    }

    fn forgo_output_snapshot(&self, reason: &str) -> PyResult<bool> {
        self.client().forgo_output_snapshot(reason, false).or_raise()
    }

    fn report_obstacle(&self, reason: &str) -> PyResult<()> {
        self.client().report_obstacle(reason, false).or_raise()
    }

    fn is_closed(&self) -> bool {
        self.client().is_closed()
    }

    fn is_quiet(&self) -> PyResult<bool> {
        self.client().is_quiet().or_raise()
    }

    fn give_up(&self) -> PyResult<()> {
        let sealed = self.sealed.lock().take();
        sealed.map_or(Ok(()), |sealed| self.client().give_up(sealed)).or_raise()
    }

    #[getter]
    fn changes(&self) -> PyResult<u64> {
        self.client().changes().or_raise()
    }

    fn await_need(&self, py: Python, rest_s: f64, delay_s: f64) -> PyResult<bool> {
        let [rest, delay] = [rest_s, delay_s].map(Duration::from_secs_f64);
        self.client().await_need(&self.session.get().host(py), rest, delay).or_raise()
    }

    #[pyo3(signature = (*, is_thorough=false))]
    fn settle(&self, py: Python, is_thorough: bool) -> PyResult<()> {
        self.client().settle(&self.session.get().host(py), is_thorough).or_raise()
    }

    fn cover(&self, py: Python, waits: bool) -> PyResult<()> {
        self.client().cover(&self.session.get().host(py), waits).or_raise()
    }

    fn is_awaited(&self) -> PyResult<bool> {
        self.client().is_awaited().or_raise()
    }

    fn forget_pins(&self) {
        self.pins.lock().clear();
    }

    fn want_output_snapshot(&self) -> PyResult<()> {
        self.client().want_output_snapshot().or_raise()
    }

    fn pass_repeat(&self, py: Python) -> PyResult<bool> {
        self.client().pass_repeat(&self.session.get().host(py)).or_raise()
    }

    #[pyo3(signature = (link, *, is_base, is_reserve, is_optional))]
    fn send(&self, link: &Bound<PyAny>, is_base: bool, is_reserve: bool, is_optional: bool) -> PyResult<bool> {
        let source = payload::source(&self.session.get().client, link)?;
        let mut sealed =
            self.sealed.lock().take().ok_or_else(|| PyRuntimeError::new_err("no output snapshot has been taken"))?;
        sealed.seal.is_reserve |= is_reserve;
        sealed.seal.is_optional = is_optional;
        *self.pins.lock() = sealed.holdings.pins.iter().copied().collect();
        self.client().send(&self.session.get().host(link.py()), sealed, &source.outgoing(), is_base).or_raise()
    }

    fn take_deltas<'py>(&self, py: Python<'py>) -> PyResult<Vec<Bound<'py, PyAny>>> {
        let open = |delta| payload::to_python(py, self.session.get().client.open(delta).or_raise()?);
        self.client().take_deltas().or_raise()?.into_iter().map(open).collect()
    }
}
