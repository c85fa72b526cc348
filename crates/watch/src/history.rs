//! The failures, recoveries and errors that a watcher has heard of. They outlast the nodes that told of them.

use std::collections::BTreeMap;

use serde::Serialize;
use upwell_protocol::watch::{Incident, Subject, What};
use upwell_protocol::{Incarnation, NodeId};

use crate::line::Sighting;
use crate::words;

const MAX_EVENTS: usize = 300;
/// Events of one wording that are this close are shown as one, with a count.
const FOLDING_S: f64 = 2.0;
const MAX_ERROR_SOURCES: usize = 4_096;
const MAX_ERRORS_SHOWN: usize = 50;
const MAX_PRINTS: usize = 200;

#[derive(Default)]
pub(crate) struct History {
    /// Oldest first.
    pub events: Vec<Event>,
    pub prints: Vec<PrintRow>,
    errors: BTreeMap<(String, String, Incarnation), ErrorRow>,
}

#[derive(Clone, Serialize)]
pub struct Event {
    pub at_s: f64,
    pub kind: &'static str,
    pub text: String,
    pub count: u32,
    /// It is of a node or a shard, not of a work item.
    pub is_major: bool,
    /// It is not a consequence of another.
    pub is_cause: bool,
    /// Several voters tell of each change in a node's life.
    #[serde(skip)]
    life: Option<(NodeId, Incarnation, bool)>,
}

#[derive(Clone, Serialize)]
pub struct ErrorRow {
    pub function: String,
    pub cause: String,
    pub count: u64,
    pub at_s: f64,
    pub node: String,
    pub traceback: String,
}

#[derive(Clone, Serialize)]
pub struct PrintRow {
    pub at_s: f64,
    pub node: String,
    pub source: String,
    pub text: String,
}

impl History {
    pub fn hear(&mut self, sighting: &Sighting) {
        let (account, node) = (&sighting.seen.account, sighting.node());
        for incident in account.incidents.iter().rev().filter(|it| it.what != What::Started) {
            let life = match incident.subject {
                Subject::Node(node, incarnation) => Some((node, incarnation, incident.what == What::Joined)),
                _ => None,
            };
            let is_major = matches!(incident.subject, Subject::Node(..) | Subject::Shard(_));
            let is_cause = matches!(incident.what, What::Died | What::Crashed | What::Failed(_));
            let (at_s, kind, text) =
                (sighting.when(incident.at_us), words::kind(&incident.what), words::incident(incident, node));
            if let What::CopiesRestored { .. } = incident.what {
                // It says how long the shortage lasted, so the news of that is now only noise.
                let shortage = words::incident(&Incident { what: What::CopiesShort, ..incident.clone() }, node);
                self.events.retain(|event| event.text != shortage);
            }
            self.add(Event { at_s, kind, text, count: 1, is_major, is_cause, life });
        }
        for print in account.prints.iter().rev() {
            let at_s = sighting.when(print.at_us);
            let row = PrintRow { at_s, node: node.to_string(), source: print.source.clone(), text: print.text.clone() };
            self.prints.insert(self.prints.partition_point(|known| known.at_s <= at_s), row);
        }
        self.prints.drain(..self.prints.len().saturating_sub(MAX_PRINTS));
        for group in &account.errors {
            let row = ErrorRow {
                function: group.function.clone(),
                cause: group.cause.clone(),
                count: group.count,
                at_s: sighting.when(group.at_us),
                node: node.to_string(),
                traceback: group.traceback.clone(),
            };
            self.errors.insert((row.function.clone(), row.cause.clone(), sighting.seen.incarnation), row);
        }
        if self.errors.len() > MAX_ERROR_SOURCES {
            let mut times: Vec<_> = self.errors.values().map(|row| row.at_s).collect();
            let (_, median, _) = times.select_nth_unstable_by(MAX_ERROR_SOURCES / 2, f64::total_cmp);
            self.errors.retain(|_, row| row.at_s > *median);
        }
    }

    fn add(&mut self, event: Event) {
        if event.life.is_some() && self.events.iter().any(|known| known.life == event.life) {
            return;
        }
        let is_repeat = |known: &&mut Event| known.text == event.text && (known.at_s - event.at_s).abs() < FOLDING_S;
        if let Some(known) = self.events.iter_mut().find(is_repeat) {
            return known.count += 1;
        }
        self.events.insert(self.events.partition_point(|known| known.at_s <= event.at_s), event);
        if self.events.len() > MAX_EVENTS {
            // A storm of work items' events must not push out its cause, nor old causes all that is new.
            let minor = self.events[..MAX_EVENTS / 2].iter().position(|event| !event.is_major);
            self.events.remove(minor.unwrap_or(0));
        }
    }

    /// By cause, over all nodes, the latest first.
    pub fn errors(&self) -> Vec<ErrorRow> {
        let mut rows: Vec<ErrorRow> = Vec::new();
        for row in self.errors.values() {
            match rows.last_mut().filter(|last| (&last.function, &last.cause) == (&row.function, &row.cause)) {
                Some(last) if last.at_s < row.at_s => *last = ErrorRow { count: last.count + row.count, ..row.clone() },
                Some(last) => last.count += row.count,
                None => rows.push(row.clone()),
            }
        }
        rows.sort_by(|a, b| b.at_s.total_cmp(&a.at_s));
        rows.truncate(MAX_ERRORS_SHOWN);
        rows
    }
}
