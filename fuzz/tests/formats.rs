//! Pins the encoding of all that nodes send and store. It has no tags, so it can only grow:
//! see `crates/protocol/FORMATS.md`.
//!
//! Each line of the golden file is the least value of some type that makes one choice which no line before it has made:
//! a variant, or something in an option or a collection. Between them they have every field of every variant. A line
//! has a label, the choices that make its value, and its bytes. It is checked for good, whatever is added later.

use std::collections::BTreeSet;
use std::{env, fmt, fs};

use serde::{Serialize, de::DeserializeOwned};
use upwell_client::Outgoing;
use upwell_fuzz::generate::{Choices, Site, generate};
use upwell_protocol::codec::{self, FORMAT_VERSION};
use upwell_protocol::wire::{ClientFrame, Hello, NodeFrame};
use upwell_protocol::{Layout, Message, Piece};
use upwell_store::tables::{Envelope, Record, Tables};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const GOLDEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../crates/protocol/formats.golden");

/// Each version that has been released, and a hash of its lines' bytes.
const RELEASED: [(u32, u64); 4] =
    [(35, 650943040602241207), (36, 9240088747452874188), (37, 1402722348908806564), (38, 14682200155540525747)];

/// Numbers that have grown, each with the bits that it had at first and those that it has now.
const WIDENED: [(&str, u32, u32); 1] = [("depth", 16, 32)];

/// Every type that is encoded by itself is here, since bytes inside another are opaque to it.
const ROOTS: [Root; 13] = [
    Root::of::<Hello>("hello"),
    Root::of::<ClientFrame>("request"),
    Root::of::<NodeFrame>("reply"),
    Root::of::<Layout>("layout"),
    Root::of::<Message>("message"),
    Root::of::<Piece>("blob"),
    Root::of::<Record>("record"),
    Root::of::<Envelope>("letter"),
    Root { may_append: true, ..Root::of::<Tables>("snapshot") },
    Root::of::<upwell_store::copies::LogPiece>("log"),
    Root { may_append: true, ..Root::of::<upwell_coordinator::DiskRecord>("voter") },
    Root::of::<upwell_client::InputFormats>("inputs"),
    Root {
        name: "payload",
        make: |_| Some(Outgoing { buffers: vec![b"one", b"two"], ..Outgoing::plain(b"pickle") }.to_bytes().to_vec()),
        encode_again: |bytes| Some(bytes.to_vec()),
        may_append: false,
    },
];

struct Root {
    name: &'static str,
    make: fn(&mut Script) -> Option<Vec<u8>>,
    encode_again: fn(&[u8]) -> Option<Vec<u8>>,
    /// Nothing ever follows its encoding, so it may end in [`codec::appended`] fields.
    may_append: bool,
}

impl Root {
    const fn of<T: Serialize + DeserializeOwned>(name: &'static str) -> Self {
        Root {
            name,
            make: |script| Some(codec::encode(&generate::<T>(script).ok()?)),
            encode_again: |bytes| Some(codec::encode(&codec::decode::<T>(bytes).ok()?)),
            may_append: false,
        }
    }
}

/// Makes the choices that it is given, and then always the first.
struct Script {
    given: Vec<usize>,
    /// Each choice that came up, with the names of its alternatives.
    met: Vec<(Site, &'static [&'static str])>,
}

impl Script {
    fn choose(&mut self, site: Site, alternatives: &'static [&'static str]) -> usize {
        self.met.push((site, alternatives));
        self.given.get(self.met.len() - 1).copied().unwrap_or(0).min(alternatives.len() - 1)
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
        let bits = WIDENED.iter().find(|(field, ..)| *field == site.field).map_or(bits, |(field, first, now)| {
            assert_eq!(bits, *now, "the width of {field} has changed");
            *first
        });
        xxh3_64_with_seed(site.field.as_bytes(), site.inside) & 0x7f | 1 << (bits / 2).min(63)
    }

    fn text(&mut self, site: Site) -> String {
        format!("{:x}", self.number(site, 8))
    }
}

struct Line {
    label: String,
    choices: Vec<usize>,
    bytes: Vec<u8>,
}

impl Line {
    fn new(label: String, choices: Vec<usize>) -> Self {
        let mut line = Line { label, choices, bytes: Vec::new() };
        line.bytes = line.make().1.unwrap_or_else(|| panic!("{} cannot be made", line.label));
        line
    }

    fn parse(text: &str) -> Option<Self> {
        let [label, made, hex] = *text.split(' ').collect::<Vec<_>>() else { return None };
        let mut choices = Vec::new();
        for (place, index) in made.split(',').filter_map(|choice| choice.split_once('=')) {
            choices.resize(place.parse().ok()?, 0);
            choices.push(index.parse().ok()?);
        }
        let bytes = (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok());
        Some(Line { label: label.to_owned(), choices, bytes: bytes.collect::<Option<_>>()? })
    }

