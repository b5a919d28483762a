"""A cluster of a build between 0.2 and 0.3 is killed while node 3 lags. Copies of its disks, of which one is spoilt, go to reweave-migrate.
Each try must be refused, or give a cluster with every reading at its offset.

usage: migration.py BINARY SOURCE. BUILD names that build's program, and MIGRATE that of reweave-migrate.
"""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "tools", "lib"))
from rig import *


def test(rig):
    build, broken = os.environ["BUILD"], []
    rig.addresses = ["127.0.0.1:%d" % rig.port() for _ in range(3)]
    rig.ok("cluster", "init", "prod", *rig.addresses, program=build)
    rig.settle = lambda: need(until(lambda: rig.run("status", program=build).returncode == 0, 40), "the old nodes did not start")
    rig.up("prod", build)
    del rig.settle
    rig.stations(1, program=build)
    rig.meters = [Meter(i, "lean") for i in range(100)]
    rig.ok("meters", "import", rig.write("fleet.csv", "dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt,profile\n" + "".join(m.row() for m in rig.meters)), program=build)
    served = lambda program=None: {(r["shard"], int(r["offset"]), r["payload"]) for r in map(json.loads, rig.ok("tail", "--no-follow", program=program).splitlines())}
    for round in range(4):
        if round == 2:
            rig.nodes[3].kill()
        for m in rig.meters:
            rig.send(m)
        need(until(lambda: len(served(build)) == len(rig.sent), 30), "the old cluster did not deliver")
    had = served(build)
    for child in [*rig.nodes.values(), *(agent for _, agent in rig.agents.values())]:
        child.kill(), child.wait()

    def spoil_log(disk, how):
        path = max(glob.glob(disk + "/replicas/log/*.log"), key=lambda p: len(open(p, "rb").read().rstrip(b"\0")))
        end = len(open(path, "rb").read().rstrip(b"\0"))
        with open(path, "r+b") as f:
            f.seek(end * 3 // 4)
            f.write(bytes(end - end * 3 // 4) if how == "tail" else b"\x55" * 64)

    for case in os.environ.get("CASES", "none:1 absent:1 tail:1 tail:2 rot:1 rot:2 feeds:1").split():
        how, n = case.split(":")
        for d in "old", "new":
            shutil.rmtree(rig.path(d), ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", rig.path("prod"), rig.path("old")], check=True)
        disk = rig.path("old/node%s/data" % n)
        if how in ("absent", "feeds"):
            shutil.rmtree(disk + ("/feeds" if how == "feeds" else ""), ignore_errors=True)
        elif how != "none":
            spoil_log(disk, how)
        done = rig.run("--program", build, "--authority", "old/authority.pem", "--clone", rig.source, "new", *sorted(glob.glob(rig.path("old/node*/data"))), program=os.environ["MIGRATE"], timeout=400)
        if done.returncode:
            say(case, "refused:", " ".join(done.stderr.split())[-250:])
            continue
        rig.nodes = {}
        rig.up("new")
        lost = had - served()
        say(case, "%d of %d readings are lacking" % (len(lost), len(had)))
        broken += [case] if lost else []
        for node in rig.nodes.values():
            node.kill(), node.wait()
    return broken, "readings were lost in: %s" % broken


main(test, 900)
