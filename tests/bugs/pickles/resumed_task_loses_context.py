# Bug K6: fixed.
"""A background task sets a `ContextVar` for its tenant, and then serves a queue. The recovered task has an empty
context, and bills the default tenant. It should bill its own."""

import asyncio

from harness import *
from tools.checkpoints import *

module(
    "tenants",
    """
    import contextvars

    _current = contextvars.ContextVar("tenant", default="nobody")


    def enter(name):
        _current.set(name)


    def current():
        return _current.get()
""",
)
import tenants


@ray.remote
class Billing:
    def __init__(self):
        self.orders, self.bills = asyncio.Queue(), []

    async def serve(self, tenant):
        tenants.enter(tenant)
        while True:
            amount = await self.orders.get()
            self.bills.append((tenants.current(), amount))

    async def open(self, tenant):
        self.server = asyncio.create_task(self.serve(tenant))

    async def order(self, amount):
        self.orders.put_nowait(amount)
        await asyncio.sleep(0.2)
        return self.bills[-1]

    async def work(self):
        return sum(range(3_000_000))


def main():
    start()
    billing = Billing.remote()
    get(billing.open.remote("shop"))
    assert get(billing.order.remote(1)) == ("shop", 1)
    keep_busy(billing)
    lose("Billing")
    return differs(answer(billing.order.remote(2)), ("shop", 2))


run(main)
