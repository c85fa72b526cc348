"""The checkpoints that a worker begins by itself: images of its whole process, and savepoints in a long step.

`imaging` takes images, when `pace` says so and at a moment that `moments` allows. `writing` has each tried and
copied while the work goes on, and `restoring` is the other end. `marks` pickles a method's frames instead.
"""
