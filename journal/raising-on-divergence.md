# A recovery that would be wrong raises

**Problem.** A task whose replay differed went on. A matcher guessed which logged call each differing one stood for, by its stack, a key among its arguments, and up to two more attempts. Its actor kept the first run's value while its result had the second's ([R1403](bugs/R1403-task-inherits-from-its-worker.md)). Each repair of the guess had brought another ([R2](bugs/R2-calls-applied-twice.md)).
Elsewhere a recovery knew that it was about to append, store or commit again, and only warned.

## A replay that differs

| Option | Outcome |
|---|---|
| Keep guessing | Wrong answers, with a warning |
| Make a differing call a new one | It is applied twice |
| A snapshot with every task's output | Right, but in a trial the main job's 15 s had not ended after 280 s. It is the option `checkpoint="every_output"` |
| Raise before the call takes effect | Chosen. Of 160 programs on re-runs, changed inputs and inherited state, all that had been right stayed so. One more, [L2](bugs/L2-cached-class.md), had rested on a guess, and now takes snapshots |

The matcher lost its keys, findings and refutations, about 300 lines, and a worker no longer computes a key for each call. One rule is left, for work that goes on: a differing call stands for the oldest unrepeated one from its stack. Without it `on_divergence="warn"` would apply calls twice, and make a second actor under the first one's name.
A replay on a used worker is still tried on a fresh one before it fails. That is no guess.

**Actors.** To give them `"fail"` would kill one for a call that nobody had seen. To let that call go on by the one rule would give it another call's reply where a refutation had once put that right. So a call in progress fails alone, as one does that crashes.
A constructor cannot fail alone, and other threads may have built on a call: [R540](bugs/R540-no-cut-can-be-had.md#the-last-three-that-went-on) has what becomes of those. A GPU's last bits are expected to differ, so its actor goes on.

**Markers.** Code that resumes from its own file makes later calls from the same line, and leaves the earlier out. The one rule would have taken `add(3)` for `add(0)`. Such code has just been replayed exactly three times, so its differences are its own choice, and its calls are new.

**Threads.** One may get further than before while another has yet to catch up. So a new call is a difference only if its own thread owes one. Any other omission is found at the end.

## A change that would be made again

`notices.refuse` is the one door, and `Op::Repeat` lets the node decide: it turns to a snapshot in reserve, or fails the open step. To raise in the worker was rejected, since half of the sites are in system calls or on other threads, and code may catch the error and go on.
An answered call cannot fail, and to kill its actor for a line of a log would lose more than it saves. There the warning stays.

A child that is started again fails its step only at a change that would show twice. A command that is run again for a lost file is checked against a checksum of the first ([F11](bugs/F11-children-run-again.md)). Code that crashes is in [F1414](bugs/F1414-segfault-repeats-changes.md).

**Wrong turns.** The simulator's oracle first excused every unseeded task from finishing, and one scene noticed. It now excuses only those that make a call after a draw.

## A second reading

It ran 28 new programs on this and on the last release.

| Found | Outcome |
|---|---|
| A generator's retry that yields refs or times raised, with no fault | Mended: [G2008](bugs/G2008-retry-mixes-two-draws.md) |
| A `Popen` that changed nothing kept crashing code from its retry | Mended: its trace decides, as for `run` |
| Crashing code still repeats a fork's append, a native one after a marker, and a file's increment | The first is mended. F1414 stays open for the others |
