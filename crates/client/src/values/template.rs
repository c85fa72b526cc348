//! What is the same each time that one function, class or method is submitted.

use upwell_protocol::session::CallSite;
use upwell_protocol::{
    ActorOptions, CallerId, Demand, Digest, ExtraOptions, Flow, Kind, ObjectId, SourceOffer, Spec, TaskId, codec,
};
use upwell_session::Program;

use super::digest::Hash;
use crate::Ref;

/// All of a submission but its arguments. It keeps its code or its actor alive.
#[derive(Clone, Debug)]
pub struct Template {
    label: String,
    kind: Kind,
    /// The code of a task or an actor, or the actor that is called.
    pub(crate) target: Option<Ref>,
    pub(crate) returns: u32,
    deterministic: bool,
    extra_options: Option<Box<ExtraOptions>>,
    digest: Digest,
    /// Of the callee alone, whatever its code. Only an actor's call or creation has one.
    callee_digest: Option<Digest>,
}

impl Template {
    /// A task or an actor. Each process puts code under an ID of its own, so `fingerprint` stands for it in digests.
    pub fn with_code(
        label: String,
        kind: Kind,
        code: Ref,
        fingerprint: &[u8],
        returns: u32,
        deterministic: bool,
    ) -> Self {
        let template = Self::new(label, kind, Some(code), returns, deterministic);
        Template { digest: Hash::from(template.digest).then_bytes(fingerprint).into(), ..template }
    }

    pub fn call(label: String, actor: Ref, returns: u32, deterministic: bool) -> Self {
        Self::new(label, Kind::Call(actor.id().task.actor()), Some(actor), returns, deterministic)
    }

    pub fn kill(actor: Ref, restart: bool) -> Self {
        Self::new("kill".into(), Kind::Kill { actor: actor.id().task.actor(), restart }, Some(actor), 1, false)
    }

    pub fn ping(actor: Ref) -> Self {
        Self::new("ping".into(), Kind::Ping(actor.id().task.actor()), Some(actor), 1, false)
    }

    pub(crate) fn lookup(key: String) -> Self {
        Self::new("lookup".into(), Kind::Lookup(key), None, 1, false)
    }

    pub fn list_warnings(driver: CallerId) -> Self {
        Self::new("list_warnings".into(), Kind::ListWarnings(driver), None, 1, false)
    }

    pub fn offer_source(offer: SourceOffer) -> Self {
        Self::new("offer_source".into(), Kind::OfferSource(Box::new(offer)), None, 1, false)
    }

    pub fn list_names(prefix: String) -> Self {
        Self::new("list_names".into(), Kind::ListNames(prefix), None, 1, false)
    }

    pub fn group(options: ActorOptions) -> Self {
        let returns = u32::from(options.name.is_some());
        Self::new("placement group".into(), Kind::Actor(Demand::default(), Box::new(options)), None, returns, false)
    }

    fn new(label: String, kind: Kind, target: Option<Ref>, returns: u32, deterministic: bool) -> Self {
        // A demand is left out: a step that is replayed elsewhere may well ask for its children to be near it there.
        let meaning = match &kind {
            Kind::Task(_) => codec::encode(&"task"),
            Kind::Actor(_, options) => {
                codec::encode(&("actor", options.name.as_ref().map(|name| &name.key), options.detached, &options.group))
            }
            Kind::Call(_)
            | Kind::Kill { .. }
            | Kind::Lookup(_)
            | Kind::ListNames(_)
            | Kind::ListWarnings(_)
            | Kind::Ping(_)
            | Kind::OfferSource(_) => codec::encode(&("other", &kind)),
        };
        let digest = Hash::default().then_bytes(&codec::encode(&(meaning, &label, returns, deterministic))).into();
        let callee_digest = matches!(kind, Kind::Call(_) | Kind::Actor(..)).then_some(digest);
        Template { label, kind, target, returns, deterministic, extra_options: None, digest, callee_digest }
    }

    /// Of the extra options, only a stream changes what a submission makes, and so whether a replay's is the same one.
    pub fn with_extra_options(&self, extra_options: ExtraOptions) -> Self {
        let digest = Hash::from(self.digest).then_bytes(&codec::encode(&extra_options.stream)).into();
        let callee_digest =
            self.callee_digest.map(|it| Hash::from(it).then_bytes(&codec::encode(&extra_options.stream)).into());
        Template { extra_options: Some(Box::new(extra_options)), digest, callee_digest, ..self.clone() }
    }

    pub fn stream(&self) -> Option<Flow> {
        self.extra_options.as_ref()?.stream
    }

    pub fn is_actor(&self) -> bool {
        matches!(self.kind, Kind::Actor(..))
    }

    pub fn digest(&self, args: Digest, needs: &[ObjectId]) -> Digest {
        needs.iter().fold(Hash::from(self.digest).then(args), |hash, need| hash.then_bytes(&need.to_bytes())).into()
    }

    /// A name stands for one actor, wherever that is made. A task has a site only if it may call actors: any other can
    /// just as well be run anew.
    pub(crate) fn site(&self, stack: impl FnOnce(&str) -> u64, reaches_actors: bool) -> Option<CallSite> {
        let of_task = (reaches_actors && matches!(self.kind, Kind::Task(_))).then_some(self.digest);
        let is_named = matches!(&self.kind, Kind::Actor(_, options) if options.name.is_some());
        let hash = Hash::from(self.callee_digest.or(of_task)?)
            .then_bytes(&if is_named { 0 } else { stack(&self.label) }.to_le_bytes());
        let Digest([a, b, c, d, ..]) = hash.into();
        Some(CallSite { stack: u32::from_le_bytes([a, b, c, d]), match_key: 0 })
    }

    /// A spec with no arguments yet. A named actor needs its own claim, so that it starts only once that is settled.
    pub(crate) fn spec(&self, id: TaskId, Program { driver, runs_ahead }: Program, needs: &[ObjectId]) -> Spec {
        let has_code = matches!(self.kind, Kind::Task(_) | Kind::Actor(..));
        let code = self.target.as_ref().filter(|_| has_code).map(Ref::id);
        let claim = (self.is_actor() && self.returns == 1).then(|| id.result(0));
        Spec {
            id,
            driver,
            kind: self.kind.clone(),
            label: self.label.clone(),
            args: bytes::Bytes::new(),
            needs: code.into_iter().chain(needs.iter().copied()).chain(claim).collect(),
            refs: Vec::new(),
            returns: self.returns,
            deterministic: self.deterministic,
            runs_ahead,
            extra_options: self.extra_options.clone(),
        }
    }

    /// The results, and then the actor or the first link of the stream, if it makes one.
    pub(crate) fn creates(&self, id: TaskId) -> impl Iterator<Item = ObjectId> {
        let last = self.is_actor().then(|| id.actor().object()).or(self.stream().map(|_| id.link(0)));
        (0..self.returns).map(move |index| id.result(index)).chain(last)
    }
}
