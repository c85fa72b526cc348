//! The state of the whole model, and what each step does to it.

use super::coordinator::{Coordinator, Part, ReplicaReport, Request};
use super::copy::{Role, ShardCopy};
use super::log::{ATTACHING, Entry, Log, SEAL};
use super::{Budget, Defect, HOME, NODES, Node, Replication};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Write(Node),
    Sync(Node),
    /// A follower takes one entry.
    Feed {
        from: Node,
        to: Node,
    },
    /// A follower takes the blob.
    Fetch {
        from: Node,
        to: Node,
    },
    FetchAttachment(Node),
    SyncAttachment(Node),
    Seal(Node),
    /// The attachment was freed as soon as it was named. The primary has a copy drop it, which may be its own.
    DropAttachment(Node),
    /// A follower makes its log durable, unless the durability is `memory`, and its primary hears how far it is.
    Receipt {
        from: Node,
        to: Node,
    },
    /// The node sees the present view. If that says it is dead, it starts again.
    Learn(Node),
    Join(Node),
    /// The primary gives up on a follower.
    GiveUp {
        primary: Node,
        on: Node,
    },
    /// It finds a backup silent.
    Demote {
        primary: Node,
        backup: Node,
    },
    /// The coordinator takes the node to be slow, until it is pardoned.
    CallSlow(Node),
    Decide(Request),
    Pardon(Node),
    ReplicaReport(Node),

    /// The coordinator declares the node dead. It may be running all the same.
    Bury(Node),
    /// The node's machine loses power.
    Crash(Node),
    PowerCut,
    /// Every process is killed, and no machine.
    KillAll,
    /// A node that is starting finds only this many entries: its disk is an old copy, or empty.
    Shorten(Node, u8),
    /// A node that is starting finds a disk from before a later epoch rewrote it.
    Revert(Node),
    /// A node that is starting finds the attachment damaged.
    Rot(Node),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cluster {
    pub coordinator: Coordinator,
    pub copies: [ShardCopy; NODES],
    /// Requests on their way that name the present version. The coordinator ignores all others.
    proving: [bool; NODES],
    evicting: [bool; NODES],
    demoting: [bool; NODES],
    pub left: Budget,
    /// The nodes that have lost some of the log with their power or their disks. Kept only with `memory` durability.
    tailless: [bool; NODES],
    /// The longest log that any primary has called replicated, but for what has been lost with an excuse.
    pub replicated: Log,
    pub has_lost_tail: bool,
    /// No primary of this epoch or an earlier one can be held to what it calls replicated.
    excused_epoch: u8,
    /// The longest log that any primary has called saved.
    pub saved: Log,
    /// Some primary called a log saved that neither extends that one nor is part of it.
    pub forked: bool,
    /// Some copy has dropped the attachment, or found it damaged.
    pub may_lack_attachment: bool,
}

impl Cluster {
    pub fn founded(model: &Replication) -> Self {
        let copies = std::array::from_fn(|node| ShardCopy::first(model.has_blob && node != HOME));
        let mut cluster = Cluster { copies, left: model.budget, ..Cluster::default() };
        cluster.coordinator.living = [Some(1); NODES];
        cluster.revise(model, None);
        cluster
    }

    /// Where routine steps lead, once none of them changes anything.
    pub fn settled(mut self, model: &Replication) -> Self {
        loop {
            let mut steps = Vec::new();
            self.routine_steps(model, &mut steps);
            match steps.into_iter().map(|step| self.after(model, step)).find(|next| *next != self) {
                Some(next) => self = next,
                None => return self,
            }
        }
    }

