# S7011: tensor of an argument crashes its worker

**Found by** a tester of 0.3.0. A learner wraps the batch that it is given by `torch.from_numpy`, and scales it in place. `ray.util.collective.allreduce(batch)` does the like. No fault. Seen: SIGSEGV four times, then `CallCrashedError`, once the array has over 32 kB. The control's is smaller, and passes. In a collective both members crash, and the call had not ended after 40 s (one run). On Ray 2.61 such a write succeeds, and changes the stored value. Upwell is right to protect that, and PyTorch warns. But no page has it, and a program that passes a small trial fails at full size. Right: a result, or an error that says that the argument is read-only.

**Cause.** Large values are mapped read-only, and small ones are private copies.

**Fix.** A fault at an address in a stored value is reported as such (`Op::WroteToValue`). The step fails at once, with an error that says that the argument is read-only and should be copied, and is not retried.

**Test.** `tests/bugs/libraries/tensor_of_an_argument_crashes_its_worker.py`.
