"""A task resumes from its newest torch.save file if there is one, rotates such files, and tells a named tracker."""

import time

import torch

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def train(folder):
    tracker = Ledger.options(name="tracker", get_if_exists=True).remote()
    net, first = torch.nn.Linear(4, 4), 0
    if saved := sorted(folder.glob("epoch-*.pt")):
        state = torch.load(saved[-1])
        net.load_state_dict(state["net"])
        first = state["epoch"] + 1
    for epoch in range(first, 100):
        with torch.no_grad():
            net.weight += 0.01 * torch.randn(4, 4)
        ray.get(tracker.add.remote((epoch, net.weight.sum().item())))
        if epoch % 5 == 4:
            torch.save({"net": net.state_dict(), "epoch": epoch}, folder / "next.tmp")
            (folder / "next.tmp").replace(folder / f"epoch-{epoch:03}.pt")
            for old in sorted(folder.glob("epoch-*.pt"))[:-2]:
                old.unlink()
        time.sleep(0.08)


def main(trial):
    tracker = Ledger.options(name="tracker").remote()
    trial.get(tracker.size.remote())
    trial.finish(train.remote(trial.folder), tracker.size, node_of("train"), gap=22)
    entries = trial.get(tracker.read.remote())
    same("epochs", [epoch for epoch, _ in entries], range(100))
    same("files", sorted(path.name for path in trial.folder.iterdir()), ["epoch-094.pt", "epoch-099.pt"])
    same("weights", [torch.load(trial.folder / "epoch-099.pt")["net"]["weight"].sum().item()], [entries[-1][1]])


if __name__ == "__main__":
    run(main)
