//! Lets a thread add native readings of a clock to its input log without the session's lock. MuJoCo makes dozens in a
//! step of a few microseconds.

use std::cell::RefCell;
use std::mem::ManuallyDrop;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use upwell_interpose::{ThreadEnd, per_thread};

use super::input_log::Site;
use super::pace::Pace;
use super::span;
use super::ticks::TickClock;
use crate::Mutex;

/// So much is kept here at most, which the input log's own limit then sees.
const MAX_TRUE_READINGS: usize = 1 << 16;
/// A bit in the count of estimates.
const CLOSED: u64 = 1 << 63;

per_thread! {
    static READER: ManuallyDrop<RefCell<Option<Reader>>> = const { ManuallyDrop::new(RefCell::new(None)) };
}

static LAST_BURST: ThreadEnd = ThreadEnd::new(|| _ = READER.with(|it| it.take()));

/// What native code has read from a clock.
#[derive(Clone, Copy)]
pub struct NativeReading {
    pub site: Site,
    pub now_ns: i64,
    /// No thread has read any clock elsewhere since the last reading at this site.
    pub is_in_a_row: bool,
    /// Stands for the site within this process, and is quicker to find.
    pub place: u64,
    /// The processor's counter just afterwards, if the next reading may be estimated by that.
    pub ticks: Option<u64>,
}

/// Readings that follow on from the end of one track. The input log closes it before anything looks at that.
#[derive(Clone, Default)]
pub struct Burst(Arc<Shared>);

#[derive(Default)]
struct Shared {
    /// Each with how many estimates there had been in all.
    true_ns: Mutex<Vec<(i64, u64)>>,
    estimates: AtomicU64,
}

/// What only the reading thread knows of its burst. That holds only for the span and the site for which it was opened.
struct Reader {
    burst: Burst,
    span: u64,
    site: Site,
    place: u64,
    pace: Pace,
    /// When the last reading was really made. There has been none while this is 0.
    last_ns: i64,
    clock: TickClock,
}

impl Burst {
    /// For the calling thread.
    pub fn open(site: Site, pace: Pace) -> Self {
        let (burst, span, clock) = (Burst::default(), span::current(), TickClock::default());
        let reader = Reader { burst: burst.clone(), span, site, place: 0, pace, last_ns: 0, clock };
        READER.with(|it| it.replace(Some(reader))).is_none().then(|| LAST_BURST.expect());
        burst
    }

    /// Returns the true readings, each with how many estimates came after it.
    pub fn close(self) -> Vec<(i64, u64)> {
        let mut true_ns = self.0.true_ns.lock();
        let mut end = self.0.estimates.swap(CLOSED, Relaxed);
        true_ns.iter_mut().rev().for_each(|(_, start)| (*start, end) = (end - *start, *start));
        std::mem::take(&mut true_ns)
    }

    /// The time to show, if the calling thread's has taken this reading.
    pub fn add(reading: NativeReading) -> Option<i64> {
        READER.with(|it| it.borrow_mut().as_mut().filter(|it| it.is_at(reading.site))?.add(reading))
    }

    /// For a reading at a place, just after one at that site. The time to show and about the true one, if the
    /// processor's counter says that an estimate will do.
    #[inline]
    pub fn estimate(site: Site, place: u64, ticks: u64) -> Option<(i64, i64)> {
        READER.with(|reader| {
            let mut reader = reader.borrow_mut();
            let reader = reader.as_mut().filter(|it| it.place == place && it.is_at(site))?;
            let [earliest_ns, latest_ns] = reader.clock.bounds(ticks)?;
            reader.pace.is_near(latest_ns).then_some(())?;
            Some((reader.estimate(earliest_ns)?, earliest_ns))
        })
    }
}

impl Reader {
    #[inline]
    fn is_at(&self, site: Site) -> bool {
        (self.span, self.site) == (span::current(), site)
    }

    fn add(&mut self, NativeReading { now_ns, is_in_a_row, place, ticks, .. }: NativeReading) -> Option<i64> {
        self.place = place;
        self.clock.set(ticks, now_ns);
        if is_in_a_row && let Some(time_ns) = self.estimate(now_ns) {
            return Some(time_ns);
        }
        let mut true_ns = self.burst.0.true_ns.lock();
        let estimates = self.burst.0.estimates.load(Relaxed);
        (estimates < CLOSED && true_ns.len() < MAX_TRUE_READINGS).then_some(())?;
        true_ns.push((now_ns, estimates));
        self.last_ns = now_ns.max(1);
        self.pace.correct(now_ns);
        Some(now_ns)
    }

    #[inline]
    fn estimate(&mut self, now_ns: i64) -> Option<i64> {
        let pace = &mut self.pace;
        let may_estimate = pace.may_estimate_native() && !pace.is_timing(now_ns - self.last_ns) && pace.is_near(now_ns);
        (may_estimate && self.last_ns > 0 && self.burst.0.estimates.fetch_add(1, Relaxed) < CLOSED).then(|| {
            self.last_ns = now_ns;
            pace.estimate()
        })
    }
}
