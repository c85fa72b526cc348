"""Which files are a work item's own, and where a replay may write.

A file is the work item's if the work item made it, or began it afresh. If that is lost with its disk, the checkpoint or
the replay makes it again, and it is then *rebuilt*: each change that the log has for it is made once more.

A replay changes no other file. If it finds another's at one of its paths, the work item's is *displaced*. It lies under
a hidden name beside that one, and the work item's own uses of the path lead there.
"""

from __future__ import annotations

import contextlib
import os
import re
import shutil
import stat
import time
import zlib
from collections.abc import Callable, Collection, Iterator
from pathlib import PurePath
from typing import Any

from upwell._core.process import attached, process, thread
from upwell._core.recording import recall, record, site_of, unrecorded
from upwell._native import OwnFiles, Recorder
from upwell._worker.replay import children, disks, file_marks, volumes

JOURNAL_SUFFIXES = "-journal", "-wal", "-shm"
"""SQLite finds these by its database's name, and would apply them to any file that had that."""
_SQLITE = b"SQLite format 3\0"
_MAX_ADOPTED_BYTES = 32 << 20
_MAKER = "user.upwell.maker"
_MAX_STEM_BYTES = 200
_MAX_FOLDERS = 4096
_MARKED_LINKS = 17
_HIDDEN = re.compile(r"(^|/)(\.[^/]+)?\.upwell-[0-9a-f-]{8,}" + f"({'|'.join(JOURNAL_SUFFIXES)})?(?=/|$)")

rebuilt: set[str] = set()
displaced: dict[str, str] = {}
"""Each with the hidden name."""
appended: dict[str, int] = {}
"""The files that the work item has made and has only appended to, each with what it has added by handles that it has
closed. One that holds more than the work item has added is a log that others share."""
plain_logs: set[str] = set()
"""Those that it has made and only appended to, under names that it had not used before. Others may have lines there.
So a recovery adds to one what it lacks, where it would make any other file anew."""
_handled: dict[str, None] = {}
"""The latest of the paths that it has moved, removed, copied or changed other than by appending."""
unique: set[str] = set()
"""Its temporary files and folders. Whatever has one of these names, on any machine, is from an attempt of this work
item."""
folders: dict[str, None] = {}
"""Those on local disks in which it has ever made anything, but for its own. An earlier attempt may have left files
there."""
found_folders: set[str] = set()
"""Those that it had made on a disk which is lost, and that were here already."""
links: set[str] = set()
"""Its symbolic ones that a recovery has made again."""
first_names: dict[str, str] = {}
"""Of those that are named by a PID."""
_removed: set[str] = set()
"""The log says that the work item removed these, but what is here is another's."""
_swept: set[str] = set()
"""The folders in which this recovery has looked for what earlier attempts left."""
_adopted: set[str] = set()
"""An actor's maps that others have made."""
_is_in_use = False
"""One of those has anything in it."""
starts_over = False
"""An earlier recovery on this disk has been set aside, so what the work item went on to make here must be made again
too."""
life = former_life = ""
"""The first stands for the time since it was last restored, once it has a checkpoint. Its marks have the second."""
_forked_ns: int | None = None
"""When a replay first started a child."""
after_task: list[Callable[[], None]] = []
"""Each is called as a task ends that has had any of those in use."""
after_relocation: list[Callable[[str, str], None]] = []
"""Each is told where a file or a folder was, and where a recovery has since put the work item's own."""


def install() -> None:
    os.register_at_fork(before=_note_fork)


def _note_fork() -> None:
    global _forked_ns
    if _forked_ns is None and Recorder.is_recording() and Recorder.is_replaying() | Recorder.has_changes_ahead():
        _forked_ns = disks.date_ns()
        note_use()


def end_task() -> None:
    global _is_in_use, _forked_ns, starts_over
    OwnFiles.end_task()
    if _is_in_use:
        _is_in_use, _forked_ns, starts_over = False, None, False
        for noted in rebuilt, displaced, appended, unique, folders, found_folders, links, first_names, _removed:
            noted.clear()
        plain_logs.clear()
        _handled.clear()
        begin_recovery()
        for listener in after_task:
            listener()


def begin_recovery() -> None:
    volumes.reset()
    _swept.clear()


def note_use() -> None:
    global _is_in_use
    _is_in_use = True


