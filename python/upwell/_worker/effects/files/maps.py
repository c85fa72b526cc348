"""Files that are written through a memory map. No system call shows those writes, so a re-run would find its own there.

Such a map is protected, and its stores wait for an output snapshot (`files/protected`). This module spares a step those
snapshots while its input log will do, and serves the work items that can have none.

A *stretch* begins when a map is made, as an actor's call begins, and after each wait for the engine. What a small map
holds is then saved. A re-run works on a *view* of that, at the map's own address. When it comes to something new, the
words that it has changed go to the file. The file is not simply restored, since others may write to it too.

Of a large map only the blocks that are stored to are saved. It is private to a replay for each stretch that the log
says was completed.
"""

from __future__ import annotations

import contextlib
import ctypes
import functools
import io
import mmap
import os
import pickle
import threading
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from upwell._core import procfs
from upwell._core.process import attached, process, thread
from upwell._core.recording import recall, record, replayed, site_of, unrecorded, with_exempted_methods
from upwell._native import ChildMaps, Nondeterminism, ProtectedMaps, Recorder, Session, TaskContext, memory_file
from upwell._worker.effects import clocks
from upwell._worker.effects.files import fresh_maps
from upwell._worker.replay import entropy, escapes, notices, outside
from upwell._worker.replay.spawning import here

MAX_BYTES = 8 << 20
"""Of a map. It is copied for every call."""
MAX_SEARCHED_BYTES = 32 << 20
"""A task's is copied once, and then searched for changes at each wait. So is that of an actor with threads."""
_COMPLETED, _PASSED, _STRETCH = site_of("maps completed"), site_of("maps passed"), site_of("stretch")
_FORK, _FORKS_ENDED = site_of("dates at a fork"), site_of("forks ended")
_BLOCK_BYTES = 256 << 10
_WORD_BYTES = 8
_FIXED, _UNRESERVED, _SYNCHRONOUSLY = 0x10, 0x4000, 0x4
_MAX_SLEEPS = 100
"""A re-run that sleeps this often may be waiting for another's write, which its view would never show."""

paths: set[str] = set()
"""Of the files that may be mapped."""
put_back: set[str] = set()
"""Those that hold just what the checkpoint had. A replay must write there all over again, so they have no view."""
of_children: list[str] = []
"""Those that child processes may store to, as the last output snapshot found them."""

has_output_snapshots: Callable[[], bool] = bool
"""Whether the work item's outputs go with output snapshots."""
may_have_output_snapshots: Callable[[], bool] = bool
descriptor_methods: list[tuple[type, str]] = []
"""The methods that write to a file, or lock it, by its descriptor."""

_views: list[_View] = []
_in_stretch: list[_Region] = []
_segments: set[str] = set()
"""The paths that are of `shared_memory`."""
_completed: set[str] = set()
"""The large maps that an earlier stretch of this call may have read."""
_private: list[_Region] = []
_is_incomplete = False
"""The log has yet to be told of this stretch's end, for the sake of a large map."""
_has_forked = False
"""In this call, with no output snapshots."""
_spared: set[str] = set()
"""The files that already have all that this call's forks will store."""
_copies_were_passed: bool | None = None
"""If this stretch has small maps: whether an earlier attempt came to its end."""
_saved: dict[tuple[str, int], bytearray] = {}
"""What each map held as the stretch began. Only the pages that have changed since are saved for the next."""
_call: tuple[int, bool] | None = None
"""The thread of the running call, and whether an earlier attempt had finished that."""
_sleeps = 0
_after_wait: Callable[[], object] = bool


class _Region(NamedTuple):
    address: int
    size_bytes: int
    offset: int
    inode: int
    path: str


