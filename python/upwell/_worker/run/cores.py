"""Gives numerical libraries a thread for each core that their work item has reserved, unless a variable asks
otherwise."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Iterator

from upwell._core.process import Program

_THREADS = "OMP_NUM_THREADS"
_OUTRANKING = {"openblas": "OPENBLAS_NUM_THREADS", "mkl": "MKL_NUM_THREADS", "blis": "BLIS_NUM_THREADS"}
_FORK_SERVERS_THREADS = os.environ.get(_THREADS)

_threads = 1


@contextlib.contextmanager
def without_threads() -> Iterator[None]:
    """For what the fork server loads, since it is forked."""
    os.environ[_THREADS] = "1"
    yield
    os.environ[_THREADS] = _FORK_SERVERS_THREADS or "1"


def use(program: Program) -> None:
    """A library that is loaded later reads the variable. Those that are here already must be told."""
    global _threads
    if _THREADS not in program.environment.env_vars:
        os.environ[_THREADS] = _FORK_SERVERS_THREADS or str(program.cores)
    if not program.has_blas_threads:
        os.environ.update({name: "1" for name in _OUTRANKING.values() if name not in os.environ})
        return
    asked = (_FORK_SERVERS_THREADS or "").partition(",")[0]  # The rest is for nested regions.
    if (threads := (asked.isdecimal() and int(asked)) or program.cores) != _threads:
        from threadpoolctl import ThreadpoolController  # Few workers need it.

        _threads = threads
        for library in ThreadpoolController().lib_controllers:
            if _OUTRANKING.get(library.internal_api, "") not in os.environ:
                library.set_num_threads(threads)
