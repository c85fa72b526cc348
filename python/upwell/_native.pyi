"""The Rust half of a driver or a worker (`crates/python`).

Python decides what values mean: it pickles, checks arguments and runs user code. Rust does all that concerns the
protocol: connections, IDs, holds, what to wait for, digests and shared memory.

Every method may be called from any thread. One that blocks releases the GIL, and lets Ctrl-C through (abandoning its
get or wait). Every argument may be passed by position.

**The current step.** `Session.next_order` makes a `Run` the calling thread's step, until `Session.finish` or
`Session.exit`. Whatever the thread asks meanwhile is asked `within` that step. A thread with no step of its own acts
for the actor's running step, if this process is an actor and has one, and otherwise on the process's lease.

**Payloads.** A payload is a tag, a pickle stream, its out-of-band buffers and the refs inside it. Rust chooses between
inline and blob, and does not interpret the tag (0 to 255). The commonest case has a short form: `bytes` alone is a
stream with tag 0, no buffers and no refs.
"""

import asyncio
import os
from collections.abc import Callable, Generator, Sequence
from concurrent.futures import Future
from types import FrameType
from typing import Any, Generic, Literal, NoReturn, TypeAlias, TypeVar, final, overload

from typing_extensions import Buffer

from upwell._core.ids import TaskID
from upwell._core.node_labels import Constraint
from upwell._remote.placement import Constraints

_T_co = TypeVar("_T_co", covariant=True)

Outgoing: TypeAlias = bytes | tuple[int, list[Buffer], list[Buffer], list[ObjectRef[Any]]]
"""(tag, the stream in pieces to be concatenated, buffers, refs). Each `Buffer` is flat and contiguous, and is copied
before the call returns. Refs may repeat."""

Incoming: TypeAlias = bytes | tuple[int, Buffer, list[Buffer], list[ObjectRef[Any]]] | Failure
"""(tag, stream, buffers, refs). Buffers are read-only, and aligned well enough for NumPy. Those in shared memory are
not copies: the pin ends when the last is dropped, and they stay valid after the session closes. If the reader has no
step, `refs` are already held on its lease. The engine's own `Value::done()` reads as `b""`."""

def main(argv: list[str], launcher: str) -> int:
    """Runs the `upwell` command and returns its exit status. `argv[0]` is the program's name. See `_launch`."""

def current_frames() -> dict[int, FrameType]:
    """As `sys._current_frames`, which can deadlock if it starts a collection."""

def make_private_folder(folder: str) -> None:
    """Raises `OSError` if another user has any control of it."""

def start_driver_gate() -> None:
    """From now on, what could show anything waits for the submissions of a driver that runs ahead."""

def write_past_driver_gate(descriptor: int, bytes: bytes) -> bool:
    """For what its node has sent. Returns False, and writes nothing, if there is no such gate."""

def scratch_folder(shared: str, kind: str) -> str:
    """Makes `upwell-KIND-UID` in `shared`, for this user alone. If another has taken that, it is `~/.upwell/KIND`."""

def working_folder() -> str:
    """As `os.getcwd`, but interception does not catch it."""

def running_here() -> str | None:
    """The address of the cluster that was started on this machine without --dir, if it is running."""

def listing(address: str, things: str, driver: str | None = None) -> str:
    """JSON of the `rows` that `upwell list` has of "actors", "tasks" or "jobs", and of the nodes that are `silent` or
    `crowded`. By a node's socket, only that node's work. With a `driver`, only its own work that is not detached."""

def sampled_spans(address: str) -> str:
    """The runs that the cluster's nodes remember, as JSON. `ConnectionError` if none answers."""

def locate(id: bytes, address: str, key_file: str | None) -> tuple[str, str, bool] | bool:
    """Asks every node for a task or an actor. Returns its node, that one's machine and whether it has a worker, or else
    whether it may yet have one."""

def allow_tracing_by(pid: int) -> None:
    """PR_SET_PTRACER, which also lets in that process's descendants."""

@final
class JobNotes:
    """Tells the shard that lists a driver's job of it. IDs of steps and results are `_id`s. None of these waits."""

    def __new__(cls, session: Session) -> JobNotes: ...
    def submitted(
        self, driver: str, name: str | None, script: str, owner: str, command: str, linger_ms: int | None
    ) -> None: ...
    def queued(self, driver: str, beside: bytes, claim: tuple[int, int, int]) -> str:
        """Returns the ID of an object that is ready once the job may run. It is derived from that of a `put`."""

    def runs(self, driver: str, result: bytes) -> None:
        """The job is listed from now on, and ends with this result."""

    def challenged(self, driver: str) -> None:
        """Frees that one's name, if it has claimed one and has not got as far as its script."""

    def identified(self, driver: str, program: str) -> None:
        """By the ID that its runtime context gives."""

    @staticmethod
    def timeouts_begin_in_s(socket: str, driver: str) -> float | None:
        """As the node behind that socket has it. None unless the job has been parked."""

    def joined(self) -> None:
        """What this worker writes to its descriptors is to be kept."""

    def wrote(self, driver: str, place: tuple[bytes, int, int], data: bytes, needs_output_snapshot: bool, /) -> None:
        """`place` is the script's step, its descriptor, and an offset in that stream."""

    def printed(
        self,
        driver: str,
        place: tuple[bytes, int, int] | None,
        origin: tuple[int, str],
        text: str,
        needs_output_snapshot: bool,
        /,
    ) -> None:
        """As `Session.print`. `place` is a step, a number and a key, and `origin` a descriptor and a source."""

    def measured(
        self,
        driver: str,
        step: tuple[bytes, int] | None,
        key: int | None,
        changes: list[tuple[tuple[str, str, str, tuple[tuple[str, str], ...]], str, float, float]],
        needs_output_snapshot: bool | None,
    ) -> None:
        """For the node's own shard: see `upwell_protocol::metrics::Measures`. `needs_output_snapshot` is None for a
        driver."""

@final
class Leftovers:
    """A worker has a mark, which all that it starts inherits. A process whose mark is no living worker's is killed."""

    @staticmethod
    def begin_worker() -> None: ...
    @staticmethod
    def worker() -> int:
        """Its mark, or 0 in any process but a worker. There the calls that follow do nothing, down to `sweep`."""
    @staticmethod
    def begin_command(number: int) -> None:
        """What is started from now on belongs to that command. 0 is for none."""
    @staticmethod
    def release_command(number: int) -> None:
        """Takes the mark off, so that its processes outlast the worker."""
    @staticmethod
    def release_as(number: int, name: int) -> None: ...
    @staticmethod
    def end_named(name: int) -> None: ...
    @staticmethod
    def release_set_apart() -> None:
        """The same for those that have a process group of their own."""
    @staticmethod
    def release_all_but(commands: list[int]) -> None: ...
    @staticmethod
    def release_orphans_but(commands: list[int]) -> None:
        """As `release_all_but`, of those that no longer descend from this worker."""

    @staticmethod
    def reaped_faults() -> int:
        """It changes when a child has been waited for, unless that was one which made or tried a snapshot."""

    @staticmethod
    def is_tree_whole() -> bool: ...
    @staticmethod
    def mark_restored(known_pid: int, number: int) -> None: ...
    @staticmethod
    def release_restored() -> None: ...
    @staticmethod
    def sweep() -> None:
        """Kills what dead workers have left on this machine, and waits for it to end."""
    @staticmethod
    def outlive_parent() -> None:
        """This process is now sent SIGPWR when its parent dies."""
    @staticmethod
    def end_group() -> None:
        """Kills this process group, and all that its workers have started. It does not return."""

def die_with_children(signal: int) -> None:
    """Kills this process if it has a child that does not ignore that signal."""

def trap_interrupt() -> None:
    """Has a child's SIGINT raise `KeyboardInterrupt`. Any other still ends the process."""

def trap_warnings(signals: list[int]) -> None:
    """Has each of these, from outside, call `die_with_children` at once, until another handler is set."""

def free_memory_bytes() -> int:
    """Of the machine or of a control group that this process is in, whichever has the least."""

def release_memory() -> None:
    """Gives back at once what the engine has freed."""

def disk_file() -> int:
    """A nameless temporary file that is not in memory."""

def few_random_bytes(size_bytes: int) -> bytes:
    """As `os.urandom`, for under 256. Interception does not catch it."""

def die_with_parent() -> None:
    """PR_SET_PDEATHSIG with SIGKILL."""

def digest(payload: Outgoing) -> bytes:
    """Sixteen bytes that depend on what the payload means, not on its pickle's memo, framing or order of sets."""

def stand_in(payload: Outgoing) -> bytes:
    """In a pickle, a call of any function with these bytes and one more argument has the digest of this payload."""

def set_layout(set: set[Any] | frozenset[Any], /) -> tuple[list[Any], bytes]:
    """Its members in order, and all else that decides their order, now or later."""

def lay_out_set(set: set[Any] | frozenset[Any], members: list[Any], layout: bytes, /) -> bool:
    """Makes it what `set_layout` saw, unless the members' hashes have changed. Returns whether it did."""

def address_of(exporter: Any, /) -> int:
    """Of the first byte of its buffer."""

def past_scalars(spot: Callable[[Any], Any], /) -> Callable[[Any], Any]:
    """The same, but it gives None at once for a number or a short string."""

@final
class Spotter:
    """Its `spot` is a pickler's `persistent_id`."""

    def name(self, obj: object, name: Any) -> None:
        """Keeps the object. Its first name stands."""
    def forget(self, obj: object) -> None: ...
    def name_of(self, obj: object) -> Any: ...
    def spot(self, obj: object, /) -> Any:
        """As `name_of`, and notes the object if it has a name or is a plain set or frozen set."""
    def take_spotted(self) -> list[Any]: ...

@final
class Outline:
    """What some `holders` refer to, and what so many `values` among those hold in turn. It keeps none of them alive."""

    def __new__(cls, holders: list[Any], values: int) -> Outline: ...
    def draw(self, value: int, parts: list[tuple[Any, int | None]] | None) -> None:
        """A holder or an earlier part must refer to each. One with a number is an array, of which so many bytes count.

        A value that has not been drawn counts as changed. So does one with a part that is too large."""

    def changed(self, holders: list[Any]) -> list[int] | None:
        """The values that may have. None if the holders have."""

