"""What the rows run on the cluster."""

import asyncio
import threading
import time

import numpy as np


def successor(number):
    return number + 1


def numbers(count):
    yield from range(count)


class Plain:
    def successor(self, number):
        return number + 1

    def numbers(self, count):
        yield from range(count)

    def load(self, weights):
        self.weights = weights.copy()
        return float(weights[0])

    def frames(self, size_bytes, seed):
        return np.random.default_rng(seed).integers(2**63, size=size_bytes // 8)

    def multiply(self, number):
        """Some 20 ms without the GIL, like a model's forward pass."""
        ones = np.ones((750, 750))
        return number + int((ones @ ones)[0, 0]) // 750


class Idling(Plain):
    """Its thread only sleeps, like a logger's."""

    def __init__(self):
        threading.Thread(target=time.sleep, args=(3600,), daemon=True).start()


class Async:
    async def successor(self, number):
        return number + 1

    async def nap(self, number):
        await asyncio.sleep(0.002)
        return number + 1
