# Bug F2704: fixed.
"""An actor feeds a compressor through a pipe, and ends. The command is killed with it, and its file is left unfinished.
Right: the file is whole, and a command that ignores the end of its input does not keep the actor's core."""

import gzip

from harness import *


@ray.remote(num_cpus=1)
class Recorder:
    def __init__(self, command):
        self.command = subprocess.Popen(command, shell=True, stdin=subprocess.PIPE)

    def add(self, frame):
        self.command.stdin.write(frame)
        return os.getpid()

    def close(self):
        self.command.communicate()

    def end(self):
        ray.actor.exit_actor()


def record(command, *, ends_itself=False):
    recorder = Recorder.remote(command)
    pids = get([recorder.add.remote(b"frame\n") for _ in range(3)])
    if CONTROL and "gzip" in command:
        get(recorder.close.remote())
    if ends_itself:
        ray.wait([recorder.end.remote()], timeout=40)
    del recorder
    assert until(lambda: not psutil.pid_exists(pids[0]), 20)


def main():
    start(1, 1)
    paths = Path(DIR, "dropped.gz"), Path(DIR, "exited.gz")
    record(f"(cat; sleep 3; echo end) | gzip > {paths[0]}")
    record(f"(cat; sleep 3; echo end) | gzip > {paths[1]}", ends_itself=True)
    record("sleep 999")
    return differs([gzip.decompress(it.read_bytes()) for it in paths], [b"frame\n" * 3 + b"end\n"] * 2)


run(main)