def pickle_simple(value: object) -> bytes | None:
    """The pickle of a number, a short string or the like, or of a short tuple of them. None for any other value."""

def unpickle_all(payloads: list[Incoming]) -> list[Any] | None:
    """None unless every one is as `pickle_simple` makes them."""

def unpickle_simple(stream: bytes) -> Any:
    """`NotImplemented` unless it is as `pickle_simple` makes them."""

def adopt(id: bytes) -> ObjectRef[Any]:
    """The ref with this `_id`, for unpickling: it shares the hold of any living ref to the object, and takes none.

    Pickles name this function, so its `__module__` is `upwell._native`.
    """

class ShardQuarantinedError(RuntimeError):
    """A get or a wait depends on a shard that a bug in Upwell has stopped. It may succeed once the shard runs again."""

class SessionLost(ConnectionError):
    """The session is closed, its lease has expired, or its cluster is gone for good."""

@final
class ObjectRef(Generic[_T_co]):
    """A result, a `put` value or (inside an actor handle) an actor. Its `__module__` is `upwell`.

    Refs are equal, and hash alike, if their IDs are. A lease's hold is released, soon and without a further call, once
    the process's last ref to the object is dropped. Using a ref of an earlier session raises `ValueError`.
    """

    @property
    def _id(self) -> bytes:
        """The 24 bytes of the ID, with no side effect."""

    @property
    def _is_actor(self) -> bool: ...
    def hex(self) -> str:
        """Pins the object, waits until that and its submission are saved, and returns its ID."""

    def binary(self) -> bytes:
        """As `hex`."""

    @staticmethod
    def from_hex(text: str) -> ObjectRef[Any]:
        """Takes a hold in the process's open session. `ValueError` if malformed; `RuntimeError` if none is open."""

    @staticmethod
    def _from_any_hex(text: str) -> ObjectRef[Any]:
        """As `from_hex`, but the ID may also be an actor's."""

    def __reduce__(self) -> tuple[Any, ...]:
        """`(ObjectRef._from_any_hex, (self.hex(),))`, for users' own pickles. Ours use `adopt`."""

    def _note_contents(self, refs: list[ObjectRef[Any]]) -> None:
        """Its value has been read, and had these inside."""

    def _mark_scarce(self) -> None:
        """Has the node told when this worker drops its last ref to the actor, so that no history keeps that alive."""

    @property
    def _task_id(self) -> bytes: ...

    # These are written in Python, in `_objects`, except `is_nil` and those from `__copy__` on.
    def task_id(self) -> TaskID:
        """What `get_task_id()` says in the task or call that makes this."""

    def is_nil(self) -> bool: ...
    def future(self) -> Future[_T_co]:
        """Done when the value is here. Cancelling the future does not cancel the work."""

    def as_future(self) -> asyncio.Future[_T_co]: ...
    def __await__(self) -> Generator[Any, None, _T_co]: ...
    def _on_completed(self, callback: Callable[[Any], None]) -> None: ...
    def __copy__(self) -> ObjectRef[_T_co]: ...
    def __deepcopy__(self, memo: object) -> ObjectRef[_T_co]: ...
    def __class_getitem__(cls, key: object) -> Any: ...
    def __hash__(self) -> int: ...
    def __eq__(self, other: object) -> bool: ...

class Batch:
    """Calls the session's `begin_batch` and `end_batch`. No interruption can come between either and the block."""

    def __new__(cls, session: Session) -> Batch: ...
    def __enter__(self) -> None: ...
    def __exit__(self, *_exception: object) -> None: ...

@final
class Failure:
    """A final answer of the engine's own. It can be handed back as a result, to pass it on."""

    @property
    def kind(self) -> str:
        """The name of the variant of `protocol::Failure`, such as `ActorDied`."""

    @property
    def message(self) -> str: ...

@final
class Template:
    """All of a submission but its arguments, converted once. It keeps its refs alive.

    `code` becomes `needs[0]`, and `fingerprint` stands for it in the submission's digest. `resources` are in whole
    units, with CPUs under `CPU`. A `max_retries` of -1 is unlimited. A malformed node ID raises `ValueError`.
    """

    @property
    def digest(self) -> bytes: ...
    @staticmethod
    def task(
        label: str,
        code: ObjectRef[Any],
        fingerprint: bytes,
        resources: dict[str, float],
        placement: Constraints | None,
        tenant: tuple[int, int],
        max_retries: int,
        on_divergence: str | None,
        deterministic: bool,
        returns: int,
    ) -> Template: ...
    @staticmethod
    def actor(
        label: str,
        code: ObjectRef[Any],
        fingerprint: bytes,
        resources: dict[str, float],
        placement: Constraints | None,
        tenant: tuple[int, int],
        max_retries: int,
        on_divergence: str | None,
        deterministic: bool,
        name: tuple[str, bytes] | None,
        detached: bool,
    ) -> Template:
        """`name` is (key, handle), of which only the key is digested.

        A named actor's own result 0, its claim to the name, is added to the `needs` of its submission.
        """

    @staticmethod
    def group(
        strategy: str,
        bundles: list[tuple[dict[str, float], list[Constraint]]],
        name: tuple[str, bytes] | None,
        detached: bool,
    ) -> Template:
        """A placement group. It is submitted, named and killed as an actor is."""
    @staticmethod
    def call(label: str, actor: ObjectRef[Any], deterministic: bool, returns: int) -> Template: ...
    def with_extra_options(
        self,
        *,
        call_options: bytes = ...,
        is_paced: bool | None = None,
        is_concurrent: bool = False,
        max_restarts: int | None = None,
        max_call_retries: int | None = None,
        has_shutdown_hook: bool = False,
        keeps_no_history: bool = False,
        saves_every_call: bool = False,
    ) -> Template:
        """See `protocol::Extras`. Unless `is_paced` is None, submitting it gives an `ObjectRefGenerator`."""

@final
class Run:
    """An order to run a step."""

    @property
    def kind(self) -> Literal["task", "constructor", "call"]: ...
    @property
    def id(self) -> bytes:
        """The `_id` of the step's result 0."""

    @property
    def actor_id(self) -> bytes | None:
        """For a constructor or a call."""

    @property
    def driver(self) -> str:
        """`Spec::driver`, in hex."""

    @property
    def max_retries(self) -> int | None:
        """A call has one only if its method or its options give `max_task_retries`."""

    @property
    def resources(self) -> dict[str, float]:
        """Empty for a call."""

    @property
    def gpus(self) -> tuple[int, ...]:
        """Indices among the node's GPUs. A process is never given others than its first."""

    @property
    def call_options(self) -> bytes | None:
        """As given to `Template.with_extra_options`."""

    @property
    def label(self) -> str: ...
    @property
    def may_crash(self) -> bool:
        """Whether the work item is sure to survive the death of its worker in this step."""

    @property
    def deterministic(self) -> bool: ...
    @property
    def is_rerun(self) -> bool:
        """It is to bring back a result that has been lost, byte for byte."""

    @property
    def finished(self) -> bool: ...
    def go_on_as(self, again: Run) -> None:
        """In a restored process, where this is the order that the step was begun by."""

    @property
    def replaying(self) -> bool:
        """As it was when the order came."""

    @property
    def code_id(self) -> bytes:
        """The `_id` of `needs[0]`. Not for a call."""

    def code(self) -> Incoming:
        """The value of `needs[0]`, asked for only if it is not cached. Not for a call."""

    def open(self) -> tuple[str, int, Incoming, list[Incoming]]:
        """(label, returns, args, values), once. `values` match the `needs` given to `Session.submit`, in order.

        The name claim of a named constructor comes after them.
        """

@final
class Restore:
    """An order to become an actor from its checkpoint. It is not a step, and is not answered."""

    @property
    def actor_id(self) -> bytes: ...
    @property
    def driver(self) -> str: ...
    @property
    def resources(self) -> dict[str, float]: ...
    @property
    def gpus(self) -> list[int]: ...
    @property
    def has_retained_log(self) -> bool:
        """Whether the work item would be replayed from further back, were its checkpoint not to load."""

    def open(self) -> Incoming:
        """The checkpoint, once. Its refs are held on the lease."""

@final
class Checkpoint:
    """An order to call `Session.checkpoint`."""

    @staticmethod
    def args_bytes() -> int:
        """Of the arguments that this process has been given so far, as far as they are in the log itself."""

    @property
    def is_pressing(self) -> bool:
        """Whether the history is heavy, or keeps an actor alive to which this process has no handle."""

    @property
    def is_leaving(self) -> bool:
        """Whether the actor is about to move."""

    @property
    def is_tied(self) -> bool:
        """Whether it is, and could come back only on a machine that its images fit."""

@final
class PastTurns:
    """Comes before a concurrent actor's replay: some of what it reported, and steps that will not be run again."""

    pieces: list[bytes]
    skipped: list[bytes]

@final
class ShutdownHook:
    """An order to clean up and exit, for an actor whose last handle has gone."""

@final
class InputStream:
    """One line of control within a step: its own, with the ID 0, or a thread or a piece of work that it started."""

    @property
    def id(self) -> int: ...
    @property
    def step(self) -> bytes: ...
    def sibling(self, id: int) -> InputStream: ...

@final
class InputLog:
    """The inputs of an actor's thread that belongs to no step. `past` is all that earlier attempts took, in order."""

    def __new__(cls, past: bytes = ..., heading: bytes = ...) -> InputLog:
        """Each of its entries among the actor's turns has the `heading`, and then the size of its inputs."""

    def has_news(self) -> bool: ...
    def take(self) -> bytes:
        """What has been recorded since last time."""

    def discard_past(self) -> None: ...

@final
class FileEntry:
    """What a checkpoint knows of one of its work item's own files, folders or symbolic links."""

    @property
    def mode(self) -> int: ...
    @property
    def size_bytes(self) -> int: ...
    @property
    def modified_ns(self) -> int: ...
    @property
    def changed_ns(self) -> int: ...
    @property
    def inode(self) -> int: ...
    @property
    def born_ns(self) -> int:
        """0 if its file system does not say."""

    @property
    def is_mapped(self) -> bool:
        """The work item had it mapped for writing."""

    @property
    def target(self) -> str | None:
        """Of a symbolic link."""

