"""The fork server. Its node starts it with a control socket as stdin, and sends a request for each worker that it
wants. It is told, by the same socket, of each worker's pipes and of how each ends.

It has no threads and runs no user code, so forking it is safe, and all that it has imported is shared by its workers.
Workers that need variables of their own are forked by further fork servers: see `fork_server`.
"""

import contextlib
import faulthandler
import gc
import os
import select
import signal
import socket as sockets
import struct
import sys
import time
from typing import NoReturn

from upwell import _launch, _native
from upwell._core.base import preload_numpy
from upwell._core.high_descriptors import out_of_the_way
from upwell._worker.checkpoint.image import limits
from upwell._worker.checkpoint.pickle import origins
from upwell._worker.effects import class_ids, nondeterminism, randomness, shims, terminals
from upwell._worker.effects.processes import cluster_children, leftovers, segments
from upwell._worker.run import cores, exits
from upwell._worker.run.serving import Worker
from upwell._worker.run.surroundings import Surroundings
from upwell._worker.startup.fork_server import REQUEST, VARIABLE, ForkServers, Origin
from upwell._worker.steps import lineage

_WORKER_NICENESS = 10
"""Workers give way to the node. Their fork server does not, or a busy machine could take minutes to start it."""
_FORK_NICENESS = -8
"""Replays are favoured at -5, and would starve the workers that other replays wait for. It takes the same right."""
_FORK_RETRY_S = 0.1
_SIGNAL_CHECK_S = 2.0
"""A signal that comes just before a wait begins is not handled until that ends."""
_REPORT = struct.Struct("<iii")
"""A worker's PID, the descriptor whose pipe is enclosed or else `_ENDED`, and its wait status."""
_ENDED, _PEAK = 0, -1
_NOT_FORKED = -2
"""In place of `_ENDED`, with no PID and the error's number."""


def main() -> None:
    socket = os.environ["UPWELL_SOCKET"]
    control, variables = os.dup(0), dict(os.environ)
    node, reports = os.getppid(), control
    if starter := os.environ.pop(VARIABLE, None):
        _native.die_with_parent()
        *numbers, directory = starter.split(" ", 2)
        node, reports = map(int, numbers)
        del os.environ[_launch.FALLBACK_PATH]
    with open(os.devnull) as nothing:
        os.dup2(nothing.fileno(), 0)
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    _offer_to_die_first()
    class_ids.make_ids_repeatable()
    with cores.without_threads():
        preload_numpy()
    preload()
    # Listing the modules writes to the page of each one's name, which a worker would have to copy.
    server_pid, surroundings = os.getpid(), Surroundings()
    others = None if starter else ForkServers(variables, reports)
    signal.signal(signal.SIGCHLD, lambda *_: _report_ends(reports))
    _report_ends(reports)
    if starter:
        with contextlib.suppress(OSError):
            os.write(control, b"R")
    else:  # If its node is killed, nobody else is left to end what the workers have started.
        signal.signal(signal.SIGPWR, lambda *_: os.getppid() == node or _native.Leftovers.end_group())
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGPWR])
        _native.Leftovers.outlive_parent()
    while (keys := _await_requests(control, others, surroundings, variables)) is not None:
        niceness = os.getpriority(os.PRIO_PROCESS, 0)
        for origin in others.poll(keys) if others else [Origin(key, has_variables=True) for key in keys]:
            _set_niceness(niceness + _FORK_NICENESS)
            if _fork(reports):
                _set_niceness(niceness)
            else:
                if others:
                    others.close(origin)
                else:
                    os.close(control)
                    with contextlib.suppress(OSError):
                        os.chdir(directory)
                surroundings.origin = origin
                _become_worker(socket, reports, (node, server_pid), surroundings, niceness + _WORKER_NICENESS)
    if starter:  # Its workers would die with it.
        sockets.socket(fileno=control).shutdown(sockets.SHUT_RDWR)
        with contextlib.suppress(ChildProcessError):
            while True:
                os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)
                _report_ends(reports)
    else:
        _native.Leftovers.end_group()


