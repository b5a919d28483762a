"""Two HTTP forwarders with --standby are started about 0.6 s apart, with a backlog of 6,000 readings. Each try has a name of its own. In the control they start 2 s apart."""
from rig import *

GAPS = [2] * 4 if CONTROL else [0.45, 0.5, 0.55, 0.6, 0.65, 0.7] * 2


def test(rig):
    rig.cluster(meters=2000)
    receiver, both, doubted = Receiver(rig), 0, 0
    for n in range(len(GAPS)):
        rig.ok("consumers", "register", "ops/%d" % n)
    rig.send(rounds=3)
    for n, gap in enumerate(GAPS):
        pair = []
        for side in "ab":
            pair.append(rig.forward(side + str(n), "http", receiver.url, "--standby", "--name", "ops/%d" % n))
            time.sleep(gap)
        need(until(lambda: rig.consumer("ops/%d" % n)[0] == 0, 30), "the backlog did not clear")
        time.sleep(1)
        both += all("taking over" in rig.log(side + str(n)) for side in "ab")
        doubted += rig.consumer("ops/%d" % n)[1]
        for child in pair:
            child.kill()
    return both > 0, "both began in %d of %d starts, which left %d readings in doubt" % (both, len(GAPS), doubted)


main(test)
