# F7730: second death splices a tasks output

**Found by** a tester. LOST, in silence, from two machines' deaths under one task. It writes a text file, and makes calls as it goes. The file begins with a line that may differ in a replay, as in F7404. The second attempt writes the file again with its own bytes, but the log keeps the first attempt's checksum. So the third takes the file for another's version, drops its writes and goes on in the second's bytes. Right: a whole file. The control kills once.

**Fix.** The log had only the checksum of the first attempt, so the third took the second's bytes for another writer's version. A replay whose first write differs from the log now trusts no checksum, and writes its own bytes. That widens what is left of F7020: it does so over another's later version too. If only the second attempt of three differs, the splice remains ([F7733](F7733-second-attempt-alone-differs.md)). It came with the fix of F7020.

**Test.** `tests/bugs/files/second_death_splices_a_tasks_output.py`.
