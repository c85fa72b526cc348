# R7721: asking whether a send has ended hangs

**Found by** a tester. HANG, with no fault. Two ranks pass a tensor by `isend` and `irecv`, wait, and then ask `is_completed()`. That now waits a second time, and gloo takes it for a wait for another message. Right: True at once. The control does not ask.

**Fix.** This came from R7700's fix, which waited again for whatever had ended. It now waits for the work's future, which a send does not have.

**Test.** `tests/bugs/processes/asking_whether_a_send_has_ended_hangs.py`.
