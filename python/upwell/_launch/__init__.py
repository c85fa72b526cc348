"""How each of Upwell's own Python processes is started.

`python -m` would look for every module in the working directory first, where another user may have left one.
This file is alone in its folder, since a subinterpreter looks there first.
"""

import sys

FALLBACK_PATH = "UPWELL_FALLBACK_PATH"
"""The starter's path, for a process whose PYTHONPATH a program has replaced, and with it the way to our libraries."""


def command(module: str, *arguments: str) -> list[str]:
    return [sys.executable, __file__, module, *arguments]


def _main() -> None:
    if not getattr(sys.flags, "safe_path", False):
        del sys.path[0]  # This file's folder.
    import importlib.util
    import os
    import runpy

    sys.path += [it for it in os.environ.get(FALLBACK_PATH, "").split(os.pathsep) if it and it not in sys.path]
    if importlib.util.find_spec("upwell") is None:  # Whoever started this had it by a path of their own.
        sys.path.append(os.path.dirname(os.path.dirname(os.path.dirname(__file__))))
    del sys.argv[0]
    runpy.run_module(sys.argv[0], run_name="__main__", alter_sys=True)


if __name__ == "__main__":
    _main()
