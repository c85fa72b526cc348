//! A whole cluster with its clients, which can be run forward and struck with faults.

use std::{collections::BTreeSet, fmt::Write, rc::Rc, sync::Arc};

use upwell_protocol::{Awaited, Command, Duration, NodeId, Peer, Placement, ShardConfig, ShardId, Status, Time, View};

use crate::client::Driver;
use crate::cluster::{Host, address_of};
use crate::context::{Activity, Context, DriverId, Event, HostId};
use crate::fault::{Death, Fault};
use crate::idleness::{self, Idleness};
use crate::oracle::{Oracle, Promise, Violation};
use crate::setup::Setup;
use crate::trace::{Detail, Trace};
use crate::workload::{Function, FunctionId, Library};

/// How often a condition that is costly to check is checked.
const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// The chance, at each such check, that the operator acts.
const RETRY_PERCENT: usize = 10;
const MAX_SPECS_LISTED: usize = 8;

pub struct Simulation {
    pub setup: Setup,
    /// Somebody runs quarantined shards again, sooner or later.
    pub(crate) has_operator: bool,
    hosts: Vec<Host>,
    drivers: Vec<Driver>,
    cx: Context,
    events: u64,
    /// When the last of the faults so far ends.
    calm_from: Time,
    clock_jumps: Duration,
    /// From when the cluster has recovered from its last fault.
    idleness: Option<Idleness>,
}

impl Simulation {
    pub fn new(setup: Setup, mut library: Library, trace: impl Into<Trace>) -> Self {
        library.workers_run_ahead = setup.workers_run_ahead;
        let mut cx = Context::new(&setup, library, trace.into());
        cx.tell(Detail::Faults, format_args!("{setup:?}"));
        let hosts: Vec<_> = (0..setup.machines.len()).map(|id| Host::new(id, &setup)).collect();
        hosts.iter().for_each(|host| cx.after_about(Duration::from_millis(50), Event::Boot(host.id)));
        let (drivers, events, calm_from, clock_jumps, has_operator) = Default::default();
        Simulation { setup, has_operator, hosts, drivers, cx, events, calm_from, clock_jumps, idleness: None }
    }

    pub fn now(&self) -> Time {
        self.cx.now()
    }

    /// The sum of every jump of every clock.
    pub fn clock_jumps(&self) -> Duration {
        self.clock_jumps
    }

    pub fn events(&self) -> u64 {
        self.events
    }

    pub fn activity(&self) -> Activity {
        self.cx.activity
    }

    pub(crate) fn audit_logs(&self) -> Result<(), Violation> {
        let at_home = self.members().map(|host| host.id).collect();
        let living: Vec<_> = self.members().flat_map(|host| &host.process).flat_map(|it| it.appenders()).collect();
        self.cx.logs.audit(&at_home, &living).or_else(|evidence| Promise::Appends.broken(evidence))
    }

    pub fn repaired_appends(&self) -> usize {
        self.cx.logs.repaired
    }

    pub fn restores_from_output_snapshots(&self) -> usize {
        self.cx.copies.restores
    }

    pub fn oracle(&self) -> &Oracle {
        &self.cx.oracle
    }

    pub(crate) fn oracle_mut(&mut self) -> &mut Oracle {
        &mut self.cx.oracle
    }

    pub fn trace(&self) -> &Trace {
        &self.cx.trace
    }

    pub fn note(&mut self, what: &str) {
        self.cx.tell(Detail::Faults, format_args!("{what}"));
    }

    /// The nodes that are part of the cluster, whether they are up or not.
    pub(crate) fn members(&self) -> impl Iterator<Item = &Host> {
        self.hosts.iter().filter(|host| !host.absent)
    }

    pub fn statuses(&self) -> impl Iterator<Item = Status> {
        self.members().filter_map(Host::status)
    }

    /// The newest that any node has.
    pub fn view(&self) -> Option<View> {
        self.statuses().filter_map(|status| status.view).max_by_key(|view| view.version)
    }

