"""One run: starts everything on a timetable, watches for deaths, and sums up."""

import random
import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from ..training.engines import Engine
from . import histogram, lineage, probes, rate
from .notes import Notes

WARM_UP_S = 5.0
PING_PAIRS = 16
WATCH_GAP_S = 0.2
PATIENCE_S = 180.0
BUILD_PATIENCE_S = 300.0
"""For the chains, before anything is measured. The slowest of many machines decides."""


@dataclass(frozen=True)
class Plan:
    declared: bool
    skewed: bool
    per_node: float
    producers: int
    leg_s: float
    start_s: float
    seconds: int
    # Machines are to be lost, so overheads and costs are of the time before.
    expects_fault: bool
    fault_at: int | None
    depth: int
    hoard: int
    seed: int

    @property
    def calm_s(self) -> float:
        return (self.fault_at or self.seconds // 2) - 1 if self.expects_fault else self.seconds


class Run:
    def __init__(self, engine: Engine, plan: Plan):
        self._engine, self._plan = engine, plan
        self._notes = Notes(engine.name, f"/tmp/upwell-fleet-{secrets.token_hex(8)}")
        self._nodes = list(engine.working_nodes())
        self._hosts = {node["NodeID"]: node["NodeManagerAddress"] for node in engine.api.nodes()}
        self._tasks: dict = {}

    def perform(self, await_start: Callable[[], float]) -> dict:
        estates = self._build_estates() if self._plan.expects_fault else {}
        plan = self._plan = replace(self._plan, start_s=await_start())
        if time.time() > plan.start_s - WARM_UP_S:
            raise SystemExit("The run was not ready by its start. Give it a later one.")
        window = (plan.start_s, plan.start_s + plan.calm_s)
        producers = self._on_each(self._timetables() if plan.per_node else {}, rate.run_producers)
        costs = self._on_each({node: (self._hosts[node], *window) for node in self._nodes}, probes.costs)
        pings = self._start_pings(*window)
        time.sleep(max(0, window[1] + 0.5 - time.time()))
        noticed_s, heirs = self._watch(estates) if plan.expects_fault else ({}, {})

        right = all(self._get(producers).values())
        survivors = [node for node in self._nodes if node not in noticed_s]
        summing = (self._notes, plan.start_s, plan.seconds, plan.calm_s)
        tallies = self._get(self._on_each(dict.fromkeys(survivors if producers else [], summing), rate.tally)).values()
        each_second = sum((tally.returned_each_second for tally in tallies), np.zeros(plan.seconds, int))
        report = {
            "start_s": plan.start_s,
            "nodes": len(self._nodes),
            "offered_per_s": round(plan.per_node * len(self._nodes)),
            "per_s": round(float(each_second[: int(plan.calm_s)].mean())),
            "each_second": each_second.tolist(),
            "overhead": histogram.percentiles([tally.overheads for tally in tallies]),
            "bare_round_trip": histogram.percentiles(self._living(pings, survivors)),
            "node_costs": probes.spread(self._living(costs, survivors)),
            "right": right,
        }
        if plan.expects_fault:
            report["fault"] = self._fault_report(each_second, noticed_s, survivors, estates, heirs)
            report["right"] &= report["fault"].pop("right")
        return report

    def _on(self, node: str, function, *args):
        if function not in self._tasks:
            self._tasks[function] = self._engine.task(function, num_cpus=0)
        return self._engine.near(node, self._tasks[function]).remote(*args)

    def _on_each(self, arguments: dict[str, tuple], function) -> dict:
        with self._engine.batch():
            return {node: self._on(node, function, *args) for node, args in arguments.items()}

    def _get(self, refs: dict, patience_s: float = PATIENCE_S) -> dict:
        return dict(zip(refs, self._engine.api.get(list(refs.values()), timeout=patience_s), strict=True))

    def _living(self, refs: dict, survivors: list[str]) -> list:
        return list(self._get({node: refs[node] for node in survivors if node in refs}).values())

    def _timetables(self) -> dict[str, tuple]:
        plan, rng = self._plan, random.Random(self._plan.seed)

        def timetable(node: str, per_s: float) -> rate.Timetable:
            first_due_s = plan.start_s - WARM_UP_S + rng.random() / per_s
            return rate.Timetable(
                node, rng.randrange(10**6), first_due_s, per_s, round((WARM_UP_S + plan.seconds) * per_s), plan.leg_s
            )

        def timetables(node: str, per_s: float) -> list[rate.Timetable]:
            producers = max(1, round(plan.producers * per_s / plan.per_node))
            return [timetable(node, per_s / producers) for _ in range(producers)]

        rates = zip(self._nodes, rate.node_rates(len(self._nodes), plan.per_node, plan.skewed), strict=True)
        return {node: (self._notes, plan.declared, timetables(node, per_s)) for node, per_s in rates}

    def _start_pings(self, start_s: float, end_s: float) -> dict:
        hosts = self._hosts
        ends = list({hosts[node]: node for node in self._nodes}.values())
        ends = ends if len(ends) > 1 else self._nodes
        ends = random.Random(self._plan.seed).sample(ends, min(2 * PING_PAIRS, len(ends)))
        pairs = dict(zip(ends[::2], ends[1::2], strict=False))
        name = self._engine.name
        echoes = {server: (name, probes.echo, hosts[server], end_s) for server in pairs.values()}
        pings = {client: (name, probes.ping, hosts[server], start_s, end_s) for client, server in pairs.items()}
        self._echoes = self._on_each(echoes, probes.without_engine)
        return self._on_each(pings, probes.without_engine)

    def _build_estates(self) -> dict[str, tuple[lineage.Estate, dict]]:
        plan = self._plan
        estates = {
            node: lineage.Estate(self._notes, owner, node, plan.depth, plan.hoard)
            for owner, node in enumerate(self._nodes)
        }
        building = self._on_each({node: (estate,) for node, estate in estates.items()}, lineage.build)
        refs = self._get(building, BUILD_PATIENCE_S)
        self._get(self._on_each(dict.fromkeys(self._nodes, (self._notes,)), lineage.forget_runs))
        return {node: (estates[node], refs[node]) for node in estates}

    def _watch(self, estates: dict) -> tuple[dict[str, float], dict]:
        """Has a survivor read each dead node's values. Returns when each death was noticed, and those readers."""
        noticed_s, heirs, rng = {}, {}, random.Random(self._plan.seed)
        while time.time() < self._plan.start_s + self._plan.seconds:
            living = self._engine.working_nodes()
            survivors = [node for node in self._nodes if node in living]
            with self._engine.batch():
                for node in set(self._nodes) - living.keys() - noticed_s.keys():
                    noticed_s[node] = time.time()
                    heirs[node] = self._on(rng.choice(survivors), lineage.inherit, *estates[node])
            time.sleep(WATCH_GAP_S)
        return noticed_s, heirs

    def _fault_report(self, each_second, noticed_s: dict, survivors: list[str], estates: dict, heirs: dict) -> dict:
        """Only the survivors' own producers count, before and after, so the dead nodes' work is a cost and no gain."""
        plan = self._plan
        if not noticed_s:
            return {"nodes_lost": 0, "right": True}
        inherited, lost = self._get(heirs), [estates[node][0] for node in heirs]
        runs = self._get(self._on_each(dict.fromkeys(survivors, (self._notes, "runs", lineage.RUN)), Notes.take))
        detected = int(min(noticed_s.values()) - plan.start_s) + 1
        return {
            "nodes_lost": len(noticed_s),
            "noticed_at_s": [round(pick(noticed_s.values()) - plan.start_s, 2) for pick in (min, max)],
            **(_losses(each_second, int(plan.calm_s), detected) if plan.per_node else {}),
            "chains_back_s": round(max(inherited[node][1] - noticed_s[node] for node in heirs), 2),
            "hoards_back_s": round(max(inherited[node][2] - noticed_s[node] for node in heirs), 2),
            **lineage.audit(np.concatenate(list(runs.values())), lost),
            "right": all(inherited[e.home][0] == [e.expected_checksum(n) for n in e.wanted()] for e in lost),
        }


def _losses(each_second: np.ndarray, calm_s: int, detected_s: int) -> dict:
    shares = each_second / each_second[:calm_s].mean()
    return {
        "work_lost_s": round(max(0, float((1 - shares[calm_s:]).cumsum().max())), 2),
        "lowest_share_after_detection": round(float(shares[detected_s:].min()), 3),
    }
