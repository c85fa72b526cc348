//! `upwell status`: what the nodes that answer say, and what the process table says of the others.

use std::{collections::BTreeMap, net::SocketAddr, path::PathBuf, time::Duration};

use serde::Serialize;
use upwell_client::Viewing;
use upwell_link::{Address, Key, tls::Tls};
use upwell_protocol::{
    ABANDONED_LABEL, Counts, DiskSpace, Duty, NO_INTERCEPTION_LABEL, NodeId, Outage, Peer, Room, Status, UNIT, View,
};

use crate::cluster::{Cluster, LocalNode};
use crate::error::Error;
use crate::{args, process, say, table::table, target::Found};

/// A node that takes longer than this counts as not alive.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

pub type Answers = BTreeMap<NodeId, Status>;

pub fn status(args: &args::Status) -> Result<(), Error> {
    let overview = match args.target.find()? {
        Found::Address(address) => Overview::of_remote(&address, &args.target.key_for(&address)?)?,
        Found::Folder(cluster) => {
            let answers = ask_local_nodes(&cluster);
            if answers.is_empty() {
                cluster.check_format()?;
            }
            Overview::of_local(&cluster, &answers)
        }
    };
    overview.print(args.json);
    Ok(())
}

pub fn ask_local_nodes(cluster: &Cluster) -> Answers {
    let running = |node: &LocalNode| node.process().is_some_and(|process| process.state() == process::State::Running);
    let endpoints = cluster.nodes().filter(running).map(|node| node.endpoint);
    ask(endpoints, &Tls::new(&cluster.key)).0
}

/// A copy of a cluster's folder has the same key and ports, so the original would answer for it.
pub fn refuse_namesake(cluster: &Cluster) -> Result<(), Error> {
    let down = cluster.nodes().filter(LocalNode::is_down).map(|node| node.endpoint);
    let answers = ask(down, &Tls::new(&cluster.key)).0;
    // A node may have been started by hand, or since it was looked for.
    match cluster.nodes().find(|node| answers.contains_key(&node.id) && !node.is_folder_in_use()) {
        Some(node) => Err(Error::Namesake { dir: cluster.dir.clone(), endpoint: node.endpoint }),
        None => Ok(()),
    }
}

/// Also returns why some node did not answer, if one did not.
fn ask(endpoints: impl IntoIterator<Item = SocketAddr>, tls: &Tls) -> (Answers, Option<upwell_link::Error>) {
    let (mut answers, mut failure) = (Answers::new(), None);
    for (_, answer) in upwell_client::survey(endpoints, tls, Viewing::Always, ANSWER_TIMEOUT) {
        match answer {
            Ok(report) => drop(answers.insert(report.status.node, report.status)),
            Err(error) => failure = Some(error),
        }
    }
    (answers, failure)
}

#[derive(Serialize)]
pub struct Overview {
    address: String,
    nodes: Vec<Row>,
    shards: Vec<ShardRow>,
    /// Why nothing is decided.
    waiting: Option<String>,
}

/// Which nodes hold a shard. It tells whether it is safe to take another machine away.
#[derive(Serialize)]
struct ShardRow {
    home: String,
    /// Its home node answered, and said that the shard is there and saving.
    ready: bool,
    primary: Option<String>,
    backups: Vec<String>,
    learners: Vec<String>,
    lost: bool,
    /// Why it is not saving.
    outage: Option<String>,
}

#[derive(Serialize)]
struct Row {
    id: String,
    /// Of the process that was last started. Like `dir` and `log`, it is known only for nodes that `up` started.
    pid: Option<u32>,
    machine: String,
    dir: Option<PathBuf>,
    log: Option<PathBuf>,
    endpoint: SocketAddr,
    cpus: f64,
    alive: bool,
    state: &'static str,
    roles: Vec<&'static str>,
    /// Both are known only of a node that answered.
    disk_free_bytes: Option<u64>,
    disk_is_full: bool,
    /// Why its workers' system calls cannot be caught.
    no_net: Option<String>,
    /// What it had set aside in its folder, when it started.
    abandoned: Option<String>,
    /// How it has held up other nodes, if it counts as slow.
    slow: Option<String>,
    counts: Option<Counts>,
}

impl Overview {
    pub fn of_local(cluster: &Cluster, answers: &Answers) -> Self {
        let account = Account::new(answers);
        let is_forgotten = |node| account.view.is_some_and(|view| view.duty(node) == Duty::Forgotten);
        let listed = cluster.nodes().filter(|node| answers.contains_key(&node.id) || !is_forgotten(node.id));
        let mut nodes: Vec<Row> = listed.map(|node| account.local_row(node, cluster)).collect();
        nodes.extend(account.member_rows(|id| cluster.nodes().all(|node| node.id != id)));
        Overview {
            address: cluster.address().to_string(),
            nodes,
            shards: account.shard_rows(),
            waiting: account.waiting(),
        }
    }

