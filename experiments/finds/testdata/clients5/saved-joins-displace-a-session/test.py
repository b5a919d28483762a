"""Ten meters join twice while the cluster is down, and `sync` is stopped. When the cluster is back, the operator imports the server's list, and starts `sync`.
In the control `sync` starts first."""
from servers import *


def test(rig):
    rig.init("--shards", "3")
    rig.stations(1)
    meters = rig.add_meters(10, ("full",))
    server = ThingsStack(rig, meters)
    command = [*server.sync, "--profile", "full", "--state", "sync.json"]
    sync = rig.start("sync", *command)
    need(until(lambda: "round is over" in rig.log("sync") and server.streams, 30), "sync made no round")
    for node in rig.nodes.values():
        node.kill(), node.wait()
    for _ in range(2):
        for m in meters:
            server.join(m)
        need(until(lambda: all(m.label in server.given for m in meters), 30), "sync did not ask about a join")
        [rig.send(m) for m in meters * 2], time.sleep(1)
    stop(sync)
    for n in rig.nodes:
        rig.serve(n)
    rig.settle()
    CONTROL or rig.load_list()
    rig.start("sync2", *command)
    need(until(lambda: "round is over" in rig.log("sync2"), 60), "sync made no round")
    CONTROL and rig.load_list()
    for m in meters * 3:
        rig.send(m)
    until(lambda: not rig.judge(rig.delivered())[0], 20, 1)
    once = rig.run(*server.sync, "--profile", "full", "--once")
    say(once.all[-700:], rig.ok("meters", "show", meters[0].eui), rig.problems())
    return once.returncode, "a later round exits with %d, and calls %d of 10 devices superseded; %d readings are missing" % (
        once.returncode, once.all.count("has a later session"), len(rig.judge(rig.delivered())[0]))


main(test)
