# Bug S7011: fixed.
"""A learner wraps the batch that it is given by `torch.from_numpy`, and scales it in place.
`ray.util.collective.allreduce(batch)` does the like. No fault. Seen: SIGSEGV four times, then `CallCrashedError`,
once the array has over 32 kB. The control's is smaller, and passes. In a collective both members crash, and the call
had not ended after 40 s (one run). On Ray 2.61 such a write succeeds, and changes the stored value. Upwell is right
to protect that, and PyTorch warns. But no page has it, and a program that passes a small trial fails at full size.
Right: a result, or an error that says that the argument is read-only.
"""

from tools.lab_software import *


@ray.remote
class Learner:
    def learn(self, batch):
        import torch

        return float(torch.from_numpy(batch).mul_(2)[0])


def main():
    start(1, 2)
    batch = ray.put(np.ones(100 if CONTROL else 100_000))
    print(got := answer(Learner.remote().learn.remote(batch), 200))
    return not (got == 2 or "read-only" in str(got)) or ray.get(batch)[0] != 1


run(main)
