//! Where a submission is made from, as a hash of the stack. It is stored, so no change to the engine may change it.
//!
//! The engine's own frames are left out, but for those that format 35 counted. These count as the lines that they had.

use std::sync::Arc;

use pyo3::{ffi, intern, prelude::*};
use upwell_client::Site;

use super::codes::{self, CodeFacts};

/// A function's name, what it calls, and its line in format 35. The first that fits is taken.
///
/// What it calls is the next function on the stack, or a dot and the submission's label. If it is empty, anything fits.
type Pin = (&'static str, &'static str, i64);

/// By the name that each module has now. Nothing is ever added.
const PINS: &[(&str, &[Pin])] = &[
    (
        "upwell._remote.method",
        &[("remote", "admit", 110), ("remote", "", 58), ("remote_many", "", 62), ("admit", "", 95)],
    ),
    ("upwell.remote_function", &[("remote", "", 51), ("remote_many", "", 55)]),
    ("upwell.actor", &[("remote", "", 74), ("_create", "", 127), ("_end_if_named", "", 277)]),
    ("upwell._core.submission", &[("_remote", "", 125), ("submit_many", "", 136), ("<listcomp>", "", 136)]),
    ("upwell._core.recording", &[("call", "", 66)]),
    ("upwell._remote.interface", &[("<lambda>", "", 35)]),
    (
        "upwell._commands.script",
        &[
            ("run_submitted_script", "", 78),
            ("_execute", "_report", 357),
            ("_execute", "", 353),
            ("_report", "", 370),
            ("end_in_order", "_shutdown", 112),
            ("end_in_order", "", 113),
        ],
    ),
    ("upwell._as_ray.key_value", &[("ask", "", 40)]),
    (
        "ray.experimental.internal_kv",
        &[
            ("_internal_kv_get", "", 19),
            ("_internal_kv_exists", "", 23),
            ("_internal_kv_put", "", 27),
            ("_internal_kv_del", "", 31),
            ("_internal_kv_list", "", 35),
        ],
    ),
    ("ray.util.state", &[("get_actor", "", 25)]),
    ("upwell.testing", &[("check_replay", ".replay", 71), ("check_replay", "", 67)]),
    ("upwell.util.placement_group", &[("ready", "", 67), ("placement_group", "", 154)]),
    ("upwell.util.helpers", &[("map_unordered", "", 40)]),
    ("upwell.util.joblib.ray_backend", &[("submit", "", 105), ("joblib_batch", "", 154), ("<listcomp>", "", 154)]),
    (
        "upwell.util.executor",
        &[
            ("submit", "", 96),
            ("map", "._apply_to_each", 114),
            ("map", "", 111),
            ("_fill_place", "", 139),
            ("_settle", "", 161),
            ("_apply", "", 181),
            ("_apply_to_each", "", 185),
        ],
    ),
    (
        "upwell.util.queue",
        &[
            ("__init__", "", 42),
            ("qsize", "", 45),
            ("empty", "", 50),
            ("full", "", 53),
            ("put", ".offer", 59),
            ("put", "", 60),
            ("put_async", ".offer", 65),
            ("put_async", "", 66),
            ("get", ".await_item", 76),
            ("get", "", 73),
            ("get_async", ".await_item", 85),
            ("get_async", "", 82),
            ("_taking", ".take", 91),
            ("_taking", "", 96),
            ("put_nowait", "", 100),
            ("get_nowait", "", 103),
            ("put_nowait_batch", "", 109),
            ("get_nowait_batch", "", 117),
            ("shutdown", "", 122),
        ],
    ),
    (
        "upwell.util.actor_pool",
        &[
            ("map", "", 37),
            ("map_unordered", "", 41),
            ("submit", "", 48),
            ("get_next", "_timed_out", 59),
            ("get_next", "", 60),
            ("get_next_unordered", "_timed_out", 67),
            ("get_next_unordered", "", 68),
            ("push", "", 81),
            ("_map", "_retire", 85),
            ("_map", "", 87),
            ("results", "", 91),
            ("_timed_out", "", 103),
            ("_retire", "", 108),
            ("_employ", "", 114),
        ],
    ),
    (
        "upwell.util.multiprocessing.pool",
        &[
            ("run", "", 60),
            ("__init__", ".__ray_ready__", 109),
            ("__init__", "", 108),
            ("<listcomp>", ".__ray_ready__", 109),
            ("<listcomp>", "", 108),
            ("apply", "", 112),
            ("apply_async", "", 126),
            ("map", "", 130),
            ("map_async", "", 140),
            ("starmap", "", 143),
            ("starmap_async", "", 158),
            ("imap", "", 162),
            ("imap_unordered", "", 167),
            ("close", "", 175),
            ("<genexpr>", "", 219),
            ("_submit", "_retire", 228),
            ("_submit", ".run", 231),
            ("_submit", "", 229),
            ("_retire", "", 238),
        ],
    ),
    ("upwell.util.multiprocessing.results", &[("__init__", "", 144), ("next", "", 162), ("_await_any", "", 175)]),
    (
        "upwell.util.gymnasium",
        &[
            ("__init__", ".describe", 55),
            ("__init__", "", 52),
            ("<listcomp>", "._Host", 52),
            ("<listcomp>", "", 128),
            ("reset", "", 70),
            ("step", "", 74),
            ("step_async", "", 78),
            ("call", "", 93),
            ("get_attr", "", 96),
            ("set_attr", "", 101),
            ("render", "", 104),
            ("np_random", "", 108),
            ("np_random_seed", "", 112),
            ("close_extras", "", 116),
            ("_submit", "", 128),
            ("_ask", "", 131),
        ],
    ),
];