    fn of_remote(address: &Address, key: &Key) -> Result<Self, Error> {
        let (mut asked, tls) = (address.resolve()?, Tls::new(key));
        match ask(asked.clone(), &tls) {
            (answers, Some(failure)) if answers.is_empty() => Err(failure.into()),
            (mut answers, _) => {
                // Only the voters show whether that view can still change.
                let mut voters = Account::new(&answers).view.map(View::contacts).unwrap_or_default();
                voters.retain(|voter| !asked.contains(voter));
                asked.extend(&voters);
                answers.extend(ask(voters, &tls).0);
                let account = Account::new(&answers);
                let (mut nodes, shards) = (account.member_rows(|_| true), account.shard_rows());
                let is_silent = |row: &&mut Row| row.alive && row.counts.is_none() && asked.contains(&row.endpoint);
                nodes.iter_mut().filter(is_silent).for_each(|row| row.state = "silent");
                Ok(Overview { address: address.to_string(), nodes, shards, waiting: account.waiting() })
            }
        }
    }

    pub fn print(&self, json: bool) {
        if json {
            return say(serde_json::json!(self));
        }
        say(table(
            ["ID", "MACHINE", "ENDPOINT", "PID", "CPUS", "FREE DISK", "STATE", "ROLES"],
            self.nodes.iter().map(Row::cells),
        ));
        self.waiting
            .iter()
            .chain(self.shards.iter().flat_map(|shard| &shard.outage))
            .for_each(|outage| say(format_args!("\n{outage}")));
        let full: Vec<_> = self.nodes.iter().filter(|node| node.disk_is_full).map(|node| &node.id[..]).collect();
        if !full.is_empty() {
            let cure = "Unless other machines have taken their place, new values that would be copied there raise \
                        OutOfDiskError, until refs are dropped or room is made.";
            say(format_args!("\nThese nodes' disks are full: {}. {cure}", full.join(", ")));
        }
        for (Row { id, machine, .. }, how) in self.nodes.iter().filter_map(|node| Some((node, node.slow.as_ref()?))) {
            let cure = if self.shards.iter().any(|shard| shard.backups.contains(id)) {
                "It holds up the nodes that still have a copy there, until another machine can take its place"
            } else {
                "It keeps no other node's copies until it is well again, but still runs its own work"
            };
            say(format_args!("\nNode {id}, on {machine}, is slow: {how}. {cure}."));
        }
        for (id, text) in self.nodes.iter().filter_map(|node| Some((&node.id, node.abandoned.as_ref()?))) {
            say(format_args!("\nNode {id} started with {text}."));
        }
        let (unwatched, reasons): (Vec<_>, Vec<_>) =
            self.nodes.iter().filter_map(|node| Some((&node.id[..], node.no_net.as_ref()?))).unzip();
        if let Some(reason) = reasons.first() {
            let harm = "There a recovery may repeat what a native library has done, or give it other clocks, and no \
                        blocked task gives up its process.";
            let nodes = unwatched.join(", ");
            say(format_args!(
                "\nThese nodes cannot watch their workers' system calls, since {reason}: {nodes}. {harm}"
            ));
        }
        say(format_args!("\nAddress: {}", self.address));
    }
}

impl Row {
    fn cells(&self) -> [String; 8] {
        let pid = self.pid.filter(|_| self.state != "down").map_or("-".to_owned(), |pid| pid.to_string());
        let (endpoint, cpus) = (self.endpoint.to_string(), self.cpus.to_string());
        let disk = self.disk_free_bytes.map_or("-".to_owned(), upwell_watch::words::bytes);
        [self.id.clone(), self.machine.clone(), endpoint, pid, cpus, disk, self.state.to_owned(), self.roles.join(", ")]
    }
}

/// The best account of the cluster that the answers give.
struct Account<'a> {
    answers: &'a Answers,
    view: Option<&'a View>,
    leader: Option<NodeId>,
}

impl<'a> Account<'a> {
    fn new(answers: &'a Answers) -> Self {
        // A deposed leader may not know it yet, but then its view is not the newer.
        let rank =
            |status: &&Status| (status.view.as_ref().map(|view| view.version), status.leader == Some(status.node));
        let newest = answers.values().max_by_key(rank);
        Account {
            answers,
            view: newest.and_then(|status| status.view.as_ref()),
            leader: newest.and_then(|status| status.leader),
        }
    }

    fn local_row(&self, node: LocalNode, cluster: &Cluster) -> Row {
        let (process, answer) = (node.process(), self.answers.get(&node.id));
        let state = match (answer, process.as_ref().map(process::Process::state)) {
            (Some(status), _) if status.ready => "ready",
            (Some(_), _) => self.unready_state(node.id),
            (None, Some(process::State::Running)) => "silent",
            (None, Some(process::State::Frozen)) => "frozen",
            (None, _) => "down",
        };
        Row {
            id: node.id.to_string(),
            pid: process.map(|process| process.pid),
            machine: node.name(),
            dir: Some(node.dir()),
            log: Some(node.log()),
            endpoint: node.endpoint,
            cpus: cluster.settings.share.cpus,
            alive: answer.is_some(),
            state,
            roles: self.roles(node.id, answer.is_some()),
            disk_free_bytes: self.disk(node.id).map(|disk| disk.free_bytes),
            disk_is_full: self.is_disk_full(node.id),
            no_net: self.label(node.id, NO_INTERCEPTION_LABEL),
            abandoned: self.label(node.id, ABANDONED_LABEL),
            slow: self.slow(node.id),
            counts: answer.map(|status| status.counts),
        }
    }

