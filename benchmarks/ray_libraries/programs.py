"""Programs that use Ray's libraries, written for Ray. `python` runs one on Ray, and `upwell run` on Upwell.

Each starts a cluster on this machine, loses a node in mid-run if it is asked to, and writes what happened as JSON.
"""

import argparse
import json
import os
import random
import tempfile
import threading
import time
import uuid
from pathlib import Path

import ray
from ray import tune
from ray.cluster_utils import Cluster

NODES, CPUS = 3, 2
SEED = 7
STEP_S = 0.1
POLL_S = 0.02


class Machines:
    """The driver's node runs no trials, since Ray does not survive its loss."""

    def __init__(self, loses_one):
        self._cluster = Cluster()
        size = {"object_store_memory": 256 << 20}
        self._cluster.add_node(num_cpus=0, include_dashboard=False, **size)
        self._nodes = {
            node.node_id: node for node in (self._cluster.add_node(num_cpus=CPUS, **size) for _ in range(NODES))
        }
        self._loses_one = loses_one
        self.lost = None
        ray.init(self._cluster.address)

    def lose(self, node_id):
        """Only the first time that it is called."""
        if self._loses_one and self.lost is None:
            self.lost = node_id
            self._nodes[node_id].kill_all_processes(check_alive=False, allow_graceful=False)

    def lose_when_waiting(self, count, folder):
        """Once that many are in `wait_for_loss`, loses the node of one of them, and lets the others go on."""

        def watch():
            while len(waiting := sorted(Path(folder).glob("waiting-*"))) < count:
                time.sleep(POLL_S)
            self.lose(waiting[0].name.split("-")[1])
            Path(folder, "go").touch()

        threading.Thread(target=watch, daemon=True).start()

    def close(self):
        ray.shutdown()
        self._cluster.shutdown()


class LoseNodeOfTrial(tune.Callback):
    def __init__(self, machines, iteration):
        self._lose, self._iteration = machines.lose, iteration

    def on_trial_result(self, iteration, trials, trial, result, **_info):
        if result["training_iteration"] == self._iteration and result.get("is_victim", True):
            self._lose(result["node"])

    def __getstate__(self):
        return {}  # Tune saves its callbacks with the experiment.


def here(*_ignored):
    return ray.get_runtime_context().get_node_id()


def wait_for_loss(folder):
    Path(folder, f"waiting-{here()}-{os.getpid()}").touch()
    while not Path(folder, "go").exists():
        time.sleep(POLL_S)


def run_config(storage, **others):
    return tune.RunConfig(storage_path=storage, failure_config=tune.FailureConfig(max_failures=2), verbose=0, **others)


def failures_of(grid):
    return sum(trial.num_failures for trial in grid._experiment_analysis.trials)


def climb(config, *, steps):
    """No step can be repeated, so a checkpoint that was written twice would not match what was reported with it."""
    done = 0
    if checkpoint := tune.get_checkpoint():
        with checkpoint.as_directory() as folder:
            done = json.loads(Path(folder, "state.json").read_text())["step"]
    for step in range(done + 1, steps + 1):
        time.sleep(STEP_S)
        state = {"step": step, "token": uuid.uuid4().hex}
        metrics = {"score": step * config["rate"], "node": here(), "began_at": done, "is_victim": config["rate"] == 8}
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "state.json").write_text(json.dumps(state))
            tune.report(state | metrics, checkpoint=tune.Checkpoint.from_directory(folder))