def note(path: str, *, is_made: bool = True) -> None:
    """The work item has made it, or would have. A recovery may bring it back to this disk, with a checkpoint that knows
    only another's."""
    with unrecorded():
        OwnFiles.add(path)
        if is_made and (rebuilt or disks.disk_of(path)):
            if not is_marked(path, work_item_name(), by_name=True):  # A mark changes its `ctime`.
                mark(path, work_item_name())
            note_folder_of(path)


def note_folder_of(path: str) -> None:
    if (folder := os.path.dirname(os.path.normpath(path))) not in folders and len(folders) < _MAX_FOLDERS:
        if not OwnFiles.has(folder):
            folders[folder] = None
        note_use()


def note_found_folder(path: str) -> None:
    """A replay would have made it, but it is here already. If it is another's, the work item counts on it."""
    if is_marked(path, work_item_name()):
        return note(path)
    folders[os.path.normpath(path)] = None
    found_folders.add(disks.place_of(path))
    return note_use()


def note_relocation(source: str, target: str) -> None:
    for listener in after_relocation:
        listener(source, target)


def redirect_link(link: str) -> None:
    """A symbolic one of the work item's leads to its own file, though that is displaced."""
    with unrecorded(), contextlib.suppress(OSError):
        target = os.path.normpath(os.path.join(os.path.dirname(link), os.readlink(link)))
        if (place := find(target)) != target:
            os.symlink(place, draft := hidden_name(link, os.urandom(8).hex()))
            os.replace(draft, link)


def note_link(path: str) -> None:
    """The work item has given a file another name. That does not make it the file's maker."""
    with unrecorded():
        if not (is_own := is_marked(path, work_item_name())):
            _adopted.add(disks.place_of(path))
        note(path, is_made=is_own)


def mark(path: str, work_item: str, name: str | None = None) -> None:
    """It is for the `name` that the file is to have. With no attributes, the file will be taken for another's."""
    with contextlib.suppress(OSError):
        words = *_mark_of(path, work_item, name or path), former_life.encode()
        os.setxattr(*_attribute_of(path), b" ".join(words) + b"\n")


def renew_mark(path: str) -> None:
    """For the name that it has now."""
    if is_marked(path, name := work_item_name()) and not is_marked(path, name, by_name=True):
        mark(path, name)


def is_marked(path: str, work_item: str, *, by_name: bool = False) -> bool:
    """Whether an attempt of this work item has made it. If `by_name`, no other may have renamed it since."""
    with contextlib.suppress(OSError):
        words = 3 if by_name else 2
        found = os.getxattr(*_attribute_of(path)).split()
        return found[:words] == _mark_of(path, work_item, path)[:words]
    return False


def is_as_left(path: str, identity: disks.Identity | None) -> bool:
    """Whether it is that very file of the work item's. A clone of its disk may have the inode, but not the mark."""
    with unrecorded():
        is_same = identity is not None and identity[1] is not None and identity == disks.identity_of(path)
        return is_same and is_marked(path, work_item_name()) and not is_rebuilt(path)


def is_made_after(path: str, saved_life: str) -> bool:
    """Whether its maker had been restored from a checkpoint of that life."""
    with contextlib.suppress(OSError):
        return os.getxattr(*_attribute_of(path)).split()[3:] == [saved_life.encode()]
    return False


def unmark(path: str) -> None:
    with contextlib.suppress(OSError):
        os.removexattr(path, _MAKER)


def maker_of(path: str) -> str | None:
    with contextlib.suppress(OSError):
        return os.getxattr(path, _MAKER, follow_symlinks=False).partition(b" ")[0].decode(errors="replace")
    return None


def _attribute_of(path: str) -> tuple[str, str]:
    """A symbolic link can have none, so its folder has a few for the latest."""
    with unrecorded():
        if stat.S_ISLNK((status := os.lstat(path)).st_mode):
            return os.path.dirname(path), f"{_MAKER}.{status.st_ino % _MARKED_LINKS}"
    return path, _MAKER


def _mark_of(path: str, work_item: str, name: str) -> list[bytes]:
    """A copy of the file may be given its attributes, and a link's mark outlasts the link."""
    with unrecorded():
        number = os.lstat(path).st_ino ^ ((os.path.islink(path) and disks.birth_of(path)) or 0)
        return f"{work_item} {number} {zlib.crc32(os.fsencode(PurePath(name).name)):x}".encode().split()


