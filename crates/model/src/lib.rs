//! Model checks of the protocols that keep answers right. Nothing here is shipped.
//!
//! - [`replication`] is written by hand after `store::copies` and the coordinator's `plan::shards`.
//! - [`calls`] drives the real `store::tables`, under a small stand-in for the node.
//! - [`recovery`] is written by hand after the coordinator's round for a Raft group that has lost its majority.
//! - [`succession`] drives the real rules for who may hold that round, as Raft groups change and disks go bad.
//!
//! Each says what it leaves out. A check visits every state within the bounds that its test gives, and says nothing
//! of larger clusters or longer runs. The second model assumes what the first shows: that a saved record stays.

pub mod calls;
pub mod recovery;
pub mod replication;
pub mod succession;

use std::{fmt::Debug, hash::Hash, sync::Mutex};

use stateright::{Checker, Expectation, HasDiscoveries, Model};

const THREADS: usize = 4;

/// Held during a search, so that tests that run side by side take no more than [`THREADS`] cores between them.
static SEARCH: Mutex<()> = Mutex::new(());

/// What the checker needs of a model.
pub trait Checkable:
    Model<State: Clone + Debug + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq> + Send + Sync + 'static
{
}

impl Checkable for calls::Calls {}
impl Checkable for recovery::Recovery {}
impl Checkable for replication::Replication {}
impl Checkable for succession::Succession {}

/// Visits every state. Panics with the steps to one that breaks a promise, or if none shows one of the `situations`.
pub fn assert_sound<M: Checkable>(model: M, situations: &[&'static str]) {
    let _alone = SEARCH.lock();
    let checker = model.checker().threads(THREADS).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    for promise in checker.model().properties().iter().filter(|property| property.expectation == Expectation::Always) {
        if let Some(path) = checker.discovery(promise.name) {
            panic!("it is not true that {}: {:?}", promise.name, path.into_actions());
        }
    }
    for situation in situations {
        assert!(checker.discovery(situation).is_some(), "the search never came to a state where {situation}");
    }
    println!("{} states", checker.unique_state_count());
}

/// Panics unless some state breaks the promise.
pub fn assert_broken<M: Checkable>(model: M, promise: &'static str) {
    let _alone = SEARCH.lock();
    let checker = model.checker().threads(THREADS).finish_when(HasDiscoveries::AnyOf([promise].into()));
    let path = checker.spawn_bfs().join().discovery(promise);
    println!("{:?}", path.unwrap_or_else(|| panic!("it is still true that {promise}")).into_actions());
}
