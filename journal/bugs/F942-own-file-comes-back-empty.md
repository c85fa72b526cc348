# F942: an async actor found its own file empty

**How it showed.** Each call loaded a scikit-learn model from the machine's own disk, trained it, and dumped it there again. After a machine's death and then some of workers, the load raised `EOFError`.

**Found by** [the workloads](../library-workloads.md), as `ReloadedRegressor-async-storm`. `NpzSpool-async-storm` had once raised the same.

**What is known.** With three rounds of a machine's death and three workers', it was wrong in five runs of five. With only workers' it was exact in four of four, and on `af1d8923` the first plan was exact in one run.
It was exact with a plain pickle, or an array, in the model's place.

In one trace the job went back to an older cut or image, and ran its unanswered calls afresh, without their tapes. The lost attempt had just emptied the file. Most of its cuts had been in reserve.
To make that `open` wait for a save did not cure it.
