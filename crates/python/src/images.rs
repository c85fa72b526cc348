//! Images of the whole process: see the `snapshot` crate.

use std::fs::Metadata;
use std::os::fd::{BorrowedFd, IntoRawFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::slice;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pyo3::buffer::PyUntypedBuffer;
use pyo3::exceptions::{PyRuntimeError, PyTypeError, PyValueError};
use pyo3::types::{PyBytes, PyDict};
use pyo3::{ffi, prelude::*};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use upwell_interpose::exempt;
use upwell_link::private;
use upwell_snapshot::{Captured, Declined, Hold, Index, LibraryCache, Options, Refused, Requirements, Writer};

use crate::gate::{self, Gated};

pyo3::create_exception!(upwell._native, SnapshotDeclined, PyRuntimeError, "No image was made, for the reason given.");
pyo3::create_exception!(upwell._native, ImageRefused, PyRuntimeError, "The image cannot be restored here.");

pub fn declined(py: Python, why: Declined) -> PyErr {
    let error = SnapshotDeclined::new_err(why.to_string());
    let descriptor =
        if let Declined::Descriptor { number, target, .. } = &why { Some((*number, target.as_str())) } else { None };
    let value = error.value(py);
    let described =
        value.setattr("is_passing", matches!(why, Declined::Failed(_))).and(value.setattr("descriptor", descriptor));
    let mapping = if let Declined::Mapping { path, .. } = &why { Some(path.as_str()) } else { None };
    let described = described.and(value.setattr("is_final", matches!(why, Declined::Platform(_) | Declined::Gpu(_))));
    described.and(value.setattr("mapping", mapping)).err().unwrap_or(error)
}

pub fn refused(why: Refused) -> PyErr {
    ImageRefused::new_err(why.to_string())
}

pub struct Buffers(Vec<PyUntypedBuffer>);

impl Buffers {
    pub fn of(objects: &[Bound<PyAny>]) -> PyResult<Self> {
        let buffers = objects.iter().map(PyUntypedBuffer::get).collect::<PyResult<Vec<_>>>()?;
        let are_whole = buffers.iter().all(|buffer| buffer.is_c_contiguous() && !buffer.buf_ptr().is_null());
        are_whole.then_some(Buffers(buffers)).ok_or_else(|| PyValueError::new_err("an image must be contiguous"))
    }

    pub fn slices(&self) -> Vec<&[u8]> {
        // SAFETY: each is contiguous, and stays where it is while it is exported. Callers do not write to images.
        self.0.iter().map(|it| unsafe { slice::from_raw_parts(it.buf_ptr().cast(), it.len_bytes()) }).collect()
    }
}

/// From the keywords of a capture or an output snapshot.
pub fn options_of(keywords: Option<&Bound<PyDict>>) -> PyResult<Options<'static>> {
    let mut options = Options { inherit_descriptors: vec![0, 1, 2], ..Options::default() };
    let ranges = |pairs: Vec<(usize, usize)>| pairs.into_iter().map(|(start, bytes)| start..start + bytes).collect();
    for (name, value) in keywords.into_iter().flatten() {
        match name.extract()? {
            "inherit_fds" => options.inherit_descriptors = value.extract()?,
            "leave_fds" => options.leave_descriptors = value.extract()?,
            "locked_fds" => options.locked_descriptors = value.extract()?,
            "updated_files" => options.updated_files = value.extract()?,
            "copied_files" => options.copied_files = value.extract()?,
            "removed_files" => options.removed_files = value.extract()?,
            "leave_threads" => options.leave_threads = value.extract()?,
            "leave_mappings" => options.leave_mappings = value.extract()?,
            "cache_mappings" => options.cache_mappings = value.extract()?,
            "copy_ranges" => options.copy_ranges = ranges(value.extract()?),
            "unchanged_ranges" => options.unchanged_ranges = ranges(value.extract()?),
            "max_delta_bytes" => options.max_delta_bytes = value.extract()?,
            "awaits_reference" => options.awaits_reference = value.extract()?,
            "carried_sockets" => options.carried_sockets = value.extract()?,
            "holds_children" => options.hold = if value.extract()? { Hold::Traced } else { Hold::None },
            "carries_children" => options.carries_children = value.extract()?,
            "is_last_resort" => options.is_last_resort = value.extract()?,
            "carries_sockets" => options.carries_sockets = value.extract()?,
            "frames" => {
                let tops = crate::frames::current_frames(value.py())?;
                value.cast::<PyDict>()?.update(tops.cast::<PyDict>()?.as_mapping())?;
            }
            other => return Err(PyTypeError::new_err(format!("images have no option {other}"))),
        }
    }
    Ok(options)
}

