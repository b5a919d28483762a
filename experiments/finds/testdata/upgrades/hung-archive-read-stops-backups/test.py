"""Meters have external ids, so each node has files in `cold`. Reads of node 1's then hang. With FAULT=error=EIO they fail, which is mended.
The other two nodes have sound copies, so backups must go on. The control leaves the fault out."""
from rig import *


def test(rig):
    need(shutil.which("strace"), "strace is not installed")
    rig.init("--shards", "3")
    cold = lambda: [p for p in glob.glob(rig.path("prod/node1/data/**"), recursive=True) if "/cold/" in p and os.path.isfile(p)]
    rows = "".join(Meter(i).row().strip() + ",W-%d\n" % i for i in range(100_000))
    for _ in range(12):
        rig.ok("meters", "import", rig.write("fleet.csv", "dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt,profile,external_id\n" + rows))
        if len({os.path.dirname(p) for p in cold()}) == 3:
            break
    need(until(cold, 70), "node 1 has no archive")
    time.sleep(5)
    rig.schedule("shelf", "--every", "5s")
    need(until(rig.backups, 30), "no first backup")
    if not CONTROL:
        paths = [word for p in cold() for word in ("-P", p)]
        rig.spawn("strace", "strace", "-f", "-o", "/dev/null", *paths, "-e", "trace=read,pread64", "-e", "inject=read,pread64:" + os.environ.get("FAULT", "delay_enter=600s"), "-p", str(rig.nodes[1].pid))
        need(until(lambda: "attached" in rig.log("strace"), 10), "strace did not attach")
    time.sleep(3)
    had = len(rig.backups())
    until(lambda: len(rig.backups()) > had + 1, 140)
    more = len(rig.backups()) - had
    say(rig.log("scheduler-prod")[-500:], rig.run("status", "--nodes-only").all.splitlines()[0])
    return more < 2, "%d more backups were stored, with one due every 5 s" % more


main(test)
