"""Help with logging."""

_logged: set[object] = set()


def log_once(key: object) -> bool:
    """True only the first time that this process asks about `key`."""
    is_new = key not in _logged
    _logged.add(key)
    return is_new
