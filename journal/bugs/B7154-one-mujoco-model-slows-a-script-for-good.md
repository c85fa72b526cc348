# B7154: one mujoco model slows a script for good

**Found by** a tester of 0.3.0. Broken PROMISE of speed, with no fault. A submitted script makes one MuJoCo environment, to read its sizes, and closes it. Seen: from then on each of its calls waits for a snapshot, and takes several times as long. A warning blames "threads whose order is not recorded", of which the script has none. Stable-Baselines3's PPO on Hopper, as a job, took 81 s in place of 14 (one run of each). Right: calls as quick as before. The control makes a CartPole.

**Cause, from reading.** MuJoCo starts native threads as it compiles a model. _worker/checkpoint/image/imaging.py:335 forgives those only in a constructor, and otherwise begins output snapshots for good. So it must be for an actor that makes a model in a method.

**Fix.** None yet. The tester proposed: take one snapshot, and go back to replay while that library's threads are idle.

**Test.** `tests/bugs/libraries/one_mujoco_model_slows_a_script_for_good.py`.
