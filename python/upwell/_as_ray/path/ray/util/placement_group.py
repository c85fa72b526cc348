"""Ours, and the private names that libraries import."""

from upwell._as_ray import absent
from upwell.util.placement_group import *  # noqa: F403

__getattr__ = absent.names_of(__name__)


def _valid_resource_shape(resources: dict[str, float], bundle_specs: list[dict[str, float]]) -> bool:
    return any(all(bundle.get(name, 0) >= amount for name, amount in resources.items()) for bundle in bundle_specs)
