//! Waits for a very long list in parts. A node serves a request in one turn, and is taken for dead if that is long.
//!
//! No clock is read, so a replay that is given the same answers asks the same questions.

use std::time::Duration;

pub const PART_OBJECTS: usize = 1 << 17;
/// Between two looks at the whole list, its first part is waited for. This is how long, for each part that there is.
const PATIENCE_PER_PART: Duration = Duration::from_millis(500);

/// `wait` is an ordinary wait, and returns indices into its part.
pub fn wait_in_parts<T: Copy, E>(
    objects: &[T],
    count: usize,
    mut time_left: Option<Duration>,
    mut wait: impl FnMut(&[T], usize, Option<Duration>) -> Result<Vec<u32>, E>,
) -> Result<Vec<u32>, E> {
    let needs_all = count >= objects.len() && time_left.is_none();
    let (mut is_ready, mut lacking) = (vec![false; objects.len()], count.min(objects.len()));
    let mut patience = Duration::ZERO;
    loop {
        let pending: Vec<_> = (0..objects.len()).filter(|index| !is_ready[*index]).collect();
        for part in pending.chunks(PART_OBJECTS) {
            let (wanted, timeout) = (lacking.min(part.len()), std::mem::take(&mut patience));
            if wanted == 0 {
                break;
            }
            let asked: Vec<_> = part.iter().map(|index| objects[*index]).collect();
            let ready = wait(&asked, wanted, (!needs_all).then_some(timeout))?;
            if ready.len() < wanted {
                time_left = time_left.map(|left| left - timeout);
            }
            lacking -= ready.len();
            ready.into_iter().for_each(|index| is_ready[part[index as usize]] = true);
        }
        if lacking == 0 || time_left == Some(Duration::ZERO) {
            return Ok((0..).zip(is_ready).filter_map(|(index, is_ready)| is_ready.then_some(index)).collect());
        }
        let parts = pending.len().div_ceil(PART_OBJECTS) as u32;
        patience = (PATIENCE_PER_PART * parts).min(time_left.unwrap_or(Duration::MAX));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LENGTH: usize = 3 * PART_OBJECTS + 5;

    /// Each object is the second at which it becomes ready. Also returns the second at which the wait ended.
    fn wait_for(objects: &[u64], count: usize, timeout_s: Option<u64>) -> (Vec<u32>, u64) {
        let mut now = Duration::ZERO;
        let ready = wait_in_parts(objects, count, timeout_s.map(Duration::from_secs), |part, count, timeout| {
            assert!(part.len() <= PART_OBJECTS);
            let enough_at = Duration::from_secs(*part.to_vec().select_nth_unstable(count - 1).1);
            now = enough_at.clamp(now, timeout.map_or(Duration::MAX, |timeout| now + timeout));
            Ok::<_, ()>((0..).zip(part).filter(|(_, at)| **at <= now.as_secs()).map(|it| it.0).take(count).collect())
        });
        (ready.unwrap(), now.as_secs())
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