    /// Every step but writes and faults. Many change nothing.
    pub fn routine_steps(&self, model: &Replication, steps: &mut Vec<Step>) {
        for (node, copy) in self.copies.iter().enumerate() {
            steps.push(if self.is_starting(node) { Step::Join(node) } else { Step::Learn(node) });
            steps.extend(self.proving[node].then_some(Step::Decide(Request::Prove(node))));
            steps.extend(self.evicting[node].then_some(Step::Decide(Request::Evict(node))));
            steps.extend(self.demoting[node].then_some(Step::Decide(Request::Demote(node))));
            steps.extend((self.coordinator.barred[node] || self.coordinator.slow[node]).then_some(Step::Pardon(node)));
            steps.extend(self.may_replica_report(node).then_some(Step::ReplicaReport(node)));
            steps.extend(copy.is_attachment_unsynced.then_some(Step::SyncAttachment(node)));
            let leads = matches!(copy.role, Role::Primary(_));
            steps.extend((leads || model.in_memory).then_some(Step::Sync(node)));
            if leads {
                let saved = copy.saved();
                let is_attached = model.attaches && saved.has(ATTACHING);
                let may_drop = is_attached && (saved.has(SEAL) || model.has(Defect::DropsAnAttachmentBeforeItsSeal));
                steps.extend((is_attached && !copy.log.has(SEAL)).then_some(Step::Seal(node)));
                steps.extend(may_drop.then_some(Step::DropAttachment(node)));
                for other in (0..NODES).filter(|other| self.is_heard(model, node, *other)) {
                    steps.extend(self.may_be_fed(model, node, other).then_some(Step::Feed { from: node, to: other }));
                    steps.push(Step::Receipt { from: other, to: node });
                    steps.extend(self.copies[other].lacks_blob.then_some(Step::Fetch { from: node, to: other }));
                    if may_drop {
                        steps.push(Step::DropAttachment(other));
                    } else if copy.has_attachment {
                        steps.push(Step::FetchAttachment(other));
                    }
                }
            }
        }
    }

    pub fn budgeted_steps(&self, model: &Replication, steps: &mut Vec<Step>) {
        let Budget { writes, deaths, power_cuts, evictions, slowdowns, bad_disks } = self.left;
        steps.extend((power_cuts > 0).then_some(Step::PowerCut));
        steps.extend((power_cuts > 0 && model.in_memory).then_some(Step::KillAll));
        for (node, copy) in self.copies.iter().enumerate() {
            if let Role::Primary(primary) = copy.role {
                steps.extend((writes > 0).then_some(Step::Write(node)));
                let followers = (0..NODES).filter(|other| evictions > 0 && primary.links[*other].is_some());
                steps.extend(followers.map(|on| Step::GiveUp { primary: node, on }));
                let backups = copy.view.all(Part::Backup).filter(|_| slowdowns > 0);
                steps.extend(backups.map(|backup| Step::Demote { primary: node, backup }));
            }
            steps.extend((slowdowns > 0 && model.copies < NODES).then_some(Step::CallSlow(node)));
            if deaths > 0 && self.is_member(node) {
                steps.extend([Step::Bury(node), Step::Crash(node)]);
            }
            if bad_disks > 0 && self.is_starting(node) {
                steps.extend((0..copy.disk.tip().index).map(|length| Step::Shorten(node, length)));
                steps.extend((copy.replaced != Log::default()).then_some(Step::Revert(node)));
                steps.extend(copy.has_attachment.then_some(Step::Rot(node)));
            }
        }
    }

    pub fn after(mut self, model: &Replication, step: Step) -> Self {
        self.take(model, step);
        self.excuse_lost_tail(model);
        for node in 0..NODES {
            self.poll(model, node);
        }
        self
    }