@final
class ChildChanges:
    """What the work item's descendants do to files. Each change waits for an output snapshot."""

    @staticmethod
    def install(launch: list[str], on_asked: Callable[[bool], None], on_admitted: Callable[[], None]) -> None:
        """For the fork server. The command is one that calls `supervise`. The listener is called on a thread of its
        own, ahead of a change, with whether that may be a repeat by children that have come from an older snapshot."""

    @staticmethod
    def listen_for_change() -> None:
        """The listener is to be told of the next."""

    @staticmethod
    def supervise() -> None: ...
    @staticmethod
    def settle_in() -> None:
        """A restored process has its files again, so its children may go on changing them."""

    @staticmethod
    def are_caught() -> bool: ...
    @staticmethod
    def has_any() -> bool: ...
    @staticmethod
    def has_lasting() -> bool:
        """Whether any has made a change that would show twice if it were started again."""

    @staticmethod
    def have_connected() -> bool:
        """Whether any has reached a server."""

    @staticmethod
    def set_scratch_token(token: int | None) -> None:
        """Of the command that is about to be the work item's only child, as logged. None once its end is logged too."""

    @staticmethod
    def expect_displacement() -> None:
        """The work item's children from now on will follow its files, if those are displaced."""

    @staticmethod
    def expect_former_pids(pids: list[int], may_be_given: bool) -> None:
        """In a child's signals these stand for the worker. If it `may_be_given` one, so they do in its paths."""

    @staticmethod
    def name_command(command: int | None) -> None:
        """What this thread starts from now on belongs to that, even under `unrecorded`."""

    @staticmethod
    def take_touched(command: int | None) -> list[tuple[str, bool, int | None]]:
        """Each path that it has changed, whether it made that, and how much it has appended if that is all. With no
        command, it is what any child has done since that was last asked."""

@final
class ChildMaps:
    """The files that the work item's descendants have mapped for writing. Each output snapshot has a twin of them."""

    @staticmethod
    def announce_fork() -> None:
        """For a new fork that has inherited some. It waits for an output snapshot."""

    @staticmethod
    def has_any_of(inodes: list[int]) -> bool:
        """Whether any descendant has one of these files mapped, with or without an output snapshot."""

    @staticmethod
    def paths(has_retries: bool) -> list[str]:
        """For an output snapshot. Unless the work item `has_retries`, no freeze of its commands will end it."""

    @staticmethod
    def pass_input() -> None:
        """The worker has been given a call or a result. It waits for restored children to catch up, and for an output
        snapshot."""

    @staticmethod
    def publish() -> None:
        """Gives the files what restored children have stored to their views."""

    @staticmethod
    def go_on(rebuilt: list[str]) -> None:
        """Lets restored children run, with a view of each file that has changed since."""

    @staticmethod
    def table() -> bytes:
        """`/proc/self/maps`, as it would be without views."""

@final
class Borrowing:
    """For a block that an output snapshot may have to wait for. Its thread runs even while native code has only lent
    the interpreter to the engine, so it must call none of the program's code."""

    def __enter__(self) -> None: ...
    def __exit__(self, *_error: object) -> None: ...
    @staticmethod
    def start_thread(name: str, function: Callable[..., object], arguments: tuple[Any, ...]) -> int:
        """One that may always borrow, by a name that `files/loans.rs` lists."""

@final
class CoveredChanges:
    """Changes to files that no input log has, and that each wait for an output snapshot."""

    @staticmethod
    def begin_output_snapshots_by(begin: Callable[[], bool | None]) -> None:
        """It is called on a thread of its own, and returns whether the work item may have any, or None if there is no
        work item."""

    @staticmethod
    def threads() -> list[int]:
        """The identifiers of those that are in such a change."""

    @staticmethod
    def await_appends() -> None:
        """Those that have been deferred."""

    @staticmethod
    def note_recovery_without_output_snapshots(driver: str) -> None:
        """From now on this actor warns of each file to which it may repeat an append or a store."""

    @staticmethod
    def was_covered() -> bool:
        """Whether the last had its output snapshot."""

    @staticmethod
    def has_any() -> bool:
        """Whether the work item has made one that a replay would repeat, but for appends to logs."""

    @staticmethod
    def note_reading_afresh() -> None:
        """From now on a store to a map waits for an output snapshot, and forbids the task's replay."""

    @staticmethod
    def note_unlogged_read() -> None:
        """A replay would read that file as it is by then, so an output snapshot goes ahead of the work item's next
        change."""

    @staticmethod
    def has_unlogged_reads() -> bool:
        """Whether the next save would take such an output snapshot."""

    @staticmethod
    def begin_output_snapshot() -> tuple[int, int]:
        """Ahead of listing the files. The process's token, and the descriptor that is giving up its locks, or -1."""

    @staticmethod
    def add_savers(count: int) -> None:
        """While there are any, a library's threads may make new files and folders with no output snapshot."""

    @staticmethod
    def doomed() -> list[str]:
        """The paths whose files a system call is about to remove or replace."""

    @staticmethod
    def admit_changes() -> bool:
        """The other threads change no file from `begin_output_snapshot` until this. Returns False if one could not
        wait."""

    @staticmethod
    def watch_for_reads(inodes: list[int]) -> None:
        """An output snapshot is to hold these files open. Once native code has read one, its next write there waits for
        another."""

    @staticmethod
    def cover_commit(path: str) -> None:
        """Waits for an output snapshot, just before or after a commit that no input log has. A replay that repeats it
        warns."""

    @staticmethod
    def end_output_snapshots() -> None:
        """The work item is to be asked again whether it may have any."""
    @staticmethod
    def end_output_snapshot() -> None:
        """Until then no thread of a restored process changes a file or a lock."""

    @staticmethod
    def is_last_change_by(path: str, token: int) -> bool: ...
    @staticmethod
    def held_mutexes() -> list[int]:
        """The address of the last robust mutex that each thread has locked."""

    @staticmethod
    def take_mutexes_again(ranges: list[tuple[int, int]], is_alone: bool) -> bool:
        """Those of them that lie in these writable maps. False while another process has one."""

@final
class ProtectedMaps:
    """Writable maps, whose stores wait for a save that has what their blocks held."""

    @staticmethod
    def watch(path: str | None) -> None:
        """Each that is made of this file from now on is protected. With no path, none is."""

    @staticmethod
    def note_read_map(path: str) -> None:
        """The engine has mapped this file for reading, on the program's behalf."""

    @staticmethod
    def note_change(path: str) -> None:
        """Ahead of one to this file. If it is mapped for reading, an output snapshot goes ahead of the next save."""

    @staticmethod
    def watch_all(is_on: bool) -> None:
        """While this is on, writable maps are protected though nothing is recording."""

    @staticmethod
    def call_before_native_forks(prepare: Callable[[], object]) -> None:
        """Those that inherit a protected map, and can have no output snapshot."""

    @staticmethod
    def expect_pythons_fork() -> None:
        """The calling thread's next fork runs Python's hooks."""

    @staticmethod
    def fence_fork() -> None:
        """From now on this child of a worker's stands still whenever its node's write lease has run out."""

    @staticmethod
    def all() -> list[tuple[int, int, int]]:
        """Each one's address and size, and the address of its alias, which is always the file's and writable."""

    @staticmethod
    def carry(path: str) -> None:
        """This work item has made that segment, and from now on takes an output snapshot whenever another has stored
        there."""

    @staticmethod
    def release(address: int) -> None: ...
    @staticmethod
    def close() -> None:
        """The next store waits for a new save."""

    @staticmethod
    def rest() -> None:
        """The same, at a point to which this thread comes in every attempt. A restored process has then caught up."""

    @staticmethod
    def note_copies(addresses: list[int]) -> None:
        """This thread's turn has begun with copies of just the maps that are there."""

    @staticmethod
    def begin_copied(address: int, shown: bytes | None, was_completed: bool) -> None:
        """The step's input log has all that the map held as the stretch began. A replay is `shown` that."""

    @staticmethod
    def begin_logged(address: int, site: int, has_views: bool, is_enough: bool) -> None:
        """Each block is recorded at `site` ahead of the first store to it. An output snapshot is taken too, unless that
        `is_enough`. If it `has_views`, the blocks that earlier attempts have stored to are shown as those found
        them."""

    @staticmethod
    def show_originals(address: int, size_bytes: int, offset: int, site: int) -> None:
        """The same in a private writable mapping, which is not protected."""

    @staticmethod
    def catch_up(is_news: bool) -> None:
        """Syncs them. If what has been stored in the views `is_news`, that goes to the files and the views end."""

    @staticmethod
    def end(is_news: bool) -> None: ...