def asha(machines, storage, length):
    """The best trial is the one that loses its node."""
    grid = tune.Tuner(
        tune.with_parameters(climb, steps=length),
        param_space={"rate": tune.grid_search([8, 7, 6, 5, 4, 3, 2, 1])},
        tune_config=tune.TuneConfig(metric="score", mode="max", scheduler=tune.schedulers.ASHAScheduler(max_t=length)),
        run_config=run_config(storage, callbacks=[LoseNodeOfTrial(machines, length // 2)]),
    ).fit()
    best = grid.get_best_result()
    checkpoints = [pair for result in grid for pair in result.best_checkpoints]
    return {
        "best": [best.config["rate"], best.metrics["step"]],
        "resumed_at": best.metrics["began_at"],
        "stopped_early": sum(result.metrics["step"] < length for result in grid),
        "checkpoints": len(checkpoints),
        "wrong_checkpoints": sum(
            json.loads(Path(checkpoint.path, "state.json").read_text())["token"] != metrics["token"]
            for checkpoint, metrics in checkpoints
        ),
        "failures": failures_of(grid),
        "errors": grid.num_errors,
    }


class Walker(tune.Trainable):
    """Remembers each rate that it has walked at, so that a step that was lost or taken twice shows."""

    def setup(self, config):
        self.rates = []

    def step(self):
        if len(self.rates) == 4:
            wait_for_loss(self.config["folder"])
        if len(self.rates) in (7, self.config["length"] - 1):
            self._meet_the_others()
        time.sleep(STEP_S)
        self.rates.append(self.config["rate"])
        return {"score": sum(self.rates), "rates": list(self.rates), "node": here()}

    def _meet_the_others(self):
        """So that the worst trial finds a better one to copy, however slowly any of them starts."""
        folder, name = Path(self.config["folder"]), f"met-{len(self.rates)}"
        (folder / f"{name}-{self.trial_id}").touch()
        while len(list(folder.glob(f"{name}-*"))) < 4:
            time.sleep(POLL_S)

    def save_checkpoint(self, checkpoint_dir):
        return {"rates": self.rates}

    def load_checkpoint(self, checkpoint):
        self.rates = checkpoint["rates"]

    def reset_config(self, new_config):
        self.rates, self.config = [], new_config
        return True


def pbt(machines, storage, length):
    """Not with `synch=True`, in which Tune may end a trial that it exploits in the middle of a save."""
    machines.lose_when_waiting(4, storage)
    scheduler = tune.schedulers.PopulationBasedTraining(
        time_attr="training_iteration",
        perturbation_interval=3,
        hyperparam_mutations={"rate": lambda: random.uniform(1, 2)},
    )
    every_step = tune.CheckpointConfig(checkpoint_frequency=1)
    grid = tune.Tuner(
        Walker,
        param_space={"rate": tune.grid_search([0.001, 0.01, 0.1, 1.0]), "folder": storage, "length": length},
        tune_config=tune.TuneConfig(metric="score", mode="max", scheduler=scheduler, reuse_actors=True),
        run_config=run_config(storage, stop={"training_iteration": length}, checkpoint_config=every_step),
    ).fit()
    return {
        "steps": [len(result.metrics["rates"]) for result in grid],
        "exploited": sum(len(set(result.metrics["rates"])) > 1 for result in grid),
        "failures": failures_of(grid),
        "errors": grid.num_errors,
    }


def ppo_config(runners):
    from ray.rllib.algorithms.ppo import PPOConfig

    return (
        PPOConfig()
        .environment("CartPole-v1")
        .env_runners(num_env_runners=runners)
        .training(train_batch_size_per_learner=1200, num_epochs=6, lr=3e-4, vf_loss_coeff=0.01)
        .debugging(seed=SEED)
    )


def ppo(machines, storage, length):
    algorithm = ppo_config(runners=3).build_algo()
    runners, returns, took_s = algorithm.env_runner_group, [], []
    for iteration in range(length):
        if iteration == length // 2:
            machines.lose(runners.foreach_env_runner(here, local_env_runner=False)[0])
        began = time.monotonic()
        returns.append(float(algorithm.train()["env_runners"]["episode_return_mean"]))
        took_s.append(time.monotonic() - began)
    # RLlib takes a runner back only between iterations, and only once it has started again.
    while runners.num_healthy_remote_workers() < 3:
        algorithm.train()
    facts = {"returns": returns, "iteration_s": took_s, "restarts": runners.num_remote_worker_restarts()}
    versions = runners.foreach_env_runner(lambda runner: runner._weights_seq_no)
    facts["stale_runners"] = sum(version != max(versions) for version in versions)
    algorithm.restore_from_path(algorithm.save_to_path(os.path.join(storage, "ppo")))
    algorithm.stop()
    return facts


def note_node(*, result, **_others):
    result["node"] = here()


def ppo_under_tune(machines, storage, length):
    """The node that is lost has the algorithm itself, so Tune restores that trial from its checkpoint."""
    config = ppo_config(runners=1).training(lr=tune.grid_search([3e-4, 1e-4])).callbacks(on_train_result=note_node)
    every_step = tune.CheckpointConfig(checkpoint_frequency=1)
    grid = tune.Tuner(
        "PPO",
        param_space=config,
        run_config=run_config(
            storage,
            callbacks=[LoseNodeOfTrial(machines, 2)],
            stop={"training_iteration": length},
            checkpoint_config=every_step,
        ),
    ).fit()
    return {
        "iterations": [result.metrics["training_iteration"] for result in grid],
        "restored": sum(result.metrics["iterations_since_restore"] < length for result in grid),
        "failures": failures_of(grid),
        "errors": grid.num_errors,
    }


def fit_line(config):
    import torch
    from ray import train
    from ray.train.torch import prepare_model

    line, done = torch.nn.Linear(1, 1, bias=False), 0
    torch.nn.init.zeros_(line.weight)
    if checkpoint := train.get_checkpoint():
        with checkpoint.as_directory() as folder:
            done, weights = torch.load(Path(folder, "line.pt"))
        line.load_state_dict(weights)
    model, rank = prepare_model(line), train.get_context().get_world_rank()
    optimizer, x = torch.optim.SGD(model.parameters(), lr=0.1), torch.tensor([[rank + 1.0]])
    for step in range(done + 1, config["steps"] + 1):
        optimizer.zero_grad()
        ((model(x) - 3 * x) ** 2).sum().backward()
        optimizer.step()
        time.sleep(STEP_S)
        with tempfile.TemporaryDirectory() as folder:
            torch.save((step, line.state_dict()), Path(folder, "line.pt"))
            metrics = {"step": step, "slope": line.weight.item(), "began_at": done}
            train.report(metrics, checkpoint=None if rank else train.Checkpoint.from_directory(folder))
        if step == config["steps"] // 2:
            wait_for_loss(config["folder"])


def torch_trainer(machines, storage, length):
    from ray import train
    from ray.train.torch import TorchTrainer

    machines.lose_when_waiting(2, storage)
    result = TorchTrainer(
        fit_line,
        train_loop_config={"steps": length, "folder": storage},
        scaling_config=train.ScalingConfig(num_workers=2),
        run_config=train.RunConfig(storage_path=storage, failure_config=train.FailureConfig(max_failures=2)),
    ).fit()
    return {"steps": result.metrics["step"], "slope": result.metrics["slope"], "resumed_at": result.metrics["began_at"]}


PROGRAMS = {program.__name__: program for program in (asha, pbt, ppo, ppo_under_tune, torch_trainer)}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", choices=PROGRAMS)
    parser.add_argument("--length", type=int, required=True, help="steps or iterations")
    parser.add_argument("--lose-node", action="store_true")
    parser.add_argument("--out", type=Path, required=True)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as storage:
        os.environ["RAY_TMPDIR"] = storage
        machines = Machines(arguments.lose_node)
        try:
            began = time.monotonic()
            facts = PROGRAMS[arguments.program](machines, storage, arguments.length)
            facts |= {"seconds": time.monotonic() - began, "lost_node": machines.lost is not None}
        finally:
            machines.close()
    engine = "upwell" if hasattr(ray, "__upwell_version__") else "ray"
    arguments.out.write_text(json.dumps({"engine": engine, "version": ray.__version__} | facts))


if __name__ == "__main__":
    main()
