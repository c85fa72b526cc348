//! The files to which nodes append for their workers, and what must be true of them.
//!
//! Each machine has one. It remembers who wrote each line, so it knows exactly what a real node must find out by marks.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use upwell_node::{AppendJob, AppendOutcome, AppendTarget, AppendWork, Writes};
use upwell_protocol::appends::{Append, Appended, FileId};
use upwell_protocol::{CallerId, Duration, Epoch, SessionId, TaskId};

use crate::context::{HostId, HostIncarnation};
use crate::rng::Rng;

/// As in the runtime.
const MAX_DELAY: Duration = Duration::from_millis(250);
const LINE_BYTES: u64 = 8;
const ENOENT: i32 = 2;
const ENOSPC: i32 = 28;

/// With the name and the epoch of its writer's mark, and the number that it was written under.
type Line = (usize, (u64, Epoch, u64));

/// A worker, as its node knows it.
pub type Appender = (HostIncarnation, SessionId);

#[derive(Default)]
pub struct Logs {
    machines: Vec<usize>,
    files: BTreeMap<usize, File>,
    asked: Vec<Asked>,
    /// How many lines have been written again after a power cut.
    pub repaired: usize,
}

#[derive(Default)]
struct File {
    lines: Vec<Line>,
    synced: usize,
    /// By the name of a mark, the latest epoch that has used it.
    claims: BTreeMap<u64, Epoch>,
    /// Those that have it open, each with whether that was before a power cut.
    users: BTreeMap<AppendTarget, bool>,
    /// Those whose workers may still have it open.
    runs: BTreeSet<AppendTarget>,
    /// So many more writes fail.
    failures: usize,
}

struct Asked {
    host: HostId,
    by: Appender,
    worker: CallerId,
    step: TaskId,
    outcome: Option<Appended>,
    was_written: bool,
    /// It may be late, since a write has failed or the power has.
    is_excused: bool,
}

fn line_of(bytes: &Bytes) -> usize {
    u64::from_le_bytes(bytes[..].try_into().expect("no line is split")) as usize
}

impl Logs {
    pub fn new(machines: Vec<usize>) -> Self {
        Logs { machines, ..Logs::default() }
    }

    /// Returns a new line, and what appends it.
    pub fn ask(&mut self, by: Appender, worker: CallerId, step: TaskId, is_deferred: bool) -> (usize, Append) {
        let (line, host) = (self.asked.len(), by.0.host);
        self.asked.push(Asked { host, by, worker, step, outcome: None, was_written: false, is_excused: false });
        let (path, inputs, has_marker, fallback, will_sync) = Default::default();
        let (file, nonce) = (FileId::new(1, self.machines[host] as u64, 0), line as u64);
        let bytes = Bytes::copy_from_slice(&nonce.to_le_bytes());
        (line, Append { file, path, nonce, bytes, inputs, has_marker, fallback, is_deferred, will_sync })
    }

    pub fn answered(&mut self, line: usize, outcome: Appended) -> Result<(), String> {
        self.asked[line].outcome = Some(outcome);
        let is_right = self.asked[line].was_written == matches!(outcome, Appended::Made { .. });
        is_right.then_some(()).ok_or_else(|| format!("line {line} is wrongly said to be {outcome:?}"))
    }

    /// The worker has heard that something is saved which it asked for after this line.
    pub fn passed(&self, line: usize) -> Result<(), String> {
        let Asked { was_written, is_excused, .. } = self.asked[line];
        (was_written || is_excused).then_some(()).ok_or_else(|| format!("a save has overtaken line {line}"))
    }

    pub fn lose_power(&mut self, host: HostId, rng: &mut Rng) {
        if let Some(file) = self.files.get_mut(&self.machines[host]) {
            file.synced = rng.within(file.synced..=file.lines.len());
            file.lines.truncate(file.synced);
            file.users.values_mut().for_each(|is_stale| *is_stale = true);
            self.excuse(self.machines[host]);
        }
    }

    /// The node is about to hear of it.
    pub fn report(&mut self, host: HostId, outcome: &AppendOutcome) {
        if matches!(outcome, AppendOutcome::Written { errno: Some(_), .. } | AppendOutcome::SyncFailed) {
            self.excuse(self.machines[host]);
        }
    }

    fn excuse(&mut self, machine: usize) {
        self.asked.iter_mut().filter(|it| self.machines[it.host] == machine).for_each(|it| it.is_excused = true);
    }