def note_all(path: str) -> None:
    """The work item has made it, and what is in it."""
    with unrecorded():
        for each in _all_within(path):
            note(each)


def note_temporary(path: str) -> None:
    """Only those whom the work item tells can know of it, so all that comes to be in it is the work item's too."""
    with unrecorded():
        OwnFiles.add(path, is_tree=True)
    note(path)
    unique.add(disks.place_of(path))
    note_use()


def note_map(path: str) -> None:
    """A file that the work item maps for writing is its state as its memory is, whoever made it. But a large one is
    more likely a data set of which each machine has a copy, since NumPy maps for writing unless it is told not to."""
    with unrecorded():
        if os.stat(path).st_size <= _MAX_ADOPTED_BYTES and not OwnFiles.has(path):
            OwnFiles.add(path)
            _adopted.add(path)


def is_adopted(path: str) -> bool:
    return path in _adopted


def note_birth(path: str, token: int, *, is_logged: bool) -> None:
    """Once the work item has made it. A replay rebuilds what has gone from a temporary folder along with all else."""
    folder = os.path.dirname(place := disks.place_of(path))
    if not is_logged:
        _note_new_here(place)
        if folder in disks.temporary_folders() or disks.working_copy_with(place):
            with unrecorded():
                born_ns = disks.birth_of(path) or time.time_ns()
            record(site_of("birth", token), born_ns)
        return
    # The log says whether the folder was a temporary one, since this process may have been given another.
    if not (past := recall(site_of("birth", token))) or disks.exists(path) or disks.is_remade(path):
        return
    is_in_copy = disks.working_copy_with(place)
    is_emptied = disks.is_unpacked_since(place, past[0]) if is_in_copy else disks.is_emptied(folder, past[0])
    if is_emptied and not disks.is_debugging():
        with unrecorded():
            os.makedirs(folder, 0o700, exist_ok=True)
        note_rebuilt(path)


def has(path: str) -> bool:
    with unrecorded():
        return OwnFiles.has(path) or disks.is_remade(path) or disks.is_put_back(path)


def has_any_within(path: str) -> bool:
    """Or has had, in a folder."""
    top = disks.place_of(path)
    return has(path) or any(f"{it}{os.sep}".startswith(top + os.sep) for it in list(folders))


def is_childs(path: str, size_bytes: int) -> bool:
    """Whether a child of this replay has made it again, as the first run found it."""
    with unrecorded():
        return _is_by_new_child(path) and os.lstat(path).st_size == size_bytes


def has_started_child() -> bool:
    """In a replay."""
    return _forked_ns is not None


def _is_by_new_child(path: str) -> bool:
    return _forked_ns is not None and (disks.birth_of(path) or 0) >= _forked_ns


def note_opening(place: str, flags: int, *, is_afresh: bool, is_there: bool = True) -> None:
    """The `place` leads through no link. A replay may find that the file `is_there` no longer."""
    if is_afresh and is_log(flags):
        appended[place] = 0
        note_new_log(place, is_there=is_there)
    elif not flags & os.O_ACCMODE:
        appended.pop(place, None)
    elif not is_log(flags):
        note_handling(place, is_done=not is_there)
    with unrecorded():
        if is_afresh:
            note(place, is_made=is_there)
            note_folder_of(place) if disks.disk_of(place) else note_use()
        elif is_log(flags) and place not in appended and maker_of(place) not in (None, work_item_name()):
            unmark(place)  # It is no longer its maker's alone.


def note_new_log(place: str, *, is_there: bool) -> None:
    if not (_handled and _nearest(place, _handled)):
        plain_logs.add(place)
        with unrecorded():
            if is_there and disks.disk_of(place) and not file_marks.has(file_marks.PLAIN_LOG, place):
                file_marks.put(file_marks.PLAIN_LOG, place)


def was_plain_log(place: str) -> bool:
    """To the attempt that has last used it. Until format 39 any might be, and a maker's mark had no newline."""
    with contextlib.suppress(OSError):
        if not os.getxattr(place, _MAKER, follow_symlinks=False).endswith(b"\n"):
            return True
    return file_marks.has(file_marks.PLAIN_LOG, place)


