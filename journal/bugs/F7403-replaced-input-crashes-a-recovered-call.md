# F7403: replaced input crashes a recovered call

**Found by** a tester. CRASH, in a loop, from one killed worker. A call opens a file of 3 MB, reads its header, keeps it open, and tells another actor. A new version is put in its place by `os.replace`. The worker is killed before the call ends. Each replay then dies in the engine as the call ends (`keep_input`), though nothing reads the file again. After five deaths the call raises `CallCrashedError`. Right: it returns, and the other has one entry. The control kills nothing.

**Cause.** 

**Fix.** It came with the fix of F7042. A call's end records only a file that is really open, and no error there reaches the worker.

**Test.** `tests/bugs/files/replaced_input_crashes_a_recovered_call.py`.
