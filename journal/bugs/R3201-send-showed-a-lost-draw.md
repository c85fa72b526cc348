# R3201: a server was sent two keys for one request

A task connected, drew a key and sent it. After its node's death it sent another, so a server that drops repeats by their keys acted twice.

**Cause.** Inputs were saved as a socket was connected, and not at a send. The stand-in that follows a conversation excuses its system calls, and the gate held no excused call.

**Fix.** [The gate](../output-gate.md#calls-that-others-account-for) holds excused calls too. Where there is no net, the stand-in asks it.

**Tests.** `network/kept_connection_shows_a_lost_draw.py`, the same with no net, and `network/every_channel_shows_a_lost_draw.py`. Eleven of that one's thirteen channels showed a lost key in 0.2.0.

**Cost.** A send waits for one save if anything has been read since the last.

**A second reading** tried 14 other channels with the backups frozen, 14 ways to upset the breakpoints of [R1406](R1406-processors-counter-and-generator.md), and tasks that print and crash. It found no regression.
One value was seen early: a forked child's own UUID, on a connection that it keeps. After a death the child sent the same UUID again, but another time of day.

## A native draw on a Python socket

`effects/network/drawn_sends.py` has the fix. Its tests are `network/kept_connection_shows_a_lost_native_draw.py`, which was wrong three times of three, and `network/conversations_after_native_draws.py`.

- **Drawn before connecting:** a savepoint is taken, with the socket still unconnected. The recovery has the same key, whatever the server answers. That is left out while another connection is open.
- **Drawn before the server's first answer,** on plain TCP: up to 16 sends log their checksums, and each waits for a cut, which is in reserve. A replay that comes to say something else turns to that cut, if it has one.
  The restored process connects again and sends what it had sent. Once an answer is in the log nothing is compared.

A socket that has been bound gets neither: a second reading saw its recovery stand still, as it does after a cut that has it bound.

| Option | Why not |
|---|---|
| Record `getrandom` (on paper) | A pool's seed would come again in another worker, whose later tasks would then repeat the first one's keys |
| No savepoint, and every later send compared | One draw made each plain send cost 6 ms for 0.07, for the work item's life |
| A cut only after each draw | A recorded UUID that was sent after that cut was drawn afresh |
| A new socket in the reset one's place | It lost its options, and an event loop waited for the old one for good |
| Compare after answers too, and raise if there is no cut ([the patch](../patches/compare-answered-sends.diff)) | Keys were then right wherever the answers came again. But a second reading found five programs that it broke: logins by a native nonce (an actor's, one over TLS, one with a GPU, one that is challenged), and an address sent over TLS. A loop that read the clock took 27 ms a send for 2.2 |

**Cost.** Nothing without a draw, and one savepoint for a draw before connecting. A draw between connecting and the first answer begins cuts: 150 sends of the time of day by a task of 160 MB then took 11 ms each, for about 2.5.

## A native draw in a datagram, or in a new file

Both had a cut in reserve that held the draw, and nothing turned the replay to it (`network/datagram_shows_a_lost_native_draw.py`, `randomness/new_file_shows_a_lost_native_draw.py`).

- **A datagram** logs its checksum ahead of the send, with a cut. A replay that has another turns to that. A socket that goes on to listen is compared no more, since a cut would wait for an answer that is lost (`question_with_a_native_nonce_is_asked_again.py`).
- **A file that is written from its beginning** is compared by the replay with what it holds. Equal bytes are not written again, since that would take a cut in the reserve's place (`later_write_shows_a_lost_native_draw.py`). It costs nothing without a failure.
  To turn to the cut at any write after a draw would reset each download over TLS, which a replay gets right. To log a checksum would cost a save for each write.

A matrix of ten kinds of runner then found three gaps: an event loop's sockets have their own stand-in, a restored process did not compare, and Python's warning about an unclosed socket had that pass for a listener. All 30 cases were then right, in one run.

Left: a datagram of a socket that listens too, and a file whose disk is lost, which is written anew.

## Memory shared with a child

A task stored a new UUID in a `RawArray`, and its child sent that to a server. The UUID was in no saved log, so the recovery sent another (`maps/childs_send_shows_a_lost_store.py`).

A first attempt had every child's send wait for its parent's inputs, and beside a parent that polls each took 1.1 ms for 0.055. Now one waits only if both of these hold:

- **They may share data.** The net lists the worker's writable shared maps (`interpose/src/x86_64/sharing.rs`). Semaphores do not count, so locks, queues and pools alone cost nothing.
- **It may reach a server.** Its socket is of a network, or the child has connected one. So the pipes of `AsyncVectorEnv` and a `DataLoader`'s descriptors never wait.

It covers `write`, `sendto`, `sendmsg` and their like. The wait is for the log alone, and outside the turn to pause, so inputs that wait for a cut still pass, as they do on standard error.

| A child's request and its answer, in µs (one run each, on a crowded machine) | Before | Its parent waits | Its parent reads the clock each ms |
|---|---|---|---|
| Nothing shared | 39 | 98 | 121 |
| A lock | 39 | 125 | 140 |
| A `Value` | 35 | 363 | 3,263, which is one save |

The first two rows pay for the supervisor's look at each send, as each `write` always has. A step of `AsyncVectorEnv` took 4.9 ms, and 6.9 in 0.2.0.

## Given up

[A patch](../patches/hold-every-channel.diff), for `b17c3e88`, has each attempt behind a variable, and the program that ran them. Each figure is of one run, on a crowded machine.

| Clause | Attempt | What broke |
|---|---|---|
| A native draw on a Python socket after an answer (`network/answered_connection_shows_a_lost_native_draw.py`), over TLS, after 16 sends, or on one that is bound | The last option above | As it says. A nonce and a key make the same calls, but one needs a new connection and the other the old draw |
| One on a socket that is not followed: native code's, an async actor's, or one that threads share | Go on from the cut ahead of the send | A task that logs in by a nonce raised `ConnectionResetError`, where it logs in again. Native TLS always has such a nonce |
| A native draw on standard error, or in a print that precedes a crash | A cut ahead of the write | The key was right. But each process that goes on from that cut crashes again. Of 30 tasks that abort on half of their draws, 14 failed for 5 with one retry, and 4 for 1 with three. A line after a draw took 14 ms for 0.15 |
| A child's own clock or native draw (`network/childs_send_shows_a_lost_time.py`) | A cut ahead of each of its sends | A child that only asks a server was restored with its connection reset, and ended with status 1. Today it starts again, and is right |
| A native draw in memory shared with a child, which sends what it finds | A cut ahead of the child's first send after the draw, only if they share memory | The key was right, but the child was restored with its connection reset, and ended with status 1. So did one that only downloads, beside a `Value` and a draw that it never reads. That one is right today |
| A write under `unrecorded` | It waits for the step's inputs | 1.4 ms for 0.046. To spare that is why users ask for it, and the manual says that it costs nothing |
| A print whose cut is obstructed for 20 s | Treat it as an output | `test_a_print_waits_for_an_obstacle_but_fails_no_task` fails: a task that only logs is ended |

**A second reading** ran 25 programs against the fix, and read the attempts. It accepted all but the first for shared memory, which the section above replaces.
