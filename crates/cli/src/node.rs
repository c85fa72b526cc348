//! `upwell node`: one node, in the foreground.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{self, Path, PathBuf};
use std::time::Duration;

use upwell_client::Viewing;
use upwell_link::{Address, Fingerprint, KEY_FILE_VARIABLE, Key, tls::Tls};
use upwell_protocol::{Awaited, ClusterConfig, Durability, NodeId, PYTHON_LABEL, Resources, SPOT_LABEL, View};
use upwell_runtime::{Listening, Options};
use upwell_watch::{Line, Site, admission};

use crate::args::{self, DEFAULT_COPIES, DEFAULT_RETENTION_S, Node};
use crate::error::{At, Error};
use crate::machine::{self, Share};
use crate::python::Python;
use crate::{ports, rotation, say, target, watch};

/// A worker writes its title over its last argument.
const TITLE_BYTES: usize = 48;
const CONTACT_TIMEOUT: Duration = Duration::from_secs(1);
const FOUNDING_POLL_PERIOD: Duration = Duration::from_millis(10);

pub fn node(args: Node, python: &Python) -> Result<(), Error> {
    crate::abilities::require_pidfds()?;
    if args.embedded { embedded(&args, python) } else { standalone(&args, python) }
}

fn embedded(args: &Node, python: &Python) -> Result<(), Error> {
    // Ctrl-C is to interrupt the script, and leave the cluster to it.
    crate::process::leave_terminal();
    let cluster_config =
        ClusterConfig { durability: Durability::None, copies: 1, ..cluster_config(&args.cluster_config) };
    let options = Options { found: Some(cluster_config), ..common_options(args, Key::generate(), python) };
    Ok(upwell_runtime::run(options, |listening| say(Address::Local(listening.socket)))?)
}

fn standalone(args: &Node, python: &Python) -> Result<(), Error> {
    let founds = args.join.is_none() || args.found;
    if !founds && args.cluster_config != args::ClusterConfig::default() {
        return Err(Error::ClusterConfigWhenJoining);
    }
    crate::abilities::warn_of_lacks();
    let mut contacts = args.join.as_ref().map(Address::resolve).transpose()?.unwrap_or_default();
    let chosen_ip = args.network.as_deref().map(machine::ip_on).transpose()?;
    let own_ip = || chosen_ip.unwrap_or_else(|| machine::own_ip(contacts.first().copied()));
    let (listen, _claim) = match args.listen {
        Some(listen) => (listen, None),
        None => ports::for_lone_node(own_ip()).map(|claim| (claim.endpoint, Some(claim)))?,
    };
    let advertise = args.advertise.or_else(|| listen.ip().is_unspecified().then(|| SocketAddr::new(own_ip(), 0)));
    contacts.retain(|contact| *contact != listen && Some(*contact) != advertise);

    let had_key = args.key_file.as_ref().is_some_and(|path| path.exists());
    let (key, dir) = key_and_dir(args, listen.port())?;
    upwell_runtime::check_folder(&dir)?;
    check_welcome(&contacts, &key)?;
    if !upwell_runtime::has_record(&dir) {
        check_newcomer(&contacts, &key, python, args.id)?;
    }
    // An empty folder cannot show that there is no cluster yet, but a key can show that there is one.
    let has_lost_its_cluster = founds && !args.found && key.has_founded() && !upwell_runtime::has_record(&dir);
    let installed = (args.join.is_none() || args.dir.is_none()).then(|| key.install()).transpose()?;
    let own_key_file = path::absolute(key_file(args, &key, &dir)).ok();
    let cluster_config = cluster_config(&args.cluster_config);
    let http = args.http.map(watch::listen).transpose()?;
    if let Some(log) = &args.log {
        rotation::keep_short(log.clone());
    }
    if args.gather {
        contacts.extend(gather(listen)?);
    }
    let options = Options {
        dir: Some(dir.clone()),
        listen,
        advertise,
        found: (founds && !has_lost_its_cluster).then_some(cluster_config),
        contacts,
        join: args.join.clone(),
        key_file: own_key_file.clone(),
        ..common_options(args, key.clone(), python)
    };
    Ok(upwell_runtime::run(options, |listening| {
        say(format_args!(
            "Node {} listens on {}, with its data in {}",
            listening.node,
            listening.address,
            dir.display()
        ));
        let (line, socket, node) = (Line::new(vec![listening.address], &key), listening.socket.clone(), listening.node);
        std::thread::spawn(move || admission::usher(line, &socket, node));
        if let Some((listener, address)) = http {
            say(format_args!("It serves /metrics, its probes and the dashboard at http://{address}"));
            let site = Site::new(vec![listening.address], key.clone(), Some(listening.socket.clone()));
            std::thread::spawn(move || site.serve(listener));
        }
        if args.dir.is_none()
            && let Err(error) = target::advertise(&dir, &Address::new([listening.address], &key))
        {
            eprintln!("upwell: commands on this machine will need --address: {error}");
        }
        if has_lost_its_cluster {
            say(Awaited::Cluster);
        } else if let Some(installed) = installed.filter(|_| args.join.is_none()) {
            // A file that the user has made is left as it is.
            let files = Vec::from_iter(own_key_file.filter(|_| !had_key).into_iter().chain([installed.clone()]));
            std::thread::spawn(move || {
                mark_once_founded(&listening, &key, &files);
                explain_joining(&listening, &key, &installed, cluster_config);
            });
        }
    })?)
}

