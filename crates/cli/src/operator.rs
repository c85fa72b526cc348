//! Commands that change a running cluster, from any machine that has its key.

use std::time::{Duration, Instant};
use std::{collections::BTreeSet, mem, net::SocketAddr, thread};

use upwell_client::Viewing;
use upwell_link::tls::Tls;
use upwell_protocol::debug::Inquiry;
use upwell_protocol::{Awaited, Command, Duty, NodeId, Outage, View};

use crate::args::{Forget, Subject};
use crate::error::Error;
use crate::say;
use crate::target::Target;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const AGREEMENT_TIMEOUT: Duration = Duration::from_secs(15);
/// Long enough for a small shard to use up its strikes, if what it panicked at is still there.
const PROBATION: Duration = Duration::from_secs(2);
const BOOT_GRACE: Duration = Duration::from_secs(20);
/// A drain that has taken this long has outlasted the tasks that were running.
const SLOW_DRAIN: Duration = Duration::from_secs(30);
const POLL_PERIOD: Duration = Duration::from_millis(50);
/// Beyond the address's own nodes, which may be the very ones that are leaving.
const SPARE_CONTACTS: usize = 4;

/// A line to a cluster.
struct Console {
    tls: Tls,
    endpoints: BTreeSet<SocketAddr>,
}

impl Console {
    fn open(target: &Target) -> Result<Self, Error> {
        let (endpoints, key) = target.contacts()?;
        Ok(Console { tls: Tls::new(&key), endpoints: endpoints.into_iter().collect() })
    }

    /// The newest that any node shows.
    fn view(&mut self) -> Result<View, Error> {
        let answers = upwell_client::survey(self.endpoints.iter().copied(), &self.tls, Viewing::Always, ANSWER_TIMEOUT);
        let views = answers.into_iter().filter_map(|(_, answer)| answer.ok()?.status.view);
        let view = views.max_by_key(|view| view.version).ok_or(Error::NoView)?;
        self.endpoints.extend(view.living_nodes().map(|info| info.peer.address).take(SPARE_CONTACTS));
        Ok(view)
    }

    /// A view in which the node is dead, unless it answers. The voters may be waiting for it, and can then make none
    /// until they are told not to. Any others of which they have been told meanwhile are added to `nodes`.
    fn view_without(&mut self, node: NodeId, nodes: &mut BTreeSet<NodeId>) -> Result<Result<View, Awaited>, Error> {
        let (began, mut has_warned) = (Instant::now(), false);
        loop {
            let view = self.view();
            if view.is_err() && !mem::replace(&mut has_warned, true) {
                eprintln!(
                    "upwell: the voters are told to go on without node {node}, from their own disks. If any of those is \
                     an old copy or empty, what was saved since may be lost"
                );
            }
            if let Ok(view) = view {
                let ask = |address| upwell_client::status(address, &self.tls, Viewing::Never, ANSWER_TIMEOUT);
                let is_settled = |node: &NodeId| {
                    let answers = |address| ask(address).is_ok_and(|report| report.status.node == *node);
                    view.living(*node).is_none_or(|info| answers(info.peer.address))
                };
                if nodes.iter().all(is_settled) {
                    nodes.retain(|other| *other == node || view.living(*other).is_none());
                    return Ok(Ok(view));
                }
            }
            if let Some(ref awaited @ Awaited::Voters { ref gone, .. }) = self.awaited() {
                nodes.extend(gone);
                if gone.contains(&node) && began.elapsed() > AGREEMENT_TIMEOUT {
                    return Ok(Err(awaited.clone()));
                }
            }
            if self.tell_all(Command::Forget(node)) == 0 {
                return Err(Error::NoView);
            } else if began.elapsed() > 2 * AGREEMENT_TIMEOUT {
                return Err(Error::TooFewVoters(node));
            }
            thread::sleep(POLL_PERIOD);
        }
    }

    /// Returns how many have heard it.
    fn tell_all(&self, command: Command) -> usize {
        let tell = |endpoint| upwell_client::command(endpoint, &self.tls, command, ANSWER_TIMEOUT);
        self.endpoints.iter().filter(|endpoint| tell(**endpoint).is_ok()).count()
    }

    fn awaited(&self) -> Option<Awaited> {
        let answers = upwell_client::survey(self.endpoints.iter().copied(), &self.tls, Viewing::Never, ANSWER_TIMEOUT);
        answers.into_iter().find_map(|(_, answer)| answer.ok()?.status.awaited)
    }

    /// Those that the cluster waits for, once it has been some time since any came back. Machines that lost power together
    /// do not boot together.
    fn voters_that_stay_away(&mut self) -> Vec<NodeId> {
        let (mut known, mut since) = (Vec::new(), Instant::now());
        while since.elapsed() < BOOT_GRACE {
            match self.awaited() {
                Some(Awaited::Voters { absent, .. }) if absent != known => {
                    let names = Vec::from_iter(absent.iter().map(NodeId::to_string)).join(", ");
                    eprintln!("upwell: nodes {names} may be starting, so they are given {} s", BOOT_GRACE.as_secs());
                    (known, since) = (absent, Instant::now());
                }
                Some(Awaited::Voters { .. }) => {}
                _ if known.is_empty() || self.view().is_ok() => break,
                _ => {}
            }
            thread::sleep(POLL_PERIOD);
        }
        if let Some(Awaited::Voters { absent, .. }) = self.awaited() { absent } else { Vec::new() }
    }