@final
class OwnFiles:
    """The ledger of what this worker's work item has made. Native code's files enter it by themselves. Paths are
    absolute."""

    @staticmethod
    def add(path: str, *, is_tree: bool = False) -> None:
        """If it `is_tree`, all that is ever in it is the work item's too."""

    @staticmethod
    def remove(path: str) -> None: ...
    @staticmethod
    def has(path: str) -> bool: ...
    @staticmethod
    def follow_move(source: str, target: str) -> None: ...
    @staticmethod
    def paths() -> list[tuple[str, bool]]:
        """Each by the folder that it really lies in, with whether it is a tree."""

    @staticmethod
    def is_empty() -> bool: ...
    @staticmethod
    def end_task() -> None: ...
    @staticmethod
    def set_displaced(paths: dict[str, str]) -> None:
        """Has native code's uses of these paths lead to the others, while those exist, if interception is up."""

    @staticmethod
    def take_displaced() -> list[tuple[str, str]]:
        """Those that native code has displaced since last time, each with its hidden name."""

    @staticmethod
    def is_logging() -> bool:
        """Whether native code's uses of files are in the input log of the calling thread's step."""

    @staticmethod
    def set_in_transaction(is_open: bool) -> None:
        """While a database's is open, native code's changes are logged in their order."""

    @staticmethod
    def has_omitted_changes() -> bool:
        """As one ends: whether an earlier attempt had made a change in it that this one has not."""

    @staticmethod
    def suspend_logging() -> None:
        """As a claim does. It may wait for an output snapshot."""

    @staticmethod
    def set_lost(folders: dict[str, list[str]]) -> None:
        """A step fails if its native code lists one of these, or misses one of the names that it had."""

    @staticmethod
    def set_rebuilt(places: list[str]) -> None:
        """A restore has made these again, so native code's logged changes to and within them are made again too."""

    @staticmethod
    def keep_inodes(rebuilt: list[tuple[tuple[int, int], tuple[int, int]]]) -> None:
        """Native code is told the first device and inode of each pair in place of the second."""

    @staticmethod
    def find_append(path: str, size_bytes: int, data: bytes) -> int | None:
        """Where one is that was begun when the file had this size. It is mended if a power cut has torn it."""

    @staticmethod
    def keep_journal(journal: str, proof: str, is_wanted: bool) -> None:
        """Has the call that ends this rollback journal of SQLite's move it to the other name, or calls that off."""

    @staticmethod
    def take_written() -> list[str]:
        """What native code has opened for writing since last time, whoever made it."""

    @staticmethod
    def sync(paths: list[str]) -> None:
        """With their folders. Like `next_link`, it leaves this process's locks on them."""

    @staticmethod
    def read(path: str, spans: list[tuple[int, int]]) -> list[bytes]:
        """Each span is an offset and a size. It leaves this process's locks too."""

    @staticmethod
    def look(mounts: dict[str, bool], temporary: list[str]) -> None:
        """For changes to those that could be lost: on a mount that is given as private, or in a temporary folder."""

    @staticmethod
    def next_link(max_bytes: int) -> bytes:
        """Of the chain of changes. It is empty once all that the last look found has been given."""

    @staticmethod
    def begin_chain() -> None: ...
    @staticmethod
    def whole_bytes() -> int:
        """About what a new chain would take."""

    @staticmethod
    def listed_bytes() -> int:
        """The sizes of the files that the last look found."""

    @staticmethod
    def carried() -> list[str]:
        """The paths that the chain holds."""

    @staticmethod
    def entries(link: bytes) -> list[tuple[str, FileEntry | None]]:
        """Each path that it mentions, with what it leaves there."""

    @staticmethod
    def apply(link: bytes, drafts: dict[str, str]) -> None:
        """Makes its changes to each of these paths in the file that is given for that."""

@final
class Races:
    @staticmethod
    def note() -> None: ...
    @staticmethod
    def has_any() -> bool:
        """Since the task or the actor began."""

    @staticmethod
    def set_has_any(has_any: bool) -> None: ...
    @staticmethod
    def follow_thread() -> None:
        """The one that calls, which must call `end_thread` before it ends."""

    @staticmethod
    def begin_waiter() -> None:
        """The thread that calls is followed only once it makes a call."""

    @staticmethod
    def is_collecting() -> bool: ...
    @staticmethod
    def end_thread() -> None: ...
    @staticmethod
    def forget_threads() -> None: ...
    @staticmethod
    def take() -> bool:
        """Whether one has been noted since last time, or a thread that is followed has been woken."""

@final
class Nondeterminism:
    """What no replay would repeat: native code's entropy or update of a file, or an address that is given away."""

    @staticmethod
    def watch() -> None:
        """For the fork server. Native draws are noticed only on x86-64 with glibc, and only in Python's threads."""

    @staticmethod
    def prepare_interception(installed: list[str], /) -> None:
        """For the fork server, ahead of `watch`. It raises `OSError` where there can be none: see
        `crates/interpose`."""

    @staticmethod
    def forget_spelt_addresses() -> None:
        """As a task ends. Until then, any text that it has made of an address counts for `take_for_draw`."""

    @staticmethod
    def take_for_draw() -> bool:
        """Whether there is any that is unsaved. If so, the saves of changes take output snapshots along from now on."""

    @staticmethod
    def before_fork() -> None:
        """Passes the output gate."""

    @staticmethod
    def has_drawn() -> bool:
        """Whether there has been a draw that a replay would make again."""

    @staticmethod
    def has_new_draw() -> bool:
        """Whether native code has drawn entropy since the last logged change."""

    @staticmethod
    def cover_send() -> None:
        """Waits for an output snapshot, if the work item can have one."""

    @staticmethod
    def take_draw_for_print() -> bool:
        """The same since the last print."""

    @staticmethod
    def hold_send() -> None:
        """Waits as the output gate would, for a process that has no interception."""

    @staticmethod
    def start_interception() -> None:
        """For a new worker's main thread. It does nothing unless the fork server was prepared."""

    @staticmethod
    def postpone_handlers(signal: int, /) -> None:
        """Native ones then wait until they could pass the output gate. The handler of `signal` must admit them."""

    @staticmethod
    def hold_handlers(are_held: bool) -> bool:
        """Postpones libraries' handlers of signals. Returns whether they were held before."""
    @staticmethod
    def admit_signals() -> None: ...
    @staticmethod
    def trace(descriptor: int, signal: int, /) -> None:
        """Each thing that interception notes is written there, and its thread is sent the signal."""

    @staticmethod
    def set_exemption(exemption: int, /) -> int:
        """For this thread. It takes and returns one of `recording.Exemption`."""

    @staticmethod
    def exempted(function: Callable[..., Any], exemption: int, /) -> Any:
        """The same function or method, whose thread has at least that exemption while it runs."""

    @staticmethod
    def flag_next_folder_change(flags: list[str], /) -> bool:
        """Links are made at these paths before native code next changes a folder. Returns whether the last ones were
        still to be made."""

    @staticmethod
    def mark_as_recorded(descriptor: int, with_writes: bool, /) -> None:
        """Native code's reads of this file are not noted from now on, nor `with_writes` its writes."""

    @staticmethod
    def mark_as_sink(descriptor: int, /) -> None:
        """Only the engine reads what is written there, even once the process has children."""

    @staticmethod
    def mark_as_unrecorded(descriptor: int, /) -> None:
        """They are noted again."""

    @staticmethod
    def watch_id(is_users: Callable[[str], bool], /) -> None:
        """A call of `id` is nondeterminism from now on, if it is from a file of which this is true."""

    @staticmethod
    def after_threads(listener: Callable[[bool, bool, bool, bool], object], /) -> None:
        """It is called ahead of an output, if another thread has run or a file is mapped. It is told whether that is a
        reply, and whether Python's threads have raced, native ones run, or a file is mapped. It says if it acted."""

    @staticmethod
    def look_at_threads() -> None:
        """Ahead of a change to the outside."""

    @staticmethod
    def note_left_children(children: list[int], /) -> None:
        """A process that is restored without them finds them killed."""

    @staticmethod
    def has_served() -> bool: ...
    @staticmethod
    def exempt_connections() -> None:
        """What it sends on those that it has accepted waits for no output snapshots from now on."""

    @staticmethod
    def has_interception() -> bool: ...
    @staticmethod
    def count() -> int:
        """How many things interception has noted in all."""

    @staticmethod
    def cause() -> str | None:
        """The first thing that interception noted since nondeterminism was last taken, or else before that."""

    @staticmethod
    def ahead_of_outputs(take_savepoint: Callable[[], object]) -> None:
        """It is called ahead of each submission and each item, while there is nondeterminism that has not been
        taken."""

    @staticmethod
    def before_first_output(listener: Callable[[], object]) -> None:
        """It is called once, ahead of the running step's next call, item or change, if there is any."""

    @staticmethod
    def note_new_library() -> None:
        """It has only just been loaded, so none of its instructions can have run for a step."""

    @staticmethod
    def after_updates(listener: Callable[[], object]) -> None:
        """The main thread calls it between two bytecodes, when native code has updated a file and closed one."""

    @staticmethod
    def set_holds_lock(holds: bool) -> None:
        """While it does, the listener for updates hears of each file that native code closes, locks or removes."""

    @staticmethod
    def watch_thread_ids(counts: Callable[[str], bool], listener: Callable[[], object]) -> None:
        """`listener` is called whenever code in a file that `counts` asks for one of its thread's IDs."""
    @staticmethod
    def present_child(known: int) -> int:
        """The PID of the restored descendant that had this one, or else the same."""
    @staticmethod
    def note_former_pid(pid: int) -> None:
        """It then stands for this process where native code signals it, or opens a file of its in `/proc`."""

    @staticmethod
    def set_ignored(is_ignored: bool) -> bool:
        """For this thread's native draws. Returns whether they were ignored before."""

    @staticmethod
    def note() -> None: ...
    @staticmethod
    def take() -> bool:
        """Whether there has been any since last time."""

    @staticmethod
    def note_collection(phase: str, _info: object) -> None:
        """For `gc.callbacks`."""

    @staticmethod
    def take_collectors_calls() -> bool:
        """Whether a finalizer has made a call during a collection, since last time."""

    @staticmethod
    def is_noted() -> bool: ...
    @staticmethod
    def save_ahead() -> None:
        """Of a change that may rest on nondeterminism. The process may be a restored one when this returns."""

    @staticmethod
    def watch_for_secrets(is_beginning: bool) -> None: ...
    @staticmethod
    def suspend_watch(is_suspended: bool) -> None: ...
    @staticmethod
    def must_read_afresh() -> bool:
        """Whether it may have secrets, or has looked for a file in the user's `unrecorded`."""

    @staticmethod
    def may_have_secrets() -> bool:
        """Whether a thread may have read one while it was watched, since the last reply."""

    @staticmethod
    def take_at_reply() -> bool:
        """As `take`, and the files that the step has written are forgotten."""

    @staticmethod
    def take_descriptor_change() -> bool:
        """Whether the program may have opened or closed one since last time."""

    @staticmethod
    def replace_has_read(has_read: bool) -> bool:
        """Returns whether native code, in any thread, had opened a file to read it."""

    @staticmethod
    def watch_pipes(inodes: list[int]) -> None:
        """In a child, with those of the descriptors that it begins with."""

    @staticmethod
    def has_read_pipe() -> bool:
        """Whether native code has since read one of those that is a pipe or a socket, or any named pipe."""

    @staticmethod
    def written() -> list[tuple[str, bool]]:
        """The last files that the step's native code has written, and whether a replay would begin each afresh."""

    @staticmethod
    def note_image() -> None:
        """A replay will begin here: with the same addresses, and past where any file was begun afresh."""

    @staticmethod
    def cover_if_watched(path: str) -> None:
        """Ahead of an opening for writing. It waits for an output snapshot if the process watches that file by
        `inotify`."""
    @staticmethod
    def note_writer_of_image() -> None:
        """Nothing is saved or awaited ahead of this thread's calls."""
    @staticmethod
    def forget_images() -> None:
        """A replay may begin without them."""

    @staticmethod
    def look_at_results(results: Sequence[Outgoing | Failure]) -> tuple[bytes, bytes] | None:
        """Notes their addresses. If anything looks like one, returns their digests, with all such and without."""