def _note_new_here(place: str) -> None:
    """The work item has just made it, for the first time."""
    with unrecorded():
        if volumes.has_rebuilt() and volumes.is_rebuilt(disks.disk_of(place)):
            is_unused = not (has(place) or _nearest(place, _handled) or is_marked(place, work_item_name()))
            file_marks.put(file_marks.NEW_HERE, place) if is_unused else None


def note_dependence(place: str) -> None:
    """Ahead of a change that a replay could not make again without all that is there, as it then was."""
    if volumes.has_rebuilt():
        with unrecorded():
            for each in _all_within(place):
                file_marks.remove(file_marks.NEW_HERE, each)


def _is_left_in_place(place: str) -> bool:
    database = place.rpartition("-")[0] if place.endswith(JOURNAL_SUFFIXES) else place
    return was_plain_log(place) or file_marks.has(file_marks.NEW_HERE, database)


def note_handling(place: str, *, is_done: bool = False, is_changed: bool = True) -> None:
    """Ahead of any use of a file or a folder that depends on all that it holds. A replay passes over one that
    `is_done`."""
    _handled.pop(place, None)
    _handled[place] = None
    if len(_handled) > _MAX_FOLDERS:
        _handled.pop(next(iter(_handled.copy())), None)
    note_use()
    is_folder = (appended or plain_logs) and (disks.is_folder(place) or not disks.exists(place))
    for log in [place, *(it for it in (plain_logs.union(appended) if is_folder else ()) if it.startswith(place + "/"))]:
        if log in plain_logs and not is_done:
            with unrecorded():
                file_marks.remove(file_marks.PLAIN_LOG, log)
                if was_plain_log(log) and is_marked(log, work_item_name()):
                    mark(log, work_item_name())
        plain_logs.discard(log)
        if is_changed:
            appended.pop(log, None)


def is_only_its_own(path: str) -> bool:
    """Whether a replay may append to it as it writes to any file, since no attempt can have gone further with it."""
    with unrecorded():
        is_own = has(path) and is_marked(path, work_item_name()) and not was_plain_log(path)
        return is_own and (path not in plain_logs or disks.is_remade(path))


def is_log(flags: int) -> bool:
    return flags & (os.O_ACCMODE | os.O_APPEND) == os.O_WRONLY | os.O_APPEND


def note_move(source: str, target: str | None) -> None:
    """The work item has moved a file or a folder, or removed it."""
    with unrecorded():
        if target:
            OwnFiles.follow_move(source, target)
            if is_marked(target, work_item_name()):
                note(target)
        if not disks.exists(source):
            OwnFiles.remove(source)
    appended.pop(disks.place_of(source), None)
    if rebuilt or unique:
        rebuilt.discard(place := disks.place_of(source))
        unique.discard(place)


def is_rebuilt(path: str) -> bool:
    return bool(rebuilt) and _nearest(find(path), rebuilt) is not None


def is_lost(path: str, disk: disks.Disk) -> bool:
    """For a replay that has come to a logged change to this path, which was then on that disk: whether it is not
    there. If so, all is ready for it to be made again."""
    global starts_over
    if disks.is_remade(path):
        return True
    if disks.is_debugging() or not (here := disks.disk_of(path)):
        return may_be_lost(path, disk)
    with unrecorded():
        is_foreign, name = disks.is_another(path, disk), work_item_name()
        starts_over |= volumes.meet(path, here, name, is_foreign=is_foreign)
        note_use()
        starts_over = starts_over or (volumes.is_rebuilt(here) and _has_rebuilt_on(here))
        if volumes.is_rebuilt(here) and (is_foreign or starts_over) and not children.is_child:
            _sweep(os.path.dirname(disks.place_of(find(path))), name)
        if lost := may_be_lost(path, disk):
            volumes.prepare_change(here, name)
            if is_foreign and volumes.has_rebuilt():  # It has been used elsewhere since.
                file_marks.remove(file_marks.NEW_HERE, disks.place_of(path))
    return lost


def is_lost_to_child(path: str, disk: disks.Disk) -> bool:
    """A file that has gone from a temporary folder is no sign that the child has left nothing elsewhere."""
    return is_lost(path, disk) and (starts_over or disks.is_lost(path, disk))


def may_be_lost(path: str, disk: disks.Disk) -> bool:
    """The same for a mere look."""
    if disks.is_lost(path, disk):
        return True
    if volumes.has_rebuilt() and file_marks.has(file_marks.NEW_HERE, disks.place_of(path)):
        return False
    if is_rebuilt(path):
        return True
    if not (starts_over and disk and (volumes.is_rebuilt(disks.disk_of(path)) or _has_rebuilt_on(disk))):
        return False
    return not disks.exists(path) or has(path) or is_marked(path, work_item_name())