def _await_requests(
    control: int, others: ForkServers | None, surroundings: Surroundings, variables: dict[str, str]
) -> list[int] | None:
    """None once no more will come."""
    watched = [control, *(each.fileno() for each in (others.sockets() if others else []))]
    if control not in select.select(watched, [], [], _SIGNAL_CHECK_S)[0]:
        return []
    if not others and not os.path.exists(sys.executable):  # Its environment has been removed.
        return None
    if surroundings.preloaded.are_outdated():
        _start_again(control, variables)
    with contextlib.suppress(ConnectionResetError):
        return [key for (key,) in REQUEST.iter_unpack(os.read(control, 512 * REQUEST.size))] or None
    return None


def _report_ends(control: int) -> None:
    """What a worker has started is ended first, since the node then lets its work run again."""
    endings = []
    with contextlib.suppress(ChildProcessError):
        while (ending := os.wait4(-1, os.WNOHANG))[0]:
            endings.append(ending)
    if endings:
        _native.Leftovers.sweep()
    for pid, status, usage in endings:
        peak = _REPORT.pack(pid, _PEAK, min(usage.ru_maxrss, 2**31 - 1))
        with contextlib.suppress(OSError):  # It has no node.
            os.write(control, peak + _REPORT.pack(pid, _ENDED, status))


def _hand_over_output(control: int) -> None:
    """From now on the node reads what this worker and its children write to their descriptors."""
    with sockets.socket(fileno=control) as node:
        for descriptor in 1, 2:
            reading, writing = os.pipe()
            sockets.send_fds(node, [_REPORT.pack(os.getpid(), descriptor, 0)], [reading])
            os.dup2(writing, descriptor)
            os.close(reading)
            os.close(writing)


def _refuse_breakpoint(*_: object, **_keywords: object) -> NoReturn:
    raise RuntimeError("breakpoint() has no terminal here. It stops under `upwell replay`, and `upwell run --debug`.")


def _start_again(control: int, variables: dict[str, str]) -> NoReturn:
    """As the same process, since its workers die with it. The node's requests wait in the socket meanwhile."""
    os.dup2(control, 0)
    os.execve(sys.executable, sys.orig_argv, variables)


def _offer_to_die_first() -> None:
    # Workers inherit this. Otherwise the kernel may answer a greedy task by killing the node, whose store makes it look
    # large. That costs no retry, so the task would go on to the next node, and the next.
    with contextlib.suppress(OSError), open("/proc/self/oom_score_adj", "w") as score:
        score.write("1000")


def preload() -> None:
    exits.install()
    leftovers.install()
    terminals.install()
    shims.install()
    randomness.install()
    nondeterminism.install()
    segments.install()
    lineage.note_base()
    origins.pass_over_preloaded()
    # Otherwise each worker's first collection would write to, and so copy, every page that holds an object.
    gc.collect()
    gc.freeze()


def _fork(reports: int) -> int:
    while True:
        try:
            return os.fork()
        except OSError as error:
            with contextlib.suppress(OSError):  # It has no node.
                os.write(reports, _REPORT.pack(0, _NOT_FORKED, error.errno))
            time.sleep(_FORK_RETRY_S)


def _set_niceness(niceness: int) -> None:
    with contextlib.suppress(PermissionError):  # A sandbox may forbid even a rise.
        os.setpriority(os.PRIO_PROCESS, 0, niceness)


def _become_worker(
    socket: str, control: int, ancestors: tuple[int, int], surroundings: Surroundings, niceness: int
) -> NoReturn:
    node, server_pid = ancestors
    try:
        _native.die_with_parent()
        if os.getppid() == server_pid:  # Or else it died too early for that to notice.
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            signal.signal(signal.SIGPWR, signal.SIG_DFL)
            leftovers.begin_worker()
            exits.overhear_warnings()
            _native.trap_interrupt()
            _hand_over_output(control)
            _native.Spooler.listen_for_faults()  # First, so that its turn comes after the stack is written.
            faulthandler.enable(2)
            _native.allow_tracing_by(node)  # For `upwell stack`.
            if "PYTHONBREAKPOINT" not in os.environ:
                sys.breakpointhook = _refuse_breakpoint
            _set_niceness(niceness)
            limits.note_usual_niceness()
            with out_of_the_way():
                worker = Worker(socket, surroundings)
            nondeterminism.begin()
            cluster_children.begin_worker()
            worker.serve()
    except Exception as error:
        print(f"upwell: a worker could not start: {error}", file=sys.__stderr__)
    finally:
        os._exit(1)


if __name__ == "__main__":
    main()
