//! Asks nodes what they are doing, and puts the answers together: for the terminal, the dashboard and Prometheus.
//!
//! All the work of watching is here, on the watcher's side. A node only counts, and answers when it is asked.

pub mod admission;
mod congestion;
mod explain;
mod history;
pub mod http;
pub mod jobs;
mod line;
pub mod listing;
mod metrics;
mod monitor;
mod programs;
mod site;
mod user_metrics;
pub mod words;

pub use explain::{Explanation, Whereabouts, explain, explain_any, locate, resolve};
pub use line::{Error, Line, NODES_PER_S, Sighting, unix_s};
pub use monitor::{Monitor, Snapshot};
pub use programs::{FunctionRow, ProgramRow};
pub use site::Site;
