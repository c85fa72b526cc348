# Bug R7: fixed.
# It runs alone.
# It takes a minute or so.
"""A deterministic task takes tickets from a deterministic actor, and notes each reply. Their node is killed, and one
step of the re-run is slow. Another caller is let in meanwhile, so the same call gets another reply. Each call's reply
should be the same in both runs."""

from tools.tallies import *


@ray.remote(deterministic=True)
class Tickets:
    def __init__(self):
        self.given = 0

    def take(self):
        self.given += 1
        return self.given


@ray.remote(deterministic=True)
def rollout(tickets, notes):
    lines = open(notes).read().splitlines()
    slow_step = len(lines) - 1 if lines else None  # as with a cold cache on the next machine
    with open(notes, "a", buffering=1) as file:
        for step in range(20_000):
            if step == slow_step:
                time.sleep(25)
            print(step, ray.get(tickets.take.remote()), file=file)
    return "done"


def main():
    start()
    notes = os.path.join(DIR, "notes")
    open(notes, "w").close()
    tickets = Tickets.remote()
    node = node_of("actors", "Tickets")
    ref = rollout.remote(tickets, notes)
    wait_until(lambda: os.path.getsize(notes) > 20_000)
    kill(node)
    other = tickets.take.remote()
    result = answer([ref, other], 120)
    replies = {}
    for step, reply in map(str.split, open(notes)):
        replies.setdefault(step, set()).add(reply)
    changed = sum(len(each) > 1 for each in replies.values())
    return differs(result if isinstance(result, str) else f"{changed} replies changed", "0 replies changed")


run(main)
