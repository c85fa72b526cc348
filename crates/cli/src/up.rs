//! `upwell up`: creates a cluster on this machine, or restarts its nodes that are down.

use std::collections::{BTreeMap, btree_map::Entry};
use std::time::{Duration, Instant};
use std::{path::Path, process::Child, thread};

use upwell_link::tls::Tls;
use upwell_protocol::{Awaited, Command, Counts, NodeId, Status};

use crate::args::{DEFAULT_COPIES, DEFAULT_RETENTION_S, Up};
use crate::cluster::{Cluster, FolderLock, LocalNode, Settings};
use crate::error::{At, Error};
use crate::machine::Share;
use crate::python::Python;
use crate::readiness::{self, Unready};
use crate::status::{Answers, Overview, ask_local_nodes, refuse_namesake};
use crate::{ports, say};

/// The fewest that still have three copies of everything after losing one.
const DEFAULT_NODES: u16 = 4;
/// Long enough for a restarted node to be sent its copies on a busy machine.
const READY_TIMEOUT: Duration = Duration::from_secs(180);
/// Ample for nodes that answer this command to have called on each other.
const MEETING_TIME: Duration = Duration::from_secs(2);
/// Each round costs every node a handshake, and the nodes share this machine.
const POLL_PERIOD_PER_NODE: Duration = Duration::from_millis(5);

pub fn up(args: &Up, python: &Python) -> Result<(), Error> {
    let dir = args.folder.path()?;
    crate::abilities::require_pidfds()?;
    crate::abilities::warn_of_lacks();
    let _lock = FolderLock::take(&dir)?;
    let (cluster, answers) = match Cluster::load(&dir)? {
        Some(cluster) => restart(cluster, args, python)?,
        None => create(&dir, args, python)?,
    };
    Overview::of_local(&cluster, &answers).print(args.json);
    if !args.json {
        say(format_args!("\nTo use it: upwell.init(address=\"{}\")", cluster.address()));
        say(format_args!("To watch it: upwell dashboard --dir {}", dir.display()));
        say(format_args!("To end it: upwell down --dir {}", dir.display()));
    }
    Ok(())
}

fn create(dir: &Path, args: &Up, python: &Python) -> Result<(Cluster, Answers), Error> {
    let nodes = args.nodes.unwrap_or(DEFAULT_NODES);
    let claims = ports::for_local_cluster(nodes.into())?;
    let settings = Settings {
        endpoints: claims.iter().map(|claim| claim.endpoint).collect(),
        share: Share::new(&args.size, nodes),
        durability: args.cluster_config.durability.unwrap_or_default(),
        copies: args.cluster_config.copies.unwrap_or(DEFAULT_COPIES).min(nodes.try_into().unwrap_or(u8::MAX)),
        retention_s: args.cluster_config.retention_s.unwrap_or(DEFAULT_RETENTION_S),
        timeouts: args.timeouts,
        founded: false,
    };
    let mut cluster = Cluster::create(dir, settings)?;
    match found(&mut cluster, python).and_then(|()| start_and_wait(&cluster, python)) {
        Ok(answers) => Ok((cluster, answers)),
        Err(error) => {
            if matches!(error, Error::NodeExited { .. })
                && is_unused(&cluster)
                && let Err(leftover) = cluster.discard()
            {
                eprintln!("upwell: while clearing up: {leftover}");
            }
            Err(error)
        }
    }
}

/// Only if each node that has saved anything says so. This command may have been suspended, with the nodes running.
fn is_unused(cluster: &Cluster) -> bool {
    let witnesses: Vec<_> = cluster.nodes().filter(LocalNode::has_saved).collect();
    let answers = ask_local_nodes(cluster);
    let traces = |it: &Counts| it.work_items + it.objects + it.tasks_started_where_made + it.tasks_started_for_others;
    witnesses.iter().all(|node| answers.get(&node.id).is_some_and(|status| traces(&status.counts) == 0))
}

/// Starts the first node alone, so that wherever this is interrupted, the next `up` can tell how to go on.
fn found(cluster: &mut Cluster, python: &Python) -> Result<(), Error> {
    if cluster.needs_founding() {
        let first = NodeId(1);
        keep_started(cluster, &[first], python, |answers| {
            let view = answers.get(&first).ok_or(Unready::Silent(first))?.view.as_ref();
            view.and_then(|view| view.living(first)).map(drop).ok_or(Unready::NotJoined(first))
        })?;
    }
    cluster.settings.founded = true;
    cluster.save()
}

