//! Measures *steal*: the time for which a virtual machine's cores had work, and its hypervisor ran something else.

use std::fs;

use upwell_protocol::{Duration, Time};

/// A burst of page faults is often stolen time too, and is over sooner than actors could move.
const PERIOD: Duration = Duration::from_secs(10);

/// The machine's ticks since it started.
#[derive(Clone, Copy)]
struct Ticks {
    stolen: u64,
    /// With the stolen ones.
    busy: u64,
}

impl Ticks {
    fn parse(stat: &str) -> Option<Self> {
        let fields = stat.split_whitespace().skip(1).take(8).map(|ticks| ticks.parse().ok());
        let [user, nice, system, _idle, _iowait, irq, softirq, stolen] = *fields.collect::<Option<Vec<u64>>>()? else {
            return None;
        };
        Some(Ticks { stolen, busy: user + nice + system + irq + softirq + stolen })
    }
}

/// It has no deadline, since an idle node loses nothing.
#[derive(Default)]
pub struct StealMeter {
    next_at: Time,
    ticks: Option<Ticks>,
    last_percent: u8,
}

impl StealMeter {
    /// Once in each period, the lesser share of the last two, in per cent.
    pub fn poll(&mut self, now: Time) -> Option<u8> {
        if now < self.next_at {
            return None;
        }
        self.next_at = now + PERIOD;
        self.note(Ticks::parse(&fs::read_to_string("/proc/stat").ok()?)?)
    }

    fn note(&mut self, ticks: Ticks) -> Option<u8> {
        let before = self.ticks.replace(ticks)?;
        let (stolen, busy) = (ticks.stolen.saturating_sub(before.stolen), ticks.busy.saturating_sub(before.busy));
        let percent = (100 * stolen).checked_div(busy).unwrap_or(0).min(100) as u8;
        Some(percent.min(std::mem::replace(&mut self.last_percent, percent)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steal_counts_against_busy_time_and_only_once_it_has_lasted() {
        let mut meter = StealMeter::default();
        let shares = [(0, 0), (60, 40), (110, 90), (210, 90)].map(|(user, stolen)| {
            meter.note(Ticks::parse(&format!("cpu  {user} 0 0 {} 7 0 0 {stolen} 0 0\ncpu0 1", 9 * user)).unwrap())
        });
        assert_eq!(shares, [None, Some(0), Some(40), Some(0)]);
        assert!(Ticks::parse(&fs::read_to_string("/proc/stat").unwrap()).is_some_and(|ticks| ticks.busy > 0));
    }
}
