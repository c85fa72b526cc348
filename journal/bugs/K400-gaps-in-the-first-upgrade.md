# K400: two gaps in the upgrade from the first release

**Found by** reading the code of [the upgrade](../upgrades.md). No program shows either yet.

**Late imports.** An image of format 35 is recognised by its library's installed path. If `pip` had replaced that under the running cluster, or the
image had been restored from a spare, the old process imports the new release's Python files.

**Python's version.** A folder of format 35 does not say which Python wrote it, and adopts the first that opens it.

**Still open.** No fix has been tried.
