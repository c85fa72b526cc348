"""SQLite's temporary tables die with their connection, and a replay fills them again.

What a statement copied to one from the file's tables may have changed there since, so those rows are logged.
"""

from __future__ import annotations

import _sqlite3
import contextlib
from typing import Any, NamedTuple

from upwell._worker.effects.sqlite.own_queries import query, quoted

_FIRST_ROW = -(1 << 63)
_LITERAL = """case typeof({0}) when 'text' then 'cast(x''' || hex({0}) || ''' as text)'
    when 'real' then replace(quote({0}), 'Inf', '9e999') else quote({0}) end"""
"""`quote` alone ends a text at a NUL, and gives an infinity as a word that SQL does not know."""


class Rows(NamedTuple):
    table: str
    definition: str
    columns: str
    condition: str
    """Says which rows of the table these are."""
    rows: list[bytes]
    """As SQL, so that no converter of the user's sees them."""
    database: str = "temp"

    @property
    def place(self) -> str:
        return f"{self.database}.{self.table}"


def _definition_of(connection: Any, database: str, table: str) -> str | None:
    text = (
        f"select cast(name as blob), cast(sql as blob) from {database}.sqlite_master where type = 'table' and rootpage"
    )
    return next((sql.decode() for name, sql in query(connection, text) if quoted(name) == table), None)


def _columns_of(connection: Any, database: str, table: str) -> list[str]:
    return [quoted(it[1]) for it in query(connection, f"pragma {database}.table_info({table})")]


def _describe(connection: Any, tables: list[tuple[str, str]]) -> list[Rows]:
    """Those that are there, with no rows as yet."""
    described = []
    for database, table in ((quoted(database), quoted(name)) for database, name in tables):
        if definition := _definition_of(connection, database, table):
            columns = ["rowid"] * _has_row_numbers(connection, f"{database}.{table}")
            columns += _columns_of(connection, database, table)
            described.append(Rows(table, definition, "\0".join(columns), "1", [], database))
    return described


def _has_row_numbers(connection: Any, place: str) -> bool:
    try:
        query(connection, f"select rowid from {place} limit 0")
    except _sqlite3.OperationalError:
        return False
    return True


def last_rows(connection: Any, tables: list[tuple[str, str]]) -> dict[str, tuple[int, int]]:
    """Ahead of a statement that inserts: the last row of each, and how many it has."""
    with contextlib.suppress(_sqlite3.Error, ValueError):
        places = [it.place for it in _describe(connection, tables)]
        text = "select (select coalesce(max(rowid), {1}) from {0}), (select count(*) from {0})"
        return {place: query(connection, text.format(place, _FIRST_ROW))[0] for place in places}
    return {}


def copy(
    connection: Any, tables: list[tuple[str, str]], last: dict[str, tuple[int, int]], changes: int, max_rows: int
) -> list[Rows]:
    """After the statement. If all that it has changed are rows beyond the `last`, only those."""

    def count(source: str) -> int:
        return int(query(connection, f"select count(*) from {source}")[0][0])

    conditions = {place: f"rowid > {row}" for place, (row, _) in last.items()}
    beyond = sum(count(f"{place} where {condition}") for place, condition in conditions.items())
    if not beyond == changes == sum(count(place) - before for place, (_, before) in last.items()):
        conditions = {}
    described = (it._replace(condition=conditions.get(it.place, "1")) for it in _describe(connection, tables))
    return [it._replace(rows=_read(connection, it, max_rows)) for it in described]


def _read(connection: Any, rows: Rows, limit: int) -> list[bytes]:
    values = " || ',' || ".join(map(_LITERAL.format, rows.columns.split("\0")))
    text = f"select cast({values} as blob) from {rows.place} where {rows.condition} limit {limit}"
    return [row for (row,) in query(connection, text)]


def put_back(connection: Any, rows: Rows) -> None:
    """The statement has been run again, and may have found other rows, or failed."""
    if rows.condition == "1" and _definition_of(connection, rows.database, rows.table) not in (None, rows.definition):
        query(connection, f"drop table {rows.place}")
    if not _definition_of(connection, rows.database, rows.table):
        query(connection, rows.definition.replace("CREATE TABLE ", f"CREATE TABLE {rows.database}.", 1))
    if _read(connection, rows, -1) != rows.rows:
        columns = rows.columns.replace("\0", ",")
        query(connection, f"delete from {rows.place} where {rows.condition}")
        for row in rows.rows:
            query(connection, f"insert or replace into {rows.place} ({columns}) values ({row.decode()})")
