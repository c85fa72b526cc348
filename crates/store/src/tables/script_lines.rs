//! Which lines of a script's stream are news. See journal/exact-output.md.
//!
//! A replay mostly writes the same bytes at the same offsets. But a library's banner, a cache or a child can shift them,
//! so its latest lines are known by their text. Only those before are known by their offsets alone.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;

use serde::{Deserialize, Serialize};
use upwell_protocol::TaskId;
use xxhash_rust::xxh3::xxh3_64;

const MAX_LINES: usize = 8192;
/// A longer line counts as several.
const MAX_LINE_BYTES: usize = 64 << 10;

/// By the script's step, and whether the stream is its stderr.
pub(super) type ScriptLines = BTreeMap<(TaskId, bool), Lines>;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Lines {
    /// In the stream of the attempt that was heard last.
    offset: u64,
    /// The end and the hash of each line before that.
    behind: VecDeque<(u64, u64)>,
    /// The hash and the end of each that has been kept, and that this attempt has yet to repeat.
    ahead: BTreeSet<(u64, u64)>,
    /// The end of the last line that is in neither.
    forgotten: u64,
    /// All before this offset is a repeat.
    known_until: u64,
    unfinished: Vec<u8>,
    /// What has been kept since the end of a line.
    begun: Vec<u8>,
}

fn is_end(byte: &u8) -> bool {
    b"\n\r".contains(byte)
}

impl Lines {
    /// Returns what is to be kept of these bytes.
    pub fn take(&mut self, offset: u64, bytes: &[u8]) -> Vec<u8> {
        let mut news = Vec::new();
        self.seek(offset);
        let mut known = self.known_until.saturating_sub(offset).min(bytes.len() as u64) as usize;
        if known > 0 && !is_end(&bytes[known - 1]) && !self.ahead.is_empty() {
            // The stream has shifted, so that is the middle of a line.
            known += bytes[known..].iter().take(MAX_LINE_BYTES).position(is_end).map_or(0, |at| at + 1);
        }
        self.offset = offset.saturating_add(known as u64);
        for byte in &bytes[known..] {
            self.unfinished.push(*byte);
            self.offset = self.offset.saturating_add(1);
            if is_end(byte) || self.unfinished.len() == MAX_LINE_BYTES {
                self.end_line(&mut news);
            }
        }
        // It has gone on for long without these.
        self.ahead.retain(|(_, end)| *end > self.forgotten);
        if self.ahead.is_empty() && self.offset >= self.known_until {
            news.extend(self.rest());
        }
        news
    }

    /// What is still to be kept of a line that has no end.
    pub fn rest(&mut self) -> Vec<u8> {
        if self.begun.starts_with(&self.unfinished) {
            return Vec::new();
        }
        let begun = mem::replace(&mut self.begun, self.unfinished.clone());
        self.unfinished.strip_prefix(&begun[..]).map_or_else(|| [b"\n", &self.unfinished[..]].concat(), Vec::from)
    }

    /// Bytes have been lost for good, and the next are at this offset.
    pub fn skip_to(&mut self, offset: u64) {
        *self = Lines { offset, forgotten: offset, ..Lines::default() };
    }

    fn end_line(&mut self, news: &mut Vec<u8>) {
        let hash = xxh3_64(&self.unfinished);
        if let Some(&repeated) = self.ahead.range((hash, 0)..=(hash, u64::MAX)).next() {
            self.ahead.remove(&repeated);
        } else {
            news.extend(self.rest());
            self.begun.clear();
        }
        self.unfinished.clear();
        self.behind.push_back((self.offset, hash));
        if self.behind.len() > MAX_LINES {
            self.forgotten = self.behind.pop_front().map_or(0, |(end, _)| end);
        }
    }

    fn seek(&mut self, offset: u64) {
        let line_start = self.offset - self.unfinished.len() as u64;
        if (line_start..=self.offset).contains(&offset) {
            return self.unfinished.truncate((offset - line_start) as usize);
        }
        let ahead = mem::take(&mut self.ahead).into_iter().map(|(hash, end)| (end, hash));
        let mut lines = Vec::from_iter(self.behind.drain(..).chain(ahead));
        lines.sort_unstable();
        // The line in which it begins cannot be told by its text.
        let spanning = lines.iter().map(|(end, _)| *end).find(|end| *end >= offset);
        self.known_until = if offset <= self.forgotten { self.forgotten } else { spanning.unwrap_or(offset) };
        let later = lines.split_off(lines.partition_point(|(end, _)| *end <= self.known_until));
        (self.behind, self.ahead) = (lines.into(), later.into_iter().map(|(end, hash)| (hash, end)).collect());
        self.unfinished.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each attempt writes from an offset, and is sent in parts of that many bytes.
    fn kept(attempts: &[(usize, &str)], part_bytes: usize) -> String {
        let (mut lines, mut all) = (Lines::default(), Vec::new());
        for (start, text) in attempts {
            for (number, part) in text.as_bytes()[*start..].chunks(part_bytes).enumerate() {
                all.extend(lines.take((start + number * part_bytes) as u64, part));
            }
        }
        all.extend(lines.rest());
        String::from_utf8(all).unwrap()
    }

    #[test]
    fn the_same_bytes_are_kept_once_wherever_they_are_sent_from() {
        let text = "a\na\n\nbb\rcc\na\nddd";
        for (end, start, part_bytes) in
            (0..text.len()).flat_map(|end| (0..=end).flat_map(move |it| [1, 3, 99].map(|part| (end, it, part))))
        {
            assert_eq!(
                kept(&[(0, &text[..end]), (start, text), (0, text)], part_bytes),
                text,
                "{end} {start} {part_bytes}"
            );
        }
    }

    #[test]
    fn no_line_is_lost_or_repeated_for_a_shift() {
        for part_bytes in [1, 4, 99] {
            let (first, shorter, longer) = ("compiling\n1\n2\n", "1\n2\n3\n2\n", "no cache here\n1\n2\n3\n");
            assert_eq!(kept(&[(0, first), (0, shorter), (0, shorter)], part_bytes), "compiling\n1\n2\n3\n2\n");
            assert_eq!(kept(&[(0, first), (0, longer)], part_bytes), "compiling\n1\n2\nno cache here\n3\n");
        }
    }

    #[test]
    fn nor_beyond_the_lines_that_are_remembered() {
        let steps = |count| String::from_iter((0..count).map(|it| format!("step {it}\n")));
        let (first, second) = (format!("compiling a kernel\n{}", steps(20_000)), steps(20_003));
        assert_eq!(kept(&[(0, &first), (0, &second), (0, &second)], 1 << 18), format!("compiling a kernel\n{second}"));
        let flood = "x".repeat(5 * MAX_LINE_BYTES + 7);
        assert_eq!(kept(&[(0, &flood[..200_000]), (70_000, &flood), (9, &flood)], 1 << 14), flood);
    }
}
