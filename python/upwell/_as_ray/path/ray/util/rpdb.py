"""Stands in for Ray's debugger, which is never on."""

from upwell._as_ray import absent

__getattr__ = absent.names_of(__name__)


def _is_ray_debugger_post_mortem_enabled() -> bool:
    return False
