# Bug O3502: fixed.
"""A heterogeneous Slurm job has one machine with `--mem 1000` and two with `--mem 3000`. Every node took the first
part's memory. Each should have its own part's. The variables and `scontrol`'s answer are as Slurm 22.05 gives them,
under `sbatch` and under a bare `srun`."""

from tools.commands import *

SIZES = """
    import ray
    sizes = {it["NodeManagerHostname"]: it["Resources"] for it in ray.nodes()}
    print(*(round((has["memory"] + has["object_store_memory"]) / 2**20) for _, has in sorted(sizes.items())))
"""
SCONTROL = """#!/bin/sh
echo "JobId=7 HetJobId=7 HetJobOffset=0\n   MinCPUsNode=1 MinMemoryNode=1000M\n"
echo "JobId=8 HetJobId=7 HetJobOffset=1\n   MinCPUsNode=1 MinMemoryCPU=1500M\n"
"""


def sizes_with(**given):
    tasks = [srun_task(rank, 3, script("sizes.py", SIZES), HET_SIZE=2, **given) for rank in range(3)]
    return [finish(task, 90)[1].strip() for task in tasks][0]


def main():
    (WORK / script("scontrol", SCONTROL)).chmod(0o755)
    os.environ["PATH"] = f"{WORK}:{os.environ['PATH']}"
    batch = sizes_with(
        MEM_PER_NODE=1000,
        MEM_PER_NODE_HET_GROUP_0=1000,
        MEM_PER_NODE_HET_GROUP_1=3000,
        JOB_NODELIST_HET_GROUP_0="host-0",
        JOB_NODELIST_HET_GROUP_1="host-[1-2]",
    )
    bare = sizes_with(JOB_NODELIST_PACK_GROUP_0="host-0", JOB_NODELIST_PACK_GROUP_1="host-[1-2]")
    return differs([batch, bare], ["1000 3000 3000"] * 2)


run(main)
