//! A real log that is torn or spoilt. The input is a script for a lone primary, which is restarted after each mishap.
//!
//! What is read back must be a prefix of what was written. After a power loss it must have all that was saved. After
//! damage it may be refused, but may lack only what the disk itself had not yet called synced.

use std::{collections::BTreeMap, collections::VecDeque, sync::Arc};

use bytes::Bytes;
use upwell_protocol::{ClusterConfig, DiskOp, Durability, Duration, Epoch, Files, ShardConfig, ShardId, Time, View};
use upwell_store::copies::{Contents, Copies, Event, Limits, read_logs};

use crate::stored::peer;

const SHARD: ShardId = ShardId(0);
/// Longer scripts are slower, and find nothing that shorter ones do not.
const MAX_STEPS: usize = 48;
/// Longer than any of the log's own delays.
const PAUSE: Duration = Duration::from_secs(1);
/// Enough to write all that is open, sync it, and then seal it.
const SETTLING_TURNS: usize = 4;

pub(crate) fn check(input: &[u8]) -> bool {
    let mut incarnation = Incarnation::begin(Disk::default(), Epoch(1));
    let (steps, _) = input.as_chunks();
    for &[step, a, b] in steps.iter().take(MAX_STEPS) {
        match step % 8 {
            0 | 1 => incarnation.append(a, b),
            2 => incarnation.turn(),
            3 | 4 => incarnation.sync(),
            5 => incarnation.snapshot(),
            6 => incarnation = incarnation.lose_power(a, b),
            _ => return incarnation.spoil(step / 8, u16::from_le_bytes([a, b]).into()),
        }
    }
    !incarnation.lose_power(0, 0).written.is_empty()
}

#[derive(Default)]
struct Disk {
    lasting: BTreeMap<String, Vec<u8>>,
    unsynced: VecDeque<DiskOp>,
}

impl Disk {
    fn apply(&mut self, op: DiskOp) {
        match op {
            DiskOp::Append { file, bytes } | DiskOp::Write { file, bytes } => {
                self.lasting.entry(file).or_default().extend_from_slice(&bytes)
            }
            DiskOp::Replace { file, bytes } => _ = self.lasting.insert(file, bytes.into()),
            DiskOp::Remove { file } => _ = self.lasting.remove(&file),
            DiskOp::Sync { .. } => {}
        }
    }

    fn files(&self) -> Files {
        self.lasting.iter().map(|(name, bytes)| (name.clone(), Bytes::copy_from_slice(bytes))).collect()
    }

    fn read(&self) -> Option<Vec<u8>> {
        read_logs(self.files()).get(&SHARD).map(flatten)
    }
}

/// A record is one byte, and a snapshot is all the records before it.
fn flatten(contents: &Contents) -> Vec<u8> {
    let records = contents.snapshot.iter().chain(&contents.batches).map(|it| &it[..]).collect::<Vec<_>>().concat();
    assert_eq!(records.len() as u64, contents.end.lsn.0, "a log's end does not match its records");
    records
}

struct Incarnation {
    copies: Copies,
    disk: Disk,
    epoch: Epoch,
    now: Time,
    written: Vec<u8>,
    saved: usize,
}

impl Incarnation {
    fn begin(disk: Disk, epoch: Epoch) -> Self {
        let limits = Limits { message_bytes: 16, snapshot_after_bytes: 64, segment_bytes: 256, ..Limits::default() };
        let now = Time::default();
        let mut copies = Copies::with_limits(peer(), disk.files(), &[], now, limits);
        copies.handle_view(now, &view(epoch));
        let mut incarnation = Incarnation { copies, disk, epoch, now, written: Vec::new(), saved: 0 };
        incarnation.turn();
        incarnation
    }

    fn append(&mut self, count: u8, first: u8) {
        for record in (0..=count % 32).map(|index| first.wrapping_add(index)) {
            self.copies.append(SHARD, &record);
            self.written.push(record);
        }
        self.copies.flush(self.now, SHARD);
        self.turn();
    }

