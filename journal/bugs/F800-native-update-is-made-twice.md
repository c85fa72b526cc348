# F800: a model that native code updates gets a round twice

**How it showed.** A plain actor's call loaded a model with XGBoost, added a round and saved it under the same name. It died before its reply, and the model then had two more rounds. Nothing was said. So it was with an index of Faiss.

**Found by** [the workloads on real libraries](../library-workloads.md), as `XgBoostRounds-actor-node`.

**What is known.** Tasks and async actors were right in the last run. The first release was right in one run of each, which is too few to call this new. It seems that the call's native read is not logged ahead of its write.

**Still open.** `tests/bugs/commands/native_update_of_a_model_is_made_twice.py` shows it. No fix has been tried.
