"""Lets `import ray` find Upwell.

It takes only a folder on the path. So it reaches the workers, which are given their driver's path, and by PYTHONPATH
any Python that the program starts.
"""

import os

_WITHIN_PACKAGE = os.path.join("_as_ray", "path")

FOLDER = os.path.join(os.path.dirname(os.path.dirname(__file__)), _WITHIN_PACKAGE)


def localised(path: list[str]) -> list[str]:
    """Another machine's path, with our folder in place of its own, since Upwell may be installed elsewhere here."""
    return [FOLDER if entry.endswith(_WITHIN_PACKAGE) else entry for entry in path]
