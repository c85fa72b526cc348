# F800: a model that native code updates gets a round twice

**How it showed.** A plain actor's call loaded a model with XGBoost, added a round and saved it under the same name. It died before its reply, and the model then had two more rounds. Nothing was said. So it was with an index of Faiss.

**Found by** [the workloads on real libraries](../library-workloads.md), as `XgBoostRounds-actor-node`.

**Cause.** There were two. An actor that had once had an image with a reply began to watch for locks, and that took all of its native calls off the tape for good.
And a file that was begun afresh with no tape had no cut ahead of it, since to write it again was taken to be harmless. That is so only if a replay would read the same.

**Fix.** To watch for locks ends no logging. A read that no tape has is noted, and a cut goes ahead of the job's next change to any file, be that logged, Python's, or afresh (`files/untaped.rs`).
Another goes ahead of closing a file that no tape has, so that a replay does not write it over a later version.

**Test.** `native_update_of_a_model_is_made_twice.py` has eight ways. Six were wrong, two of them in tasks, which read in a library's thread.

**Cost.** Each file that a library's thread writes takes a cut, so a data set of 500 parts ran out its 40 s. The savers that are logged as a whole are now spared that, but not, say, Polars' sinks.
A job that has changed a file after such a read keeps no cut in reserve, so a recovery resets its connections.
