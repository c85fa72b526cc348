//! What only a few work items have to remember. The rest carry an empty pointer.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use upwell_protocol::{Cancel, Digest, Fingerprint};

use super::background::Background;
use super::crashes::Deaths;
use super::inexact::Inexact;
use super::output_snapshots::Chain;
use super::retained_log::RetainedLog;
use super::savepoints::Savepoint;
use super::unwinding::Unwinding;
use super::waypoints::Waypoints;

/// Each map goes by the index of a step.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Extension {
    pub(super) yielded: BTreeMap<u64, Yielded>,
    pub(super) cancelled: BTreeMap<u64, Cancel>,
    pub(super) deaths: BTreeMap<u64, Deaths>,
    /// How often in a row the actor has ended its own process before it was back where it had been.
    pub(super) failed_recoveries: u32,
    pub(super) savepoints: BTreeMap<u64, Savepoint>,
    #[serde(rename = "fallback")]
    pub(super) retained_log: Option<Box<RetainedLog>>,
    pub(super) restarts: u32,
    /// A run of this task that was lost with its node may have read results of its children that were not saved.
    pub(super) has_unsure_children: bool,
    /// This task's own result may have been read so, as the argument of another.
    pub(super) is_unsure_link: bool,
    pub(super) background: Option<Box<Background>>,
    /// In format 35, the latest call that used up its retries while other threads may have seen what it did.
    pub(super) left_out: Option<u64>,
    /// Format 35 had none, so it is [`stored`] behind the rest.
    #[serde(skip)]
    pub(super) chain: Option<Box<Chain>>,
    /// So are these.
    #[serde(skip)]
    pub(super) unwindings: BTreeMap<u64, Unwinding>,
    #[serde(skip)]
    pub(super) inexact: Option<Inexact>,
    #[serde(skip)]
    pub(super) waypoints: Option<Box<Waypoints>>,
}

/// Encodes a work item's extension as format 35 did, unless it has more.
pub(super) mod stored {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{BTreeMap, Chain, Extension, Inexact, Unwinding, Waypoints};

    #[derive(Serialize, Deserialize)]
    enum Stored<A, C, U, I, W> {
        None,
        Plain(A),
        Chained(A, C),
        Unwinding(A, Option<C>, U),
        Inexact(A, Option<C>, U, I),
        Waypoints(A, Option<C>, U, Option<I>, W),
    }

    pub fn serialize<S: Serializer>(extension: &Option<Box<Extension>>, encoder: S) -> Result<S::Ok, S::Error> {
        let stored = match extension.as_ref().map(|extension| (extension, &extension.chain)) {
            None => Stored::None,
            Some((extension, chain)) if let Some(waypoints) = &extension.waypoints => {
                let Extension { unwindings, inexact, .. } = &**extension;
                Stored::Waypoints(extension, chain.as_ref(), unwindings, inexact.as_ref(), waypoints)
            }
            Some((extension, chain)) if let Some(inexact) = &extension.inexact => {
                Stored::Inexact(extension, chain.as_ref(), &extension.unwindings, inexact)
            }
            Some((extension, chain)) if !extension.unwindings.is_empty() => {
                Stored::Unwinding(extension, chain.as_ref(), &extension.unwindings)
            }
            Some((extension, None)) => Stored::Plain(extension),
            Some((extension, Some(chain))) => Stored::Chained(extension, chain),
        };
        stored.serialize(encoder)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(decoder: D) -> Result<Option<Box<Extension>>, D::Error> {
        type Owned = Stored<Extension, Box<Chain>, BTreeMap<u64, Unwinding>, Inexact, Box<Waypoints>>;
        Ok(match Owned::deserialize(decoder)? {
            Stored::None => None,
            Stored::Plain(extension) => Some(extension.into()),
            Stored::Chained(extension, chain) => Some(Extension { chain: Some(chain), ..extension }.into()),
            Stored::Unwinding(extension, chain, unwindings) => {
                Some(Extension { chain, unwindings, ..extension }.into())
            }
            Stored::Inexact(extension, chain, unwindings, inexact) => {
                Some(Extension { chain, unwindings, inexact: Some(inexact), ..extension }.into())
            }
            Stored::Waypoints(extension, chain, unwindings, inexact, waypoints) => {
                Some(Extension { chain, unwindings, inexact, waypoints: Some(waypoints), ..extension }.into())
            }
        })
    }
}

/// What all the attempts at a step have yielded between them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Yielded {
    pub count: u32,
    pub digest: Digest,
    /// Of the latest items.
    pub recent: VecDeque<Fingerprint>,
    /// A re-run yielded something else, so the stream has been ended.
    pub is_broken: bool,
}

impl Extension {
    /// The step is no longer open.
    pub(super) fn close(&mut self, step: u64) {
        self.yielded.remove(&step);
        self.cancelled.remove(&step);
        self.deaths.remove(&step);
        self.unwindings.remove(&step);
    }

    /// The steps with these indices, which are in order, become those from 1 on.
    pub(super) fn renumber(&mut self, open: &[u64]) {
        fn renumber<T>(map: &mut BTreeMap<u64, T>, open: &[u64]) {
            *map = open.iter().zip(1..).filter_map(|(old, new)| Some((new, map.remove(old)?))).collect();
        }
        renumber(&mut self.yielded, open);
        renumber(&mut self.cancelled, open);
        renumber(&mut self.deaths, open);
        self.left_out = None;
    }
}
