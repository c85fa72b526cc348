# Bug R6: fixed.
"""Three pieces of correct Python raise in a task, with no fault: a hardened SQLite schema, the signature of
`datetime.now`, and an asyncio task that is given the running context. Each should do as it does in plain Python."""

from tools.tallies import *

import asyncio
import contextvars
import datetime
import inspect
import sqlite3


def hardened_schema():
    database = sqlite3.connect(":memory:")
    database.executescript("pragma trusted_schema = off; create table users (name, salt default (randomblob(8)))")
    database.execute("insert into users (name) values ('a')")
    return database.execute("select length(salt) from users").fetchone()[0]


def default_factory():
    return list(inspect.signature(datetime.datetime.now).parameters)


def shared_context():
    context = contextvars.copy_context()

    async def parent():
        return await asyncio.create_task(asyncio.sleep(0, "done"), context=context)

    with asyncio.Runner() as runner:
        return runner.run(parent(), context=context)


def main():
    start(1)
    pieces = hardened_schema, default_factory, shared_context
    return differs(
        [piece() if CONTROL else answer(ray.remote(piece).remote()) for piece in pieces], [8, ["tz"], "done"]
    )


run(main)
