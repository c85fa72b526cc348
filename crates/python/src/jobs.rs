//! What a process tells the cluster of its job, and of its metrics. See `upwell_protocol::jobs`.

use std::sync::Arc;

use pyo3::{exceptions::PyValueError, prelude::*};
use upwell_client::{Outgoing, TaskContext, Worker};
use upwell_protocol::jobs::{Claim, Description, JobNews, Stream};
use upwell_protocol::metrics::{Change, Measures, MetricKind, Series};
use upwell_protocol::{ObjectId, session::Notice, watch::Remark};
use upwell_recorder::{
    host::{Interpreter, OrRaise},
    ids::parse_id,
    restored_threads,
};

use crate::session::Session;

/// A name, a kind, a suffix and labels.
type SeriesParts = (String, String, String, Vec<(String, String)>);

#[pyclass(frozen, module = "upwell._native")]
pub struct JobNotes(Arc<upwell_client::Session>);

const PICKLED_NONE: &[u8] = b"\x80\x05N.";

fn stream_of(descriptor: u8) -> Stream {
    if descriptor == 1 { Stream::Stdout } else { Stream::Stderr }
}

impl JobNotes {
    /// As a print, it follows all that the process has read.
    fn print(&self, py: Python, driver: &str, notice: Notice, needs_output_snapshot: bool) -> PyResult<()> {
        restored_threads::wait(py);
        Worker(&self.0).print(&Interpreter::new(py), parse_id(driver)?, notice, needs_output_snapshot).or_raise()
    }
}

#[pymethods]
impl JobNotes {
    #[new]
    fn new(session: &Session) -> Self {
        JobNotes(Arc::clone(&session.client))
    }

    fn submitted(
        &self,
        driver: &str,
        name: Option<String>,
        script: String,
        owner: String,
        command: String,
        linger_ms: Option<u64>,
    ) -> PyResult<()> {
        let news = JobNews::Submitted(Description { name, script, owner, command, linger_ms });
        self.0.notify(parse_id(driver)?, Notice::of_job(news)).or_raise()
    }

    fn queued(&self, driver: &str, beside: [u8; 24], claim: (i64, i64, i32)) -> PyResult<String> {
        let ticket = ObjectId::from_bytes(beside).task.result(1);
        let news = JobNews::Queued {
            ticket,
            value: Outgoing::plain(PICKLED_NONE).to_bytes(),
            claim: Claim::new(claim.0, claim.1, claim.2),
        };
        self.0.notify(parse_id(driver)?, Notice::of_job(news)).or_raise().map(|()| ticket.to_string())
    }

    fn runs(&self, driver: &str, result: [u8; 24]) -> PyResult<()> {
        self.0.notify(parse_id(driver)?, Notice::of_job(JobNews::Runs(ObjectId::from_bytes(result)))).or_raise()
    }

    fn challenged(&self, driver: &str) -> PyResult<()> {
        self.0.notify(parse_id(driver)?, Notice::of_job(JobNews::Challenged)).or_raise()
    }

    fn identified(&self, driver: &str, program: String) -> PyResult<()> {
        self.0.notify(parse_id(driver)?, Notice::of_job(JobNews::Identified(program))).or_raise()
    }

    #[staticmethod]
    fn timeouts_begin_in_s(py: Python, socket: &str, driver: &str) -> PyResult<Option<f64>> {
        let job = parse_id(driver)?;
        Ok(py.detach(|| upwell_watch::jobs::timeouts_begin_in_us(socket, job)).map(|us| us as f64 / 1e6))
    }

    fn joined(&self) -> PyResult<()> {
        TaskContext(&self.0).remark(Remark::OfJob).or_raise()
    }

    fn wrote(
        &self,
        py: Python,
        driver: &str,
        place: ([u8; 24], u8, u64),
        data: &[u8],
        needs_output_snapshot: bool,
    ) -> PyResult<()> {
        let (run, descriptor, offset) = place;
        let (run, stream) = (ObjectId::from_bytes(run).task, stream_of(descriptor));
        let news = JobNews::Wrote { run, stream, offset, bytes: data.to_vec().into() };
        self.print(py, driver, Notice::of_job(news), needs_output_snapshot)
    }

    fn printed(
        &self,
        py: Python,
        driver: &str,
        place: Option<([u8; 24], u64, u64)>,
        origin: (u8, String),
        text: String,
        needs_output_snapshot: bool,
    ) -> PyResult<()> {
        let (stream, source) = (stream_of(origin.0), origin.1);
        let news = match place {
            Some((step, number, key)) => {
                JobNews::PrintedAt { step: ObjectId::from_bytes(step).task, number, key, stream, source, text }
            }
            None => JobNews::Printed { key: 0, stream, source, actor: None, text },
        };
        self.print(py, driver, Notice::of_job(news), needs_output_snapshot)
    }

    /// `needs_output_snapshot` is `None` for a driver.
    fn measured(
        &self,
        py: Python,
        driver: &str,
        step: Option<([u8; 24], u64)>,
        key: Option<u64>,
        changes: Vec<(SeriesParts, String, f64, f64)>,
        needs_output_snapshot: Option<bool>,
    ) -> PyResult<()> {
        let change = |((name, kind, suffix, labels), help, before, after): (SeriesParts, String, f64, f64)| {
            let kind = match kind.as_str() {
                "counter" => MetricKind::Counter,
                "gauge" => MetricKind::Gauge,
                "histogram" => MetricKind::Histogram,
                _ => return Err(PyValueError::new_err(format!("{kind:?} is no kind of metric"))),
            };
            let series = Series { name, kind, suffix, labels };
            Ok(Change { series, help, before: before.into(), after: after.into() })
        };
        let step = step.map(|(step, updates)| (ObjectId::from_bytes(step).task, updates));
        let changes = changes.into_iter().map(change).collect::<PyResult<_>>()?;
        let measures = Box::new(Measures { at_ms: 0, step, changes });
        let notice = if let Some(key) = key { Notice::MeasuredOnce(key, measures) } else { Notice::Measured(measures) };
        match needs_output_snapshot {
            Some(needs_output_snapshot) => self.print(py, driver, notice, needs_output_snapshot),
            None => self.0.notify(parse_id(driver)?, notice).or_raise(),
        }
    }
}
