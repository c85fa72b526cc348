"""What an actor has done to its process, as its constructor does not run again."""

from __future__ import annotations

import builtins
import contextlib
import contextvars
import functools
import importlib
import importlib.util
import os
import sys
import types
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

from upwell._core import environments
from upwell._core.process import Package, attached
from upwell._core.sources import importer
from upwell._native import adopt
from upwell._worker.checkpoint.pickle import cleanups, library_settings, origins, process_settings
from upwell._worker.checkpoint.pickle.process_settings import Table
from upwell._worker.replay import own_modules

_JAX_OPTIONS = (
    *("jax_enable_x64", "jax_default_prng_impl", "jax_default_matmul_precision", "jax_threefry_partitionable"),
    *("jax_numpy_rank_promotion", "jax_numpy_dtype_promotion", "jax_debug_nans", "jax_debug_infs", "jax_disable_jit"),
)


class Groundwork(NamedTuple):
    """What must be in place before anything else is unpickled. It is plain data."""

    variables: dict[str, str | None]
    path: list[str] | None
    directory: str | None
    imports: dict[str, str]
    """With their files, in case they were not imported by name."""
    jax_options: dict[str, Any]
    shelves: list[str]
    """Where the files of its `runtime_env` were."""
    own_sources: dict[str, bytes] | None = None
    uploads: dict[tuple[Any, ...], tuple[str, bytes]] | None = None
    """The digest and the ID of each folder that it has named in a `runtime_env`."""

    def lay(self, pickled: Sequence[Any]) -> None:
        """`pickled` is the rest of the checkpoint."""
        taken: set[str] = set()
        if self.shelves:
            from upwell._worker.startup.packages import refuse_paths_into, unpack_again

            program = attached().program
            for package in filter(None, [program.environment.working_dir, *program.environment.modules]):
                taken |= unpack_again(package, program.job, attached().session, self.shelves)
            refuse_paths_into(taken, pickled)
        for key, (digest, archive) in (self.uploads or {}).items():
            environments.uploaded[key] = Package(digest, adopt(archive))
        if self.own_sources:
            own_modules.restore(self.own_sources)
        for name, value in self.variables.items():
            os.environ.pop(name, None) if value is None else os.environ.update({name: value})
        if self.path is not None:
            sys.path[:] = dict.fromkeys([*(_clear_of(taken, it) for it in self.path), *sys.path])
        if self.directory is not None:
            directory = _clear_of(taken, self.directory)
            os.makedirs(directory, exist_ok=True)  # It may have been a scratch folder, which a later call leaves.
            os.chdir(directory)
        for name, value in self.jax_options.items():
            importlib.import_module("jax").config.update(name, value)
        for name, file in self.imports.items():
            _import(name, _clear_of(taken, file))


def _clear_of(taken: set[str], path: str) -> str:
    """Another user has taken the names of those shelves, and the files are on this machine's own."""
    for shelf in taken:
        if path.startswith(shelf + os.sep):
            return f"{sys.modules['upwell._worker.startup.packages'].own_cache_folder()}{path.removeprefix(shelf)}"
    return path


def _import(name: str, file: str) -> None:
    try:
        importlib.import_module(name)
    except ModuleNotFoundError as error:
        spec = importlib.util.spec_from_file_location(name, file)
        if not (spec and spec.loader and f"{name}.".startswith(f"{error.name}.")):
            raise
        sys.modules[name] = importlib.util.module_from_spec(spec)
        if not own_modules.run_kept(sys.modules[name], importer.absolute(file)):
            spec.loader.exec_module(sys.modules[name])


class _Setting(NamedTuple):
    module: str
    read: Callable[[Any], Any]
    write: Callable[[Any, Any], Any]
    calls_back: bool = False
    """It leads to the actor's code, and perhaps to its instance."""
    cleans_up: bool = False
    """It may let go of what hooks for pickling have made anew."""
    decides: bool = True
    """What a task computes may rest on it."""


def _plain(module: str, getter: str, setter: str) -> _Setting:
    return _Setting(module, lambda it: getattr(it, getter)(), lambda it, saved: getattr(it, setter)(saved))


def _read_loggers(logging: Any) -> dict[str, Any]:
    """A library sets up its own handlers again."""
    found = {}
    for name, logger in [("", logging.root), *logging.root.manager.loggerDict.items()]:
        if isinstance(logger, logging.Logger) and (logger.level or logger.handlers or not logger.propagate):
            package = origins.package_of(name)
            is_users = package not in sys.modules or package == "__main__" or origins.is_users_module(package)
            own = {"handlers": logger.handlers[:], "filters": logger.filters[:], "propagate": logger.propagate}
            found[name] = logger.level, own if is_users else {}
    return found


def _write_loggers(logging: Any, saved: dict[str, Any]) -> None:
    for name, (level, attributes) in saved.items():
        vars(logging.getLogger(name)).update(attributes)
        logging.getLogger(name).setLevel(level)


def _write_warnings(warnings: Any, filters: list[Any]) -> None:
    warnings.resetwarnings()
    warnings.filters[:] = filters


