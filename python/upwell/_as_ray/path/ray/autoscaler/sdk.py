"""There is no autoscaler. On a Ray cluster without one, too, a request for resources does nothing."""

from typing import Any

from upwell._as_ray import absent

__getattr__ = absent.names_of(__name__)


def request_resources(*_args: Any, **_keywords: Any) -> None:
    pass
