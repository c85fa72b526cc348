//! Waits for a very long list, or gets it, in parts. A node serves a request in one turn, and is taken for dead if that
//! is long.

use std::mem;
use std::time::{Duration, Instant};

pub const PART_OBJECTS: usize = 1 << 17;
/// Other programs' requests wait for each part. A step keeps to the longer ones, which old histories have.
const DRIVERS_PART_OBJECTS: usize = 1 << 13;
/// Between two looks at the whole list, its first part is waited for. This is how long, for each [`PART_OBJECTS`].
const TIMEOUT_PER_PART: Duration = Duration::from_millis(500);

/// What is left of a timeout.
pub struct Budget {
    left: Option<Duration>,
    /// A step reads no clock, so that a replay asks the same questions. It counts the waits that ran out instead.
    counted_at: Option<Instant>,
}

impl Budget {
    pub fn new(timeout: Option<Duration>, may_read_clock: bool) -> Self {
        Budget { left: timeout, counted_at: may_read_clock.then(Instant::now) }
    }

    fn part_objects(&self) -> usize {
        if self.counted_at.is_some() { DRIVERS_PART_OBJECTS } else { PART_OBJECTS }
    }

    /// How long the next look at so many objects may wait, unless the time is up. `lapsed` is what the last one waited
    /// in vain.
    fn max_wait(&mut self, objects: usize, lapsed: Duration) -> Option<Duration> {
        let parts = objects.div_ceil(PART_OBJECTS);
        let spent = self.counted_at.as_mut().map_or(lapsed, |at| mem::replace(at, Instant::now()).elapsed());
        self.left = self.left.map(|left| left.saturating_sub(spent));
        Some((TIMEOUT_PER_PART * parts as u32).min(self.left.unwrap_or(Duration::MAX))).filter(|it| !it.is_zero())
    }
}

/// `get` is an ordinary get: `None` if the time runs out, and if one value is an error, perhaps that one alone.
pub fn get_in_parts<T, V, E>(
    objects: &[T],
    mut budget: Budget,
    is_error: impl Fn(&V) -> bool,
    mut get: impl FnMut(&[T], Duration) -> Result<Option<Vec<V>>, E>,
) -> Result<Option<Vec<V>>, E> {
    let mut parts: Vec<_> = objects.chunks(budget.part_objects()).map(|part| (part, None)).collect();
    let (mut max_wait, mut lacking) = (Duration::ZERO, objects.len());
    loop {
        let mut lapsed = Duration::ZERO;
        for (part, got) in parts.iter_mut().filter(|(_, got)| got.is_none()) {
            let timeout = mem::take(&mut max_wait);
            match get(part, timeout)? {
                Some(mut values) => match values.iter().position(&is_error) {
                    Some(error) => return Ok(Some(vec![values.swap_remove(error)])),
                    None => {
                        (*got, lacking) = (Some(values), lacking - part.len());
                        // A driver does not look at the rest for as long as its parts keep coming.
                        if budget.counted_at.is_some() && !timeout.is_zero() {
                            max_wait = budget.max_wait(lacking, lapsed).unwrap_or_default();
                        }
                    }
                },
                None => lapsed += timeout,
            }
        }
        if lacking == 0 {
            return Ok(Some(parts.into_iter().filter_map(|(_, got)| got).flatten().collect()));
        }
        let pending = parts.iter().filter(|(_, got)| got.is_none()).count() * budget.part_objects();
        let Some(next) = budget.max_wait(pending, lapsed) else { return Ok(None) };
        max_wait = next;
    }
}

