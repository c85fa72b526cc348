"""Logs and metrics."""

import gzip
import json
import logging.handlers
import queue
import struct
import time

from chaos.ordinary.libraries.workload import Unrepeatable, Workload


class TensorBoardScalars(Workload):
    def set_up(self) -> None:
        from tensorboardX import SummaryWriter

        self.writer = SummaryWriter(str(self.shared), flush_secs=1)

    def step(self, number: int) -> object:
        self.writer.add_scalar("loss", 1 / (number + 1), number)
        self.writer.flush()
        return number

    def finish(self) -> object:
        from tensorboardX.proto.event_pb2 import Event

        self.writer.close()
        records, steps = b"".join(path.read_bytes() for path in self.shared.iterdir()), []
        while records:
            (size,) = struct.unpack_from("<Q", records)
            event, records = Event.FromString(records[12 : 12 + size]), records[16 + size :]
            if event.HasField("summary"):
                steps.append(event.step)
        return sorted(steps)


class QueuedLogging(Workload):
    def set_up(self) -> None:
        lines: queue.Queue[logging.LogRecord] = queue.Queue()
        file = logging.handlers.RotatingFileHandler(self.shared / "run.log", maxBytes=300, backupCount=100)
        self.listener = logging.handlers.QueueListener(lines, file)
        self.listener.start()
        self.log = logging.Logger("job")
        self.log.addHandler(logging.handlers.QueueHandler(lines))

    def step(self, number: int) -> object:
        self.log.warning("step %05d", number)
        return number

    def finish(self) -> object:
        self.listener.stop()
        return sorted(line for path in self.shared.iterdir() for line in path.read_text().splitlines())


class GzippedLines(Workload):
    def set_up(self) -> None:
        self.file = gzip.open(self.shared / "events.jsonl.gz", "at")  # noqa: SIM115

    def step(self, number: int) -> object:
        print(json.dumps({"number": number}), file=self.file, flush=number % 3 == 0)
        return number

    def finish(self) -> object:
        self.file.close()
        return gzip.decompress((self.shared / "events.jsonl.gz").read_bytes()).splitlines()


class LoguruRotation(Workload):
    def set_up(self) -> None:
        from loguru import logger

        self.log = logger
        logger.remove()
        logger.add(self.shared / "run.log", format="{message}", rotation=100, compression="gz")

    def step(self, number: int) -> object:
        self.log.info("step {:05}", number)
        return number

    def finish(self) -> object:
        self.log.remove()
        old = b"".join(gzip.decompress(path.read_bytes()) for path in self.shared.glob("*.gz"))
        return sorted((old + (self.shared / "run.log").read_bytes()).splitlines())


class McapRecording(Unrepeatable):
    def set_up(self) -> None:
        from mcap.writer import Writer
        from tqdm import tqdm

        self.progress = tqdm(file=open(self.local / "progress", "w"))  # noqa: SIM115
        self.file = open(self.local / "robot.mcap", "wb")  # noqa: SIM115
        self.writer = Writer(self.file, chunk_size=200)
        self.writer.start()
        self.channel = self.writer.register_channel("joints", "json", 0)

    def step(self, number: int) -> object:
        now = time.time_ns()
        self.writer.add_message(self.channel, now, b"%d" % number, now)
        self.progress.update()
        return now

    def finish(self) -> object:
        from mcap.reader import make_reader

        self.writer.finish()
        self.file.close()
        with open(self.local / "robot.mcap", "rb") as file:
            return [message.log_time for _, _, message in make_reader(file).iter_messages(log_time_order=False)]


class TelemetrySpans(Unrepeatable):
    def set_up(self) -> None:
        from opentelemetry.sdk.trace import TracerProvider, export

        file = open(self.shared / "spans", "a")  # noqa: SIM115
        exporter = export.ConsoleSpanExporter(out=file, formatter=lambda span: f"{span.context.span_id}\n")
        self.provider = TracerProvider()
        self.provider.add_span_processor(export.BatchSpanProcessor(exporter, schedule_delay_millis=150))

    def step(self, number: int) -> object:
        with self.provider.get_tracer("job").start_as_current_span("step") as span:
            return span.get_span_context().span_id

    def finish(self) -> object:
        self.provider.shutdown()
        return list(map(int, (self.shared / "spans").read_text().split()))