@with_exempted_methods
class _View:
    def __init__(self, region: _Region, content: bytearray) -> None:
        self.region, self.size_bytes, self._content = region, len(content), bytearray(content)
        self._memory = io.FileIO(memory_file("view"), "r+")
        self._memory.truncate(region.size_bytes)
        self._memory.write(content)
        self._present = mmap.mmap(self._memory.fileno(), region.size_bytes, access=mmap.ACCESS_READ)
        """The code may close its own map at any time."""
        self._file = io.FileIO(region.path, "r+")
        map_at(region.address, region.size_bytes, self._memory, 0)

    def beneath(self, region: _Region) -> _Region:
        """What the region would be without this view."""
        is_own = region.path.startswith("/memfd:view") and region.inode == os.fstat(self._memory.fileno()).st_ino
        return region._replace(path=self.region.path, offset=self.region.offset + region.offset) if is_own else region

    def settle(self) -> None:
        """The lost attempt got further than this, so what has been written so far has reached the file."""
        _apply(_changed_pages(self._content, self._present), self._content)

    def show(self, content: bytearray) -> None:
        self.settle()
        for start, page in _changed_pages(self._content, content).items():
            self._memory.seek(start)
            self._memory.write(page)
            self._content[start : start + len(page)] = page

    def publish(self) -> None:
        for at, page in (pages := _changed_pages(self._content, self._present)).items():
            for start, end in _differences(self._content[at : at + len(page)], page):
                self._file.seek(self.region.offset + at + start)
                self._file.write(page[start:end])
        _apply(pages, self._content)

    def end(self, *, is_news: bool) -> None:
        with self._file, self._memory, self._present:
            self.publish() if is_news else self.settle()
            for region in regions_with(b" rw-s "):
                if (it := self.beneath(region)) is not region:
                    map_at(it.address, it.size_bytes, self._file, it.offset)
            self.publish()  # Another thread may have written meanwhile.


def _changed_pages(old: bytearray, new: Any) -> dict[int, bytes]:
    def changed(start: int, end: int, step: int) -> Iterator[tuple[int, int]]:
        spans = ((at, min(at + step, end)) for at in range(start, end, step))
        return (span for span in spans if not old.startswith(view[slice(*span)], span[0]))

    with memoryview(new) as whole, whole.cast("B") as view:
        pages = (page for block in changed(0, len(old), _BLOCK_BYTES) for page in changed(*block, mmap.PAGESIZE))
        return {start: bytes(view[start:end]) for start, end in pages}


def _apply(pages: dict[int, bytes], content: bytearray) -> None:
    for start, page in pages.items():
        content[start : start + len(page)] = page


def _differences(old: bytearray, new: bytes) -> Iterator[tuple[int, int]]:
    start = None
    for at in range(0, len(new) + _WORD_BYTES, _WORD_BYTES):
        differs = old[at : at + _WORD_BYTES] != new[at : at + _WORD_BYTES]
        if start is not None and not differs:
            yield start, at
        start = (at if start is None else start) if differs else None


@functools.cache
def _libc() -> ctypes.CDLL:
    return ctypes.CDLL(None, use_errno=True)


def map_at(
    address: int,
    size_bytes: int,
    file: io.FileIO,
    offset: int,
    sharing: int = mmap.MAP_SHARED,
    protection: int = mmap.PROT_READ | mmap.PROT_WRITE,
) -> None:
    function = _libc().mmap
    function.restype = ctypes.c_void_p
    function.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long
    flags = sharing | _FIXED | _UNRESERVED
    if function(address, size_bytes, protection, flags, file.fileno(), offset) != address:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def note_file(path: str, *, is_afresh: bool = False) -> None:
    """It may be about to be mapped. If it `is_afresh`, it lacks whatever earlier attempts stored."""
    escapes.note("it has a writable map", lasts=True)
    paths.add(path)
    ProtectedMaps.watch(path)
    if is_afresh:
        put_back.add(path)


@contextlib.contextmanager
def noting_all() -> Iterator[None]:
    """For the hooks that restore an actor. No shim sees the files that they open."""
    ProtectedMaps.watch_all(True)
    try:
        yield
    finally:
        ProtectedMaps.watch_all(False)
    if protected := {address for address, _, _ in ProtectedMaps.all()}:
        for region in (it for it in regions_with(b" rw-s ") if it.address in protected):
            note_file(region.path)


