# Bug F1502: fixed.
"""Actors make local files, and later change some in place. They lose their workers, and then their machine. A replay
marked each file as its own again, which gave it a new `ctime`. Right: the files keep their order."""

from tools.moves import *

os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "2"


class Trainer:
    def save(self, folder, step):
        os.makedirs(folder, exist_ok=True)
        for name, mode in (step, "w"), (step + 1, "w"), (step + 2, "w"), (step, "r+"):
            time.sleep(0.03)
            with open(f"{folder}/{name}", mode) as file:
                file.write("weights")

    def work(self):
        return sum(range(500_000))

    def look(self, folder):
        dated = sorted((it.stat().st_ctime_ns, -int(it.name)) for it in Path(folder).iterdir())
        return [-name for _, name in dated]


def main():
    def kill_workers():
        CONTROL or harness._kill_all(family(2)[1:])

    def have_checkpoints():
        get([it.work.remote() for it in trainers.values()])
        return all(row["checkpoint_age_us"] for row in json.loads(ask("list", "actors", "--json")))

    machines()
    trainers = {f"{OWN}/{number}": ray.remote(Trainer).options(**on(2)).remote() for number in range(2)}
    expected, wrong = [], []
    for turn, strike in enumerate([kill_workers, lambda: kill_machine(2)]):
        for step in 6 * turn, 6 * turn + 3:
            get([it.save.remote(folder, step) for folder, it in trainers.items()])
            expected += [step + 1, step + 2, step]
            step or until(have_checkpoints)
        strike()
        wrong += [(turn, got) for folder, it in trainers.items() if (got := get(it.look.remote(folder))) != expected]
    return differs(wrong, [])


run(main)
