//! Runs seeds, and tells the story of the first that fails.

use std::{num::ParseIntError, ops::Range, process::ExitCode, thread};

use clap::{Parser, ValueEnum};
use upwell_sim::{
    Detail, Report, run_ahead, run_behind_gates, run_broken_links, run_dense, run_in_memory, run_outage, run_panics,
    run_seed, run_seeds, run_sick, run_sparse_links, run_tight_disks, run_with_appends, run_with_output_snapshots,
};

/// Runs simulated clusters through random faults, and checks every promise.
#[derive(Parser)]
struct Options {
    /// One seed, or a range such as 0..1000.
    #[arg(long, default_value = "0..1000", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Tell the story of each seed, whether it fails or not.
    #[arg(long, num_args = 0..=1, default_missing_value = "sessions")]
    trace: Option<Level>,
    /// Defaults to one for each core.
    #[arg(long)]
    threads: Option<usize>,
    // Each of the flags below gains faults or modes that the usual run seldom or never has; what they find for their
    // time was not measured. They are off because a run can have only one. Turn one on after a change to what it
    // strikes. See, in their order, journal/broken-links.md, journal/bugs/early.md, journal/panics.md, journal/two-marks.md,
    // journal/running-ahead.md, journal/workers-run-ahead.md,
    // journal/bugs/S6-machine-never-returns.md, journal/state-with-outputs.md,
    // journal/node-appends.md, journal/sick-machines.md and journal/full-disks.md.
    /// In place of the usual faults, break links and leave them broken until all work is done.
    #[arg(long, group = "faults")]
    broken_links: bool,
    /// The same, with many links of any nodes, of which some refuse connections.
    #[arg(long, requires = "broken_links")]
    sparse: bool,
    /// Strike many more times, with partitions, deaths and damaged disks.
    #[arg(long, group = "faults")]
    dense: bool,
    /// Plant panics in shards, among the usual faults.
    #[arg(long, group = "faults")]
    panics: bool,
    /// Always use `memory` durability, and often kill many nodes at once, or cut their power.
    #[arg(long, group = "faults")]
    memory: bool,
    /// Let most programs run ahead of the log.
    #[arg(long, group = "faults")]
    run_ahead: bool,
    /// Always let workers run ahead of the log, and now and then add output snapshots, appends or such programs.
    #[arg(long, group = "faults")]
    gates: bool,
    /// In place of the usual faults, cut all power. A machine never returns, or a disk is old, or both.
    #[arg(long, group = "faults")]
    outage: bool,
    /// Let most workers send an output snapshot with each batch of their outputs.
    #[arg(long, group = "faults")]
    cuts: bool,
    /// Let steps have their nodes append to files.
    #[arg(long, group = "faults")]
    appends: bool,
    /// Make disks and links slow, and memory short, among the usual faults.
    #[arg(long, group = "faults")]
    sick: bool,
    /// In place of the usual faults, fill disks of unequal sizes while machines go and re-runs crash.
    #[arg(long, group = "faults")]
    tight_disks: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Level {
    /// Faults, and the incarnations of nodes and drivers.
    Faults,
    /// Also requests, replies and blobs.
    Sessions,
    /// Also messages between nodes, and disks.
    Everything,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, ParseIntError> {
    match text.split_once("..") {
        Some((start, end)) => Ok(start.parse()?..end.parse()?),
        None => text.parse().map(|seed| seed..seed + 1),
    }
}

/// Says whether the seed passed.
fn tell(seed: u64, level: Level, run: fn(u64, Detail) -> Report) -> bool {
    let detail = match level {
        Level::Faults => Detail::Faults,
        Level::Sessions => Detail::Sessions,
        Level::Everything => Detail::Everything,
    };
    let Report { verdict, simulation, .. } = run(seed, detail);
    let (trace, events, seconds) = (simulation.trace(), simulation.events(), simulation.now().0 as f64 / 1e6);
    let requests = simulation.activity().requests;
    print!("{}", trace.story());
    println!("seed {seed}: {seconds} s, {events} events, {requests} requests, trace {:016x}", trace.hash());
    verdict.inspect_err(|violation| println!("{violation}")).is_ok()
}

fn main() -> ExitCode {
    let Options {
        seeds,
        trace,
        threads,
        broken_links,
        sparse,
        dense,
        panics,
        memory,
        run_ahead: is_ahead,
        gates,
        outage,
        cuts,
        appends,
        sick,
        tight_disks,
    } = Options::parse();
    let run = if sparse {
        run_sparse_links
    } else if broken_links {
        run_broken_links
    } else if outage {
        run_outage
    } else if tight_disks {
        run_tight_disks
    } else if sick {
        run_sick
    } else if cuts {
        run_with_output_snapshots
    } else if appends {
        run_with_appends
    } else if panics {
        run_panics
    } else if memory {
        run_in_memory
    } else if gates {
        run_behind_gates
    } else if is_ahead {
        run_ahead
    } else if dense {
        run_dense
    } else {
        run_seed
    };
    let failures = if let Some(level) = trace {
        seeds.filter(|seed| !tell(*seed, level, run)).count()
    } else {
        let threads = threads.unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from));
        let failures = run_seeds(seeds.clone(), threads, run);
        for (seed, violation) in &failures {
            println!("seed {seed}: {}", violation.to_string().lines().next().unwrap_or_default());
        }
        if let Some((seed, _)) = failures.first() {
            println!("\nThe story of seed {seed}. For more, use --seeds {seed} --trace.");
            tell(*seed, Level::Faults, run);
        }
        println!("{} of {} seeds failed", failures.len(), seeds.count());
        failures.len()
    };
    if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