    /// Nodes that are known only from the view.
    fn member_rows(&self, wanted: impl Fn(NodeId) -> bool) -> Vec<Row> {
        let Some(view) = self.view else { return Vec::new() };
        let members = view.listed_members().map(|member| (member.info.peer.node, member)).filter(|(id, _)| wanted(*id));
        let rows = members.map(|(id, member)| Row {
            id: id.to_string(),
            pid: None,
            machine: member.info.machine.clone(),
            dir: None,
            log: None,
            endpoint: member.info.peer.address,
            cpus: member.info.resources.cpu as f64 / UNIT as f64,
            alive: member.alive,
            state: match view.working(id) {
                Some(_) => "ready",
                None if member.alive => self.unready_state(id),
                None => "down",
            },
            roles: self.roles(id, member.alive),
            disk_free_bytes: self.disk(id).map(|disk| disk.free_bytes),
            disk_is_full: self.is_disk_full(id),
            no_net: self.label(id, NO_INTERCEPTION_LABEL),
            abandoned: self.label(id, ABANDONED_LABEL),
            slow: self.slow(id),
            counts: self.answers.get(&id).map(|status| status.counts),
        });
        rows.collect()
    }

    fn waiting(&self) -> Option<String> {
        let awaited = self.answers.values().find_map(|status| status.awaited.as_ref());
        let otherwise = "No node that answers has joined the cluster yet. If this lasts, start those that are down.";
        let has_no_view = self.view.is_none() && !self.answers.is_empty();
        awaited.map(ToString::to_string).or(has_no_view.then(|| otherwise.to_owned())).or_else(|| self.lack_of_voters())
    }

    fn lack_of_voters(&self) -> Option<String> {
        let voters = &self.view?.voters;
        let silent: Vec<_> = voters.iter().filter(|it| !self.answers.contains_key(it)).map(NodeId::to_string).collect();
        (!silent.is_empty() && 2 * silent.len() >= voters.len()).then(|| {
            format!(
                "These voters do not answer: {}. Without a majority nothing is decided, so the rest of this status may \
                 be old. Start them again. For one whose disk is lost, start an empty node with its --id.",
                silent.join(", ")
            )
        })
    }

    fn disk(&self, node: NodeId) -> Option<DiskSpace> {
        self.answers.get(&node)?.disk
    }

    fn is_disk_full(&self, node: NodeId) -> bool {
        let member = self.view.and_then(|view| view.members.get(&node));
        let was_full = member.is_some_and(|member| member.alive && member.health.room != Room::Enough);
        self.disk(node).map_or(was_full, |disk| disk.is_full())
    }

    fn label(&self, node: NodeId, key: &str) -> Option<String> {
        self.view?.members.get(&node)?.info.labels.get(key).cloned()
    }

    fn slow(&self, node: NodeId) -> Option<String> {
        Some(self.view?.slowness(node)?.to_string())
    }

    fn shard_rows(&self) -> Vec<ShardRow> {
        let name = |peer: &Peer| peer.node.to_string();
        let rows = self.view.iter().flat_map(|view| &view.shards).map(|(shard, config)| ShardRow {
            home: shard.home().to_string(),
            ready: self.answers.get(&shard.home()).is_some_and(|status| status.ready),
            primary: config.primary.as_ref().map(name),
            backups: config.backups.iter().map(name).collect(),
            learners: config.learners.iter().map(name).collect(),
            lost: config.lost,
            outage: self.view.and_then(|view| Outage::of(view, *shard)).map(|outage| outage.to_string()),
        });
        rows.collect()
    }

    /// Why a node that is running takes no work.
    fn unready_state(&self, node: NodeId) -> &'static str {
        match self.view {
            Some(view) if view.living(node).is_some() && view.duty(node) != Duty::Working => "draining",
            Some(view) if view.is_lost(node.shard()) => "lost",
            Some(view) if view.is_quarantined(node.shard()) => "quarantined",
            Some(view) if view.awaits_room(node) => "disk full",
            _ => "joining",
        }
    }

    /// A dead voter keeps its slot until it is replaced, but a dead node leads and schedules nothing.
    fn roles(&self, node: NodeId, alive: bool) -> Vec<&'static str> {
        let roles = [
            ("leader", alive && self.leader == Some(node)),
            ("spot", self.view.and_then(|view| view.members.get(&node)).is_some_and(|it| it.info.is_spot())),
            ("voter", self.view.is_some_and(|view| view.voters.contains(&node))),
            ("global-scheduler", alive && self.view.is_some_and(|view| view.schedulers.contains(&node))),
        ];
        roles.into_iter().filter_map(|(role, held)| held.then_some(role)).collect()
    }
}
