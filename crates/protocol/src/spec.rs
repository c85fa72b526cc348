//! What a caller submits. A saved [`Spec`] is the lineage of its results.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    ActorId, CallerId, Constraints, ExtraOptions, Flow, GroupId, GroupSpec, NodeId, ObjectId, Resources, TaskId, View,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spec {
    pub id: TaskId,
    /// The driver whose program this is part of. Prints and warnings go there.
    pub driver: CallerId,
    pub kind: Kind,
    /// The name of the function, class or method, for people.
    pub label: String,
    /// At most about [`crate::INLINE_LIMIT_BYTES`]: a caller puts anything larger, and lists it in `needs`.
    pub args: Bytes,
    /// The objects whose values the worker is handed before it starts: code, and top-level ref arguments.
    pub needs: Vec<ObjectId>,
    /// Refs and actor handles nested in `args`.
    pub refs: Vec<ObjectId>,
    /// How many results there are.
    pub returns: u32,
    /// The user's claim that running this again does the same. For an actor, it covers every method.
    pub deterministic: bool,
    /// Its program has chosen to run ahead of the log: see [`Spec::program_ahead`].
    pub runs_ahead: bool,
    #[serde(rename = "extras")]
    pub extra_options: Option<Box<ExtraOptions>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Task(Demand),
    /// Creates the actor `id.actor()`. If it has a name, `returns` is 1 and result 0 says whether the name was free;
    /// otherwise `returns` is 0.
    Actor(Demand, Box<ActorOptions>),
    Call(ActorId),
    /// Overtakes queued calls. Its one result is sealed once the actor is dead and its name is free, or, with
    /// `restart`, once its process has been told to go.
    Kill {
        actor: ActorId,
        restart: bool,
    },
    /// Its one result is the actor's [`Name::handle`], or [`crate::Failure::NameUnknown`].
    Lookup(String),
    /// Its one result is the keys of living actors that begin with this, encoded.
    ListNames(String),
    /// Its one result is the [warnings](crate::session::Warning) that this driver's program has had, encoded.
    ListWarnings(CallerId),
    /// Overtakes queued calls, and runs none. Its one result is empty, or the failure that a call would meet.
    Ping(ActorId),
    /// Its one result is each of the program's sources whose key begins with the offer's, encoded with that key.
    OfferSource(Box<SourceOffer>),
}

/// The source of a module, which becomes its program's unless that has one under this key already.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceOffer {
    pub driver: CallerId,
    pub key: String,
    /// `None` only asks.
    pub source: Option<Bytes>,
}

/// What a task or an actor asks of the node that runs it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    pub resources: Resources,
    pub placement: Placement,
    /// How often its worker may crash before it fails. Losing a machine never counts.
    pub max_retries: u32,
    #[serde(rename = "terms")]
    pub constraints: Constraints,
    /// `None` for the default: an actor fails if a call that it has answered differs, unless it has a GPU. All else
    /// goes on.
    pub on_divergence: Option<OnDivergence>,
    pub tenant: Tenant,
}

impl Demand {
    /// A node that could meet it but for a full disk, if no other can.
    pub fn awaited_disk(&self, view: &View) -> Option<NodeId> {
        if let Placement::Node { node, soft: false } = self.placement {
            return view.awaits_room(node).then_some(node);
        }
        let suits = self.constraints.filter(view, &self.resources);
        let mut able = view.living_nodes().filter(|info| info.resources.covers(&self.resources) && suits(info));
        let first = able.next()?.peer.node;
        (view.awaits_room(first) && able.all(|info| view.awaits_room(info.peer.node))).then_some(first)
    }
}

/// Whom a worker's process serves, from its first work item until it ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenant {
    /// A hash of one program, and of one of its environments.
    pub program: u64,
    pub variables: Variables,
}

/// A hash of the environment variables that a process is started with, besides its node's. The default is for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Variables(pub u64);