    /// Ends the drivers whose shards are lost, as their clients would, and has the oracle allow for the loss.
    pub fn accept_loss(&mut self, lost: &[ShardId]) {
        self.accept_loss_sparing_actors();
        self.cx.oracle.doom_all();
        let orphans =
            self.drivers.iter_mut().filter(|driver| driver.shard().is_some_and(|shard| lost.contains(&shard)));
        orphans.for_each(|driver| driver.leave(false, &mut self.cx));
    }

    /// Has the oracle allow anything to fail as lost, but still judge actors and their names as if none could be.
    pub fn accept_loss_sparing_actors(&mut self) {
        self.cx.oracle.accept_loss();
    }

    /// The longest that any packet has waited behind the cluster's own.
    pub fn longest_queue(&self) -> Duration {
        self.cx.network.longest_queue()
    }

    pub fn living_drivers(&self) -> Vec<DriverId> {
        (0..self.drivers.len()).filter(|driver| !self.drivers[*driver].is_gone).collect()
    }

    pub fn was_stuck(&self, driver: DriverId) -> bool {
        self.drivers[driver].was_stuck
    }

    pub(crate) fn has_saved_holds(&self, driver: DriverId) -> bool {
        self.drivers[driver].has_saved_holds()
    }

    pub fn add_script(&mut self, script: Function) -> FunctionId {
        Rc::make_mut(&mut self.cx.library).add(script)
    }

    pub fn start_driver(&mut self, script: FunctionId, host: HostId) -> DriverId {
        let runs_ahead = self.setup.ahead_percent > 0 && self.cx.rng.percent(self.setup.ahead_percent);
        self.drivers.push(Driver::start(self.drivers.len(), script, runs_ahead, host, self.hosts.len(), &mut self.cx));
        self.drivers.len() - 1
    }

    /// Runs until `done`, which is checked after each event, or for `span`. Says whether it was the former.
    pub fn run_until(&mut self, span: Duration, done: impl Fn(&Self) -> bool) -> Result<bool, Violation> {
        let limit = self.now() + span;
        while !done(self) {
            let Some(event) = self.cx.agenda.next(limit) else { return Ok(false) };
            self.dispatch(event);
            if let Some(violation) = self.cx.oracle.violation() {
                return Err(violation.clone());
            }
            if self.events > self.setup.max_events {
                Promise::Recovery.broken(format!("there is no end to the events{}", self.describe()))?;
            }
        }
        Ok(true)
    }

    pub fn run_for(&mut self, span: Duration) -> Result<(), Violation> {
        self.run_until(span, |_| false).map(drop)
    }

    /// Like [`Self::run_until`], but checks only now and then.
    pub fn wait_for(&mut self, span: Duration, done: impl Fn(&Self) -> bool) -> Result<bool, Violation> {
        let limit = self.now() + span;
        while !done(self) {
            if self.now() >= limit {
                return Ok(false);
            }
            self.run_for(CHECK_INTERVAL)?;
            self.look_for_idleness()?;
            if self.has_operator && self.cx.rng.percent(RETRY_PERCENT) {
                self.retry_quarantined();
            }
            if self.statuses().filter_map(|status| status.awaited).any(|awaited| self.is_in_vain(awaited)) {
                self.strike(Fault::Resume);
            }
        }
        Ok(true)
    }

    /// The most shards, and the most copies, that any node's next turn looks at.
    pub fn most_awake(&self) -> (usize, usize) {
        let counts = self.members().flat_map(|host| &host.process).map(|process| process.count_awake());
        counts.fold((0, 0), |most, (shards, copies)| (most.0.max(shards), most.1.max(copies)))
    }

    /// From now on no task may wait beside an idle core.
    pub fn forbid_idleness(&mut self) {
        self.idleness = Some(Idleness::default());
    }

