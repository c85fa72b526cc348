"""Environment variables that turn something on or off."""

import os


def is_on(name: str, *, default: bool = False) -> bool:
    """As Ray reads one: `1` and `true`, in any case, turn it on, and any other value turns it off."""
    return os.environ[name].lower() in ("1", "true") if name in os.environ else default
