//! What a task has printed, so that its driver is not shown that again when it wakes from being evicted.

use xxhash_rust::xxh3::xxh3_64;

/// Any more are shown twice.
const MAX_LINES: usize = 4096;

#[derive(Default)]
pub(crate) struct Lines {
    /// Their hashes. The first `repeated` have been printed by the present attempt.
    shown: Vec<u64>,
    repeated: usize,
}

impl Lines {
    pub fn is_news(&mut self, text: &str) -> bool {
        let hash = xxh3_64(text.as_bytes());
        let earlier = self.shown[self.repeated..].iter().position(|shown| *shown == hash);
        if earlier.is_none() && self.shown.len() < MAX_LINES {
            self.shown.push(hash);
        } else if earlier.is_none() {
            return true;
        }
        let place = earlier.map_or(self.shown.len() - 1, |place| self.repeated + place);
        self.shown.swap(self.repeated, place);
        self.repeated += 1;
        earlier.is_none()
    }

    pub fn is_empty(&self) -> bool {
        self.shown.is_empty()
    }

    pub fn begin_again(self) -> Self {
        Lines { repeated: 0, ..self }
    }
}