def _has_rebuilt_on(disk: disks.Disk) -> bool:
    return not all(
        disks.is_another(folder + os.sep + "*", disk) for folder in set(map(os.path.dirname, rebuilt.copy()))
    )


def _sweep(folder: str, work_item: str, own_folders: tuple[str, ...] = ()) -> None:
    """Sets aside what earlier attempts have left in it. The replay has yet to come to the making of those."""
    if folder in _swept or "/.cache/" in folder + os.sep:
        return
    _swept.add(folder)
    with contextlib.suppress(OSError):
        for path in [os.path.join(folder, name) for name in os.listdir(folder) if not is_hidden(name)]:
            is_by_name = disks.is_folder(path) or not _has_other_names(path)
            if not is_marked(path, work_item, by_name=is_by_name) or has(path) or _is_by_new_child(path):
                continue
            if is_all_marked(path, work_item) and not any(map(_is_left_in_place, _all_within(path))):
                set_aside(path, work_item, own_folders)
            elif disks.is_folder(path):
                _sweep(path, work_item, (*own_folders, path))


def _has_other_names(path: str) -> bool:
    with contextlib.suppress(OSError):
        return os.lstat(path).st_nlink > 1
    return False


def _all_within(path: str) -> Iterator[str]:
    yield path
    for folder, folders, names in os.walk(path) if disks.is_folder(path) else ():
        yield from (os.path.join(folder, name) for name in (*folders, *names))


def is_all_marked(path: str, work_item: str) -> bool:
    """A folder has room for the marks of only a few of its symbolic links."""
    within = (it for it in _all_within(path) if it == path or not (is_hidden(it, path) or os.path.islink(it)))
    return all(is_marked(it, work_item) for it in within)


def is_redone(path: str, disk: disks.Disk) -> bool:
    """Whether it is not there, and the file that is may be given it."""
    return is_lost(path, disk) and has(find(path))


def _nearest(path: str, places: Any) -> str | None:
    place = PurePath(disks.place_of(path))
    return next((str(each) for each in (place, *place.parents) if str(each) in places), None)


def has_displaced() -> bool:
    for path, hidden in OwnFiles.take_displaced():  # By native code.
        displaced[path] = hidden
        note_rebuilt(hidden)
        warn_of_displacement(path)
    return bool(displaced)


def follow_in_command(command: Any) -> Any:
    """Wherever it has the whole path."""
    if not has_displaced():
        return command
    if isinstance(command, list | tuple):
        return [follow_in_command(word) for word in command]
    if not isinstance(command, str | os.PathLike) or not isinstance(text := os.fspath(command), str):
        return command
    for path in displaced.copy():
        text = find(path).join(re.split(rf"(?<![\w./-]){re.escape(path)}(?![\w.-])", text))
    return text


def find(path: str) -> str:
    """Where the work item's file of this name is. An actor keeps a hidden name even while it has no file there."""
    if not has_displaced() or not (top := _nearest(path, displaced)):
        return path
    if not process.actor and not disks.exists(displaced[top]):
        return path
    return displaced[top] + disks.place_of(path)[len(top) :]


def follow(argument: Any, path: str | None) -> Any:
    """For a function's argument that stands for this path."""
    if not path or (place := find(path)) == path:
        return argument
    return as_kind_of(argument, place)


def unfollow(entry: Any, argument: Any) -> Any:
    """For an entry of a listing that was made by what `follow` gave for that argument."""
    if not isinstance(entry, str | bytes | PurePath):
        return entry
    place = os.fsdecode(entry)
    for path, hidden in displaced.copy().items():
        if place.startswith(hidden + os.sep):
            whole = path + place[len(hidden) :]
            return as_kind_of(entry, whole if os.path.isabs(argument) else os.path.relpath(whole))
    return entry


def as_kind_of(argument: Any, path: str) -> Any:
    if isinstance(argument, PurePath):
        return type(argument)(path)
    return os.fsencode(path) if isinstance(argument, bytes) else path


