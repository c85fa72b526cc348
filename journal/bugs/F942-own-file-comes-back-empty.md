# F942: an async actor found its own file empty

**How it showed.** Each call loaded a scikit-learn model from the machine's own disk, trained it, and dumped it there again. After a machine's death and then some of workers, the load raised `EOFError`.

**Found by** [the workloads](../library-workloads.md), as `ReloadedRegressor-async-storm`. `NpzSpool-async-storm` had once raised the same.

**What is known.** With three rounds of a machine's death and three workers', it was wrong in five runs of five. With only workers' it was exact in four of four, and on `af1d8923` the first plan was exact in one run.
It was exact with a plain pickle, or an array, in the model's place.

**Cause.** The last cut was in reserve, so the actor was replayed. Its first writes had been on a lost disk, so the replay set the file aside and began it again. It was then given up for the cut,
whose restore found another file at the path on the same disk, and took that for a later version.

**Fix.** A file that a replay has set aside counts as lost, so the checkpoint makes it again. Four runs of four, each with two rounds of those deaths, were then exact.

**A wrong guess** was that the `open` which empties the file waited for no save.

**Test.** `files/own_file_is_set_aside_under_its_snapshot.py`. Its driver does what the replay did, so only the workload shows the whole sequence.
