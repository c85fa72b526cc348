# Bug R2001: fixed.
"""Each machine has its own scratch folder, token and pod name. A task reads them, and its machine dies. The replay was
shown a folder that its machine lacks, and a token that is not valid there. It should keep only the pod's name."""

from tools.shared_folder import *
import shutil


@ray.remote
def episode(ledger, gate):
    scratch, token, pod = Path(os.environ["SLURM_TMPDIR"]), os.environ["SERVICE_TOKEN"], os.environ["POD"]
    (scratch / "early").write_text("early")
    ray.get(ledger.add.remote((str(scratch), pod)))
    while not os.path.exists(gate):
        time.sleep(0.05)
    (scratch / "late").write_text("late")
    return [(scratch / name).read_text() for name in ("staged", "early", "late")], token != "of-2", (str(scratch), pod)


def main():
    for n in 1, 2, 3, 4:
        Path(f"{DIR}/staged{n}").mkdir()
        Path(f"{DIR}/staged{n}/staged").write_text("staged")
    here, doomed, *_ = machines(SLURM_TMPDIR=OWN + "/job{}", SERVICE_TOKEN="of-{}", POD="x7k{}p9q")
    for n in 1, 2, 3, 4:
        shutil.move(f"{DIR}/staged{n}", f"{DIR}/disk{n}/job{n}")
    ledger = on(here, Ledger).remote()
    done = on(doomed, episode).remote(ledger, gate := f"{SHARED}/go")
    until(lambda: get(ledger.read.remote()))
    kill(doomed)
    Path(gate).touch()
    return differs(answer(done), (["staged", "early", "late"], not CONTROL, *get(ledger.read.remote())))


run(main)
