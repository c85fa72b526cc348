"""What a person sees: progress on standard error, and the report."""

import sys
import time

from .engines import describe_mode
from .trace import ACTOR_CALLS, TASKS, Kind

TERMINAL_PERIOD_S = 0.25
LOG_PERIOD_S = 5.0
MAX_PROBLEMS_SHOWN = 10
_CLEAR_LINE = "\r\x1b[K"


class Progress:
    """One line that is rewritten on a terminal; anywhere else, a line now and then."""

    def __init__(self) -> None:
        self._on_terminal = sys.stderr.isatty()
        self._began_s = self._shown_s = time.monotonic()

    def say(self, message: str) -> None:
        self._write(message, stays=True)

    def show(self, phase: str, episodes: int, updates: int) -> None:
        if time.monotonic() - self._shown_s >= (TERMINAL_PERIOD_S if self._on_terminal else LOG_PERIOD_S):
            self._shown_s = time.monotonic()
            self._write(f"{phase}: {episodes:,} episodes, weights version {updates}", stays=False)

    def _write(self, message: str, stays: bool) -> None:
        line = f"{_CLEAR_LINE if self._on_terminal else ''}[{time.monotonic() - self._began_s:5.1f} s] {message}"
        print(line, end="\n" if stays or not self._on_terminal else "", file=sys.stderr, flush=True)


def render(result: dict) -> str:
    fault, problems = result["fault"], result["problems"]
    lines = [
        "",
        f"{result['engine']}: {result['nodes']} nodes, {result['cores']} cores, {result['simulators']} simulators, "
        f"{describe_mode(result['declared'], result['run_ahead'])}, seed {result['seed']}"
        + (", with MuJoCo" if result.get("mujoco") else ""),
        "",
        "Measured before the fault" if fault else f"Measured over {result['seconds']:g} s",
        _row("useful utilisation", _percent(result["utilisation"])),
        _row("calls per second", f"{result['calls_per_s']:,}"),
        _row("tasks placed locally", _percent(result["tasks_placed_locally"])),
        _row("steps called locally", _percent(result["steps_called_locally"])),
        _row("overhead in ms", "mean", "p50", "p99", "p99.9", "calls"),
        _overhead("  tasks", result["task_overhead"]),
        *_kinds(result, TASKS),
        _overhead("  actor calls", result["actor_overhead"]),
        *_kinds(result, ACTOR_CALLS),
    ]
    if fault:
        lines += [
            "",
            f"Measured after it, with {_percent(fault['surviving_share'])} of the CPUs left",
            _row("work lost", f"{fault['work_lost_s']:.2f} s"),
            _row("longest simulator stall", f"{fault['longest_stall_s']:.2f} s"),
            _row("useful rate, of before", _percent(fault["rate_after_over_before"])),
        ]
    if (bystanders := result["bystander_overhead"]) and bystanders["calls"]:
        lines += [_row("overhead in ms", "mean", "p50", "p99", "p99.9", "calls"), _overhead("  bystanders", bystanders)]
    checked = f"{result['episodes']:,} episodes, {result['updates']:,} updates and the actors' final states"
    if problems:
        lines += ["", f"WRONG: a serial replay of {checked} found {len(problems)} problems"]
        lines += [f"  {problem}" for problem in problems[:MAX_PROBLEMS_SHOWN]]
    else:
        lines += ["", f"RIGHT: a serial replay agrees with all {checked}"]
    return "\n".join(lines)


def _kinds(result: dict, kinds: tuple[Kind, ...]) -> list[str]:
    summaries = {name: result["overhead_by_kind"][name] for name in (kind.name.lower() for kind in kinds)}
    return [_overhead(f"    {name}", summary) for name, summary in summaries.items() if summary["calls"]]


def _row(label: str, *cells: str) -> str:
    return f"  {label:<24}" + "".join(f"{cell:>10}" for cell in cells)


def _percent(share: float | None) -> str:
    return "-" if share is None else f"{share:.1%}"


def _overhead(label: str, summary: dict) -> str:
    values = [summary[name] for name in ("mean_ms", "p50_ms", "p99_ms", "p999_ms")]
    return _row(label, *("infinite" if ms is None else f"{ms:.2f}" for ms in values), f"{summary['calls']:,}")
