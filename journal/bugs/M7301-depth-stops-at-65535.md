# M7301: a task's depth stopped at 65,535

**Found by** a tester of 0.3.0, as a lead. The main job's rollouts each submit the next, and reach that depth within a day. A tree of 4,095 tasks there took 895 processes, and 525 nearer the driver.

**Cause.** The depth had 16 bits, so children were no deeper than their parents, and did not go first.

**Fix.** It has 32. Postcard encodes both alike, so stored work items open as they are.

**Test.** `a_chain_of_tasks_goes_on_getting_deeper`, in the store's tests.