def has_any() -> bool:
    """Native code's are not among the paths until a checkpoint has found them."""
    return bool(paths or ProtectedMaps.all())


def has_segments() -> bool:
    return bool(_segments)


def note_segment(path: str, *, is_afresh: bool) -> None:
    _segments.add(path)
    note_file(path, is_afresh=is_afresh)


def regions_with(access: bytes) -> list[_Region]:
    """As the program has made them. The kernel lists a protected one in pieces, but its alias whole."""
    text = ChildMaps.table()
    outside.touch(len(text))
    regions = []
    for line in text.splitlines():
        if access in line:
            span, _, offset, _, inode, *path = os.fsdecode(line).split(maxsplit=5)
            start, end = (int(bound, 16) for bound in span.split("-"))
            regions.append(_Region(start, end - start, int(offset, 16), int(inode), "".join(path)))
    listed, protected = regions, []
    for address, size_bytes, alias in ProtectedMaps.all():
        for it in (it for it in listed if 0 <= alias - it.address < it.size_bytes):
            protected.append(_Region(address, size_bytes, it.offset + alias - it.address, it.inode, it.path))
        regions = [it for it in regions if not any(0 <= it.address - at < size_bytes for at in (address, alias))]
    return regions + protected


def _all_mapped() -> list[_Region]:
    regions = [
        functools.reduce(lambda it, view: view.beneath(it), _views, it)
        for it in (regions_with(b" rw-s ") if paths else ())
    ]
    regions = [it for it in regions if it.path in paths]
    if paths and not regions and not _private and not _is_any_open():
        paths.clear()
        _segments.clear()
        ProtectedMaps.watch(None)
    return regions


def _mapped(*, are_large: bool = False) -> dict[tuple[str, int], _Region]:
    """A file that is mapped twice counts as large, since two copies would not show each other's writes. So does a
    task's shared memory, since most tasks use little of that."""
    regions = _all_mapped()
    limit_bytes = MAX_BYTES if process.actor and not process.actor.background else MAX_SEARCHED_BYTES
    names = [it.path for it in regions]

    def is_large(region: _Region) -> bool:
        is_tasks_segment = process.actor is None and region.path in _segments and Nondeterminism.has_interception()
        return region.size_bytes > limit_bytes or names.count(region.path) > 1 or is_tasks_segment

    return {(it.path, it.offset): it for it in regions if is_large(it) == are_large}


def can_protect() -> bool:
    return Nondeterminism.has_interception() and (
        has_output_snapshots() or not (process.actor and process.actor.background)
    )


def end_protection() -> None:
    """For an image that is to hold the maps in the middle of a stretch."""
    ProtectedMaps.end(is_news=True)


def _is_any_open() -> bool:
    with unrecorded():
        return not procfs.open_paths().isdisjoint(paths)


def begin_call() -> None:
    """Or goes on with it, if it has just made a map."""
    global _call, _sleeps
    if process.actor and process.actor.background and not _call:
        overlapping.look()
    elif thread.run and Recorder.is_recording():
        _intercept()
        _call, _sleeps = (threading.get_ident(), thread.run.finished), 0
        _begin_stretch(*_end_stretch())


def prepare_fork(*, is_native: bool = False) -> list[str]:
    """Returns the paths of the maps that the child inherits. A replay's child makes its stores again, and so needs a
    view. But one whose file is still open has begun no stretch."""
    global _has_forked
    regions = _all_mapped()
    is_new = not {it.address for it in _mapped().values()} <= {it.address for it in (_in_stretch if _call else ())}
    if is_new and (_is_in_call() or (not _call and threading.current_thread() is threading.main_thread())):
        begin_call()
    if (regions or _private) and not may_have_output_snapshots() and Recorder.is_recording():
        _has_forked = True
        _compare_dates(can_spare=not is_native)
    return [it.path for it in regions]


