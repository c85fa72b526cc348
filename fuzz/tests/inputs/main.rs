//! Runs the seeds and all that the fuzzer has ever found, without the fuzzer.

mod recorded;
mod written;

use std::collections::BTreeMap;
use std::{env, fs, path::Path};

use upwell_fuzz::{TARGETS, Target};
use xxhash_rust::xxh3::xxh3_64;

/// A longer input slows the fuzzer more than it teaches it.
const MAX_SEED_BYTES: usize = 16 << 10;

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
