# Bug F571: fixed.
"""Two actors of one machine append to one log on its disk, as the main job's do to its trace. Each image had a copy of
the log, and a machine that had none was given that. Right: a dead machine's log is on no other."""

from tools.own_disks import *

LINE = os.urandom(1 << 19).hex().encode()


@ray.remote(num_cpus=0, checkpoint="snapshot")
class Writer:
    def __init__(self):
        self.file = os.open(OWN / "trace", os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    def add(self, line):
        os.write(self.file, line)


def main():
    os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "0.5"
    start_machines()
    get((first := on(4, Writer).remote()).add.remote(b""))
    writers = first, on(4, Writer).remote()
    get([writer.add.remote(LINE) for writer in writers])
    began = time.monotonic()

    def are_checkpointed_since():
        get([writer.add.remote(b"") for writer in writers])
        return all((row["checkpoint_age_us"] or 1e12) / 1e6 < time.monotonic() - began - 1 for row in actor_rows())

    assert until(are_checkpointed_since, 60)
    kill_machine(4)
    get([writer.add.remote(b"x") for writer in writers])
    traces = [path.read_bytes() for number in (1, 2, 3) if (path := seen_by(number) / "trace").exists()]
    return differs(sum(map(len, traces)), 0 if CONTROL else 2)


run(main)
