# S7201: a detached actor's descendants lost their placement groups

**Found by** a tester. LOST, with no fault. Groups that a detached service's child or task had made were removed when the service's script ended, with the actors in them. So was one that an actor had made during another script's call.

**Cause.** `note_making` had one rule for whose an actor is, and a narrower one for a group.

**Fix.** Groups follow the rule for actors.

**Test.** `tests/bugs/jobs/detached_actors_groups_end_with_a_script.py`.
