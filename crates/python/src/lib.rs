//! `upwell._native`. Its contract, and the documentation of each call, is `python/upwell/_native.pyi`.

mod batch;
mod caller;
mod capturer;
mod driver_gate;
mod frames;
mod gate;
mod heap;
mod images;
mod jobs;
mod leftovers;
mod order;
mod outline;
mod output_snapshots;
mod payload;
mod pinned_io;
mod placement;
mod refs;
mod script;
mod sealing;
mod session;
mod spotter;
mod task_context;
mod template;
mod text;
mod title;
mod tracing;

use pyo3::prelude::*;

// A task costs dozens of small allocations, on which the system's allocator spent a seventh of the time.
#[global_allocator]
static ALLOCATOR: upwell_snapshot::Allocator<upwell_runtime::Allocator> =
    upwell_snapshot::Allocator(upwell_runtime::Allocator);

// The open session is found through a global that only the interpreter's lock keeps a fork away from.
#[pymodule(gil_used = true)]
mod _native {
    use std::os::fd::{IntoRawFd, RawFd};
    use std::{ffi::OsString, io, path::PathBuf};

    use pyo3::{exceptions::PyConnectionError, prelude::*};
    use rustix::process::{PTracer, Pid, Signal, set_parent_process_death_signal, set_ptracer};

    #[pymodule_export]
    use upwell_recorder::{
        claims::{claim_file, has_only_changes_of, keep_claims, take_brief_locks},
        files::{
            ChildChanges, ChildMaps, CoveredChanges, FileEntry, OwnFiles, descriptors::inode_of, loans::Borrowing,
            mapped::ProtectedMaps,
        },
        host::{SessionLost, ShardQuarantinedError, exit_as_c_does, memory_file, run_c_exit_handlers},
        inputs::{
            ClockReader, GeneratorGuard, InputLog, LastingIds, LockOrder, Recorder, Shim, Sites, StepInputStream,
            Variables, append_runs::AppendRun, continue_cpu_clocks, hash_by_number, hash_none_by_constant,
            number_plain_objects, watch_cache_fills,
        },
        nondeterminism::{Nondeterminism, races::Races},
        preemption::{die_with_children, trap_warnings},
        restored_threads::release_restored_threads,
        sets::{lay_out_set, set_layout},
        simple::{pickle_simple, unpickle_all, unpickle_simple},
        task_turns::{TaskTurns, waits::WaitMethod},
        traps::trap_interrupt,
    };

    #[pymodule_export]
    use crate::{
        batch::Batch,
        caller::Caller,
        capturer::{Capturer, Holdings},
        driver_gate::start_driver_gate,
        driver_gate::write_past_driver_gate,
        frames::current_frames,
        gate::Gate,
        heap::find_objects,
        images::{
            ImageRefused, ImageWriter, Resumed, SnapshotDeclined, Written, birth_ns, cache_libraries, capture_image,
            have_same_needs, image_index, image_lacks, image_libraries, is_library_of_image, links_of,
            replace_signal_handler, restore_image, try_image,
        },
        jobs::JobNotes,
        leftovers::Leftovers,
        order::{Checkpoint, PastTurns, Restore, Run, ShutdownHook},
        outline::Outline,
        output_snapshots::{Delta, OpenDescriptor, OutputSnapshotter, open_descriptors, read_without_yielding},
        payload::{Failure, digest, stand_in},
        refs::{ObjectRef, adopt},
        script::Spooler,
        sealing::{seal, unseal},
        session::Session,
        spotter::{Spotter, address_of, past_scalars},
        task_context::TaskContext,
        template::Template,
        tracing::Tracer,
    };