/// `wait` is an ordinary wait, and returns indices into its part.
pub fn wait_in_parts<T: Copy, E>(
    objects: &[T],
    count: usize,
    mut budget: Budget,
    mut wait: impl FnMut(&[T], usize, Option<Duration>) -> Result<Vec<u32>, E>,
) -> Result<Vec<u32>, E> {
    let needs_all = count >= objects.len() && budget.left.is_none();
    let (mut is_ready, mut lacking) = (vec![false; objects.len()], count.min(objects.len()));
    let mut max_wait = Duration::ZERO;
    loop {
        let pending: Vec<_> = (0..objects.len()).filter(|index| !is_ready[*index]).collect();
        let mut lapsed = Duration::ZERO;
        for part in pending.chunks(budget.part_objects()) {
            let (wanted, timeout) = (lacking.min(part.len()), mem::take(&mut max_wait));
            if wanted == 0 {
                break;
            }
            let asked: Vec<_> = part.iter().map(|index| objects[*index]).collect();
            let ready = wait(&asked, wanted, (!needs_all).then_some(timeout))?;
            if ready.len() < wanted {
                lapsed += timeout;
            }
            lacking -= ready.len();
            ready.into_iter().for_each(|index| is_ready[part[index as usize]] = true);
        }
        let Some(next) = budget.max_wait(pending.len(), lapsed).filter(|_| lacking > 0) else {
            return Ok((0..).zip(is_ready).filter_map(|(index, is_ready)| is_ready.then_some(index)).collect());
        };
        max_wait = next;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LENGTH: usize = 3 * PART_OBJECTS + 5;

    /// Each object is the second at which it becomes ready. Also returns the second at which the wait ended.
    fn wait_for(objects: &[u64], count: usize, timeout_s: Option<u64>) -> (Vec<u32>, u64) {
        let mut now = Duration::ZERO;
        let ready = wait_in_parts(
            objects,
            count,
            Budget::new(timeout_s.map(Duration::from_secs), false),
            |part, count, timeout| {
                assert!(part.len() <= PART_OBJECTS);
                let enough_at = Duration::from_secs(*part.to_vec().select_nth_unstable(count - 1).1);
                now = enough_at.clamp(now, timeout.map_or(Duration::MAX, |timeout| now + timeout));
                Ok::<_, ()>(
                    (0..).zip(part).filter(|(_, at)| **at <= now.as_secs()).map(|it| it.0).take(count).collect(),
                )
            },
        );
        (ready.unwrap(), now.as_secs())
    }

    #[test]
    fn a_get_ends_with_all_values_or_an_error_in_any_part_or_its_timeout() {
        let (pending, error) = (1, 2);
        let get = |objects: &[u8]| {
            let get = |part: &[u8], _| Ok::<_, ()>((!part.contains(&pending)).then(|| part.to_vec()));
            get_in_parts(objects, Budget::new(Some(Duration::from_secs(9)), false), |it| *it == error, get).unwrap()
        };
        let mut objects = vec![0; LENGTH];
        assert_eq!(get(&objects).as_ref(), Some(&objects));
        objects[0] = pending;
        assert_eq!(get(&objects), None);
        objects[LENGTH - 1] = error;
        assert_eq!(get(&objects), Some(vec![error]));
    }

    #[test]
    fn a_driver_whose_values_keep_coming_asks_for_each_only_twice() {
        let mut asked = 0;
        let get = |part: &[u8], timeout: Duration| {
            assert!(part.len() <= DRIVERS_PART_OBJECTS);
            asked += part.len();
            Ok::<_, ()>((!timeout.is_zero()).then(|| part.to_vec()))
        };
        assert_eq!(get_in_parts(&vec![7; LENGTH], Budget::new(None, true), |_| false, get), Ok(Some(vec![7; LENGTH])));
        assert_eq!(asked, 2 * LENGTH);
    }

    #[test]
    fn what_is_ready_is_found_in_any_part_and_the_timeout_is_kept() {
        let mut objects = vec![100; LENGTH];
        (objects[LENGTH - 1], objects[PART_OBJECTS]) = (0, 4);
        let [early, late] = [LENGTH as u32 - 1, PART_OBJECTS as u32];
        assert_eq!(wait_for(&objects, 1, None), (vec![early], 0));
        assert_eq!(wait_for(&objects, 2, None), (vec![late, early], 4));
        assert_eq!(wait_for(&objects, 3, Some(7)), (vec![late, early], 7));
        assert_eq!(wait_for(&objects, LENGTH, None), ((0..LENGTH as u32).collect(), 100));
    }
}
