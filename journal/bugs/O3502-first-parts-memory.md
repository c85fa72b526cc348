# O3502: every node of a heterogeneous job took the first part's memory

**Found by** reading what users of Slurm report.

**Cause.** Under Slurm 22.05, `SLURM_MEM_PER_NODE` is the first part's on every machine, and `scontrol` prints every part.

**Fix.** A machine finds its part by its name in the parts' lists of hosts (`crates/cli/src/slurm.rs`), and reads only that part's variables or record. `--mem 0` now means all of the machine even where the site has a default for each core.

**Rejected.** To count ranks through the parts' sizes. Under `srun --het-group=1` they begin at 0 again.

**Test.** `deployment/slurm_part_gets_anothers_memory.py`, with the variables that a real Slurm gave.
