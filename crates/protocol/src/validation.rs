//! What must hold of a request whatever state its shard is in. One that fails is never logged.

use crate::jobs::JobNews;
use crate::session::{Notice, Op, Request};
use crate::{CallerId, Kind, MAX_ITEMS, ObjectId, Resources, Spec, TaskId, Value, Yield};

/// Each result takes a place in its shard's tables as soon as it is submitted.
pub const MAX_RETURNS: u32 = 1 << 20;

/// More than any machine's memory, and little enough that sums of sizes need no care.
const MAX_BLOB_BYTES: u64 = 1 << 46;

/// Why no client that keeps to the protocol could have sent a request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    #[error("{0:?} is not for this caller to name")]
    ForeignId(TaskId),
    #[error("{0:?} has been named before")]
    ReusedId(TaskId),
    #[error("{0} is the ID of neither a value nor an actor")]
    NotHoldable(ObjectId),
    #[error("{0} is not the ID of a value")]
    NotAValue(ObjectId),
    #[error("{0} results are the wrong number here")]
    ResultCount(usize),
    #[error("an amount of a resource is negative")]
    NegativeAmount,
    #[error("{0}")]
    Other(&'static str),
}

pub fn require(condition: bool, otherwise: Invalid) -> Result<(), Invalid> {
    if condition { Ok(()) } else { Err(otherwise) }
}

impl Request {
    pub fn validate(&self, caller: CallerId, is_driver: bool) -> Result<(), Invalid> {
        // A worker's other requests are about a step or an actor, and are ignored unless the session has that.
        let is_a_workers = matches!(
            self.op,
            Op::KnowsLead
                | Op::Retire
                | Op::Follow(_)
                | Op::Outdated
                | Op::OutputSnapshot(_)
                | Op::Append(_)
                | Op::Synced(_)
                | Op::SyncedOpen(_)
                | Op::Hinted { .. }
                | Op::IsNextInHistory(_)
        );
        require(!is_driver || !is_a_workers, Invalid::Other("only a worker may ask that"))?;
        let own = |id: TaskId| require(id.caller == caller && !id.is_shutdown_hook(), Invalid::ForeignId(id));
        match &self.op {
            Op::Submit { spec, .. } => own(spec.id).and_then(|()| spec.validate())?,
            Op::Put { id, .. } | Op::FindReference { proposed: id, .. } => own(*id)?,
            Op::EndCheckpoint(Some(capture)) => capture.base.iter().try_for_each(|(id, _)| own(*id))?,
            Op::Append(append) => require(
                (1..=crate::appends::MAX_APPEND_BYTES).contains(&append.bytes.len()),
                Invalid::Other("an append is empty, or too large"),
            )?,
            Op::Yield(yielded) => yielded.validate()?,
            Op::Hold(objects) => holdable(objects)?,
            Op::Notify { notice: Notice::Job(note), .. } if let JobNews::Runs(result) = note.news => {
                readable(&[result])?
            }
            Op::OutputSnapshot(output_snapshot) => holdable(&output_snapshot.holds)?,
            Op::Pin(object) => holdable(&[*object])?,
            Op::Hinted { object, .. } => readable(&[*object])?,
            Op::Get(objects) | Op::Wait { objects, .. } => readable(objects)?,
            _ => {}
        }
        self.op.values().try_for_each(|value| {
            if let Some(blob) = value.blob() {
                own(blob.id.task)?;
                require(blob.size_bytes <= MAX_BLOB_BYTES, Invalid::Other("no value is that large"))?;
                require(blob.rebuild_us == 0, Invalid::Other("only a node may leave a blob without copies"))?;
            }
            holdable(&value.refs)
        })
    }
}

impl Yield {
    pub fn validate(&self) -> Result<(), Invalid> {
        let fits = self.index < MAX_ITEMS || (self.index == MAX_ITEMS && self.item.is_none());
        require(fits, Invalid::Other("a generator may yield 1.4 billion items at most; call it again for more"))
    }
}

impl Op {
    /// The values that this would store.
    fn values(&self) -> impl Iterator<Item = &Value> {
        let (values, checkpoint) = match self {
            Op::Put { value, .. } => (std::slice::from_ref(value), None),
            Op::Yield(yielded) => (yielded.item.as_slice(), None),
            Op::OutputSnapshot(output_snapshot) => (std::slice::from_ref(&output_snapshot.state), None),
            Op::Finish(finish) => (&finish.results[..], finish.checkpoint.as_ref()),
            Op::Checkpoint { state, .. } => (&[][..], state.as_ref()),
            Op::EndCheckpoint(Some(capture)) => {
                (std::slice::from_ref(&capture.state), capture.base.as_ref().map(|(_, value)| value))
            }
            _ => (&[][..], None),
        };
        values.iter().chain(checkpoint)
    }
}

impl Spec {
    fn validate(&self) -> Result<(), Invalid> {
        let is_step = matches!(self.kind, Kind::Task(_) | Kind::Call(_));
        let has_right_returns = match &self.kind {
            Kind::Task(_) | Kind::Call(_) if self.stream().is_some() => self.returns == 1,
            Kind::Task(_) | Kind::Call(_) => self.returns <= MAX_RETURNS,
            Kind::Actor(_, options) => self.returns == u32::from(options.name.is_some()),
            Kind::Kill { .. }
            | Kind::Lookup(_)
            | Kind::ListNames(_)
            | Kind::ListWarnings(_)
            | Kind::Ping(_)
            | Kind::OfferSource(_) => self.returns == 1,
        };
        require(has_right_returns, Invalid::ResultCount(self.returns as usize))?;
        require(is_step || self.stream().is_none(), Invalid::Other("only a task or a call can yield"))?;
        require(!self.is_void(), Invalid::Other("only a node makes a call void"))?;
        self.demand().map_or(Ok(()), |demand| not_negative(&demand.resources))?;
        if let Kind::Actor(_, options) = &self.kind {
            let mut bundles = options.group.iter().flat_map(|group| &group.bundles);
            bundles.try_for_each(|bundle| not_negative(&bundle.resources))?;
        }
        readable(&self.needs).and_then(|()| holdable(&self.refs))
    }
}

fn not_negative(resources: &Resources) -> Result<(), Invalid> {
    let mut amounts = resources.other.values().chain([&resources.cpu]);
    require(amounts.all(|amount| *amount >= 0), Invalid::NegativeAmount)
}

fn holdable(ids: &[ObjectId]) -> Result<(), Invalid> {
    ids.iter().try_for_each(|id| require(id.is_value() || id.is_actor(), Invalid::NotHoldable(*id)))
}

fn readable(ids: &[ObjectId]) -> Result<(), Invalid> {
    ids.iter().try_for_each(|id| require(id.is_value(), Invalid::NotAValue(*id)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_item_whose_ids_would_overflow_is_refused() {
        let (digest, fingerprint) = Default::default();
        let is_valid = |index, item| Yield { index, item, digest, fingerprint }.validate().is_ok();
        assert!(is_valid(MAX_ITEMS - 1, Some(Value::done())) && is_valid(MAX_ITEMS, None));
        assert!(!is_valid(MAX_ITEMS, Some(Value::done())));
        let task = ObjectId::from_bytes([0; ObjectId::BYTES]).task;
        assert!(task.receipt(MAX_ITEMS).index > MAX_ITEMS && !task.receipt(MAX_ITEMS).is_actor());
    }
}
