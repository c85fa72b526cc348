# Bug O424: fixed.
"""A Slurm job has asked for 1,000 MB for each of its two GPUs, and its node offers all the machine's memory. One with
no GPU, for which Slurm says `NoDevFiles`, offers one. Right: each offers what it was given."""

from tools.commands import *

SIZE = """
import upwell
size = upwell.cluster_resources()
print(round(size.get("GPU", 0)), round((size["memory"] + size["object_store_memory"]) / 2**20))
"""


def size_with(**variables):
    variables = os.environ | {"SLURM_CPUS_ON_NODE": "2"} | variables
    return finish(launch(sys.executable, "-c", SIZE, env=variables))[1].strip()


def main():
    with_gpus = size_with(SLURM_MEM_PER_GPU="1000", SLURM_GPUS_ON_NODE="2", CUDA_VISIBLE_DEVICES="0,1")
    without = size_with(SLURM_MEM_PER_NODE="1500", CUDA_VISIBLE_DEVICES="NoDevFiles")
    return differs([with_gpus, without], ["2 2000", "0 1500"])


run(main)