    fn look_for_idleness(&mut self) -> Result<(), Violation> {
        let now = self.now();
        let Some(mut idleness) = self.idleness.take_if(|it| it.look_at <= now) else { return Ok(()) };
        let view = self.view().filter(|_| self.is_whole());
        let is_sound = |node| view.as_ref().is_some_and(|it| it.working(node).is_some() && it.slowness(node).is_none());
        let processes = self.members().filter_map(|host| Some((host.id, host.process.as_ref()?)));
        let sound = processes.filter(|(_, process)| is_sound(process.peer.node));
        let accounts = sound.map(|(host, process)| (host, process.account(&idleness::query(), &self.cx)));
        let verdict = idleness.look(now, accounts.collect());
        self.idleness = Some(idleness);
        verdict
    }

    /// Whether the voters have a doubt that no node could ever settle, and that the faults have given them cause for.
    fn is_in_vain(&self, awaited: Awaited) -> bool {
        match awaited {
            // Of two voters, one that has restarted and one that was emptied look like a backup and an empty disk.
            Awaited::EmptyDisks(ref nodes) => {
                // Each voter says so, and nobody else.
                nodes.len() == 1 && self.statuses().filter(|it| it.awaited.as_ref() == Some(&awaited)).count() <= 2
            }
            Awaited::Contacts(contacts) => self.members().all(|host| !contacts.contains(&address_of(host.id))),
            _ => false,
        }
    }

    fn retry_quarantined(&mut self) {
        let Some(view) = self.view() else { return };
        for shard in view.shards.keys().filter(|shard| view.is_quarantined(**shard)) {
            self.strike(Fault::Retry(shard.0 as HostId));
        }
    }

    /// The dead nodes that a work item is pinned to just now. It waits for an operator to forget them. There are none
    /// while a shard has no primary, since forgetting must not be what cures that.
    pub(crate) fn awaited_in_vain(&self) -> BTreeSet<HostId> {
        let is_led = |view: &View| view.shards.values().all(|shard| shard.lost || shard.primary.is_some());
        let Some(view) = self.view().filter(is_led) else { return BTreeSet::new() };
        let is_open = |work_item| {
            self.members().flat_map(|host| &host.process).any(|process| process.has_work_item(work_item, &self.cx))
        };
        let pins = self.cx.oracle.submissions().filter_map(|spec| match spec.demand()?.placement {
            Placement::Node { node, soft: false } if view.living(node).is_none() && is_open(spec.id) => {
                Some(node.0 as HostId)
            }
            _ => None,
        });
        pins.collect()
    }

    /// `promise` is broken unless `done` comes true within `span`.
    pub fn require(&mut self, promise: Promise, span: Duration, done: impl Fn(&Self) -> bool) -> Result<(), Violation> {
        if self.wait_for(span, done)? { Ok(()) } else { promise.broken(format!("after {span:?}{}", self.describe())) }
    }

    fn dispatch(&mut self, event: Event) {
        let cx = &mut self.cx;
        self.events += 1;
        cx.trace.absorb(cx.agenda.now().0);
        match event {
            Event::Boot(host) => self.hosts[host].boot(cx),
            Event::Packet(packet) => self.hosts[packet.to].receive(packet, cx),
            Event::Dial { host, driver, resume } => self.hosts[host].answer(driver, resume, cx),
            Event::Host(incarnation, event) => self.hosts[incarnation.host].handle(incarnation, event, cx),
            Event::Driver(driver, event) => self.drivers[driver].handle(event, cx),
        }
    }