/// What becomes of a work item whose replay differs from what it did before. Its driver is warned either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnDivergence {
    Fail,
    GoOn,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Placement {
    #[default]
    Anywhere,
    Spread,
    /// A soft affinity gives way when the node is dead or too small; a hard one waits for a dead node.
    Node {
        node: NodeId,
        soft: bool,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActorOptions {
    pub name: Option<Name>,
    /// Lives until it is killed, with or without handles.
    pub detached: bool,
    /// Makes this a placement group, which has no code and never runs.
    pub group: Option<GroupSpec>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Name {
    /// Unique in the cluster, so it includes the namespace.
    pub key: String,
    /// Whatever a client needs to make a handle. A lookup returns the actor's ID bytes, followed by this.
    pub handle: Bytes,
}

impl Spec {
    pub fn results(&self) -> impl Iterator<Item = ObjectId> + Clone + use<> {
        // A panic costs a shard. Running out of memory for them would cost its node, and then the next.
        assert!(self.returns <= crate::MAX_RETURNS, "a submission has too many results");
        let id = self.id;
        (0..self.returns).map(move |index| id.result(index))
    }

    /// The objects that this submission brings into being.
    pub fn creates(&self) -> impl Iterator<Item = ObjectId> + Clone + use<> {
        let actor = matches!(self.kind, Kind::Actor(..)).then(|| self.id.actor().object());
        self.results().chain(actor.or(self.stream().map(|_| self.id.link(0))))
    }

    pub fn without_arguments(&self) -> Spec {
        Spec { args: Bytes::new(), needs: Vec::new(), refs: Vec::new(), ..self.clone() }
    }

    pub fn stream(&self) -> Option<Flow> {
        self.extra_options.as_ref()?.stream
    }

    pub fn is_concurrent(&self) -> bool {
        self.extra_options.as_ref().is_some_and(|extra_options| extra_options.is_concurrent)
    }

    pub fn keeps_no_history(&self) -> bool {
        self.extra_options.as_ref().is_some_and(|extra_options| extra_options.keeps_no_history)
    }

    pub fn is_void(&self) -> bool {
        self.extra_options.as_ref().is_some_and(|extra_options| extra_options.is_void)
    }

    pub fn allows_haste(&self) -> bool {
        self.extra_options.as_ref().is_none_or(|extra_options| extra_options.allows_haste())
    }

    /// Every object that must live for as long as this might run.
    pub fn holds(&self) -> impl Iterator<Item = ObjectId> {
        self.needs.iter().chain(&self.refs).copied().chain(self.group().map(GroupId::object))
    }

    /// The placement group in which this runs.
    pub fn group(&self) -> Option<GroupId> {
        Some(self.demand()?.constraints.bundle_slot?.group)
    }

    /// Whether this is the task by which `PlacementGroup.ready` learns that its group has been placed.
    pub fn is_group_probe(&self) -> bool {
        self.group().is_some() && self.label == "PlacementGroup.ready"
    }

    /// The object that has a task's function.
    pub fn code(&self) -> Option<ObjectId> {
        self.needs.first().copied().filter(|_| matches!(self.kind, Kind::Task(_)))
    }

    /// The driver of this submission's program, if that runs ahead of the log. Such a program's work items do not wait
    /// for their submissions to be saved, and read each other's unsaved results on their own node. They die with
    /// whatever the log loses, and all that they do comes later in it, so any saved part of it is a state that really
    /// was.
    ///
    /// A call runs as part of its actor's program, whoever made it.
    pub fn program_ahead(&self) -> Option<CallerId> {
        self.runs_ahead.then_some(self.driver)
    }

    pub fn is_deterministic_task(&self) -> bool {
        self.deterministic && matches!(self.kind, Kind::Task(_))
    }

    /// The actor, if this is a call.
    pub fn callee(&self) -> Option<ActorId> {
        if let Kind::Call(actor) = self.kind { Some(actor) } else { None }
    }

    pub fn demand(&self) -> Option<&Demand> {
        match &self.kind {
            Kind::Task(demand) | Kind::Actor(demand, _) => Some(demand),
            Kind::Call(_)
            | Kind::Kill { .. }
            | Kind::Lookup(_)
            | Kind::ListNames(_)
            | Kind::ListWarnings(_)
            | Kind::Ping(_)
            | Kind::OfferSource(_) => None,
        }
    }
}