    /// A node that has been running all along has a view even while nothing can be decided.
    fn has_leader(&mut self) -> bool {
        let Ok(view) = self.view() else { return false };
        let voters = view.voters.iter().filter_map(|voter| Some(view.living(*voter)?.peer.address));
        let answers = upwell_client::survey(voters, &self.tls, Viewing::Never, ANSWER_TIMEOUT);
        let led = answers.into_iter().filter_map(|(_, answer)| answer.ok()?.status.leader).count();
        2 * led > view.voters.len()
    }

    /// If this voter does not answer, the next round asks another.
    fn ask_voter(&self, view: &View, round: usize, commands: impl IntoIterator<Item = Command>) {
        if let Some(voter) = view.voters.iter().cycle().nth(round).and_then(|voter| view.living(*voter)) {
            let ask =
                |command| upwell_client::command(voter.peer.address, &self.tls, command, ANSWER_TIMEOUT).map(drop);
            let _ = commands.into_iter().try_for_each(ask);
        }
        thread::sleep(POLL_PERIOD);
    }
}

/// Returns once the node has exited, which it does only when it has handed everything over.
pub fn drain(Subject { node, target }: &Subject) -> Result<(), Error> {
    let mut console = Console::open(target)?;
    let view = console.view()?;
    let peer = view.living(*node).ok_or(Error::NoSuchNode(*node))?.peer;
    let refusal = |view: &View| match view.shard_waiting_with(*node) {
        Some(shard) => Error::StillNeeded(*node, Outage::observed(view, shard)),
        None => Error::NoSuccessor(*node),
    };
    if !view.can_spare(*node) {
        return Err(refusal(&view));
    }
    // A node of an earlier release does not answer.
    let users = upwell_client::inquire(peer.address, &console.tls, Inquiry::SharedSegments, ANSWER_TIMEOUT);
    if let Some(users) = users.ok().and_then(Result::ok).filter(|it| !it.is_empty()) {
        return Err(Error::SharesMemory(*node, String::from_utf8_lossy(&users).lines().collect::<Vec<_>>().join(", ")));
    }
    upwell_client::command(peer.address, &console.tls, Command::Drain, ANSWER_TIMEOUT)?;
    let (began, mut was_relieved, mut was_needed) = (Instant::now(), false, false);
    let mut is_slow = false;
    loop {
        thread::sleep(POLL_PERIOD);
        let is_gone = match upwell_client::status(peer.address, &console.tls, Viewing::Always, ANSWER_TIMEOUT) {
            Err(upwell_link::Error::Io(error)) => error.kind() == std::io::ErrorKind::ConnectionRefused,
            _ => false,
        };
        let view = console.view()?;
        // One that has died is in sync nowhere, but may have a shard's only other copy.
        let is_missed = view.living(*node).is_none() && view.shards.values().any(|config| config.lists(*node));
        was_relieved |= view.duty(*node) == Duty::Leaving && !view.relies_on(*node) && !is_missed;
        if is_gone || view.living(*node).is_none_or(|info| info.peer != peer) {
            break;
        }
        let is_needed = !view.can_spare(*node);
        match view.duty(*node) {
            Duty::Working if is_needed => return Err(refusal(&view)),
            Duty::Working if began.elapsed() > AGREEMENT_TIMEOUT => return Err(Error::NoAgreement),
            _ if is_needed && !was_needed => eprintln!(
                "upwell: too few other machines are left to take over from node {node}, so it stays, with its vote and \
                 its copies. Its drain goes on when another machine joins or returns"
            ),
            _ if !is_needed && began.elapsed() > SLOW_DRAIN && !mem::replace(&mut is_slow, true) => eprintln!(
                "upwell: node {node} stays until other machines have its copies. `upwell status` shows whether their \
                 disks have room"
            ),
            _ => {}
        }
        was_needed = is_needed;
    }
    if !was_relieved {
        return Err(Error::DrainCutShort(*node));
    }
    say(format_args!("Node {node} has handed everything over, and has exited."));
    Ok(())
}

pub fn declare_lost(Subject { node, target }: &Subject) -> Result<(), Error> {
    let (mut console, shard, began) = (Console::open(target)?, node.shard(), Instant::now());
    for round in 0.. {
        let view = console.view()?;
        if view.is_lost(shard) {
            say(Outage::observed(&view, shard));
            break;
        } else if !view.shards.contains_key(&shard) || view.primary(shard).is_some() {
            return Err(Error::NotWaiting(*node));
        } else if began.elapsed() > AGREEMENT_TIMEOUT {
            let (living, absent): (Vec<NodeId>, Vec<_>) =
                view.shards[&shard].last_in_sync.keys().partition(|holder| view.living(**holder).is_some());
            let absent = absent.into_iter().find(|holder| !living.is_empty() && view.duty(*holder) != Duty::Forgotten);
            return Err(absent.map_or(Error::NoAgreement, |absent| Error::HasCopy { shard: *node, absent }));
        }
        console.ask_voter(&view, round, [Command::DeclareLost(shard)]);
    }
    Ok(())
}

