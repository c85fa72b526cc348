# O1903: a death in a script's second search lost what the first one's callbacks had done

**Found by** the tester of the clients.

**How it showed.** A script with a thread ended with an empty list of scores, and nothing was said.

**Cause.** A run takes no cuts, and its first call left the script's chain behind. So all that the chain had covered was replayed, exact or not. A result that plain `pickle` refuses also left no sign that its run had ended.

**Fix.** The cut ahead of a run stays in reserve while that lasts, since the run's calls are no part of the history. A process that goes on from there resumes the run. A run's end is logged by itself.

**Test.** `libraries/death_in_second_search_forgets_the_first.py`.

**What is left.** A call by another of the script's threads during the run outdates that cut. The replay then warns. That is part of [R540](R540-no-cut-can-be-had.md).
