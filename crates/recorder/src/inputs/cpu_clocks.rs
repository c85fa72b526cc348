//! Has the clocks of processor time go on in a restored process from where they stood in its image.
//!
//! The kernel starts them again from zero, so a loop that waits for one would spin for as long as the process had
//! lived.

use pyo3::prelude::*;
use upwell_client::Clock;

/// For the main thread.
#[pyfunction]
pub fn continue_cpu_clocks(process_ns: i64, thread_ns: i64) {
    Clock::continue_processor_time(process_ns, thread_ns);
}
