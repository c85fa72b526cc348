//! The ways in which a run can fail.

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Promise {
    #[error("P1, a saved submission gets its result")]
    Completion,
    #[error("P2, every read gives the same value")]
    OneValue,
    #[error("P3, an actor applies each call once and in order")]
    ActorCalls,
    #[error("P4, no submission is silently dropped")]
    NeverDropped,
    #[error("a replay is exact, or its driver is told")]
    Loudness,
    #[error("an append is made once, ahead of all that follows it")]
    Appends,
    #[error("a name has one living actor")]
    Names,
    #[error("what is reserved has one holder")]
    Reservations,
    #[error("nothing is collected while it is held")]
    HeldValues,
    #[error("all is collected in the end")]
    Collection,
    #[error("copies go where they fit, and what is dropped makes room")]
    Room,
    #[error("no task waits beside an idle core")]
    Work,
    #[error("a node polls only what has something to do")]
    Rest,
    #[error("the cluster recovers")]
    Recovery,
    #[error("a node keeps its contracts with its runtime and its clients")]
    Contract,
    #[error("nothing panics")]
    NoPanic,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("broken: {promise}: {evidence}")]
pub struct Violation {
    pub promise: Promise,
    pub evidence: String,
}

impl Promise {
    pub(crate) fn broken(self, evidence: String) -> Result<(), Violation> {
        Err(Violation { promise: self, evidence })
    }
}