    fn take(&mut self, model: &Replication, step: Step) {
        match step {
            Step::Write(node) => {
                let copy = &mut self.copies[node];
                copy.log.push(Entry { epoch: copy.view.epoch, record: self.left.writes });
                if model.attaches && self.left.writes == ATTACHING {
                    copy.take_attachment(model);
                }
                self.left.writes -= 1;
            }
            Step::Sync(node) => self.copies[node].sync(),
            Step::Feed { from, to } => {
                let log = self.copies[from].log;
                self.copies[to].take_entry(log);
            }
            Step::Fetch { from, to } => self.copies[to].lacks_blob &= self.copies[from].lacks_blob,
            Step::FetchAttachment(to) => self.copies[to].take_attachment(model),
            Step::SyncAttachment(node) => self.copies[node].is_attachment_unsynced = false,
            Step::Seal(node) => self.copies[node].log.push(Entry { epoch: self.copies[node].view.epoch, record: SEAL }),
            Step::DropAttachment(to) => (self.copies[to].has_attachment, self.may_lack_attachment) = (false, true),
            Step::Rot(node) => {
                (self.copies[node].has_attachment, self.may_lack_attachment) = (false, true);
                self.swap_disk(model, node, self.copies[node].disk);
            }
            Step::Receipt { from, to } => self.send_receipt(model, from, to),
            Step::Learn(node) if !self.is_member(node) => self.copies[node].end_process(model),
            Step::Learn(node) if self.copies[node].view == self.coordinator.config => {}
            Step::Learn(node) => {
                let full_strength = model.copies.min(self.coordinator.living.iter().flatten().count().max(2));
                self.copies[node].configure(model, node, self.coordinator.config, full_strength);
            }
            Step::Join(node) => {
                self.coordinator.set_living(node, Some(self.copies[node].incarnation));
                self.copies[node].joined = true;
                self.revise(model, None);
            }
            Step::GiveUp { primary, on } => {
                self.left.evictions -= 1;
                self.evicting[on] |= self.copies[primary].view == self.coordinator.config;
                if let Role::Primary(primary) = &mut self.copies[primary].role
                    && let Some(link) = &mut primary.links[on]
                {
                    link.evicting = true;
                }
            }
            Step::Demote { primary, backup } => {
                self.left.slowdowns -= 1;
                self.demoting[backup] |= self.copies[primary].view == self.coordinator.config;
                if let Role::Primary(primary) = &mut self.copies[primary].role {
                    primary.links[backup].take_if(|_| model.has(Defect::DemotesBeforeTheCommit));
                }
            }
            Step::CallSlow(node) => {
                self.left.slowdowns -= 1;
                self.coordinator.slow[node] = true;
                self.revise(model, None);
            }
            Step::Decide(request) => {
                match request {
                    Request::Prove(node) => self.proving[node] = false,
                    Request::Evict(node) => self.evicting[node] = false,
                    Request::Demote(node) => self.demoting[node] = false,
                }
                self.revise(model, Some(request));
            }
            Step::Pardon(node) => {
                (self.coordinator.barred[node], self.coordinator.slow[node]) = (false, false);
                self.revise(model, None);
            }
            Step::ReplicaReport(node) => {
                let copy = &self.copies[node];
                let is_sure = self.coordinator.config.last_in_sync[node] >= Some(copy.incarnation - copy.forebears);
                self.coordinator.replica_reports[node] =
                    Some(ReplicaReport { reach: copy.whole(model).tip(), is_sure });
                self.revise(model, None);
            }
            Step::Bury(node) => {
                self.left.deaths -= 1;
                self.coordinator.set_living(node, None);
                self.revise(model, None);
            }
            Step::Crash(node) => {
                self.left.deaths -= 1;
                self.crash(model, node);
            }
            Step::PowerCut | Step::KillAll => {
                self.left.power_cuts -= 1;
                match step {
                    Step::PowerCut => (0..NODES).for_each(|node| self.crash(model, node)),
                    _ => self.copies.iter_mut().for_each(|copy| copy.end_process(model)),
                }
                (0..NODES).for_each(|node| self.coordinator.set_living(node, None));
                self.revise(model, None);
            }
            Step::Shorten(node, length) => self.swap_disk(model, node, self.copies[node].disk.through(length)),
            Step::Revert(node) => self.swap_disk(model, node, self.copies[node].replaced),
        }
    }

    fn crash(&mut self, model: &Replication, node: Node) {
        self.tailless[node] |= model.in_memory && self.copies[node].log != self.copies[node].disk;
        self.tailless[node] |= self.copies[node].is_attachment_unsynced;
        self.copies[node].crash(model);
    }

    fn swap_disk(&mut self, model: &Replication, node: Node, disk: Log) {
        self.left.bad_disks -= 1;
        self.copies[node].forebears = 0;
        self.tailless[node] |= model.in_memory;
        self.copies[node].lacks_blob |= model.has_blob && disk == Log::default();
        self.copies[node].has_attachment &= disk != Log::default();
        self.copies[node].disk = disk;
        self.copies[node].read_disk(model);
    }

