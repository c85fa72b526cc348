//! Lets displaced actors start only as fast as the machine's free memory allows.
//!
//! They take no heed of cores, and few reserve memory. So those of many lost machines would fill the survivors until the
//! kernel killed something. Nobody knows what one needs, so they start in rounds, and each is expected to take twice what
//! those before it have. A machine with no room for one is *cramped*, and is given none. But the memory may never come
//! free, and the guess may be wrong, so even that tries one now and then.

use upwell_protocol::{Duration, Time};

const ROUND: Duration = Duration::from_secs(1);
/// What an actor takes may be slow to show. So the guess is at least this, and a quarter as much with each round...
const FIRST_GUESS_BYTES: u64 = 256 << 20;
/// ...down to this.
const LEAST_GUESS_BYTES: u64 = 16 << 20;
/// With this much to spare one starts in each round, however large the last were.
const AMPLE_BYTES: u64 = 512 << 20;
const TRIAL_GAP: Duration = Duration::from_secs(10);
/// For a cluster that lacks a machine, which may bring the room back.
const PATIENT_TRIAL_GAP: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Recoveries {
    /// If that is known.
    spare_bytes: Option<u64>,
    wave: Option<Wave>,
    is_machine_missing: bool,
    is_cramped: bool,
}

/// The actors that have started here with no long pause between them.
struct Wave {
    first_spare_bytes: u64,
    started: u64,
    rounds: u32,
    /// How many more may start in the round that is under way, and when that ends.
    round: Option<(u64, Time)>,
    /// A trial's gap is counted from this.
    last_at: Time,
}

impl Wave {
    fn places(&self, spare_bytes: u64) -> u64 {
        let taken_bytes = self.first_spare_bytes.saturating_sub(spare_bytes) / self.started.max(1);
        let least_bytes = (FIRST_GUESS_BYTES >> (2 * self.rounds.min(8))).max(LEAST_GUESS_BYTES);
        // While little is known, one may try whatever room there is.
        let is_worth_a_try =
            (least_bytes > LEAST_GUESS_BYTES && spare_bytes > 2 * taken_bytes) || spare_bytes >= AMPLE_BYTES;
        (spare_bytes / least_bytes.max(2 * taken_bytes)).max(is_worth_a_try.into())
    }
}

impl Recoveries {
    pub fn set_spare_bytes(&mut self, spare_bytes: u64) {
        self.spare_bytes = Some(spare_bytes);
    }

    pub fn poll(&mut self, now: Time, is_machine_missing: bool) {
        let has_machine_returned =
            std::mem::replace(&mut self.is_machine_missing, is_machine_missing) && !is_machine_missing;
        let (Some(wave), Some(spare_bytes)) = (&mut self.wave, self.spare_bytes) else { return };
        wave.round.take_if(|(_, until)| *until <= now);
        let is_full = wave.round.is_none() && wave.places(spare_bytes) == 0;
        if has_machine_returned {
            wave.last_at = now;
        }
        let gap = if is_machine_missing { PATIENT_TRIAL_GAP } else { TRIAL_GAP };
        self.is_cramped = is_full && now < wave.last_at + gap;
        self.wave.take_if(|wave| !is_full && now >= wave.last_at + PATIENT_TRIAL_GAP);
    }

    pub fn is_cramped(&self) -> bool {
        self.is_cramped
    }

    /// Whether the next must wait for another round.
    pub fn is_pacing(&self) -> bool {
        self.deadline().is_some()
    }

    pub fn may_start(&self) -> bool {
        !self.is_cramped && !self.is_pacing()
    }

    pub fn note_started(&mut self, now: Time) {
        let Some(spare_bytes) = self.spare_bytes else { return };
        let first = Wave { first_spare_bytes: spare_bytes, started: 0, rounds: 0, round: None, last_at: now };
        let wave = self.wave.get_or_insert(first);
        let (places, until) = wave.round.unwrap_or((wave.places(spare_bytes), now + ROUND));
        wave.rounds = wave.rounds.saturating_add(wave.round.is_none().into());
        (wave.round, wave.started, wave.last_at) = (Some((places.saturating_sub(1), until)), wave.started + 1, now);
    }

    /// A trial has none, since the node's load is reported more often.
    pub fn deadline(&self) -> Option<Time> {
        self.wave.as_ref()?.round.filter(|(places, _)| *places == 0).map(|(_, until)| until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many have started by each second, and the MB that are still spare.
    fn recover(mut spare_mb: u64, each_mb: u64, seconds: u64) -> (Vec<u64>, u64) {
        let (mut recoveries, mut counts) = (Recoveries::default(), vec![0]);
        for now in (0..seconds).map(|it| Time(0) + Duration::from_secs(it)) {
            recoveries.set_spare_bytes(spare_mb << 20);
            recoveries.poll(now, true);
            let count =
                std::iter::from_fn(|| recoveries.may_start().then(|| recoveries.note_started(now))).count() as u64;
            spare_mb -= count * each_mb;
            counts.push(counts.last().unwrap() + count);
        }
        (counts.split_off(1), spare_mb)
    }

    #[test]
    fn small_actors_soon_fill_what_little_room_there_is() {
        assert_eq!(recover(140, 12, 5), (vec![1, 3, 7, 9, 10], 20));
    }

    #[test]
    fn large_ones_stop_short_of_the_last_room() {
        let (counts, spare_mb) = recover(2_000, 200, 30);
        assert_eq!((counts[29], spare_mb), (9, 200));
    }
}
