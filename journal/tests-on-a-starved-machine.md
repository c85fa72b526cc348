# The tests on a starved machine

**The problem.** A whole run at `12cf5092` took 88 minutes and failed 12 tests. Another, of the same code, took 58 and failed nine, nearly all of them others. Most had run out of time.

**What was found.**

| Cause | How it was seen | What was done |
|---|---|---|
| `PYTHONDONTWRITEBYTECODE` was set, and neither an install in place nor `uv` compiles bytecode. Every worker compiled all of Upwell, and on the other Pythons NumPy, pandas and scikit-learn too | A script with five actors took 4.3 s of CPU without bytecode, and 2.1 s with it (one run each) | `make build` compiles it, and `uv` is told to |
| The machine is virtual, and its host took up to 39% of the CPU. Its disk was busy 98% of the time. 24 tests at once then gave a load over 100, and workers, which run at a low priority, starved | `vmstat` and `/proc/diskstats`, beside other work | A test begins only when the load is under one and a half times the cores: `tests/admission.py` |
| The 14 programs that take much disk ran one after another, long after the rest had ended | The end of the queue was idle | They have two queues |

**Not chosen.** Fewer processes for good would be slow on a quiet host, and still too many on a busy one. Longer limits would hide stalls.

**What came of it.** Beside other work, at a load of about 70, the wide queue failed two of 3,600 tests, and the heavy ones and the other Pythons none. In a fresh clone at `451342f6` it failed one, by [K2901](bugs/K2901-locals-were-unbound.md), and took 24 minutes. So a whole run still takes about an hour, where the aim is 45 minutes.
