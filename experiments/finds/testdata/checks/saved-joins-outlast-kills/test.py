"""While the cluster is down, four meters join five times, and sync is killed or stopped after each but the last. Every session's readings must come,
no key may lie in sync's files or log, and its file of joins must go. In the control, sync keeps running."""
from servers import *


def test(rig):
    rig.init("--shards", "3")
    rig.stations(1)
    meters = rig.add_meters(4)
    server, keys = ThingsStack(rig, meters), []

    def start():
        streams = len(server.streams)
        child = rig.start("sync", *server.sync, "--state", "sync.json")
        need(until(lambda: len(server.streams) > streams, 40), "sync did not follow the joins: " + rig.log("sync")[-400:])
        return child

    sync = start()
    time.sleep(3)
    for node in rig.nodes.values():
        node.kill()
        node.wait()
    for turn in range(5):
        for m in meters:
            server.join(m)
            keys += [m.nwk, m.app]
        need(until(lambda: all(m.label in server.given for m in meters), 30), "sync did not ask about a join")
        for m in meters * 3:
            rig.send(m)
        time.sleep(4)
        if not CONTROL and turn < 4:
            sync.terminate() if turn % 2 else sync.kill()
            sync.wait(60)
            sync = start()
    data = b"".join(open(path, "rb").read() for path in glob.glob(rig.path("sync*")))
    in_clear = [k for k in keys if any(form in data for form in (bytes.fromhex(k), k.encode(), k.upper().encode(), base64.b64encode(bytes.fromhex(k))))]
    for n in rig.nodes:
        rig.serve(n)
    rig.settle()
    until(lambda: not rig.judge(rig.delivered())[0], 60, 1)
    lacking, twice = rig.judge(rig.delivered())
    stays = not until(lambda: not glob.glob(rig.path("sync.json.joins*")), 10)
    return lacking or twice or in_clear or stays, "of %d readings %d are lacking, and %d came twice; %d keys lay in the clear; the file stays: %s" % (
        len(rig.sent), len(lacking), len(twice), len(in_clear), stays)


main(test)
