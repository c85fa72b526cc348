"""Each shape does rounds of checked work until its time is up."""

import functools
import itertools
import random
import time
from collections.abc import Callable

from benchmarks.training.engines import Engine

from . import work

Figures = dict[str, float]
SHAPES: dict[str, Callable[["Bench"], Figures]] = {}

LONG_TASK_S = 10
SHORT_TASK_S = 1e-4


class WrongAnswerError(Exception):
    pass


class Bench:
    def __init__(self, engine: Engine, declared: bool, cores: int, seconds: float):
        self.engine, self.api, self.cores, self.seconds = engine, engine.api, cores, seconds
        self.tasks = work.remotes(engine.name, declared)

    def rate(self, play_round: Callable[[int], int]) -> Figures:
        """`play_round` is told how many tasks have been run so far, and says how many more it ran."""
        done = 0
        for seconds in (self.seconds / 4, self.seconds):  # The first warms up.
            start, before = time.perf_counter(), done
            while (elapsed := time.perf_counter() - start) < seconds:
                done += play_round(done)
        per_s = (done - before) / elapsed
        return {"per_s": round(per_s, 1) if per_s < 100 else round(per_s)}

    def spread(self, remote, count: int) -> list:
        """So many of a task or an actor class, each placed on the next node."""
        nodes = itertools.cycle(self.engine.working_nodes())
        return [self.engine.near(node, remote) for node in itertools.islice(nodes, count)]

    def successors(self, arguments) -> list:
        with self.engine.batch():
            return [self.tasks.successor.remote(argument) for argument in arguments]


def shape(function):
    SHAPES[function.__name__] = function
    return function


def check(answer, expected) -> None:
    if answer != expected:
        raise WrongAnswerError(f"expected {expected!r:.200}, but got {answer!r:.200}")


@shape
def one_driver(bench: Bench, count: int = 50_000) -> Figures:
    """The driver submits everything before it reads anything."""

    def play_round(first: int) -> int:
        numbers = range(first, first + count)
        check(bench.api.get(bench.successors(numbers)), [number + 1 for number in numbers])
        return count

    return bench.rate(play_round)


@shape
def wait(bench: Bench, count: int = 5000) -> Figures:
    """The driver waits for one of thousands of refs, and reads it, until none is left."""

    def play_round(first: int) -> int:
        pending = bench.successors(range(first, first + count))
        expected = dict(zip(pending, itertools.count(first + 1)))
        while pending:
            (ready,), pending = bench.api.wait(pending)
            check(bench.api.get(ready), expected.pop(ready))
        return count

    return bench.rate(play_round)


@shape
def stages(bench: Bench, width: int = 5000, depth: int = 3) -> Figures:
    """Each stage takes the refs of the last, which are still pending."""

    def play_round(first: int) -> int:
        numbers = range(first, first + width)
        refs = functools.reduce(lambda earlier, _: bench.successors(earlier), range(depth), numbers)
        check(bench.api.get(refs), [number + depth for number in numbers])
        return width * depth

    return bench.rate(play_round)


@shape
def chain(bench: Bench, length: int = 1000) -> Figures:
    """Each task takes the ref of the last."""

    def play_round(first: int) -> int:
        with bench.engine.batch():
            last = functools.reduce(lambda earlier, _: bench.tasks.successor.remote(earlier), range(length), first)
        check(bench.api.get(last), first + length)
        return length

    return bench.rate(play_round)


@shape
def fibonacci(bench: Bench) -> Figures:
    """Lopsided recursion, in which every parent blocks on its children."""

    def play_round(_: int) -> int:
        check(bench.api.get(bench.tasks.fibonacci.remote(bench.tasks.key, 12)), 144)
        return 465

    return bench.rate(play_round)


@shape
def comb(bench: Bench, depth: int = 100) -> Figures:
    """As lopsided as recursion gets: each parent has a leaf, and all the rest."""

    def play_round(_: int) -> int:
        check(bench.api.get(bench.tasks.comb.remote(bench.tasks.key, depth)), depth)
        return 2 * depth + 1

    return bench.rate(play_round)


@shape
def hot_actor(bench: Bench, calls: int = 200) -> Figures:
    """A task for each core calls one actor, one call at a time."""
    counter, tasks = bench.tasks.counter.remote(), bench.tasks

    def play_round(first: int) -> int:
        with bench.engine.batch():
            callers = [tasks.caller.remote(tasks.key, counter, calls) for _ in range(bench.cores)]
        seen = bench.api.get(callers)
        check(seen, [sorted(counts) for counts in seen])
        check(sorted(itertools.chain(*seen)), list(range(first + 1, first + 1 + calls * bench.cores)))
        return calls * bench.cores

    figures = bench.rate(play_round)
    bench.api.kill(counter)
    return figures


