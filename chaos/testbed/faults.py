"""The faults. Each is a generator that strikes, yields what it struck, and then heals."""

import contextlib
import random
import signal
import time

import psutil

from chaos import record
from chaos.testbed import cgroups, diagnosis
from chaos.testbed.cluster import Cluster, Node, send

# How long a node may take to leave after SIGTERM.
LEAVE_LIMIT_S = 60
# How long a fault waits for a worker to take its cue.
CUE_LIMIT_S = 2
# What clients ask in the first seconds of a broken link must be answered within the limit, with the link still broken.
BROKEN_LINK_S, BYPASS_LIMIT_S = 4, 60
# Queues fill for this long before any other fault strikes.
CONGESTION_S = 4
# And a sick node is so for this long, which is about when its copies begin to move.
SICKNESS_S = 3


class Faults:
    def __init__(self, cluster: Cluster, rng: random.Random) -> None:
        self.cluster, self.network, self.random = cluster, cluster.network, rng

    def harmless_to_disks(self) -> list:
        """Any number of these may overlap, and the promises still hold."""
        return [
            *(self.kill_workers, self.kill_node, self.kill_leader, self.kill_scheduler, self.kill_primary),
            *(self.kill_backup, self.kill_all_copies, self.kill_machine, self.kill_during_recovery),
            *(self.kill_everything, self.terminate_node, self.kill_driver, self.freeze_node, self.freeze_leader),
            *(self.freeze_driver, self.minority_partition, self.one_way_partition, self.partial_partition),
            *(self.flapping_partition, self.packet_loss, self.connection_resets, self.slow_link),
            *(self.congestion, self.kill_on_cue, self.distant_node, self.lossy_link),
            *[self.small_memory] * cgroups.has("memory"),
        ]

    def touching_disks(self) -> list:
        """One at a time, and only once every shard has all its copies, so that no last copy is destroyed."""
        return [
            *(self.empty_disk, self.old_disk, self.torn_tails, self.flipped_bits, self.full_disk, self.failing_disk),
            *(self.power_loss, self.power_loss_everywhere, self.slow_disk),
        ]

    def needing_calm(self) -> list:
        """Each opens a storm, when the cluster is known to be whole."""
        return [*self.touching_disks(), self.broken_link]

    def kill_workers(self):
        nodes, since = self.random.sample(self.cluster.nodes, 3), time.time()
        for node in nodes:
            # Now and then the template, which takes all its workers with it.
            processes = node.family()[1:]
            send(self.random.sample(processes, (len(processes) + 1) // 2), signal.SIGKILL)
        yield nodes
        self.cluster.notes.note("killed-workers", since=since)

    def kill_node(self):
        yield from self._dead([self._any_node()])

    def kill_leader(self):
        yield from self._dead([self._with_role("leader")])

    def kill_scheduler(self):
        yield from self._dead([self._with_role("global-scheduler")])

    def kill_primary(self):
        yield from self._dead(self._copies_of_a_busy_shard()[:1])

    def kill_backup(self):
        yield from self._dead(self._copies_of_a_busy_shard()[-1:])

    def kill_all_copies(self):
        yield from self._dead(self._copies_of_a_busy_shard())

    def kill_machine(self):
        yield from self._dead(self._machine_of(self.cluster.nodes[self.random.randrange(2)]))

    def kill_everything(self):
        yield from self._dead(self.cluster.nodes)

    def kill_during_recovery(self):
        """A shard's copies die one after another as they take over, and again as they come back."""
        copies = self._copies_of_a_busy_shard()
        for node in copies * 2:
            self.cluster.kill([node])
            time.sleep(self.random.uniform(0, 0.5))
            self.cluster.start([node])
            time.sleep(self.random.uniform(0, 0.5))
        yield copies

    def kill_on_cue(self):
        """A worker that is ahead of the log freezes its node, and runs on. The node wakes cut off, and then dies."""
        (self.cluster.folder / record.CUE).touch()
        for name in (record.CUE, record.TAKEN_CUE):
            cue, deadline = self.cluster.folder / name, time.monotonic() + CUE_LIMIT_S
            while cue.exists() and time.monotonic() < deadline:
                time.sleep(0.01)
            cue.unlink(missing_ok=True)
        time.sleep(0.2)
        frozen = [node for node in self.cluster.nodes if node.is_frozen()]
        for node in frozen:
            with self.network.one_way([node.host], self.network.hosts):
                send(node.family()[:1], signal.SIGCONT)
                time.sleep(self.random.choice([0, 0.2]))
                self.cluster.kill([node])
        yield from self._dead(frozen)

    def terminate_node(self):
        node = self._any_node()
        family = node.family()
        send(family, signal.SIGCONT)
        node.may_stop, could_stop = True, node.may_stop
        send(family[:1], signal.SIGTERM)
        yield [node]
        deadline = time.monotonic() + LEAVE_LIMIT_S
        while family and node.family()[:1] == family[:1] and time.monotonic() < deadline:
            time.sleep(0.1)
        if family and node.family()[:1] == family[:1]:
            self.cluster.notes.note("stuck", why=f"{node} did not end on SIGTERM")
        self.cluster.kill([node])
        node.may_stop = could_stop
        self.cluster.start([node])

    def kill_driver(self):
        """Half the time, the node that shares its host dies with it."""
        client, with_node = self.random.choice(self.cluster.clients), self.random.random() < 0.5
        nodes = [node for node in self.cluster.nodes if with_node and node.host == client.host]
        client.kill()
        self.cluster.kill(nodes)
        victim = client.name
        client.start()
        yield [victim, *nodes]
        self.cluster.start(nodes)

    def freeze_node(self):
        node = self._any_node()
        yield from self._frozen(node, node.family())

    def freeze_leader(self):
        """Its workers run on."""
        node = self._with_role("leader")
        yield from self._frozen(node, node.family()[:1])

    def freeze_driver(self):
        client = self.random.choice(self.cluster.clients)
        client.check_alive()
        yield from self._frozen(client.name, [psutil.Process(client.process.pid)])

    def minority_partition(self):
        side = self._minority()
        with self.network.between(side, self.network.others(side)):
            yield side

    def one_way_partition(self):
        side = self._minority()
        senders, receivers = self.random.sample([side, self.network.others(side)], 2)
        with self.network.one_way(senders, receivers):
            yield {"unheard": senders}

    def partial_partition(self):
        """Two groups cannot reach each other, but both reach the rest."""
        side = self._minority()
        other_side = self.random.sample(self.network.others(side), self.random.randint(1, 4))
        with self.network.between(side, other_side):
            yield [side, other_side]

    def broken_link(self):
        """One node loses its links to one or two others, and work must go on. No driver loses any of its own."""
        with_drivers = {client.host for client in self.cluster.clients}
        hosts = [node.host for node in self.cluster.nodes if node.host not in with_drivers]
        one, *others = self.random.sample(hosts, self.random.randint(2, 3))
        sides, cut = self.random.sample([[one], others], 2), self.random.choice(["between", "one_way"])
        with getattr(self.network, cut)(*sides):
            since = time.time()
            while waiting := [it.name for it in self.cluster.clients if it.complete_until() < since + BROKEN_LINK_S]:
                if time.time() > since + BYPASS_LIMIT_S:
                    status = self.cluster.status()
                    found = diagnosis.of(self.cluster, status)
                    self.cluster.notes.note("stalled", waiting=waiting, status=status, diagnosis=found)
                    break
                time.sleep(0.1)
            yield {cut: sides, "answered after": round(time.time() - since, 1)}

    def flapping_partition(self):
        side = self._minority()
        for _ in range(4):
            with self.network.between(side, self.network.others(side)):
                time.sleep(self.random.uniform(0.1, 2))
            time.sleep(self.random.uniform(0.1, 0.8))
        yield side

    def packet_loss(self):
        percent = self.random.choice([2, 10, 30])
        with self.network.one_way(self.network.hosts, self.network.hosts, f"numgen random mod 100 < {percent} drop"):
            yield f"{percent}%"

    def connection_resets(self):
        per_mille = self.random.choice([2, 10, 50])
        verdict = f"meta l4proto tcp numgen random mod 1000 < {per_mille} reject with tcp reset"
        with self.network.one_way(self.network.hosts, self.network.hosts, verdict):
            yield f"{per_mille / 10}%"

    def slow_link(self):
        node = self._any_node()
        with self.network.throttled(node.host, mbit_s=self.random.choice([1, 10])):
            yield [node]

    def distant_node(self):
        node, round_trip_ms = self._leader_or_any_node(), self.random.choice([40, 400])
        with self.network.delay_line(node.host) as set_delay:
            set_delay(round_trip_ms)
            time.sleep(SICKNESS_S)
            yield {node.name: f"{round_trip_ms} ms"}

    def lossy_link(self):
        node, percent = self._leader_or_any_node(), self.random.choice([2, 10, 30])
        with self.network.lossy(node.host, percent):
            time.sleep(SICKNESS_S)
            yield {node.name: f"{percent}%"}

    def congestion(self):
        """Every link is far too narrow for the clients' large values, and its queue may be seconds long."""
        mbit_s, queue_ms = self.random.choice([5, 30]), self.random.choice([50, 500, 1500])
        with self.network.congested(self.network.hosts, mbit_s, queue_ms):
            time.sleep(CONGESTION_S)
            yield f"{mbit_s} Mbit/s, with {queue_ms} ms of queue"

    def small_memory(self):
        """A node starts again with little. The kernel may kill its workers, but the node must live."""
        node, megabytes, since = self._any_node(), self.random.choice([400, 800]), time.time()
        with cgroups.cgroup("memory") as cgroup:
            (cgroup / "memory.limit_in_bytes").write_text(str(megabytes << 20))
            self.cluster.kill([node])
            node.cgroups.append(cgroup)
            self.cluster.start([node])
            time.sleep(2 * SICKNESS_S)
            yield {node.name: f"{megabytes} MB"}
            self.cluster.kill([node])
            node.cgroups.remove(cgroup)
        self.cluster.notes.note("killed-workers", since=since)
        self.cluster.start([node])

    def empty_disk(self):
        yield from self._damaged(self._machine_of(self._any_node()), lambda disk: disk.erase())

    def old_disk(self):
        """The copy is a few seconds old, or else as old as the last time that this struck the node."""
        node = self._any_node()
        if self.random.random() < 0.5 or not node.disk.remembers:
            family = node.family()
            send(family, signal.SIGSTOP)
            time.sleep(0.1)  # For calls that are under way to return.
            node.disk.remember()
            send(family, signal.SIGCONT)
            time.sleep(3)
        yield from self._damaged([node], lambda disk: disk.go_back())

    def torn_tails(self):
        yield from self._damaged([self._any_node()], lambda disk: disk.tear(random.Random(self.random.random())))

    def flipped_bits(self):
        yield from self._damaged([self._any_node()], lambda disk: disk.flip_bits(random.Random(self.random.random())))

    def full_disk(self):
        node = self._any_node()
        node.may_stop = True
        node.disk.fill()
        yield [node]
        self.cluster.kill([node])
        node.disk.unfill()
        node.may_stop = False
        self.cluster.start([node])

    def failing_disk(self):
        node = self._any_node()
        node.may_stop = True
        node.disk.fail()
        yield [node]
        self.cluster.kill([node])
        node.disk.remount()
        node.may_stop = False
        self.cluster.start([node])

    def slow_disk(self):
        node, stall_s = self._leader_or_any_node(), self.random.choice([0.05, 0.4])
        with node.disk.stalling(stall_s):
            time.sleep(SICKNESS_S)
            yield {node.name: f"{stall_s} s"}

    def power_loss(self):
        yield from self._powerless(self._machine_of(self._any_node()))

    def power_loss_everywhere(self):
        yield from self._powerless(self.cluster.nodes)

    def _dead(self, nodes: list[Node]):
        self.cluster.kill(nodes)
        yield nodes
        for node in self.random.sample(nodes, len(nodes)):
            self.cluster.start([node])
            time.sleep(self.random.uniform(0, 0.3))

    def _frozen(self, victim, processes: list[psutil.Process]):
        send(processes, signal.SIGSTOP)
        time.sleep(2)  # With the time for which it is held, that outlasts failure detection.
        yield [victim]
        send(processes, signal.SIGCONT)

    def _damaged(self, nodes: list[Node], damage):
        self.cluster.kill(nodes)
        yield {node.name: damage(node.disk) for node in nodes}
        self.cluster.start(nodes)

    def _powerless(self, nodes: list[Node]):
        """Peers hear no goodbye from the kernel, and what was not synced is lost, as is shared memory."""
        hosts = [node.host for node in nodes]
        with self.network.one_way(hosts, self.network.hosts):
            self.cluster.kill(nodes)
            for node in nodes:
                node.disk.fail()
            for node in nodes:
                node.disk.remount()
                node.lose_shared_memory()
            yield nodes
        self.cluster.start(nodes)

    def _any_node(self) -> Node:
        return self.random.choice(self.cluster.nodes)

    def _leader_or_any_node(self) -> Node:
        return self._with_role("leader") if self.random.random() < 0.5 else self._any_node()

    def _machine_of(self, node: Node) -> list[Node]:
        return [other for other in self.cluster.nodes if other.machine == node.machine]

    def _with_role(self, role: str) -> Node:
        """By the last status, which an overlapping fault may have made stale."""
        holders = {row["id"] for row in self.cluster.last_status["nodes"] if role in row["roles"]}
        return self.random.choice([node for node in self.cluster.nodes if node.id in holders] or self.cluster.nodes)

    def _copies_of_a_busy_shard(self) -> list[Node]:
        """Primary first. Drivers attach to a node on their host, or else to the first."""
        nodes = {node.id: node for node in self.cluster.nodes}
        home = self.cluster.nodes[self.random.choice([0, 1, -1])]
        shard = next(shard for shard in self.cluster.last_status["shards"] if shard["home"] == home.id)
        return [nodes[holder] for holder in [shard["primary"] or home.id, *shard["backups"]]]

    def _minority(self) -> list:
        """One or two machines, often with the leader."""
        first = self._leader_or_any_node()
        nodes = self._machine_of(first) + self._machine_of(self.random.choice([first, self._any_node()]))
        return sorted({node.host for node in nodes})


@contextlib.contextmanager
def struck(fault, notes):
    notes.note("striking", fault=fault.__name__)
    with contextlib.contextmanager(fault)() as victims:
        notes.note("strike", fault=fault.__name__, victims=repr(victims))
        yield victims
    notes.note("healed", fault=fault.__name__)
