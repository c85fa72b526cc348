//! A node across all of its incarnations: what is still there when the process is not.

use bytes::Bytes;
use upwell_node::{Config, Limits, MemoryPressure};
use upwell_protocol::{
    CallerId, ClusterConfig, Command, Counts, DiskSpace, Duration, Incarnation, NodeId, NodeInfo, Peer, Resources,
    SPOT_LABEL, ShardId, Status, Time, Volume,
};

use super::disk::{Damage, Disk};
use super::events::HostEvent;
use super::network::{Cargo, Packet, address_of};
use super::process::{Exit, Process};
use crate::client::DriverEvent;
use crate::context::{Context, DriverId, Event, HostId, HostIncarnation};
use crate::setup::Setup;
use crate::trace::Detail;
use crate::workload::groups::{DESKS_PER_NODE, SIDE_LABEL, desks, side_of};

/// How long a driver takes to give up on a machine that has fallen silent.
const DRIVER_TIMEOUT: Duration = Duration::from_secs(1);
const RESTART_TIME: Duration = Duration::from_millis(20);
/// How long it takes to repair a disk that has failed a write.
const REPAIR_TIME: Duration = Duration::from_secs(1);
const MAX_CONTACTS: usize = 8;

pub struct Host {
    pub id: HostId,
    pub machine: usize,
    pub process: Option<Process>,
    /// The node is not part of the cluster: it has yet to join, or it is gone for good.
    pub absent: bool,
    powered: bool,
    has_contacts: bool,
    starts: u32,
    /// How long the node stays away, if this incarnation has been told to drain.
    leave: Option<Duration>,
    /// Of all its incarnations, the latest last.
    incarnations: Vec<Incarnation>,
    /// While the process is frozen: until when, and what is waiting for it.
    frozen: Option<(Time, Vec<HostEvent>)>,
    disk: Disk,
    old_disk: Disk,
    /// What the last incarnation left in the machine's memory.
    watermarks: Bytes,
    cluster_config: ClusterConfig,
    limits: Limits,
    cpus: u32,
    is_spot: bool,
    rack: Option<usize>,
    cluster_size: usize,
}

impl Host {
    pub fn new(id: HostId, setup: &Setup) -> Self {
        Host {
            id,
            machine: setup.machines[id],
            process: None,
            absent: id >= setup.machines.len() - setup.latecomers,
            powered: true,
            has_contacts: true,
            starts: 0,
            leave: None,
            incarnations: Vec::new(),
            frozen: None,
            disk: Disk::default(),
            old_disk: Disk::default(),
            watermarks: Bytes::new(),
            cluster_config: setup.cluster_config,
            limits: setup.limits,
            cpus: setup.cpus_per_node,
            rack: setup.machines[id].checked_rem(setup.racks),
            is_spot: id >= setup.machines.len() - setup.spot_nodes,
            cluster_size: setup.machines.len(),
        }
    }

    /// `None` unless the node could answer just now.
    pub fn status(&self) -> Option<Status> {
        self.process.as_ref().filter(|_| self.frozen.is_none()).map(Process::status)
    }

    pub fn log_files(&self) -> usize {
        self.disk.files(Volume::Log)
    }

    pub fn disk_bytes_less_overshoot(&self) -> usize {
        self.disk_bytes() - self.disk.overshoot_bytes(self.limits.segment_bytes)
    }

    fn disk_bytes(&self) -> usize {
        self.disk.used_bytes()
    }

    pub fn has_unnoticed_rot(&self) -> bool {
        !self.disk.rotten.is_empty()
    }

    pub fn blob_count(&self) -> usize {
        self.process.as_ref().map_or(0, Process::blob_count).max(self.disk.blobs.len())
    }

    /// How many more blobs its disk takes as new values, if it has a size.
    pub fn room(&self) -> i64 {
        self.disk.most_blobs.map_or(i64::MAX, |most| most as i64 - self.disk.blobs.len() as i64)
    }

    pub fn blobs_of(&self, shard: ShardId) -> i64 {
        self.disk.blobs.keys().filter(|blob| blob.owner() == shard).count() as i64
    }

    pub fn describe(&self) -> Vec<String> {
        let Some(process) = &self.process else { return vec![format!("n{} is down", self.id)] };
        let Status { view, leader, ready, counts, .. } = process.status();
        let Counts { work_items, objects, blobs, shard_messages, workers, .. } = counts;
        let (id, stored, disk_bytes) = (self.id, self.blob_count(), self.disk_bytes());
        let view = view.map(|view| (view.version, view.voters));
        let summary = format!(
            "n{id} ready {ready}, leader {leader:?}, view {view:?}: {work_items} jobs, {objects} objects, \
             {blobs} blobs ({stored} stored), {shard_messages} letters, {workers} workers, {disk_bytes} bytes on disk"
        );
        [summary].into_iter().chain(process.observe_workers().flat_map(|worker| worker.describe())).collect()
    }

