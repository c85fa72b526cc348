//! Where kept children are stored. Those that a parent makes in a row, of one function, share all but their bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use upwell_protocol::{Digest, Duration, Kind, ObjectId, Spec, TaskId};

/// One ref keeps a whole litter in memory, so a litter is closed at either of these.
const MAX_CHILDREN: usize = 256;
const MAX_BYTES: usize = 64 << 10;
/// About what a child takes up beyond its arguments, if it has a litter to itself.
const OVERHEAD_BYTES: usize = 512;
const FIRST_SWEEP: usize = 64;

/// A child that its parent has just made.
#[derive(Clone, Copy)]
pub struct Newborn<'a> {
    pub id: TaskId,
    pub parent: TaskId,
    /// Of all that makes this the same submission on a replay, but the arguments.
    pub seed: Digest,
    pub code: ObjectId,
    pub kind: &'a Kind,
    pub args: &'a [u8],
}

pub struct Litter {
    /// The first child's, without its arguments. Each ref to a result shares this.
    pub spec: Arc<Spec>,
    pub seed: Digest,
    pub parent: TaskId,
    pub first_place: u64,
    /// How much each child adds to the backlog.
    pub work: Duration,
    children: Vec<Slot>,
    waiting: usize,
    bytes: Vec<u8>,
}

struct Slot {
    args: Range<usize>,
    state: State,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum State {
    Waiting,
    Running,
    Finished {
        result: Range<usize>,
        took_us: u32,
    },
    /// It is an ordinary task now.
    Revealed,
}

/// One child, and the litter that it is in.
#[derive(Clone, Copy)]
pub struct Kept<'a> {
    pub litter: &'a Litter,
    pub index: usize,
}

/// What the waiting children come to.
#[derive(Default)]
pub struct Backlog {
    pub work: Duration,
    pub size_bytes: usize,
}

#[derive(Default)]
pub struct Litters {
    /// By the ID of each one's first child.
    all: BTreeMap<TaskId, Litter>,
    with_waiting: BTreeSet<TaskId>,
    backlog: Backlog,
    /// How many were left by the last sweep.
    survivors: usize,
}

impl Litter {
    pub fn new(child: &Newborn, spec: Spec, first_place: u64, work: Duration) -> Self {
        let (Newborn { seed, parent, .. }, (children, waiting, bytes)) = (*child, Default::default());
        Litter { spec: Arc::new(spec), seed, parent, first_place, work, children, waiting, bytes }
    }

    pub fn code(&self) -> ObjectId {
        self.spec.needs[0]
    }

    /// Whether any ref to a result is left.
    pub fn is_wanted(&self) -> bool {
        Arc::strong_count(&self.spec) > 1
    }

    fn index_of(&self, id: TaskId) -> Option<usize> {
        let index = id.position.checked_sub(self.spec.id.position).filter(|_| id.caller == self.spec.id.caller)?;
        usize::try_from(index).ok()
    }

    fn children(&self) -> impl Iterator<Item = Kept<'_>> {
        (0..self.children.len()).map(|index| Kept { litter: self, index })
    }

    fn store(&mut self, bytes: &[u8]) -> Range<usize> {
        self.bytes.extend_from_slice(bytes);
        self.bytes.len() - bytes.len()..self.bytes.len()
    }
}

impl<'a> Kept<'a> {
    pub fn id(self) -> TaskId {
        TaskId { position: self.litter.spec.id.position + self.index as u64, ..self.litter.spec.id }
    }

    pub fn state(self) -> &'a State {
        &self.litter.children[self.index].state
    }

    pub fn args(self) -> &'a [u8] {
        &self.litter.bytes[self.litter.children[self.index].args.clone()]
    }

    pub fn result(self) -> Option<&'a [u8]> {
        if let State::Finished { result, .. } = self.state() { Some(&self.litter.bytes[result.clone()]) } else { None }
    }

    pub fn spec(self) -> Arc<Spec> {
        Arc::new(Spec { id: self.id(), args: self.args().to_vec().into(), ..Spec::clone(&self.litter.spec) })
    }
}

