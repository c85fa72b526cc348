# Bug G175: fixed.
"""An `imap`'s input waits for room, which a thread makes as it reads the results. `join` waits in that input with the
lock that the reader needs, so both hang. With Python's own pool both end."""

from tools.placement import *

from upwell.util.multiprocessing import Pool


def total():
    room, results = threading.Semaphore(100 if CONTROL else 8), []

    def feed():
        for number in range(40):
            room.acquire()
            yield number

    def read(values):
        for value in values:
            time.sleep(0.02)
            results.append(value)
            room.release()

    pool = Pool(2)
    (reader := threading.Thread(target=read, args=[pool.imap(abs, feed())], daemon=True)).start()
    pool.close()
    pool.join()
    reader.join()
    return sum(results)


def main():
    start(1)
    return differs(outcome(total, 10), 780)


run(main)
