"""`tail --no-follow` writes to a file, and gets SIGTERM after its first lines. The control sends no signal."""
from brief import *


def test(rig):
    rig.cluster(meters=2000)
    total = rig.send(rounds=20, Rate=8000)
    need(until(lambda: len(rig.readings()) == total, 30), "the feed lacks readings")
    with open(rig.path("out.jsonl"), "w") as out:
        tail = rig.spawn("tail", rig.binary, "tail", "--no-follow", stdout=out)
    need(until(lambda: os.path.getsize(rig.path("out.jsonl")), 20, 0.001), "it prints nothing")
    if not CONTROL:
        tail.terminate()
    status, lines = tail.wait(), len(open(rig.path("out.jsonl")).readlines())
    need(CONTROL or lines < total, "the signal came too late")
    return status == 0 and lines < total, "it printed %d of %d readings, exited with %d, and said %r" % (lines, total, status, rig.log("tail"))


main(test)
