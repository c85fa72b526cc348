//! Each machine saves as fast as it can, and one of them falls sick.

use std::{cell::RefCell, rc::Rc};

use upwell_node::{Input, Output};
use upwell_protocol::{Durability, Duration, NodeId, Placement, SlowPart, View, events::LogEvent, session::Reply};
use upwell_sim::workload::{Function, FunctionId, Instruction::*, Invocation, Library};
use upwell_sim::{Fault, HostId, Passage, Promise, Setup, Sickness, Simulation, Trace};

use crate::TIMEOUT;

const SEEDS: u64 = 2;
const SECOND: Duration = Duration::from_secs(1);
const TICK: Duration = Duration::from_millis(5);
const PUTS: usize = 16_000;

struct Ward {
    sim: Simulation,
    /// How many requests each node has had from its driver.
    requests: Rc<RefCell<Vec<u64>>>,
    deaths: Rc<RefCell<usize>>,
    /// Where each step has been run.
    runs: Rc<RefCell<Vec<HostId>>>,
    constructor: FunctionId,
}

/// What one driver did in some time.
#[derive(Clone, Copy, Debug, Default)]
struct Work {
    a_second: f64,
    longest_wait: Duration,
}

impl Ward {
    fn new(seed: u64, machines: usize) -> Self {
        let mut setup = Setup::plain(seed, machines);
        setup.cluster_config.durability = if seed.is_multiple_of(2) { Durability::Disk } else { Durability::Memory };
        let costs = &mut setup.costs;
        [costs.latency, costs.sync, costs.turn, costs.session_latency] =
            [300, 1_000, 50, 50].map(Duration::from_micros);
        setup.max_events = u64::MAX;
        let (requests, deaths) = (Rc::new(RefCell::new(vec![0; machines])), Rc::<RefCell<usize>>::default());
        let runs = Rc::<RefCell<Vec<HostId>>>::default();
        let tapped = (requests.clone(), deaths.clone(), runs.clone());
        let trace = Trace::tapped(Box::new(move |host, passage| match passage {
            Passage::In(Input::Request { .. }) => tapped.0.borrow_mut()[host] += 1,
            Passage::Out(Output::Event(event)) if matches!(**event, LogEvent::TimedOut { .. }) => {
                *tapped.1.borrow_mut() += 1
            }
            Passage::Out(Output::Reply { reply: Reply::Run(_), .. }) => tapped.2.borrow_mut().push(host),
            _ => {}
        }));
        let mut library = Library::default();
        let constructor = library.add(Function::of([]));
        let mut sim = Simulation::new(setup, library, trace);
        sim.require(Promise::Recovery, TIMEOUT, Simulation::is_whole).unwrap();
        let round = |slot| [Put { large: false, export: None }, Get(vec![slot]), Compute(2 * TICK)];
        let script = sim.add_script(Function::of(Vec::from_iter((0..PUTS).flat_map(round))));
        (0..machines).for_each(|host| _ = sim.start_driver(script, host));
        sim.run_for(2 * SECOND).unwrap();
        Ward { sim, requests, deaths, runs, constructor }
    }

    fn run_for(&mut self, span: Duration) -> Vec<Work> {
        let mut seen = self.requests.borrow().clone();
        let (mut work, mut waits) = (vec![Work::default(); seen.len()], vec![Duration::ZERO; seen.len()]);
        for _ in 0..span.as_micros() / TICK.as_micros() {
            self.sim.run_for(TICK).unwrap();
            for (host, requests) in self.requests.borrow().iter().enumerate() {
                let new = requests - std::mem::replace(&mut seen[host], *requests);
                waits[host] = TICK + if new == 0 { waits[host] } else { Duration::ZERO };
                work[host].a_second += new as f64 / span.as_secs_f64();
                work[host].longest_wait = work[host].longest_wait.max(waits[host]);
            }
        }
        work
    }

    fn view(&self) -> View {
        self.sim.view().unwrap()
    }

    /// The leader, and another voter.
    fn victim(&self, leads: bool) -> HostId {
        let leader = self.sim.statuses().find_map(|status| status.leader).unwrap();
        self.view().voters.iter().find(|voter| (**voter == leader) == leads).unwrap().0 as HostId
    }

    fn slow(&self) -> Vec<(HostId, SlowPart)> {
        self.view().slow_nodes().map(|(info, slowness)| (info.peer.node.0 as HostId, slowness.cause)).collect()
    }

    fn copies_on(&self, host: HostId) -> usize {
        self.view().shards.values().flat_map(|config| config.followers()).filter(|it| it.node.0 == host as u32).count()
    }

    /// `strike` is called once a second.
    fn assert_relieved(&mut self, sick: HostId, cause: SlowPart, strike: impl Fn() -> Fault) {
        let before = self.run_for(SECOND);
        for second in 0..8 {
            self.sim.strike(strike());
            for (host, work) in self.run_for(SECOND).iter().enumerate().filter(|(host, _)| *host != sick && second >= 5)
            {
                let kept = work.a_second / before[host].a_second;
                assert!(kept > 0.9, "node {host} has {kept:.2} of its rate in second {second} of {:?}", strike());
            }
        }
        assert_eq!((self.slow(), self.copies_on(sick)), (vec![(sick, cause)], 0), "{:?}", strike());
        assert_eq!(*self.deaths.borrow(), 0, "{:?}", strike());
        assert!(self.view().shards.values().all(|config| config.backups.len() == 2));
    }
}