def _read_filters(warnings: Any) -> Table:
    """An unknown library adds those for its own categories again."""
    return Table({it: None for it in warnings.filters if origins.is_known(it[2]) or origins.is_users(it[2])})


def _add_filters(warnings: Any, saved: Table) -> None:
    _write_warnings(warnings, [*(it for it in saved if it not in warnings.filters), *warnings.filters])


def _read_reducers(copyreg: Any) -> Table:
    reducers = copyreg.dispatch_table.copy().items()
    return Table({kind: it for kind, it in reducers if origins.is_users(it) and not _has_no_home(kind)})


def _has_no_home(kind: type) -> bool:
    """An extension's class that names no module cannot be loaded. The extension registers its reducer again."""
    is_known = any(kind is it for module in (builtins, types) for it in vars(module).values())
    return kind.__module__ == "builtins" and not is_known


def _read_environments(gymnasium: Any) -> dict[str, Any]:
    stock = "gymnasium.envs."
    return {name: spec for name, spec in gymnasium.registry.items() if stock not in str(spec.entry_point)}


def _read_decimal(decimal: Any) -> Any:
    context = contextvars.copy_context().run(decimal.getcontext)  # To ask makes one, from what `DefaultContext` is now.
    traps = [signal for signal, is_trapped in context.traps.items() if is_trapped]
    return {name: getattr(context, name) for name in ("prec", "rounding", "Emin", "Emax")} | {"traps": traps}


def _copy_tree(options: Any) -> Any:
    return {name: _copy_tree(value) if type(value) is dict else value for name, value in options.items()}


_SETTINGS = [
    _Setting("sys", lambda sys: sys.getrecursionlimit(), lambda sys, limit: sys.setrecursionlimit(limit)),
    _Setting("logging", _read_loggers, _write_loggers, decides=False),
    _Setting("logging", lambda logging: logging.root.manager.disable, lambda logging, level: logging.disable(level)),
    _Setting(
        "warnings",
        lambda warnings: [it for it in warnings.filters if it[0] == "error"] and warnings.filters[:],
        _write_warnings,
    ),
    _Setting("decimal", _read_decimal, lambda decimal, saved: decimal.setcontext(decimal.Context(**saved))),
    _Setting("numpy", lambda numpy: numpy.geterr(), lambda numpy, saved: numpy.seterr(**saved)),
    _Setting("numpy", lambda numpy: numpy.get_printoptions(), lambda numpy, saved: numpy.set_printoptions(**saved)),
    _Setting("sklearn", lambda sklearn: sklearn.get_config(), lambda sklearn, saved: sklearn.set_config(**saved)),
    _Setting(
        "pandas._config.config",
        lambda config: _copy_tree(config._global_config),
        lambda config, saved: config._global_config.update(saved),
    ),
    _Setting(
        "torch._tensor_str",
        lambda printing: dict(vars(printing.PRINT_OPTS)),
        lambda printing, saved: vars(printing.PRINT_OPTS).update(saved),
    ),
    _Setting("gymnasium", _read_environments, lambda gymnasium, saved: gymnasium.registry.update(saved)),
    _Setting("torch", library_settings.read_pytorch, library_settings.write_pytorch),
    _Setting("matplotlib", library_settings.read_rc_params, lambda library, saved: library.rcParams.update(saved)),
    _Setting("matplotlib.pyplot", library_settings.read_figures, library_settings.write_figures, decides=False),
    _Setting("sqlite3", library_settings.read_sqlite_types, library_settings.write_sqlite_types),
    _Setting("torch", library_settings.read_hooks, library_settings.write_hooks, calls_back=True),
    _Setting("mujoco", library_settings.read_callbacks, library_settings.write_callbacks, calls_back=True),
    _Setting("logging", lambda logging: Table(logging._levelToName), process_settings.write_level_names),
    _Setting("csv", process_settings.read_dialects, process_settings.write_dialects),
    _plain("csv", "field_size_limit", "field_size_limit"),
    _plain("calendar", "firstweekday", "setfirstweekday"),
    _plain("socket", "getdefaulttimeout", "setdefaulttimeout"),
    _plain("sys", "get_int_max_str_digits", "set_int_max_str_digits"),
    _Setting(
        "multiprocessing",
        lambda library: library.get_start_method(allow_none=True),
        lambda library, method: library.set_start_method(method, force=True),
        decides=False,
    ),
    _Setting("gc", lambda gc: gc.isenabled(), lambda gc, is_on: gc.enable() if is_on else gc.disable(), decides=False),
    _Setting("gc", lambda gc: gc.get_threshold(), lambda gc, saved: gc.set_threshold(*saved), decides=False),
    _Setting("time", lambda time: (time.tzname, time.timezone), lambda time, _: time.tzset()),
    _Setting("_locale", lambda it: it.setlocale(it.LC_ALL), lambda it, saved: it.setlocale(it.LC_ALL, saved)),
    _Setting("os", process_settings.read_umask, lambda os, mask: os.umask(mask), decides=False),
    _Setting("resource", process_settings.read_limits, process_settings.write_limits, decides=False),
    _Setting("signal", process_settings.read_handlers, process_settings.write_handlers, calls_back=True, decides=False),
    _Setting(
        "signal",
        lambda signal: sorted(signal.pthread_sigmask(signal.SIG_BLOCK, [])),
        lambda signal, blocked: signal.pthread_sigmask(signal.SIG_SETMASK, blocked),
        decides=False,
    ),
    _Setting("signal", process_settings.read_timers, process_settings.write_timers, calls_back=True, decides=False),
    _Setting("warnings", _read_filters, _add_filters, decides=False),
    _Setting(
        "copyreg",
        _read_reducers,
        lambda copyreg, saved: copyreg.dispatch_table.update(saved),
        calls_back=True,
        decides=False,
    ),
    _Setting("atexit", cleanups.read_exit_hooks, cleanups.write_exit_hooks, calls_back=True, cleans_up=True),
    _Setting("weakref", cleanups.read_finalizers, cleanups.write_finalizers, calls_back=True, cleans_up=True),
    _Setting("sys", cleanups.read_audit_hooks, cleanups.write_audit_hooks, calls_back=True, decides=False),
]
_DECIDING = [place for place, it in enumerate(_SETTINGS) if it.decides and not it.cleans_up]


