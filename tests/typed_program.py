"""Never run: `make lint` checks its types. Each `ignore` marks a mistake, and fails the check if it is not caught."""

from collections.abc import Iterator

from typing_extensions import assert_type

import upwell
from upwell import ObjectRef, ObjectRefGenerator
from upwell.actor import ActorHandle


@upwell.remote
def repeat(text: str, times: int = 2, *, between: str = "") -> str:
    return between.join([text] * times)


@upwell.remote(num_cpus=2)
def count(limit: int) -> Iterator[int]:
    yield from range(limit)


@upwell.remote(num_returns=2)
def split(number: int) -> tuple[int, int]:
    return divmod(number, 10)


def tasks() -> None:
    assert_type(upwell.get(repeat.remote("a", between="-")), str)
    assert_type(upwell.get([repeat.options(num_cpus=0).remote(text="a", times=3)]), list[str])
    assert_type(repeat.remote(repeat.remote("a"), upwell.put(2), between="-"), ObjectRef[str])
    assert_type(count.remote(3), ObjectRefGenerator[int])
    _tens, _ones = split.remote(42)
    repeat.remote(1)  # type: ignore[call-overload]
    repeat.remote(upwell.put(1))  # type: ignore[arg-type]
    repeat.options(num_cpus=0).remote("a", among="-")  # type: ignore[call-overload]


@upwell.remote(num_cpus=1)
class Account:
    def __init__(self, balance: float = 0) -> None:
        self.balance = balance

    def add(self, amount: float) -> float:
        self.balance += amount
        return self.balance

    async def name(self) -> str:
        return "savings"

    @upwell.method(num_returns=2)
    def halves(self) -> tuple[float, float]:
        return self.balance / 2, self.balance / 2


class Plain:
    def __init__(self, size: int) -> None:
        self.size = size

    def sizes(self) -> Iterator[int]:
        yield self.size


def actors() -> None:
    account = Account.options(name="mine").remote(balance=1)
    assert_type(account, ActorHandle[Account])
    assert_type(upwell.get(account.add.remote(account.add.remote(1))), float)
    assert_type(account.name.options(max_task_retries=1).remote(), ObjectRef[str])
    assert_type(upwell.remote(Plain).remote(3).sizes.remote(), ObjectRefGenerator[int])
    _mine, _yours = account.halves.remote()
    Account.remote("much")  # type: ignore[call-overload]
    upwell.remote(Plain).remote()  # type: ignore[call-overload]
    account.add.remote("more")  # type: ignore[call-overload]
    account.subtract.remote(1)  # type: ignore[misc]
