use clap::Parser;
use serde::Serialize;

use crate::cluster::{Cluster, Failure};
use crate::meter::Period;
use crate::programs::aging::{age, visit};
use crate::shape::Shape;

/// A machine dies with actors that have many calls behind them, and each is called again at once.
#[derive(Parser)]
pub struct OldActors {
    #[arg(long, default_value_t = 1)]
    old_actors: u64,
    /// Behind each.
    #[arg(long, default_value_t = 10_000)]
    calls: u64,
    #[arg(long, default_value_t = 10)]
    call_us: u32,
    #[command(flatten)]
    shape: Shape,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub life: Period,
    /// From the death until the last actor has answered.
    pub return_s: f64,
    pub recovery: Period,
}

impl OldActors {
    pub fn run(&self) -> Result<Report, Failure> {
        let mut cluster = Cluster::start(self.shape)?;
        let (victim, calls, call_us) = (self.shape.nodes - 1, self.calls, self.call_us);
        cluster.read();
        for seed in 0..self.old_actors {
            cluster.launch(victim, move |port| age(port, victim, seed, calls, call_us));
        }
        let aged = cluster.finish_scripts()?;
        let (life, died_at) = (cluster.read(), cluster.now());
        cluster.kill(victim);
        for (nth, (_, actor)) in aged.into_iter().enumerate() {
            cluster.launch(nth % victim, move |port| visit(port, actor.refs[0].task.actor(), actor.word));
        }
        let answered_at = cluster.finish_scripts()?.into_iter().map(|(at, _)| at).max().unwrap_or(died_at);
        Ok(Report { life, return_s: (answered_at - died_at).as_secs_f64(), recovery: cluster.read() })
    }
}