#[derive(Clone, Copy)]
enum Author {
    Worker,
    Engine(&'static [Pin]),
    Other,
}

static FUNCTIONS: CodeFacts<(Arc<str>, Author)> = CodeFacts::new();

/// The function and the line of each frame, as far as the worker's own, by which it ran the user's code.
///
/// Those of the worker that lie above these do not count, since only some processes have a wrapper around a submission.
pub fn users_stack(py: Python, label: &str) -> PyResult<u64> {
    let (mut stack, mut inner) = (Site(0), None::<Arc<str>>);
    for frame in codes::stack(py) {
        let (function, author) = FUNCTIONS.of(&frame, |code| {
            let module = frame.getattr(intern!(py, "f_globals"))?.get_item(intern!(py, "__name__")).ok();
            let module = module.as_ref().and_then(|name| name.extract::<&str>().ok()).unwrap_or_default();
            let author = match pins_of(module) {
                _ if module.starts_with("upwell._worker") => Author::Worker,
                pins => pins.map_or(Author::Other, Author::Engine),
            };
            Ok((code.getattr(intern!(py, "co_name"))?.extract::<&str>()?.into(), author))
        })?;
        let line = match author {
            Author::Worker if stack == Site(0) => continue,
            Author::Worker => break,
            Author::Engine(pins) => pinned_line(pins, &function, inner.as_deref().unwrap_or(""), label).map(Some),
            Author::Other => {
                // SAFETY: it is a frame.
                let line = unsafe { ffi::PyFrame_GetLineNumber(frame.as_ptr().cast()) };
                Some((line >= 0).then_some(line.into()))
            }
        };
        if let Some(line) = line {
            stack = Site::of(&(stack, &*function, line));
            inner = Some(function);
        }
    }
    Ok(stack.0)
}

/// `None` unless the module is the engine's.
fn pins_of(module: &str) -> Option<&'static [Pin]> {
    let pins = PINS.iter().find(|(name, _)| *name == module).map(|(_, pins)| *pins);
    pins.or_else(|| module.starts_with("upwell.").then_some(&[]))
}

fn pinned_line(pins: &[Pin], function: &str, callee: &str, label: &str) -> Option<i64> {
    let fits = |calls: &str| calls.is_empty() || calls == callee || calls.strip_prefix('.') == Some(label);
    pins.iter().find(|(name, calls, _)| *name == function && fits(calls)).map(|(.., line)| *line)
}