@final
class TaskTurns:
    """One of a task's threads at a time runs its code, in an order that its input log has."""

    @staticmethod
    def are_on() -> bool: ...
    @staticmethod
    def begin(site: int, on_end: Callable[[], object]) -> None:
        """For the calling thread's step. Each thread joins at its next point."""

    @staticmethod
    def end() -> None: ...
    @staticmethod
    def forget() -> None:
        """For a fork."""

    @staticmethod
    def leave() -> None:
        """Ahead of a sleep."""

    @staticmethod
    def take() -> None:
        """Waits for the thread's next turn, if there are turns."""

    @staticmethod
    def is_waiting() -> bool: ...
    @staticmethod
    def freeze() -> bool:
        """No turn begins until `thaw`. False if the calling thread could go on without one."""

    @staticmethod
    def at_rest() -> list[int] | None:
        """The threads that wait for a turn. None if another than the calling one has it."""

    @staticmethod
    def thaw() -> None: ...

@final
class WaitMethod:
    """Stands for a lock's `acquire` or a queue's `get`. A wait that `is_programs` is a point of `TaskTurns`."""

    def __new__(
        cls, take: Any, is_busy: Any, empty: type[Exception] | None, is_programs: Callable[[], bool]
    ) -> WaitMethod: ...
    def __get__(self, thing: object, kind: type | None = None, /) -> Any: ...
    def __call__(self, /, *args: Any, **keywords: Any) -> Any: ...
    def retire(self) -> None:
        """Its task has ended."""

@final
class LockOrder:
    """Of the task with that input stream. Until `catch_up`, a replay leaves each turn to `replay(method, args)`."""

    def __new__(
        cls,
        input_stream: InputStream,
        site: int,
        room: int,
        is_users: Callable[[str], bool],
        replay: Callable[..., Any],
    ) -> LockOrder: ...
    @property
    def room(self) -> int:
        """How many more turns may be taken in order."""

    def give_up(self) -> None: ...
    def catch_up(self) -> None: ...
    def end_turn(self, was_due: bool) -> None:
        """The calling thread's. It is recorded unless it `was_due` by an earlier attempt's."""

    def follow(self, real: Any, is_lock: bool) -> Any:
        """What is to take the place of a type's `real` method."""

@final
class LastingIds:
    @staticmethod
    def keep(by_address: list[tuple[int, int]]) -> None:
        """From now on the user's code is told these `id`s, and any other that it asks for is added to them."""

    @staticmethod
    def by_address() -> list[tuple[int, int]]: ...

@final
class Variables:
    @staticmethod
    def divert_lookups(table: type) -> None:
        """Has `instance[key]` call `look_up`, for a subclass of `dict`."""

    @staticmethod
    def read(name: bytes, present: bytes | None, is_input: bool) -> bytes | None:
        """The value that this step is to see. It is recorded if it `is_input`."""

    @staticmethod
    def is_scratch(name: bytes) -> bool:
        """Whether it is a name such as TMPDIR."""

    @staticmethod
    def keep_usable(name: bytes, former: bytes, present: bytes) -> bool:
        """Whether a process can go on with the value that it had. A scratch folder that has gone is made again."""

    @staticmethod
    def settle(name: bytes) -> None:
        """For the rest of this thread's span a lookup skips `look_up`, unless there is a change or `unsettle`."""

    @staticmethod
    def unsettle() -> None: ...
    @staticmethod
    def has_shown_former() -> bool:
        """Whether a replay has been shown a value that is not this process's."""

    @staticmethod
    def note_change(name: bytes, is_programs: bool) -> None: ...

@final
class Recorder:
    """Each call is for the calling thread's step and input stream, or its input log. With none, nothing is recalled or
    recorded.

    A site is a number of 64 bits, and has entries of one kind only. See `client::Recorder`.
    """

    @staticmethod
    def is_recording() -> bool: ...
    @staticmethod
    def is_replaying() -> bool:
        """Whether the step has yet to get past all that it did in earlier attempts."""

    @staticmethod
    def has_changes_ahead() -> bool:
        """Whether an earlier attempt may have gone on from here to change the outside world."""

    @staticmethod
    def sees_marker() -> bool:
        """Whether the step keeps ending its own process, and is to find its marker as that is now."""

    @staticmethod
    def count_outputs() -> int:
        """It rises as the step makes a call or yields an item."""

    @staticmethod
    def discard_past() -> None:
        """What has not been recalled by now never will be."""

    @staticmethod
    def take_difference() -> bool:
        """Whether the call that is ending has not done just what is in its history."""
    @staticmethod
    def has_diverged() -> bool:
        """Whether a replay in this process has differed, and has gone on."""

    @staticmethod
    def note_unrecorded() -> None:
        """The process is doing something that a re-run would do again, so its tasks are never evicted."""

    @staticmethod
    def set_paused(is_paused: bool) -> bool:
        """Returns whether it was."""

    @staticmethod
    def recall(site: int) -> bytes | None: ...
    @staticmethod
    def record(site: int, entry: bytes) -> None: ...
    @staticmethod
    def discard(site: int) -> None:
        """What has yet to be recalled there never will be, by this attempt or a later one."""

    @staticmethod
    def note_lasting_change(is_logged: bool) -> None:
        """It would show if it were made twice. So a step that keeps crashing fails rather than forget it."""

    @staticmethod
    def note_first_look(path: str) -> None:
        """The step may go on from what it has found there, so no native append to that file is taken for a repeat."""

    @staticmethod
    def has_native_appends() -> bool: ...
    @staticmethod
    def note_resumable() -> None:
        """The step goes on from a file of its own, so it may forget its lasting changes after all."""

    @staticmethod
    def note_change_site(site: int) -> None:
        """Its entries say only that a change was made, and give the code nothing that it could die of."""

    @staticmethod
    def discount_input() -> None:
        """The thread's latest does not count for `watch_cache_fills`."""

    @staticmethod
    def has_inputs() -> bool:
        """Whether the thread's input stream has any, beyond those that lie aside."""

    @staticmethod
    def recall_or_record_for_append(site: int, entry: bytes) -> bytes | None: ...
    @staticmethod
    def recall_or_record_aside(site: int, entry: bytes) -> bytes | None:
        """For an input that a replay may do without, and still be as far as the attempt that read it."""

    @staticmethod
    def decide(site: int, present: bool) -> bool:
        """The answer that was recorded, or else this one."""

    @staticmethod
    def wall_ns(site: int) -> int: ...
    @staticmethod
    def seeding_site(generator: int) -> int | None:
        """Where a new seed would be recorded, if this is a moment at which the generator may be given one."""

    @staticmethod
    def is_worth_a_look() -> bool:
        """Whether the call that is ending has read any input, or may have by way of C since this was last true."""

    @staticmethod
    def save(*, waits: bool = True, has_marker: bool = False, follows_up: bool = False) -> None:
        """Sends the step's inputs so far to the log, and `waits` until they would outlive its machine."""

    @staticmethod
    def append(
        entry: tuple[int, bytes, bytes, bool] | None,
        descriptor: int,
        path: bytes,
        bytes: bytes,
        will_sync: bool,
    ) -> tuple[int, int, bytes] | int | None:
        """Saves the `entry`, and has the node make the append. Returns its position, its size and a receipt.

        The entry is a site, what to record there, what the node logs if it gives the append back, and whether the step
        has a marker. If it is given back, this is False or an `errno`. It is True if the process has gone on from an
        output snapshot meanwhile, and None if nothing was recorded or asked."""

    @staticmethod
    def may_append_unrecorded() -> bool:
        """Whether this thread belongs to no step, and `append` would take one from it that has no entry."""

    @staticmethod
    def note_unsynced(descriptor: int) -> None:
        """The worker has appended to it by itself. It is synced before any input or result leaves the process."""

    @staticmethod
    def follow_own_append() -> int:
        """As a `save` that does not wait, but it sends nothing. Returns how many bytes of inputs are unsent."""

    @staticmethod
    def has_news_for_append() -> bool:
        """Whether an append may show something that is in no log, and that the last one did not."""

    @staticmethod
    def await_appends() -> None:
        """Returns once the node has tried those that were deferred."""

    @staticmethod
    def take_deferred_outcome(descriptor: int) -> tuple[int, int, bytes] | None:
        """The same, and returns what `append` would have for the last to this file."""

    @staticmethod
    def note_synced(receipt: bytes, closes: bool) -> None:
        """The file has been synced since that append, so the log need not keep it. If the worker `closes` the file, so
        does the node, ahead of its next answer."""

    @staticmethod
    def await_node() -> None:
        """Until it has served all that the worker has sent, and that is saved. It needs no output snapshot."""

    @staticmethod
    def raise_sync_error(descriptor: int) -> None:
        """If the engine has failed to sync the file, and the program has yet to be told."""

    @staticmethod
    def doubt_new_change() -> None:
        """For one that the log lacks. If logged ones lie ahead, the work item goes on from any output snapshot in
        reserve."""

    @staticmethod
    def send() -> None:
        """As a `save` that does not wait, and that asks for no output snapshot."""

    @staticmethod
    def confirm_past(*, is_for_append: bool = False) -> None:
        """Waits until what earlier attempts recorded would outlive this machine, and for deferred appends. The node
        keeps its own in order, so another need not wait for those."""

    @staticmethod
    def is_durable() -> bool:
        """Whether the log outlives this machine."""

    @staticmethod
    def room_bytes() -> int:
        """The size of the largest input that `keep` would take now."""

    @staticmethod
    def keep(content: bytes, is_file: bool) -> str | None:
        """Has the object store keep a large input for a replay. Returns its name, to be recorded, if there is room."""

    @staticmethod
    def fetch(kept: str) -> bytes | None: ...
    @staticmethod
    def has_unsaved_inputs() -> bool: ...
    @staticmethod
    def usage() -> tuple[int, bool] | None:
        """How many bytes are yet to be logged, and whether there is a gap. None if the step has read nothing."""

    @staticmethod
    def input_stream() -> InputStream | None: ...
    @staticmethod
    def main_input_stream() -> InputStream | None:
        """Of the thread's step, even inside `unrecorded`."""

    @staticmethod
    def start_input_stream(site: int, shares_work: bool) -> InputStream | None: ...
    @staticmethod
    def enter(input_stream: InputStream | None) -> InputStream | None:
        """Returns the one that the thread was in."""

    @staticmethod
    def mount(input_log: InputLog | None) -> InputLog | None:
        """Has the thread use this input log, whatever step it acts for. Returns the one that it had."""

    @staticmethod
    def engines_reads() -> tuple[int, int]:
        """How many bytes of `/proc` the engine has read on this thread, and in how many reads."""

    @staticmethod
    def save_timeline() -> bytes: ...
    @staticmethod
    def restore_timeline(saved: bytes) -> None: ...

