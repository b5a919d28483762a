"""Some readings of `forward http` are in doubt. The receiver answers the replay's second batch with 429 and `Retry-After: 10`, and takes all others.
In the control it says `Retry-After: 2`."""
from more import *


def test(rig):
    rig.cluster(meters=500)
    receiver = Receiver(rig)
    proxy = Nginx(rig, receiver, inner="add_header Retry-After %d always;" % (2 if CONTROL else 10))
    total = rig.send()
    receiver.answer = lambda batch: 500 if len(batch) > 20 else 200
    forwarder = rig.forwarding("forward", "http", *proxy.args)
    need(until(lambda: rig.consumer("ops/http")[1] > 20, 20), "nothing fell into doubt")
    receiver.answer = lambda batch: 200
    need(until(lambda: rig.consumer("ops/http")[0] == 0, 30), "the forwarder did not go on")
    answers = iter([200, 429])
    receiver.answer = lambda batch: next(answers, 200) if batch else 200
    replay = rig.forward("replay", "http", *proxy.args, "--replay")
    need(until(lambda: replay.poll() is not None, 40), "the replay did not end")
    rig.show("replay", 1)
    left = rig.consumer("ops/http")[1]
    return left > 0, "the replay exits with %d, and leaves %d readings in doubt" % (replay.returncode, left)


main(test)
