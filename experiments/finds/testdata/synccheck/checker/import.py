"""A round finds new sessions in an outage, and `sync` is stopped. The meters join again, and the operator imports that list before `sync` starts.
With CASE=keys their AppSKeys are corrected instead. The last sessions must be current, and every frame must give one right reading."""
from servers import *


def test(rig):
    rig.init("--shards", "3")
    rig.stations(1)
    meters = rig.add_meters(10, ("full", "plain"))
    server = ThingsStack(rig, meters)
    command = [*server.sync, "--state", "sync.json"]
    sync = rig.start("sync", *command)
    need(until(lambda: "round is over" in rig.log("sync") and server.streams, 30), "sync made no round")
    for n in 1, 2:
        rig.nodes[n].kill(), rig.nodes[n].wait()
    for m in meters:
        m.join()
    server.streams[0].put({"error": {"message": "the server is restarting"}})
    need(until(lambda: all(m.label in server.given for m in meters), 40), "sync did not ask about the joins")
    time.sleep(1), stop(sync)
    for m in meters:
        if os.environ.get("CASE") == "keys":
            m.app = key(m.label + " corrected")
        else:
            rig.send(m), m.join()
    for n in 1, 2:
        rig.serve(n)
    rig.settle()
    rig.load_list()
    rig.load(40)
    rig.start("sync2", *command)
    need(until(lambda: "round is over" in rig.log("sync2"), 60), "sync made no round")
    time.sleep(2), rig.quiet()
    until(lambda: not rig.judge(rig.delivered())[0], 30, 1)
    got, once = rig.delivered(), rig.run(*server.sync, "--once")
    (missing, twice), wrong = rig.judge(got), set(got) - set(rig.sent)
    say(rig.log("sync2")[-900:], rig.ok("meters", "show", meters[1].eui))
    return missing or twice or wrong or once.returncode, "%d frames, %d missing, %d twice, %d wrong, a later round exits with %d, problems %s" % (
        len(rig.sent), len(missing), len(twice), len(wrong), once.returncode, rig.problems())


main(test)
