"""A second local user, and the `upwell` command with a home and a world-writable temporary folder that belong
to the case."""

import multiprocessing
import socket
import textwrap
from pathlib import Path

import harness
from harness import *

NOBODY = 65534
WORK = Path(new_scratch())
SHARED = WORK / "tmp"
"""Stands for /tmp."""
SHARED.mkdir()
SHARED.chmod(0o1777)
WORK.chmod(0o755)
os.umask(0o022)
os.environ.update(UPWELL_HOME=str(WORK / "home"), TMPDIR=str(SHARED))
os.chdir(WORK)
_forking = multiprocessing.get_context("fork")


def stranger(act, *args):
    """Starts `act` as a user who has no key. It can import nothing new."""

    def become():
        os.setgroups([])
        os.setgid(NOBODY)
        os.setuid(NOBODY)
        act(*args)

    process = _forking.Process(target=become, daemon=True)
    process.start()
    return process


def as_stranger(act, *args):
    """What `act` returns there, or the name of the OSError that it raises."""
    answers, answer = _forking.Pipe(duplex=False)

    def attempt():
        try:
            answer.send(act(*args))
        except OSError as error:
            answer.send(type(error).__name__)

    stranger(attempt)
    assert answers.poll(30)
    return answers.recv()


def script(name, text):
    (WORK / name).write_text(textwrap.dedent(text))
    return WORK / name


def launch(*command, **options):
    """Its output goes to a file, since a pipe stays open for as long as any child has it."""
    out = tempfile.TemporaryFile("w+")
    process = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=out, stderr=out, **options)
    process.output = lambda: os.pread(out.fileno(), 1 << 24, 0).decode(errors="replace")
    return process


def finish(process, timeout=60):
    """Its status, or "hung", and what it printed."""
    try:
        status = process.wait(timeout)
    except subprocess.TimeoutExpired:
        process.kill()
        status = "hung"
    return status, process.output()


def command(*words, timeout=60, **options):
    return finish(launch(UPWELL, *words, **options), timeout)


def node_sockets():
    """The names of the listening Unix sockets, which any user can read."""
    rows = [line.split() for line in Path("/proc/net/unix").read_text().splitlines()[1:]]
    return sorted({row[7].replace("@", "\0") for row in rows if len(row) > 7 and int(row[3], 16) & 0x10000})
