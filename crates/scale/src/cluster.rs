//! Moves all machines forward together.
//!
//! Nothing that a machine does can reach another in less than the network's latency. So for that long each can run by
//! itself, on any thread, and the run is the same however many threads there are.

use std::sync::{Arc, Mutex};

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use upwell_protocol::{Duration, NodeId, Time, View};

use crate::client::{Datum, Port};
use crate::fabric::Racks;
use crate::host::Host;
use crate::machine::{Machine, Packet};
use crate::meter::{Meter, Period, Spread};
use crate::programs::Script;
use crate::shape::{Shape, node_on};

/// How often a scenario that is waiting for something looks whether it has happened.
const GLANCE: Duration = Duration::from_millis(20);
/// Fewer machines than this are not worth another thread.
const MACHINES_PER_THREAD: usize = 8;
/// Machines that share a host take turns to run for this long.
const SHARED_STEP: Duration = Duration::from_micros(100);

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("at {at:?}, on machine {machine}: {what}")]
    Wrong { at: Time, machine: usize, what: String },
    #[error("{0} had not happened after {1:?}")]
    Stuck(&'static str, Duration),
}

/// For each machine, the packets that were sent to it in one window.
pub type Mailboxes = Vec<Mutex<Vec<Packet>>>;

pub struct Cluster {
    shape: Shape,
    machines: Vec<Machine>,
    hosts: Vec<Host>,
    racks: Racks,
    /// The last window's, and this one's.
    message_batch: [Mailboxes; 2],
    threads: ThreadPool,
    now: Time,
    read_at: Time,
    open_scripts: usize,
}

impl Cluster {
    /// Starts every machine, and waits until each shard has all of its copies.
    pub fn start(shape: Shape) -> Result<Self, Failure> {
        let threads = ThreadPoolBuilder::new().num_threads(shape.threads).build().expect("threads can be started");
        let (machines, hosts, racks, message_batch, now, read_at, open_scripts) = Default::default();
        let mut cluster = Cluster { shape, machines, hosts, racks, message_batch, threads, now, read_at, open_scripts };
        (0..shape.nodes).for_each(|_| cluster.add_machine());
        cluster.run_until("the cluster's start", Cluster::is_settled)?;
        Ok(cluster)
    }

    pub fn add_machine(&mut self) {
        self.machines.push(Machine::new(self.machines.len(), self.shape, self.now));
        self.hosts.resize_with(self.machines.len().div_ceil(self.shape.nodes_each), || Host::new(&self.shape));
        self.message_batch.iter_mut().for_each(|mailboxes| mailboxes.push(Mutex::default()));
    }

    /// The machine falls silent for good.
    pub fn kill(&mut self, machine: usize) {
        self.machines[machine].power_off();
    }

