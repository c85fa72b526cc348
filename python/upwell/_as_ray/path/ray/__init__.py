"""Upwell, under Ray's name."""

import logging

import upwell
from upwell._as_ray import absent, installed, modules

SCRIPT_MODE, WORKER_MODE, LOCAL_MODE, SPILL_WORKER_MODE, RESTORE_WORKER_MODE = range(5)

logger = logging.getLogger(__name__)

__all__ = upwell.__all__
__upwell_version__ = upwell.__version__
__version__, __commit__ = "{}.{}.0".format(*installed.NEWEST), ""
"""The release whose libraries run or, with none, whose API this is. Libraries check it."""
if (_found := installed.find()) and _found.is_usable:
    __version__, __commit__ = _found.version, _found.commit

modules.install()

# Some of our modules have stand-ins, which add to them.
globals().update({name: it for name in __all__ if not isinstance(it := getattr(upwell, name), type(upwell))})
__getattr__ = absent.submodules_of(__name__)
