"""Conveniences built on the core API."""

from upwell.util import scheduling_strategies
from upwell.util.actor_pool import ActorPool

__all__ = ["ActorPool", "scheduling_strategies"]
