//! How a request or a whole session can fail.

use std::time::Duration;

use upwell_protocol::{Failure, Invalid, NodeId, ObjectId};
use upwell_session::ReadError;

use crate::transport::connection::breach;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Link(#[from] upwell_link::Error),
    #[error("no node answers at {address} ({cause}); see whether the cluster is up with `upwell status`")]
    Unreachable { address: String, cause: upwell_link::Error },
    #[error("the cluster at {address} answers, but no node is ready for a driver; `upwell status` shows what is down")]
    NotReady { address: String },
    #[error(transparent)]
    Ended(#[from] Ending),
    #[error("{ending}. It is unknown whether {id} was saved: ask for that ID from a new session to find out")]
    OutcomeUnknown { id: ObjectId, ending: Ending },
    #[error(
        "{0} belongs to an earlier session, or to the worker that forked this one; to carry a ref over, write it \
         down with hex() while its session is open"
    )]
    ForeignRef(ObjectId),
    #[error("{0} is not an ID of this cluster, which has never had the node that it names")]
    OtherCluster(ObjectId),
    #[error(transparent)]
    Invalid(#[from] Invalid),
    #[error("this depends on a shard that is not running. {0}")]
    Stuck(String),
    #[error(transparent)]
    Refused(Failure),
    #[error("this thread is not running a step")]
    NoStep,
    #[error("a value is not laid out as this version of Upwell lays them out")]
    BadPayload,
    #[error("the operating system refused something that the session needs: {0}")]
    System(#[from] std::io::Error),
    /// Whatever the [`crate::Host`] raised.
    #[error("interrupted: {0}")]
    Interrupted(Box<dyn std::error::Error + Send + Sync>),
}

impl From<ReadError> for Error {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Stuck(reason) => Error::Stuck(reason),
            ReadError::Breach(what) => breach(what).into(),
        }
    }
}

/// Why a session is over.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Ending {
    #[error("the session has been closed")]
    Closed,
    #[error("this process was forked from the one that owns the session; it must open one of its own")]
    Forked,
    #[error("the node that this process was attached to is gone ({0})")]
    NodeGone(String),
    #[error("no node of the cluster has answered for {0:?}")]
    ClusterGone(Duration),
    #[error("this driver was away for longer than the cluster keeps a driver's refs")]
    LeaseExpired,
    #[error("the node has ended this session, since {0}")]
    Terminated(String),
    #[error("this driver's refs are in a shard that is not running. {0}")]
    ShardQuarantined(String),
    #[error(
        "every copy of node {0}'s shard, which had this driver's refs, is gone for good; call shutdown() and init() to start afresh"
    )]
    ShardLost(NodeId),
}