#[pyfunction]
#[pyo3(signature = (out_fd, *, earlier = vec![], gated = None, **options))]
pub fn capture_image<'py>(
    py: Python<'py>,
    out_fd: u16,
    earlier: Vec<Bound<PyAny>>,
    gated: Gated,
    options: Option<&Bound<'py, PyDict>>,
) -> PyResult<Bound<'py, PyAny>> {
    let earlier = Buffers::of(&earlier)?;
    let options = Options { earlier: earlier.slices(), ..options_of(options)? };
    let process = std::process::id();
    let awaits_reference = options.awaits_reference;
    // SAFETY: the caller keeps the file open for the call, and answers for what it leaves out.
    let take = |options: &Options| unsafe { upwell_snapshot::capture(BorrowedFd::borrow_raw(out_fd.into()), options) };
    let captured =
        gate::capture(gated, options, take, |it| if let Captured::Resumed(it) = it { Some(it) } else { None })?;
    match captured.map_err(|why| declined(py, why))? {
        Captured::Writing(writer) => {
            let (pause_s, descriptor) = (writer.pause().as_secs_f64(), writer.descriptor());
            let writer = ImageWriter { writer: Some(writer), reference: None, pause_s, descriptor, awaits_reference };
            Ok(Bound::new(py, writer)?.into_any())
        }
        Captured::Resumed(resumed) => Ok(Bound::new(py, Resumed::of(py, resumed, process))?.into_any()),
    }
}

/// Before 3.12, asyncio notes the process in which a thread's loop began to run, and in any other says that none is.
fn keep_event_loops_running(py: Python, old_process: u32) {
    #[repr(C)]
    struct RunningLoopHolder {
        header: ffi::PyObject,
        event_loop: *mut ffi::PyObject,
        process: u32,
    }

    // SAFETY: the C library has such a function. In a worker a stand-in has its place, which gives the PID that it
    // always has.
    let getpid: extern "C" fn() -> u32 =
        unsafe { std::mem::transmute(libc::dlsym(libc::RTLD_DEFAULT, c"getpid".as_ptr())) };
    if py.version_info() >= (3, 12) || getpid() != std::process::id() {
        return;
    }
    // SAFETY: with the interpreter's lock, these versions let a thread take another's state for a moment, and remove
    // none meanwhile. Only a holder is kept under that key, and it has had this layout since 3.7.
    unsafe {
        let mut thread = ffi::PyInterpreterState_ThreadHead(ffi::PyInterpreterState_Get());
        while !thread.is_null() {
            let own = ffi::PyThreadState_Swap(thread);
            let locals = ffi::PyThreadState_GetDict();
            ffi::PyThreadState_Swap(own);
            let holder = (!locals.is_null())
                .then(|| ffi::PyDict_GetItemString(locals, c"__asyncio_running_event_loop__".as_ptr()));
            let holder = holder.filter(|it| {
                !it.is_null() && (*ffi::Py_TYPE(*it)).tp_basicsize as usize == size_of::<RunningLoopHolder>()
            });
            if let Some(holder) =
                holder.map(|it| &mut *it.cast::<RunningLoopHolder>()).filter(|it| it.process == old_process)
            {
                holder.process = std::process::id();
            }
            thread = ffi::PyThreadState_Next(thread);
        }
    }
}

#[pyclass(module = "upwell._native")]
pub struct ImageWriter {
    writer: Option<Writer>,
    /// The writer reads it in the node's store, so it stays on loan.
    reference: Option<Py<PyAny>>,
    #[pyo3(get)]
    pause_s: f64,
    #[pyo3(get)]
    awaits_reference: bool,
    descriptor: RawFd,
}

#[pymethods]
impl ImageWriter {
    fn fileno(&self) -> RawFd {
        self.descriptor
    }

    fn poll(&mut self, py: Python) -> PyResult<Option<Written>> {
        let is_busy = self.writer.is_some() && {
            // SAFETY: the writer keeps it open.
            let outcome = unsafe { BorrowedFd::borrow_raw(self.descriptor) };
            poll(&mut [PollFd::new(&outcome, PollFlags::IN)], Some(&Timespec::default())).unwrap_or(0) == 0
        };
        if is_busy { Ok(None) } else { self.wait(py).map(Some) }
    }

