"""In the script's process: waits at an error that nothing is ready for, and hands the function's run over."""

from __future__ import annotations

import contextlib
import functools
import inspect
import sys
import threading
import traceback
from collections.abc import Callable
from types import CellType, CodeType, FrameType, FunctionType
from typing import Any

from upwell._commands import handled_errors
from upwell._commands.reentry import places, repeats, rewriting
from upwell._commands.reentry.effects import Effects
from upwell._core.pauses import Path, Place
from upwell._core.process import process
from upwell._core.sources import importer
from upwell._worker.steps.successors import codes_in
from upwell.exceptions import NondeterminismError, RayError, SessionLost

_sources: dict[int, tuple[CodeType, bytes | str]] = {}
"""Of all the user's code in this process, by its `id`. A frame may outlast several edits of its file."""
_INLINE = "<listcomp>", "<setcomp>", "<dictcomp>"
"""They are parts of their statement, and from Python 3.12 on have no frame."""
_SUSPENDING = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
_catchers_in = functools.cache(handled_errors.catchers_in)


def begin(script: str) -> None:
    def compile_own(source: bytes | str, file: str) -> CodeType:
        return _noted(rewriting.compiled(source, file, is_script=file == script), source)

    importer.compile_own = compile_own


def _noted(code: CodeType, source: bytes | str) -> CodeType:
    _sources.update((id(it), (it, source)) for it in (code, *codes_in(code)))
    return code


def hold(
    names: tuple[str, ...],
    path: Path,
    last_line: int,
    closure: FunctionType | None,
    listed: list[Any],
    unused: repeats.Left | None,
) -> Callable[[], Any] | None:
    """Returns the rest of its caller, or None if the error is to take its course."""
    frame, error = sys._getframe(1), sys.exc_info()[1]
    is_scripts = process.is_script and threading.current_thread() is threading.main_thread()
    if not (is_scripts and process.mender and isinstance(error, Exception) and id(frame.f_code) in _sources):
        return None
    if not _can_begin_again(error, last_line) or _will_be_caught(error, frame):
        return None
    file, (_, source) = frame.f_code.co_filename, _sources[id(frame.f_code)]
    cells = dict(zip(closure.__code__.co_freevars, closure.__closure__ or (), strict=True)) if closure else {}

    def assign(name: str, value: Any) -> None:
        if name in cells:
            cells[name].cell_contents = value
        else:
            frame.f_globals[name] = value
            cells.update({name: CellType(value)} if closure else {})

    done, callees = repeats.callees_apart(listed)
    effects = Effects(lambda code: _sources.get(id(code), (code, None))[1])
    within = list(repeats.deeds_within(error, done, callees, effects))
    done = repeats.without_failures(done) if isinstance(error, RayError) else done
    variables = frame.f_globals | {name: _content(cell) for name, cell in cells.items()}
    failed, *later = places.block_at(places.scope_of(places.parse(source), names), path)
    deeds = (
        *repeats.deeds_in(done, callees, variables, effects),
        *repeats.iterators_given_by(failed, done, variables),
        *within,
    )
    if not process.mender.hold_script(error, Place(file, source, names, path, deeds), assign):
        return None
    left = repeats.Left((it for it in (*done, *(unused or ())) if it[1:]), unused.later if unused else later)
    edited = process.mender.edited_source(file) or source
    try:
        old, new = (places.scope_of(places.parse(it), names) for it in (source, edited))
        source, path = edited, places.follow(old, new, path)[0]
    except places.LostError as why:  # It has been forced.
        print(f"upwell: {'.'.join(names) or file} goes on as it was; {why}", file=sys.stderr)
    code = _noted(rewriting.rest_of(source, file, names, path, cells, left.later), source)
    values = {name: _content(cell) for name, cell in cells.items()} if closure else frame.f_globals
    for name in (f"{rewriting.PREFIX}{depth}" for depth in range(len(path) - 1)):
        if isinstance(values.get(name), contextlib.ExitStack):
            assign(name, values[name].pop_all())
    if not closure:
        frame.f_globals[repeats.LEFT] = left
        return functools.partial(exec, code, frame.f_globals)
    cells[repeats.LEFT] = CellType(left)
    shared = tuple(cells.setdefault(name, CellType()) for name in code.co_freevars)
    first = frame.f_code.co_varnames[0] if frame.f_code.co_argcount else ""
    instance = values.get(first)
    return functools.partial(FunctionType(code, frame.f_globals, rewriting.REST, None, shared), instance)


def _content(cell: CellType) -> Any:
    with contextlib.suppress(ValueError):
        return cell.cell_contents


def _can_begin_again(error: Exception, last_line: int) -> bool:
    """Not if the error has ended a generator, a coroutine, or a function that would submit its work a second time."""
    (_, line), *inner = traceback.walk_tb(error.__traceback__)
    assert process.mender is not None
    codes = [frame.f_code for frame, _ in inner if id(frame.f_code) in _sources]
    return (
        line <= last_line
        and not isinstance(error, StopIteration | SessionLost | NondeterminismError)
        and not any(it.co_flags & _SUSPENDING and not it.co_name.startswith("<") for it in codes)
        and not any(rewriting.REST in it.co_varnames for it in codes)
        and not any(process.mender.has_waited_in(frame) for frame, _ in inner if frame.f_code.co_name not in _INLINE)
    )


def _will_be_caught(error: Exception, frame: FrameType | None) -> bool:
    """By the user's source. A doubt counts as yes."""
    names = {kind.__name__ for kind in type(error).__mro__}
    while frame:
        if known := _sources.get(id(frame.f_code)):
            for scope, lines, classes in _catchers_in(known[1]):
                is_within = scope == frame.f_code.co_name and frame.f_lineno in lines
                if is_within and (classes is None or not classes.isdisjoint(names)):
                    return True
        frame = frame.f_back
    return False
