# M16: a `torch.distributed` group hangs after a death

**How it showed.** An actor in a `torch.distributed` group never answers after a recovery.

**Found by** programs written to reach the limits of `889bb94`.

**Cause.** Its replay calls `init_process_group` alone, and waits for a peer that is long past it.

**Still open.** `tests/bugs/limits/process_group_hangs_after_a_death.py` shows it. No fix has been tried.
