"""Latencies in bins that are 2% wide, so that those of many machines can be added up."""

import numpy as np

EDGES_MS = np.geomspace(0.01, 1e6, 930)
PERCENTILES = {"p50_ms": 0.5, "p99_ms": 0.99, "p999_ms": 0.999}


def of(latencies_ms: np.ndarray) -> np.ndarray:
    return np.bincount(np.searchsorted(EDGES_MS[:-1], latencies_ms), minlength=len(EDGES_MS)).astype(np.uint32)


def percentiles(histograms: list[np.ndarray]) -> dict[str, float | None]:
    """Each is the upper edge of its bin."""
    totals = np.sum([of(np.empty(0)), *histograms], axis=0, dtype=np.uint64).cumsum()
    return {
        name: round(float(EDGES_MS[np.searchsorted(totals, share * totals[-1])]), 2) if totals[-1] else None
        for name, share in PERCENTILES.items()
    }
