"""Changes to files and folders by their paths. One that is in the log is not made again, unless its disk is lost.

An attempt may die between a change and the saving of its outcome. So what the change found is saved before it, and from
that the next attempt can tell whether it was made, or whether an error is one that the lost attempt would have met too.
"""

from __future__ import annotations

import contextlib
import contextvars
import functools
import importlib
import os
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from upwell._core.process import attached, thread
from upwell._core.recording import site_of, unrecorded
from upwell._native import CoveredChanges, Nondeterminism
from upwell._worker.effects.files import folders, handles, questions
from upwell._worker.replay import disks, entropy, made, outside, owned
from upwell._worker.replay.outside import Request

_CHANGES = {
    "os": "mkdir makedirs remove unlink rmdir rename replace symlink link truncate chmod chown utime mkfifo",
    "shutil": "rmtree move copy copy2 copyfile copytree",
    "pathlib:Path": "mkdir touch unlink rmdir rename replace symlink_to hardlink_to chmod",
    "torch": "save",
    "torch.export": "save",
    "safetensors.torch": "save_file",
    "safetensors.numpy": "save_file",
    "pandas:DataFrame": "to_parquet",
    "pyarrow.csv": "write_csv",
    "pyarrow.dataset": "write_dataset",
    "pyarrow.parquet": "write_table write_to_dataset",
    "pyarrow.feather": "write_feather",
}
"""The last write by way of native code."""
_REMOVERS = "remove", "unlink", "rmdir", "rmtree"
_MOVERS = "rename", "replace", "move"
_MAKERS = "mkdir", "makedirs", "symlink_to", "hardlink_to", "mkfifo", "touch", "symlink", "link", "copytree"
"""Each fails if what it makes is there already."""
_SAVERS: tuple[str, ...] = "save", "save_file", "write_table", "write_feather", "to_parquet", "write_csv"
_SAVERS += "write_dataset", "write_to_dataset"
_CALLBACKS = "file_visitor", "metadata_collector"
"""A saver that is given one, or a stream of batches, does more than change files, so it cannot be left out."""
_WRITERS = *_SAVERS, "copy", "copy2", "copyfile", "copytree", "move", "truncate"
_OF_THE_SECOND = *_MOVERS, *_SAVERS, "symlink", "link", "copy", "copy2", "copyfile", "copytree"
_INTO_FOLDERS = "move", "copy", "copy2"
"""Each returns the path that it has made, which may be within the one that it was given."""
_REPLACERS = *_MOVERS, *_SAVERS, "copy", "copy2", "copyfile"
_SYMLINKERS, _LINKERS = ("symlink", "symlink_to"), ("link", "hardlink_to")
_SECOND_KEYWORDS = "dst", "target", "f", "filename", "where", "dest", "path", "root_path", "base_dir", "output_file"
_FIRST_KEYWORDS = "path", "name", "src"
_SKEW_S = 60
"""Between this machine's clock and a file server's."""

before_removal: Callable[[str, bool], None] | None = None
"""Is told of a path that is about to lose its file or folder, and whether that is only to be moved."""
doomed: list[str] = []
"""The paths whose files are about to be removed or replaced. One that ends with a slash stands for all within it."""
_entered: set[str] = set()
"""The folders that a replay has put back only to be in them."""
_stem: contextvars.ContextVar[str] = contextvars.ContextVar("stem", default="")
"""That of the change which is being made."""


class _Intent(NamedTuple):
    """What the change found."""

    is_possible: bool
    is_into_folder: bool
    missing_folders: tuple[str, ...]
    is_empty: bool = False
    """Whether a data set's folder had nothing in it, where its writer insists on that."""
    stem: str = ""
    """How the names of a data set's new files begin, so that each attempt writes over the last one's."""


class _Done(NamedTuple):
    value: Any
    disk: disks.Disk
    token: int


