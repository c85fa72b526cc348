"""A Gymnasium `VectorEnv` whose environments live in actors."""

from __future__ import annotations

import copy
import itertools
import random
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from gymnasium import Env
from gymnasium.error import AlreadyPendingCallError, NoAsyncCallError
from gymnasium.spaces import Box
from gymnasium.vector import AutoresetMode, SyncVectorEnv, VectorEnv
from gymnasium.vector.utils import batch_space, concatenate, create_empty_array, iterate

from upwell._core.cluster import whole_cpus
from upwell._core.objects import get, wait
from upwell._core.submission import batch
from upwell._decorator import remote

__all__ = ["ActorVectorEnv"]


class ActorVectorEnv(VectorEnv[Any, Any, Any]):
    """Gives what `SyncVectorEnv` gives, step for step, and goes on doing so when machines die.

    Args:
        env_fns: each makes one environment. All must have the same spaces.
        num_actors: how many actors share the environments. By default one each, up to the cluster's CPUs.
        options: for the actors, as for `@remote`.

    An environment that cannot be pickled in full is recovered by running all of its steps again.
    """

    def __init__(
        self,
        env_fns: Sequence[Callable[[], Env[Any, Any]]],
        *,
        num_actors: int | None = None,
        autoreset_mode: str | AutoresetMode = AutoresetMode.NEXT_STEP,
        **options: Any,
    ) -> None:
        self.num_envs = len(env_fns)
        self.autoreset_mode = AutoresetMode(autoreset_mode)
        count = min(self.num_envs, num_actors or max(1, whole_cpus()))
        bounds = [self.num_envs * place // count for place in range(count + 1)]
        self._shares = list(itertools.starmap(slice, itertools.pairwise(bounds)))
        host: Any = remote(_Host).options(**{"scheduling_strategy": "SPREAD"} | options)
        with batch():
            self.actors = [host.remote(list(env_fns)[share], self.autoreset_mode) for share in self._shares]
        self._pending: list[Any] | None = None

        first, *others = self._ask("describe")
        if any(other[:2] != first[:2] for other in others):
            raise RuntimeError("The environments' observation spaces, or their action spaces, are not all the same.")
        self.single_observation_space, self.single_action_space, self.metadata, self.render_mode = first
        self.observation_space = batch_space(self.single_observation_space, self.num_envs)
        self.action_space = batch_space(self.single_action_space, self.num_envs)

    def reset(self, *, seed: Any = None, options: dict[str, Any] | None = None) -> tuple[Any, dict[str, Any]]:
        """`seed` is the first of a run of seeds, or a list. `options["reset_mask"]` picks the environments."""
        if seed is None or isinstance(seed, int):
            seed = [None if seed is None else seed + place for place in range(self.num_envs)]
        mask = None if options is None else options.get("reset_mask")
        if mask is not None and not np.any(mask):
            raise ValueError("options['reset_mask'] must have at least one True value.")
        masks = [None] * len(self.actors) if mask is None else self._split(mask)
        observations, infos = zip(*self._ask("reset", self._split(seed), masks, [options] * len(masks)), strict=True)
        return self._join_observations(observations), self._join_infos(infos)

    def step(self, actions: Any) -> tuple[Any, Any, Any, Any, dict[str, Any]]:
        self.step_async(actions)
        return self.step_wait()

    def step_async(self, actions: Any) -> None:
        self._pending = self._submit("step", self._split(list(iterate(self.action_space, actions))))

    def step_wait(self, timeout: float | None = None) -> tuple[Any, Any, Any, Any, dict[str, Any]]:
        """After a `TimeoutError` the step is still under way, and can be waited for again."""
        if self._pending is None:
            raise NoAsyncCallError("Calling `step_wait` without any prior call to `step_async`.", "step")
        if timeout is not None and wait(self._pending, num_returns=len(self._pending), timeout=timeout)[1]:
            raise TimeoutError(f"The step was not over after {timeout} s.")
        pending, self._pending = self._pending, None
        observations, *columns, infos = zip(*get(pending), strict=True)
        rewards, terminations, truncations = map(np.concatenate, columns)
        return self._join_observations(observations), rewards, terminations, truncations, self._join_infos(infos)

    def call(self, name: str, *args: Any, **kwargs: Any) -> tuple[Any, ...]:
        """Each environment's attribute or, if that is a method, its result."""
        return tuple(itertools.chain(*self._ask("call", [(name, args, kwargs)] * len(self.actors))))

    def get_attr(self, name: str) -> tuple[Any, ...]:
        return self.call(name)

    def set_attr(self, name: str, values: Any) -> None:
        """A list or a tuple has one value for each environment. Anything else is for them all."""
        values = values if isinstance(values, list | tuple) else [values] * self.num_envs
        self._ask("set_attr", [name] * len(self.actors), self._split(values))

    def render(self) -> tuple[Any, ...]:
        return self.call("render")

    @property  # type: ignore[misc]
    def np_random(self) -> Any:
        return self.get_attr("np_random")

    @property
    def np_random_seed(self) -> tuple[int, ...]:  # type: ignore[override]
        return self.get_attr("np_random_seed")

    def close_extras(self, **kwargs: Any) -> None:
        self._pending = None
        self._ask("close")
        self.actors = []

    def _split(self, values: Any) -> list[Any]:
        if len(values) != self.num_envs:
            raise ValueError(f"Got {len(values)} values for {self.num_envs} environments.")
        return [values[share] for share in self._shares]

    def _submit(self, method: str, *arguments: Sequence[Any]) -> list[Any]:
        if self._pending is not None:
            raise AlreadyPendingCallError(f"Calling `{method}` while waiting for a step to complete.", "step")
        with batch():
            return [getattr(actor, method).remote(*own) for actor, *own in zip(self.actors, *arguments, strict=True)]

    def _ask(self, method: str, *arguments: Sequence[Any]) -> list[Any]:
        return get(self._submit(method, *arguments))

    def _join_observations(self, shares: Sequence[list[Any]]) -> Any:
        space = self.single_observation_space
        joined: Any = create_empty_array(space, self.num_envs)
        return concatenate(space, list(itertools.chain(*shares)), joined)

    def _join_infos(self, shares: Sequence[list[tuple[int, dict[str, Any]]]]) -> dict[str, Any]:
        joined: dict[str, Any] = {}
        for share, infos in zip(self._shares, shares, strict=True):
            for place, info in infos:
                joined = self._add_info(joined, info, share.start + place)
        return joined


class _Share(SyncVectorEnv):
    """Leaves infos as a list, since which keys and types they batch to depends on every environment."""

    def _add_info(self, so_far: Any, info: dict[str, Any], place: int) -> Any:
        return [*so_far, (place, _as_it_is_now(info))]


def _as_it_is_now(value: Any) -> Any:
    """Copies just what Gymnasium's batching does, since an environment may reuse its info."""
    if isinstance(value, dict):
        return {key: it if key == "final_obs" else _as_it_is_now(it) for key, it in value.items()}
    return value.copy() if isinstance(value, np.ndarray) else value


class _Host:
    """Gymnasium's own class does the stepping and the resetting, so its rules hold in any version."""

    def __init__(self, env_fns: list[Callable[[], Env[Any, Any]]], autoreset_mode: AutoresetMode) -> None:
        self._share = _Share(env_fns, copy=False, autoreset_mode=autoreset_mode)
        # It then takes a plain list, as for any Box. Batching the actions again would cast them to the space's type.
        self._share.action_space = Box(0, 1)
        for env in self._share.envs:
            # It would seed itself from the system at its first reset, which a replay could not repeat.
            if env.unwrapped._np_random is None:
                Env.reset(env.unwrapped, seed=random.getrandbits(128))

    def describe(self) -> tuple[Any, ...]:
        share = self._share
        return share.single_observation_space, share.single_action_space, share.metadata, share.render_mode

    def reset(self, seeds: list[int | None], mask: Any, options: Any) -> tuple[Any, ...]:
        infos: Any = []
        if mask is None or mask.any():
            _, infos = self._share.reset(
                seed=seeds, options=options if mask is None else options | {"reset_mask": mask}
            )
        return self._share._env_obs, infos

    def step(self, actions: list[Any]) -> tuple[Any, ...]:
        _, *rest = self._share.step(copy.deepcopy(actions))  # Arrays arrive read-only.
        return self._share._env_obs, *rest

    def call(self, request: tuple[str, Any, Any]) -> tuple[Any, ...]:
        name, args, kwargs = request
        return self._share.call(name, *args, **kwargs)

    def set_attr(self, name: str, values: list[Any]) -> None:
        self._share.set_attr(name, values)

    def close(self) -> None:
        self._share.close()
