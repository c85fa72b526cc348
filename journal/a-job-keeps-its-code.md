# A job keeps its code

**Problem.** Workers imported the user's modules from the disk. An edit for the next experiment changed nothing until a node died. Then an actor with a pickle went on under
the new reward in silence (505 for 10), and a young one died in its replay ([G450](bugs/G450-edit-reaches-a-running-job.md)). For the same reason no large result
could be left to lineage once its worker had loaded a module from a checkout ([C1](bugs/C1-uncopied-result.md)).

**Options.** All but the last were rejected on paper.

| Option | Why not |
|---|---|
| Send the folder, as `working_dir` does, and import from the copy | `__file__` and the working directory change, so outputs beside a module land in a scratch folder. A script in `~` would send everything |
| Record each import as an input of its step | A warm worker imported the module in an earlier task, so a later task's replay has no record. Siblings may differ. Declared tasks have no tape |
| Only a table in the driver's shard, where the first importer wins | Each of 40,000 workers would ask one shard about each module. Nothing reaches a machine that lacks the file. The table does not last as long as lineage |
| Put the sources in each function's code | Every worker that submits a function stores its own copy of the code |
| The driver stores what it can foresee, and the table has the rest | Chosen |

**How.** As a driver stores a function, it collects the user's modules that it has loaded, their whole packages, and each top-level name that is a word in that code or in
any source so far (`_sources/collecting.py`). Words, and not a parse, also find `"envs.walker:Walker"`. A guess that is too wide costs bytes, and one that is too narrow falls to the
table, so neither costs an answer. What is new is a *layer*, a value that the code holds. One of up to 1 MB is in pieces that fit in the log: as a blob it showed in the object store of programs that had stored nothing, which two tests count on. A loader takes the kept source under the file's own path, and Python's compiled file if the disk still agrees.

A *late* module is offered to the driver's shard, outside any history (`_sources/late.py`, `tables/sources.rs`). It is also an input of the step and part of an actor's pickle, since a detached actor
can outlast that table. A pickle also has what its actor has reloaded, or loaded by a path.

**What cannot be told apart.** A driver that rewrites `candidate.py` for each round, and a person who edits `reward.py`, do the same thing to the disk. The rule is that `import` means the program's code, and
that `reload`, a load by path, a second import in one process, and a file that the step wrote itself mean the disk. A late file that is newer than the program binds nobody else. A program that
rewrites a module which its code names, and has a fresh actor `import` it, used to get the new version and now gets the first. The changelog says so. That rule was too wide: see [G452](bugs/G452-kept-source-hides-a-generated-module.md).

**Wrong guesses.** Whether a load was an import was first told by the frames above it. An actor's imports pass through a loader of our own, as they would through any library's, so all were taken for loads by
path. It now goes by the spec's `_initializing`. And the driver was first left out of the table: it then imported 100 where its workers had 1.
A task's children by `spawn` gave 100 too, and are now sent the sources with the data that prepares them, for which they import Upwell.

**Cost.** One more value for each worker to fetch, in a program that has modules of its own. Two round trips to the driver's shard for each name that the user's code fails to import, once in each process.
Results are now copied if their worker has loaded any installed package but NumPy. None of these was timed.
Defining and submitting a new function took a driver 0.59 ms of CPU and not 0.30, in one run of 500 on a crowded machine. In `benchmarks/fleet` on four nodes, with chains of 5,000 and one death, 14 values were recomputed, and at most 9 links of a chain.

**Left.** A Python that a task starts by a command reads the disk. A task whose worker had imported a late module in an earlier task depends on the table alone, which is dropped a retention period after its driver has gone.
