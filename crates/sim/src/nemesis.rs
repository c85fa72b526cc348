//! Chooses faults, up to the very edge of what the design promises to survive.
//!
//! The edge is this: a fault that destroys data strikes one machine, and only when every shard has all its copies.

use enum_map::Enum;
use upwell_node::{Applying, MemoryPressure};
use upwell_protocol::{Durability, Duration, NodeId, ShardId, View};
use upwell_store::tables::Record;

use crate::audit;
use crate::cluster::{Bottleneck, Congestion, Cut, Damage, Host, Noise, Sickness};
use crate::context::{DriverId, HostId};
use crate::fault::{Death, Fault};
use crate::oracle::{Promise, Violation};
use crate::rng::Rng;
use crate::setup::Setup;
use crate::simulation::Simulation;
use crate::tripwire::Plant;
use crate::workload::{Function, FunctionId, Instruction};

/// No fault begins later than this after the first, so that a gone driver's refs outlast them all.
const LONGEST_TORMENT: Duration = Duration::from_secs(15);
const SAVES: usize = 60;
const LONGEST_FAULT_MS: usize = 5_000;
/// Nothing outside the coordinator shows whether a voter has caught up, so it is given this long to.
const VOTER_CATCH_UP: Duration = Duration::from_millis(1_500);
pub const RECOVERY_LIMIT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Enum)]
enum Kind {
    CrashWorkers,
    KillNode,
    KillSeveral,
    Drain,
    PowerOffMachine,
    PowerOffEverything,
    DamageDisk,
    /// Kills a shard's backups, and then wipes its primary before others can have caught up.
    WipeLonePrimary,
    DestroyMachine,
    FailDisk,
    FillDisk,
    StallDisk,
    Freeze,
    JumpClock,
    Isolate,
    CutOneWay,
    CutOneLink,
    Flap,
    Noise,
    Congest,
    ResetConnections,
    BreakSession,
    CutOffDriver,
    KillDriver,
    /// A shard panics at one of its next few records, and perhaps again as it starts.
    Panic,
    PowerOffSeveral,
    SlowDisk,
    SlowLink,
    LossyLink,
    PressMemory,
}

pub struct Nemesis {
    rng: Rng,
    /// Each run has only a few kinds of fault, so that they come often enough to meet each other.
    kinds: Vec<Kind>,
    /// A disk has been damaged, and the cluster has not been seen whole since.
    is_wounded: bool,
    is_dense: bool,
    /// A slow machine is noticed only by those whose saves it holds up.
    keeps_all_saving: bool,
}

impl Kind {
    fn is_survivable(self, setup: &Setup) -> bool {
        use Kind::*;
        let is_on_disk = setup.cluster_config.durability != Durability::None;
        let has_copies = setup.cluster_config.copies > 1;
        match self {
            CrashWorkers | StallDisk | BreakSession | CutOffDriver | KillDriver | ResetConnections => true,
            // These have runs of their own.
            Panic | PowerOffSeveral | SlowDisk | SlowLink | LossyLink | PressMemory => false,
            KillSeveral | PowerOffEverything | FailDisk | FillDisk => is_on_disk,
            DamageDisk | DestroyMachine => has_copies,
            WipeLonePrimary => is_on_disk && has_copies,
            // Even a fault that only makes a node restart loses its shard, if that is nowhere but in its memory.
            _ => is_on_disk || has_copies,
        }
    }

    fn destroys_data(self, setup: &Setup) -> bool {
        match self {
            Kind::DamageDisk | Kind::WipeLonePrimary | Kind::DestroyMachine => true,
            Kind::KillNode | Kind::PowerOffMachine | Kind::Drain => setup.cluster_config.durability == Durability::None,
            _ => false,
        }
    }
}