    pub fn strike(&mut self, fault: Fault) {
        let (now, cx) = (self.now(), &mut self.cx);
        cx.tell(Detail::Faults, format_args!("FAULT {fault:?}"));
        let mut lasting = |span: Duration| {
            self.calm_from = self.calm_from.max(now + span);
            now + span
        };
        let stop = |host: &mut Host, how, cx: &mut Context| match how {
            Death::Killed => host.kill(cx),
            Death::PowerLost => host.power_off(cx),
        };
        match fault {
            Fault::CrashWorkers { host, percent } => {
                for worker in self.hosts[host].process.iter_mut().flat_map(|process| process.workers()) {
                    if cx.rng.percent(percent) {
                        worker.crash(cx);
                    }
                }
            }
            Fault::Stop { hosts, how, damage, downtime } => {
                for id in hosts {
                    stop(&mut self.hosts[id], how, cx);
                    if let Some(damage) = damage {
                        self.hosts[id].damage_disk(damage, cx);
                    }
                    let downtime = cx.rng.around(downtime);
                    cx.agenda.add(lasting(downtime), Event::Boot(id));
                }
            }
            Fault::Drain(hosts, leave) => hosts.into_iter().for_each(|id| self.hosts[id].drain(leave, cx)),
            Fault::AskToDrain(hosts, leave) => hosts.into_iter().for_each(|id| self.hosts[id].ask_to_drain(leave, cx)),
            Fault::Destroy { hosts, how } => {
                for id in hosts {
                    stop(&mut self.hosts[id], how, cx);
                    self.hosts[id].absent = true;
                }
            }
            Fault::FailDisk(host) => {
                if let Some(process) = &mut self.hosts[host].process {
                    process.writer.is_failing = true;
                }
            }
            Fault::FillDisk { host, room_bytes, span } => self.hosts[host].fill_disk(room_bytes, lasting(span)),
            Fault::MeasureDisk(host, space) => {
                cx.oracle.note_disk(host, space);
                self.hosts[host].measure_disk(space, cx);
            }
            Fault::SizeDisk(host, blobs) => self.hosts[host].size_disk(blobs),
            Fault::StallDisk(host, span) => {
                if let Some(process) = &mut self.hosts[host].process {
                    process.writer.stall(lasting(span));
                }
            }
            Fault::PressMemory(host, pressure, span) => self.hosts[host].press_memory(pressure, lasting(span), cx),
            Fault::MeasureSteal(host, percent) => self.hosts[host].measure_steal(percent, cx),
            Fault::HangDisk(host, span) => self.hosts[host].hang_disk(lasting(span), cx),
            Fault::RotBlobs(host) => self.hosts[host].rot_blobs(cx),
            Fault::BackUpDisks => self.hosts.iter_mut().for_each(Host::back_up_disk),
            Fault::Freeze(hosts, span) => hosts.into_iter().for_each(|id| self.hosts[id].freeze(lasting(span), cx)),
            Fault::JumpClock(host, by) => {
                self.clock_jumps += by;
                if let Some(process) = &mut self.hosts[host].process {
                    process.jump_clock(by, cx);
                }
            }
            Fault::Partition(cuts, span) => cuts.into_iter().for_each(|cut| cx.network.cut(cut, lasting(span))),
            Fault::BreakLinks(cuts) => cuts.into_iter().for_each(|cut| cx.network.cut(cut, Time(u64::MAX))),
            Fault::RejectLinks(links) => cx.network.rejecting.extend(links),
            Fault::MendLinks => cx.network.mend(),
            Fault::Sicken(hosts, sickness, span) => {
                hosts.into_iter().for_each(|host| cx.network.sicknesses.add(host, sickness, lasting(span)))
            }
            Fault::Noise(noise, span) => cx.network.disturb(noise, lasting(span)),
            Fault::Congest(congestion, span) => cx.network.congest(congestion, lasting(span)),
            Fault::StallBlobs(span) => cx.network.stall_blobs(lasting(span)),
            Fault::ResetConnections(host) => self.hosts[host].reset_connections(cx),
            Fault::BreakSession(driver) => self.drivers[driver].drop_session(cx),
            Fault::CutOffDriver(driver, hosts, span) => self.drivers[driver].cut_off(hosts, lasting(span), cx),
            Fault::KillDriver { driver, noticed } => self.drivers[driver].leave(noticed, cx),
            Fault::DeclareLost(home) => {
                let command = Command::DeclareLost(ShardId(home as u32));
                self.hosts.iter_mut().for_each(|host| host.command(command, cx));
            }
            Fault::Forget(node) => {
                self.hosts.iter_mut().for_each(|host| host.command(Command::Forget(NodeId(node as u32)), cx));
            }
            Fault::Resume => self.hosts.iter_mut().for_each(|host| host.command(Command::Resume, cx)),
            Fault::PlantPanic(plant) => cx.tripwire.plant(plant),
            Fault::FixPanics => cx.tripwire.clear(),
            Fault::Retry(home) => {
                self.hosts.iter_mut().for_each(|host| host.command(Command::Retry(ShardId(home as u32)), cx));
            }
            Fault::Join(host) => {
                self.hosts[host].absent = false;
                self.hosts[host].boot(cx);
            }
        }
    }

