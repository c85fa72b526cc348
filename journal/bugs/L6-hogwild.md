# L6: a threaded parameter server with no lock died for good

**How it showed.** After a node's death its replay gave other replies, and it was ended.

**Found by** the audit of `d39d859`.

**Cause.** A call was preempted inside NumPy after a tenth of a millisecond, so two calls added to one array in an order that was not recorded.

**Fix.** A threaded call keeps its turn for as long as the kernel says that it is computing (`_worker/overlap/activity.py`). After 0.1 s of processor time its preemption is recorded, but it hands over only
once its library's call has returned. One that waits in a library still lets the others run. A first fix left out actors with several cores, and calls that computed for longer.

From then on it hands over every 5 ms. While each of its slices was 0.1 s, 200 small calls beside it took 21 s. They now take 2.

A call in a long loop of plain Python was at first set free with no place, since a replay finds a place by tracing. An actor whose other calls reported that one's progress died in its replay.
It is now treated like any other, and its replay is [several times slower](R24-slow-search-for-a-preemption.md) for that. So is one that waits twice at one place, as a loop of commands does.
Eight calls at once that each wait a hundred times in C for a millisecond now take twice as long, and their recovery five times, in one run.

Only the first run kept to this. A replay that had found the place of a preemption handed over a millisecond later, in the middle of the library's call, and so raced where the first run had not.
Whether it did depended on the array's size and the machine's load. It now asks the kernel too, and lets that call return.

**Tests.** `hogwild_server_dies.py`, `long_hogwild_calls_die.py`, `hogwild_server_on_two_cores_dies.py`, `long_call_starves_the_others.py`, `watched_loop_of_python_dies.py` and `watched_loop_of_commands_dies.py`.

**Cost.** An actor's threaded calls no longer compute side by side. In `python -m benchmarks.overlap`, four threads with NumPy on 200,000 numbers fell from 790 calls a second to 360, and
on 20,000 they lost nothing. Each figure is of one run on a busy machine. An executor's threads, and an actor with `recovery="restart"`, still use all of their cores.

## Executors

They were cured by [cuts](../state-with-outputs.md), unless [no cut can be had](R540-no-cut-can-be-had.md). Before that their threads still raced (`hogwild_executor_dies.py`). The same rule cured that, and was left out: it cost two thirds of their rate, and an async actor's loop would wait for the very work that it had sent away.
Calls race too if one library call lasts over a second. Others must be let in by then, and a race cannot be recorded. Take a lock.

The rule for executors also breaks programs that meet no failure. While four threads hashed, an async actor's `wait_for` of 0.1 s of sleeps missed its timeout of one second, and so did a plain actor's quick `status` call.

A second attempt left the threads alone, and took a checkpoint with the reply whenever one had been preempted while it computed. Nothing tells a race from work on separate arrays, so every such actor paid:
one that only read its 400 MB of weights fell from 76 calls a second to 0.7, and with 8 MB from 63 to 27. It saved `hogwild_executor_dies.py` in one run of two, and could not save an async actor that had another call running.

To let a library call keep its turn however long it lasts was tried. With no failure, a quick `status` call then waited 9.5 s for a hash of 9.7, and not 2.7. A call that waited in C for another would never end.
