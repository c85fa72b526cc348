//! Finds the backup that holds up a shard's saves, by comparing it with the other copies.
//!
//! One entry at a time is timed on its way to each copy. A copy is *late* with it if it takes much longer than both the
//! primary and the quickest backup. So a slow primary blames nobody, and nor does one whose backups are all slow, or
//! are late by turns.

use std::collections::BTreeMap;

use upwell_protocol::{Duration, Peer, SlowPart, Slowness, Time};

/// A copy is late only if it takes twice as long as the others, and at least this much longer.
const LEAST_LATENESS: Duration = Duration::from_millis(3);
/// A period ends with the first entry that is everywhere after this long.
const PERIOD: Duration = Duration::from_secs(1);
/// A period counts against a backup that was late for one part in this many of it.
const LATE_ONE_PART_IN: u32 = 10;
/// A backup lags once the periods against it are this much longer than those for it. No one pause is enough, since a
/// backup that pauses for a second is evicted.
const PERSISTENCE: Duration = Duration::from_millis(2400);
/// A healthy machine that is busy often syncs late for seconds on end, though it answers at once. So for that verdict
/// such lateness counts this many times less, and it counts in full only for one that takes [`LONG_PERSISTENCE`].
const SYNC_DISCOUNT: u32 = 5;
const LONG_PERSISTENCE: Duration = Duration::from_secs(30);
const SHORT_QUEUE: Duration = Duration::from_millis(20);
/// A backup that lags has also lately been late for this many times as long as the best one.
const OUTLIER_RATIO: u32 = 4;
/// And this many times over a longer while. Where all lose packets, one is now and then unlucky for seconds on end.
const LONG_OUTLIER_RATIO: u32 = 2;

/// One entry's way to the copies. Its times count from when it `began`.
pub struct Sample {
    pub index: u64,
    /// If not, it need only be replicated.
    pub is_synced: bool,
    pub began: Time,
    pub has_attachments: bool,
    /// When the primary's own disk had it.
    pub own: Option<Duration>,
    pub backups: Vec<Arrival>,
}

pub struct Arrival {
    pub peer: Peer,
    pub stored: Option<Duration>,
    /// A backup that is late is asked for a receipt, to tell its link from its disk.
    pub asked: Option<Duration>,
    pub has_answered: bool,
    /// The longest that it has since left a question unanswered.
    pub unanswered_for: Duration,
}

impl Arrival {
    pub fn awaited(peer: Peer) -> Self {
        Arrival { peer, stored: None, asked: None, has_answered: false, unanswered_for: Duration::ZERO }
    }
}

impl Sample {
    /// `None` until the primary and some backup have the entry.
    fn others_took(&self) -> Option<Duration> {
        Some(self.own?.max(self.backups.iter().filter_map(|arrival| arrival.stored).min()?))
    }

    /// When those that still lack the entry are late, unless they have been asked.
    pub fn ask_at(&self) -> Option<Time> {
        self.backups.iter().find(|arrival| arrival.stored.is_none() && arrival.asked.is_none())?;
        Some(self.began + self.late_from()?)
    }

    fn late_from(&self) -> Option<Duration> {
        self.others_took().map(|took| took + took.max(LEAST_LATENESS))
    }
}

/// For how long a backup has been late.
#[derive(Default)]
struct Lateness {
    in_this_period: Duration,
    /// Over all periods, each counting for less than the next.
    lately: Duration,
    /// The same, with four times the memory.
    for_long: Duration,
    /// The periods against it, less those for it.
    persisted_for: Duration,
}

impl Lateness {
    /// Returns whether it has persisted for `enough`.
    fn end_period(&mut self, period: Duration, enough: Duration) -> bool {
        let late = std::mem::take(&mut self.in_this_period);
        self.lately = self.lately * 3 / 4 + late;
        self.for_long = self.for_long * 15 / 16 + late;
        self.persisted_for = if late * LATE_ONE_PART_IN >= period {
            enough.min(self.persisted_for + period)
        } else {
            self.persisted_for.saturating_sub(period)
        };
        self.persisted_for == enough
    }
}

#[derive(Default)]
struct Record {
    discounted: Lateness,
    full: Lateness,
    evidence: Evidence,
}

/// The entries that a backup has been late with in this period. Each counts by its length, and so do the means.
#[derive(Default)]
struct Evidence {
    took: BTreeMap<SlowPart, Duration>,
    weighted_took: f64,
    weighted_others_took: f64,
}

impl Evidence {
    fn add(&mut self, cause: SlowPart, took: Duration, others_took: Duration) {
        *self.took.entry(cause).or_default() += took;
        self.weighted_took += took.as_secs_f64() * took.as_secs_f64();
        self.weighted_others_took += took.as_secs_f64() * others_took.as_secs_f64();
    }

    fn slowness(&self) -> Option<Slowness> {
        let (&cause, _) = self.took.iter().max_by_key(|(cause, took)| discount(**cause, **took))?;
        let mean_us = |weighted: f64| (1e6 * weighted / self.took.values().sum::<Duration>().as_secs_f64()) as u32;
        Some(Slowness {
            cause,
            took_us: mean_us(self.weighted_took),
            others_took_us: mean_us(self.weighted_others_took),
        })
    }
}

/// Transfers keep a short queue on a link that they fill, and moving copies would only add to it.
fn may_be_own_queue(how: &Slowness) -> bool {
    how.cause != SlowPart::Disk && (how.took() < SHORT_QUEUE || !how.is_grave())
}

fn discount(cause: SlowPart, time: Duration) -> Duration {
    if cause == SlowPart::Link { time } else { time / SYNC_DISCOUNT }
}

#[derive(Default)]
pub struct Laggards {
    period_began: Option<Time>,
    records: BTreeMap<Peer, Record>,
}

