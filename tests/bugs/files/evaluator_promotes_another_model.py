# Bug F1501: fixed.
"""A task copies the latest model to its machine's disk, scores the copy and publishes it. The model is replaced
meanwhile, and the machine dies. The task published the new model with the old one's score. Right: the one that it
scored."""

from tools.lab import *


@ray.remote(resources={"lab": 1})
def evaluate():
    shutil.copy(f"{SHARED}/latest.npy", f"{OWN}/candidate.npy")
    scored = int(np.load(f"{OWN}/candidate.npy")[0])
    Path(SHARED, "begun").touch()
    while not os.path.exists(f"{SHARED}/go"):  # Stands for the episodes.
        time.sleep(0.2)
    shutil.copy(f"{OWN}/candidate.npy", f"{SHARED}/best.npy")
    return scored


def main():
    machines()
    np.save(f"{SHARED}/latest.npy", np.full(100, 1))
    job = evaluate.remote()
    until(Path(SHARED, "begun").exists)
    np.save(f"{SHARED}/latest.npy", np.full(100, 2))
    kill_machine(holder("candidate.npy"))
    Path(SHARED, "go").touch()
    scored, published = get(job), int(np.load(f"{SHARED}/best.npy")[0])
    print("scored model", scored, "published model", published)
    return scored != published


run(main)
