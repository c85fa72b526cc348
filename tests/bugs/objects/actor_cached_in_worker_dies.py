# Bug C2: fixed.
"""A task makes a helper actor once for each worker, and keeps the handle in a global. No fault. The actor is ended
with the first task, so the next gets ActorDiedError. It should live while a handle to it does."""

from tools.outcomes import *

HELPERS = {}


@ray.remote(num_cpus=0)
class Tokenizer:
    def count(self, text):
        return len(text.split())


@ray.remote
def count_words(text):
    if CONTROL or "tokenizer" not in HELPERS:
        HELPERS["tokenizer"] = Tokenizer.remote()
    return ray.get(HELPERS["tokenizer"].count.remote(text))


def main():
    ray.init(num_cpus=1)
    got = []
    for text in "a", "a b", "a b c":
        got.append(answer(count_words.remote(text)))
        time.sleep(0.5)
    return differs(got, [1, 2, 3])


run(main)
