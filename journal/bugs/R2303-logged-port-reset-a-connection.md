# R2303: a port in a log cost an actor its connection

**Found by** the tester of the fix for [R2300](R2300-raced-replay-changed-files.md), which caused it.

**How it showed.** An actor had once used threads, kept a socket, and had logged its local port. After a death every call raised `ConnectionResetError`.

**Cause.** The replay's line had another port, so it turned to the cut in reserve, whose connections are reset.

**Fix.** At first an actor that had asked for its port went on whatever it wrote, with a warning. Now [only the address itself](R540-no-cut-can-be-had.md#the-last-three-that-went-on) may differ.
Other files, commands, rows and requests still turn to the reserve.

**Test.** `network/logged_port_breaks_an_actors_connection.py`.

**What is left** of R2300 is listed under [R540](R540-no-cut-can-be-had.md). A task with a connection at first went on too, with a warning (`appends/raced_task_with_a_connection_leaves_its_log.py`). It [now turns to the reserve](../no-wait-gives-up.md), and finds that reset. To close the rest, a restored process would have to make its connections again.