    /// A worker holds the code that it has put for as long as it likes, which would otherwise look like a leak.
    pub fn release_code(&mut self) {
        let workers = self.hosts.iter_mut().flat_map(|host| &mut host.process).flat_map(|process| process.workers());
        workers.for_each(|worker| worker.release_code(&mut self.cx));
    }

    /// Runs until every fault so far is over. A failing disk that nothing has written to since is mended.
    pub fn outlast_faults(&mut self) -> Result<(), Violation> {
        self.run_for(self.calm_from - self.now())?;
        self.cx.tripwire.clear();
        self.hosts.iter_mut().flat_map(|host| &mut host.process).for_each(|process| process.writer.is_failing = false);
        Ok(())
    }

    /// Runs until all that is now queued on any link has passed. Returns how long that took.
    pub(crate) fn drain_queues(&mut self) -> Result<Duration, Violation> {
        let span = self.cx.network.drained_at() - self.now();
        self.run_for(span).map(|()| span)
    }

    pub fn jump_all_clocks(&mut self, by: Duration) {
        self.clock_jumps += by;
        self.hosts
            .iter_mut()
            .flat_map(|host| &mut host.process)
            .for_each(|process| process.jump_clock(by, &mut self.cx));
    }

    /// Every node is up and ready, and agrees on who is alive and that each shard has all the copies that there are
    /// machines for.
    pub fn is_whole(&self) -> bool {
        let peers: BTreeSet<Peer> = self.members().flat_map(|host| &host.process).map(|process| process.peer).collect();
        let machines: BTreeSet<usize> = self.members().map(|host| host.machine).collect();
        let copies = machines.len().min(self.setup.cluster_config.copies.into());
        let is_full = |view: &View| {
            let living = view.members.values().filter(|member| member.alive).map(|member| &member.info.peer);
            let has_copies = |shard: &Arc<ShardConfig>| shard.primary.is_some() && 1 + shard.backups.len() >= copies;
            living.eq(&peers) && view.shards.values().all(has_copies)
        };
        self.members().all(|host| {
            host.status().is_some_and(|status| {
                status.ready && status.leader.is_some() && status.view.as_ref().is_some_and(is_full)
            })
        })
    }

    /// What everything is doing, for the story of a run that is stuck.
    pub fn describe(&self) -> String {
        let mut lines: Vec<_> = self.drivers.iter().filter(|driver| !driver.is_gone).map(Driver::describe).collect();
        let outstanding = self.cx.oracle.outstanding().take(MAX_SPECS_LISTED);
        lines.extend(
            outstanding.map(|spec| format!("unfinished: {:?} {:?} needs {:?}", spec.id, spec.kind, spec.needs)),
        );
        lines.extend(self.members().flat_map(Host::describe));
        let view = self.view();
        for (shard, config) in view.iter().flat_map(|view| &view.shards) {
            let nodes = |peers: &[Peer]| peers.iter().map(|peer| peer.node.0).collect::<Vec<_>>();
            let (primary, backups, learners) = (config.primary.as_slice(), &config.backups, &config.learners);
            let (primary, backups, learners) = (nodes(primary), nodes(backups), nodes(learners));
            let (epoch, last_in_sync) = (config.epoch, config.last_in_sync.keys());
            lines.push(format!("{shard:?} {epoch:?} on {primary:?} {backups:?} {learners:?}, {last_in_sync:?}"));
        }
        lines.iter().fold(String::new(), |mut text, line| {
            write!(text, "\n  {line}").expect("a string has room");
            text
        })
    }
}
