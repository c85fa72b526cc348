//! The node's log: `tracing` events, written to its standard error as text or as JSON.

mod events;
mod rate_limit;
mod writer;

use std::fmt::Arguments;
use std::{env, sync::Once};

pub use events::EventLog;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::{Layer, fmt, layer::SubscriberExt};
use upwell_protocol::{Duration, Time};
pub use writer::Flush;
use writer::Writer;

use crate::{Error, os::clock};

const LEVEL_VARIABLE: &str = "UPWELL_LOG";
const FORMAT_VARIABLE: &str = "UPWELL_LOG_FORMAT";
const THROTTLE_GAP: Duration = Duration::from_secs(10);

/// The first call in a process begins the log. All that was logged has been written once the result is dropped.
pub fn start() -> Result<Flush, Error> {
    static SUBSCRIBE: Once = Once::new();
    let invalid = |variable, choices| Error::Setting { variable, choices };
    let level = env::var(LEVEL_VARIABLE).map_or(Ok(LevelFilter::INFO), |level| level.parse());
    let level = level.map_err(|_| invalid(LEVEL_VARIABLE, "off, error, warn or info"))?;
    let lines = fmt::layer().with_writer(|| Writer).with_target(false);
    let lines = match env::var(FORMAT_VARIABLE).as_deref() {
        Err(_) | Ok("text") => lines.boxed(),
        Ok("json") => lines.json().flatten_event(true).boxed(),
        Ok(_) => return Err(invalid(FORMAT_VARIABLE, "text or json")),
    };
    let subscriber = tracing_subscriber::registry().with(lines).with(level);
    // A program that has a subscriber of its own keeps it.
    SUBSCRIBE.call_once(|| _ = tracing::subscriber::set_global_default(subscriber));
    Ok(Flush)
}

/// For a line that somebody else can provoke at will.
#[derive(Default)]
pub struct Throttle {
    quiet_until: Time,
}

impl Throttle {
    pub fn log(&mut self, text: Arguments) {
        let now = clock::now();
        if now >= self.quiet_until {
            self.quiet_until = now + THROTTLE_GAP;
            tracing::warn!("{text}");
        }
    }
}
