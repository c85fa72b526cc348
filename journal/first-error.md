# A get of a list stops at its first error

**Problem.** If one of several workers fails before a barrier, the others never end, and neither did a `get` of them all. A driver
polled for errors, for up to 256 refs. A task could not, because which error comes first is a matter of timing, which a re-run must
repeat, and because each poll would be a record in its history.

**Options**, weighed on paper.

- *Raise an error once all before it in the list have ended.* Nothing is left to timing, but the first worker may be one that waits.
- *Let the node record the choice as it answers the get.* But a worker asks only for what it lacks, and which children it has
  [kept](kept-children.md) differs from run to run. So the same `get` would be a different question in a re-run.
- *Try the get as if nothing failed, and decide afresh if something has.* Chosen.

**How.** A value now says whether it is an error. A node that finds one in a get that has waited for 0.1 s answers with nothing, and
records nothing. The client then waits for the whole list *until an error*, which is a choice like any other wait. A task does the
same if all its values came but one is an error, since a re-run might meet another one sooner. A get that meets no error sends what
it always did, and a shard in which no error has been sealed searches nothing.

**Left open.** A task runs its kept children before it asks the node, so one of those that blocks for ever still blocks the get.
