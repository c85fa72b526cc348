# Bug G3503: fixed.
"""RAY_EXPERIMENTAL_NOSET_CUDA_VISIBLE_DEVICES=0 showed each actor every GPU, and a CUDA_VISIBLE_DEVICES among the
`env_vars` was passed over. Both should mean what they do to Ray. No GPU is needed."""

from harness import *

NOSET, LISTED = "RAY_EXPERIMENTAL_NOSET_CUDA_VISIBLE_DEVICES", "CUDA_VISIBLE_DEVICES"
CASES = [
    ({NOSET: "0"}, ["4", "5"]),
    ({NOSET: "false"}, ["4", "5"]),
    ({NOSET: "True"}, ["4,5", "4,5"]),
    ({LISTED: "6,7"}, ["6", "7"]),
    ({LISTED: "6"}, ["6", "6"]),
]


@ray.remote(num_gpus=1)
class Rank:
    def devices(self):
        return os.environ[LISTED]


def devices_with(variables):
    ranks = [Rank.options(runtime_env={"env_vars": variables}).remote() for _ in range(2)]
    return sorted(get([rank.devices.remote() for rank in ranks]))


def main():
    os.environ[LISTED] = "4,5"
    start(1, 2, "--gpus", 2)
    hiding = {"env_vars": {"RAY_ACCEL_ENV_VAR_OVERRIDE_ON_ZERO": "1"}}
    hidden = Rank.options(num_gpus=0, num_cpus=0, runtime_env=hiding).remote()
    found = [get(hidden.devices.remote()), *(devices_with(variables) for variables, _ in CASES)]
    return differs(found, ["", *(expected for _, expected in CASES)])


run(main)