    fn snapshot(&mut self) {
        if self.copies.wants_snapshot(SHARD) {
            self.copies.snapshot(self.now, SHARD, None, self.written.clone().into());
        }
    }

    fn turn(&mut self) {
        let mut events = Vec::new();
        self.now = self.now + PAUSE;
        self.copies.poll(self.now, &mut events);
        for event in events {
            match event {
                Event::Disk(op) => self.disk.unsynced.push_back(op),
                Event::Promoted { contents, .. } => self.written = flatten(&contents),
                Event::Saved { through, .. } => self.saved = through.0 as usize,
                _ => {}
            }
        }
    }

    /// Completes the oldest sync.
    fn sync(&mut self) {
        while let Some(op) = self.disk.unsynced.pop_front() {
            if let DiskOp::Sync { ticket } = op {
                self.copies.handle_synced(self.now, ticket);
                break;
            }
            self.disk.apply(op);
        }
        self.turn();
    }

    /// The bits of `survivors` say which unsynced operations happen in full. The other appends end in zeros.
    fn lose_power(mut self, survivors: u8, torn_at: u8) -> Self {
        let unsynced = std::mem::take(&mut self.disk.unsynced);
        for (index, op) in (0..).zip(unsynced.into_iter().filter(|op| !matches!(op, DiskOp::Sync { .. }))) {
            match op {
                op if survivors.rotate_right(index) & 1 == 1 => self.disk.apply(op),
                DiskOp::Append { file, bytes } if survivors > 0 => {
                    let torn = bytes.iter().zip(0..).map(|(byte, at)| if at < u32::from(torn_at) { *byte } else { 0 });
                    self.disk.apply(DiskOp::Append { file, bytes: torn.collect() });
                }
                _ => {}
            }
        }
        let next = Incarnation::begin(self.disk, Epoch(self.epoch.0 + 1));
        assert!(self.written.starts_with(&next.written), "a torn log has records that were never written");
        assert!(next.written.len() >= self.saved, "a torn log has lost saved records");
        Incarnation { saved: self.saved, ..next }
    }

    /// Lets the log come to rest, and then spoils one place in it.
    fn spoil(mut self, how: u8, place: usize) -> bool {
        (0..SETTLING_TURNS).for_each(|_| self.turn());
        while !self.disk.unsynced.is_empty() {
            self.sync();
            self.turn();
        }
        assert!(self.disk.read().as_ref() == Some(&self.written), "a log at rest is not what was written");

        let count = self.disk.lasting.len();
        let file = self.disk.lasting.values_mut().nth(place % count).expect("it is within the count");
        let at = place / count % file.len();
        // Only a later frame can say that something is missing, and a cut through the last file leaves none.
        let mut may_be_short = false;
        match how {
            0..8 => file[at] ^= 1 << how,
            8..16 => file.iter_mut().skip(at).step_by(4).take(2).for_each(|byte| *byte ^= 1 << (how - 8)),
            _ => {
                file.truncate(at);
                may_be_short = place % count == count - 1;
            }
        }
        let Some(found) = self.disk.read() else { return false };
        assert!(self.written.starts_with(&found), "a damaged log has records that were never written");
        assert!(may_be_short || found == self.written, "a damaged log passes for a shorter one");
        true
    }
}

fn view(epoch: Epoch) -> Arc<View> {
    let config = ShardConfig { epoch, primary: Some(peer()), ..ShardConfig::default() };
    Arc::new(View {
        version: epoch.0.into(),
        cluster_config: ClusterConfig { durability: Durability::Disk, copies: 1, retention_s: 0, boot: None },
        registry: SHARD,
        members: Default::default(),
        shards: [(SHARD, Arc::new(config))].into_iter().collect(),
        voters: Vec::new(),
        schedulers: Vec::new(),
    })
}