    /// As it is loaded, the allocator turns huge pages off for the whole process and its children. From Linux 6.18 on,
    /// memory that asks for them can still have them, as NumPy's large arrays do.
    #[pymodule_init]
    fn allow_advised_huge_pages(_module: &Bound<PyModule>) -> PyResult<()> {
        const EXCEPT_ADVISED: libc::c_ulong = 1 << 1;
        // SAFETY: it only sets a flag of the process.
        unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, 1_u64, EXCEPT_ADVISED, 0_u64, 0_u64) };
        Ok(())
    }

    #[pyfunction]
    fn main(py: Python, argv: Vec<OsString>, launcher: PathBuf) -> PyResult<i32> {
        let executable = py.import("sys")?.getattr("executable")?.extract()?;
        let version = py.import("sys")?.getattr("version_info")?;
        let version = format!("{}.{}", version.get_item(0)?, version.get_item(1)?);
        let python = upwell_cli::Python { executable, launcher, version };
        Ok(py.detach(|| upwell_cli::main(argv, python)))
    }

    #[pyfunction]
    fn scratch_folder(shared: PathBuf, kind: &str) -> io::Result<OsString> {
        let folder = upwell_link::private::scratch(&shared, kind);
        upwell_link::private::open_folder(&folder).map(|_| folder.into())
    }

    #[pyfunction]
    fn make_private_folder(folder: PathBuf) -> io::Result<()> {
        upwell_link::private::open_folder(&folder).map(drop)
    }

    #[pyfunction]
    fn working_folder() -> io::Result<OsString> {
        std::env::current_dir().map(PathBuf::into_os_string)
    }

    #[pyfunction]
    fn running_here() -> Option<String> {
        upwell_cli::running_here()
    }

    #[pyfunction]
    fn sampled_spans(py: Python, address: &str) -> PyResult<String> {
        let spans = py.detach(|| upwell_watch::listing::spans_as_json(&address.parse()?));
        spans.map_err(|error| PyConnectionError::new_err(error.to_string()))
    }

    #[pyfunction]
    #[pyo3(signature = (address, things, driver=None))]
    fn listing(py: Python, address: &str, things: &str, driver: Option<&str>) -> PyResult<String> {
        let driver = driver.map(upwell_recorder::ids::parse_id).transpose()?;
        let rows = py.detach(|| upwell_watch::listing::as_json(&address.parse()?, things, driver));
        rows.map_err(|error| PyConnectionError::new_err(error.to_string()))
    }

    #[pyfunction]
    fn locate<'py>(
        py: Python<'py>,
        id: &[u8],
        address: &str,
        key_file: Option<std::path::PathBuf>,
    ) -> PyResult<Bound<'py, PyAny>> {
        use pyo3::IntoPyObjectExt;
        use upwell_watch::{Line, Whereabouts};

        let id = upwell_recorder::ids::id_from(id)?;
        let ask = || {
            let address: upwell_link::Address = address.parse()?;
            let key = key_file.map_or_else(|| address.key(), |it| upwell_link::Key::load(&it))?;
            upwell_watch::locate(&mut Line::new(address.resolve()?, &key), id)
        };
        match py
            .detach(|| upwell_interpose::exempt(ask))
            .map_err(|error| PyConnectionError::new_err(error.to_string()))?
        {
            Whereabouts::Placed { node, machine, has_worker } => {
                (node.to_string(), machine, has_worker).into_bound_py_any(py)
            }
            other => matches!(other, Whereabouts::Unknown).into_bound_py_any(py),
        }
    }

    #[pyfunction]
    fn allow_tracing_by(pid: i32) {
        // This fails only where the kernel has no such restriction.
        _ = Pid::from_raw(pid).map(|pid| set_ptracer(PTracer::ProcessID(pid)));
    }

    #[pyfunction]
    fn free_memory_bytes() -> u64 {
        upwell_link::memory::usage().map_or(u64::MAX, |usage| usage.free_bytes())
    }

    #[pyfunction]
    fn few_random_bytes(py: Python<'_>, size_bytes: u8) -> PyResult<Bound<'_, pyo3::types::PyBytes>> {
        // So few are never cut short.
        let fill = |room: &mut [u8]| rustix::rand::getrandom(room, rustix::rand::GetRandomFlags::empty());
        pyo3::types::PyBytes::new_with(py, size_bytes.into(), |room| {
            Ok(upwell_interpose::exempt(|| rustix::io::retry_on_intr(|| fill(room)))
                .map(drop)
                .map_err(io::Error::from)?)
        })
    }

    #[pyfunction]
    fn release_memory() {
        upwell_runtime::Allocator::collect(true);
    }

    #[pyfunction]
    fn disk_file() -> io::Result<RawFd> {
        upwell_link::memory::disk_file().map(IntoRawFd::into_raw_fd)
    }

    #[pyfunction]
    fn die_with_parent() -> io::Result<()> {
        Ok(set_parent_process_death_signal(Some(Signal::KILL))?)
    }
}
