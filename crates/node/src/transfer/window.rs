//! How many bytes may be in flight on one direction of a link, to all peers together.
//!
//! The window follows delay, as in FAST TCP and Swift: it grows while pieces take less than a
//! target, and shrinks in proportion when they take more. Nodes that share a link see the same queue, so they share
//! its capacity without knowing of each other.

use upwell_protocol::{Duration, Purpose, Time};

/// How long an awaited piece may take on a short path. Much less, and a busy core would pass for a full link.
const AWAITED_DELAY: Duration = Duration::from_millis(10);
/// Less, so that a node with only background bytes yields to a neighbour whose bytes are awaited.
const BACKGROUND_DELAY: Duration = Duration::from_millis(5);
/// On a crowded machine every piece waits for cores, at both ends and in the kernel, which no smaller window would cure.
/// A real queue of this length adds little to what all its other messages wait. See `journal/full-size-runs.md`.
const CROWDED_DELAY: Duration = Duration::from_millis(40);
/// On a long path a piece may take this many times the quickest. That is not added to the above, since a node that
/// begins behind its neighbours' queue takes it for the length of the path, until the link is next idle.
const DELAY_PER_BASE: f64 = 1.25;
/// It may take longer by this many times the jitter too, which a smaller window would not cure. A queue changes little
/// from one piece to the next, so it does not pass for jitter. But on a slow link the turns of other peers do, so
/// the allowance has bounds.
const DELAY_PER_JITTER: u32 = 8;
const MOST_JITTER_PER_BASE: u32 = 2;
const MOST_JITTER: Duration = Duration::from_millis(16);
/// A queue on the link delays every piece, and a wait for a core or a disk only some. So, much as in CoDel, one
/// that is far quicker than the rest keeps this many slow ones from shrinking the window.
const EXCUSED_SAMPLES: u32 = 32;
pub const MIN_PIECE_BYTES: u64 = 16 << 10;
pub const MAX_PIECE_BYTES: u64 = 1 << 20;
/// Enough that the link stays busy while one is being acknowledged.
const PIECES_IN_WINDOW: u64 = 4;
const MIN_WINDOW_BYTES: u64 = 3 * MIN_PIECE_BYTES;
const FIRST_WINDOW_BYTES: u64 = 128 << 10;
const MAX_WINDOW_BYTES: u64 = 32 << 20;
/// Added in each round trip whatever the delay, which evens out the windows of nodes that share a link.
const FAIRNESS_BYTES: f64 = (8 << 10) as f64;
/// The weight of a new sample in an average.
const SMOOTHING: f64 = 0.125;
/// About how far back [`Window::busy_share`] looks.
const MEMORY: Duration = Duration::from_secs(1);

pub fn piece_bytes(window_bytes: u64) -> u64 {
    (window_bytes / PIECES_IN_WINDOW).clamp(MIN_PIECE_BYTES, MAX_PIECE_BYTES)
}

fn smoothed(average: Duration, sample: Duration) -> Duration {
    average.mul_f64(1.0 - SMOOTHING) + sample.mul_f64(SMOOTHING)
}

/// What one piece showed.
pub struct Sample {
    pub bytes: u64,
    pub purpose: Purpose,
    pub took: Duration,
    /// The quickest that its path has been.
    pub base: Duration,
    /// Whether a larger window would have been used.
    pub was_limited: bool,
    pub is_crowded: bool,
}

pub struct Window {
    size_bytes: u64,
    in_flight_bytes: u64,
    /// Of the last sample: the time that it was allowed, over the time that it took.
    last_ratio: f64,
    excused_samples: u32,
    shrunk_at: Time,
    /// The last sample's delay beyond its base, and the usual difference between one such and the next.
    last_excess: Duration,
    jitter: Duration,
    queueing: Duration,
    busy: Duration,
    busy_share: f64,
    changed_at: Time,
}

