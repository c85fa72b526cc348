"""Changes to files and folders by their paths. One that is in the log is not made again, unless its disk is lost.

An attempt may die between a change and the saving of its outcome. So what the change found is saved before it, and from
that the next attempt can tell whether it was made, or whether an error is one that the lost attempt would have met too.

Each change is atomic, or safe to repeat from its start. A function that is neither, or that calls the user's code, is
logged by its parts.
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
from types import FrameType
from typing import Any, NamedTuple

from upwell._core.recording import Exemption, site_of, unrecorded
from upwell._native import CoveredChanges, Nondeterminism, Recorder
from upwell._worker.effects.files import copies, exclusive_files, folders, handles, nameless, questions, rewrites
from upwell._worker.patching import sites
from upwell._worker.patching.sites import Author
from upwell._worker.replay import disks, entropy, logs, lost_folders, made, markers, outside, owned, rebuilding
from upwell._worker.replay.outside import Request

_CHANGES = {
    "os": "mkdir makedirs remove unlink rmdir rename replace symlink link truncate chmod chown utime mkfifo",
    "shutil": "rmtree move copy copy2 copyfile copytree _copyxattr",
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
_COPIERS = "copy", "copy2", "copyfile", "copytree"
_WRITERS = *_SAVERS, *_COPIERS, "move", "truncate"
_OF_STATUS = "chmod", "chown", "utime", "touch"
_OF_THE_SECOND = *_MOVERS, *_SAVERS, *_COPIERS, "symlink", "link", "_copyxattr"
_INTO_FOLDERS = "move", "copy", "copy2"
"""Each returns the path that it has made, which may be within the one that it was given."""
_REPLACERS = *_MOVERS, *_SAVERS, "copy", "copy2", "copyfile"
_SYMLINKERS, _LINKERS = ("symlink", "symlink_to"), ("link", "hardlink_to")
_SECOND_KEYWORDS = "dst", "target", "f", "filename", "where", "dest", "path", "root_path", "base_dir", "output_file"
_FIRST_KEYWORDS = "path", "name", "src"
_PLACES_OF_EXIST_OK = {"makedirs": 2, "touch": 2, "mkdir": 3, "copytree": 6}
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
    removed: disks.Identity | None = None
    """The inode and the birth of what it is to move or remove."""
    disk: disks.Disk = ()
    """Where that was."""


class _Done(NamedTuple):
    value: Any
    disk: disks.Disk
    token: int
    copied: copies.Copied | None = None
    is_left: bool = False
    """What it was to move or remove is still in place, though it has not raised."""


def install() -> None:
    sites.replace(shutil, "_copyxattr", copies.copy_attributes)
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
            lost_folders.note_entry(request.outcome(), is_logged=True)
        else:
            entered = request.carry_out(lambda: enter(owned.follow(path, folder), folder))
            lost_folders.note_entry(entered, is_logged=False)
        _take_away_those_left()

    return chdir


def _enter_again(folder: str) -> None:
    """The step may have removed or moved it since. It is put back until the replay comes to that, or leaves it."""
    with unrecorded():
        if absent := [] if disks.is_guarded else disks.absent(folder):
            lost_folders.make(absent[-1])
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


def _working_folder_after(source: str, target: str) -> str | None:
    """If it goes along with a move."""
    with unrecorded(), contextlib.suppress(OSError):
        source, here = disks.place_of(source), os.getcwd()
        if (here + os.sep).startswith(source + os.sep):
            return target + here[len(source) :]
    return None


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
        if made.on_change and path and name not in ("mkdir", "makedirs"):
            origin = folders.path_in(keywords.get("src_dir_fd"), first) if name in (*_MOVERS, *_INTO_FOLDERS) else None
            is_into = origin and name in _INTO_FOLDERS and disks.is_folder(path)
            target = os.path.join(path, os.path.basename(origin or "")) if is_into else path
            made.note_changes([target, origin if name in _MOVERS else None], are_trees=name not in _OF_STATUS)
        if not path or not questions.is_logged(path, asker[1], is_change=True):
            return real(*args, **keywords)
        if any(keywords.get(key) is not None for key in _CALLBACKS) or _is_stream(name, args, keywords):
            return real(*args, **keywords)
        if name in _SAVERS:  # What is saved has no short description.
            site = questions.site_for(asker[0], name, path, (), {})
        else:
            site = questions.site_for(asker[0], name, path, args, keywords)
        # Formats 35 and 36 have each of these as one change.
        whole = Request(site) if name == "move" or _is_given_function(name, args, keywords) else None
        if whole and not whole.was_begun and not whole.is_logged:
            return _make_by_parts(asker[0], real, args, keywords)
        source = folders.path_in(keywords.get("src_dir_fd"), first) if name in _MOVERS else None
        if before_removal and name in (*_REMOVERS, *_MOVERS):
            before_removal(source or path, bool(source))
            if name == "replace":
                before_removal(path, False)
        act = functools.partial(real, *args, **keywords)
        with _dooming(path, name):
            change = _Change(name, act, path, source, (first, second if name in _OF_THE_SECOND else first))
            return change.make(site, whole)

    return call


def _is_given_function(name: str, args: tuple[Any, ...], keywords: dict[str, Any]) -> bool:
    """Those that `shutil` and `tempfile` pass do nothing else."""
    given = (*args[2:], *keywords.values()) if name in ("copytree", "rmtree") else ()
    return any(callable(it) and getattr(it, "__module__", None) not in ("shutil", "tempfile") for it in given)


def _make_by_parts(frame: FrameType, real: Any, args: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
    """It is called as if from the code that asked for it, so that the other shims log what it does."""
    if len(args) <= {"move": 2, "copytree": 4}.get(real.__name__, -1):
        keywords.setdefault("copy_function", shutil.copy2)  # Its default is the real one.
    while frame.f_back and sites.is_by(frame, Author.STANDARD_LIBRARY):
        frame = frame.f_back
    exemption = Nondeterminism.set_exemption(Exemption.NONE)
    try:
        return sites.call_from(frame, real, *args, **keywords)
    finally:
        Nondeterminism.set_exemption(exemption)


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
        self._original = outside.path_of(self._first) if name in _COPIERS else None
        keyword, place = "dirs_exist_ok" if name == "copytree" else "exist_ok", _PLACES_OF_EXIST_OK.get(name)
        self._is_exclusive = name in _MAKERS and not (place and self._argument(keyword, place, name == "touch"))
        self._is_claim = self._is_exclusive and name in ("touch", "mkdir", "makedirs")

    def _argument(self, keyword: str, place: int, default: Any) -> Any:
        return self._act.args[place] if self._act.args[place:] else self._act.keywords.get(keyword, default)

    def make(self, site: int, request: Request | None) -> Any:
        asks = self._is_exclusive or self._name in _REMOVERS  # It fails if it has been made already.
        if self._name in _SAVERS:
            outside.doubt_changes_ahead()
        Nondeterminism.save_ahead()
        request = request or Request(site, None if self._is_move else self._path, asks=asks, changes=True)
        if self._is_move:
            markers.note_replacement(self._path)
        if self._name in _REPLACERS:
            rewrites.note_rewrite(self._path, is_logged=request.is_logged)
        if owned.has_displaced():
            self._follow_displacements(is_logged=request.is_logged)
        if not request.is_logged:
            self._note_handling(is_done=False)
        losing = self._path if self._name in (*_REMOVERS, *_MOVERS) and self._name != "rmdir" else None
        kept = nameless.keep(losing, is_logged=request.is_logged) if losing else []
        done: _Done = request.outcome() if request.is_logged else self._make_now(request)
        if done.is_left:
            return done.value
        if done.token:
            for folder in request.intent.missing_folders:
                disks.note_creation(folder, site_of(done.token, folder), done.disk, is_logged=request.is_logged)
                owned.note_birth(folder, site_of(done.token, folder), is_logged=request.is_logged)
            disks.note_creation(self._path, done.token, done.disk, is_logged=request.is_logged)
            owned.note_birth(self._path, done.token, is_logged=request.is_logged)
        target = outside.path_of(done.value) if self._name in _INTO_FOLDERS else self._path
        is_lost = request.is_logged and owned.is_lost(self._path, done.disk)
        if self._name in _INTO_FOLDERS and target:
            owned.note_handling(disks.real_path(target), is_done=request.is_logged and not is_lost)
            owned.note_dependence(disks.real_path(target)) if not request.is_logged else None
        if request.is_logged:
            self._note_handling(is_done=not is_lost)
            entered = self._removed and self._is_move and target and _working_folder_after(self._removed, target)
            if self._removed and not is_lost:
                handles.leave_scratch(self._removed, is_move=self._is_move)
            self._make_if_lost(done, request.intent, target, is_lost=is_lost)
            if self._removed:
                disks.take_away(self._removed)
            if entered:
                with contextlib.suppress(OSError):
                    _enter_again(disks.real_path(owned.find(entered)))
        if not is_lost:
            self._note_products(request.intent, target)
        if self._removed:
            disks.forget(self._removed)
            logs.note_removal(self._removed)
            lost_folders.note_removal(self._removed)
            if self._is_move and target:
                handles.note_replacement(owned.find(target), self._removed)
            handles.note_move(self._removed, owned.find(target) if target and self._is_move else None)
            owned.note_move(self._removed, None)
            nameless.share(kept)
        elif handles.by_descriptor and (source := self._linked()):
            handles.note_link(owned.find(source), self._path)
        return done.value

    def _linked(self) -> str | None:
        if self._name not in _LINKERS:
            return None
        original = self._first if self._name == "link" else self._argument("target", 1, None)
        return folders.path_in(self._act.keywords.get("src_dir_fd"), original)

    def _note_handling(self, *, is_done: bool) -> None:
        if not is_done:
            for path in filter(None, (self._original, self._linked(), self._removed if self._is_move else None)):
                owned.note_dependence(disks.real_path(path))
            if self._name in _WRITERS and self._name not in _INTO_FOLDERS:
                owned.note_dependence(disks.real_path(self._path))
        if source := self._original or self._linked():
            owned.note_handling(disks.real_path(source), is_done=is_done, is_changed=not self._original)
        if self._removed and (self._is_move or owned.has_any_within(self._removed)):
            owned.note_handling(disks.place_of(self._removed), is_done=is_done)
        if self._is_move or self._name in (*_LINKERS, *_SYMLINKERS):
            owned.note_handling(disks.place_of(self._path), is_done=is_done)
        elif self._name in _WRITERS and not (self._name in _INTO_FOLDERS and disks.is_folder(self._path)):
            owned.note_handling(place := disks.real_path(self._path), is_done=is_done)
            handles.note_rewrite(place)

    def _follow_displacements(self, *, is_logged: bool) -> None:
        if not is_logged and self._name in _REPLACERS:
            owned.release(self._path)
        if self._first is not self._subject and (source := outside.path_of(self._first)):
            self._first = self._replace_argument(self._first, owned.follow(self._first, source))
            self._original = self._original and owned.find(source)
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
            owned.note(self._path, is_made=False)
        if not intent or not target:
            return
        for folder in intent.missing_folders:
            owned.note(folder)
        if self._name in _SYMLINKERS and owned.rebuilt:
            owned.links.update([target] if owned.is_rebuilt(target) else [])
            owned.redirect_link(target)
        if self._removed and self._is_move:
            owned.note_move(self._removed, target)
        elif self._name in _LINKERS:
            owned.note_link(target)
        elif self._name == "copytree" and self._original and not intent.is_possible:
            with unrecorded():
                for name in copies.names_from(self._original, target):
                    owned.note(path := os.path.normpath(target) + name, is_made=not disks.is_folder(path))
        elif self._name in (*_MAKERS, *_WRITERS) and intent.is_possible:
            owned.note_all(target) if self._name in _WRITERS else owned.note(target)
        elif self._name in _REPLACERS and not disks.is_folder(target):
            owned.note(target)

    def _make_now(self, request: Request) -> _Done:
        is_folder, is_refused = self._name in ("mkdir", "makedirs"), False
        if self._is_claim and not (request.intent and request.intent.is_possible):
            request.was_begun = False  # Any earlier attempt was refused.
            is_refused = exclusive_files.is_taken(self._subject, self._act.keywords.get("dir_fd"), is_folder=is_folder)
        was_begun, was_there = request.was_begun, is_refused or disks.exists(self._path)
        if self._removed and self._name != "rmdir":  # An empty folder may be a lock, which a replay must not take.
            disks.note_removal(self._removed, is_move=self._is_move)
        is_idle = is_folder and was_there and not self._is_exclusive
        if not is_idle:
            with unrecorded():
                is_possible = disks.exists(self._removed) if self._removed else not was_there
                missing = disks.missing_folders(self._path) if is_folder or self._name == "copytree" else ()
                is_into_folder = self._name in _INTO_FOLDERS and os.path.isdir(self._path)
                is_empty = self._needs_empty_folder() and self._is_folder_empty()
                stem = entropy.real_urandom(16).hex() if self._name in _SAVERS or self._is_claim else ""
                intent = _Intent(is_possible, is_into_folder, missing, is_empty, stem)
                if self._removed:
                    intent = intent._replace(
                        removed=disks.identity_of(self._removed), disk=disks.disk_of(self._removed)
                    )
            if self._name == "truncate":
                handles.sync_appends(self._path)
            was_begun |= request.begin(intent)

        def change() -> _Done:
            if is_refused and not was_begun:
                raise exclusive_files.refusal(self._subject)
            since_s = 0 if was_begun else time.time() - _SKEW_S
            outer = _stem.set(request.intent.stem if request.intent else "")
            CoveredChanges.add_savers(savers := int(self._name in _SAVERS))
            try:
                value = self._resume(request.intent) if was_begun else self._perform(request.intent)
            finally:
                CoveredChanges.add_savers(-savers)
                _stem.reset(outer)
            if not is_idle:
                self._sync(value, request.intent, since_s)
            is_new = request.intent and request.intent.is_possible and (is_folder or self._name in _WRITERS)
            token = site_of(entropy.real_urandom(8)) if is_new and not self._is_move else 0
            return _Done(value, disks.disk_of(self._path), token, is_left=self._is_left(request.intent))

        def take_back() -> None:
            if self._removed and disks.exists(self._removed):
                was_paused = Recorder.set_paused(False)
                disks.note_refusal(self._removed)
                Recorder.set_paused(was_paused)

        def change_or_take_back() -> _Done:
            try:
                done = change()
            except OSError:
                take_back()
                raise
            if done.is_left:
                take_back()
            return done

        return request.carry_out(change_or_take_back, self._with_copied)  # type: ignore[no-any-return]

    def _is_left(self, intent: _Intent | None) -> bool:
        """A file that `rmtree` has passed over, or whatever was moved to where it is."""
        if not (self._removed and intent and intent.removed and (self._is_move or self._name == "rmtree")):
            return False
        is_there = disks.identity_of(self._removed) == intent.removed
        return is_there and (self._is_move or not disks.is_folder(self._removed))

    def _with_copied(self, done: _Done) -> _Done:
        """A source that is the work item's own, and would be lost along with the copy, is made again before that."""
        if not (source := self._original) or not done.disk or not Recorder.is_durable():
            return done
        if disks.disk_of(source) != done.disk or not copies.is_all_own(source):
            with contextlib.suppress(FileNotFoundError, PermissionError):  # Another has taken it already.
                return done._replace(copied=copies.keep(source, outside.path_of(done.value) or self._path))
        return done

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

    def _sync(self, value: Any, intent: _Intent, since_s: float) -> None:
        target = (self._name in _WRITERS and outside.path_of(value)) or self._path
        if self._name in (*_WRITERS, *_OF_STATUS):
            disks.sync(target)
            for folder, _, names in os.walk(target) if self._name in ("copytree", *_SAVERS) else ():
                for path in (folder, *(os.path.join(folder, name) for name in names)):
                    with contextlib.suppress(FileNotFoundError, PermissionError):
                        if os.lstat(path).st_ctime >= since_s:
                            disks.sync(path)
        for folder in {
            os.path.dirname(it.rstrip(os.sep)) for it in (target, self._removed, *intent.missing_folders) if it
        }:
            disks.sync(folder)

    def _resume(self, intent: _Intent) -> Any:
        """What the lost attempt's call returned, or was about to."""
        if intent.is_empty:
            return self._act(existing_data_behavior="overwrite_or_ignore")
        if source := self._original:
            return self._copy_again(source, intent)
        if self._name == "move" and self._removed:
            copies.finish_move(self._removed, target := self._target_of(self._removed, intent))
            return target if intent.is_into_folder else self._subject
        if self._removed and intent.is_possible and self._has_taken(self._removed, intent):
            if disks.is_remade(self._removed) or disks.is_put_back(self._removed):
                copies.remove(self._removed)
            is_method = self._is_move and self._act.func.__module__.startswith("pathlib")
            return type(self._first)(self._subject) if is_method else None
        if not (self._is_exclusive and intent.is_possible and disks.exists(self._path)):
            return self._perform(intent)
        return self._perform(intent) if self._is_claim and not exclusive_files.is_own(self._path, intent.stem) else None

    def _perform(self, intent: _Intent) -> Any:
        value = self._act()
        if self._is_move:  # At once, or a death would leave a file that seems to have been renamed by another.
            owned.renew_mark(self._path)
        if self._is_claim:
            exclusive_files.mark(self._path, intent.stem)
        return value

    def _target_of(self, source: str, intent: _Intent) -> str:
        name = os.path.basename(source.rstrip(os.sep))
        return os.path.join(self._path, name) if intent.is_into_folder else self._path

    def _copy_again(self, source: str, intent: _Intent) -> Any:
        if self._is_exclusive and not intent.is_possible:
            return self._act()
        is_tree, follows = self._name == "copytree", self._act.keywords.get("follow_symlinks", True)
        copies_links = self._argument("symlinks", 2, False) if is_tree else not follows and intent.is_possible
        copies.prepare_repeat(source, self._target_of(source, intent), copies_links=copies_links)
        keywords = self._act.keywords | ({"dirs_exist_ok": True} if is_tree else {})
        return self._act.func(*self._act.args[: _PLACES_OF_EXIST_OK["copytree"]], **keywords)

    def _has_taken(self, source: str, intent: _Intent) -> bool:
        """Whether the lost attempt has moved or removed it. Another file may have its name by now."""
        is_gone = not disks.exists(source)
        is_rebuilt = (owned.is_rebuilt(source) and not disks.is_remade(source)) or owned.is_rebuilt(self._path)
        is_rebuilt |= disks.is_put_back(source) and not self._is_move
        if intent.removed and not is_rebuilt and not disks.is_another(source, intent.disk):
            if self._is_move and disks.is_at(intent.removed, self._path):
                return True
            is_gone |= disks.is_remade(source) or not (self._is_move or disks.is_at(intent.removed, source))
        elif not intent.removed:  # Formats 35 and 36 do not say.
            is_gone |= disks.is_remade(source) and disks.is_folder(self._path) and bool(os.listdir(self._path))
        return is_gone and (not self._is_move or disks.exists(self._path))

    def _make_if_lost(self, done: _Done, intent: _Intent | None, target: str | None, *, is_lost: bool) -> None:
        source = self._removed or self._path
        is_source_scratch = self._removed is not None and disks.is_remade(self._removed)
        copied = outside.fetch(done.copied.parts) if is_lost and done.copied else None
        if is_lost and done.copied and not copied and not copies.is_from(done.copied, self._original or ""):
            outside.report_changed_file(self._original or "")

        def make() -> None:
            if is_lost:
                # What it took from a disk that is still there is another's by now.
                is_local = disks.disk_of(source) == disks.disk_of(self._path)
                if is_source_scratch or (is_local and (owned.is_lost(source, done.disk) or disks.is_put_back(source))):
                    self._make_again(intent, target or self._path, done.disk, copied)
                elif is_local and target and disks.is_remade(self._path):
                    _copy_to_scratch(source, target)
            else:
                copies.remove(source)

        if is_lost or (self._removed and (is_source_scratch or owned.is_rebuilt(source))):
            with contextlib.suppress(OSError):  # It rests on a file of another's, which this machine lacks.
                rebuilding.persist(self._path, make)

    def _was_moved_here(self, intent: _Intent | None, target: str) -> bool:
        """By an attempt that died in the act, so that the log has it as made elsewhere."""
        if not (self._is_move and intent and intent.removed) or disks.is_another(target, intent.disk):
            return False
        return disks.is_at(intent.removed, target) and not disks.exists(self._removed or "")

    def _make_again(self, intent: _Intent | None, target: str, disk: disks.Disk, copied: bytes | None) -> None:
        """What is another's here is left as it is."""
        is_anothers = disks.exists(target) and not owned.has(target)
        if self._was_moved_here(intent, target):
            return self._note_products(intent, target)
        if self._removed and not owned.has(self._removed):
            if self._is_move and disks.exists(self._removed):
                _copy_to_scratch(self._removed, owned.make_room(target))
            return owned.note_left_in_place(self._removed)
        has_contents = self._name in (*_MOVERS, *_WRITERS, *_SYMLINKERS, *_LINKERS)
        if is_anothers and not has_contents and not (self._name in _MAKERS and owned.was_left_in_place(target)):
            return owned.note_found_folder(target) if self._name in ("mkdir", "makedirs") else None
        for folder in disks.missing_folders(target):
            owned.note(folder)
        if self._name in (*_MAKERS, *_MOVERS, *_WRITERS):
            is_merged = self._name in (*_SAVERS, "copytree") and disks.is_folder(target)
            keeps_contents = (is_merged or self._name == "truncate") and not owned.was_left_in_place(target)
            if (place := owned.make_room(target, keeps_contents=keeps_contents)) != target:
                self._redirect(target := place)
            if disks.is_another(target, disk):
                lost_folders.make(os.path.dirname(target.rstrip(os.sep)))
        if self._name in (*_MAKERS, *_WRITERS):
            rebuilding.keep_order(target)
        if copied:
            copies.put_back(copied, target, keeps_dates=self._name in ("copy2", "copytree"))
        elif self._original and intent:
            self._copy_again(self._original, intent)
        else:
            self._act()
        return self._note_products(intent, target)


def _copy_to_scratch(source: str, target: str) -> None:
    """In place of a move. Native code may have made the source again, and may read it next. But it may be newer."""
    if os.path.isdir(source) and not os.path.islink(source):
        shutil.copytree(source, target, symlinks=True, dirs_exist_ok=True)
    elif disks.exists(source):
        with contextlib.suppress(FileNotFoundError):
            os.remove(target)
        shutil.copy2(source, target, follow_symlinks=False)
