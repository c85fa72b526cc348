# Bug K140: fixed.
# It takes a minute or so.
"""Two actors share a segment, in no placement group. Their machine dies, and only one of fifteen others fits the maker.
The user looked for it on eight, for ten seconds each, and died. Right: they share it again."""

from tools.own_disks import *
from tools.segment_users import Board

COUNT = 16


def start_machine(number):
    flags = [
        f"--dir={WORK}/{number}",
        f"--listen=127.0.0.1:{7800 + number}",
        f"--machine={number}",
        f"--id={number:08}",
    ]
    flags += ["--cpus=1", f"--key-file={KEY}", *[f"--join={ADDRESS}"] * (number > 1)]
    flags += ['--resources={"making": 1}'] * (number >= COUNT - 1)
    script = 'mount -t tmpfs own /dev/shm && exec "$@"'
    node = launch("unshare", "-m", "sh", "-c", script, "sh", UPWELL, "node", *flags)
    assert until(Path(KEY).exists)
    return psutil.Process(node.pid)


def main():
    doomed = [start_machine(number) for number in range(1, COUNT + 1)][-1]
    assert until(lambda: command("status", "--address", ADDRESS)[1].count("ready") == COUNT, 90)
    ray.init(ADDRESS)
    found = [get((maker := on(COUNT, Board).options(resources={"making": 1}).remote(8)).add.remote(1))]
    found.append(get((user := on(COUNT, Board).remote()).add.remote(1)))
    harness._kill_all([] if CONTROL else [doomed, *doomed.children(recursive=True)])
    found += [outcome(it.add.remote(1), 60) for it in (user, maker, user)]
    return differs(found, [1, 2, 3, 4, 5])


run(main)