impl Default for Window {
    fn default() -> Self {
        let (in_flight_bytes, shrunk_at, last_excess, jitter, queueing, busy, busy_share, changed_at) =
            Default::default();
        let (size_bytes, last_ratio) = (FIRST_WINDOW_BYTES, 1.0);
        Window {
            size_bytes,
            in_flight_bytes,
            last_ratio,
            excused_samples: 0,
            shrunk_at,
            last_excess,
            jitter,
            queueing,
            busy,
            busy_share,
            changed_at,
        }
    }
}

impl Window {
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub fn has_room(&self) -> bool {
        self.in_flight_bytes + piece_bytes(self.size_bytes) <= self.size_bytes
    }

    pub fn is_busy(&self) -> bool {
        2 * self.in_flight_bytes >= self.size_bytes
    }

    pub fn take(&mut self, now: Time, bytes: u64) {
        self.count_time(now);
        self.in_flight_bytes += bytes;
    }

    pub fn release(&mut self, now: Time, bytes: u64) {
        self.count_time(now);
        self.in_flight_bytes -= bytes;
    }

    pub fn adapt(&mut self, now: Time, Sample { bytes, purpose, took, base, was_limited, is_crowded }: Sample) {
        self.count_time(now);
        let excess = took.saturating_sub(base);
        self.queueing = smoothed(self.queueing, excess);
        let change = excess.abs_diff(std::mem::replace(&mut self.last_excess, excess));
        // In a burst each piece is later than the last by its own time on the link.
        let own_time = took.mul_f64((bytes as f64 / self.size_bytes as f64).min(1.0));
        self.jitter = smoothed(self.jitter, change.saturating_sub(own_time));
        let for_jitter = (self.jitter * DELAY_PER_JITTER).min(base * MOST_JITTER_PER_BASE).min(MOST_JITTER);
        let least = if purpose == Purpose::Awaited { AWAITED_DELAY } else { BACKGROUND_DELAY };
        let allowed = (least + CROWDED_DELAY * is_crowded.into()).max(base.mul_f64(DELAY_PER_BASE) + for_jitter);
        let ratio = allowed.as_secs_f64() / took.as_secs_f64().max(f64::MIN_POSITIVE);
        let has_met_no_queue = ratio >= 1.0 && excess * 3 < self.queueing;
        self.excused_samples = if has_met_no_queue { EXCUSED_SAMPLES } else { self.excused_samples.saturating_sub(1) };
        let is_queued = self.excused_samples == 0;
        let kinder = ratio.max(std::mem::replace(&mut self.last_ratio, ratio));
        let mut size = self.size_bytes as f64;
        if is_queued && kinder < 1.0 && now - self.shrunk_at >= took {
            (size, self.shrunk_at) = (size * kinder.max(0.5), now);
        } else if was_limited && (is_queued || kinder >= 1.0) {
            size += bytes as f64 * ((ratio - 1.0).clamp(0.0, 1.0) + FAIRNESS_BYTES / size);
        }
        self.size_bytes = (size as u64).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }

    /// Zero once the link has been quiet for a while.
    pub fn queueing(&self, now: Time) -> Duration {
        if self.in_flight_bytes == 0 && now - self.changed_at > MEMORY { Duration::ZERO } else { self.queueing }
    }

    /// The same, less what jitter could account for.
    pub fn standing_queue(&self, now: Time) -> Duration {
        self.queueing(now).saturating_sub((self.jitter * DELAY_PER_JITTER).min(MOST_JITTER))
    }

    pub fn busy_time(&self, now: Time) -> Duration {
        self.busy + if self.is_busy() { now - self.changed_at } else { Duration::ZERO }
    }

    /// The part of the recent past for which the window was in use.
    pub fn busy_share(&self, now: Time) -> f64 {
        let weight = (now - self.changed_at).div_duration_f64(MEMORY).min(1.0);
        self.busy_share * (1.0 - weight) + if self.is_busy() { weight } else { 0.0 }
    }

    fn count_time(&mut self, now: Time) {
        (self.busy, self.busy_share, self.queueing) = (self.busy_time(now), self.busy_share(now), self.queueing(now));
        self.changed_at = now;
    }
}
