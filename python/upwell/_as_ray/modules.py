"""Where each `ray.NAME` comes from. The first of these that has it wins.

1. A stand-in under `path/ray`, for a part of Ray's core that libraries reach into.
2. Upwell. The module is then the very one that `upwell.NAME` is, so that there is one copy of every class.
3. A stand-in with nothing in it, for the rest of the core that libraries import: see `absent`.
4. The installed Ray, for its libraries and the plain Python that they share.

Any other is refused.
"""

from __future__ import annotations

import functools
import importlib
import importlib.util
import os
import sys
from collections.abc import Callable
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from types import ModuleType
from typing import Any, NoReturn

from upwell._as_ray import absent, installed, resuming
from upwell._core.ray_libraries import FOLDER
from upwell._core.recording import replayed, site_of, unrecorded

# Each name here stands for all the modules below it too.
_EMPTY = """
    _private.internal_api _private.node _private.runtime_env _private.serialization
    autoscaler experimental.locations util.client util.state
"""
_INSTALLED = """
    air rllib train tune experimental.tqdm_ray util.dask
    _common _private core dashboard data widgets
    util.annotations util.collective util.common util.debug util.iter util.iter_metrics util.timer util.tpu
"""


def install() -> None:
    if _finder not in sys.meta_path:
        sys.meta_path.insert(0, _finder)


def _is_under(name: str, packages: str) -> bool:
    return any(f"{name}.".startswith(f"ray.{package}.") for package in packages.split())


def _find_in(folder: str, name: str) -> ModuleSpec | None:
    """`folder` is that of a package `ray`."""
    return PathFinder.find_spec(name, [os.path.join(folder, *name.split(".")[1:-1])])


def _ours(name: str) -> str:
    return name.replace("ray", "upwell", 1)


def _is_ours(name: str) -> bool:
    try:
        return "._" not in name and importlib.util.find_spec(_ours(name)) is not None
    except ModuleNotFoundError:  # Nor have we its parent.
        return False


class _Finder:
    def find_spec(self, name: str, path: object, target: object = None) -> ModuleSpec | None:
        # A worker's next program may have the real Ray.
        if not name.startswith("ray.") or not hasattr(sys.modules.get("ray"), "__upwell_version__"):
            return None
        if (spec := _find_in(os.path.join(FOLDER, "ray"), name)) and spec.origin:
            return spec
        is_installed = _is_under(name, _INSTALLED)
        # Where both have a module, the libraries need all of Ray's.
        if _is_ours(name) and not (is_installed and (found := installed.find()) and found.is_usable):
            return ModuleSpec(name, _Alias())  # type: ignore[arg-type]
        if _is_under(name, _EMPTY):
            return ModuleSpec(name, _Empty(), is_package=True)  # type: ignore[arg-type]
        if not is_installed:
            raise ModuleNotFoundError(absent.lacking(name))  # With `name=`, `from ray import x` would drop the message.
        spec = _find_in(installed.require(name).folder, name)
        if spec and isinstance(spec.loader, SourceFileLoader):
            spec.loader = _Library(name, spec.loader.path)
        return spec


class _Alias:
    def create_module(self, spec: ModuleSpec) -> None:
        return None

    def exec_module(self, module: ModuleType) -> None:
        sys.modules[module.__name__] = importlib.import_module(_ours(module.__name__))


class _Empty:
    def create_module(self, spec: ModuleSpec) -> None:
        return None

    def exec_module(self, module: ModuleType) -> None:
        vars(module)["__getattr__"] = absent.names_of(module.__name__)


class _Library(SourceFileLoader):
    def exec_module(self, module: ModuleType) -> None:
        installed.prepare(installed.require(self.name))
        super().exec_module(module)
        if self.name == "ray.data.dataset":
            # Tune imports Data, so that must succeed. But Data would run with its backpressure off, and free nothing.
            module.Dataset.__init__ = _refuse_data
        elif self.name == "ray.tune.impl.tuner_internal":
            resuming.adapt_tuner(module.TunerInternal)
        elif self.name == "ray.tune.execution.tune_controller":
            resuming.adapt_controller(module.TuneController)
        elif self.name == "ray.tune.tune":
            vars(module).update(run=resuming.adapted_run(module.run))
        elif self.name == "ray.train.v2.api.data_parallel_trainer":
            resuming.adapt_trainer(module.DataParallelTrainer)
        elif self.name == "ray.util.dask.scheduler":
            vars(module).update(ray_dask_get=resuming.unrepeatable(module.ray_dask_get))
        elif self.name == "ray._common.network_utils" and hasattr(module, "find_free_port"):
            vars(module).update(find_free_port=_as_before(module.find_free_port))


def _as_before(find_port: Callable[..., int]) -> Callable[..., int]:
    """The members of a group are replayed together, and meet at the port that they had agreed on."""

    @functools.wraps(find_port)
    def find(*args: Any, **keywords: Any) -> int:
        return replayed(site_of("free port"), lambda: unrecorded()(find_port)(*args, **keywords))

    return find


def _refuse_data(*_args: Any, **_keywords: Any) -> NoReturn:
    raise NotImplementedError(absent.lacking("Ray Data"))


_finder = _Finder()
