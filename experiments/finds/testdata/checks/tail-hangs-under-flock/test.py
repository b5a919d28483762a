"""A cron job keeps its runs apart with `flock out.jsonl reweave tail ... >> out.jsonl`. The control locks another file."""
from more import *


def test(rig):
    rig.cluster(meters=1000)
    total = rig.send()
    need(until(lambda: len(rig.readings()) == total, 30), "the readings were not delivered")
    with open(rig.path("out.jsonl"), "a") as out:
        tail = rig.spawn("tail", "flock", "--no-fork", "other" if CONTROL else "out.jsonl", rig.binary, "tail", "--no-follow", "--cursors", "place.json", stdout=out)
    ended = until(lambda: tail.poll() is not None, 30)
    lines = len(open(rig.path("out.jsonl")).readlines())
    return not ended or lines != total, "tail has ended: %s; it printed %d of %d readings, and logged %r" % (bool(ended), lines, total, rig.log("tail")[-100:])


main(test)