    fn root(&self) -> &'static Root {
        ROOTS.iter().find(|root| self.label.split('/').next() == Some(root.name)).expect("a root is never removed")
    }

    fn make(&self) -> (Script, Option<Vec<u8>>) {
        let mut script = Script { given: self.choices.clone(), met: Vec::new() };
        let bytes = (self.root().make)(&mut script);
        (script, bytes)
    }

    /// The choice that the line is there for, with the name of its variant if it has one.
    fn own_choice(&self) -> Option<((Site, usize), &'static str)> {
        let (index, (site, names)) = (*self.choices.last()?, *self.make().0.met.get(self.choices.len() - 1)?);
        Some(((site, index), names.get(index)?))
    }

    /// Whether the same value still has these bytes, and they are still read.
    fn holds(&self) -> bool {
        let root = self.root();
        let is_same = |now: Vec<u8>| now == self.bytes || (root.may_append && now.starts_with(&self.bytes));
        // Where an option has become an enum, the label names the field.
        let is_of_variant = self.label.rsplit('.').next().is_some_and(|last| last.starts_with(char::is_uppercase));
        let is_named =
            |(_, name): (_, &str)| !is_of_variant || name.is_empty() || self.label.ends_with(&format!(".{name}"));
        self.make().1.is_some_and(is_same)
            && (root.encode_again)(&self.bytes).is_some_and(is_same)
            && self.own_choice().is_none_or(is_named)
    }
}

impl fmt::Display for Line {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let made = self.choices.iter().enumerate().filter(|&(place, &it)| it != 0 || place + 1 == self.choices.len());
        let made: Vec<_> = made.map(|(place, index)| format!("{place}={index}")).collect();
        write!(out, "{} {} ", self.label, if made.is_empty() { "-".to_owned() } else { made.join(",") })?;
        self.bytes.iter().try_for_each(|byte| write!(out, "{byte:02x}"))?;
        writeln!(out)
    }
}

/// A line for each choice that has none yet.
fn missing(mut lines: Vec<Line>) -> Vec<Line> {
    let mut seen = BTreeSet::from_iter(lines.iter().filter_map(|line| Some(line.own_choice()?.0)));
    let pinned = lines.len();
    for root in &ROOTS {
        if !lines.iter().any(|line| line.label == root.name) {
            lines.push(Line::new(root.name.to_owned(), Vec::new()));
        }
        let mut next = 0;
        while let Some(line) = lines.get(next) {
            next += 1;
            if line.root().name != root.name {
                continue;
            }
            let Script { mut given, met } = line.make().0;
            given.resize(met.len(), 0);
            for (place, (site, alternatives)) in met.into_iter().enumerate() {
                for (index, name) in alternatives.iter().enumerate() {
                    // Every variant has a line to itself, even the first, so that its name is pinned to its number.
                    if seen.insert((site, index)) && (index != given[place] || !name.is_empty()) {
                        let path = [site.container.1, site.variant, site.field, name].into_iter();
                        let path: Vec<_> = path.filter(|part| !part.is_empty()).collect();
                        let label = format!("{}/{}", root.name, path.join("."));
                        lines.push(Line::new(label, [&given[..place], &[index]].concat()));
                    }
                }
            }
        }
    }
    lines.split_off(pinned)
}

/// The lines that each version added.
fn versions(golden: &str) -> Vec<(u32, Vec<Line>)> {
    let sections =
        golden.strip_prefix("version ").unwrap().split("\nversion ").filter_map(|section| section.split_once('\n'));
    let parse = |line| Line::parse(line).unwrap_or_else(|| panic!("formats.golden has a bad line: {line}"));
    sections.map(|(version, lines)| (version.parse().unwrap(), lines.lines().map(parse).collect())).collect()
}

fn assert_that_all_hold(lines: &[Line]) {
    let changed = Vec::from_iter(lines.iter().filter(|line| !line.holds()).map(|line| &line.label));
    assert!(changed.is_empty(), "a format may only grow (crates/protocol/FORMATS.md). These changed: {changed:?}");
}

/// `make formats` runs this with `UPDATE_FORMATS` set, to add the lines that are missing.
#[test]
fn formats_only_grow_and_all_of_them_are_pinned() {
    let mut golden = fs::read_to_string(GOLDEN).unwrap();
    let versions = versions(&golden);
    for (released, hash) in RELEASED {
        let lines = versions.iter().filter(|(version, _)| *version == released).flat_map(|(_, lines)| lines);
        let bytes = codec::encode(&Vec::from_iter(lines.map(|line| &line.bytes)));
        assert_eq!(xxh3_64(&bytes), hash, "version {released} is released, so its lines must stay as they are");
    }
    let newest = versions.last().map(|(version, _)| *version);
    let lines = Vec::from_iter(versions.into_iter().flat_map(|(_, lines)| lines));
    assert_that_all_hold(&lines);
    let missing = missing(lines);
    if missing.is_empty() {
        return;
    }
    assert_that_all_hold(&missing);
    assert!(RELEASED.iter().all(|(it, _)| *it < FORMAT_VERSION), "{FORMAT_VERSION} is released: raise FORMAT_VERSION");
    let labels = Vec::from_iter(missing.iter().map(|line| &line.label));
    assert!(env::var_os("UPDATE_FORMATS").is_some(), "run `make formats` to pin these: {labels:?}");
    if newest != Some(FORMAT_VERSION) {
        golden += &format!("version {FORMAT_VERSION}\n");
    }
    golden.extend(missing.iter().map(Line::to_string));
    fs::write(GOLDEN, golden).unwrap();
}
