//! Every submission and put that was ever proposed, and what each attempt at it made.

use upwell_protocol::session::CallSite;
use upwell_protocol::{Digest, Kind, Map, ObjectId, Spec, TaskId};

use super::{Applied, Promise, Violation, shown::Showing};
use crate::workload::{FunctionId, Outcome, digest_of};

#[derive(Clone, Copy, Debug)]
pub struct Origin {
    /// The step that proposed it, or `None` for a driver.
    pub step: Option<TaskId>,
    /// Where in its function's body it was proposed.
    pub instruction: usize,
    pub digest: Digest,
    pub token: u64,
    pub function: Option<FunctionId>,
}

impl Origin {
    /// Its instruction stands for its stack.
    pub fn site(&self, spec: &Spec) -> Option<CallSite> {
        let Digest([a, b, c, d, ..]) = digest_of(&(self.instruction, spec.callee(), &spec.label));
        matches!(spec.kind, Kind::Call(_) | Kind::Actor(..))
            .then_some(CallSite { stack: u32::from_le_bytes([a, b, c, d]), match_key: 0 })
    }
}

#[derive(Clone, Debug)]
pub struct Reading {
    pub object: ObjectId,
    pub outcome: Outcome,
}

impl Reading {
    fn is_twin_of(&self, other: &Reading) -> bool {
        let (Ok(mine), Ok(theirs)) = (&self.outcome, &other.outcome) else { return false };
        self.object == other.object && mine.number == theirs.number && mine.inner != theirs.inner
    }
}

/// What one attempt made, and from what.
#[derive(Clone, Debug)]
pub struct Product {
    pub outcomes: Vec<Outcome>,
    pub readings: Vec<Reading>,
    /// For a call: all that its actor had applied when it replied.
    pub applied: Vec<Applied>,
}

pub struct Entry {
    /// `None` for a put.
    pub spec: Option<Spec>,
    pub origin: Origin,
    pub products: Vec<Product>,
    pub is_saved: bool,
}

#[derive(Default)]
pub struct SubmissionLog {
    entries: Map<TaskId, Entry>,
    saved_by_token: Map<u64, TaskId>,
}

impl Entry {
    pub fn new(spec: Option<Spec>, origin: Origin) -> Self {
        Entry { spec, origin, products: Vec::new(), is_saved: false }
    }
}

impl SubmissionLog {
    pub fn enter(&mut self, id: TaskId, entry: Entry) {
        self.entries.insert(id, entry);
    }

    pub fn get(&self, id: TaskId) -> Option<&Entry> {
        self.entries.get(&id)
    }

    pub fn kind(&self, id: TaskId) -> Option<&Kind> {
        Some(&self.get(id)?.spec.as_ref()?.kind)
    }

    /// A step that runs again must find what it has already submitted.
    pub fn saved(&mut self, id: TaskId) -> Result<(), Violation> {
        let Some(entry) = self.entries.get_mut(&id) else { return Ok(()) };
        entry.is_saved = true;
        match *self.saved_by_token.entry(entry.origin.token).or_insert(id) {
            first if first == id => Ok(()),
            first => Promise::OneValue.broken(format!("one submission was saved twice, as {first:?} and as {id:?}")),
        }
    }

    pub fn unsave(&mut self, id: TaskId) -> Option<Origin> {
        let entry = self.entries.get_mut(&id)?;
        entry.is_saved = false;
        self.saved_by_token.remove(&entry.origin.token);
        Some(entry.origin)
    }

    pub fn finished(&mut self, id: TaskId, product: Product) {
        self.entries.entry(id).and_modify(|entry| entry.products.push(product));
    }

    /// The latest attempt that made what was read.
    pub fn product(&self, reading: &Reading) -> Option<&Product> {
        self.products(reading).next()
    }

    /// Every attempt that did, the latest first.
    pub fn products(&self, Reading { object, outcome }: &Reading) -> impl Iterator<Item = &Product> {
        let products = self.get(object.task).into_iter().flat_map(|entry| entry.products.iter().rev());
        products.filter(move |product| product.outcomes.get(object.index as usize) == Some(outcome))
    }

    /// What was read in making what is shown. A node that has been replaced may still run deterministic code, and make
    /// the same result from values that hold IDs of its own. Which of two such attempts counted cannot be seen from
    /// outside.
    pub fn sources(&self, showing: &Showing) -> Vec<Showing> {
        let object = showing.reading.object;
        let (Some(entry), Some(latest)) = (self.get(object.task), self.product(&showing.reading)) else {
            return Vec::new();
        };
        let made_it =
            |product: &&Product| product.outcomes.get(object.index as usize).is_some_and(|it| showing.allows(it));
        let source = |(nth, reading): (usize, &Reading)| {
            let rivals = entry.products.iter().filter(made_it).filter_map(|product| product.readings.get(nth));
            let twins = rivals.filter(|rival| rival.is_twin_of(reading)).map(|twin| twin.outcome.clone()).collect();
            Showing { reading: reading.clone(), twins }
        };
        latest.readings.iter().enumerate().map(source).collect()
    }

    pub fn finished_entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values().filter(|entry| !entry.products.is_empty())
    }

    pub fn specs(&self) -> impl Iterator<Item = &Spec> {
        self.entries.values().flat_map(|entry| &entry.spec)
    }

    pub fn saved_but_unfinished(&self) -> impl Iterator<Item = &Spec> {
        self.entries.values().filter(|entry| entry.is_saved && entry.products.is_empty()).flat_map(|entry| &entry.spec)
    }
}
