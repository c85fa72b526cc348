"""`upwell resume JOB`, and what `upwell submit --pause-on-error` leaves for it."""

from __future__ import annotations

import ast
import io
import os
import re
import sys
import time
import zipfile
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path

import upwell
from upwell._commands import carrying_over, handled_errors
from upwell._commands.projects import Project, Refusal
from upwell._commands.reentry import places
from upwell._core import archives, pauses
from upwell._core.pauses import Answer, Edit, Notes, Place, Plan
from upwell._core.process import Package, Sources, attached
from upwell._core.sources import importer, late, layers, ownership
from upwell._worker.steps.mending import waiting_steps
from upwell._worker.steps.uses import Progress

_POLL_S = 0.2
_MAX_DATA_FILES_SHOWN = 5
_PACKED = ".zip", ".whl"


def leave_plan(project: Project, sources: Sources) -> None:
    session, program = attached()
    packages = program.submitter.packages if program.submitter else {}
    sent = {key[0]: (it, key[2]) for key, it in packages.items() if not key[1] and os.path.isdir(key[0])}
    modules = {key[0]: it.archive.hex() for key, it in packages.items() if key[1] and not key[0].endswith(_PACKED)}
    if project.folder and program.environment.working_dir:
        sent[str(project.folder)] = program.environment.working_dir, tuple(project.runtime_env["excludes"])
    texts = {file: source for file in importer.kept.files if (source := importer.kept_source(file))}
    handlers = handled_errors.handlers_in(texts | {project.path: project.source.encode()})
    for place in (place for place, handler in handlers.items() if handler == (None, None)):
        print(f"upwell: {place} catches any error around a get, so no task or call will pause.", file=sys.stderr)
    folders = {path: (package.archive.hex(), excludes) for path, (package, excludes) in sent.items()}
    stored = [(package.digest, package.archive.hex()) for package in sources.layers]
    job = project.name or session.caller_id
    plan = Plan(project.path, Path(project.path).read_bytes(), folders, stored, list(handlers.values()), job, modules)
    Notes(session, session.caller_id).plan(plan)


def resume(driver: str, result: str, verb: str, argument: str = "") -> int:
    """`verb` is an answer's, or "reload" or "force". `argument` is the file to run, or the folder to reload from."""
    notes = Notes(attached().session, driver)
    plan, answers = notes.plan(), notes.answers()
    if plan is None:
        raise Refusal("that job was not submitted with --pause-on-error")
    if not (waiting := waiting_steps(notes, attached().session, len(answers))):
        raise Refusal("that job is not paused")
    place = notes.place(len(answers))
    if verb not in ("run", "raise") and not place and any(why.startswith(pauses.SCRIPT) for why in waiting.values()):
        raise Refusal(
            "the script has raised where it cannot be entered again. `--run FILE` runs a file with its variables, "
            "which can save what its actors have, and `--raise` ends it. The job stays paused"
        )
    if verb == "run":
        answer = Answer(verb, code=(os.path.abspath(argument), source := Path(argument).read_bytes()))
        ast.parse(source, argument)
    elif verb in ("reload", "force"):
        answer = Answer("retry", _edits(plan, answers, notes, place, argument, is_forced=verb == "force"))
    elif verb == "retry" and place and (repeated := carrying_over.repeats_of(place, place.source)):
        raise Refusal(f"{repeated[0]}. The job stays paused. --reload --force goes on all the same")
    else:
        answer = Answer(verb)
    if (standing := notes.answer(len(answers) + 1, answer)) != answer:
        why = "somebody else has just answered it" if standing else "its edits would come to more than 16 MB"
        raise Refusal(f"the job has not been resumed, since {why}")
    if verb == "run":
        ending = upwell.ObjectRef.from_hex(result)
        while not (notes.pauses(len(answers) + 1) or upwell.wait([ending], timeout=_POLL_S)[0]):
            time.sleep(_POLL_S)
        print("It has been run. `upwell logs` shows what it printed.")
    else:
        edits = f", with the edits of {', '.join(map(os.path.basename, answer.edits))}" if answer.edits else ""
        print("The error has been let through." if verb == "raise" else f"The job goes on{edits}.")
    return 0