    pub fn boot(&mut self, cx: &mut Context) {
        if self.absent || self.process.is_some() {
            return;
        }
        self.powered = true;
        self.starts += 1;
        let incarnation = Incarnation(cx.rng.word());
        self.incarnations.push(incarnation);
        let peer = Peer { node: NodeId(self.id as u32), incarnation, address: address_of(self.id) };
        let machine = format!("machine-{}", self.machine);
        let labels = [(SIDE_LABEL, side_of(self.id))].into_iter().chain(self.is_spot.then_some(SPOT_LABEL));
        let labels = labels.map(|(key, value)| (key.to_owned(), value.to_owned())).collect();
        let mut resources = Resources::cpus(self.cpus);
        resources.add(&desks(DESKS_PER_NODE));
        let config = Config {
            info: NodeInfo { peer, machine, rack: self.rack.map(|rack| format!("rack-{rack}")), labels, resources },
            found: (self.id == 0 && self.starts == 1).then_some(self.cluster_config),
            contacts: self.others().filter(|_| self.has_contacts).take(MAX_CONTACTS).map(address_of).collect(),
            seed: cx.rng.word(),
            limits: self.limits,
            replays_go_first: true,
            workers_run_ahead: cx.library.workers_run_ahead,
        };
        cx.tell(Detail::Faults, format_args!("n{} starts as {incarnation:?}", self.id));
        let incarnation = HostIncarnation { host: self.id, number: self.starts };
        self.process = Some(Process::start(incarnation, config, &mut self.disk, self.watermarks.clone(), cx));
    }

    fn others(&self) -> impl Iterator<Item = HostId> + use<> {
        let id = self.id;
        (0..self.cluster_size).filter(move |other| *other != id)
    }

    pub fn receive(&mut self, packet: Packet, cx: &mut Context) {
        match &self.process {
            Some(process) => self.handle(process.incarnation, HostEvent::Packet(packet), cx),
            None => {
                if let Some(breakage) = packet.breakage() {
                    cx.after_about(cx.costs.latency, Event::Packet(breakage));
                }
                if self.powered && matches!(packet.cargo, Cargo::Message(..)) {
                    cx.transmit(Packet { from: self.id, to: packet.from, cargo: Cargo::Refusal });
                }
            }
        }
    }

    pub fn answer(&mut self, driver: DriverId, resume: Option<CallerId>, cx: &mut Context) {
        match &self.process {
            Some(process) if self.frozen.is_none() => {
                self.handle(process.incarnation, HostEvent::Dialled(driver, resume), cx)
            }
            _ => cx.after_about(DRIVER_TIMEOUT / 10, Event::Driver(driver, DriverEvent::Redial)),
        }
    }

    pub fn handle(&mut self, incarnation: HostIncarnation, event: HostEvent, cx: &mut Context) {
        let Some(process) = self.process.as_mut().filter(|process| process.incarnation == incarnation) else { return };
        if let Some((_, waiting)) = self.frozen.take_if(|(until, _)| *until <= cx.now()) {
            // Whether a waking node first sees its timers or its inputs is a race, so try both.
            let polls_first = cx.rng.percent(50);
            let (first, rest): (Vec<_>, Vec<_>) =
                waiting.into_iter().partition(|event| polls_first == matches!(event, HostEvent::Poll));
            return first.into_iter().chain(rest).chain([event]).for_each(|event| self.handle(incarnation, event, cx));
        }
        if let Some((_, waiting)) = &mut self.frozen {
            return waiting.push(event);
        }
        if let HostEvent::DiskHung(until) = event {
            return self.freeze(until, cx);
        }
        match process.handle(event, &mut self.disk, cx) {
            Ok(()) => {}
            Err(Exit::Restart) => {
                self.disk.settle();
                self.kill(cx);
                cx.after_about(RESTART_TIME, Event::Boot(self.id));
            }
            Err(Exit::Disowned(coordinator)) => {
                self.kill(cx);
                self.disk = Disk::with_coordinator(coordinator);
                cx.after_about(RESTART_TIME, Event::Boot(self.id));
            }
            Err(Exit::Drained) => {
                let leave = self.leave.expect("only a node that is told to drain exits");
                self.disk.settle();
                self.kill(cx);
                cx.after(leave, Event::Boot(self.id));
            }
            Err(Exit::DiskFull) => {
                cx.tell(Detail::Faults, format_args!("n{} stops, since its disk is full", self.id));
                self.disk.settle();
                self.kill(cx);
                cx.after_about(REPAIR_TIME / 4, Event::Boot(self.id));
            }
            Err(Exit::DiskFailed) => {
                cx.tell(Detail::Faults, format_args!("n{} stops, since its disk failed a write", self.id));
                self.lose_page_cache(cx);
                self.kill(cx);
                cx.after_about(REPAIR_TIME, Event::Boot(self.id));
            }
        }
    }

