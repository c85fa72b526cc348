"""Whose code something is: the user's, whose globals are state, or a library's, which may or may not be known."""

from __future__ import annotations

import contextlib
import functools
import itertools
import os
import site
import sys
from typing import Any

from upwell._core.sources.ownership import file_of as file_of
from upwell._core.sources.ownership import is_installed

_WITHOUT_HIDDEN_STATE = """
    upwell ray cloudpickle
    numpy scipy pandas pyarrow polars xarray bottleneck numexpr numba llvmlite sympy mpmath gmpy2 networkx shapely dask
    sklearn skimage statsmodels xgboost lightgbm catboost joblib threadpoolctl
    torch torchvision torchaudio functorch triton einops transformers tokenizers safetensors datasets
    jax jaxlib ml_dtypes flax optax chex equinox haiku tree optree
    gymnasium gym mujoco
    PIL cv2 imageio matplotlib mpl_toolkits contourpy kiwisolver h5py tensorboard tensorboardX tqdm rich
    yaml ruamel tomli orjson ujson simplejson msgpack msgspec lxml regex markupsafe jinja2 rapidfuzz
    lz4 zstandard brotli xxhash mmh3 cryptography pydantic pydantic_core rpds wrapt cytoolz dateutil pytz psutil
    requests urllib3 charset_normalizer httpx aiohttp yarl multidict frozenlist propcache google grpc pytest _pytest
"""
KNOWN = frozenset(_WITHOUT_HIDDEN_STATE.split()) | sys.stdlib_module_names
"""Packages that keep what matters in their objects, and whose objects either pickle whole or refuse to."""

_INSTALLED = os.path.dirname(os.__file__), *site.getsitepackages(), site.getusersitepackages()
_CACHED_MODULES = 8192
_adopted: set[str] = set()


def package_of(module: Any) -> str:
    return str(module).partition(".")[0]


def is_known(definition: Any) -> bool:
    return package_of(getattr(definition, "__module__", None)) in KNOWN and not is_users(definition)


def adopt_package_of(actor_class: type) -> None:
    """The package that an actor comes from is the user's own, even if it has been installed."""
    _adopted.add(package_of(actor_class.__module__))


def is_users_module(name: str) -> bool:
    """`__main__` is not: in a worker it is ours, and a script's definitions bring their globals with them."""
    file, package = file_of(sys.modules.get(name)), package_of(name)
    if not file.endswith(".py") or name == "__main__" or package in ("upwell", "ray"):
        return False
    if package in _adopted and package not in KNOWN:
        return True
    return not (file.startswith(_INSTALLED) or _is_library(package, file))


@functools.lru_cache(_CACHED_MODULES)
def _is_library(package: str, file: str) -> bool:
    """It may come from a checkout, with no record of its files. But a user may well have a `datasets.py`."""
    if is_installed(file):
        return True
    if package in KNOWN and "__version__" in getattr(sys.modules.get(package), "__dict__", ()):
        return True
    folder = os.path.dirname(file_of(sys.modules.get(package)).removesuffix("/__init__.py"))
    with contextlib.suppress(OSError):
        receipts = [name.lower() for name in os.listdir(folder) if name.endswith(".dist-info")]
        return any(name.startswith(f"{package.lower()}-") or package in KNOWN for name in receipts)
    return False


def is_users(definition: Any) -> bool:
    """Of a class or a function. One whose module is not here has come by value."""
    scope = getattr(definition, "__globals__", None)
    return is_users_scope(scope if type(scope) is dict else {"__name__": getattr(definition, "__module__", None)})


def is_users_scope(variables: dict[str, Any]) -> bool:
    name = variables.get("__name__")
    if type(name) is not str or name == "__main__":
        return True
    return is_users_module(name) if name in sys.modules else package_of(name) not in KNOWN


def pass_over_preloaded() -> None:
    """For the template: puts the known libraries that it has imported out of the sight of `later_modules`."""
    doubtful = [name for name in later_modules() if package_of(name) not in KNOWN or is_users_module(name)]
    for name in __name__, *doubtful:
        sys.modules[name] = sys.modules.pop(name)


def later_modules() -> list[str]:
    """The names of those imported after our own. Listing the rest would make a forked worker copy their pages."""
    newest_first = itertools.takewhile(lambda name: name != __name__, reversed(sys.modules))
    try:
        return list(newest_first)[::-1]
    except RuntimeError:  # Another thread is importing.
        return list(sys.modules)