fn each_victim(play: impl Fn(&mut Ward, HostId)) {
    for (seed, leads) in (0..SEEDS).flat_map(|seed| [(seed, false), (seed, true)]) {
        println!("seed {seed}; the victim leads: {leads}");
        let mut ward = Ward::new(seed, 6);
        let victim = ward.victim(leads);
        play(&mut ward, victim);
    }
}

fn assert_relieved(sickness: Sickness, cause: SlowPart) {
    each_victim(|ward, sick| ward.assert_relieved(sick, cause, || Fault::Sicken(vec![sick], sickness, SECOND)));
}

#[test]
fn a_slow_disk_costs_the_others_nothing_after_five_seconds() {
    [20, 400].into_iter().for_each(|ms| assert_relieved(Sickness::SlowDisk(Duration::from_millis(ms)), SlowPart::Disk));
}

#[test]
fn nor_does_a_slow_link() {
    [20, 200].into_iter().for_each(|ms| assert_relieved(Sickness::SlowLink(Duration::from_millis(ms)), SlowPart::Link));
}

#[test]
fn nor_does_a_lossy_link() {
    [3, 30].into_iter().for_each(|percent| assert_relieved(Sickness::LossyLink { percent }, SlowPart::Link));
}

#[test]
fn nor_does_a_machine_that_pauses_in_every_second() {
    for pause in [300, 900].map(Duration::from_millis) {
        each_victim(|ward, sick| ward.assert_relieved(sick, SlowPart::Link, || Fault::Freeze(vec![sick], pause)));
    }
}

#[test]
fn a_machine_that_freezes_keeps_no_other_waiting_for_a_quarter_of_a_second() {
    each_victim(|ward, frozen| {
        ward.sim.strike(Fault::Freeze(vec![frozen], TIMEOUT));
        for (host, work) in ward.run_for(4 * SECOND).iter().enumerate().filter(|(host, _)| *host != frozen) {
            println!("node {host} waited {:?}", work.longest_wait);
            assert!(work.longest_wait < SECOND / 4);
        }
    });
}

#[test]
fn one_that_thaws_in_time_is_not_taken_for_dead_and_keeps_its_copies() {
    each_victim(|ward, frozen| {
        ward.sim.strike(Fault::Freeze(vec![frozen], SECOND * 9 / 10));
        ward.run_for(2 * SECOND);
        assert_eq!((ward.sim.is_whole(), ward.copies_on(frozen), *ward.deaths.borrow()), (true, 2, 0));
    });
}

#[test]
fn no_copy_moves_while_every_machine_is_slow() {
    let slow = Duration::from_millis(40);
    for sickness in [Sickness::SlowDisk(slow), Sickness::SlowLink(slow), Sickness::LossyLink { percent: 3 }] {
        let mut ward = Ward::new(0, 6);
        let version = ward.view().version;
        ward.sim.strike(Fault::Sicken((0..6).collect(), sickness, 2 * TIMEOUT));
        for _ in 0..60 {
            ward.run_for(SECOND);
            assert!((0..6).all(|host| ward.copies_on(host) == 2), "{sickness:?}: {:?}", ward.slow());
        }
        println!("{sickness:?}: {} views", ward.view().version - version);
        assert!(ward.view().version - version <= 20);
    }
}

#[test]
fn a_machine_gets_its_copies_back_only_once_it_is_well() {
    let mut ward = Ward::new(0, 4);
    let sick = ward.victim(false);
    ward.sim.strike(Fault::Sicken(vec![sick], Sickness::SlowDisk(SECOND / 20), 80 * SECOND));
    ward.run_for(6 * SECOND);
    let version = ward.view().version;
    ward.run_for(74 * SECOND);
    assert_eq!((ward.copies_on(sick), ward.view().version), (0, version));
    ward.run_for(21 * SECOND);
    assert_eq!((ward.copies_on(sick), ward.view().slowness(NodeId(sick as u32))), (2, None));
}

#[test]
fn of_three_machines_the_slow_one_is_named_and_keeps_its_copies() {
    let mut ward = Ward::new(0, 3);
    let sick = ward.victim(false);
    ward.sim.strike(Fault::Sicken(vec![sick], Sickness::SlowDisk(SECOND / 20), TIMEOUT));
    ward.run_for(6 * SECOND);
    assert_eq!((ward.slow(), ward.sim.is_whole()), (vec![(sick, SlowPart::Disk)], true));
}

#[test]
fn a_very_slow_machine_gets_no_new_actor_while_others_have_room() {
    let mut ward = Ward::new(0, 6);
    let sick = ward.victim(false);
    ward.sim.strike(Fault::Sicken(vec![sick], Sickness::SlowDisk(SECOND / 20), TIMEOUT));
    ward.run_for(6 * SECOND);
    assert_eq!(ward.slow(), [(sick, SlowPart::Disk)]);
    let function = ward.constructor;
    let actor = Actor(Invocation { function, needs: Vec::new(), refs: Vec::new() }, Placement::default(), None);
    let script = ward.sim.add_script(Function::of([vec![actor; 6], vec![Compute(TIMEOUT)]].concat()));
    ward.sim.start_driver(script, (sick + 1) % 6);
    ward.run_for(2 * SECOND);
    let runs = ward.runs.borrow();
    assert!(runs.len() == 6 && !runs.contains(&sick), "{runs:?}");
}