impl Nemesis {
    pub fn draw(setup: &Setup) -> Self {
        let mut rng = Rng::new(setup.seed, "faults");
        let possible: Vec<_> =
            (0..Kind::LENGTH).map(Kind::from_usize).filter(|kind| kind.is_survivable(setup)).collect();
        let mut kinds: Vec<_> = (0..rng.pick(&[1, 2, 3, 5, 8])).map(|_| rng.pick(&possible)).collect();
        kinds.extend(Some(Kind::KillNode).filter(|kind| possible.contains(kind) && rng.percent(40)));
        Nemesis { rng, kinds, is_wounded: false, is_dense: false, keeps_all_saving: false }
    }

    /// Many more faults, all of kinds that make shards move, and mostly with damage to disks among them.
    pub fn draw_dense(setup: &Setup) -> Self {
        use Kind::*;
        let cuts = [Isolate, Isolate, CutOneWay, CutOneLink, Flap, Noise, Congest, Freeze, StallDisk];
        let stops = [KillNode, KillSeveral, Drain, PowerOffMachine, PowerOffEverything];
        let possible: Vec<_> = cuts.into_iter().chain(stops).filter(|kind| kind.is_survivable(setup)).collect();
        let mut rng = Rng::new(setup.seed, "dense faults");
        let mut kinds: Vec<_> = (0..rng.within(1..=4)).map(|_| rng.pick(&possible)).collect();
        let damage = rng.pick(&[DamageDisk, DamageDisk, WipeLonePrimary]);
        kinds.extend(Some(damage).filter(|kind| kind.is_survivable(setup) && rng.percent(70)));
        Nemesis { rng, kinds, is_wounded: false, is_dense: true, keeps_all_saving: false }
    }

    /// Half of the faults strike between the two marks of `memory` durability, on many nodes at once.
    pub fn draw_blackouts(setup: &Setup) -> Self {
        let mut nemesis = if setup.seed.is_multiple_of(4) { Nemesis::draw_dense(setup) } else { Nemesis::draw(setup) };
        let blackout = nemesis.rng.pick(&[Kind::KillSeveral, Kind::PowerOffEverything, Kind::PowerOffSeveral]);
        nemesis.kinds.extend(vec![blackout; nemesis.kinds.len()]);
        nemesis
    }

    /// Half of the faults leave a machine short of memory, or make it slow for long enough that its copies move.
    pub fn draw_sickness(setup: &Setup) -> Self {
        let mut nemesis = if setup.seed.is_multiple_of(2) { Nemesis::draw_dense(setup) } else { Nemesis::draw(setup) };
        for _ in 0..nemesis.kinds.len() {
            nemesis.kinds.push(nemesis.rng.pick(&[Kind::SlowDisk, Kind::SlowLink, Kind::LossyLink, Kind::PressMemory]));
        }
        nemesis.keeps_all_saving = true;
        nemesis
    }

    /// Half of the faults are panics.
    pub fn draw_panics(setup: &Setup) -> Self {
        let mut nemesis = Nemesis::draw(setup);
        if setup.cluster_config.durability != Durability::None {
            nemesis.kinds.extend(vec![Kind::Panic; nemesis.kinds.len()]);
        }
        nemesis
    }

    pub fn crashes_workers(&self) -> bool {
        self.kinds.contains(&Kind::CrashWorkers)
    }

