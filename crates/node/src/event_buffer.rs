//! What a node remembers for watchers: counters, and the latest of everything else. No decision ever reads it.

use std::collections::{BTreeMap, VecDeque};

use upwell_protocol::events::LogEvent;
use upwell_protocol::session::{Notice, Warning};
use upwell_protocol::watch::{Account, ErrorGroup, Incident, Print, Query, Remark, Span, Subject, Totals, What};
use upwell_protocol::{CallerId, Duration, Duty, Map, NodeId, Peer, SessionId, ShardId, Spec, Time, View};
use upwell_store::tables::{MoveReason, Record, Tables};

use crate::programs::Programs;

const SPANS: usize = 2_048;
/// Beyond a first ring full, one span is kept in this long...
const SPAN_GAP: Duration = Duration::from_millis(10);
/// ...and every span that is this long. They are few, since each fills a worker.
const LONG_SPAN_US: u32 = 250_000;
/// Of nodes and shards, and as many again of work items, so that a storm of those leaves its cause in sight.
const INCIDENTS: usize = 1_024;
const PRINTS: usize = 2_048;
const PRINT_BYTES: usize = 2 << 10;
const ERROR_GROUPS: usize = 64;
const TRACEBACK_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(crate) struct EventBuffer {
    pub totals: Totals,
    pub programs: Programs,
    /// For the operator's log. The node takes them each time that it is polled.
    pub unlogged: Vec<LogEvent>,
    spans: VecDeque<Span>,
    /// Each brief span that is kept moves this on by [`SPAN_GAP`], and it may not get far ahead of the time.
    spans_paid_until: Time,
    cluster: VecDeque<Incident>,
    work_items: VecDeque<Incident>,
    prints: VecDeque<Print>,
    errors: BTreeMap<(String, String), ErrorGroup>,
    /// The shards of this node that lack copies, and since when.
    short: Map<ShardId, Time>,
}

fn push<T>(ring: &mut VecDeque<T>, limit: usize, item: T) {
    if ring.len() == limit {
        ring.pop_front();
    }
    ring.push_back(item);
}

fn tail(text: &str, bytes: usize) -> String {
    text[text.ceil_char_boundary(text.len().saturating_sub(bytes))..].to_owned()
}

impl EventBuffer {
    pub fn note_step(&mut self, now: Time, spec: &Spec, worker: SessionId, took_us: u32) {
        *(if spec.callee().is_some() { &mut self.totals.calls } else { &mut self.totals.tasks }) += 1;
        if took_us < LONG_SPAN_US {
            if self.spans_paid_until.0 > now.0 + SPAN_GAP.as_micros() as u64 * SPANS as u64 {
                return;
            }
            self.spans_paid_until = self.spans_paid_until.max(now) + SPAN_GAP;
        }
        let span = Span { task: spec.id, function: spec.label.clone(), worker: worker.0 as u32, at_us: now.0, took_us };
        push(&mut self.spans, SPANS, span);
    }

    pub fn note(&mut self, now: Time, subject: Subject, what: What) {
        self.unlogged.push(LogEvent::Incident(subject.clone(), what.clone()));
        let is_cluster = matches!(subject, Subject::Node(..) | Subject::Shard(_));
        let ring = if is_cluster { &mut self.cluster } else { &mut self.work_items };
        push(ring, INCIDENTS, Incident { at_us: now.0, subject, what });
    }

    /// Call before the record is applied. `is_away` if its shard is not at home.
    pub fn note_record(&mut self, now: Time, tables: &Tables, record: &Record, is_away: bool) {
        let (id, what) = match record {
            Record::Crash { work_item, .. } | Record::Suspect(work_item) => (*work_item, What::Crashed),
            Record::Move { work_item, to, reason } if is_away || *reason == MoveReason::Rescue => {
                (*work_item, What::Rescued { to: to.home() })
            }
            Record::Fail { work_item, failure } => {
                (*work_item, What::Failed(tail(&failure.to_string(), TRACEBACK_BYTES)))
            }
            _ => return,
        };
        let Some(label) = tables.work_item(id).map(|work_item| work_item.spec().label.clone()) else { return };
        match &what {
            What::Crashed => {
                self.totals.crashes += 1;
                self.note_error(now, label.clone(), "its worker died".into(), "");
            }
            What::Failed(why) => {
                self.note_error(now, label.clone(), "it was ended".into(), why);
                if let Some(task) = tables.work_item(id).filter(|work_item| work_item.actor.is_none()) {
                    self.programs.note_end(now, task.spec(), 0, true);
                }
            }
            _ => {}
        }
        self.note(now, Subject::WorkItem(id, label), what);
    }

