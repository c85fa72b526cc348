"""Embedded databases."""

import shelve
import sqlite3
import uuid

from chaos.ordinary.libraries.workload import Unrepeatable, Workload


class DuckDbFile(Workload):
    def set_up(self) -> None:
        import duckdb

        self.database = duckdb.connect(self.local / "steps.db", config={"threads": 2})
        self.database.execute("create table steps (number int)")

    def step(self, number: int) -> object:
        self.database.execute("insert into steps values (?)", [number])
        return self.database.execute("select count(*), sum(number) from steps").fetchone()

    def finish(self) -> object:
        return self.database.execute("select number from steps order by number").fetchall()


class DuckDbDraws(Unrepeatable):
    def set_up(self) -> None:
        import duckdb

        self.database = duckdb.connect(config={"threads": 2})
        self.database.execute("create table draws (number int, draw bigint)")

    def step(self, number: int) -> object:
        insert = "insert into draws values (?, epoch_us(now()) % 1000 + (random() * 1000)::int) returning draw"
        return self.database.execute(insert, [number]).fetchone()

    def finish(self) -> object:
        return self.database.execute("select draw from draws order by number").fetchall()


class LmdbTotals(Workload):
    def set_up(self) -> None:
        import lmdb

        self.database = lmdb.open(str(self.local / "totals"), map_size=1 << 24)

    def step(self, number: int) -> object:
        with self.database.begin(write=True) as change:
            total = int(change.get(b"total", b"0")) + number
            change.put(b"total", b"%d" % total)
            change.put(b"%05d" % number, bytes(999))
        return total

    def finish(self) -> object:
        with self.database.begin() as view:
            return int(view.get(b"total")), self.database.stat()["entries"]


class SqliteWal(Workload):
    def set_up(self) -> None:
        self.database = sqlite3.connect(self.local / "steps.db", check_same_thread=False)
        self.database.execute("pragma journal_mode=wal")
        self.database.execute("create table steps (number)")

    def step(self, number: int) -> object:
        with self.database:
            self.database.execute("insert into steps values (?)", (number,))
        return self.database.execute("select count(*) from steps").fetchone()

    def finish(self) -> object:
        return self.database.execute("select number from steps").fetchall()


class RocksDbTotals(Workload):
    def set_up(self) -> None:
        import rocksdict

        self.database = rocksdict.Rdict(str(self.local / "totals"))

    def step(self, number: int) -> object:
        self.database[number % 7] = total = self.database.get(number % 7, 0) + number
        if number % 10 == 9:
            self.database.flush()
        return total

    def finish(self) -> object:
        self.database.close()
        self.set_up()
        return sorted(self.database.items())


class OptunaJournal(Unrepeatable):
    def set_up(self) -> None:
        import optuna
        from optuna.storages.journal import JournalFileBackend

        optuna.logging.set_verbosity(optuna.logging.ERROR)
        storage = optuna.storages.JournalStorage(JournalFileBackend(str(self.shared / "journal.log")))
        self.study = optuna.create_study(study_name="gains", storage=storage, load_if_exists=True)

    def step(self, number: int) -> object:
        trial = self.study.ask()
        gain = trial.suggest_float("gain", 0, 1)
        self.study.tell(trial, (gain - 0.3) ** 2)
        return trial.number, gain

    def finish(self) -> object:
        self.set_up()
        return [(trial.number, trial.params.get("gain")) for trial in self.study.trials]


class SqlAlchemyRuns(Unrepeatable):
    def set_up(self) -> None:
        import sqlalchemy

        self.engine = sqlalchemy.create_engine(f"sqlite:///{self.local}/runs.db")
        with self.engine.begin() as connection:
            connection.exec_driver_sql("create table if not exists runs (name, salt default (random()))")

    def step(self, number: int) -> object:
        with self.engine.begin() as connection:
            insert = "insert into runs (name) values (?) returning name, salt"
            return tuple(connection.exec_driver_sql(insert, (uuid.uuid4().hex,)).one())

    def finish(self) -> object:
        self.engine.dispose()
        with self.engine.begin() as connection:
            return list(map(tuple, connection.exec_driver_sql("select * from runs")))


class DiskCacheQueue(Workload):
    def set_up(self) -> None:
        import diskcache

        self.frames = diskcache.Deque(directory=str(self.local / "frames"))

    def step(self, number: int) -> object:
        self.frames.append(bytes([number % 256]) * 50_000)
        return self.frames.popleft()[0] if len(self.frames) > 5 else None

    def finish(self) -> object:
        return [frame[0] for frame in self.frames]


class ShelvedVisits(Workload):
    def step(self, number: int) -> object:
        from filelock import FileLock

        with FileLock(self.shared / "visits.lock"), shelve.open(str(self.shared / "visits")) as visits:
            visits[str(number % 5)] = seen = [*visits.get(str(number % 5), []), number]
        return len(seen)

    def finish(self) -> object:
        with shelve.open(str(self.shared / "visits")) as visits:
            return sorted(visits.items())