impl Laggards {
    pub fn retain(&mut self, is_follower: impl Fn(&Peer) -> bool) {
        self.records.retain(|peer, _| is_follower(peer));
    }

    /// Takes a sample that has reached every copy. Returns the backups that lag, once in each period.
    pub fn note(&mut self, now: Time, sample: &Sample) -> Vec<(Peer, Slowness)> {
        let Some((others_took, late_from)) = sample.others_took().zip(sample.late_from()) else { return Vec::new() };
        for arrival in &sample.backups {
            let record = self.records.entry(arrival.peer).or_default();
            let Some(took) = arrival.stored.filter(|took| *took >= late_from) else { continue };
            let cause = match arrival.asked {
                Some(asked) if arrival.unanswered_for * 2 > took - asked => SlowPart::Link,
                _ if sample.has_attachments => SlowPart::LargeValues,
                _ => SlowPart::Disk,
            };
            record.full.in_this_period += took - others_took;
            record.discounted.in_this_period += discount(cause, took - others_took);
            record.evidence.add(cause, took, others_took);
        }
        let period = now - *self.period_began.get_or_insert(sample.began);
        if period < PERIOD {
            return Vec::new();
        }
        self.period_began = None;
        self.end_period(period)
    }

    fn end_period(&mut self, period: Duration) -> Vec<(Peer, Slowness)> {
        let lagging = self.outliers(period, PERSISTENCE, |record| &mut record.discounted);
        let lagging_for_long = self.outliers(period, LONG_PERSISTENCE, |record| &mut record.full);
        let evidence = self.records.iter_mut().map(|(peer, record)| (*peer, std::mem::take(&mut record.evidence)));
        evidence
            .filter_map(|(peer, it)| Some((peer, it.slowness()?)))
            .filter(|(peer, how)| lagging_for_long.contains(peer) || (lagging.contains(peer) && !may_be_own_queue(how)))
            .collect()
    }

    fn outliers(&mut self, period: Duration, enough: Duration, of: fn(&mut Record) -> &mut Lateness) -> Vec<Peer> {
        let end = |(peer, it): (&Peer, &mut Record)| {
            (*peer, of(it).end_period(period, enough), of(it).lately, of(it).for_long)
        };
        let all: Vec<_> = self.records.iter_mut().map(end).collect();
        let best = all.iter().map(|(_, _, lately, _)| *lately).min().unwrap_or_default();
        let best_for_long = all.iter().map(|(.., for_long)| *for_long).min().unwrap_or_default();
        all.into_iter()
            .filter(|(_, persists, lately, _)| *persists && *lately >= best * OUTLIER_RATIO)
            .filter(|(.., for_long)| *for_long >= best_for_long * LONG_OUTLIER_RATIO)
            .map(|it| it.0)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::{Incarnation, NodeId};

    use super::*;

    /// Saves back to back for a minute. `took_ms` gives the times of the primary and of two backups, for each save.
    fn first_laggard(cause: SlowPart, took_ms: impl Fn(u64) -> [u64; 3]) -> Option<(u32, u64)> {
        let (mut laggards, mut now) = (Laggards::default(), Time(0));
        for index in 0.. {
            let took = took_ms(index).map(|ms| Some(Duration::from_millis(ms)));
            let arrival = |node: u32| Arrival {
                peer: Peer { node: NodeId(node), incarnation: Incarnation(1), address: ([127, 0, 0, 1], 1).into() },
                asked: Some(Duration::ZERO),
                has_answered: true,
                unanswered_for: took[node as usize].filter(|_| cause == SlowPart::Link).unwrap_or_default(),
                stored: took[node as usize],
            };
            let backups = vec![arrival(1), arrival(2)];
            let sample = Sample { index, is_synced: true, began: now, has_attachments: false, own: took[0], backups };
            now = now + took.into_iter().flatten().max().unwrap();
            let seconds = (now - Time(0)).as_secs();
            if let Some((peer, _)) = laggards.note(now, &sample).pop() {
                return Some((peer.node.0, seconds));
            } else if seconds >= 60 {
                break;
            }
        }
        None
    }

    #[test]
    fn a_backup_that_is_always_late_or_often_pauses_is_found_in_three_seconds() {
        assert_eq!(first_laggard(SlowPart::Link, |_| [1, 2, 40]), Some((2, 3)));
        assert_eq!(first_laggard(SlowPart::Link, |save| [1, if save % 350 == 0 { 300 } else { 2 }, 2]), Some((1, 3)));
    }

    #[test]
    fn so_is_a_very_slow_disk_but_one_that_costs_a_quarter_takes_half_a_minute() {
        assert_eq!(first_laggard(SlowPart::Disk, |_| [1, 2, 10]), Some((2, 3)));
        assert_eq!(first_laggard(SlowPart::Disk, |save| [1, 2, if save % 15 == 0 { 12 } else { 2 }]), Some((2, 30)));
    }

    #[test]
    fn nobody_is_blamed_for_a_slow_primary_or_for_slowness_that_is_shared() {
        assert_eq!(first_laggard(SlowPart::Link, |_| [50, 2, 40]), None);
        assert_eq!(first_laggard(SlowPart::Link, |_| [1, 40, 60]), None);
        assert_eq!(first_laggard(SlowPart::Link, |save| if save % 3 == 0 { [1, 80, 2] } else { [1, 2, 80] }), None);
    }

    #[test]
    fn nor_for_a_rare_pause_or_a_slightly_longer_way() {
        assert_eq!(first_laggard(SlowPart::Link, |save| [1, 2, if save % 2_000 == 0 { 900 } else { 2 }]), None);
        assert_eq!(first_laggard(SlowPart::Link, |_| [1, 1, 3]), None);
    }
}
