# The last check of the promises

Clients write down what they send and get while five real nodes fail, and a judge that knows nothing of the engine reads that record. [The earlier audits](audits.md) had the same method.
This one also checks the output gate: tasks and actors make files, folders and lines from clocks, draws and other tasks' results, and what is on the disk must be just what they returned.

The [specification](../docs/specification.md) has 70 promises, as it had before the manual was shortened. The judge covers 31 of them, and here watches memory and disks too. The rest were not checked.

## Results

**No run lasted the ten minutes that were intended.** The first three were ended as their disks came to 4.6 GB. All had six cores, beside the test suite, and no PyTorch.

| Commit | Mode | Seed | Seconds of faults | Faults | Requests | Broken |
|---|---|---|---|---|---|---|
| `3394a5ab` | `disk` | 8201 | 389 | 87 | 22,350 | B9, three times |
| `3394a5ab` | `memory` | 8202 | 318 | 78 | 24,540 | B9, twice |
| `3394a5ab` | Running ahead | 8203 | 449 | 120 | 27,502 | B9, three times. The gate, once |
| `39e5de70` | `disk` | 8221 | 180 | 61 | 17,752 | The gate, once |
| `39e5de70` | `memory` | 8222 | 180 | 68 | 19,627 | Nothing |

Seeds 8211, 8223 and 8224 were stopped before they could be judged, so running ahead has no verdict on `39e5de70`.

- **B1 to B8 held in all five.** No submission was lost, no value changed, and no call was repeated or out of order, but for six submissions of scripts that died while running ahead, which that mode allows.
- **B9** broke in all eight blackouts after which one node stayed down: no client got anything done in 42 s. That is [a choice](old-disks.md). The last two runs left that fault out.
- **The gate** broke in `disk` mode by [F991](bugs/F991-task-makes-its-folders-again.md): 29 folders for 20. Running ahead, a node that was cut off made one empty file, named by a result that was never saved.
- **Memory and disks were not shown to be flat.** The largest node grew to between 141 and 235 MB, and the disks to between 3.6 and 4.7 GB, with one old copy of a node's. The clients keep nearly all their refs, so some growth is due, and a slow leak would not be told from it.
- **Power cuts** on `3394a5ab` lost nothing: 15 blackouts and 9,325 checks with `disk` durability, and 13 and 7,606 with `memory`, in 90 s each.

The load is narrower than in earlier audits in one way. Each new client used to make its own detached actors, and never end them. That filled 5.4 GB with 100 s of faults, mostly with images of about 17 MB. So they now share 22 actors, and few are created under faults.
The trials of this check found [F971](bugs/F971-change-outran-the-turn-to-a-cut.md) and [F990](bugs/F990-file-kept-a-lost-runs-draws.md), as well as F991.

On `2776e70d` a wheel and a `git+file:` install each ran the main job outside the checkout, through a node's death, and were right.

## New programs on real libraries

There were 31, on Stable-Baselines3, ALE, MiniGrid, OpenSpiel, dm_control, TorchRL, Orbax, Minari, WebDataset, Hugging Face's datasets, MLflow, Lance, git and others. They used [the usual harness](library-workloads.md), and are not in this repository.
Each ran once in a plain actor, through two deaths of its worker and two of a machine with its own disks. **Of these, 26 were exact.** So were 18 of 20 further cases in tasks and async actors.

| Case | What happened | After its fix, in one run |
|---|---|---|
| APSW on its own disk | The actor died in its replay | Exact |
| git on its own disk | Other commits than the replies had named (F979) | Exact |
| aiosqlite | A row twice (F976) | Exact |
| Blosc in a task | A chunk twice (F975) | Exact |
| A POST with a native draw | An old request was sent again with another body | Exact |
| TorchRL's mapped buffer | It ran out of time. A second run was exact, and took 231 s for 40 steps | No fix |
| The same in a temporary folder | **After its third death it gave no reply in 90 s,** and was listed as idle. That was one run, on two crowded cores | The cause is not known, and it was not repeated here |

So the rate at which new programs find bugs has not fallen to nothing, and the next thirty will probably find more.
