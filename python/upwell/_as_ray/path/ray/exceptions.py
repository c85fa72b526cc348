"""Ours, and the names of errors that only Ray's own core raises."""

from upwell._as_ray import absent
from upwell.exceptions import *  # noqa: F403

__getattr__ = absent.names_of(__name__)
