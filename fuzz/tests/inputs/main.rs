//! Runs the seeds and all that the fuzzer has ever found, without the fuzzer.

mod recorded;
mod written;

use std::collections::BTreeMap;
use std::{env, fs, panic, path::Path};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use upwell_fuzz::{TARGETS, Target};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A longer input slows the fuzzer more than it teaches it.
const MAX_SEED_BYTES: usize = 16 << 10;
/// A node that loops may otherwise take all of the machine's.
const MAX_MEMORY_BYTES: u64 = 4 << 30;

/// For each target, inputs that differ roughly in size or, if they are given a prefix, in how they begin.
#[derive(Default)]
struct Seeds(BTreeMap<(&'static str, Vec<u8>, usize), Vec<u8>>);

impl Seeds {
    fn add(&mut self, target: &'static str, parts: &[&[u8]]) {
        let input = parts.concat();
        if input.len() <= MAX_SEED_BYTES {
            let beginning = input.iter().take(2 * (parts.len() - 1)).copied().collect();
            self.0.entry((target, beginning, (16 * input.len()).isqrt())).or_insert(input);
        }
    }

    fn of(&self, target: Target) -> impl Iterator<Item = &[u8]> {
        self.0.iter().filter(move |((name, ..), _)| *name == target.name).map(|(_, input)| &input[..])
    }
}

/// With `FUZZ_CORPUS` set, it also leaves them there for the fuzzer.
#[test]
fn most_seeds_of_each_target_are_accepted() {
    let corpus = env::var_os("FUZZ_CORPUS");
    let mut seeds = recorded::seeds(if corpus.is_some() { 0..60 } else { 0..4 });
    written::add(&mut seeds);
    for target in TARGETS {
        let (accepted, all) = (seeds.of(target).filter(|input| target.run(input)).count(), seeds.of(target).count());
        println!("{}: {accepted} of {all}", target.name);
        assert!(2 * accepted > all, "{} accepted {accepted} of {all}", target.name);
        if let Some(folder) = corpus.as_ref().map(|corpus| Path::new(corpus).join(target.name)) {
            fs::create_dir_all(&folder).unwrap();
            seeds
                .of(target)
                .for_each(|input| fs::write(folder.join(format!("{:016x}", xxh3_64(input))), input).unwrap());
        }
    }
}

/// Random bytes, up to a few thousand.
fn noise(seed: u64) -> Vec<u8> {
    (0..200 + seed % 800).flat_map(|index| xxh3_64_with_seed(&index.to_le_bytes(), seed).to_le_bytes()).collect()
}

/// `FUZZ_SEEDS=7..8` asks for others. An input that fails is left in the temporary folder.
fn run_on_noise(name: &str) {
    let (target, seeds) = (Target::named(name).unwrap(), env::var("FUZZ_SEEDS").unwrap_or("0..2000".into()));
    setrlimit(Resource::Data, Rlimit { current: Some(MAX_MEMORY_BYTES), ..getrlimit(Resource::Data) }).unwrap();
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let seeds = seeds.inspect(|seed| println!("seed {seed}"));
    let failures: Vec<_> = seeds.filter(|seed| panic::catch_unwind(|| target.run(&noise(*seed))).is_err()).collect();
    if let Some(seed) = failures.first() {
        let path = env::temp_dir().join(format!("{name}-{seed}"));
        fs::write(&path, noise(*seed)).unwrap();
        panic!("seeds {failures:?} failed; the first is in {}", path.display());
    }
}

#[test]
fn no_requests_make_a_node_panic() {
    run_on_noise("requests");
}

#[test]
fn no_shard_messages_end_a_node() {
    run_on_noise("letters");
}

#[test]
fn inputs_that_once_did_harm_do_none() {
    for folder in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/regressions")).unwrap().map(Result::unwrap) {
        let target = Target::named(folder.file_name().to_str().unwrap()).unwrap();
        for file in fs::read_dir(folder.path()).unwrap().map(Result::unwrap) {
            println!("{}", file.path().display());
            target.run(&fs::read(file.path()).unwrap());
        }
    }
}
