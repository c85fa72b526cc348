# R2355: a young async actor died in its replay, after its thread had mapped a file

**Found by** the tester of the clients. `9dd278cd` was right.

**How it showed.** "A thread of its executor ended sooner than before", in one to four of eight actors whose node had died during their second call.

**Cause.** A replay that hands out the descriptor of a file's copy begins to watch sleeps. It did so by wrapping the function that gives a sleep its turn. That one asks whose frame has called it, and now found the engine's. So later sleeps took no turns.

**Fix.** The watcher has a hook of its own, and wraps nothing.

**Test.** `replay/replayed_map_takes_sleeps_turns_away.py`.
