# Bug M2802: fixed.
"""Two machines have one GPU each. A task that holds one waits for eight children, which take turns on the other. Its
machine dies. It then goes first for the last GPU, ahead of its own children, and waits for them there for ever.
Right: 28, since the children can run first. (No real GPU is used.)"""

from tools.unlike_machines import *


@ray.remote(num_cpus=1, num_gpus=1)
def evaluate(i):
    while not os.path.exists(f"{DIR}/go"):
        Path(DIR, "begun").touch()
        time.sleep(0.1)
    time.sleep(0.3)
    return i


@ray.remote(num_cpus=1, num_gpus=1)
def train():
    return sum(ray.get([evaluate.remote(i) for i in range(8)]))


def main():
    machines, address = cluster_of("--cpus 2", "--cpus 2 --gpus 1", "--cpus 2 --gpus 1", "--cpus 2")
    result = train.options(scheduling_strategy=Near(machines[1].id, True)).remote()
    assert wait_until(Path(DIR, "begun").exists, 40)
    lose(machines[1])
    ray.wait([result], timeout=4)
    Path(DIR, "go").touch()
    got = answer(result)
    if got != 28:
        print(upwell("list", "tasks", "--address", address).stdout)
    return differs(got, 28)


run(main)