def install() -> None:
    questions.replace_all(_CHANGES, _changing)
    if hasattr(tempfile, "_rmtree"):  # Debian's has kept the real one.
        tempfile._rmtree = shutil.rmtree
    questions.replace_all({"os": "chdir"}, _entering)
    questions.replace_all({"pyarrow.parquet.core": "guid"}, lambda real, _: lambda: _stem.get() or real())


def _entering(real: Any, name: str) -> Any:
    def enter(path: Any, folder: str) -> str:
        real(path)
        with contextlib.suppress(OSError):  # Another may have removed it already.
            return os.getcwd()
        return folder

    def chdir(path: Any) -> None:
        if not (asker := outside.asker()) or not (folder := outside.path_of(path)):
            real(path)
        elif (request := Request(questions.site_for(asker[0], name, folder, (), {}))).is_logged:
            _enter_again(owned.find(request.outcome()))  # A link may lead elsewhere by now.
        else:
            request.carry_out(lambda: enter(owned.follow(path, folder), folder))
        _take_away_those_left()

    return chdir


def _enter_again(folder: str) -> None:
    """The step may have removed or moved it since. It is put back until the replay comes to that, or leaves it."""
    with unrecorded():
        if absent := [] if disks.is_guarded else disks.absent(folder):
            os.makedirs(absent[-1], exist_ok=True)
            disks.note_put_back(absent)
        os.chdir(folder)
        _entered.update(absent)


def _take_away_those_left() -> None:
    """It may have been a command or another task that removed them, so no logged removal need follow."""
    if _entered:
        with unrecorded(), contextlib.suppress(OSError):
            here = os.getcwd() + os.sep
            left = {folder for folder in _entered.copy() if not here.startswith(folder + os.sep)}
            _entered.difference_update(left)
            disks.take_away_empty(left)


def _follow_move(source: str, target: str) -> None:
    """A working directory goes along with its folder."""
    with unrecorded(), contextlib.suppress(OSError):
        source, here = disks.place_of(source), os.getcwd()
        if (here + os.sep).startswith(source + os.sep):
            _enter_again(os.path.realpath(target) + here[len(source) :])


def _changing(real: Any, name: str) -> Any:
    def call(*args: Any, **keywords: Any) -> Any:
        if not (asker := outside.asker()):
            outside.note_stray_change()
            return real(*args, **keywords)
        first = args[0] if args else next((keywords[key] for key in _FIRST_KEYWORDS if key in keywords), None)
        second = args[1] if args[1:] else next((keywords[key] for key in _SECOND_KEYWORDS if key in keywords), None)
        folder = keywords.get("dir_fd", keywords.get("dst_dir_fd"))
        path = folders.path_in(folder, second if name in _OF_THE_SECOND else first)
        if path and name in (*_MAKERS, *_MOVERS, *_WRITERS):
            made.note(path)
        if not path or not questions.is_logged(path, asker[1], is_change=True):
            return real(*args, **keywords)
        if any(keywords.get(key) is not None for key in _CALLBACKS) or _is_stream(name, args, keywords):
            return real(*args, **keywords)
        if name in _SAVERS:  # What is saved has no short description.
            site = questions.site_for(asker[0], name, path, (), {})
        else:
            site = questions.site_for(asker[0], name, path, args, keywords)
        source = folders.path_in(keywords.get("src_dir_fd"), first) if name in _MOVERS else None
        if before_removal and name in (*_REMOVERS, *_MOVERS):
            before_removal(source or path, bool(source))
            if name == "replace":
                before_removal(path, False)
        act = functools.partial(real, *args, **keywords)
        with _dooming(path, name):
            return _Change(name, act, path, source, (first, second if name in _OF_THE_SECOND else first)).make(site)

    return call


@contextlib.contextmanager
def _dooming(path: str, name: str) -> Iterator[None]:
    path = os.path.join(path, "") if name == "rmtree" else path.rstrip(os.sep) if name in _REMOVERS + _MOVERS else ""
    doomed.append(path)
    try:
        yield
    finally:
        doomed.remove(path)


