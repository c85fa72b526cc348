# PyTorch in an actor

**Problem.** A pickled tensor has no gradient, shares no memory with its views, and loses its graph. PyTorch's generator
is global and seeded by the system. An actor that accumulates gradients would have been restored wrongly, in silence.

**Chosen.** Checkpoints reduce tensors themselves: each storage once, with views and gradients on top. A tensor with a
graph or hooks makes the checkpoint fail, so the log is kept instead. That is strict, since a kept `loss` is usually
never used again, but nothing says whether it will be. (Later, [something did](trusting-pickles.md#tensors).)

The template never imports PyTorch, which starts threads and takes seconds. An import hook seeds it in whichever worker
does, so an actor that imports it in a method replays the same. A task whose process has PyTorch keeps no children in
its own thread, where they would inherit `no_grad` and draw its numbers.

**Not tested.** GPUs.