class Ambient:
    """Knows how things were before the actor began. Only what differs is saved: the rest may rightly be another
    machine's."""

    def __init__(self) -> None:
        cleanups.watch()
        self._variables = _variables()
        self._path, self._directory = sys.path[:], _directory()
        self._settings = _read_settings()

    def groundwork(self, imports: dict[str, str]) -> Groundwork:
        changed: dict[str, str | None] = {}
        if (now := _variables()) != self._variables:
            names = {os.fsdecode(name) for name, _ in now.items() ^ self._variables.items()}
            changed = {name: os.environ.get(name) for name in names}
        path = None if sys.path == self._path else list(map(os.fspath, sys.path))
        directory = None if _directory() == self._directory else _directory()
        config = getattr(sys.modules.get("jax"), "config", None)
        options = {name: value for name in _JAX_OPTIONS if (value := getattr(config, name, None)) is not None}
        unpacker = sys.modules.get("upwell._worker.startup.packages")
        shelves = unpacker.cache_folders() if unpacker else []
        uploads = {key: (it.digest, it.archive._id) for key, it in environments.uploaded.copy().items()}
        return Groundwork(changed, path, directory, imports, options, shelves, own_modules.save(), uploads)

    def settings(self, *, with_callbacks: bool, with_cleanups: bool) -> dict[int, Any]:
        """An actor that restores itself sets its own, for its new instance."""
        before = self._settings
        found = {place: now for place, now in _read_settings().items() if place not in before or before[place] != now}
        for place in found.keys() & before.keys():
            if type(found[place]) is Table:
                found[place] = {key: it for key, it in found[place].items() if before[place].get(key, ...) != it}
        found = {place: it for place, it in found.items() if with_cleanups or not _SETTINGS[place].cleans_up}
        return {place: it for place, it in found.items() if with_callbacks or not _SETTINGS[place].calls_back}

    @staticmethod
    def restore(settings: dict[int, Any]) -> None:
        for place, value in settings.items():
            if _SETTINGS[place].module in sys.modules or value:
                _SETTINGS[place].write(importlib.import_module(_SETTINGS[place].module), value)


def deciding_settings() -> dict[int, Any]:
    return _read_settings(_DECIDING)


def _read_settings(places: Iterable[int] = range(len(_SETTINGS))) -> dict[int, Any]:
    found = {}
    for place in places:
        if module := sys.modules.get((setting := _SETTINGS[place]).module):
            try:
                found[place] = setting.read(module)
            except AttributeError:  # This version of the library has no such thing.
                continue
    return found


def _variables() -> dict[bytes, bytes]:
    return dict(dict.items(os.environ._data))  # type: ignore[attr-defined]  # Decoding each would take far longer.


def _directory() -> str | None:
    with contextlib.suppress(OSError):  # It may have been removed.
        return os.getcwd()
    return None


def patched(targets: Iterable[tuple[str, ...]]) -> dict[tuple[str, ...], Any]:
    """The present values of those attributes of libraries to which the actor's code may have assigned."""
    found = {}
    for target in targets:
        if target[0] in sys.modules and not origins.is_users_module(target[0]):
            with contextlib.suppress(AttributeError):
                found[target] = functools.reduce(_attribute_of, target[1:], sys.modules[target[0]])
    return found


def patch(values: dict[tuple[str, ...], Any]) -> None:
    for (module, *way, name), value in values.items():
        setattr(functools.reduce(getattr, way, importlib.import_module(module)), name, value)


def _attribute_of(owner: Any, name: str) -> Any:
    """A static method stays one."""
    return vars(owner)[name] if isinstance(owner, type) and name in vars(owner) else getattr(owner, name)
