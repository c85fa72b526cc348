//! What each machine counts, and how the counts of many are summed up.

use enum_map::{Enum, EnumMap};
use hdrhistogram::Histogram;
use serde::Serialize;
use upwell_protocol::{Duration, Map, Time};

use crate::client::Datum;

#[derive(Clone, Copy, Debug, Enum, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Count {
    /// What the node's one thread was charged.
    NodeCpuUs,
    /// What each of the threads that read and write for it was charged, on average.
    IoThreadCpuUs,
    /// What the node's code really took on this computer. It is the one count that differs between like runs.
    HostCpuUs,
    /// What the node, its clients and its packets took of the host's cores.
    CoreUs,
    Turns,
    /// All that it put on its host's link.
    LinkBytes,
    /// Between nodes, sent and received, and without the bytes of blobs.
    Packets,
    Messages,
    MessageBytes,
    CoordinationMessages,
    CoordinationBytes,
    ReplicationMessages,
    ReplicationBytes,
    MailMessages,
    MailBytes,
    PlacementMessages,
    PlacementBytes,
    BlobsSent,
    BlobBytesSent,
    BlobBytesReceived,
    DiskBytes,
    Syncs,
    /// The work items that this node, as a global scheduler, gave credit for.
    Credit,
    /// Tasks, actors and calls that its clients made.
    Submissions,
    /// Tasks that it gave its workers.
    TasksRun,
    /// Finished calls that its actors ran again, to rebuild their state.
    CallsReplayed,
    /// Steps and tasks whose answers were checked here for the first time, and their nominal length.
    Steps,
    Tasks,
    UsefulUs,
    Episodes,
    /// New versions of the weights that every herald was told of.
    Updates,
    /// Lives that ended because the cluster had moved on without them.
    Restarts,
}

pub type Tally = EnumMap<Count, f64>;

/// When a simulator took new steps on one machine.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    pub first: Time,
    pub last: Time,
    pub longest_pause: Duration,
}

/// Something that a program has done, and that a scenario wants to know of.
#[derive(Debug)]
pub enum Note {
    Step { simulator: u32, due: Time, length: Duration },
    Task { due: Time, length: Duration },
    Link { chain: u32, depth: u32 },
    Put { began: Time },
    Episode,
    Update,
    Wrong(String),
}

pub struct Meter {
    pub tally: Tally,
    pub step_overhead_us: Histogram<u32>,
    pub task_overhead_us: Histogram<u32>,
    pub put_us: Histogram<u32>,
    queue_us: Histogram<u32>,
    pub spans: Map<u32, Span>,
    /// Each run of a link, by chain and depth.
    pub links: Vec<(u32, u32)>,
    /// What drivers' scripts returned, and when.
    pub endings: Vec<(Time, Datum)>,
    pub wrong: Vec<String>,
}

fn histogram() -> Histogram<u32> {
    Histogram::new(2).expect("two digits are not too many")
}

fn record(histogram: &mut Histogram<u32>, time: Duration) {
    histogram.record(time.as_micros() as u64).expect("the histogram grows as it must");
}

impl Meter {
    pub fn new() -> Self {
        let (tally, spans, links, endings, wrong) = Default::default();
        let [step_overhead_us, task_overhead_us, put_us, queue_us] = [(); 4].map(|()| histogram());
        Meter { tally, step_overhead_us, task_overhead_us, put_us, queue_us, spans, links, endings, wrong }
    }

    pub fn add(&mut self, count: Count, amount: u64) {
        self.tally[count] += amount as f64;
    }

    pub fn note_queue(&mut self, wait: Duration) {
        record(&mut self.queue_us, wait);
    }

    pub fn note(&mut self, now: Time, note: Note) {
        let (count, overheads, due, length) = match note {
            Note::Link { chain, depth } => return self.links.push((chain, depth)),
            Note::Put { began } => return record(&mut self.put_us, now - began),
            Note::Episode => return self.add(Count::Episodes, 1),
            Note::Update => return self.add(Count::Updates, 1),
            Note::Wrong(what) => return self.wrong.push(what),
            Note::Task { due, length } => (Count::Tasks, &mut self.task_overhead_us, due, length),
            Note::Step { simulator, due, length } => {
                let fresh = Span { first: now, last: now, longest_pause: Duration::ZERO };
                let span = self.spans.entry(simulator).or_insert(fresh);
                (span.longest_pause, span.last) = (span.longest_pause.max(now - span.last), now);
                (Count::Steps, &mut self.step_overhead_us, due, length)
            }
        };
        record(overheads, now - (due + length));
        self.add(count, 1);
        self.add(Count::UsefulUs, length.as_micros() as u64);
    }
}

/// One figure, over all nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Spread {
    pub total: f64,
    pub median: f64,
    pub most: f64,
    /// The machine that had the most.
    pub at: usize,
}

impl Spread {
    pub fn of(figures: impl Iterator<Item = (usize, f64)>) -> Self {
        let mut figures: Vec<_> = figures.collect();
        figures.sort_by(|(_, a), (_, b)| a.total_cmp(b));
        let Some(&(at, most)) = figures.last() else { return Spread::default() };
        let total: f64 = figures.iter().map(|(_, figure)| figure).sum();
        Spread { total, median: figures[figures.len() / 2].1, most, at }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Quantiles {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
}

impl Quantiles {
    fn of(histogram: &Histogram<u32>) -> Self {
        let [p50_ms, p99_ms, p999_ms] =
            [0.5, 0.99, 0.999].map(|quantile| histogram.value_at_quantile(quantile) as f64 / 1e3);
        Quantiles { p50_ms, p99_ms, p999_ms }
    }
}

/// What the living machines did in a stretch of time.
#[derive(Clone, Debug, Serialize)]
pub struct Period {
    pub seconds: f64,
    pub nodes: usize,
    pub counts: EnumMap<Count, Spread>,
    pub step_overhead: Quantiles,
    pub task_overhead: Quantiles,
    pub large_put: Quantiles,
    /// How long packets waited for a host's link, either way.
    pub link_queue: Quantiles,
}

impl Period {
    /// Reads the meters, and sets them back to zero.
    pub(crate) fn read<'a>(length: Duration, meters: impl Iterator<Item = (usize, &'a mut Meter)>) -> Self {
        let (mut tallies, mut times) = (Vec::new(), [(); 4].map(|()| histogram()));
        for (machine, meter) in meters {
            tallies.push((machine, std::mem::take(&mut meter.tally)));
            for (all, own) in times.iter_mut().zip([
                &mut meter.step_overhead_us,
                &mut meter.task_overhead_us,
                &mut meter.put_us,
                &mut meter.queue_us,
            ]) {
                *all += &*own;
                own.reset();
            }
        }
        let spread = |count| Spread::of(tallies.iter().map(|(machine, tally)| (*machine, tally[count])));
        let [step_overhead, task_overhead, large_put, link_queue] = times.each_ref().map(Quantiles::of);
        Period {
            seconds: length.as_secs_f64(),
            nodes: tallies.len(),
            counts: EnumMap::from_fn(spread),
            step_overhead,
            task_overhead,
            large_put,
            link_queue,
        }
    }

    /// Over all nodes, each second.
    pub fn rate(&self, count: Count) -> f64 {
        self.counts[count].total / self.seconds
    }
}
