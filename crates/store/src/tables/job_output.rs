//! What a job has printed, in the order in which its shard heard of it, and each print once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use upwell_protocol::jobs::{Block, Entry, Origin, Stream};
use upwell_protocol::{Lsn, TaskId, codec};

use super::script_lines::ScriptLines;

/// Compressing this much holds up the node for a fraction of a millisecond.
const BLOCK_BYTES: usize = 64 << 10;
const COMPRESSION_LEVEL: i32 = 1;
/// One part in this many of what is kept is the beginning, which has a run's settings. The rest is the end.
const HEAD_RATIO: usize = 4;
const PAGE_BYTES: usize = 1 << 20;
/// A replay that repeats a print from further back has it kept twice.
const REMEMBERED_PRINTS: usize = 32 << 10;
/// A script that has moved is heard from two shards. What lies between is waited for while so many later parts come.
const MAX_EARLY_PARTS: usize = 8;
const MAX_MARKS: usize = 256;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct JobOutput {
    blocks: Vec<Block>,
    blocks_bytes: usize,
    /// The entries from `open_first` on, which are too few for a block.
    #[serde(with = "serde_bytes")]
    open: Vec<u8>,
    open_first: u64,
    count: u64,
    streams: BTreeMap<(TaskId, bool), ScriptStream>,
    keys: BTreeSet<u64>,
    /// The same, oldest first.
    key_order: VecDeque<u64>,
    /// Until the log is saved as far as each of these, nothing from that entry on may be shown.
    #[serde(skip)]
    marks: VecDeque<(Lsn, u64)>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct ScriptStream {
    size_bytes: u64,
    /// By offset, each with its time.
    early: BTreeMap<u64, (u64, Bytes)>,
}

impl JobOutput {
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn saved_count(&self, is_saved: impl Fn(Lsn) -> bool) -> u64 {
        self.marks.iter().find(|(lsn, _)| !is_saved(*lsn)).map_or(self.count, |(_, entry)| *entry)
    }

    pub(super) fn size_bytes(&self) -> usize {
        self.blocks_bytes + self.open.len()
    }

    pub fn page(&self, from: u64) -> Vec<Block> {
        let open = || Block { first: self.open_first, is_compressed: false, bytes: Bytes::copy_from_slice(&self.open) };
        if from >= self.open_first {
            return Vec::from_iter((from < self.count).then(open));
        }
        let start = self.blocks.partition_point(|block| block.first <= from).saturating_sub(1);
        let (mut page, mut size_bytes) = (Vec::new(), 0);
        for block in self.blocks[start..].iter().cloned().chain(std::iter::once_with(open)) {
            // The first may end before `from`, if what followed it has been dropped.
            if size_bytes >= PAGE_BYTES && page.len() > 1 {
                break;
            }
            size_bytes += block.bytes.len();
            page.push(block);
        }
        page
    }

    pub(super) fn add(&mut self, lsn: Lsn, entry: &Entry) {
        if self.marks.len() == MAX_MARKS
            && let Some((_, oldest)) = self.marks.pop_front()
        {
            self.marks[0].1 = oldest;
        }
        self.marks.push_back((lsn, self.count));
        codec::encode_into(entry, &mut self.open);
        self.count += 1;
        if self.open.len() >= BLOCK_BYTES {
            self.close_block();
        }
    }

    /// Whether no recent print has had this key.
    pub(super) fn is_news(&mut self, key: u64) -> bool {
        if !self.keys.insert(key) {
            return false;
        }
        self.key_order.push_back(key);
        if self.key_order.len() > REMEMBERED_PRINTS
            && let Some(oldest) = self.key_order.pop_front()
        {
            self.keys.remove(&oldest);
        }
        true
    }

    /// A job of format 38 has no `lines`, and its bytes are known by their offsets alone.
    pub(super) fn add_of_script(
        &mut self,
        lsn: Lsn,
        (run, stream): (TaskId, Stream),
        offset: u64,
        part: (u64, Bytes),
        lines: Option<&mut ScriptLines>,
    ) {
        let key = (run, stream == Stream::Stderr);
        let early = &mut self.streams.entry(key).or_default().early;
        if early.get(&offset).is_none_or(|(_, other)| other.len() < part.1.len()) {
            early.insert(offset, part);
        }
        self.take_early(lsn, key, MAX_EARLY_PARTS, lines);
    }

    /// The script has ended, so no gap will be filled.
    pub(super) fn end_script(&mut self, lsn: Lsn, at_ms: u64, mut lines: Option<&mut ScriptLines>) {
        for key in Vec::from_iter(self.streams.keys().copied()) {
            self.take_early(lsn, key, 0, lines.as_deref_mut());
            let rest = lines.as_mut().and_then(|it| it.get_mut(&key)).map(|it| it.rest());
            self.add_bytes(lsn, at_ms, key.1, rest.unwrap_or_default().into());
        }
    }

    /// Nothing of the job is left to be replayed.
    pub(super) fn forget_keys(&mut self) {
        (self.keys, self.key_order) = Default::default();
    }

    fn take_early(&mut self, lsn: Lsn, key: (TaskId, bool), may_wait: usize, lines: Option<&mut ScriptLines>) {
        let mut lines = lines.map(|it| it.entry(key).or_default());
        while let Some(ScriptStream { size_bytes, early }) = self.streams.get_mut(&key)
            && early.first_key_value().is_some_and(|(offset, _)| offset <= size_bytes || early.len() > may_wait)
            && let Some((offset, (at_ms, bytes))) = early.pop_first()
        {
            let (missing_bytes, known_bytes) = (offset.saturating_sub(*size_bytes), size_bytes.saturating_sub(offset));
            *size_bytes = offset.saturating_add(bytes.len() as u64).max(*size_bytes);
            if missing_bytes > 0 {
                if let Some(lines) = &mut lines {
                    self.add_bytes(lsn, at_ms, key.1, lines.rest().into());
                    lines.skip_to(offset);
                }
                let text = format!("{missing_bytes} bytes of the script's output have not been kept\n");
                self.add(lsn, &Entry { at_ms, stream: Stream::Stderr, origin: Origin::Engine, bytes: text.into() });
            }
            let news = match &mut lines {
                Some(lines) => lines.take(offset, &bytes).into(),
                None => bytes.slice(known_bytes.min(bytes.len() as u64) as usize..),
            };
            self.add_bytes(lsn, at_ms, key.1, news);
        }
    }

    fn add_bytes(&mut self, lsn: Lsn, at_ms: u64, is_stderr: bool, bytes: Bytes) {
        if !bytes.is_empty() {
            let stream = if is_stderr { Stream::Stderr } else { Stream::Stdout };
            self.add(lsn, &Entry { at_ms, stream, origin: Origin::Script, bytes });
        }
    }

    fn close_block(&mut self) {
        let open = mem::take(&mut self.open);
        let mut bytes = zstd::bulk::compress(&open, COMPRESSION_LEVEL).expect("any bytes can be compressed");
        bytes.shrink_to_fit();
        self.blocks_bytes += bytes.len();
        let first = mem::replace(&mut self.open_first, self.count);
        self.blocks.push(Block { first, is_compressed: true, bytes: bytes.into() });
    }

    /// Drops blocks from the middle.
    pub(super) fn shrink_to(&mut self, max_bytes: usize) {
        if self.blocks_bytes <= max_bytes {
            return;
        }
        let sums = self.blocks.iter().scan(0, |sum, block| {
            *sum += block.bytes.len();
            Some(*sum)
        });
        let head = sums.take_while(|sum| *sum <= max_bytes / HEAD_RATIO).count();
        // Once there is a gap it stays where it is, since the block after it no longer fits in the head.
        let head = self.gap_at().map_or(head, |gap| gap.min(head));
        let mut end = head;
        while self.blocks_bytes > max_bytes {
            self.blocks_bytes -= self.blocks[end].bytes.len();
            end += 1;
        }
        let gap = Block { first: self.blocks[head].first, is_compressed: false, bytes: Bytes::new() };
        self.blocks.splice(head..end, [gap]);
    }

    /// An empty block stands for all that have been dropped.
    fn gap_at(&self) -> Option<usize> {
        self.blocks.iter().position(|block| block.bytes.is_empty())
    }

    pub(super) fn clear(&mut self) {
        (self.blocks, self.blocks_bytes, self.open, self.open_first) = (Vec::new(), 0, Vec::new(), self.count);
    }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::{CallerId, Epoch, ShardId};
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    const RUN: TaskId = TaskId { caller: CallerId { shard: ShardId(1), epoch: Epoch(1), serial: 1 }, position: 1 };

    /// Each with its number.
    fn entries(output: &JobOutput) -> Vec<(u64, String)> {
        let mut all: Vec<(u64, String)> = Vec::new();
        while let from = all.last().map_or(0, |(number, _)| number + 1)
            && from < output.count()
        {
            for Block { first, is_compressed, bytes } in output.page(from) {
                let bytes = if is_compressed { zstd::decode_all(&bytes[..]).unwrap() } else { bytes.to_vec() };
                let (mut rest, mut number) = (&bytes[..], first);
                while let Ok((entry, after)) = codec::decode_first::<Entry>(rest) {
                    all.extend((number >= from).then(|| (number, String::from_utf8(entry.bytes.into()).unwrap())));
                    (rest, number) = (after, number + 1);
                }
            }
        }
        all
    }

    fn written(parts: &[(u64, &'static str)]) -> String {
        let mut output = JobOutput::default();
        for (offset, text) in parts {
            output.add_of_script(Lsn(1), (RUN, Stream::Stdout), *offset, (0, Bytes::from(*text)), None);
        }
        output.end_script(Lsn(2), 0, None);
        entries(&output).into_iter().map(|(_, text)| text).collect()
    }

    #[test]
    fn a_scripts_bytes_are_kept_once_and_in_order_however_they_come() {
        assert_eq!(written(&[(0, "ab"), (0, "abc"), (5, "f"), (1, "b"), (2, "cde")]), "abcdef");
        assert_eq!(written(&[(0, "a"), (3, "d")]), "a2 bytes of the script's output have not been kept\nd");
    }

    #[test]
    fn beyond_its_limit_the_beginning_and_the_end_stay_with_one_gap() {
        let mut output = JobOutput::default();
        for number in 0..400_000_u64 {
            let bytes = format!("{number} {:x}", xxh3_64(&number.to_le_bytes())).into();
            output.add(Lsn(1), &Entry { at_ms: 0, stream: Stream::Stdout, origin: Origin::Script, bytes });
            output.shrink_to(2 << 20);
        }
        let kept = entries(&output);
        assert!(output.size_bytes() <= (2 << 20) + BLOCK_BYTES);
        assert!(kept.iter().all(|(number, text)| text.starts_with(&format!("{number} "))));
        assert_eq!((kept[0].0, kept[kept.len() - 1].0), (0, 399_999));
        assert_eq!(kept.windows(2).filter(|pair| pair[0].0 + 1 != pair[1].0).count(), 1);
    }

    #[test]
    fn no_entry_counts_as_saved_before_its_record_is() {
        let mut output = JobOutput::default();
        for lsn in 1..=1000 {
            output
                .add(Lsn(lsn), &Entry { at_ms: 0, stream: Stream::Stdout, origin: Origin::Script, bytes: "x".into() });
        }
        let saved = [10, 900, 1000].map(|saved| output.saved_count(|lsn| lsn <= Lsn(saved)));
        assert_eq!(saved, [0, 900, 1000]);
    }
}
