//! Has an object of an actor with pickles keep the `id` that the user's code was told, since callers may hold it.
//!
//! Until a restore that is its address. No two living objects have the same.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pyo3::prelude::*;
use upwell_interpose::Global;
use upwell_protocol::{Map, Set};

#[derive(Default)]
struct Told {
    by_address: Map<usize, usize>,
    taken: Set<usize>,
}

static TOLD: Global<Told> = Global::new(Default::default);
static ARE_KEPT: AtomicBool = AtomicBool::new(false);

#[pyclass(frozen, module = "upwell._native")]
pub struct LastingIds;

impl LastingIds {
    pub fn are_kept() -> bool {
        ARE_KEPT.load(Relaxed)
    }

    /// Whether the object there has, or would be given, another number than its address.
    pub fn is_renumbered(address: usize) -> bool {
        let told = TOLD.lock();
        told.by_address.get(&address).map_or_else(|| told.taken.contains(&address), |id| *id != address)
    }

    pub fn of(address: usize) -> usize {
        let Told { by_address, taken } = &mut *TOLD.lock();
        let free = || (address..).step_by(size_of::<u128>()).find(|id| taken.insert(*id)).expect("they have no end");
        *by_address.entry(address).or_insert_with(free)
    }
}

#[pymethods]
impl LastingIds {
    #[staticmethod]
    fn keep(by_address: Vec<(usize, usize)>) {
        ARE_KEPT.store(true, Relaxed);
        let taken = by_address.iter().map(|(_, id)| *id).collect();
        *TOLD.lock() = Told { by_address: by_address.into_iter().collect(), taken };
    }

    #[staticmethod]
    fn by_address() -> Vec<(usize, usize)> {
        TOLD.lock().by_address.iter().map(|(address, id)| (*address, *id)).collect()
    }
}
