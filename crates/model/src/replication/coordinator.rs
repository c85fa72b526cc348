//! One shard's configuration, revised in the same order as in the coordinator's `plan::shards`.

use super::{Defect, HOME, NODES, Node, Replication, log::Position};

/// Counts a node's starts, from 1.
pub type Incarnation = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Part {
    Primary,
    Backup,
    Learner,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Config {
    pub epoch: u8,
    pub version: u8,
    pub parts: [Option<(Part, Incarnation)>; NODES],
    pub last_in_sync: [Option<Incarnation>; NODES],
    pub lost: bool,
}

impl Config {
    pub fn part(&self, node: Node) -> Option<Part> {
        self.parts[node].map(|(part, _)| part)
    }

    pub fn all(&self, part: Part) -> impl Iterator<Item = Node> + use<> {
        let config = *self;
        (0..NODES).filter(move |node| config.part(*node) == Some(part))
    }

    pub fn primary(&self) -> Option<Node> {
        self.all(Part::Primary).next()
    }

    pub fn backups(&self) -> usize {
        self.all(Part::Backup).count()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Request {
    Prove(Node),
    Evict(Node),
    Demote(Node),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ReplicaReport {
    pub reach: Position,
    pub is_sure: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Coordinator {
    pub config: Config,
    /// The incarnation of each node that is not known to be dead.
    pub living: [Option<Incarnation>; NODES],
    pub barred: [bool; NODES],
    pub slow: [bool; NODES],
    pub replica_reports: [Option<ReplicaReport>; NODES],
}

impl Coordinator {
    pub fn set_living(&mut self, node: Node, incarnation: Option<Incarnation>) {
        (self.living[node], self.barred[node], self.replica_reports[node]) = (incarnation, false, None);
        self.slow[node] = false;
    }

    pub fn revise(&mut self, model: &Replication, request: Option<Request>) {
        let old = self.config;
        if let Some(Request::Prove(node)) = request
            && let Some((part @ Part::Learner, _)) = &mut self.config.parts[node]
        {
            *part = Part::Backup;
        }
        if self.config.backups() > 0 {
            let in_sync = |(part, incarnation)| (part != Part::Learner).then_some(incarnation);
            self.config.last_in_sync = self.config.parts.map(|part| part.and_then(in_sync));
        }
        for (part, living) in self.config.parts.iter_mut().zip(self.living) {
            part.take_if(|(_, incarnation)| Some(*incarnation) != living);
        }
        match request {
            Some(Request::Evict(node)) => self.evict(node),
            Some(Request::Demote(node)) if self.config.primary().is_some() && self.config.backups() > 1 => {
                self.config.parts[node] = None
            }
            _ => {}
        }
        let primary = self.config.primary().or_else(|| self.find_primary(model));
        let is_superseded = |(part, living): (Option<(Part, Incarnation)>, Option<Incarnation>)| {
            part.zip(living).is_some_and(|((part, incarnation), living)| part != Part::Learner && incarnation != living)
        };
        if old.parts.into_iter().zip(self.living).any(is_superseded) {
            self.config.all(Part::Backup).for_each(|node| self.config.parts[node] = None);
        }
        match primary {
            Some(primary) => self.arrange_copies(model, primary),
            None => self.config.parts = [None; NODES],
        }
        if self.config.backups() > 0 {
            self.config.last_in_sync = [None; NODES];
        }
        if self.config != old {
            let is_new = self.config.primary().is_some_and(|node| self.config.parts[node] != old.parts[node]);
            self.config.epoch += u8::from(is_new);
            self.config.version += 1;
            self.replica_reports = [None; NODES];
        }
    }

    fn give(&mut self, node: Node, part: Part) {
        self.config.parts[node] = self.living[node].map(|incarnation| (part, incarnation));
    }

    fn evict(&mut self, node: Node) {
        let Some(part) = self.config.part(node) else { return };
        self.barred[node] = true;
        if part == Part::Learner || self.config.backups() > 1 {
            self.config.parts[node] = None;
        }
    }

    fn find_primary(&mut self, model: &Replication) -> Option<Node> {
        let learner = self.config.all(Part::Learner).next().filter(|_| model.has(Defect::PromotesLearners));
        let primary = match self.config.all(Part::Backup).next().or(learner) {
            Some(backup) => backup,
            None if self.config.last_in_sync == [None; NODES] => self.living.iter().position(Option::is_some)?,
            None => self.furthest_replica_report(model)?,
        };
        self.config.lost = false;
        self.give(primary, Part::Primary);
        Some(primary)
    }

    fn furthest_replica_report(&mut self, model: &Replication) -> Option<Node> {
        let all_offered = self.replica_reports.map(|replica_report| replica_report.is_some())
            == self.config.last_in_sync.map(|incarnation| incarnation.is_some());
        let replica_reports = (0..NODES).filter_map(|node| Some((node, self.replica_reports[node]?)));
        let usable = replica_reports.filter(|(_, replica_report)| replica_report.reach > Position::default());
        let furthest = usable.clone().max_by_key(|&(node, replica_report)| (replica_report.reach, node == HOME));
        if all_offered {
            self.config.lost = furthest.is_none();
        }
        let is_enough = usable.clone().any(|(_, replica_report)| replica_report.is_sure)
            || (model.has(Defect::TakesAnyTwoReplicaReports) && usable.count() >= 2);
        let is_complete = all_offered || is_enough || model.has(Defect::TakesTheFirstReplicaReport);
        furthest.filter(|_| is_complete).map(|(node, _)| node)
    }

    fn arrange_copies(&mut self, model: &Replication, mut primary: Node) {
        if self.config.part(HOME) == Some(Part::Backup) {
            self.give(primary, Part::Backup);
            self.give(HOME, Part::Primary);
            primary = HOME;
        }
        let is_fit = |node: &Node| self.living[*node].is_some() && !self.barred[*node];
        let first = Some(HOME).filter(is_fit).unwrap_or(primary);
        let others = (0..NODES).filter(|node| *node != first).filter(is_fit);
        let others = others.clone().filter(|node| !self.slow[*node]).chain(others.filter(|node| self.slow[*node]));
        let wanted: Vec<Node> = [first].into_iter().chain(others).take(model.copies).collect();

        self.config.all(Part::Learner).for_each(|node| self.config.parts[node] = None);
        for &node in &wanted {
            if self.config.part(node).is_none() {
                self.give(node, Part::Learner);
            }
        }
        if self.config.all(Part::Learner).next().is_none() {
            let keep = model.copies.min(self.living.iter().flatten().count()) - 1;
            let surplus = self.config.backups().saturating_sub(keep);
            let unwanted = self.config.all(Part::Backup).filter(|node| !wanted.contains(node));
            unwanted.take(surplus).for_each(|node| self.config.parts[node] = None);
        }
    }
}
