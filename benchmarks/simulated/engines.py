"""Builds the simulator around the engine as it is, or around a copy from which some defences have been cut."""

import functools
import re
import shutil
import subprocess
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[2]
WORKSHOP = ROOT / "target" / "undefended"
CRATES = ["protocol", "store", "coordinator", "scheduler", "session", "node", "sim", "scale"]
DEFENDED = "defended"


class Cut(NamedTuple):
    file: str
    defence: str
    instead: str


ENGINES = {
    DEFENDED: [],
    # One global scheduler places every task that needs a core.
    "top-down": [
        Cut("coordinator/src/plan/roles.rs", "FEWEST_SCHEDULERS: usize = 2", "FEWEST_SCHEDULERS: usize = 1"),
        Cut("coordinator/src/plan/roles.rs", "NODES_PER_SCHEDULER: usize = 8", "NODES_PER_SCHEDULER: usize = 1 << 20"),
        Cut(
            "node/src/shard/placement/placer.rs",
            "is_fresh && work_item.actor.is_some() &&",
            "is_fresh && needs.cpu > 0 &&",
        ),
    ],
    # Every reader fetches from the source, and the leader tells every member itself.
    "no-trees": [
        Cut("node/src/spreading.rs", "FAN_OUT: usize = 2", "FAN_OUT: usize = 1 << 20"),
        Cut("store/src/copies/limits.rs", "view.members.len() >", "false && view.members.len() >"),
        Cut("coordinator/src/topology.rs", "TREE_FANOUT: usize = 6", "TREE_FANOUT: usize = 1 << 20"),
    ],
    # Lineage is never cut, and neither recomputing nor the restoring of copies is rationed.
    "unrationed": [
        Cut("node/src/shard/upkeep/pricing.rs", "Duration::from_millis(250)", "Duration::from_secs(3600)"),
        Cut("node/src/shard/upkeep/reruns.rs", "self.lane.charge(cx.now, cost, limits(cx, shard_log.shard));", ""),
        Cut("node/src/transfer/flow.rs", "PRICES: [u64; 3] = [1, 8, 8]", "PRICES: [u64; 3] = [1, 0, 8]"),
        Cut("node/src/transfer/repairs.rs", "BYTES: u64 = 16 << 20", "BYTES: u64 = u64::MAX"),
    ],
}


def cut_out(cut: Cut, text: str) -> str:
    if text.count(cut.defence) != 1:
        raise ValueError(f"{cut.file} has changed, and no longer says {cut.defence!r} exactly once")
    return text.replace(cut.defence, cut.instead)


def manifest() -> str:
    """The workspace's, without the members that are not copied."""
    return re.sub(r"(?m)^members = .*$", 'members = ["crates/*"]', (ROOT / "Cargo.toml").read_text())


@functools.cache
def simulator(engine: str) -> Path:
    # Copies get new times, so that Cargo notices a file whose defence has been put back.
    shutil.rmtree(WORKSHOP / "crates", ignore_errors=True)
    for crate in CRATES:
        shutil.copytree(ROOT / "crates" / crate, WORKSHOP / "crates" / crate, copy_function=shutil.copy)
    shutil.copy(ROOT / "Cargo.lock", WORKSHOP)
    (WORKSHOP / "Cargo.toml").write_text(manifest())
    for cut in ENGINES[engine]:
        path = WORKSHOP / "crates" / cut.file
        path.write_text(cut_out(cut, path.read_text()))
    build = ["cargo", "build", "--quiet", "--release", "--package=upwell-scale", "--target-dir=target"]
    subprocess.run(build, cwd=WORKSHOP, check=True, capture_output=bool(ENGINES[engine]))
    return Path(shutil.copy(WORKSHOP / "target/release/upwell-scale", WORKSHOP / engine))