def _is_stream(name: str, args: tuple[Any, ...], keywords: dict[str, Any]) -> bool:
    return name == "write_dataset" and not hasattr(args[0] if args else keywords.get("data"), "num_rows")


class _Change:
    def __init__(
        self, name: str, act: functools.partial[Any], path: str, source: str | None, arguments: tuple[Any, Any]
    ) -> None:
        """`arguments` are the first, and the one that stands for `path`."""
        self._name, self._act, self._path = name, act, path
        self._first, self._subject = arguments
        self._removed = path if name in _REMOVERS else source
        self._is_move = source is not None
        exist_ok = act.keywords.get(
            "exist_ok", any(it is True for it in act.args[-1:]) or (name == "touch" and all(act.args[2:]))
        )
        self._is_exclusive = name in _MAKERS and not exist_ok and not act.keywords.get("dirs_exist_ok")

    def make(self, site: int) -> Any:
        asks = self._is_exclusive or self._name in _REMOVERS  # It fails if it has been made already.
        if self._name in _SAVERS:
            outside.doubt_changes_ahead()
        Nondeterminism.save_ahead()
        request = Request(site, None if self._is_move else self._path, asks=asks, changes=True)
        if owned.has_displaced():
            self._follow_displacements(is_logged=request.is_logged)
        done: _Done = request.outcome() if request.is_logged else self._make_now(request)
        if done.token:
            for folder in request.intent.missing_folders:
                disks.note_creation(folder, site_of(done.token, folder), is_logged=request.is_logged)
                owned.note_birth(folder, site_of(done.token, folder), is_logged=request.is_logged)
            disks.note_creation(self._path, done.token, is_logged=request.is_logged)
            owned.note_birth(self._path, done.token, is_logged=request.is_logged)
        target = outside.path_of(done.value) if self._name in _INTO_FOLDERS else self._path
        if not request.is_logged or not owned.is_lost(self._path, done.disk):
            self._note_products(request.intent, target)
        if request.is_logged:
            if self._removed and self._is_move and target:
                _follow_move(self._removed, target)
            self._make_if_lost(done.disk, request.intent, target)
            if self._removed:
                disks.take_away(self._removed)
        if self._removed:
            disks.forget(self._removed)
            handles.note_move(self._removed, owned.find(target) if target and self._is_move else None)
            owned.note_move(self._removed, None)
        return done.value

    def _follow_displacements(self, *, is_logged: bool) -> None:
        if not is_logged and self._name in _REPLACERS:
            owned.release(self._path)
        if self._first is not self._subject and (source := outside.path_of(self._first)):
            self._first = self._replace_argument(self._first, owned.follow(self._first, source))
        self._redirect(owned.find(self._path))
        self._removed = self._removed and owned.find(self._removed)

    def _redirect(self, path: str) -> None:
        if path != self._path:
            self._subject = self._replace_argument(self._subject, owned.as_kind_of(self._subject, path))
            self._path = path

    def _replace_argument(self, old: Any, new: Any) -> Any:
        args = [new if it is old else it for it in self._act.args]
        keywords = {key: new if it is old else it for key, it in self._act.keywords.items()}
        self._act = functools.partial(self._act.func, *args, **keywords)
        return new

    def _note_products(self, intent: _Intent | None, target: str | None) -> None:
        """It has been made, by this attempt or on this disk."""
        if not intent and self._name in ("mkdir", "makedirs"):  # It was there already, but may not be on the next disk.
            owned.note(self._path)
        if not intent or not target:
            return
        for folder in intent.missing_folders:
            owned.note(folder)
        if self._removed and self._is_move:
            owned.note_move(self._removed, target)
        elif self._name in (*_MAKERS, *_WRITERS) and intent.is_possible and self._name not in _LINKERS:
            owned.note_all(target) if self._name in _WRITERS else owned.note(target)
        elif self._name in _REPLACERS and not disks.is_folder(target):
            owned.note(target)

    def _make_now(self, request: Request) -> _Done:
        was_begun, was_there = request.was_begun, disks.exists(self._path)
        is_folder = self._name in ("mkdir", "makedirs")
        if self._removed and self._name != "rmdir":  # An empty folder may be a lock, which a replay must not take.
            disks.note_removal(self._removed, is_move=self._is_move)
        is_idle = is_folder and was_there and not self._is_exclusive
        if not is_idle:
            with unrecorded():
                is_possible = disks.exists(self._removed) if self._removed else not was_there
                missing = disks.missing_folders(self._path) if is_folder else ()
                is_into_folder = self._name == "move" and os.path.isdir(self._path)
                is_empty = self._needs_empty_folder() and self._is_folder_empty()
                stem = entropy.real_urandom(16).hex() if self._name in _SAVERS else ""
                intent = _Intent(is_possible, is_into_folder, missing, is_empty, stem)
            was_begun |= request.begin(intent)

        def change() -> _Done:
            since_s = 0 if was_begun else time.time() - _SKEW_S
            outer = _stem.set(request.intent.stem if request.intent else "")
            CoveredChanges.add_savers(savers := int(self._name in _SAVERS))
            try:
                value = self._resume(request.intent) if was_begun else self._act()
            finally:
                CoveredChanges.add_savers(-savers)
                _stem.reset(outer)
            if not is_idle:
                self._sync(value, since_s)
            is_new = request.intent and request.intent.is_possible and (is_folder or self._name in _WRITERS)
            token = site_of(entropy.real_urandom(8)) if is_new and not self._is_move else 0
            return _Done(value, disks.disk_of(self._path), token)

        return request.carry_out(change)  # type: ignore[no-any-return]

    def _needs_empty_folder(self) -> bool:
        default = "error" if self._name == "write_dataset" else None
        return bool(self._act.keywords.get("existing_data_behavior", default) == "error")

    def _is_folder_empty(self) -> bool:
        """As PyArrow sees it, since it may be on any of its file systems."""
        arrow = importlib.import_module("pyarrow.fs")
        with contextlib.suppress(OSError, TypeError, ValueError):  # The write itself will say what is wrong.
            filesystem, path = arrow._resolve_filesystem_and_path(self._subject, self._act.keywords.get("filesystem"))
            return not filesystem.get_file_info(arrow.FileSelector(path, allow_not_found=True))
        return False

    def _sync(self, value: Any, since_s: float) -> None:
        if self._name in _WRITERS:
            target = outside.path_of(value) or self._path
            disks.sync(target)
            for folder, _, names in os.walk(target) if self._name in ("copytree", *_SAVERS) else ():
                for path in (folder, *(os.path.join(folder, name) for name in names)):
                    with contextlib.suppress(OSError):
                        if os.lstat(path).st_ctime >= since_s:
                            disks.sync(path)
        disks.sync(os.path.dirname(self._path.rstrip(os.sep)))

    def _resume(self, intent: _Intent) -> Any:
        """What the lost attempt's call returned, or was about to."""
        if intent.is_empty:
            return self._act(existing_data_behavior="overwrite_or_ignore")
        self._drop_folder_if_moved(intent)
        is_gone = self._removed is not None and not disks.exists(self._removed)
        is_made = disks.exists(self._path) and (is_gone or self._is_exclusive)
        if not intent.is_possible or not (is_made or (is_gone and not self._is_move)):
            return self._act()
        if self._name == "touch":
            _warn_of_claim(self._path)
        if self._name == "copytree":
            return self._act(dirs_exist_ok=True)
        if not self._is_move:
            return None
        source, target = (*self._act.args, *self._act.keywords.values())[:2]
        if intent.is_into_folder:
            return os.path.join(target, os.path.basename(os.fspath(source).rstrip(os.sep)))
        is_method = self._act.func.__module__.startswith("pathlib")
        return target if self._name == "move" else type(source)(target) if is_method else None

    def _drop_folder_if_moved(self, intent: _Intent) -> None:
        """The replay made it again since it had gone, and perhaps only in part. The lost attempt's is in its place."""
        if not (self._is_move and (source := self._removed) and disks.is_remade(source)):
            return
        with unrecorded(), contextlib.suppress(OSError):
            name = os.path.basename(source.rstrip(os.sep))
            target = os.path.join(self._path, name) if intent.is_into_folder else self._path
            if os.path.isdir(source) and os.listdir(target) and os.stat(source).st_dev == os.stat(target).st_dev:
                shutil.rmtree(source)

    def _make_if_lost(self, disk: disks.Disk, intent: _Intent | None, target: str | None) -> None:
        with unrecorded(), contextlib.suppress(OSError):
            is_source_scratch = self._removed is not None and disks.is_remade(self._removed)
            if owned.is_lost(self._path, disk):
                # What it took from a disk that is still there is another's by now.
                source = self._removed or self._path
                is_local = disks.disk_of(source) == disks.disk_of(self._path)
                if is_source_scratch or (is_local and (owned.is_lost(source, disk) or disks.is_put_back(source))):
                    self._make_again(intent, target or self._path)
                elif is_local and target and disks.is_remade(self._path):
                    _copy_to_scratch(source, target)
            elif self._removed and (is_source_scratch or owned.is_rebuilt(self._removed)):
                shutil.rmtree(self._removed) if os.path.isdir(self._removed) else os.remove(self._removed)

    def _make_again(self, intent: _Intent | None, target: str) -> None:
        """What is another's here is left as it is."""
        is_anothers = disks.exists(target) and not owned.has(target)
        if self._removed and not owned.has(self._removed):
            if self._is_move and disks.exists(self._removed):
                _copy_to_scratch(self._removed, owned.make_room(target))
            return owned.note_left_in_place(self._removed)
        has_contents = self._name in (*_MOVERS, *_WRITERS, *_SYMLINKERS, *_LINKERS)
        if is_anothers and not has_contents and not (self._name in _MAKERS and owned.was_left_in_place(target)):
            return None
        for folder in disks.missing_folders(target):
            owned.note(folder)
        if self._name in (*_MAKERS, *_MOVERS, *_WRITERS):
            is_merged = self._name in (*_SAVERS, "copytree") and disks.is_folder(target)
            keeps_contents = (is_merged or self._name == "truncate") and not owned.was_left_in_place(target)
            if (place := owned.make_room(target, keeps_contents=keeps_contents)) != target:
                self._redirect(target := place)
        self._act()
        self._note_products(intent, target)


def _copy_to_scratch(source: str, target: str) -> None:
    """In place of a move. Native code may have made the source again, and may read it next. But it may be newer."""
    folder = os.path.abspath(target)
    while folder != (folder := os.path.dirname(folder)):
        if disks.is_remade(folder) and os.path.islink(folder):  # What lies behind it is no scratch.
            return
    if os.path.isdir(source) and not os.path.islink(source):
        shutil.copytree(source, target, symlinks=True, dirs_exist_ok=True)
    elif disks.exists(source):
        with contextlib.suppress(FileNotFoundError):
            os.remove(target)
        shutil.copy2(source, target, follow_symlinks=False)


def was_claimed(request: Request, path: str) -> bool:
    """Begins the exclusive creation of a file. Returns whether an attempt that died in the act had done it already."""
    is_made = bool(request.was_begun and request.intent and disks.exists(path))
    request.begin(not disks.exists(path))
    if is_made:
        _warn_of_claim(path)
    return is_made


def _warn_of_claim(path: str) -> None:
    if thread.run:
        warning = (
            f"{thread.label} was recovered after a failure, and had been about to create {path}. It goes on as if it "
            "had, though another may have done so."
        )
        attached().session.warn_once(thread.run.driver, f"claims:{thread.label}", warning)
