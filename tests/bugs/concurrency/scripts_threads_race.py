# Bug R540: fixed.
"""A submitted script sends the order in which a pool's threads finished, and its node dies. It had no output snapshots,
so it went on with another order. It should end with the one that it sent, and print each line once."""

from tools.commands import *

JOB = """
    import os, time
    from multiprocessing.pool import ThreadPool
    import upwell

    @upwell.remote(num_cpus=0)
    class Book:
        kept = None

        def keep(self, order=None):
            self.kept = self.kept or order
            return self.kept

    def work(part):
        with upwell.unrecorded(saves=False):
            time.sleep(time.perf_counter_ns() % 997 / 50_000)
        order.append(part)

    print("begun")
    book, order = Book.remote(), []
    with ThreadPool(8) as pool:
        pool.map(work, range(8), 1)
    upwell.get(book.keep.remote(order))
    with upwell.unrecorded(saves=True):
        open("sent", "w").close()
        while not os.path.exists("killed"):
            time.sleep(0.02)
    print(upwell.get(book.keep.remote()) == order)
"""


def main():
    up()
    job = command("submit", "--dir", DIR, script("job.py", JOB))[1].strip()
    assert until((WORK / "sent").exists, 60)
    kill(node_of("actors", "SubmittedScript"))
    (WORK / "killed").touch()
    return differs(command("wait", "--dir", DIR, job)[:2], (0, "begun\nTrue\n"))


run(main)