fn restart(mut cluster: Cluster, args: &Up, python: &Python) -> Result<(Cluster, Answers), Error> {
    cluster.check_format()?;
    refuse_namesake(&cluster)?;
    if let Some(flag) = changed_flag(&cluster.settings, args) {
        return Err(Error::Reconfigured { dir: cluster.dir, flag });
    }
    if !cluster.settings.founded {
        found(&mut cluster, python)?;
    } else if cluster.nodes().all(|node| node.is_down() && !node.has_data()) {
        return Err(Error::NothingLeft(cluster.dir));
    }
    start_and_wait(&cluster, python).map(|answers| (cluster, answers))
}

fn changed_flag(settings: &Settings, Up { nodes, size, cluster_config, timeouts, .. }: &Up) -> Option<&'static str> {
    fn differs<T: PartialEq>(asked: Option<T>, configured: T) -> bool {
        asked.is_some_and(|asked| asked != configured)
    }
    let Settings { endpoints, share, .. } = settings;
    let flags = [
        ("nodes", differs(nodes.map(usize::from), endpoints.len())),
        ("cpus", differs(size.cpus, share.cpus)),
        ("gpus", differs(size.gpus, share.gpus)),
        ("resources", size.resources.iter().flatten().any(|(name, amount)| share.resources.get(name) != Some(amount))),
        ("store-bytes", differs(size.store_bytes, share.store_bytes)),
        ("durability", differs(cluster_config.durability, settings.durability)),
        ("copies", differs(cluster_config.copies.map(|n| usize::from(n).min(endpoints.len())), settings.copies.into())),
        ("retention-s", differs(cluster_config.retention_s, settings.retention_s)),
        ("failure-timeout-s", differs(timeouts.failure_timeout_s.map(Some), settings.timeouts.failure_timeout_s)),
        ("longest-timeout-s", differs(timeouts.longest_timeout_s.map(Some), settings.timeouts.longest_timeout_s)),
    ];
    flags.into_iter().find_map(|(flag, changed)| changed.then_some(flag))
}

fn start_and_wait(cluster: &Cluster, python: &Python) -> Result<Answers, Error> {
    let ids: Vec<NodeId> = cluster.nodes().map(|node| node.id).collect();
    keep_started(cluster, &ids, python, |answers| {
        let accounts: Result<Vec<_>, _> = ids.iter().map(|id| answers.get(id).ok_or(Unready::Silent(*id))).collect();
        accounts?.iter().try_for_each(|status| readiness::check(status, &ids))
    })
}

/// Not that it has proof of being stale, which is for an operator to weigh.
fn lacks_a_witness(status: &Status) -> bool {
    matches!(status.awaited, Some(Awaited::EmptyDisks(_) | Awaited::Alone | Awaited::Contacts(_)))
}

/// Starts those of these nodes that are down, until `check` passes.
fn keep_started(
    cluster: &Cluster,
    ids: &[NodeId],
    python: &Python,
    check: impl Fn(&Answers) -> Result<(), Unready>,
) -> Result<Answers, Error> {
    cluster.key.install()?;
    let mut started: BTreeMap<NodeId, Child> = BTreeMap::new();
    let (began, mut doubted_since) = (Instant::now(), None);
    loop {
        // In every round, since a node that was killed just before this command may have looked alive at first.
        for node in cluster.nodes().filter(|node| ids.contains(&node.id)) {
            match started.entry(node.id) {
                Entry::Vacant(entry) if node.is_down() => drop(entry.insert(node.start(python)?)),
                Entry::Vacant(_) => {}
                Entry::Occupied(mut child) => {
                    if child.get_mut().try_wait().at(&python.executable)?.is_some() {
                        return Err(Error::NodeExited { number: node.id.0, log: node.log_tail() });
                    }
                }
            }
        }
        let answers = ask_local_nodes(cluster);
        // Every node that the cluster has ever had is here, so once they have met there is no better disk to wait for.
        let is_doubted = ids.iter().all(|id| answers.contains_key(id)) && answers.values().any(lacks_a_witness);
        doubted_since = is_doubted.then(|| doubted_since.unwrap_or_else(Instant::now));
        if doubted_since.is_some_and(|since| since.elapsed() > MEETING_TIME) {
            let tls = Tls::new(&cluster.key);
            for node in cluster.nodes().filter(|node| answers.get(&node.id).is_some_and(lacks_a_witness)) {
                // The next round tries again.
                let _ = upwell_client::command(node.endpoint, &tls, Command::Resume, MEETING_TIME);
            }
        }
        match check(&answers) {
            Ok(()) => return Ok(answers),
            Err(reason) if began.elapsed() > READY_TIMEOUT => {
                return Err(Error::NotReady { waited_s: READY_TIMEOUT.as_secs(), reason });
            }
            Err(_) => thread::sleep(POLL_PERIOD_PER_NODE * ids.len() as u32),
        }
    }
}