    /// Every node sees every change, so only voters remember those of other nodes.
    pub fn note_view(&mut self, now: Time, me: NodeId, before: Option<&View>, view: &View) {
        for member in
            before.filter(|_| view.voters.contains(&me)).into_iter().flat_map(|it| view.incarnations_changed_since(it))
        {
            let peer = member.info.peer;
            let earlier = before.and_then(|before| before.living(peer.node)).map(|info| info.peer.incarnation);
            if let Some(earlier) = earlier {
                let has_left = before.is_some_and(|before| before.duty(peer.node) == Duty::Leaving);
                self.note(now, Subject::Node(peer.node, earlier), if has_left { What::Left } else { What::Died });
            }
            if member.alive {
                self.note(now, Subject::Node(peer.node, peer.incarnation), What::Joined);
            }
        }
        for shard in view.shards_changed_since(before) {
            let is_mine = |view: &View| view.primary(shard).is_some_and(|primary| primary.node == me);
            if let Some((old, new)) = before.and_then(|it| it.shards.get(&shard)).zip(view.shards.get(&shard))
                && is_mine(view)
            {
                let is_living = |copy: &&Peer| view.living(copy.node).is_some_and(|info| info.peer == **copy);
                let dropped = old.followers().filter(is_living).filter(|copy| new.holders().all(|it| it != *copy));
                self.totals.copies_dropped += dropped.count() as u64;
            }
            // A new shard has no copies at first, which is no incident.
            let was_whole = before.is_some_and(|before| before.has_all_copies(shard));
            if !is_mine(view) {
                self.short.remove(&shard);
            } else if !view.has_all_copies(shard) && was_whole {
                self.short.insert(shard, now);
                self.note(now, Subject::Shard(shard), What::CopiesShort);
            } else if view.has_all_copies(shard)
                && let Some(since) = self.short.remove(&shard)
            {
                self.note(now, Subject::Shard(shard), What::CopiesRestored { took_us: now.0 - since.0 });
            }
        }
    }

    pub fn note_notice(&mut self, now: Time, notice: &Notice) {
        let (source, text) = match notice {
            Notice::Stdout { source, text } | Notice::Stderr { source, text } => (source.as_str(), text),
            Notice::Warning(text) | Notice::Saved(Warning { text, .. }) => ("upwell", text),
            Notice::Event { .. } | Notice::Job(_) | Notice::Measured(_) | Notice::MeasuredOnce(..) => return,
        };
        push(&mut self.prints, PRINTS, Print { at_us: now.0, source: source.into(), text: tail(text, PRINT_BYTES) });
    }

    pub fn note_remark(&mut self, now: Time, from: CallerId, remark: Remark) {
        match remark {
            Remark::Raised { function, cause, traceback } => self.note_error(now, function, cause, &traceback),
            Remark::OfJob => {}
            Remark::Name(name) => self.programs.note_name(now, from, &name),
        }
    }

    fn note_error(&mut self, now: Time, function: String, cause: String, traceback: &str) {
        self.totals.errors += 1;
        let key = (function.clone(), cause.clone());
        let count = self.errors.remove(&key).map_or(0, |group| group.count) + 1;
        if self.errors.len() == ERROR_GROUPS {
            let stalest = self.errors.iter().min_by_key(|(_, group)| group.at_us).map(|(key, _)| key.clone());
            self.errors.retain(|key, _| Some(key) != stalest.as_ref());
        }
        let traceback = tail(traceback, TRACEBACK_BYTES);
        self.errors.insert(key, ErrorGroup { function, cause, count, at_us: now.0, traceback });
    }

    pub fn account(&self, now: Time, query: &Query) -> Account {
        // More may yet happen at `now`, so that is left for the next query.
        let is_new = |at_us: u64| (query.since_us..now.0).contains(&at_us);
        let about = query.about.map(|id| id.task);
        let spans = self.spans.iter().rev().take_while(|span| span.at_us >= query.since_us);
        let spans = spans.filter(|span| is_new(span.at_us) && about.is_none_or(|task| task == span.task));
        let concerns = |it: &&Incident| {
            about.is_none_or(|task| matches!(it.subject, Subject::WorkItem(work_item, _) if work_item == task))
        };
        let incidents = self.cluster.iter().rev().chain(self.work_items.iter().rev()).filter(|it| is_new(it.at_us));
        let (errors, prints) = (self.errors.values(), self.prints.iter().rev());
        Account {
            now_us: now.0,
            totals: self.totals.clone(),
            spans: spans.take(query.spans as usize).cloned().collect(),
            incidents: incidents.filter(concerns).take(query.incidents as usize).cloned().collect(),
            errors: errors.filter(|group| is_new(group.at_us)).take(query.errors as usize).cloned().collect(),
            prints: prints.filter(|print| is_new(print.at_us)).take(query.prints as usize).cloned().collect(),
            programs: self.programs.report(query.programs as usize),
            ..Account::default()
        }
    }
}
