//! Runs one scenario, and prints what it found as JSON.

use std::process::ExitCode;

use clap::Parser;
use serde::Serialize;
use upwell_scale::Failure;
use upwell_scale::scenarios::{ActorStart, Disaster, HotThings, Membership, OldActors, SlowDisks, Steady};

/// Simulates a large cluster of real nodes that pay for CPU, packets and disk.
#[derive(Parser)]
enum Scenario {
    Steady(Steady),
    Membership(Membership),
    HotThings(HotThings),
    ActorStart(ActorStart),
    Disaster(Disaster),
    OldActors(OldActors),
    SlowDisks(SlowDisks),
}

fn print(outcome: Result<impl Serialize, Failure>) -> ExitCode {
    match outcome {
        Ok(report) => {
            println!("{}", serde_json::to_string(&report).expect("a report is plain data"));
            ExitCode::SUCCESS
        }
        Err(failure) => {
            eprintln!("{failure}");
            ExitCode::FAILURE
        }
    }
}

fn main() -> ExitCode {
    match Scenario::parse() {
        Scenario::Steady(scenario) => print(scenario.run()),
        Scenario::Membership(scenario) => print(scenario.run()),
        Scenario::HotThings(scenario) => print(scenario.run()),
        Scenario::ActorStart(scenario) => print(scenario.run()),
        Scenario::Disaster(scenario) => print(scenario.run()),
        Scenario::SlowDisks(scenario) => print(scenario.run()),
        Scenario::OldActors(scenario) => print(scenario.run()),
    }
}