    pub fn set_sync_us(&mut self, machine: usize, sync_us: f64) {
        self.machines[machine].shape.costs.sync_us = sync_us;
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn living(&self) -> impl Iterator<Item = &Machine> {
        self.machines.iter().filter(|machine| machine.is_on())
    }

    pub fn view(&self) -> Option<&Arc<View>> {
        self.living().next()?.view()
    }

    pub fn machines_of(&self, nodes: &[NodeId]) -> Vec<usize> {
        (0..self.machines.len()).filter(|machine| nodes.contains(&node_on(*machine))).collect()
    }

    /// Whether all agree on who is alive, and every shard is where it belongs with all of its copies.
    pub fn is_settled(&self) -> bool {
        let Some(view) = self.view() else { return false };
        let living = self.living().count();
        let backups = usize::from(self.shape.copies).min(living.div_ceil(self.shape.nodes_each)) - 1;
        self.living().all(|machine| machine.view().is_some_and(|own| own.version == view.version))
            && view.members.values().filter(|member| member.alive).count() == living
            && self.living().all(|machine| view.working(node_on(machine.index)).is_some())
            && view.shards.values().all(|shard| shard.learners.is_empty() && shard.backups.len() >= backups)
    }

    pub fn run_for(&mut self, length: Duration) -> Result<(), Failure> {
        let Cluster { shape, machines, hosts, racks, message_batch, now, .. } = self;
        let (end, window, each) = (*now + length, shape.costs.latency(), shape.nodes_each);
        let step = if each == 1 { window } else { SHARED_STEP };
        self.threads.install(|| {
            while *now < end {
                let began = std::mem::replace(now, end.min(*now + window));
                message_batch.swap(0, 1);
                let [arrived, sent] = message_batch;
                let all = hosts.par_iter_mut().zip(machines.par_chunks_mut(each)).zip(arrived.par_chunks_mut(each));
                all.with_min_len(MACHINES_PER_THREAD.div_ceil(each)).for_each(|((host, machines), arrived)| {
                    for (machine, arrived) in machines.iter_mut().zip(arrived) {
                        machine.take_packets(arrived.get_mut().expect("no machine has panicked"));
                    }
                    let mut until = began;
                    while until < *now {
                        until = (*now).min(until + step);
                        machines.iter_mut().for_each(|machine| machine.run_until(until, host, sent));
                    }
                });
                if shape.costs.rack_mbit.is_some() {
                    hosts.iter_mut().flat_map(|host| host.leaving_rack.drain(..)).for_each(|it| racks.enter(it));
                    racks.run_until(*now, shape, sent);
                }
            }
        });
        let mut complaints = machines.iter().filter_map(|machine| Some((machine.index, machine.meter.wrong.first()?)));
        complaints.next().map_or(Ok(()), |(machine, what)| Err(Failure::Wrong { at: end, machine, what: what.clone() }))
    }

    pub fn run_until(&mut self, what: &'static str, has_happened: impl Fn(&Self) -> bool) -> Result<(), Failure> {
        let (began, max_wait) = (self.now, Duration::from_secs(self.shape.patience_s));
        while !has_happened(self) {
            if self.now - began >= max_wait {
                return Err(Failure::Stuck(what, max_wait));
            }
            self.run_for(GLANCE)?;
        }
        Ok(())
    }

    /// Starts a driver. It stays connected after its script has ended, so it goes on holding what it made.
    pub fn launch<F>(&mut self, machine: usize, script: impl FnOnce(Port) -> F + Send + 'static)
    where
        F: Future<Output = Datum> + Send + 'static,
    {
        let script: Script = Box::new(|port| Box::pin(script(port)));
        self.open_scripts += 1;
        self.machines[machine].launch(script, &mut self.hosts[self.shape.host_of(machine)]);
    }

    fn have_scripts_ended(&self) -> bool {
        self.machines.iter().map(|machine| machine.meter.endings.len()).sum::<usize>() == self.open_scripts
    }

    /// When each script ended and what it returned, in the order of their machines.
    pub fn finish_scripts(&mut self) -> Result<Vec<(Time, Datum)>, Failure> {
        self.run_until("the end of every script", Cluster::have_scripts_ended)?;
        self.open_scripts = 0;
        Ok(self.meters().flat_map(|meter| meter.endings.drain(..)).collect())
    }

    /// Of the dead too.
    pub fn meters(&mut self) -> impl Iterator<Item = &mut Meter> {
        self.machines.iter_mut().map(|machine| &mut machine.meter)
    }

    /// What has happened since the last reading.
    pub fn read(&mut self) -> Period {
        let length = self.now - std::mem::replace(&mut self.read_at, self.now);
        let living = self.machines.iter_mut().filter(|machine| machine.is_on());
        Period::read(length, living.map(|machine| (machine.index, &mut machine.meter)))
    }

    /// What happens in the time to come.
    pub fn observe(&mut self, length: Duration) -> Result<Period, Failure> {
        self.read();
        self.run_for(length)?;
        Ok(self.read())
    }

    pub fn spread(&self, figure: impl Fn(&Machine) -> usize) -> Spread {
        Spread::of(self.living().map(|machine| (machine.index, figure(machine) as f64)))
    }

    /// The bytes of heap that each node has. Blobs are not on it.
    pub fn weigh(mut self) -> Spread {
        let living = self.machines.iter_mut().filter(|machine| machine.is_on());
        Spread::of(living.map(|machine| (machine.index, machine.power_off() as f64)))
    }
}