@final
class ClockReader:
    """`classify` gives a calling frame's site, or else None for the real time, or 0 if that is for a timeout."""

    def __new__(cls, clock: int, is_in_ns: bool, classify: Callable[[Any], int | None]) -> ClockReader: ...
    def __call__(self) -> Any: ...
    @staticmethod
    def watch_timeouts(listener: Callable[[], None]) -> None:
        """The first listener is called ahead of each such reading."""
    def at(self, site: int) -> Any: ...

@final
class GeneratorGuard:
    """Calls `claim` unless that has called `mark` in this thread's present span. As a context it also takes `lock`."""

    def __new__(cls, claim: Callable[[], None], lock: Any) -> GeneratorGuard: ...
    def __enter__(self) -> None: ...
    def __exit__(self, _kind: object, _error: object, _trace: object) -> None: ...
    def ensure(self) -> None: ...
    def mark(self) -> None: ...
    def unmark(self) -> None: ...
    def ensure_after_waits(self) -> None: ...

@final
class Sites:
    """Remembers what `work_out` has made of a frame's place in the code, of `what`, and of the depth."""

    def __new__(cls, work_out: Callable[[Any, tuple[object, ...], int], int]) -> Sites: ...
    def at(self, frame: Any, *what: object, depth: int = ...) -> int:
        """The default reaches from `os.urandom`, through `secrets` and `random`, to the code that wanted it."""

@final
class Shim:
    """Calls the function, once past the guard. It is not bound to instances, and is pickled by its `__qualname__`.

    If it `is_write`, it makes by itself each append that an `AppendRun` has a permit for."""

    def __new__(
        cls, function: Callable[..., Any], guard: GeneratorGuard | None = None, *, is_write: bool = False
    ) -> Shim: ...
    def __call__(self, *args: Any, **keywords: Any) -> Any: ...

@final
class AppendRun:
    """Defers the appends of one descriptor. See `node_appends.begin_run`."""

    def __new__(
        cls, descriptor: int, paths: tuple[str, str], sites: tuple[int, int], file: tuple[bytes, int, bool], end: int
    ) -> AppendRun: ...
    def may_defer(self, size_bytes: int) -> bool: ...
    def defer(self, data: bytes, has_marker: bool | None) -> bool:
        """With None it has no entry. False if it is to be waited for after all."""

    def permit(self, has_entry: bool) -> None:
        """The last one needed nothing else, so those like it may do without Python."""

    @staticmethod
    def revoke_permits() -> None: ...
    def end(self) -> None: ...
    def take_news(self) -> tuple[int, int, tuple[InputStream, int] | None]:
        """The bytes deferred since, with entries and without. Then who made the last with an entry, and its end."""

    @staticmethod
    def take_lines() -> list[tuple[str, bytes, int, int, bytes, list[int]]]:
        """What the work item has deferred to logs since: the path, the pickled disk, the inode, a position, the bytes,
        and where among those one write ends and the next begins."""

    @staticmethod
    def take_files(input_stream: InputStream) -> list[str]:
        """Those to which its step has appended without Python. From now on that step's first to any file needs it."""

    @staticmethod
    def count_without_python() -> int:
        """Of the thread's step, by the thread that has taken that."""

@final
class Caller:
    """What can be done about a submission besides waiting for it. See `client::Caller`."""

    def __new__(cls, session: Session) -> Caller: ...
    def cancel(self, ref: ObjectRef[Any], force: bool, recursive: bool) -> None: ...
    def keep_gpus(self, former: list[int]) -> list[int]:
        """Returns all of the node's GPUs, and first those that this actor then has."""

    def lack_of_room(self, size_bytes: int) -> str | None:
        """Why the thread's step is not to use an input of this size, if it is not. It may wait for room first."""

    def is_next_in_history(self, template: Template, args: Outgoing) -> bool:
        """Whether the thread is replaying, and made this submission next of those to the same callee."""

    def is_call(self, ref: ObjectRef[Any]) -> bool: ...
    def consume(self, result: ObjectRef[Any], count: int | None) -> None:
        """With None, the producer never waits for its reader again."""

    def begin_get(self, ref: ObjectRef[Any]) -> int:
        """Returns a ticket, which `next_arrivals` gives back with the value."""

    def next_arrivals(self) -> list[tuple[int, Incoming | BaseException]]: ...

def replace_signal_handler(number: int, handler: Callable[..., object]) -> None:
    """As `signal.signal`, but it leaves the kernel's action as it is."""

@final
class Gate:
    """Holds a worker's outputs back for output snapshots of its process. See `client::Gate`.

    `capture_image` and `OutputSnapshotter.take` take one as `gated=(gate, changes)`, and decline if there have been
    more `changes`. `send` or `give_up` must follow. A restored process has taken over the session at the front of its
    note.
    """

    def __new__(cls, session: Session) -> Gate: ...
    @property
    def changes(self) -> int:
        """How many logged changes to the outside have been announced."""

    def arm(self) -> None:
        """From the next output on, each waits for an output snapshot."""

    def open(self) -> None:
        """Lets all outputs out without an output snapshot until `arm`."""

    def open_for_exit(self) -> None:
        """As `open`, but the last output snapshot stays good unless the history goes on after all."""
    def open_past_reserve(self) -> None:
        """The same, but an output snapshot in reserve stays there until a step makes an output."""

    def pass_inexact(self, reason: str) -> None:
        """Lets out all that is held with no output snapshot. If that has an output, its node saves the reason and
        warns."""
    def forgo_output_snapshot(self, reason: str) -> bool:
        """Whether all that is held can do without the output snapshot which has failed. If so, nothing waits for that
        any more."""
    def report_obstacle(self, reason: str) -> None:
        """The node fails the steps that are running, and then ends this worker."""
    def is_closed(self) -> bool:
        """Whether even inputs and turns wait for the next output snapshot."""
    def is_quiet(self) -> bool:
        """Whether a step is running, and an output snapshot of this moment would go with no call, item or reply."""
    def give_up(self) -> None:
        """On the output snapshot that has been taken, if any. Its outputs go on waiting."""

    def await_need(self, rest_s: float, delay_s: float) -> bool:
        """Returns once an output snapshot is wanted, and whether the node has a chain for it. Running steps first get
        `rest_s`."""

    def settle(self, *, is_thorough: bool = False) -> None:
        """Returns once no output is held, or if it `is_thorough` no request at all."""

    def cover(self, waits: bool) -> None:
        """Has an output snapshot taken. If it `waits`, that has then been saved, or else the chain is known to be
        behind."""

    def is_awaited(self) -> bool:
        """Whether a thread may be waiting for the output snapshot that is due."""

    def want_output_snapshot(self) -> None:
        """Has one taken soon, even if no output needs it."""

    def forget_pins(self) -> None:
        """The next delta does not follow the last output snapshot, so it must read all the stored values that are in
        use."""

    def pass_repeat(self) -> bool:
        """If the next output is expected to be one that the log has already, lets that out and returns true."""

    def send(self, link: Outgoing, *, is_base: bool, is_reserve: bool, is_optional: bool) -> bool:
        """Returns whether the node keeps it. The outputs leave either way."""

    def take_deltas(self) -> list[Any]:
        """For a worker that is to restore a chain."""

@final
class Capturer:
    """A worker's side of savepoints and of images of its process. See `client::Capturer`."""

    def __new__(cls, session: Session) -> Capturer: ...
    @property
    def saves(self) -> bool:
        """Whether the cluster saves anything."""

    @property
    def dropped_bytes(self) -> int:
        """Of all the large values that it has read or put, and has no refs to any more."""

    @property
    def made(self) -> int:
        """How many things the session has named."""

    def on_long_step(self, listener: Callable[[], None]) -> None:
        """It is called between two of the main thread's bytecodes, now and then, while a nondeterministic step is
        long."""

    def remind(self) -> None:
        """Has the main thread call the listener of `on_long_step` soon."""

    def put_off_reminders(self, seconds: float) -> None:
        """Those calls, for the step that is running."""

    def cursor(self) -> bytes | None:
        """Where the inputs of the thread's step stand. None while it has yet to get past its history."""

    def begin(self, *, is_in_step: bool, is_unrepeatable: bool) -> None:
        """The state has just been captured. `end` must follow, and nothing may be under way."""

    def name_base(self) -> ObjectRef[Any]: ...
    def find_reference(self, kind: bytes, proposed: ObjectRef[Any]) -> ObjectRef[Any] | None:
        """The base that processes of this kind share, which may be `proposed`. None while it is being made."""

    def end(self, state: Outgoing | None, base: tuple[ObjectRef[Any], Outgoing] | None) -> None: ...
    def is_under_way(self) -> bool: ...
    def was_kept(self) -> bool: ...
    def report_unfit(self, fit: str | None = None) -> None: ...
    def await_resumed(self, step: bytes, cursor: bytes) -> Run | None:
        """Says that a savepoint has been loaded, and takes the next order if it is to go on with that step."""

    def suspend(self) -> Holdings:
        """Before an image is taken. `carry_on` must follow, or in a restored process `take_over`."""

    def carry_on(self) -> None: ...
    def hand_over(self) -> tuple[bytes, list[int]]:
        """Before an image is restored. If that fails, `carry_on` must follow."""

    def take_over(self, handover: bytes, descriptors: list[int]) -> None: ...

@final
class Holdings:
    """What an image must know of the session. All that it refers to is kept for as long as this is."""

    @property
    def descriptors(self) -> list[int]: ...
    @property
    def ranges(self) -> list[tuple[int, int]]: ...
    def refs(self) -> list[ObjectRef[Any]]: ...

