"""A tokeniser in an imported module numbers words with a defaultdict's factory, and memoises its stems."""

import functools
import random
import re
from collections import Counter, defaultdict

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same

WORD = re.compile(r"[a-z]+")
FREQUENCIES = Counter()


@functools.lru_cache(maxsize=256)
def stem(word):
    return word.rstrip("s")


class Tokeniser:
    def __init__(self):
        self.numbers = defaultdict()
        self.numbers.default_factory = self.numbers.__len__

    def encode(self, text):
        stems = [stem(word) for word in WORD.findall(text)]
        FREQUENCIES.update(stems)
        return [self.numbers[word] for word in stems], FREQUENCIES.most_common(2)


def sentence(number):
    rng = random.Random(number)
    return " ".join("".join(rng.choices("abcdefgs", k=4)) for _ in range(8))


def main(trial):
    tokeniser = ray.remote(Tokeniser).remote()
    faults = node_of("Tokeniser"), worker_of("Tokeniser")
    replies = trial.drive(lambda i: tokeniser.encode.remote(sentence(i)), *faults, gap=200)
    twin = Tokeniser()
    same("tokens", replies, [twin.encode(sentence(number)) for number in range(len(replies))])


if __name__ == "__main__":
    from chaos.ordinary.programs import growing_vocabulary

    run(growing_vocabulary.main)
