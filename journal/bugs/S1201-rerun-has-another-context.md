# S1201: a re-run saw another task ID, and no resources

**How it showed.** Deterministic tasks that seeded themselves from their ID, or sized their work by their cores, raised `NondeterminismError` after one death.

**Found by** the tester of the core.

**Cause.** A re-run is a new task that asks for no core, and its runtime context shows both.

**Fix.** A worker in which a task has asked for either, or for its worker's ID, has its results copied from then on, since a cache may keep the answer. To hand a re-run the first run's ID was weighed: a submission has no field for it,
and a re-run may move to any shard.

**Test.** `objects/recomputed_task_has_another_context.py`.

**Cost.** Such results are copied, as those of ordinary tasks are (not measured). One that an earlier release left to lineage is not helped.
