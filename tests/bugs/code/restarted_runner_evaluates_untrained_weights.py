# Bug G1120: fixed.
# It needs spare cores.
# It takes a minute or so.
"""B5, ray-libraries.md: an RLlib env runner "starts again elsewhere, and is given the current weights", and you need
do nothing.

The node of PPO's evaluation runner is killed between two iterations. The next evaluation is made with fresh random
weights, and `train()` gives its return as that of the trained policy. Every evaluation should have the learner's
weights. (It was not tried on Ray itself.)"""

from tools.ray_libraries import *

PPO = """
    import os, time
    from pathlib import Path
    import ray
    from ray.rllib.algorithms.ppo import PPOConfig

    work = Path(os.environ["WORK"])

    def note(*, env_runner, **others):
        if env_runner.config.in_evaluation:
            with open(work / "evaluations", "a") as file:
                print(env_runner._weights_seq_no, ray.get_runtime_context().get_node_id(), file=file)

    algorithm = (PPOConfig().environment("CartPole-v1").env_runners(num_env_runners=0).callbacks(on_sample_end=note)
                 .training(train_batch_size_per_learner=1500, num_epochs=6, lr=3e-4, vf_loss_coeff=0.01)
                 .evaluation(evaluation_interval=1, evaluation_num_env_runners=1, evaluation_duration=5).build_algo())
    returns = []
    for iteration in range(6):
        returns.append(round(algorithm.train()["evaluation"]["env_runners"]["episode_return_mean"]))
        if iteration == 2:
            (work / "saving").touch()
            time.sleep(2)
    (work / "returns").write_text(str(returns))
"""


def main():
    cluster(4, 1)
    job = launch("run", PPO)
    until((WORK / "saving").exists, 120, job)
    kill(lines("evaluations")[-1].split()[1])
    status, versions = finish(job, 100), [int(line.split()[0]) for line in lines("evaluations")]
    print(f"status {status}, versions of the weights that were evaluated {versions}, returns {lines('returns')}")
    return status != 0 or 0 in versions


run(main)
