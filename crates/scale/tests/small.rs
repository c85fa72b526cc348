//! Each scenario on a small cluster. Any wrong answer fails its run; what is asserted here besides is counts.

use clap::Parser;
use upwell_scale::Count;
use upwell_scale::scenarios::{Disaster, Steady};

/// A tenth of the full load, on machines to match.
const LIGHT: &str = "--cores 6 --actors 2 --rate 76";

fn scenario<S: Parser>(options: &str) -> S {
    S::parse_from(format!("scenario {LIGHT} {options}").split_whitespace())
}

#[test]
fn a_run_is_the_same_on_any_number_of_threads() {
    let run = |threads| {
        let mut report = scenario::<Steady>(&format!("--nodes 32 --seconds 0.3 --threads {threads}")).run().unwrap();
        report.load.counts[Count::HostCpuUs] = Default::default();
        format!("{report:?}")
    };
    assert_eq!(run(1), run(4));
}

#[test]
fn only_the_lost_links_that_are_needed_are_recomputed_and_each_once() {
    let report = scenario::<Disaster>("--nodes 20 --deaths 2 --depth 130 --seconds 5 --threads 2").run().unwrap();
    assert!(report.recomputed.links > 0);
    assert_eq!((report.recomputed.more_than_once, report.recomputed.needlessly), (0, 0));
}
