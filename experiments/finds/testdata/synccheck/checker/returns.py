"""Meters are erased or removed, some before the cluster has had them, while their server keeps or gets them. Rounds and joins must register each again,
also after a split, and when their answers were saved in an outage. No key may be in a log or in the saved file, and the replicas must agree."""
from servers import *


def test(rig):
    rig.init("--shards", "3")
    rig.stations(1)
    meters = rig.add_meters(24, ("full",)) + rig.add_meters(24, ("full",), load=False)
    server, keys, faults, files = ThingsStack(rig, meters), set(), [], b""
    command = [*server.sync, "--profile", "full", "--state", "sync.json"]

    def check(step):
        keys.update(k for m in meters for k in (m.nwk, m.app))
        time.sleep(3)
        sent = {rig.send(m) for m in meters}
        until(lambda: sent <= set(rig.delivered()), 30, 1)
        once = rig.run(*command, "--once", "--state", "once.json")
        missing = sent - set(rig.delivered())
        say(step, len(missing), "missing, and a round exits with", once.returncode)
        if missing or once.returncode:
            faults.append(step), say(sorted(missing), once.all[-500:])

    def drop():
        rig.ok("meters", "erase", *[m.eui for m in meters[::2]], "--yes")
        rig.run("meters", "remove", *[m.eui for m in meters[1::4]])

    drop()
    sync = rig.start("sync", *command)
    need(until(lambda: "round is over" in rig.log("sync") and server.streams, 60), "sync made no round")
    check("a round")
    drop(), say("split:", rig.run("cluster", "split", "0").all[-150:].strip())
    for m in meters:
        server.join(m)
    check("joins after a split")
    drop()
    for node in rig.nodes.values():
        node.kill(), node.wait()
    for m in meters:
        server.join(m)
    need(until(lambda: all(m.label in server.given for m in meters), 30), "sync did not ask about a join")
    time.sleep(1), stop(sync)
    files = open(rig.path("sync.json.joins"), "rb").read()
    files += b"".join(map(base64.b64decode, files.split()))
    for n in rig.nodes:
        rig.serve(n)
    rig.settle()
    rig.start("sync2", *command)
    need(until(lambda: "round is over" in rig.log("sync2"), 60), "sync made no round")
    check("saved joins")
    files += b"".join(open(name, "rb").read() for name in glob.glob(rig.path("*.log")) + glob.glob(rig.path("*.json")))
    shown = [k for k in keys if any(form in files for form in (k.encode(), k.upper().encode(), bytes.fromhex(k), base64.b64encode(bytes.fromhex(k))[:20]))]
    left, dead = os.path.exists(rig.path("sync.json.joins")), [n for n, node in rig.nodes.items() if node.poll() is not None]
    return faults or shown or left or dead, "failed steps %s, %d keys shown, file left: %s, dead nodes %s, problems %s" % (faults, len(shown), left, dead, rig.problems())


main(test)