def arguments(bench: Bench, size_bytes: int) -> Figures:
    """Every task is passed bytes of its own."""
    count, filler = min(1000, (100 << 20) // size_bytes), random.randbytes(size_bytes - 8)

    def play_round(first: int) -> int:
        heads = [number.to_bytes(8, "big") for number in range(first, first + count)]
        with bench.engine.batch():
            refs = [bench.tasks.ends.remote(head + filler) for head in heads]
        check(bench.api.get(refs), [(size_bytes, head, filler[-8:]) for head in heads])
        return count

    return bench.rate(play_round)


for _name, _size_bytes in {"100B": 100, "10kB": 10_000, "100kB": 100_000, "1MB": 10**6, "10MB": 10**7}.items():
    SHAPES[f"arguments_{_name}"] = functools.partial(arguments, size_bytes=_size_bytes)


@shape
def nested(bench: Bench, litters: int = 4) -> Figures:
    """Tasks on every node create empty tasks, a thousand at a time."""
    tasks, size = bench.tasks, litters * work.LITTER
    parents = bench.spread(tasks.parent, max(1, bench.cores // 2))

    def play_round(first: int) -> int:
        count = size * len(parents)
        refs = [parent.remote(tasks.key, first + size * index, litters) for index, parent in enumerate(parents)]
        check(sum(bench.api.get(refs)), sum(range(first + 1, first + count + 1)))
        return count

    return bench.rate(play_round)


@shape
def one_at_a_time(bench: Bench) -> Figures:
    """The driver reads each result before it submits the next task. This and the next six use no `batch()`."""

    def play_round(number: int) -> int:
        check(bench.api.get(bench.tasks.successor.remote(number)), number + 1)
        return 1

    return bench.rate(play_round)


@shape
def plain_loop(bench: Bench, count: int = 200) -> Figures:
    """The driver submits in a loop, and then reads."""

    def play_round(first: int) -> int:
        numbers = range(first, first + count)
        check(bench.api.get([bench.tasks.successor.remote(it) for it in numbers]), [it + 1 for it in numbers])
        return count

    return bench.rate(play_round)


@shape
def stepped_actors(bench: Bench, step_ms: float = 2) -> Figures:
    """The driver keeps an actor on half of the cores at work. It reads each reply, and then calls that actor again."""
    actors = [actor.remote() for actor in bench.spread(bench.tasks.counter, max(1, bench.cores // 2))]
    pending = {actor.add.remote(step_ms): (actor, 1) for actor in actors}
    bench.api.get(list(pending))

    def play_round(_: int) -> int:
        (ready,), _ = bench.api.wait(list(pending))
        actor, count = pending.pop(ready)
        check(bench.api.get(ready), count)
        pending[actor.add.remote(step_ms)] = actor, count + 1
        return 1

    figures = bench.rate(play_round)
    bench.api.get(list(pending))
    for actor in actors:
        bench.api.kill(actor)
    return figures


@shape
def returned_refs(bench: Bench, children: int = 16) -> Figures:
    """Parents on every node return their children's refs, and the driver reads those one by one."""
    parents = bench.spread(bench.tasks.delegate, max(1, bench.cores // 4))

    def play_round(first: int) -> int:
        firsts = range(first, first + children * len(parents), children)
        refs = [parent.remote(bench.tasks.key, it, children) for parent, it in zip(parents, firsts, strict=True)]
        answers = [bench.api.get(child) for parent in refs for child in bench.api.get(parent)]
        check(answers, list(range(first + 1, firsts.stop + 1)))
        return len(answers) + len(parents)

    return bench.rate(play_round)


def large_chains(bench: Bench, size_bytes: int, chains: int = 4, length: int = 50) -> Figures:
    """Each task takes the last one's large value, and returns another."""

    def play_round(first: int) -> int:
        starts = [random.Random(first + number).randbytes(size_bytes) for number in range(chains)]
        links = starts
        for _ in range(length):
            links = [bench.tasks.rotate.remote(link) for link in links]
        check(bench.api.get(links), [start[length:] + start[:length] for start in starts])
        return chains * length

    return bench.rate(play_round)


for _name, _size_bytes in {"100kB": 100_000, "1MB": 10**6}.items():
    SHAPES[f"chain_{_name}"] = functools.partial(large_chains, size_bytes=_size_bytes)


@shape
def hot_buffer(bench: Bench, items: int = 50) -> Figures:
    """Tasks on every node add items to a sharded buffer under Zipf-hot keys, and now and then sample a shard."""
    tasks = bench.tasks
    shards = [shard.remote() for shard in bench.spread(tasks.buffer, len(bench.engine.working_nodes()))]
    writers, added = bench.spread(tasks.writer, max(1, bench.cores // 2)), []

    def play_round(first: int) -> int:
        refs = [writer.remote(tasks.key, shards, first + seed, items) for seed, writer in enumerate(writers)]
        added.extend(bench.api.get(refs))
        check(sum(bench.api.get([shard.total.remote() for shard in shards])), sum(added))
        return len(writers) * (items + items // work.ADDS_PER_SAMPLE)

    figures = bench.rate(play_round)
    for shard in shards:
        bench.api.kill(shard)
    return figures


@shape
def short_and_long(bench: Bench, width: int = 100) -> Figures:
    """Tasks of one function: 10 s ones come to hold half of the cores, and no 0.1 ms one should wait for them."""
    long, rounds_ms = [], []

    def play_round(first: int) -> int:
        start, numbers, short = time.perf_counter(), range(first, first + width), []
        with bench.engine.batch():
            for number in numbers:
                short.append(bench.tasks.busy.remote(number, SHORT_TASK_S))
                if first and number == first + width // 2 and len(long) < bench.cores // 2:
                    long.append(bench.tasks.busy.remote(0, LONG_TASK_S))
        check(bench.api.get(short), [number + 1 for number in numbers])
        rounds_ms.append((time.perf_counter() - start) * 1e3)
        return width

    figures = bench.rate(play_round)
    check(bench.api.get(long), [1] * len(long))
    return figures | {"slowest_round_ms": round(max(rounds_ms[1:]), 1)}
