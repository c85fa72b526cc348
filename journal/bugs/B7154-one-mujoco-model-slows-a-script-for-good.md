# B7154: one mujoco model slows a script for good

**Found by** a tester of 0.3.0. Broken PROMISE of speed, with no fault. A submitted script makes one MuJoCo environment, to read its sizes, and closes it. Seen: from then on each of its calls waits for a snapshot, and takes several times as long. A warning blames "threads whose order is not recorded", of which the script has none. Stable-Baselines3's PPO on Hopper, as a job, took 81 s in place of 14 (one run of each). Right: calls as quick as before. The control makes a CartPole.

**Cause.** MuJoCo starts native threads as it compiles a model. _worker/checkpoint/image/imaging.py:335 forgives those only in a constructor, and otherwise begins output snapshots for good. So it must be for an actor that makes a model in a method.

**Fix.** Interception notices a native thread whenever it runs, so that cause no longer lasts. Output snapshots end at the next image after a calm, in a script or an actor, and begin again if a thread wakes. A script's call took 6 ms and not 45, in one run each on a crowded machine. A mapped file, a library's Python thread and a task's native threads still bring them for good.

**Test.** `tests/bugs/libraries/one_mujoco_model_slows_a_script_for_good.py`. `tests/recovery/test_idle_pools.py` kills an actor as its pool wakes and goes idle.
