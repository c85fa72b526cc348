"""How each library's global generator is guarded, saved and seeded."""

from __future__ import annotations

import hashlib
import struct
import sys
from types import SimpleNamespace
from typing import Any, NamedTuple

from upwell._core.recording import unrecorded
from upwell._worker.effects import gpus
from upwell._worker.effects.randomness.streams import OF_AN_ACTOR, Generator, Stream
from upwell._worker.patching import sites
from upwell._worker.patching.native_types import set_attributes
from upwell._worker.replay import entropy

_TWISTER_WORDS = 624


class StandardGenerator(Generator):
    def __init__(self, random: Any) -> None:
        super().__init__("random", random._inst)
        # All else that the module offers is made of the first two. The third keeps a number back for next time.
        for name in "random", "getrandbits", "gauss":
            shim = sites.replace(random, name, getattr(self.instance, name), self.guard)
            shim.__self__ = self.instance
            setattr(self.instance, name, shim)
        for name in "seed", "getstate", "setstate":
            setattr(self.instance, name, self.watch(random, name))

    def get_state(self) -> Any:
        return type(self.instance).getstate(self.instance)

    def set_state(self, state: Any) -> None:
        type(self.instance).setstate(self.instance, state)

    def set_seed(self, seed: bytes) -> None:
        type(self.instance).seed(self.instance, seed)


class _OfOneInstance(NamedTuple):
    """In place of a method. The engine, and the functions of NumPy that it calls, are given the real one."""

    instance: Any
    function: Any
    real: Any

    def __get__(self, instance: Any, cls: Any = None) -> Any:
        is_watched = instance is self.instance and not sites.is_by(sys._getframe(1), sites.Author.ENGINE)
        return self.function if is_watched else self.real.__get__(instance, cls)


class NumPyGenerator(Generator):
    """Each of its draws takes a lock, by whatever name it is reached, so the guard stands in for that."""

    def __init__(self, module: Any) -> None:
        self._twister = module.mtrand._rand._bit_generator
        super().__init__("numpy", module.mtrand._rand)
        self.guard.mark()  # What follows takes the lock, and is no draw.
        self._use(self._twister)
        if hasattr(module, "set_bit_generator"):
            sites.replace(module, "set_bit_generator", self._use)
        for name in "seed", "get_state", "set_state", "get_bit_generator", "set_bit_generator":
            if hasattr(module, name):
                self.watch(module, name)
        self._watch_instance(module)

    def _watch_instance(self, module: Any) -> None:
        """Libraries hand it out, as scikit-learn does. It can have no attributes, so its class is changed."""
        kind = type(self.instance)
        for name in "seed", "get_state", "set_state":
            set_attributes(kind, {name: _OfOneInstance(self.instance, getattr(module, name), vars(kind)[name])})

    def _use(self, bitgen: Any) -> None:
        self.instance.__init__(SimpleNamespace(capsule=bitgen.capsule, lock=self.guard))
        self.instance._bit_generator = bitgen

    def get_state(self) -> Any:
        bits = self.instance._bit_generator
        return None if bits is self._twister else bits, self.instance.get_state(legacy=False)

    def set_state(self, state: Any) -> None:
        bits, numbers = state
        if (bits or self._twister) is not self.instance._bit_generator:
            self._use(bits or self._twister)
        self.instance.set_state(numbers)

    def set_seed(self, seed: bytes) -> None:
        # NumPy's own seeding runs through much of NumPy, whose pages a forked worker would have to copy.
        key = sys.modules["numpy"].frombuffer(hashlib.shake_128(seed).digest(4 * _TWISTER_WORDS), "uint32")
        self.set_state((None, ("MT19937", key, _TWISTER_WORDS)))


class TorchGenerator(Generator):
    """Its draws are made in C, so it is claimed before each step, and again whenever the step has called the engine."""

    has_a_state_for_each_input_stream = False
    _MARK = 0x5EED5E << 40
    """The top of each seed that is not the user's."""
    _HEAD = struct.Struct("=QiiQ")
    """Of its state: the seed, how many words are left, that it is seeded, and the next word. The words follow."""

    def __init__(self, torch: Any) -> None:
        super().__init__("torch", torch.default_generator)
        self._torch = torch
        self._state_bytes = len(self.get_state())
        torch.seed = sites.replace(torch.random, "seed", self._seed_afresh)
        self.guard.ensure_after_waits()

    def settle(self, stream: Stream) -> None:
        super().settle(stream)
        self.guard.ensure()

    def _seed_afresh(self) -> int:
        seed = int.from_bytes(entropy.draw(sites.at(sys._getframe().f_back, "seed", self.name), 8), "little")
        self._torch.manual_seed(seed)
        return seed

    def get_state(self) -> Any:
        return self.instance.get_state()

    def set_state(self, state: Any) -> None:
        self.instance.set_state(state)
        if gpus.are_present and not self._torch.cuda.is_initialized():
            self._seed_gpus()

    def _seed_gpus(self) -> None:
        """As `torch.manual_seed` does. It takes effect when CUDA is first used."""
        with unrecorded():  # It notes a traceback.
            self._torch.cuda.manual_seed_all(self.instance.initial_seed())

    def set_seed(self, seed: bytes) -> None:
        """`manual_seed` uses 32 bits, so among a hundred thousand tasks two would draw the same numbers.

        An actor is seeded as any process is, so that its `initial_seed` gives its numbers again.
        """
        words = hashlib.shake_128(seed).digest(8 * _TWISTER_WORDS)
        number = self._MARK | int.from_bytes(words[-5:], "little")
        state = bytearray((self._HEAD.pack(number, 1, 1, 0) + words).ljust(self._state_bytes, b"\0"))
        self.set_state(self._torch.frombuffer(state, dtype=self._torch.uint8))
        if seed.startswith(OF_AN_ACTOR):
            self.instance.manual_seed(number)
        if self._torch.cuda.is_initialized():
            self._seed_gpus()

    def is_chosen(self) -> bool:
        generators = self.instance, *self._torch.cuda.default_generators
        return any(each.initial_seed() >> 40 != self._MARK >> 40 for each in generators)