def _edits(
    plan: Plan,
    answers: list[Answer],
    notes: Notes,
    place: Place | None,
    folder: str,
    *,
    is_forced: bool,
) -> dict[str, Edit]:
    place_of = _Places(plan, folder)
    had = _as_submitted(plan, notes.driver) | {
        file: edit.source for answer in answers for file, edit in answer.edits.items()
    }
    if not os.path.exists(place_of(plan.script)):
        raise Refusal(f"{place_of(plan.script)} is not on this machine. Say where the project is by --working-dir")
    new = {file for file in place_of.files() if file.endswith(".py")}
    now = {file: data for file in sorted(had.keys() | new) if (data := importer.read(place_of(file))) is not None}
    while named := set(place_of.named_by(now, had)) - now.keys():
        now |= {file: importer.read(place_of(file)) or b"" for file in sorted(named)}
    edits = {file: Edit(had.get(file, b""), data) for file, data in now.items() if data != had.get(file)}
    data_files = [file for file in edits if not (file.endswith(".py") or file == plan.script)]
    obstacles = [f"{file}: only Python's files are sent again" for file in data_files[:_MAX_DATA_FILES_SHOWN]]
    edits = {file: edit for file, edit in edits.items() if file not in data_files}
    for file, (_, source) in edits.items():
        try:
            compile(source, place_of(file), "exec", dont_inherit=True)
        except SyntaxError as error:
            raise Refusal(f"{place_of(file)} does not compile: {error}. The job stays paused") from None
    code = (
        {file: it for file, it in part.items() if file.endswith(".py") or file == plan.script} for part in (had, now)
    )
    obstacles += carrying_over.obstacles_to(next(code), next(code), plan.script, _progress(plan, notes, place, had))
    repeated = []
    if place:
        source_now = next((it for file, it in now.items() if _is_copy_of(file, place.file, plan)), None)
        obstacles += (repeated := carrying_over.repeats_of(place, source_now or place.source))
    if obstacles and not is_forced:
        listed = "".join(f"\n  {it}" for it in obstacles)
        raise Refusal(f"this cannot be carried over:{listed}\nThe job stays paused. --force carries over the rest.")
    if not (edits or repeated):
        raise Refusal(
            "none of the job's code has been edited. It stays paused; without --reload it tries again as it is"
        )
    return edits


def _progress(plan: Plan, notes: Notes, place: Place | None, files: Iterable[str]) -> Progress:
    def original(path: str) -> str:
        return next((it for it in files if _is_copy_of(it, path, plan)), path)

    waiters = notes.waiters()
    originals = {path: original(path) for path, _ in waiters}
    running = frozenset((originals[path], name) for path, name in waiters)
    place = place and place._replace(file=original(place.file))
    line = (
        places.block_at(places.scope_of(places.parse(place.source), place.names), place.path)[0].lineno if place else 0
    )
    return Progress(running, frozenset(notes.bound()) or None, frozenset(notes.holders()), place, line)


class _Places:
    """Where the files are now that the submitter had."""

    def __init__(self, plan: Plan, folder: str) -> None:
        self._plan, self._top = plan, min(plan.folders, key=len, default=os.path.dirname(plan.script))
        self._folder = os.path.abspath(folder) if folder else self._top

    def __call__(self, file: str) -> str:
        return self._folder + file.removeprefix(self._top) if f"{file}/".startswith(f"{self._top}/") else file

    def files(self) -> Iterator[str]:
        for folder, (_, excludes) in self._plan.folders.items():
            for entry in archives.entries_of(here := Path(self(folder)), excludes):
                yield os.path.join(folder, entry.relative_to(here))

    def named_by(self, now: dict[str, bytes], had: dict[str, bytes]) -> Iterator[str]:
        """The modules and packages beside the job's own that an edit may have come to import."""
        edited = [data for file, data in now.items() if file.endswith(".py") and data != had.get(file)]
        words = {os.fsdecode(word) for data in edited for word in re.findall(rb"\w+", data)}
        for folder in {self._top, *map(os.path.dirname, now)} if not self._plan.folders else ():
            for entry in Path(self(folder)).glob("*"):
                if entry.stem in words and (entry.suffix == ".py" or (entry / "__init__.py").exists()):
                    files = entry.rglob("*.py") if entry.is_dir() else [entry]
                    yield from (os.path.join(folder, it.relative_to(entry.parent)) for it in files)


def _as_submitted(plan: Plan, driver: str) -> dict[str, bytes]:
    session = attached().session
    files = late.sources_of(driver, session)
    for digest, value in plan.layers:
        layer = layers.fetch(Package(digest, upwell.ObjectRef.from_hex(value)), session)
        files |= {file: zlib.decompress(packed) for file, packed in layer.files.items()}
    modules = [(os.path.dirname(path), value) for path, value in plan.modules.items()]
    for folder, value in *modules, *((path, value) for path, (value, _) in plan.folders.items()):
        with zipfile.ZipFile(io.BytesIO(upwell.get(upwell.ObjectRef.from_hex(value)))) as archive:
            files |= {os.path.join(folder, it): archive.read(it) for it in archive.namelist() if not it.endswith("/")}
    return files | {plan.script: plan.source}


def _is_copy_of(file: str, path: str, plan: Plan) -> bool:
    copy = ownership.unpacked_folder(path)
    folders = *plan.folders, *map(os.path.dirname, plan.modules)
    return file == os.path.normpath(path) or (
        copy is not None and file in [it + path.removeprefix(copy) for it in folders]
    )