    pub fn command(&mut self, command: Command, cx: &mut Context) {
        if let Some(process) = &self.process {
            self.handle(process.incarnation, HostEvent::Command(command), cx);
        }
    }

    pub fn measure_disk(&mut self, space: DiskSpace, cx: &mut Context) {
        if let Some(process) = &self.process {
            self.handle(process.incarnation, HostEvent::Measured(space), cx);
        }
    }

    pub fn measure_steal(&mut self, percent: u8, cx: &mut Context) {
        if let Some(process) = &self.process {
            self.handle(process.incarnation, HostEvent::Steal(percent), cx);
        }
    }

    pub fn press_memory(&mut self, pressure: MemoryPressure, until: Time, cx: &mut Context) {
        if let Some(process) = &self.process {
            cx.agenda.add(until, Event::Host(process.incarnation, HostEvent::MemoryPressure(MemoryPressure::None)));
            self.handle(process.incarnation, HostEvent::MemoryPressure(pressure), cx);
        }
    }

    pub fn drain(&mut self, leave: Duration, cx: &mut Context) {
        self.leave = self.process.as_ref().map(|_| leave);
        if let Some(process) = &self.process {
            self.handle(process.incarnation, HostEvent::Terminate, cx);
        }
    }

    pub fn ask_to_drain(&mut self, leave: Duration, cx: &mut Context) {
        self.leave = self.process.as_ref().map(|_| leave);
        self.command(Command::Drain, cx);
    }

    pub fn freeze(&mut self, until: Time, cx: &mut Context) {
        if let Some(process) = &self.process {
            self.frozen.get_or_insert_default().0 = until;
            cx.agenda.add(until, Event::Host(process.incarnation, HostEvent::Thaw));
        }
    }

    pub fn hang_disk(&mut self, until: Time, cx: &mut Context) {
        if let Some(process) = &mut self.process {
            process.writer.stall(until);
            cx.after(self.limits.timeouts.hung_disk(), Event::Host(process.incarnation, HostEvent::DiskHung(until)));
        }
    }

    pub fn reset_connections(&self, cx: &mut Context) {
        self.others().for_each(|to| cx.transmit(Packet { from: self.id, to, cargo: Cargo::Reset }));
    }

    /// The process dies, and its machine says so to whoever asks.
    pub fn kill(&mut self, cx: &mut Context) {
        if self.process.is_some() {
            self.disk.lose_queues(&mut cx.rng);
            self.reset_connections(cx);
        }
        self.end_process(Duration::ZERO, cx);
    }

    /// The machine falls silent.
    pub fn power_off(&mut self, cx: &mut Context) {
        self.powered = false;
        cx.logs.lose_power(self.id, &mut cx.rng);
        self.lose_page_cache(cx);
        let silence = cx.rng.around(DRIVER_TIMEOUT);
        self.end_process(silence, cx);
        self.watermarks.clear();
    }

    fn lose_page_cache(&mut self, cx: &mut Context) {
        let has_tail = self.disk.has_cached_tail() || !self.disk.cached_blobs.is_empty();
        cx.oracle.power_cuts.note_tails_lost(self.incarnations.last().filter(|_| has_tail));
        self.disk.lose_power(&mut cx.rng);
    }

    fn end_process(&mut self, silence: Duration, cx: &mut Context) {
        (self.frozen, self.leave) = Default::default();
        if let Some(process) = self.process.take() {
            process.writer.appended.iter().for_each(|(volume, file)| self.disk.pad(*volume, file, &mut cx.rng));
            self.watermarks = process.watermarks.clone();
            process.end(silence, cx);
        }
    }

    pub fn fill_disk(&mut self, room_bytes: usize, until: Time) {
        self.disk.fill(room_bytes, until);
    }

    pub fn size_disk(&mut self, blobs: u64) {
        self.disk.most_blobs = Some(blobs);
    }

    pub fn back_up_disk(&mut self) {
        self.old_disk = self.disk.clone();
    }

    pub fn rot_blobs(&mut self, cx: &mut Context) {
        let incarnation = HostIncarnation { host: self.id, number: self.starts };
        for &blob in self.disk.blobs.keys() {
            self.disk.rotten.insert(blob);
            cx.after_about(cx.costs.sync, Event::Host(incarnation, HostEvent::RotFound(blob)));
        }
    }

    pub fn damage_disk(&mut self, damage: Damage, cx: &mut Context) {
        cx.oracle.power_cuts.note_tails_lost(&self.incarnations);
        match damage {
            Damage::Emptied => self.disk.most_blobs = std::mem::take(&mut self.disk).most_blobs,
            Damage::Old => self.disk = self.old_disk.clone(),
            Damage::First => (self.disk, self.has_contacts) = (self.old_disk.clone(), false),
            Damage::FlippedBits => self.disk.flip_bits(&mut cx.rng),
            Damage::InLog { percent } => self.disk.spoil_log(percent),
        }
    }
}
