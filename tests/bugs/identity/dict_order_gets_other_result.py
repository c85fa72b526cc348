# Bug R3: fixed.
"""A task builds a dict from a set of objects, and has another task scale its values into a list. Its re-run has the
dict in another order but is given the first run's list, with no warning. Each name should get its own value."""

from tools.tallies import *


class Sensor:
    def __init__(self, number):
        self.name, self.reading = f"sensor-{number}", number


@ray.remote
def scale(readings):
    return [10 * reading for reading in readings.values()]


@ray.remote
def report():
    readings = {sensor.name: sensor.reading for sensor in {Sensor(number) for number in range(60)}}
    scaled = dict(zip(readings, ray.get(scale.remote(readings))))
    time.sleep(4)
    return scaled


def main():
    start()
    ref = report.remote()
    node = node_of("tasks", "report")
    time.sleep(2)
    kill(node)
    scaled = answer(ref)
    right = (
        scaled if isinstance(scaled, str) else sum(scaled[f"sensor-{number}"] == 10 * number for number in range(60))
    )
    return differs(f"{right} right", "60 right")


run(main)
