# G1110: `ActorVectorEnv` reported the next episode's info

**How it showed.** With `SAME_STEP`, a final score was 0 for 20.

**Found by** the tester of the clients.

**Cause.** An info was kept by reference until the reply, and the reset changed it.

**Fix.** Its dicts and arrays are copied at once, as Gymnasium's batching does.

**Test.** `libraries/vector_env_reports_info_of_next_episode.py`.

**Cost.** None.
