//! Pins the encoding of all that nodes send and store. It has no tags, so any change to it needs a new version.
//!
//! Each line of the golden file is the least value of some type that makes one choice which no line before it has made:
//! a variant, or something in an option or a collection. Between them they have every field of every variant.

use std::collections::{BTreeSet, VecDeque};
use std::{env, fmt::Write, fs};

use serde::{Serialize, de::DeserializeOwned};
use upwell_client::Outgoing;
use upwell_fuzz::generate::{Choices, Site, generate};
use upwell_protocol::codec::{self, FORMAT_VERSION};
use upwell_protocol::wire::{ClientFrame, Hello, NodeFrame};
use upwell_protocol::{Layout, Message, Piece};
use upwell_store::tables::{Envelope, Record, Tables};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const GOLDEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../crates/protocol/formats.golden");
const CODEC: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../crates/protocol/src/codec.rs");

/// Makes the choices that it is given, and then always the first.
struct Script {
    given: Vec<usize>,
    /// Each choice that came up, with the names of its alternatives.
    met: Vec<(Site, &'static [&'static str])>,
}

impl Script {
    fn choose(&mut self, site: Site, alternatives: &'static [&'static str]) -> usize {
        self.met.push((site, alternatives));
        self.given.get(self.met.len() - 1).copied().unwrap_or(0)
    }
}

impl Choices for Script {
    fn variant(&mut self, site: Site, names: &'static [&'static str]) -> usize {
        self.choose(site, names)
    }

    fn is_some(&mut self, site: Site) -> bool {
        self.length(site) == 1
    }

    fn length(&mut self, site: Site) -> usize {
        self.choose(site, &["", ""])
    }

    /// It follows from the field's name, so that two fields cannot change places unseen. Its size shows its width.
    fn number(&mut self, site: Site, bits: u32) -> u64 {
        xxh3_64_with_seed(site.field.as_bytes(), site.inside) & 0x7f | 1 << (bits / 2).min(63)
    }

    fn text(&mut self, site: Site) -> String {
        format!("{:x}", self.number(site, 8))
    }
}

#[derive(Default)]
struct Samples {
    seen: BTreeSet<(Site, usize)>,
    text: String,
}

impl Samples {
    fn add(&mut self, label: &str, bytes: &[u8]) {
        let hex: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
        writeln!(self.text, "{label} {hex}").unwrap();
    }

    fn explore<T: Serialize + DeserializeOwned>(&mut self, root: &str) {
        let mut queue = VecDeque::from([(root.to_owned(), Vec::new())]);
        while let Some((label, given)) = queue.pop_front() {
            let mut script = Script { given, met: Vec::new() };
            let bytes = codec::encode(&generate::<T>(&mut script).unwrap_or_else(|error| panic!("{label}: {error}")));
            assert!(codec::decode::<T>(&bytes).is_ok_and(|again| codec::encode(&again) == bytes), "{label}");
            self.add(&label, &bytes);
            let Script { mut given, met } = script;
            given.resize(met.len(), 0);
            for (place, (site, alternatives)) in met.into_iter().enumerate() {
                for (index, name) in
                    alternatives.iter().enumerate().filter(|(index, _)| self.seen.insert((site, *index)))
                {
                    // Every variant has a line to itself, even the first, so that its name is pinned to its number.
                    if index != given[place] || !name.is_empty() {
                        let path = [site.container.1, site.variant, site.field, name].into_iter();
                        let path: Vec<_> = path.filter(|part| !part.is_empty()).collect();
                        queue.push_back((format!("{root}/{}", path.join(".")), [&given[..place], &[index]].concat()));
                    }
                }
            }
        }
    }
}

/// Every type that is encoded by itself is here, since bytes inside another are opaque to it.
fn samples() -> String {
    let mut samples = Samples::default();
    samples.explore::<Hello>("hello");
    samples.explore::<ClientFrame>("request");
    samples.explore::<NodeFrame>("reply");
    samples.explore::<Layout>("layout");
    samples.explore::<Message>("message");
    samples.explore::<Piece>("blob");
    samples.explore::<Record>("record");
    samples.explore::<Envelope>("letter");
    samples.explore::<Tables>("snapshot");
    samples.explore::<upwell_store::copies::LogPiece>("log");
    samples.explore::<upwell_coordinator::DiskRecord>("voter");
    samples.explore::<upwell_client::InputFormats>("inputs");
    samples.add("payload", &Outgoing { buffers: vec![b"one", b"two"], ..Outgoing::plain(b"pickle") }.to_bytes());
    samples.text
}

/// `make formats` runs this twice with `UPDATE_FORMATS` set: to raise the version, and to write the file.
#[test]
fn the_formats_are_those_of_their_version() {
    let (header, samples) = (format!("version {FORMAT_VERSION}\n"), samples());
    let golden = fs::read_to_string(GOLDEN).unwrap_or_default();
    match (golden.strip_prefix(&header), env::var_os("UPDATE_FORMATS")) {
        (Some(pinned), _) if pinned == samples => {}
        (Some(pinned), None) => {
            let lines = |text: &str| BTreeSet::from_iter(text.lines().map(str::to_owned));
            let (before, now) = (lines(pinned), lines(&samples));
            let changed = BTreeSet::from_iter(before.symmetric_difference(&now).filter_map(|it| it.split(' ').next()));
            panic!("a format has changed, so FORMAT_VERSION must rise: run `make formats`. These differ: {changed:?}");
        }
        (None, None) => panic!("formats.golden is not of version {FORMAT_VERSION}: run `make formats`"),
        (Some(_), Some(_)) => {
            let line = |version| format!("FORMAT_VERSION: u32 = {version};");
            let source = fs::read_to_string(CODEC).unwrap();
            fs::write(CODEC, source.replace(&line(FORMAT_VERSION), &line(FORMAT_VERSION + 1))).unwrap();
        }
        (None, Some(_)) => fs::write(GOLDEN, header + &samples).unwrap(),
    }
}