    fn give_reference(&mut self, py: Python, image: Bound<PyAny>) -> PyResult<()> {
        self.reference.get_or_insert_with(|| image.clone().unbind());
        let image = Buffers::of(slice::from_ref(&image))?;
        let image = image.slices()[0];
        py.detach(|| self.writer.iter_mut().for_each(|writer| writer.give_reference(image)));
        Ok(())
    }

    fn wait(&mut self, py: Python) -> PyResult<Written> {
        let writer = self.writer.take().ok_or_else(|| PyValueError::new_err("its outcome has been taken"))?;
        let _reference = self.reference.take();
        let written = py.detach(|| writer.wait()).map_err(|why| declined(py, why))?;
        Written::read(py, &written.index, written.cpu.as_secs_f64())
    }
}

#[pyclass(module = "upwell._native", frozen, get_all)]
pub struct Written {
    id: Py<PyBytes>,
    needs: Vec<Py<PyBytes>>,
    index: Py<PyBytes>,
    requirements: Py<PyBytes>,
    size: usize,
    memory_bytes: usize,
    cpu_s: f64,
}

impl Written {
    fn read(py: Python, image: &[u8], cpu_s: f64) -> PyResult<Self> {
        let index = Index::read(image).map_err(refused)?;
        let bytes = |bytes: &[u8]| PyBytes::new(py, bytes).unbind();
        Ok(Written {
            id: bytes(&index.id().0),
            needs: index.needs().iter().map(|id| bytes(&id.0)).collect(),
            index: bytes(&image[image.len() - index.index_bytes()..]),
            requirements: bytes(&index.requirements().encode()),
            size: index.image_bytes(),
            memory_bytes: index.memory_bytes(),
            cpu_s,
        })
    }
}

#[pyfunction]
pub fn links_of<'py>(py: Python<'py>, delta: Bound<'py, PyAny>) -> PyResult<Option<[Bound<'py, PyBytes>; 2]>> {
    let links = upwell_snapshot::links_of(Buffers::of(&[delta])?.slices()[0]);
    Ok(links.map(|(earlier, own)| [earlier, own].map(|it| PyBytes::new(py, &it))))
}

#[pyfunction]
pub fn have_same_needs(one: &[u8], other: &[u8]) -> bool {
    let both = || Requirements::decode(one).ok().zip(Requirements::decode(other).ok());
    one == other || both().is_some_and(|(one, other)| one.are_like(&other))
}

#[pyclass(module = "upwell._native", frozen, get_all)]
pub struct Resumed {
    note: Py<PyBytes>,
    fds: Vec<RawFd>,
    attachments: Vec<Vec<u8>>,
}

impl Resumed {
    pub fn of(py: Python, resumed: upwell_snapshot::Resumed, old_process: u32) -> Self {
        upwell_recorder::restored_threads::hold_at_calls(py);
        keep_event_loops_running(py, old_process);
        let fds = resumed.descriptors.into_iter().map(IntoRawFd::into_raw_fd).collect();
        Resumed { note: PyBytes::new(py, &resumed.note).unbind(), fds, attachments: resumed.attachments }
    }
}

#[pyfunction]
pub fn image_index(image: Bound<PyAny>) -> PyResult<Written> {
    Written::read(image.py(), Buffers::of(slice::from_ref(&image))?.slices()[0], 0.0)
}

/// When the file was made, if its file system says.
#[pyfunction]
pub fn birth_ns(fd: u32) -> Option<u128> {
    let born = std::fs::metadata(format!("/proc/self/fd/{fd}")).ok()?.created().ok()?;
    Some(born.duration_since(std::time::UNIX_EPOCH).ok()?.as_nanos())
}

/// It outlasts a restart of the machine, which is when an upgrade is likeliest to tell.
fn library_cache_folder() -> Option<PathBuf> {
    let folder = private::scratch(Path::new("/var/tmp"), "libraries");
    // That looks at each entry, which would take longer than an output snapshot. Nobody else can add any while it stays
    // private.
    static WAS_CHECKED: AtomicBool = AtomicBool::new(false);
    let is_own = |it: Metadata| (it.uid(), it.mode() & 0o777) == (rustix::process::geteuid().as_raw(), 0o700);
    let is_private = WAS_CHECKED.load(Relaxed) && folder.symlink_metadata().is_ok_and(is_own);
    let is_usable = is_private || private::open_folder(&folder).is_ok();
    WAS_CHECKED.store(is_usable, Relaxed);
    is_usable.then_some(folder)
}

