# Bug K2356: fixed.
"""A finished task has logged to its run's folder, and set NumPy's print options. The driver removes that folder while
an unrelated task runs on the same worker, whose node then dies. Right: the folder stays removed."""

from tools.shared_folder import *
import logging


@ray.remote(num_cpus=2)
def trial(folder):
    np.set_printoptions(precision=3)
    os.mkdir(folder)
    logging.basicConfig(filename=f"{folder}/log", filemode="w", level=logging.INFO)
    logging.info("done")


@ray.remote(num_cpus=2)
def other(ledger, gate):
    ray.get(ledger.add.remote(1))
    while not os.path.exists(gate):
        time.sleep(0.05)


def main():
    here, doomed, _ = cluster()
    ledger = on(here, Ledger).remote()
    get(on(doomed, trial).remote(folder := f"{SHARED}/run"))
    done = on(doomed, other).remote(ledger, gate := f"{SHARED}/go")
    until(lambda: get(ledger.read.remote()))
    shutil.rmtree(folder)
    kill(doomed)
    Path(gate).touch()
    return differs([answer(done), os.path.exists(folder), answer(trial.remote(folder))], [None, False, None])


run(main)