def begin_fork() -> None:
    """In the child. What it has of its parent's views stays shared."""
    for region in regions_with(b" rw-s ") if _spared else ():
        if region.path in _spared:
            _make_private(region)
    _spared.clear()


def _compare_dates(*, can_spare: bool) -> None:
    """Of the files that a fork is given as they are now, since a replay has no copy of them."""
    has_copies = _is_in_call() or overlapping.is_in_use
    bare = _mapped(are_large=True) if has_copies else _mapped(are_large=True) | _mapped()
    if not bare and not _private:
        return
    _sync(bare)  # Only a store to a clean page leaves a date.
    with unrecorded():
        dates = {path: os.stat(path).st_mtime_ns for path, _ in bare if path not in fresh_maps.put_back | put_back}
    if not (past := recall(_FORK)):
        record(_FORK, dates)
        return outside.save("")
    if can_spare and _call and _call[1] and (_spared or recall(_FORKS_ENDED)):
        return _spared.update(dates)
    for path in (path for path, date_ns in dates.items() if past[0].get(path, date_ns) != date_ns):
        notices.refuse("maps", f"its child processes may have stored to {path} since that was saved")


def end_call() -> None:
    global _call, _copies_were_passed, _has_forked, _is_incomplete
    if overlapping.is_in_use:
        overlapping.end_call()
    if _call:
        _end_views(is_news=not _call[1])
        ProtectedMaps.end(is_news=not _call[1])
        _share_again()
        if _is_incomplete and not _call[1]:
            _spare_replay()
        _spared.clear()
        fresh_maps.end_call()
        _is_incomplete, _has_forked, _copies_were_passed = False, False, None
        _saved.clear()
        _completed.clear()
        _call = None
        if process.actor is None:
            put_back.clear()
    elif paths:
        ProtectedMaps.catch_up(is_news=True) if process.actor is None else ProtectedMaps.rest()
    if of_children:
        ChildMaps.publish()
        if process.actor is None:
            of_children.clear()


def _spare_replay() -> None:
    """No log has what a fork or a thread of the call that is ending has stored to a large map, so its replay must store
    to private memory. That is not for a fork that lives on, which would never have the file again."""
    if not process.actor or not (_has_forked or process.actor.background) or may_have_output_snapshots():
        return
    if not Recorder.is_recording() or ChildMaps.has_any_of([it.inode for it in _in_stretch]):
        return
    if process.actor.background:
        return _complete()
    _sync(_mapped(are_large=True))
    record(_FORKS_ENDED, None)
    outside.save("")


def _end_stretch() -> tuple[int, tuple[Any] | None]:
    """Returns the site of the next, and what the maps held as that began, if an earlier attempt came so far."""
    if _copies_were_passed and outside.doubt_changes_ahead():  # A replay leaves out the stores of such a stretch.
        attached().session.flush()
    site = site_of("maps", sorted(_mapped()))
    past = recall(site)
    ProtectedMaps.end(is_news=not (past or _copies_were_passed or Recorder.is_replaying()))
    if _copies_were_passed is False:
        record(_PASSED, None)
    _complete()
    if not past:
        _end_views(is_news=not Recorder.is_replaying())
    return site, past


def _complete() -> None:
    global _is_incomplete
    _share_again()
    if _is_incomplete:
        _is_incomplete = False
        _sync(_mapped(are_large=True))
        record(_COMPLETED, None)
        outside.save("")


def _begin_large(large: dict[tuple[str, int], _Region]) -> None:
    global _is_incomplete
    if not large:
        return
    stretch = replayed(_STRETCH, unrecorded()(lambda: entropy.real_urandom(8)))
    _is_incomplete = not recall(_COMPLETED)
    names, firsts = [it.path for it in _all_mapped()], {key[0]: key for key in sorted(large, reverse=True)}
    for key in firsts.values():
        address, size_bytes, offset, _, path = large[key]
        site, is_written = site_of(stretch, key), path not in fresh_maps.put_back | put_back
        if _is_incomplete:
            ProtectedMaps.begin_logged(address, site, has_views=is_written, is_enough=path not in _completed)
        elif is_written and names.count(path) == 1:
            _make_private(large[key])
            ProtectedMaps.show_originals(address, size_bytes, offset, site)
    _completed.update(firsts)


