"""The task that locks a `runtime_env`'s packages.

Each process that names them has a task of its own. Those agree by notes that the program's shard keeps.
"""

from __future__ import annotations

import os
import pickle
import re
from pathlib import Path
from typing import TYPE_CHECKING

from upwell._core import upcalls
from upwell._core.errors import is_error, value_of
from upwell._core.objects import put
from upwell._core.process import Attachment, attached
from upwell._core.recording import exempted, unrecorded
from upwell._core.serialization import dumps
from upwell._native import Failure, ObjectRef, digest, scratch_folder
from upwell.exceptions import RuntimeEnvSetupError

if TYPE_CHECKING:
    from upwell._installer.locks import Lock
    from upwell._installer.requirements import Requirements

    Locked = tuple[Lock, ObjectRef[bytes] | None]
    """With the files that it carries."""

_NOTE = "<lock>"


def own_shelf() -> Path:
    """It has one path on all machines, as an image needs. /tmp may be memory, and an environment may have gigabytes."""
    return Path(scratch_folder("/var/tmp", "environments"))


def agree(attachment: Attachment, driver: str, name: str, offer: bytes | None) -> bytes | None:
    """The first that was offered under this name."""
    notes = attachment.session.offer_source(driver, key := f"{_NOTE}{name}:", offer)
    return None if isinstance(notes, Failure) else dict(notes).get(key)


@exempted
@unrecorded()
def make_lock(requirements: Requirements, timeout_s: float | None, driver: str, name: str) -> Locked | str:
    """Or says why there is none."""
    from upwell._installer import drafts, locks, shelf
    from upwell._installer.tools import Shell

    def agreed(offer: Lock | None) -> Lock | None:
        note = agree(attached(), driver, name, offer and pickle.dumps(offer))
        return pickle.loads(note) if note else offer

    own_folder = os.getcwd() if attached().program.environment.working_dir else None
    try:
        requirements = _placed(requirements)
        shelf.sweep(its_shelf := own_shelf())
        with shelf.turn_at(place := its_shelf / digest(dumps(name)).hex()):
            shell = Shell.within(timeout_s, dict(os.environ), os.getcwd())
            while True:
                if (first := agreed(None)) and (locked := _with_files(first)):
                    return locked
                with shelf.draft_for(place, shell) as draft:
                    lock, files = locks.make(requirements, draft, own_folder, first)
                    ref = _keep(files) if files else None
                    lock = lock._replace(archive=ref._id if ref else None)
                    if first or agreed(lock) == lock:
                        locks.keep(lock, draft, its_shelf)
                        return lock, ref
    except RuntimeEnvSetupError as error:
        return str(error)
    except (OSError, ValueError) as error:
        return f"{drafts.FAILURE}: {error}"


def _placed(requirements: Requirements) -> Requirements:
    from upwell._installer.requirements import WORKING_DIR

    for name in (it for it in requirements.parts_of_working_dir() if not os.path.exists(it)):
        raise ValueError(
            f"they name {name} in the working_dir, which was sent without it. Files are left out by .gitignore, "
            ".rayignore and runtime_env['excludes']."
        )
    return requirements.replaced(re.escape(WORKING_DIR), os.getcwd()).unfolded(os.getcwd())


def _with_files(lock: Lock) -> Locked | None:
    """They are gone once no code holds the result of the task that made the lock."""
    if not lock.carried:
        return lock, None
    if not (archive := lock.archive):
        return None
    session = attached().session
    (payload,) = upcalls.apart(lambda: session.get([ObjectRef.from_hex(archive.hex())], None))
    return None if is_error(payload) else (lock, _keep(value_of(payload)))


def _keep(files: bytes) -> ObjectRef[bytes]:
    """Outside the task's history, since a retry may build other files."""
    ref: ObjectRef[bytes] = upcalls.apart(lambda: put(files))
    return ref
