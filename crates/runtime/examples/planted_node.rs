//! A real node with bugs planted in it, for `tests/test_panics.py`. It is no part of what is shipped.
//!
//! `planted_node FOLDER KEY_FILE PYTHON MACHINE LISTEN CONTACT...` takes the place of a node that has joined before.

use std::{env, error::Error, path::Path, sync::Arc};

use upwell_link::Key;
use upwell_node::{Applying, Hook};
use upwell_protocol::{Resources, codec};
use upwell_runtime::Options;
use upwell_store::tables::{Record, Tables};

const STORE_BYTES: u64 = 64 << 20;

/// Each bug is set off by a word in a record, such as an argument of a task.
fn plant(_: &Tables, record: &Record, applying: Applying) {
    let word = match (record, applying) {
        (_, Applying::Replay) => "poison a replay",
        (Record::ShardMessage { .. }, _) => "poison a letter",
        _ => "poison a request",
    };
    assert!(!codec::encode(record).windows(word.len()).any(|it| it == word.as_bytes()), "a planted bug");
}

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<_> = env::args().skip(1).collect();
    let [folder, key_file, python, machine, listen, contacts @ ..] = &args[..] else {
        return Err("too few arguments".into());
    };
    let options = Options {
        dir: Some(folder.into()),
        id: None,
        listen: listen.parse()?,
        advertise: None,
        machine: machine.clone(),
        rack: None,
        resources: Resources::cpus(1),
        labels: Default::default(),
        found: None,
        contacts: contacts.iter().map(|contact| contact.parse()).collect::<Result<_, _>>()?,
        join: None,
        key: Key::load(Path::new(key_file))?,
        key_file: None,
        store_bytes: STORE_BYTES,
        worker_command: [python, "-u", "-m", "upwell._worker"].map(Into::into).into(),
        timeouts: Default::default(),
        die_with: Some(std::os::unix::process::parent_id()),
    };
    Ok(upwell_runtime::run_with_hook(options, drop, &(Arc::new(plant) as Hook))?)
}