    fn send_receipt(&mut self, model: &Replication, from: Node, to: Node) {
        if !model.in_memory && !model.has(Defect::AcknowledgesBeforeSyncing) {
            self.copies[from].sync();
        }
        let follower = self.copies[from];
        if let Role::Primary(primary) = &mut self.copies[to].role {
            primary.handle_receipt(model, from, &follower);
        }
    }

    /// A primary saves, and asks for proofs, as soon as it may.
    fn poll(&mut self, model: &Replication, node: Node) {
        let copy = &mut self.copies[node];
        if let Some((saved, replicated)) = copy.save(model) {
            let binding = (copy.view.epoch > self.excused_epoch).then_some((&mut self.replicated, replicated));
            for (longest, log) in binding.into_iter().chain([(&mut self.saved, saved)]) {
                match log.extends(*longest) {
                    true => *longest = log,
                    false => self.forked |= !longest.extends(log),
                }
            }
        }
        if let (Role::Primary(primary), true) = (&copy.role, copy.view == self.coordinator.config) {
            for (learner, proving) in self.proving.iter_mut().enumerate() {
                *proving |= primary.would_prove(model, learner, copy.view.version, copy.has_attachment);
            }
        }
        if self.left.bad_disks == 0 {
            copy.replaced = Log::default();
        }
        // Only an incarnation that the coordinator still names can matter.
        let named = [self.coordinator.config.last_in_sync[node], self.coordinator.living[node]];
        if !named
            .into_iter()
            .flatten()
            .any(|incarnation| (copy.incarnation - copy.forebears..copy.incarnation).contains(&incarnation))
        {
            copy.forebears = 0;
        }
    }

    fn revise(&mut self, model: &Replication, request: Option<Request>) {
        let version = self.coordinator.config.version;
        self.coordinator.revise(model, request);
        if self.coordinator.config.version != version {
            (self.proving, self.evicting, self.demoting) = Default::default();
        }
    }

    /// What is only replicated may go once a shard has no copies but those that have lost their tails.
    fn excuse_lost_tail(&mut self, model: &Replication) {
        let config = self.coordinator.config;
        let mut copies = (0..NODES).filter(|node| config.last_in_sync[*node].is_some());
        if model.in_memory && config.primary().is_none() && copies.all(|node| self.tailless[node]) {
            self.has_lost_tail |= self.replicated != self.saved;
            (self.replicated, self.excused_epoch) = (self.saved, config.epoch);
        }
    }

    /// Whether the two take each other's messages.
    fn is_heard(&self, model: &Replication, primary: Node, follower: Node) -> bool {
        let (leader, copy) = (&self.copies[primary], &self.copies[follower]);
        let Role::Primary(primary) = &leader.role else { return false };
        let follows = matches!(copy.role, Role::Follower { enrolment } if enrolment <= leader.view.version);
        primary.links[follower].is_some_and(|link| link.incarnation == copy.incarnation)
            && ((follows && copy.view.epoch == leader.view.epoch)
                || (model.has(Defect::NoFence) && copy.view.epoch > leader.view.epoch))
    }

    fn may_be_fed(&self, model: &Replication, primary: Node, follower: Node) -> bool {
        let has_attachment = self.copies[follower].has_attachment && !self.copies[follower].is_attachment_unsynced;
        self.copies[primary].view.last_in_sync[follower].is_none()
            || !(self.copies[follower].lacks_blob || (self.copies[primary].has_attachment && !has_attachment))
            || model.has(Defect::FeedsTheLogBeforeTheBlob)
    }

    pub fn is_member(&self, node: Node) -> bool {
        self.coordinator.living[node] == Some(self.copies[node].incarnation)
    }

    fn is_starting(&self, node: Node) -> bool {
        !self.copies[node].joined
    }

    fn may_replica_report(&self, node: Node) -> bool {
        let config = &self.coordinator.config;
        config.primary().is_none()
            && config.last_in_sync[node].is_some()
            && self.is_member(node)
            && self.copies[node].view == *config
    }
}