pub fn forget(Forget { node, target, .. }: &Forget) -> Result<(), Error> {
    let mut console = Console::open(target)?;
    let mut nodes = BTreeSet::from_iter(*node);
    if node.is_none() {
        let absent = console.voters_that_stay_away();
        absent.iter().for_each(|voter| _ = console.tell_all(Command::Forget(*voter)));
        nodes.extend(absent);
    }
    let view = match nodes.last().copied() {
        Some(node) => match console.view_without(node, &mut nodes)? {
            Ok(view) => view,
            Err(awaited) => {
                say(format_args!(
                    "The voters no longer wait for node {node}. {awaited} If you start them, forget node {node} again."
                ));
                return Ok(());
            }
        },
        None => console.view()?,
    };
    let dead = view.listed_members().filter(|member| !member.alive).map(|member| member.info.peer.node);
    nodes.extend(dead.filter(|_| node.is_none()));
    nodes.iter().try_for_each(|node| check_forgettable(&view, *node))?;
    for node in &nodes {
        let waiting = view.shards.iter().filter(|(_, it)| it.primary.is_none() && it.last_in_sync.contains_key(node));
        let homes = Vec::from_iter(waiting.map(|(shard, _)| shard.home().to_string())).join(", ");
        if !homes.is_empty() {
            eprintln!(
                "upwell: the shards of nodes {homes} go on from the copies that are left. If all of a shard's are old, \
                 what it saved since is lost"
            );
        }
    }
    let (mut left, mut progressed) = (nodes.clone(), Instant::now());
    for round in 0.. {
        let (view, before) = (console.view()?, left.len());
        left.retain(|node| view.duty(*node) != Duty::Forgotten);
        left.iter().try_for_each(|node| check_forgettable(&view, *node))?;
        if left.is_empty() {
            break;
        } else if left.len() < before {
            progressed = Instant::now();
        } else if progressed.elapsed() > AGREEMENT_TIMEOUT {
            return Err(Error::NoAgreement);
        }
        console.ask_voter(&view, round, left.iter().copied().map(Command::Forget));
    }
    say(format_args!("{} node(s) forgotten.", nodes.len()));
    Ok(())
}

/// Returns once the cluster has a leader.
pub fn resume(target: &Target) -> Result<(), Error> {
    let (mut console, mut doubts) = (Console::open(target)?, Vec::new());
    let began = Instant::now();
    loop {
        let awaited = console.awaited();
        match awaited.clone().filter(Awaited::is_doubt) {
            Some(doubt) => {
                if !doubts.contains(&doubt) {
                    say(format_args!("Going on in spite of this: {doubt}"));
                    doubts.push(doubt);
                }
                console.tell_all(Command::Resume);
            }
            None if doubts.is_empty() && console.view().is_ok() => break,
            None if console.has_leader() => break,
            None => {}
        }
        if began.elapsed() > AGREEMENT_TIMEOUT {
            return Err(awaited.map_or(Error::NoView, Error::StillWaiting));
        }
        thread::sleep(POLL_PERIOD);
    }
    if doubts.is_empty() {
        return Err(Error::NoDoubt);
    }
    say("The cluster has gone on from the disks that it has.");
    Ok(())
}

fn check_forgettable(view: &View, node: NodeId) -> Result<(), Error> {
    if view.members.get(&node).ok_or(Error::UnknownNode(node))?.alive {
        return Err(Error::StillAlive(node));
    }
    // A shard goes on from whichever of its last copies are left, so one must be.
    let mut waiting = view.shards.iter().filter(|(_, it)| {
        let has_other = it.last_in_sync.keys().any(|other| view.living(*other).is_some());
        it.primary.is_none() && it.last_in_sync.contains_key(&node) && !has_other
    });
    waiting.next().map_or(Ok(()), |(shard, _)| Err(Error::StillNeeded(node, Outage::observed(view, *shard))))
}

/// Returns once the shard has stayed out of quarantine for a while.
pub fn retry(Subject { node, target }: &Subject) -> Result<(), Error> {
    let (mut console, shard, began) = (Console::open(target)?, node.shard(), Instant::now());
    let before = console.view()?;
    if !before.is_quarantined(shard) {
        return Err(Error::NotQuarantined(*node));
    }
    for round in 0.. {
        let view = console.view()?;
        if !view.is_quarantined(shard) || view.shards[&shard].epoch > before.shards[&shard].epoch {
            break;
        } else if began.elapsed() > AGREEMENT_TIMEOUT {
            return Err(Error::NoAgreement);
        }
        console.ask_voter(&view, round, [Command::Retry(shard)]);
    }
    thread::sleep(PROBATION);
    let view = console.view()?;
    if view.is_quarantined(shard) {
        return Err(Error::StillQuarantined(Outage::observed(&view, shard)));
    }
    say(format_args!("The shard of node {node} is out of quarantine. `upwell status` shows whether it stays so."));
    Ok(())
}
