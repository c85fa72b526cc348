# Bug K3: open.
# Symptom: "its checkpoint could not be restored"
"""An actor has used its GPU, so no fork tries its pickles. The one with a reply holds a native object that does not
load, and the actor dies for good. It should come back. The GPU here is only counted, and PyTorch is a stand-in."""

import functools
import types

from harness import *
from tools.checkpoints import *


class Amount(int):
    """Its hook is native, as an extension's is."""

    __reduce_ex__ = staticmethod(functools.partial({4: (int, ("none",)), 5: (int, ("none",))}.get))


@ray.remote(num_gpus=1)
class Ledger:
    def open_record(self):
        sys.modules["torch"] = torch = types.ModuleType("torch")
        torch.cuda = types.SimpleNamespace(is_initialized=lambda: True, device_count=int, current_device=int)
        torch.cuda.get_rng_state_all = torch.get_default_dtype = torch.is_grad_enabled = torch.get_num_threads = list
        sys.modules["torch.nn.modules.module"] = sys.modules["torch.optim.optimizer"] = torch
        self.amount = Amount(5)

    def total(self):
        return self.amount + 0


def main():
    start(3, 2, "--gpus", 1)
    ledger = Ledger.remote()
    get(ledger.open_record.remote())
    lose("Ledger")
    return differs(answer(ledger.total.remote()), 5)


run(main)
