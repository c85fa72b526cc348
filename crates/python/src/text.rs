//! How the protocol's small types are spelled in Python.

use std::{collections::BTreeMap, time::Duration};

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use upwell_protocol::session::{Notice, Warning};
use upwell_protocol::{Resources, UNIT};

const CPU: &str = "CPU";
/// A float such as 0.29 is a little less than it says.
const SLACK_UNITS: f64 = 1e-3;

pub type Amounts = BTreeMap<String, f64>;

pub fn resources_from(amounts: Amounts) -> Resources {
    // Rounding down lets six sixths fit in one. A demand too small to count still asks for something.
    let units = |amount: f64| ((amount * UNIT as f64 + SLACK_UNITS) as i64).max(1);
    let wanted = amounts.into_iter().filter(|(_, amount)| *amount > 0.0);
    let mut other: BTreeMap<_, _> = wanted.map(|(name, amount)| (name, units(amount))).collect();
    Resources { cpu: other.remove(CPU).unwrap_or(0), other }
}

pub fn amounts_of(resources: &Resources) -> Amounts {
    let all = resources.other.iter().map(|(name, units)| (name.as_str(), *units)).chain([(CPU, resources.cpu)]);
    all.filter(|(_, units)| *units != 0).map(|(name, units)| (name.to_owned(), units as f64 / UNIT as f64)).collect()
}

/// A span too long to represent is no limit at all.
pub fn timeout_from(seconds: Option<f64>) -> Option<Duration> {
    Duration::try_from_secs_f64(seconds?.max(0.0)).ok()
}

pub fn notice_from(stream: &str, source: String, text: String) -> PyResult<Notice> {
    match stream {
        "stdout" => Ok(Notice::Stdout { source, text }),
        "stderr" => Ok(Notice::Stderr { source, text }),
        "warning" => Ok(Notice::Warning(text)),
        "event" => Ok(Notice::Event { topic: source, text }),
        _ => Err(PyValueError::new_err(format!("{stream:?} is not stdout, stderr, warning or event"))),
    }
}

pub type NoticeParts = (&'static str, String, String);

pub fn parts_of(notice: Notice) -> NoticeParts {
    match notice {
        Notice::Stdout { source, text } => ("stdout", source, text),
        Notice::Stderr { source, text } => ("stderr", source, text),
        Notice::Warning(text) | Notice::Saved(Warning { text, .. }) => ("warning", String::new(), text),
        Notice::Event { topic, text } => ("event", topic, text),
        Notice::Job(_) | Notice::Measured(_) | Notice::MeasuredOnce(..) => ("event", String::new(), String::new()),
    }
}
