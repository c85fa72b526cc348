"""What all the charts have in common."""

from contextlib import AbstractContextManager
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure

BLUE, RED = "#0b5cad", "#c8402f"
_STYLE = {
    "axes.spines.right": False,
    "axes.spines.top": False,
    "font.size": 9,
    "legend.frameon": False,
    "svg.fonttype": "none",
    "svg.hashsalt": "upwell",
}


def style(more: dict | None = None) -> AbstractContextManager:
    """A chart is both drawn and saved within it. Text then stays text, and the same figures give the same file."""
    return matplotlib.rc_context(_STYLE | (more or {}))


def save(chart: Figure, path: Path) -> None:
    chart.savefig(path, metadata={"Date": None})
