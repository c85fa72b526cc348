"""What the job computes, with no engine, clock or busy loop. The real run and its serial replay share it.

Every state is a hash of all that led to it, so a call that is doubled, dropped or reordered changes all later answers.
"""

import bisect
import hashlib
import itertools
import random
import zlib
from typing import NamedTuple

import numpy as np

STEP_MS = (2.0, 10.0)
REWARD_MS = 0.2
BATCH_MS = 2.0
EPISODE_STEPS = (30, 400)
WORLD_BYTES = 1 << 20
FRAGMENT_BYTES = 100_000
WEIGHTS_BYTES = (1_000_000, 10_000_000)
REPLAY_KEYS = 64
ZIPF_EXPONENT = 1.2
# One batch in this many is shuffled with unseeded randomness.
SHUFFLE_EVERY = 4

WORD_BYTES = 8
WORD_BITS = 64
_ZIPF_TOTALS = list(itertools.accumulate((rank + 1) ** -ZIPF_EXPONENT for rank in range(REPLAY_KEYS)))


def mix(*parts: object) -> int:
    return int.from_bytes(hashlib.blake2b(repr(parts).encode(), digest_size=WORD_BYTES).digest(), "little")


def checksum(data: np.ndarray | bytearray) -> int:
    return zlib.crc32(data)


def word(seed: int, index: int) -> int:
    """`words(seed, ...)[index]`, without making the rest."""
    return (seed | 1) * (index + 1) % (1 << WORD_BITS)


def words(seed: int, count: int) -> np.ndarray:
    return np.arange(1, count + 1, dtype=np.uint64) * np.uint64(seed | 1)


def steps_ms(seed: int, simulator: int, episode: int) -> list[float]:
    """The length of each step of an episode. How many there are is heavy-tailed."""
    rng = random.Random(mix("steps", seed, simulator, episode))
    shortest, longest = EPISODE_STEPS
    return [rng.uniform(*STEP_MS) for _ in range(min(longest, int(shortest * rng.paretovariate(1.5))))]


def replay_key(seed: int, simulator: int, episode: int) -> int:
    chance = mix("key", seed, simulator, episode) / (1 << WORD_BITS)
    return bisect.bisect_left(_ZIPF_TOTALS, chance * _ZIPF_TOTALS[-1])


def is_shuffled(seed: int, simulator: int, episode: int) -> bool:
    return mix("shuffle", seed, simulator, episode) % SHUFFLE_EVERY == 0


def weights_length(weights_seed: int) -> int:
    least, most = WEIGHTS_BYTES
    return (least + weights_seed % (most - least)) // WORD_BYTES


def reward(observation: int) -> int:
    return mix("reward", observation)


def fragment(rewards_digest: int, shuffle: int) -> np.ndarray:
    """The first word tells readers how the batch was shuffled."""
    data = words(mix(rewards_digest, shuffle), FRAGMENT_BYTES // WORD_BYTES)
    data[0] = shuffle
    return data


class Simulator:
    def __init__(self, seed: int, index: int):
        self.observation = mix(seed, index)
        self.world = bytearray(random.Random(self.observation).randbytes(WORLD_BYTES))

    def step(self, action: int) -> int:
        place = action % WORLD_BYTES
        self.observation = mix(self.observation, action, self.world[place])
        self.world[place] = self.observation % 256
        return self.observation

    def state(self) -> int:
        return mix(self.observation, checksum(self.world))


class Receipt(NamedTuple):
    """Where a call came in the order that its actor served, and a hash of the actor's history up to there."""

    turn: int
    history: int


class Ledger:
    """An actor's count and hash of the calls that it has served."""

    def __init__(self, *name: object):
        self.last = Receipt(0, mix(*name))

    def enter(self, *call: object) -> Receipt:
        self.last = Receipt(self.last.turn + 1, mix(self.last.history, *call))
        return self.last


class ReplayShard:
    """Keeps the latest fragment for each of its keys."""

    def __init__(self, seed: int, index: int):
        self.ledger = Ledger("replay", seed, index)
        self.fragments = {index: fragment(seed, 0)}

    def add(self, key: int, data: np.ndarray) -> Receipt:
        self.fragments[key] = data.copy()  # the original is the object store's memory
        return self.ledger.enter("add", key, checksum(data))

    def sample(self) -> tuple[Receipt, np.ndarray]:
        receipt = self.ledger.enter("sample")
        keys = sorted(self.fragments)
        return receipt, self.fragments[keys[receipt.history % len(keys)]]

    def state(self) -> int:
        return mix(self.ledger.last, [(key, checksum(data)) for key, data in sorted(self.fragments.items())])


class Offer(NamedTuple):
    """The learner's answer to a rollout that asks for news."""

    receipt: Receipt
    version: int
    stop: bool


class Learner:
    def __init__(self, seed: int):
        self.ledger = Ledger("learner", seed)
        self.version = 0
        self.weights_seed = self.ledger.last.history
        self.stopping = False

    def offer(self, simulator: int, episode: int) -> Offer:
        return Offer(self.ledger.enter("offer", simulator, episode), self.version, self.stopping)

    def learn(self, checksums: list[int]) -> Receipt:
        receipt = self.ledger.enter("learn", checksums)
        self.version += 1
        self.weights_seed = receipt.history
        return receipt

    def stop(self) -> Receipt:
        self.stopping = True
        return self.ledger.enter("stop")

    def state(self) -> int:
        return mix(self.ledger.last, self.version, self.weights_seed)