def _make_private(region: _Region) -> None:
    with unrecorded(), io.FileIO(region.path, "r+") as file:
        map_at(region.address, region.size_bytes, file, region.offset, mmap.MAP_PRIVATE)
    _private.append(region)


def _share_again() -> None:
    """Unless the code has closed them."""
    for region in regions_with(b" rw-p ") if _private else ():
        if any(0 <= region.address - it.address < it.size_bytes and region.path == it.path for it in _private):
            with unrecorded(), io.FileIO(region.path, "r+") as file:
                map_at(region.address, region.size_bytes, file, region.offset)
    _private.clear()


def _begin_stretch(site: int, past: tuple[Any] | None) -> None:
    global _copies_were_passed
    mapped, large = _mapped(), _mapped(are_large=True)
    _in_stretch[:] = *mapped.values(), *large.values()
    _copies_were_passed = bool(recall(_PASSED)) if mapped else None
    fresh_maps.look({path for path, _ in large})
    _begin_large(large)
    for key in _saved.keys() - (past[0] if past else mapped or _saved).keys():
        del _saved[key]
    if past:
        for key, entry in past[0].items():
            _load(key, entry)
        protected = {address for address, _, _ in ProtectedMaps.all()}
        _show_saved({key: it for key, it in mapped.items() if it.address not in protected})
    elif mapped:
        _sync(mapped)
        record(site, entries := {key: _save(key, region) for key, region in mapped.items()})
        outside.save("")
        for key in (key for key, (_, entry) in entries.items() if _is_left_out(entry)):
            del _saved[key]
    for key in mapped.keys() & _saved.keys():
        shown = bytes(_saved[key]) if past and mapped[key].path not in put_back else None
        ProtectedMaps.begin_copied(mapped[key].address, shown, was_completed=bool(_copies_were_passed))


def _is_left_out(entry: bytes | outside.Summary) -> bool:
    return isinstance(entry, outside.Summary) and not entry.kept


def _save(key: tuple[str, int], region: _Region) -> tuple[bool, bytes | outside.Summary]:
    """Returns whether it is saved whole, and its entry."""
    present = _content_of(region)
    if is_whole := key not in _saved or len(_saved[key]) != len(present):
        _saved[key] = bytearray(present)
        return is_whole, outside.keep(bytes(_saved[key]))
    _apply(pages := _changed_pages(_saved[key], present), _saved[key])
    return is_whole, outside.keep(pickle.dumps(pages))


def _unsaved(mapped: dict[tuple[str, int], _Region]) -> list[_Region]:
    return [region for key, region in mapped.items() if key not in _saved]


def _load(key: tuple[str, int], entry: tuple[bool, bytes | outside.Summary]) -> None:
    is_whole, content = entry[0], outside.fetch(entry[1])
    if content is None:  # The store had no room for it.
        _saved.pop(key, None)
    elif is_whole:
        _saved[key] = bytearray(content)
    elif key in _saved:
        _apply(pickle.loads(content), _saved[key])


def _show_saved(mapped: dict[tuple[str, int], _Region]) -> None:
    """A view is costly to make, so one that is still in place is kept."""
    shown = {key: region for key, region in mapped.items() if key in _saved and region.path not in put_back}
    in_place = {region.address for region in regions_with(b" rw-s ") if region.path.startswith("/memfd:view")}
    for view in list(_views):
        key = view.region.path, view.region.offset
        is_same = key in shown and shown[key][:2] == view.region[:2] and view.region.address in in_place
        if is_same and view.size_bytes == len(_saved[key]):
            view.show(_saved[key])
            del shown[key]
        else:
            _views.remove(view)
            view.end(is_news=False)
    _views.extend(_View(region, _saved[key]) for key, region in shown.items())