/// When all nodes move at once, each must be told of all, since any of them may have lost its vote.
fn gather(listen: SocketAddr) -> Result<Vec<SocketAddr>, Error> {
    say(format_args!("This node listens on {listen} once it has been told of the others"));
    let mut line = String::new();
    std::io::stdin().read_line(&mut line).at(Path::new("/dev/stdin"))?;
    Ok(line.trim().parse::<Address>()?.resolve()?.into_iter().filter(|other| *other != listen).collect())
}

/// Until the cluster is on the disk, a founder that is started again must still be able to found it.
fn mark_once_founded(listening: &Listening, key: &Key, files: &[PathBuf]) {
    let has_view =
        || upwell_client::local_status(&listening.socket, CONTACT_TIMEOUT).is_ok_and(|it| it.status.leader.is_some());
    while !key.has_founded() && !has_view() {
        std::thread::sleep(FOUNDING_POLL_PERIOD);
    }
    if let Err(error) = files.iter().try_for_each(|file| key.as_founded().save(file)) {
        eprintln!(
            "upwell: give this node --join from now on, since it cannot note that it has founded a cluster: {error}"
        );
    }
}

/// Contacts that are down are waited for, but if all turn this node away, waiting would not help.
fn check_welcome(contacts: &[SocketAddr], key: &Key) -> Result<(), Error> {
    let answers = upwell_client::survey(contacts.iter().copied(), &Tls::new(key), Viewing::Never, CONTACT_TIMEOUT);
    let refusals = answers.iter().map(|(_, answer)| answer.err().filter(upwell_link::Error::is_mismatch));
    refusals.collect::<Option<Vec<_>>>().and_then(|mut all| all.pop()).map_or(Ok(()), |refusal| Err(refusal.into()))
}

/// A folder that has been in the cluster knows its Python and its ID itself.
fn check_newcomer(contacts: &[SocketAddr], key: &Key, python: &Python, id: Option<NodeId>) -> Result<(), Error> {
    let tls = Tls::new(key);
    let ask = |contact: &SocketAddr| upwell_client::status(*contact, &tls, Viewing::Always, CONTACT_TIMEOUT).ok();
    let view = contacts.iter().find_map(|contact| ask(contact)?.status.view);
    if let Some(other) = id.and_then(|id| view.as_ref()?.living(id)) {
        let (id, address) = (other.peer.node, other.peer.address);
        eprintln!("upwell: the cluster has a node {id} already, at {address}. This one waits until that has ended");
    }
    match view.iter().flat_map(View::living_nodes).find_map(|node| node.labels.get(PYTHON_LABEL)) {
        Some(theirs) if *theirs != python.version => {
            Err(Error::OtherPython { theirs: theirs.clone(), ours: python.version.clone() })
        }
        _ => Ok(()),
    }
}

fn common_options(args: &Node, key: Key, python: &Python) -> Options {
    let share = Share::new(&args.size, 1);
    let mut labels = args.labels.clone().unwrap_or_default();
    labels.insert(PYTHON_LABEL.to_owned(), python.version.clone());
    labels.extend(args.spot.then(|| (SPOT_LABEL.0.to_owned(), SPOT_LABEL.1.to_owned())));
    Options {
        dir: None,
        id: args.id,
        listen: (Ipv4Addr::LOCALHOST, 0).into(),
        advertise: None,
        machine: args.machine.clone().unwrap_or_else(machine::host_name),
        rack: args.rack.clone(),
        resources: if args.storage_only { Resources::default() } else { share.to_resources() },
        labels,
        found: None,
        contacts: Vec::new(),
        join: None,
        key,
        key_file: None,
        timeouts: args.timeouts.or_default(),
        store_bytes: share.store_bytes,
        worker_command: python
            .unbuffered("upwell._worker")
            .into_iter()
            .chain([" ".repeat(TITLE_BYTES).into()])
            .collect(),
        die_with: args.die_with,
    }
}

