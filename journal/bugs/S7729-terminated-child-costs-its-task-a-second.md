# S7729: terminated child costs its task a second

**Found by** a tester. No fault. Each task ends its own helper by `terminate()`, and waits for it. Its result is held for a second, as if the machine were shutting down. Right: no delay, since it sent the signal itself. The control uses `kill()`.

**Fix.** `Popen.send_signal` says that the child is about to be signalled, as interception does for any other signal that the work sends.

**Test.** `tests/bugs/processes/terminated_child_costs_its_task_a_second.py`.
