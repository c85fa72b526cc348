# Bug F1510: fixed.
"""An actor commits readings to an ordinary SQLite table that is called `temp`, and its node dies. Every row was then
there twice."""

import sqlite3

from tools.answers import *


@ray.remote
class Sensor:
    def __init__(self, path):
        self.db = sqlite3.connect(path)
        self.db.execute("create table if not exists temp (celsius)")

    def add(self, value):
        with self.db:
            self.db.execute("insert into temp values (?)", [value])

    def rows(self):
        return [value for (value,) in self.db.execute("select * from temp")]


def main():
    start()
    sensor = Sensor.remote(f"{DIR}/sensor.db")
    get([sensor.add.remote(value) for value in (20, 21, 22)])
    kill(node_of("actors", "Sensor"))
    return differs(answer(sensor.rows.remote()), [20, 21, 22])


run(main)