impl Litters {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn has_waiting(&self) -> bool {
        !self.with_waiting.is_empty()
    }

    pub fn backlog(&self) -> &Backlog {
        &self.backlog
    }

    pub fn get(&self, id: TaskId) -> Option<Kept<'_>> {
        let (_, litter) = self.all.range(..=id).next_back()?;
        litter.index_of(id).filter(|index| *index < litter.children.len()).map(|index| Kept { litter, index })
    }

    /// In the order made.
    pub fn waiting(&self) -> impl Iterator<Item = Kept<'_>> {
        let children = self.with_waiting.iter().flat_map(|first| self.all[first].children());
        children.filter(|child| *child.state() == State::Waiting)
    }

    pub fn iter(&self) -> impl Iterator<Item = Kept<'_>> {
        self.all.values().flat_map(Litter::children)
    }

    /// The latest litter, if this child can be the next in it.
    pub fn open_to(&self, child: &Newborn) -> Option<&Litter> {
        let (_, litter) = self.all.last_key_value()?;
        let has_room = litter.children.len() < MAX_CHILDREN && litter.bytes.len() < MAX_BYTES;
        let is_alike = (litter.parent, litter.seed, litter.code(), &litter.spec.kind)
            == (child.parent, child.seed, child.code, child.kind);
        (has_room && is_alike && litter.index_of(child.id) == Some(litter.children.len())).then_some(litter)
    }

    /// Adds the child to a new litter, or else to the latest. Returns what a ref to its result must share.
    pub fn add(&mut self, args: &[u8], new: Option<Litter>) -> Arc<Spec> {
        let litter = match new {
            Some(new) => {
                self.sweep_if_due();
                self.all.entry(new.spec.id).or_insert(new)
            }
            None => self.all.values_mut().next_back().expect("it is open"),
        };
        let slot = Slot { args: litter.store(args), state: State::Waiting };
        litter.children.push(slot);
        litter.waiting += 1;
        if litter.waiting == 1 {
            self.with_waiting.insert(litter.spec.id);
        }
        self.backlog.work += litter.work;
        self.backlog.size_bytes += args.len() + OVERHEAD_BYTES;
        litter.spec.clone()
    }

    /// Moves a child on, to a state that may store bytes in its litter.
    fn update(&mut self, id: TaskId, state: impl FnOnce(&mut Litter) -> State) -> Kept<'_> {
        let (_, litter) = self.all.range_mut(..=id).next_back().expect("the child is kept");
        let (index, state) = (litter.index_of(id).expect("the child is kept"), state(litter));
        let slot = &mut litter.children[index];
        if std::mem::replace(&mut slot.state, state) == State::Waiting {
            self.backlog.work -= litter.work;
            self.backlog.size_bytes -= slot.args.len() + OVERHEAD_BYTES;
            litter.waiting -= 1;
            if litter.waiting == 0 {
                self.with_waiting.remove(&litter.spec.id);
            }
        }
        Kept { litter, index }
    }

    pub fn start(&mut self, id: TaskId) -> Kept<'_> {
        self.update(id, |_| State::Running)
    }

    pub fn finish(&mut self, id: TaskId, result: &[u8], took_us: u32) -> Kept<'_> {
        self.update(id, |litter| State::Finished { result: litter.store(result), took_us })
    }

    pub fn reveal(&mut self, id: TaskId) {
        self.update(id, |_| State::Revealed);
    }

    /// None of them may be waiting or running.
    pub fn remove_all(&mut self, is_chosen: impl Fn(&Litter) -> bool) {
        self.all.retain(|_, litter| !is_chosen(litter));
    }

    fn sweep_if_due(&mut self) {
        if self.all.len() >= FIRST_SWEEP.max(2 * self.survivors) {
            let is_over = |child: Kept| !matches!(child.state(), State::Waiting | State::Running);
            self.remove_all(|litter| !litter.is_wanted() && litter.children().all(is_over));
            self.survivors = self.all.len();
        }
    }
}
