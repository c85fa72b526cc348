"""SQLite's temporary tables die with their connection, and a replay fills them again.

What a statement copied to one from the file's tables may have changed there since, so those rows are logged.
"""

from __future__ import annotations

import _sqlite3
import re
from typing import Any, NamedTuple

OWN = "/* upwell */"
"""Begins each of the engine's own statements, which the user's trace leaves out."""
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


def _query(connection: Any, text: str) -> list[Any]:
    return _sqlite3.Cursor(connection).execute(f"{OWN} {text}").fetchall()


def _quoted(name: bytes) -> str:
    return '"{}"'.format(name.decode().replace('"', '""'))


def _named_in(connection: Any, text: str) -> dict[str, str]:
    """With their definitions."""
    query = "select cast(name as blob), cast(sql as blob) from temp.sqlite_master where type = 'table' and rootpage"
    words = set(re.findall(r"\w+", text.lower()))
    return {_quoted(name): sql.decode() for name, sql in _query(connection, query) if name.decode().lower() in words}


def _has_row_numbers(definition: str) -> bool:
    return not re.search(r"without\s+rowid", definition, re.IGNORECASE)


def last_rows(connection: Any, text: str) -> dict[str, int]:
    """Ahead of a statement that only inserts."""
    tables = [table for table, definition in _named_in(connection, text).items() if _has_row_numbers(definition)]
    query = f"select coalesce(max(rowid), {_FIRST_ROW}) from temp."
    return {table: _query(connection, query + table)[0][0] for table in tables}


def copy(connection: Any, text: str, last: dict[str, int], changes: int, max_rows: int) -> list[Rows]:
    """After the statement. If all that it has changed are rows beyond the `last`, only those."""
    conditions = {table: f"rowid > {row}" for table, row in last.items()}
    added = (_query(connection, f"select count(*) from temp.{it} where {conditions[it]}")[0][0] for it in conditions)
    conditions = conditions if sum(added) == changes else {}
    copies = []
    for table, definition in _named_in(connection, text).items():
        columns = ["rowid"] * _has_row_numbers(definition)
        columns += [_quoted(_bytes(it[1])) for it in _query(connection, f"pragma temp.table_info({table})")]
        empty = Rows(table, definition, "\0".join(columns), conditions.get(table, "1"), [])
        copies.append(empty._replace(rows=_read(connection, empty, max_rows)))
    return copies


def _bytes(name: Any) -> bytes:
    return name.encode() if isinstance(name, str) else bytes(name)


def _read(connection: Any, rows: Rows, limit: int) -> list[bytes]:
    values = " || ',' || ".join(map(_LITERAL.format, rows.columns.split("\0")))
    query = f"select cast({values} as blob) from temp.{rows.table} where {rows.condition} limit {limit}"
    return [row for (row,) in _query(connection, query)]


def put_back(connection: Any, rows: Rows) -> None:
    """The statement has been run again, and may have found other rows, or failed."""
    if rows.table not in _named_in(connection, rows.table):
        _query(connection, re.sub(r"^CREATE", "CREATE TEMP", rows.definition))
    if _read(connection, rows, -1) != rows.rows:
        cursor, columns = _sqlite3.Cursor(connection), rows.columns.replace("\0", ",")
        cursor.execute(f"{OWN} delete from temp.{rows.table} where {rows.condition}")
        for row in rows.rows:
            cursor.execute(f"{OWN} insert or replace into temp.{rows.table} ({columns}) values ({row.decode()})")