fn cluster_config(args: &args::ClusterConfig) -> ClusterConfig {
    ClusterConfig {
        durability: match args.durability.unwrap_or_default() {
            args::Durability::Disk => Durability::Disk,
            args::Durability::Memory => Durability::Memory,
        },
        copies: args.copies.unwrap_or(DEFAULT_COPIES),
        retention_s: args.retention_s.unwrap_or(DEFAULT_RETENTION_S),
        boot: Some(upwell_link::boot::this_boot()),
    }
}

fn key_and_dir(args: &Node, port: u16) -> Result<(Key, PathBuf), Error> {
    // Machines may share a home folder, and one machine may have several nodes, of several clusters.
    let dir = |suffix: &str| {
        let usual = || machine::home().join("nodes").join(format!("{}-{port}{suffix}", machine::host_name()));
        args.dir.clone().unwrap_or_else(usual)
    };
    let Some(address) = &args.join else {
        // By default the key is lost with the disk, so that a founder that has forgotten its cluster cannot reach it.
        let path = args.key_file.clone().unwrap_or_else(|| dir("").join("cluster.key"));
        if !path.exists() {
            upwell_runtime::check_folder(&dir(""))?;
            Key::generate().save(&path)?;
        }
        return Ok((Key::load(&path)?, dir("")));
    };
    let key = args.key_file.as_deref().map_or_else(|| address.key(), Key::load)?;
    if let &Address::Network { cluster: Some(theirs), .. } = address
        && theirs != key.fingerprint()
    {
        return Err(upwell_link::Error::WrongKey { ours: key.fingerprint(), theirs }.into());
    }
    let earlier = args.dir.is_none().then(|| earlier_dir(args, port, key.fingerprint())).flatten();
    let dir = earlier.unwrap_or_else(|| dir(&format!("-{}", key.fingerprint())));
    Ok((key, dir))
}

/// The one that [`key_and_dir`] has read.
fn key_file(args: &Node, key: &Key, dir: &Path) -> PathBuf {
    args.key_file.clone().unwrap_or_else(|| match args.join {
        Some(_) => std::env::var_os(KEY_FILE_VARIABLE).map_or_else(|| key.fingerprint().path(), PathBuf::from),
        None => dir.join("cluster.key"),
    })
}

/// The usual folder in which this machine has had a node of the cluster, as its founder or not. A node that chooses its
/// own port may have had another.
fn earlier_dir(args: &Node, port: u16, cluster: Fingerprint) -> Option<PathBuf> {
    let (prefix, suffix) = (format!("{}-", machine::host_name()), format!("-{cluster}"));
    let port_of = |dir: &Path| {
        let rest = dir.file_name()?.to_str()?.strip_prefix(&prefix)?;
        rest.strip_suffix(&suffix).unwrap_or(rest).parse::<u16>().ok()
    };
    let dirs = std::fs::read_dir(machine::home().join("nodes")).ok()?.flatten().map(|entry| entry.path());
    let dirs = dirs.filter_map(|dir| Some((port_of(&dir).filter(|it| *it == port || args.listen.is_none())?, dir)));
    let vacant = dirs.filter(|(_, dir)| upwell_runtime::is_vacant_folder_of(dir, cluster));
    vacant.map(|(its_port, dir)| (its_port != port, its_port, dir)).min().map(|(.., dir)| dir)
}

fn explain_joining(listening: &Listening, key: &Key, key_file: &Path, cluster_config: ClusterConfig) {
    let address = Address::new([listening.address], key);
    say(format_args!(
        "Address: {address}\n\n\
         To add a machine, copy the secret {} to it, and run there:\n\n    \
         upwell node --join {address} --key-file FILE\n\n\
         To use the cluster: upwell.init(address=\"{address}\")\n\
         A driver on another machine needs the secret too, at the same place in its home or named by {KEY_FILE_VARIABLE}.\n\
         If this node ever loses its data, restart it with --join and another node's address.",
        key_file.display()
    ));
    if cluster_config.copies > 1 {
        say("No work is accepted until a second machine has joined. For a cluster of one machine, use --copies 1.");
    }
}