def watch_cache_fills(listener: Callable[[Any, Any, bool], object]) -> None:
    """It is given a `functools.cache`, a new result, and whether any input was read for that."""

def hash_none_by_constant() -> None: ...
def find_objects(is_wanted: Callable[[type], bool]) -> list[Any]:
    """All that anything leads to, and whose classes are wanted."""

def hash_by_number(object: object) -> int:
    """What the hash of a plain object would be, had its class not been given a `__hash__` of its own."""

def number_plain_objects(older: list[Any]) -> None:
    """Has instances of the classes that are made from now on hashed by a number that a replay repeats."""

def continue_cpu_clocks(process_ns: int, thread_ns: int) -> None:
    """Has `time.process_time` and the main thread's `time.thread_time` go on from these."""

@final
class TaskContext:
    """What a worker says and hears in the middle of its steps, which go by `Run.id`. See `client::TaskContext`."""

    def __new__(cls, session: Session) -> TaskContext: ...
    def on_cancel(self, listener: Callable[[bytes], None]) -> None:
        """The listener is called on a thread of its own."""

    def is_cancelled(self, step: bytes | None = None) -> bool: ...
    def note_cancelled(self, step: bytes) -> None:
        """It counts as that from now on, though the node has not said so."""
    def report_interruption(self, step: bytes) -> None:
        """It is about to get its exception, and its cancellation is not to reach what it submits after that."""
    def is_to_unwind(self, step: bytes) -> bool:
        """See `protocol::session::Unwind`, for this and the next three."""
    def may_undo(self, step: bytes) -> bool: ...
    def is_last_unwinding(self, step: bytes) -> bool: ...
    def holds_dropped_actors(self, step: bytes) -> bool: ...
    def is_any_step_behind(self) -> bool:
        """Whether any that has been taken has yet to repeat an output."""
    def count_outputs(self, step: bytes) -> int:
        """The calls and the items that its own thread has made in this session."""
    def end_reads(self, step: bytes) -> None:
        """Each `get` and `wait` that it is in raises."""
    def take_saved_items(self, step: bytes) -> list[tuple[int, bytes]]:
        """The place and the fingerprint of each item that earlier attempts yielded, unless they are too many."""
    def act_for(self, step: bytes | None) -> None: ...
    def begin_background(self, driver: str) -> bytes:
        """Returns what an actor's thread is to `act_for` outside its steps. That has a history of what it made."""

    def yield_item(self, index: int, item: Outgoing | None, so_far: bytes | None) -> bytes: ...
    def receipt(self, step: bytes, index: int) -> ObjectRef[None]: ...
    def withdraw(self) -> None: ...
    def note_turn(self, entry: bytes, is_urgent: bool) -> None: ...
    def note_inputs(self, input_log: InputLog) -> int:
        """Adds its news to the turns, and returns the size of that entry."""

    def announce(self) -> None:
        """The call of a concurrent actor for which the thread acts is about to run."""
    @staticmethod
    def say_last_words() -> None:
        """Tells the node that the calling thread is about to end the process."""
    @staticmethod
    def explain_end_of(group: int) -> None:
        """The process is about to signal this group, so its leader's end is no sign of a shutdown."""
    @staticmethod
    def set_outside_history(is_outside: bool) -> None:
        """While it is, a crash is not blamed on what the step has read."""
    def report_restored(self) -> None: ...
    def wake(self) -> None:
        """Has `Session.next_order` give None, ahead of any order."""

    def report_unsure(self) -> None: ...
    def report_unrepeatable(self) -> None:
        """Has the results of the thread's task copied, however cheap they would be to recompute."""

    def report_cancellation(self) -> None:
        """The task's replay has read one."""

    def report_read_afresh(self) -> None:
        """The task fails if its replay differs from now on, unless it has an output snapshot in reserve or has asked to
        go on."""

    def report_doubt(self) -> None:
        """Has the work item go on from the output snapshot that it has in reserve, if any. This process is then heard
        no more."""

    def report_divergence(self, reason: str) -> None:
        """Says that the replay of this thread's step is not faithful. `reason` is a clause: "data.csv has changed"."""

    def report_repeat(self, reason: str) -> None:
        """Fails this thread's step if it is open, and has not asked to go on. Use `notices.refuse`."""

    def report_error(self, function: str, cause: str, traceback: str) -> None:
        """Tells the node, for those who watch it."""

    def keep_recording(self, name: str) -> None:
        """This thread's step has raised. Its node keeps what it would take to run it again, for `upwell replay`."""

    def expect_shutdown_hook(self) -> None: ...
    def report_outdated(self) -> None: ...
    def report_preparing(self) -> None: ...
    def report_stale_look(self) -> None: ...
    def retire(self) -> None: ...

@final
class Tracer:
    """Traces the thread that made it, at the word of any other, for as long as that thread lives."""

    def start(self, callback: Callable[[FrameType, bool], None], sought: tuple[int, Any] | None) -> bool:
        """False if this Python cannot. The callback is given a frame, and whether that is only just being entered.

        It is called before each instruction of the frames that have `f_trace_opcodes`. If a place is `sought`, which is
        an offset and some variables with their values, then only there, and as each frame is entered.
        """

    def stop(self) -> None: ...

@final
class Session:
    """A process has at most one open session. In a forked child it is inert: it sends nothing, and calls raise."""

    @staticmethod
    def driver(address: str) -> Session:
        """Connects, and from then on reconnects as needed. `ConnectionError` if nothing answers within seconds."""

    @staticmethod
    def worker(socket: str, variables: int) -> Session:
        """Connects to the node's Unix socket, as a worker that was asked for with these variables."""

    @property
    def node_id(self) -> str:
        """The node that this process is attached to now, in hex."""

    def inherit_refs(self, parent: Session, /) -> None:
        """Lets a forked process use the refs that it has from its parent, whose session was on the same cluster."""

    @property
    def contacts(self) -> list[str]:
        """Endpoints by which another driver can find this one's cluster now."""

    @property
    def caller_id(self) -> str:
        """In hex. A driver's equals `Run.driver` of its work."""

    def close(self) -> None:
        """Sends what is pending and says goodbye, without hanging on a dead cluster. Blocked calls raise."""

    def submit(
        self, template: Template, args: Outgoing, needs: Sequence[ObjectRef[Any]], reaches_actors: bool = False
    ) -> Any:
        """Submits, and waits for whatever the rules ask: an identity, a save, or nothing (implied, or in a batch).

        `needs` are the top-level ref arguments, and may repeat. Large `args` are put, unseen by both ends' Python.
        A task or a call gives None, a ref or a list of refs, for 0, 1 or more returns. An actor gives
        (actor, claim), where the claim is None unless it has a name.
        """

    def put(self, payload: Outgoing) -> ObjectRef[Any]:
        """Waits as `submit` does."""

    def put_code(self, payload: Outgoing) -> ObjectRef[Any]:
        """Puts on the lease, whatever the current step, and does not wait: what uses it comes later in the log."""

    def lend_to_child(self) -> object:
        """Call before a fork. What is on loan now stays so for as long as any process has what this returns."""

    def begin_batch(self) -> None:
        """Until the matching `end_batch`, this thread's submissions and puts stream out without awaiting a save."""

    def end_batch(self) -> None:
        """Batches nest. Each end waits for the save that the submissions so far would have waited for."""

    @overload
    def get(self, refs: list[ObjectRef[Any]], timeout_s: None) -> list[Incoming]: ...
    @overload
    def get(self, refs: list[ObjectRef[Any]], timeout_s: float | None) -> list[Incoming] | None:
        """None if the time runs out. `refs` may repeat, but is not empty. `TypeError` if an item is not a ref."""

    def get_one(self, ref: ObjectRef[Any]) -> Incoming: ...
    def wait(
        self, refs: list[ObjectRef[Any]], count: int, timeout_s: float | None
    ) -> tuple[list[ObjectRef[Any]], list[ObjectRef[Any]]]:
        """(ready, the rest), each in the order given. `TypeError` if an item is not a ref; `ValueError` if repeated."""

    def kill(self, actor: ObjectRef[Any], restart: bool) -> ObjectRef[Any]:
        """Submits a kill, and returns its result."""

    def lookup(self, key: str) -> tuple[ObjectRef[Any], bytes] | Failure:
        """Submits a lookup, gets its result and holds the actor. Returns the actor and its name's handle."""

    def ping(self, actor: ObjectRef[Any]) -> Failure | None:
        """What a call would fail with at once, if anything. It waits for no call, nor for the constructor.

        It is also `ActorDied` while this node's hold on the actor is yet to be confirmed.
        """

    def list_names(self, prefix: str) -> list[str] | Failure: ...
    def group_layout(self, group: ObjectRef[Any]) -> list[str | None] | Failure:
        """The node of each bundle, where it has one."""

    def members(self) -> list[dict[str, Any]]:
        """As `describe`, but it asks no other node, so `free` means nothing."""

    def describe(self) -> list[dict[str, Any]]:
        """One dict a node: `id` (hex), `alive`, `host`, `port`, `machine`, `labels`, `resources` and `free`.

        The last two are as in a `Template`.
        """

    def next_notices(self) -> list[tuple[Literal["stdout", "stderr", "warning", "event"], str, str]] | None:
        """Blocks until there are notices, as (stream, source, text). None once the session is closed and drained.

        A driver keeps one thread here. So that replies need no hand-off between threads, it reads the socket only
        while no other thread has for some milliseconds.
        """

    def next_order(self) -> Run | Restore | Checkpoint | PastTurns | ShutdownHook | None:
        """One thread takes all the orders. `SessionLost` once the node has hung up.

        A thread that waits here leaves the socket to threads that have steps, so that their gets need no hand-off.
        """

    def finish(
        self, results: list[Outgoing | Failure], checkpoint: Outgoing | None, digest_of: Outgoing | None
    ) -> None:
        """Ends this thread's step, and any batch left open, without waiting.

        A call's digest is that of `digest_of` if given, and else of `results`. If `Run.finished`, the results are
        digested but not sent.
        """

    def checkpoint(self, state: Outgoing | None) -> None:
        """Answers a `Checkpoint`. Checkpoints are never compared, so their bytes may be hashed as they are."""

    def exit(self, reason: str) -> NoReturn:
        """Ends this worker's actor for good, within the thread's step if it has one, and then the process.

        It waits for the node to hang up first, so that the exit is not taken for a crash.
        """

    def name_program(self, name: str) -> None:
        """Tells watchers what this driver's program is called."""

    def run_ahead(self) -> None:
        """From now on this process's submissions and puts are provisional, and so are those of all its work items."""

    @property
    def runs_ahead(self) -> bool:
        """Whether the calling thread's program runs ahead of the log."""

    def flush(self) -> None:
        """Waits until all that this process has sent is saved."""

    def warn_once(self, driver: str, key: str, text: str) -> None:
        """Gives a program a warning that survives failures, unless any process has given it one with this key."""

    def offer_source(self, driver: str, key: str, source: bytes | None) -> list[tuple[str, bytes]] | Failure:
        """It becomes the program's, unless that has one with this key. Returns all whose keys begin with this one.

        The question enters no history.
        """

    def list_warnings(self, driver: str) -> list[tuple[str, str]] | Failure:
        """The key and text of each such warning that the driver's program has had, oldest first."""

    def notify(
        self, driver: str, stream: Literal["stdout", "stderr", "warning", "event"], source: str, text: str
    ) -> None:
        """Sends a notice at once. An event is for the driver's library, and its source is its topic."""

    def print(
        self,
        driver: str,
        stream: Literal["stdout", "stderr", "event"],
        source: str,
        text: str,
        needs_output_snapshot: bool,
    ) -> None:
        """The same for what a worker's code has written. It is shown once all that the worker knows is saved."""