def release(path: str) -> None:
    """A task is about to replace what is at this path, as it would have had it begun here. An actor never does, since
    it may have come to lie beside another that keeps a file of the same name."""
    if not process.actor and has_displaced() and (hidden := displaced.pop(disks.place_of(path), None)):
        OwnFiles.set_displaced(displaced)
        rebuilt.discard(hidden)
        _discard(hidden)


def make_room(path: str, *, keeps_contents: bool = False) -> str:
    """Where a replay may make again a change that was lost. If it `keeps_contents`, it begins from what is here."""
    if has(place := find(path)):
        return place
    with unrecorded():
        if is_all_marked(place, work_item_name()):
            set_aside(place, work_item_name())
        elif disks.exists(place):
            found, place = place, displace(place, work_item_name())
            if keeps_contents and os.path.isdir(found):
                shutil.copytree(found, place, symlinks=True)
            elif keeps_contents:
                shutil.copy2(found, place)
            warn_of_displacement(found)
            for link in links.copy():
                redirect_link(link)
    note_rebuilt(place)
    return place


def note_rebuilt(path: str) -> None:
    note(path)
    rebuilt.add(disks.place_of(path))
    note_use()


def note_left_in_place(path: str) -> None:
    """A replay has come to the logged removal of what is another's here."""
    _removed.add(disks.place_of(path))
    note_use()


def was_left_in_place(path: str) -> bool:
    return bool(_removed) and _nearest(path, _removed) is not None


def work_item_name() -> str:
    work_item = process.actor.id if process.actor else (main := Recorder.main_input_stream()) and main.step
    return f"{site_of(work_item or (thread.run and thread.run.id)):x}"


def hidden_name(path: str, work_item: str) -> str:
    folder, name = os.path.split(disks.place_of(path))
    return os.path.join(folder, f".{os.fsdecode(os.fsencode(name)[:_MAX_STEM_BYTES])}.upwell-{work_item}")


def displace(path: str, work_item: str) -> str:
    """Returns the hidden name, which is free. What an earlier recovery left there is made again by this one."""
    has_displaced()
    hidden = displaced[disks.place_of(path)] = hidden_name(path, work_item)
    OwnFiles.set_displaced(displaced)
    note_use()
    _discard(hidden)
    return hidden


def set_aside(path: str, work_item: str, own_folders: Collection[str] = ()) -> None:
    """Frees the path of what is known to be the work item's own, from an attempt that this one cannot go on from."""
    global starts_over
    starts_over = True
    note_use()
    with unrecorded():
        folder = os.path.dirname(disks.place_of(path))
        while OwnFiles.has(folder) or folder in own_folders:
            if os.path.ismount(folder) or not os.access(os.path.dirname(folder), os.W_OK):
                break
            folder = os.path.dirname(folder)  # Its own folders are to be as it had them.
        for each in *_journals_of(path), path:
            name = os.path.basename(hidden_name(each, work_item))
            shutil.move(each, os.path.join(folder, f"{name}-{os.urandom(4).hex()}"))


def may_be_database(path: str) -> bool:
    """A new one is empty."""
    with contextlib.suppress(OSError):
        return os.path.isfile(path) and OwnFiles.read(path, [(0, len(_SQLITE))])[0] in (b"", _SQLITE)
    return False


def _journals_of(path: str) -> list[str]:
    return [path + suffix for suffix in JOURNAL_SUFFIXES if os.path.isfile(path + suffix) and may_be_database(path)]


def is_hidden(entry: Any, within: Any = "") -> bool:
    """Whether a recovery has put it, or a folder that it lies in, where it is. No listing is to show it, unless that
    is `within` the folder."""
    name = os.fsdecode(entry)
    return ".upwell-" in name and _HIDDEN.search(name.removeprefix(os.fsdecode(within))) is not None


def _discard(hidden: str) -> None:
    with unrecorded(), contextlib.suppress(FileNotFoundError):
        for journal in _journals_of(hidden):
            os.remove(journal)
        shutil.rmtree(hidden) if disks.is_folder(hidden) else os.remove(hidden)


def warn_of_displacement(path: str) -> None:
    news = f"has been recovered where {path} is another file. That is left alone, and its own is {find_hidden(path)}."
    if process.actor:
        process.actor.warn(f"displaced {path}", news)
    elif thread.run:
        attached().session.warn_once(thread.run.driver, f"displaced:{path}", f"The task {thread.label} {news}")


def find_hidden(path: str) -> str:
    return displaced[disks.place_of(path)]
