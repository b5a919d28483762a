"""A round sees other keys on disabled devices. The server then gets the meters' real keys back, and the devices are enabled.
Three were disabled before the other keys came, and three only with them. In the control no round sees the other keys."""
import copy
from servers import *


def test(rig):
    rig.init("--shards", "3")
    rig.stations(1)
    meters = rig.add_meters(6)
    server = ChirpStack(rig, meters)
    for m in meters * 2:
        rig.send(m)
    time.sleep(2)
    server.disabled = {m.eui for m in meters[:3]}
    rig.ok(*server.sync, "--once")
    others = [copy.copy(m) for m in meters]
    for m in others:
        m.join()
    if not CONTROL:
        server.meters = {m.eui: m for m in others}
    server.disabled = {m.eui for m in meters}
    rig.ok(*server.sync, "--once")
    server.meters, server.disabled = {m.eui: m for m in meters}, set()
    for _ in range(3):
        say(rig.run(*server.sync, "--once").all[-900:])
        time.sleep(2)
        for m in meters * 2:
            rig.send(m)
        time.sleep(2)
    until(lambda: not rig.judge(rig.delivered())[0], 15)
    for m in meters[0], meters[3]:
        say(rig.run("meters", "show", m.eui).all)
    missing = rig.judge(rig.delivered())[0]
    return missing, "%d of %d readings are not delivered: %s; the problems are %s" % (len(missing), len(rig.sent), missing[:8], rig.problems())


main(test)