    pub fn carry_out(&mut self, host: HostId, job: &AppendJob, delay: Duration, rng: &mut Rng) -> AppendOutcome {
        let (machine, AppendJob { target, name, work, .. }) = (self.machines[host], job);
        if target.file.inode != machine as u64 {
            if let AppendWork::Settle(unsettled) = work {
                // They are given back, and a replay would make them.
                unsettled.unplaced.iter().for_each(|(_, bytes)| self.asked[line_of(bytes)].outcome = None);
            }
            return AppendOutcome::Unreachable(ENOENT);
        }
        let file = self.files.entry(machine).or_default();
        let claim = file.claims.entry(*name).or_insert(target.epoch);
        *claim = target.epoch.max(*claim);
        let is_replaced = *claim > target.epoch;
        match work {
            AppendWork::Write(_) if is_replaced || delay > MAX_DELAY => AppendOutcome::Fenced,
            AppendWork::Write(Writes { appends, stays_open, .. }) => {
                stays_open.then(|| file.runs.insert(*target));
                file.failures = if rng.percent(2) { rng.within(1..=3) } else { file.failures.saturating_sub(1) };
                let is_stale = *file.users.entry(*target).or_default();
                let count = if file.failures > 0 { rng.below(appends.len()) } else { appends.len() };
                let (count, position) = (if is_stale { 0 } else { count }, file.lines.len() as u64 * LINE_BYTES);
                for (number, bytes) in &appends[..count] {
                    file.lines.push((line_of(bytes), (*name, target.epoch, *number)));
                    self.repaired += usize::from(std::mem::replace(&mut self.asked[line_of(bytes)].was_written, true));
                }
                let errno = (count < appends.len()).then_some(ENOSPC);
                AppendOutcome::Written {
                    position,
                    size_bytes: count as u64 * LINE_BYTES,
                    errno,
                    is_steady: machine % 2 == 0,
                }
            }
            AppendWork::Settle(_) if is_replaced => AppendOutcome::Fenced,
            AppendWork::Settle(unsettled) => {
                file.users.retain(|it, _| it.shard != target.shard);
                file.users.insert(*target, false);
                let find = |is_it: &dyn Fn(&Line) -> bool| {
                    file.lines.iter().position(is_it).map(|index| index as u64 * LINE_BYTES)
                };
                let placed = unsettled.placed.iter().map(|it| {
                    find(&|(line, _)| *line == line_of(&it.bytes)).filter(|position| *position == it.position)
                });
                let unplaced =
                    unsettled.unplaced.iter().map(|(number, _)| find(&|it| it.1 == (*name, unsettled.epoch, *number)));
                AppendOutcome::Settled(placed.chain(unplaced).collect())
            }
            AppendWork::Sync(_) if file.users.get(target) != Some(&false) => AppendOutcome::SyncFailed,
            AppendWork::Sync(last) => {
                file.synced = file.lines.len();
                AppendOutcome::Synced(*last)
            }
            AppendWork::Close => {
                file.users.remove(target);
                AppendOutcome::Closed
            }
        }
    }

    pub fn end_run(&mut self, host: HostId, target: AppendTarget) {
        self.files.entry(self.machines[host]).or_default().runs.remove(&target);
    }

    /// For a cluster that has come to rest. Only the nodes that are `at_home` can have made good what was lost.
    pub fn audit(&self, at_home: &BTreeSet<HostId>, living: &[Appender]) -> Result<(), String> {
        let in_use: BTreeSet<_> = self.asked.iter().filter(|it| living.contains(&it.by)).map(|it| it.host).collect();
        let (mut found, mut latest) = (BTreeSet::new(), BTreeMap::new());
        for file in self.files.values() {
            for (line, _) in &file.lines {
                let Asked { worker, step, outcome, is_excused, .. } = &self.asked[*line];
                let is_early = latest.insert((worker, step), line) > Some(line) && !is_excused;
                if !found.insert(*line) || is_early || matches!(outcome, Some(Appended::Refused | Appended::Failed(_)))
                {
                    return Err(format!("line {line} is there twice, is out of order, or was given back"));
                }
            }
            if let Some(user) = file
                .users
                .keys()
                .filter(|it| !(file.runs.contains(it) && in_use.contains(&(it.shard.home().0 as usize))))
                .find(|it| at_home.contains(&(it.shard.home().0 as usize)))
            {
                return Err(format!("{user:?} is never closed"));
            }
        }
        let is_due = |it: &Asked| matches!(it.outcome, Some(Appended::Made { .. })) && at_home.contains(&it.host);
        let lost = (0..self.asked.len()).find(|line| is_due(&self.asked[*line]) && !found.contains(line));
        lost.map_or(Ok(()), |line| Err(format!("line {line} was acknowledged, and is lost")))
    }
}