    /// Runs the scripts, and more of them whenever the cluster would otherwise be struck while it is idle.
    pub fn torment(&mut self, sim: &mut Simulation, scripts: &[FunctionId]) -> Result<(), Violation> {
        let end = sim.now() + LONGEST_TORMENT;
        sim.has_operator = self.kinds.contains(&Kind::Panic);
        let nodes = sim.setup.machines.len();
        let mut latecomers = nodes - sim.setup.latecomers..nodes;
        scripts.iter().for_each(|script| _ = sim.start_driver(*script, self.rng.below(nodes)));
        let savers = if self.keeps_all_saving { start_savers(sim, latecomers.start) } else { Vec::new() };
        for _ in 0..self.rng.pick(if self.is_dense { &[16, 24, 32] } else { &[1, 2, 4, 8, 16] }) {
            let kind = self.rng.pick(&self.kinds);
            if kind.destroys_data(&sim.setup) && (self.is_wounded || kind == Kind::DestroyMachine) {
                self.let_heal(sim)?;
            }
            if self.kinds.contains(&Kind::DamageDisk) && self.rng.percent(50) {
                sim.strike(Fault::BackUpDisks);
            }
            if sim.living_drivers().iter().filter(|driver| !savers.contains(driver)).count() < 2 {
                sim.start_driver(self.rng.pick(scripts), self.rng.below(nodes));
            }
            if self.rng.percent(10) {
                let reader = sim.add_script(audit::read(&audit::readable(sim)));
                sim.start_driver(reader, self.rng.below(nodes));
            }
            self.bide(sim)?;
            if sim.now() > end {
                break;
            }
            self.is_wounded |= kind.destroys_data(&sim.setup);
            if kind == Kind::WipeLonePrimary {
                self.wipe_lone_primary(sim)?;
            } else if let Some(fault) = self.invent(kind, sim) {
                sim.strike(fault);
            }
            if kind == Kind::DestroyMachine {
                // Until it is replaced, losing the other copies as well would leave the shard waiting for it for ever.
                self.kinds.retain(|kind| !matches!(kind, Kind::DestroyMachine));
                self.let_heal(sim)?;
                if self.kinds.is_empty() || !voters_are_all_alive(sim) {
                    break;
                }
            }
            if self.rng.percent(40)
                && let Some(host) = latecomers.next()
            {
                sim.strike(Fault::Join(host));
            }
        }
        Ok(())
    }

    /// Waits for a busy moment, for the middle of a recovery, or for no particular time.
    fn bide(&mut self, sim: &mut Simulation) -> Result<(), Violation> {
        if self.is_dense && self.rng.percent(50) {
            sim.run_for(self.rng.span_ms(1..=1_500))
        } else if self.rng.percent(60) {
            let requests = sim.activity().requests + self.rng.within(1..=40) as u64;
            sim.run_until(Duration::from_secs(3), |sim| sim.activity().requests >= requests)?;
            sim.run_for(self.rng.around(sim.setup.costs.latency + sim.setup.costs.sync) * self.rng.pick(&[0, 1, 2, 4]))
        } else {
            sim.run_for(self.rng.span_ms(4..=3_000))
        }
    }

    fn let_heal(&mut self, sim: &mut Simulation) -> Result<(), Violation> {
        sim.outlast_faults()?;
        sim.require(Promise::Recovery, RECOVERY_LIMIT, |sim| !sim.members().any(Host::has_unnoticed_rot))?;
        loop {
            sim.require(Promise::Recovery, RECOVERY_LIMIT, Simulation::is_whole)?;
            if !sim.wait_for(VOTER_CATCH_UP, |sim| !sim.is_whole())? {
                self.is_wounded = false;
                return Ok(());
            }
        }
    }

    fn wipe_lone_primary(&mut self, sim: &mut Simulation) -> Result<(), Violation> {
        let host = sim.activity().busiest;
        let view = sim.statuses().find_map(|status| status.view);
        let Some(shard) = view.and_then(|view| view.shards.get(&ShardId(host as u32)).cloned()) else { return Ok(()) };
        let backups = shard.backups.iter().map(|peer| peer.node.0 as HostId).collect();
        let (how, downtime) = (Death::Killed, self.rng.span_ms(600..=LONGEST_FAULT_MS));
        sim.strike(Fault::Stop { hosts: backups, how, damage: None, downtime });
        sim.run_for(self.rng.span_ms(1..=200))?;
        sim.strike(Fault::Stop { hosts: vec![host], how, damage: Some(Damage::Emptied), downtime });
        Ok(())
    }