#[pyfunction]
#[pyo3(signature = (requirements, substitutes = vec![]))]
pub fn image_lacks(py: Python, requirements: &[u8], substitutes: Vec<(PathBuf, PathBuf)>) -> PyResult<Vec<String>> {
    let needed = Requirements::decode(requirements).map_err(refused)?.with_substitutes(&substitutes);
    Ok(py.detach(|| needed.lacking(library_cache_folder().as_deref().map(LibraryCache))))
}

#[pyfunction]
pub fn image_libraries(requirements: &[u8]) -> PyResult<Vec<PathBuf>> {
    Ok(Requirements::decode(requirements).map_err(refused)?.libraries().map(PathBuf::from).collect())
}

#[pyfunction]
pub fn is_library_of_image(requirements: &[u8], library: PathBuf, copy: PathBuf) -> PyResult<bool> {
    Ok(Requirements::decode(requirements).map_err(refused)?.is_copy(&library, &copy))
}

#[pyfunction]
pub fn cache_libraries(py: Python, requirements: &[u8]) -> PyResult<()> {
    let needed = Requirements::decode(requirements).map_err(refused)?;
    py.detach(|| exempt(|| library_cache_folder().map(|folder| needed.cache_all(LibraryCache(&folder)))));
    Ok(())
}

#[pyfunction]
#[pyo3(signature = (images, deltas = vec![], *, is_on_disk = false))]
pub fn try_image(py: Python, images: Vec<Bound<PyAny>>, deltas: Vec<Bound<PyAny>>, is_on_disk: bool) -> PyResult<f64> {
    let swap = exempt(|| is_on_disk.then(upwell_link::memory::disk_file)).transpose()?;
    let (images, deltas) = (Buffers::of(&images)?, Buffers::of(&deltas)?);
    // SAFETY: images come from the cluster, as the code that a worker runs does.
    let trial = exempt(|| unsafe { upwell_snapshot::try_restore(&images.slices(), &deltas.slices(), swap.as_ref()) })
        .map_err(refused)?;
    // Only now may other threads go on. One that had closed a locked file could not have opened it again.
    py.detach(|| trial.wait()).map(|cpu| cpu.as_secs_f64()).map_err(refused)
}

#[pyfunction]
#[pyo3(signature = (images, note = &[][..], pass_fds = vec![], substitutes = vec![], deltas = vec![]))]
pub fn restore_image(
    images: Vec<Bound<PyAny>>,
    note: &[u8],
    pass_fds: Vec<u16>,
    substitutes: Vec<(PathBuf, PathBuf)>,
    deltas: Vec<Bound<PyAny>>,
) -> PyResult<()> {
    let pass: Vec<RawFd> = pass_fds.into_iter().map(RawFd::from).collect();
    let (images, deltas, folder) = (Buffers::of(&images)?, Buffers::of(&deltas)?, library_cache_folder());
    upwell_interpose::disarm();
    // SAFETY: as for `try_image`.
    let Err(why) = unsafe {
        upwell_snapshot::restore(
            &images.slices(),
            &deltas.slices(),
            folder.as_deref().map(LibraryCache),
            &substitutes,
            note,
            &pass,
        )
    };
    upwell_interpose::arm();
    Err(refused(why))
}

/// Changes what Python calls for a signal, and not what the kernel does with it, which a library may have set since.
#[pyfunction]
pub fn replace_signal_handler(number: i32, handler: &Bound<PyAny>) -> PyResult<()> {
    let mut action = std::mem::MaybeUninit::uninit();
    // SAFETY: it only fills in `action`.
    let is_known = unsafe { libc::sigaction(number, std::ptr::null(), action.as_mut_ptr()) } == 0;
    let outcome = handler.py().import("_signal")?.call_method1("signal", (number, handler));
    if is_known {
        // SAFETY: this was the signal's action a moment ago.
        unsafe { libc::sigaction(number, action.as_ptr(), std::ptr::null_mut()) };
    }
    outcome.map(drop)
}