@final
class Spooler:
    """A thread that copies two pipes, which must not block, to two files. It needs no interpreter."""

    own_descriptors: list[int]

    def __new__(cls, descriptors: Sequence[tuple[int, int]]) -> Spooler: ...
    def stop(self) -> None:
        """Returns once all that was in the pipes is in the files."""

    @staticmethod
    def keep_tails(streams: list[tuple[int, int, int]]) -> None:
        """Each is a pipe, its file and an offset. Output snapshots hold all that follows that, until `take_tails`."""
    @staticmethod
    def take_tails() -> list[bytes]: ...
    @staticmethod
    def listen_for_faults() -> None:
        """If this process comes to run a script, and crashes, the end of its output is sent to its follower."""

    @staticmethod
    def guard(descriptors: Sequence[int]) -> None:
        """The C library then passes over these, and no others, when it is to close or replace them in this process."""

    def prepare_ending(
        self,
        session: Session,
        step: bytes,
        follower: tuple[str, str],
        offsets: Sequence[int],
        result: Outgoing,
        checkpoint: Outgoing | None,
    ) -> None:
        """How the step is finished, by `end_script`, by C's `exit` or `_exit`, or by a signal of its own.

        The buffers of `result` are then replaced by the status, as one byte, and by each file from its offset on.
        The node is told too, in case the process ends some other way. `follower` is a driver and a topic.
        """

    @staticmethod
    def note_default_action(signal: int) -> None:
        """The script has taken away its handler, and with it the trap."""

    @staticmethod
    def note_handler(signal: int) -> None:
        """Python has set one. From now on it is noted who sends that signal."""
    @staticmethod
    def has_heard_stranger() -> bool:
        """Whether a handler has been given a request to end from outside the work item."""
    @staticmethod
    def has_default_action(signal: int) -> bool:
        """By the kernel, which also knows of the handlers of native code."""

    @staticmethod
    def end_script(status: int, is_orderly: bool) -> NoReturn:
        """Finalises the interpreter first if `is_orderly`."""

class SnapshotDeclined(RuntimeError):
    """No image was made. The message says what the process has that cannot be carried."""

    is_passing: bool
    """Whether it was only a mishap, so that another attempt may well succeed."""
    is_final: bool
    """Whether the machine or a GPU rules out every image."""
    mapping: str | None
    """The name of the one that was in the way."""

class ImageRefused(RuntimeError):
    """The image is damaged, lacks an earlier one, or does not fit this machine. The process is as it was."""

@final
class Written:
    """An image that is complete."""

    id: bytes
    needs: list[bytes]
    """The IDs of the earlier images whose pages it uses."""
    index: bytes
    """What a later capture is given, in order to be a delta against this one."""
    requirements: bytes
    size: int
    memory_bytes: int
    cpu_s: float
    """Of its writer."""

def links_of(delta: Any) -> list[bytes] | None:
    """The digest of the image or the delta that it follows, and its own."""

def have_same_needs(one: bytes, other: bytes) -> bool:
    """Whether the same machines would do for both requirements."""

@final
class ImageWriter:
    """The process that is writing an image. It is killed if this is dropped, or if the thread that captured ends."""

    pause_s: float
    awaits_reference: bool

    def fileno(self) -> int:
        """Readable once it has finished. A capture made meanwhile must be told to leave it."""

    def give_reference(self, image: Buffer) -> None:
        """If it `awaits_reference`, it stores only what differs from this whole image of a sibling."""

    def poll(self) -> Written | None: ...
    def wait(self) -> Written:
        """The outcome can be taken once. It may raise `SnapshotDeclined`."""

@final
class Resumed:
    """What `restore_image` passed on."""

    note: bytes
    fds: list[int]
    attachments: list[bytes]
    """Of each delta of the chain, in order."""

@final
class Delta:
    """What an output snapshot has written, and what that cost."""

    size: int
    has_new_needs: bool
    pause_s: float
    stopping_s: float
    survey_s: float
    pages_s: float
    compared_pages: int
    changed_pages: int

@final
class OutputSnapshotter:
    """Makes a chain of deltas that begins at an image of this process. Only one thread may use it at a time."""

    has_base: bool
    chain_bytes: int
    requirements: bytes | None

    def __new__(cls, *, compares_all: bool = False) -> OutputSnapshotter: ...
    def begin(self, indexes: Sequence[Buffer]) -> None:
        """At the first of these images, however long ago that was captured. The rest are its `needs`.

        It may be a sibling's. Given more than the index of a whole one, the first delta has differences from it.
        """

    def take(self, attachment: bytes = ..., *, gated: Any = None, **options: Any) -> Delta | Resumed:
        """Finds what has changed since the last. It returns again in each process that is restored from that.

        The options are those of `capture_image`. `unchanged_ranges` are `copy_ranges` that it need not read again.
        """

    def __buffer__(self, flags: int, /) -> memoryview:
        """Its last delta, in memory that no output snapshot holds. A view must be released before the next."""

    def __release_buffer__(self, view: memoryview, /) -> None: ...
    def end(self) -> None: ...

def release_restored_threads() -> None:
    """In a restored worker, the other threads can call no function and touch no file until this is called."""

def seal(node: str, contents: Buffer) -> bytes:
    """Encrypts a buffer in place, and returns its label. `node` is the name of the node's socket."""

def unseal(node: str, label: bytes, sealed: Buffer, contents: Buffer) -> bool:
    """Fills `contents`, unless the node lacks the key."""

def capture_image(
    out_fd: int,
    *,
    earlier: Sequence[Buffer] = ...,
    gated: Any = None,
    **options: Any,
) -> ImageWriter | Resumed:
    """Starts writing an image of this process to an empty file. It returns again in each process restored from that.

    There `inherit_fds` are the restoring process's, and `leave_fds` can only be closed. Threads whose names begin with
    any of `leave_threads` are gone. Mappings whose paths contain any of `leave_mappings` cannot be read, but for the
    `copy_ranges` (address and length), which must not change until the image is written. All else is as it was.
    The caller takes the locks of `locked_fds` again, and answers for what the mappings of `updated_files` then show.
    If it `carries_sockets`, listeners are bound again and connections are reset. So it is with the inodes of
    `carried_sockets`. The dictionary `frames` is given each thread's top frame, as of the pause.
    """

def claim_file(path: str, *, is_mapped: bool = False, ownership: int | None = None) -> int:
    """Has each change that this process makes to the file or its journals noted on the file. Returns the ownership.

    A new one begins whenever something else has changed them, unless one is given.
    """

def keep_claims(paths: list[str]) -> None:
    """Changes to any others are no longer noted."""

def take_brief_locks() -> list[tuple[str, bool]]:
    """The files that native code has locked whole since this was last asked, and whether each was by `flock`."""

def has_only_changes_of(path: str, ownership: int) -> bool:
    """Whether the file and its journals are empty, or as the process that had this ownership left them."""

def exit_as_c_does() -> None:
    """Ends the process after the exit handlers of its libraries, by which HDF5 finishes its files."""

def run_c_exit_handlers() -> None:
    """The same handlers, for a process that must then tell its node that it ends."""

def memory_file(name: str) -> int:
    """As `os.memfd_create`, which conda-forge's Python lacks."""

@final
class OpenDescriptor:
    number: int
    path: str
    flags: int
    is_file: bool
    identity: tuple[int, int]

def open_descriptors() -> list[OpenDescriptor]:
    """It keeps the interpreter's lock."""

def read_without_yielding(path: str) -> bytes:
    """It keeps the interpreter's lock, so no output snapshot finds the file open, and no fork inherits it."""

def birth_ns(fd: int) -> int | None: ...
def inode_of(descriptor: int) -> int | None: ...
def image_index(image: Buffer) -> Written: ...
def image_lacks(requirements: bytes, substitutes: Sequence[tuple[str, str]] = ...) -> list[str]:
    """Names each thing that this machine would need in order to restore the image, and has not."""

def image_libraries(requirements: bytes) -> list[os.PathLike[str]]:
    """The programs and libraries that the image does not carry."""

def is_library_of_image(requirements: bytes, library: os.PathLike[str], copy: os.PathLike[str]) -> bool:
    """Whether `copy` holds what the image knows as `library`."""

def cache_libraries(requirements: bytes) -> None:
    """Copies the image's libraries, so that this machine can still restore it once they have been upgraded."""

def try_image(images: Sequence[Buffer], deltas: Sequence[Buffer] = ..., *, is_on_disk: bool = False) -> float:
    """Restores the first image in a fork, which ends before its own code would run. Gives the CPU seconds taken."""

def restore_image(
    images: Sequence[Buffer],
    note: bytes = ...,
    pass_fds: Sequence[int] = ...,
    substitutes: Sequence[tuple[str, str]] = ...,
    deltas: Sequence[Buffer] = ...,
) -> NoReturn:
    """Turns this process, which must have one thread, into that of the first image. The rest are its `needs`."""