    fn invent(&mut self, kind: Kind, sim: &Simulation) -> Option<Fault> {
        let everyone: Vec<_> = sim.members().map(|host| host.id).collect();
        let host = self.target(&everyone, sim);
        let machines = &sim.setup.machines;
        let (machine, others): (Vec<_>, Vec<_>) = everyone.iter().partition(|id| machines[**id] == machines[host]);
        let shortest_ms = self.rng.pick(&[10, 600, 600]);
        let span = self.rng.span_ms(shortest_ms..=LONGEST_FAULT_MS);
        let how = self.rng.pick(&[Death::Killed, Death::PowerLost]);
        let stop = |hosts, how, damage| Fault::Stop { hosts, how, damage, downtime: span };
        let (side, rest): (Vec<_>, Vec<_>) = everyone.iter().partition(|id| **id == host || self.rng.percent(25));
        Some(match kind {
            Kind::CrashWorkers => Fault::CrashWorkers { host, percent: self.rng.pick(&[30, 100]) },
            Kind::KillNode => stop(vec![host], Death::Killed, None),
            Kind::KillSeveral => stop(if self.rng.percent(25) { everyone } else { side }, Death::Killed, None),
            Kind::Drain => {
                let is_alone = sim.setup.cluster_config.durability == Durability::None || self.rng.percent(70);
                Fault::Drain(if is_alone { vec![host] } else { side }, span)
            }
            Kind::PowerOffMachine => stop(machine, Death::PowerLost, None),
            Kind::PowerOffSeveral => {
                let is_spared = |id: &HostId| machines[*id] == machines[host] && !others.is_empty();
                stop(everyone.into_iter().filter(|id| !is_spared(id)).collect(), Death::PowerLost, None)
            }
            Kind::PowerOffEverything => stop(everyone, Death::PowerLost, None),
            Kind::DamageDisk => {
                stop(machine, how, Some(self.rng.pick(&[Damage::Emptied, Damage::Old, Damage::FlippedBits])))
            }
            Kind::DestroyMachine => {
                let is_spare = others.iter().any(|id| machines[*id] != machines[others[0]]);
                is_spare.then_some(Fault::Destroy { hosts: machine, how })?
            }
            Kind::WipeLonePrimary => unreachable!("it takes two strikes"),
            Kind::Panic => {
                let triggers: [fn(&Record, Applying) -> bool; 5] = [
                    |_, _| true,
                    |_, applying| applying == Applying::FirstTime,
                    |record, _| matches!(record, Record::ShardMessage { .. }),
                    |record, _| matches!(record, Record::Finish { .. }),
                    |record, _| matches!(record, Record::Submit { .. }),
                ];
                let (at, times) = (self.rng.pick(&triggers), self.rng.pick(&[1, 1, 2, 3]));
                Fault::PlantPanic(Plant { shard: ShardId(host as u32), at, times })
            }
            Kind::FailDisk => Fault::FailDisk(host),
            Kind::FillDisk => Fault::FillDisk { host, room_bytes: self.rng.pick(&[0, 300, 5_000]), span },
            Kind::PressMemory => {
                Fault::PressMemory(host, self.rng.pick(&[MemoryPressure::Swapping, MemoryPressure::Exhausted]), span)
            }
            Kind::StallDisk => Fault::StallDisk(host, span),
            Kind::Freeze => Fault::Freeze(if self.rng.percent(70) { vec![host] } else { side }, span),
            Kind::JumpClock => Fault::JumpClock(host, span / 2),
            Kind::Isolate => Fault::split(side, rest, None, span),
            Kind::CutOneWay => {
                let (from, to) = if self.rng.percent(50) { (side, rest) } else { (rest, side) };
                Fault::Partition(vec![Cut { from, to, flap: None }], span)
            }
            Kind::CutOneLink => Fault::split(vec![host], vec![self.rng.try_pick(&rest)?], None, span),
            Kind::Flap => Fault::split(side, rest, Some(self.rng.span_ms(50..=1_600)), span),
            Kind::Noise => {
                let mut percent = || self.rng.pick(&[0, 2, 10, 40]);
                let (loss_percent, repeat_percent, delay_percent) = (percent(), percent(), percent());
                let delay = self.rng.span_ms(5..=3_000);
                Fault::Noise(Noise { loss_percent, repeat_percent, delay_percent, delay }, 2 * span)
            }
            Kind::Congest => {
                let machine = machines[host];
                let at =
                    self.rng.pick(&[Bottleneck::Machine(machine), Bottleneck::RackOf(machine), Bottleneck::Everywhere]);
                let queue = Duration::from_millis(self.rng.pick(&[0, 0, 50, 400, 1_500]));
                Fault::Congest(Congestion { at, mbit: self.rng.pick(&[3, 30, 100]), queue }, 2 * span)
            }
            Kind::SlowDisk | Kind::SlowLink | Kind::LossyLink => {
                let sickness = match kind {
                    Kind::SlowDisk => Sickness::SlowDisk(self.rng.span_ms(30..=600)),
                    Kind::SlowLink => Sickness::SlowLink(self.rng.span_ms(20..=300)),
                    _ => Sickness::LossyLink { percent: self.rng.pick(&[2, 10, 30]) },
                };
                Fault::Sicken(
                    if self.rng.percent(85) { machine } else { everyone },
                    sickness,
                    LONGEST_TORMENT / 3 + span,
                )
            }
            Kind::ResetConnections => Fault::ResetConnections(host),
            Kind::BreakSession => Fault::BreakSession(self.rng.try_pick(&sim.living_drivers())?),
            Kind::CutOffDriver => {
                let hosts = if self.rng.percent(50) { everyone } else { side };
                Fault::CutOffDriver(self.rng.try_pick(&sim.living_drivers())?, hosts, span)
            }
            Kind::KillDriver => {
                Fault::KillDriver { driver: self.rng.try_pick(&sim.living_drivers())?, noticed: self.rng.percent(50) }
            }
        })
    }

