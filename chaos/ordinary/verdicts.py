"""How a program's exit status and output are judged."""

import re

EXACT, WRONG, NOT_EXERCISED = 0, 1, 3

# The documents say that these have no checkpoint, and that their user is told so. That warning excuses nothing else.
RECOVERED_SLOWLY = {"bullet_arm", "curriculum_generator", "epoch_iterator", "external_simulator", "results_in_memory"}
RECOVERED_SLOWLY |= {"bullet_rewinds", "coroutine_controller", "digested_recording", "evolving_bodies"}
RECOVERED_SLOWLY |= {"tarred_demonstrations", "zipped_trajectories"}

_WARNING = re.compile(r"upwell: warning: (?!This program spends)(.*)")
_SLOW = re.compile(r"cannot be checkpointed")
_ENGINE_ERROR = re.compile(r"\b(ActorDied|ActorUnavailable|Nondeterminism|\w+ReplayInconsistent|ObjectLost)Error\b")


def judge(name: str, status: int, output: str) -> tuple[str, str]:
    """One of right, warned (exact, but warned for nothing), loud, SILENT and missed, with the reason."""
    warnings = _WARNING.findall(output)
    alarms = [warning for warning in warnings if not _SLOW.search(warning)]
    last_line = "".join(output.strip().splitlines()[-1:])
    if status == NOT_EXERCISED:
        return "missed", last_line
    if status == EXACT:
        needless = alarms if name in RECOVERED_SLOWLY else warnings
        return ("warned", needless[0]) if needless else ("right", "")
    return "loud" if alarms or _ENGINE_ERROR.search(output) else "SILENT", last_line
