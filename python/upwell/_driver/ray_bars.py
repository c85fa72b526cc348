"""A worker's `tqdm_ray` prints the state of its bars, and the driver's draws them."""

import importlib
import json
import sys

_TOKEN = "__ray_tqdm_magic_token__"


def draw(text: str) -> str:
    """Returns the lines that are about something else."""
    if _TOKEN not in text or not hasattr(sys.modules.get("ray"), "__upwell_version__"):
        return text
    return "".join(line for line in text.splitlines(keepends=True) if not _draws(line))


def _draws(line: str) -> bool:
    try:
        state = json.loads(line)
        if state["__magic_token__"] == _TOKEN:
            importlib.import_module("ray.experimental.tqdm_ray").instance().process_state_update(state)
            return True
    except Exception:  # The line is then shown as it is, and the driver's printing goes on.
        pass
    return False
