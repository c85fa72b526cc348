"""Appends run no Python until something else is done with files. Random mixtures must give what plain Python does."""

import os
import random
import signal
import time

import pytest

import upwell
from support import until

PARTS, BURSTS = 10, 8


class Mixer:
    def __init__(self, folder):
        self.paths, self.count = [folder / "first", folder / "second"], 0
        self.descriptors = [self.open(path) for path in self.paths]

    def open(self, path):
        return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def line(self):
        self.count += 1
        return b"%07d\n" % self.count

    def rotate(self, place):
        os.close(self.descriptors[place])
        self.paths[place].rename(self.paths[place].with_name(self.line().decode().strip()))
        self.descriptors[place] = self.open(self.paths[place])

    def swap_descriptors(self, _):
        self.close()
        self.descriptors = [self.open(path) for path in reversed(self.paths)][::-1]

    def append_by_object(self, place):
        with self.paths[place].open("ab") as file:
            file.write(self.line())

    def mix(self, seed):
        acts = [self.rotate, self.swap_descriptors, self.append_by_object, *[int] * 5]
        acts += [lambda place: os.fstat(self.descriptors[place]).st_size, lambda it: self.paths[it].read_bytes()[-16:]]
        chance, seen = random.Random(seed), []
        for _ in range(BURSTS):
            for place in chance.choices([0, 0, 0, 1], k=chance.choice([1, 3, 20])):
                os.write(self.descriptors[place], self.line())
            seen.append(chance.choice(acts)(chance.randrange(2)))
            time.sleep(0.005)
        return seen

    def close(self):
        for descriptor in self.descriptors:
            os.close(descriptor)

    def pid(self):
        return os.getpid()


def mix_all(folder, seeds):
    mixer = Mixer(folder)
    seen = [mixer.mix(seed) for seed in seeds]
    mixer.close()
    return seen


def contents_of(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("kind", ["task", "actor"])
def test_a_mixture_with_a_kill_gives_what_plain_python_does(own_cluster, tmp_path, kind, seed):
    folder, plain, seeds = tmp_path / "mixed", tmp_path / "plain", range(seed * PARTS, (seed + 1) * PARTS)
    folder.mkdir()
    plain.mkdir()
    own_cluster.up(1, 1)
    upwell.init(own_cluster.address)
    if kind == "task":
        pid = upwell.get(upwell.remote(lambda: os.getpid()).remote())
        refs = upwell.remote(num_returns=PARTS)(mix_all).remote(folder, seeds)
    else:
        mixer = upwell.remote(Mixer).remote(folder)
        pid, refs = upwell.get(mixer.pid.remote()), [mixer.mix.remote(it) for it in seeds]
    until(lambda: any(folder.iterdir()))
    time.sleep(0.05 + 0.1 * seed)
    os.kill(pid, signal.SIGKILL)
    assert upwell.get(refs) == mix_all(plain, seeds)
    assert contents_of(folder) == contents_of(plain)
