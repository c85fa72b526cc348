//! Writes lines on a thread of its own, so that a slow disk or a full pipe never holds up the node.

use std::io::{self, Write};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Duration;

use crate::os::threads::{self, Priority};

const QUEUE_LINES: usize = 8_192;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

enum Item {
    Line(Vec<u8>),
    /// Dropped once all that came before it is written.
    Marker(mpsc::Sender<()>),
}

static DROPPED_LINES: AtomicU64 = AtomicU64::new(0);
static QUEUE: LazyLock<SyncSender<Item>> = LazyLock::new(|| {
    let (queue, items) = mpsc::sync_channel(QUEUE_LINES);
    // A node that cannot start a thread is about to fail, with an error that does not come this way.
    let _ = threads::spawn("log", Priority::Normal, move || write_out(items));
    queue
});

fn write_out(items: Receiver<Item>) {
    for item in items {
        match item {
            // One write, so that lines do not mix with the workers'. A closed standard error is no reason to stop.
            Item::Line(line) => _ = io::stderr().write_all(&line),
            Item::Marker(marker) => drop(marker),
        }
        if let lines @ 1.. = DROPPED_LINES.swap(0, Ordering::Relaxed) {
            tracing::warn!(lines, "lines were left out, since the log could not be written fast enough");
        }
    }
}

/// Each write is a whole line.
pub struct Writer;

impl Write for Writer {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if QUEUE.try_send(Item::Line(line.to_vec())).is_err() {
            DROPPED_LINES.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Dropping it waits, briefly, for the lines that are queued.
pub struct Flush;

impl Drop for Flush {
    fn drop(&mut self) {
        let (marker, written) = mpsc::channel();
        if QUEUE.try_send(Item::Marker(marker)).is_ok() {
            let _ = written.recv_timeout(FLUSH_TIMEOUT);
        }
    }
}
