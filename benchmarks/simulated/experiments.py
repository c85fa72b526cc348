"""Which simulations there are, at each size."""

from collections.abc import Iterator
from typing import NamedTuple

from .engines import DEFENDED


class Size(NamedTuple):
    nodes: tuple[int, int, int]
    deaths: int
    old_calls: tuple[int, ...]


SIZES = {
    "small": Size((20, 40, 80), 2, (10_000, 100_000, 1_000_000)),
    "full": Size((20, 200, 2000), 50, (10_000, 100_000, 1_000_000, 10_000_000)),
}
VICTIMS = ["random", "rack", "roles"]
DEPTHS = [50, 500, 5000]
RATES = [0, 750, 3000]
FORECASTS = {
    "declared": "--seconds 2.5",
    "declared-skewed": "--seconds 2.5 --skewed",
    # Too short for a checkpoint, to spare memory.
    "declared-48-actors": "--seconds 0.5 --actors 48",
    "undeclared": "--seconds 2.5 --undeclared",
    "undeclared-skewed": "--seconds 2.5 --undeclared --skewed",
}


class Run(NamedTuple):
    """One point of a curve."""

    curve: str
    point: int | str
    command: str
    engine: str = DEFENDED

    @property
    def name(self) -> str:
        return f"{self.curve}-{self.point}"


def runs(size: Size) -> Iterator[Run]:
    yield from _forecast(size)
    yield from _nothing_sees_every_task(size)
    yield from _machines_die_together(size)
    yield from _old_actors(size)


def _forecast(size: Size) -> Iterator[Run]:
    main_job = f"--nodes {size.nodes[-1]} --rewards --share-memory"
    for name, options in FORECASTS.items():
        yield Run("forecast", name, f"steady {main_job} {options}")
    disaster = f"disaster {main_job} --deaths {size.deaths}"
    yield Run("forecast-disaster", "declared", disaster)
    yield Run("forecast-disaster", "undeclared", f"{disaster} --undeclared")


def _nothing_sees_every_task(size: Size) -> Iterator[Run]:
    for nodes in size.nodes:
        # Long enough for every actor to take a checkpoint, and every log a snapshot.
        yield Run("steady", nodes, f"steady --nodes {nodes} --seconds 2.5")
        yield Run("steady-top-down", nodes, f"steady --nodes {nodes} --seconds 1 --share-memory", "top-down")
        # Brief tasks would never fill 64 cores, and so would never meet a global scheduler.
        yield Run("skewed", nodes, f"steady --nodes {nodes} --seconds 0.5 --share-memory --skewed --task-us 20000")
        yield Run("undeclared", nodes, f"steady --nodes {nodes} --seconds 0.5 --share-memory --undeclared")
        yield Run("actor-start", nodes, f"actor-start --nodes {nodes} --share-memory")
        for scenario in ["membership", "hot-things"]:
            yield Run(scenario, nodes, f"{scenario} --nodes {nodes} --share-memory")
            yield Run(f"{scenario}-no-trees", nodes, f"{scenario} --nodes {nodes} --share-memory", "no-trees")
    for rate in RATES:
        only_tasks = f"--actors 0 --rate {rate}"
        yield Run("rate", rate, f"steady --nodes {size.nodes[1]} --seconds 1 --share-memory {only_tasks}")


def _machines_die_together(size: Size) -> Iterator[Run]:
    disaster = f"disaster --nodes {size.nodes[-1]} --deaths {size.deaths} --rack-size {size.deaths} --share-memory"
    for victims in VICTIMS:
        yield Run("disaster", victims, f"{disaster} --victims {victims}")
    yield Run("disaster-unrationed", "random", f"{disaster} --victims random", "unrationed")
    for depth in DEPTHS:
        # An idle cluster, since the undefended engine needs more simulated time than a busy one can be given.
        deep = (
            f"disaster --nodes 40 --deaths 1 --chains 2 --stored-mb 0 --actors 0 --rate 2 --depth {depth} --seconds 60"
        )
        yield Run("depth", depth, f"{deep} --sample-ms 30000 --threads 1")
        yield Run("depth-unrationed", depth, f"{deep} --sample-ms 30000 --threads 1", "unrationed")


def _old_actors(size: Size) -> Iterator[Run]:
    # Calls that come a thousand at a time find warm caches.
    old = "old-actors --nodes 8 --threads 1 --share-memory --python-us 3 --request-us 3"
    for calls in size.old_calls:
        yield Run("old", calls, f"{old} --calls {calls}")
        yield Run("old-unpicklable", calls, f"{old} --calls {calls} --unpicklable")
    # The first keeps the node's thread saturated until the end, and the second is as busy as a simulator.
    for call_us, calls in [(10, size.old_calls[-1] // 100), (6000, 5000)]:
        yield Run("old-hundred", call_us, f"{old} --cores 128 --old-actors 100 --calls {calls} --call-us {call_us}")