def _sync(mapped: dict[tuple[str, int], _Region]) -> None:
    """A replay will not write again what has been written so far, so that must outlive this machine."""
    for region in mapped.values() if Recorder.is_durable() else ():
        _libc().msync(ctypes.c_void_p(region.address), ctypes.c_size_t(region.size_bytes), _SYNCHRONOUSLY)


def _content_of(region: _Region) -> Any:
    with unrecorded():
        size_bytes = os.stat(region.path).st_size
    return (ctypes.c_char * max(min(region.size_bytes, size_bytes - region.offset), 0)).from_address(region.address)


def _end_views(*, is_news: bool) -> None:
    while _views:
        _views.pop().end(is_news=is_news)


def _is_in_call() -> bool:
    return _call is not None and _call[0] == threading.get_ident() and Recorder.is_recording()


def _catch_up() -> None:
    """What comes next may show another process the file."""
    if _is_in_call():
        ProtectedMaps.catch_up(is_news=not (_copies_were_passed or Recorder.is_replaying()))
    if _views and overlapping.is_in_use:
        return overlapping.publish()
    if _views and _is_in_call():
        if not Recorder.is_replaying():
            _end_views(is_news=True)
        for view in _views:
            view.settle()


class _Overlapping:
    """For an actor with threads or coroutines, and no output snapshots. Each turn is a stretch, and a replay has one
    view.

    What is saved forms one chain, in the order of the turns, from a whole copy after each checkpoint.
    """

    def __init__(self) -> None:
        self.is_in_use = self._is_sparing = False
        self._link = 0
        self._addresses: dict[tuple[str, int], int] = {}

    def look(self, point: object = None, *, is_coroutine: bool = False) -> None:
        """`point` tells a thread's turns apart, since one may have been taken before there was a map."""
        ProtectedMaps.close() if point and not is_coroutine else ProtectedMaps.rest()
        ProtectedMaps.note_copies([])
        run, logical_thread = thread.run, here.logical_thread
        is_own_code = logical_thread and logical_thread.is_background and (is_coroutine or not logical_thread.loop)
        is_background = bool(is_own_code and Recorder.is_recording())
        if _call or not (is_background or (run and Recorder.input_stream())) or not self._turns():
            return
        self.is_in_use = True
        _intercept()
        site, was_pinned = site_of("overlapping maps", point), bool(logical_thread and logical_thread.is_pinned)
        try:
            if logical_thread:
                logical_thread.is_pinned = True
            is_answered = not is_background and run and run.finished
            if past := recall(site):
                self._look_again(*past[0])
            elif not is_answered and not (point and self._is_scripted()):
                self._look_now(site)
            elif not is_answered:
                if not self._turns().script.may_have_stored:  # Whatever this turn leads to is yet to be stored.
                    _share_again()
            elif not (_views or _private) and (self._is_sparing or not point):
                self._spare_files()
            ProtectedMaps.note_copies([self._addresses[key] for key in _saved.keys() & self._addresses.keys()])
        finally:
            if logical_thread:
                logical_thread.is_pinned = was_pinned

    def _look_again(self, previous: int, link: int, entries: dict[tuple[str, int], Any]) -> None:
        if entries:
            self.publish()
            if previous != self._link:  # A call that has failed since is left out.
                _saved.clear()
            self._link = link
            for key, entry in entries.items():
                _load(key, entry)
            _show_saved(self._list())

    def _list(self) -> dict[tuple[str, int], _Region]:
        mapped = _mapped()
        self._addresses = {key: it.address for key, it in mapped.items()}
        return mapped

    def _spare_files(self) -> None:
        """This call's stores were left to output snapshots, none of which could be restored. They are in the files
        already."""
        self._is_sparing = True
        regions = [it for it in _all_mapped() if it.path not in put_back]
        for region in regions:
            if [it.path for it in regions].count(region.path) == 1:
                _make_private(region)
            if process.actor:
                process.actor.warn("maps", f"is being replayed, and reads its map of {region.path} as that is now.")

    def _look_now(self, site: int) -> None:
        """While a logical thread is in the middle of its code, a replay could not tell which of its writes had been
        made."""
        _end_views(is_news=True)
        _share_again()
        if not may_have_output_snapshots():
            self.note_stores()
        if can_protect() or not (mapped := self._list()):
            return _saved.clear()
        if not Recorder.input_stream() and any(it.size_bytes > Recorder.room_bytes() for it in _unsaved(mapped)):
            return None  # A thread of no step has no room for a whole copy.
        entries, previous = {}, self._link
        if not any(it.preempted_at for it in list(self._turns().logical_threads.values())):
            entries = {key: _save(key, region) for key, region in mapped.items()}
            if any(_is_left_out(it) for _, it in entries.values()):
                _saved.clear()  # The chain begins again.
            self._link = site_of(entropy.real_urandom(8))
        record(site, (previous, self._link, entries))
        _sync(mapped)
        outside.save("")

    def note_stores(self) -> None:
        """Just behind an output snapshot that may let some through, or ahead of a turn whose stores wait for none."""
        if turns := paths and self._turns():
            turns.script.note_stores()

    def publish(self) -> None:
        """The file has all that was written before the last turn in the log."""
        for view in _views if not self._is_scripted() else ():
            view.publish()

    def end_call(self) -> None:
        self.publish()
        if thread.run and not thread.run.finished and not can_protect():
            _sync(_mapped())

    def end_turn(self) -> None:
        if (_views or _private) and not _call and not self._is_scripted():
            _end_views(is_news=True)
            _share_again()

    def end_views(self) -> None:
        """Ahead of a checkpoint, which may cut off the chain."""
        if self.is_in_use:
            _end_views(is_news=True)
            _share_again()
            _saved.clear()
            self._is_sparing = False

    def _is_scripted(self) -> bool:
        turns = self._turns()
        return bool(turns.script.turns or any(it.part.readings for it in list(turns.logical_threads.values())))

    @staticmethod
    def _turns() -> Any:
        return process.actor and process.actor.background and process.actor.background.turns