    /// A node that matters just now, more often than not.
    fn target(&mut self, everyone: &[HostId], sim: &Simulation) -> HostId {
        let status = sim.statuses().max_by_key(|status| status.view.as_ref().map(|view| view.version));
        let (leader, view) = status.map_or((None, None), |status| (status.leader, status.view));
        let busiest = NodeId(sim.activity().busiest as u32);
        let candidates = match (self.rng.below(8), view) {
            (0, _) => Vec::from_iter(leader),
            (1, Some(view)) => view.schedulers,
            (2, Some(view)) => hosts_of_displaced_shards(&view),
            (3, Some(view)) => view
                .shards
                .get(&busiest.shard())
                .iter()
                .flat_map(|shard| &shard.backups)
                .map(|peer| peer.node)
                .collect(),
            (4..=6, _) => vec![busiest],
            _ => Vec::new(),
        };
        let chosen = self.rng.try_pick(&candidates).map(|node| node.0 as HostId);
        chosen.filter(|host| everyone.contains(host)).unwrap_or_else(|| self.rng.pick(everyone))
    }
}

/// A driver for each node, which puts small values for as long as faults may begin.
fn start_savers(sim: &mut Simulation, nodes: usize) -> Vec<DriverId> {
    let round = |slot| {
        let put = Instruction::Put { large: false, export: None };
        [put, Instruction::Get(vec![slot]), Instruction::Compute(LONGEST_TORMENT / SAVES as u32)]
    };
    let script = sim.add_script(Function::of(Vec::from_iter((0..SAVES).flat_map(round))));
    (0..nodes).map(|host| sim.start_driver(script, host)).collect()
}

fn hosts_of_displaced_shards(view: &View) -> Vec<NodeId> {
    view.shards
        .keys()
        .filter_map(|shard| view.primary(*shard).map(|peer| peer.node).filter(|node| *node != shard.home()))
        .collect()
}

fn voters_are_all_alive(sim: &Simulation) -> bool {
    sim.statuses()
        .filter_map(|status| status.view)
        .all(|view| view.voters.iter().all(|voter| view.living(*voter).is_some()))
}