overlapping = _Overlapping()


def call_after_waits(listener: Callable[[], None]) -> None:
    global _after_wait
    _after_wait = listener
    _intercept()


@functools.cache
def _intercept() -> None:
    def showing(request: Callable[..., Any], *args: Any, **keywords: Any) -> Any:
        _catch_up()
        _after_wait()
        if not _views and _is_in_call() and not Nondeterminism.has_interception():
            _sync(_mapped())
        return request(*args, **keywords)

    def waiting(request: Callable[..., Any], *args: Any, **keywords: Any) -> Any:
        stretch = _is_in_call() and _end_stretch()
        try:
            return request(*args, **keywords)
        finally:
            _after_wait()
            if stretch:
                _begin_stretch(*stretch)

    def by_descriptor(request: Callable[..., Any], handle: Any, *args: Any) -> Any:
        """No view would show what that writes, or what others have before it takes their lock."""
        is_mapped = _is_in_call() and any(it.inode == handle.inode for it in _in_stretch)
        return waiting(request, handle, *args) if is_mapped else request(handle, *args)

    def sleeping() -> None:
        global _sleeps
        _sleeps += 1
        _after_wait()
        if _sleeps > _MAX_SLEEPS:
            _catch_up()

    def saving(save: Callable[..., None], path: str | None = None, **options: Any) -> None:
        fresh_maps.note_change(path)
        save(path, **options)

    def wrap(owner: Any, name: str, around: Callable[..., Any]) -> None:
        request = getattr(owner, name)
        setattr(owner, name, lambda *args, **keywords: around(request, *args, **keywords))

    for name in "get", "get_one", "wait":
        wrap(Session, name, waiting)
    for owner, name in (Session, "submit"), (TaskContext, "yield_item"), (outside.Request, "carry_out"):
        wrap(owner, name, showing)
    for method in descriptor_methods:
        wrap(*method, by_descriptor)
    wrap(outside, "save", saving)
    if not overlapping.is_in_use:
        clocks.before_sleep = sleeping
