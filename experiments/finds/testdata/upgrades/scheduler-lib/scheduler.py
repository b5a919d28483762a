"""A scheduler takes a backup every 2 s while one node at a time has a fault, or the cluster changes. Backups must go on, and each must restore with every meter.

usage: scheduler.py BINARY SOURCE. STEPS names the steps. With OLD, node 2 runs that program.
"""
import os, re, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "tools", "lib"))
from rig import *

ALL = "hang pause kill wipe split add drain replace"


def test(rig):
    old = os.environ.get("OLD")
    rig.init("--shards", "4", program=old)
    for n in (1, 3) if old else ():
        stop(rig.nodes[n]), rig.serve(n), rig.settle()
    rig.stations(2)
    rig.add_meters(3000)
    rig.ok("consumers", "register", "billing")
    scheduler, seen, broken = rig.schedule("shelf", "--every", "2s"), set(), []
    rig.load(100, 0.2)

    def goes_on(when):
        time.sleep(3)
        had, began = set(rig.backups()), time.time()
        more = until(lambda: len(set(rig.backups()) - had) > 1, 70)
        say(when, "%.0f s for two backups" % (time.time() - began), "" if more else rig.log("scheduler-prod")[-600:])
        if not more:
            broken.append(when)
        for name in sorted(set(rig.backups()) - seen)[-3:]:
            done = rig.run("restore", "shelf", "trial", "--backup", name, "--backup-key", "backup.key", "--accept-repeats")
            shutil.rmtree(rig.path("trial"), ignore_errors=True), seen.add(name)
            if done.returncode or "has 3,000 sessions" not in done.stdout:
                broken.append(name), say(name, done.all[:400])

    def newcomer(*how):
        n = max(rig.listen) + 1
        rig.listen[n] = "127.0.0.1:%d" % rig.port()
        rig.ok("cluster", *how, rig.listen[n], "--no-wait")
        rig.serve(n)

    for step in os.environ.get("STEPS", ALL).split():
        n = min(rig.nodes)
        if step.startswith("hang"):
            calls = {"hang": "fsync,fdatasync", "hang-all": "fsync,fdatasync,pwrite64,pread64,openat,newfstatat,getdents64"}[step]
            tracer = rig.spawn("strace", "strace", "-f", "-o", "/dev/null", "-e", "trace=" + calls, "-e", "inject=%s:delay_enter=600s" % calls, "-p", str(rig.nodes[n].pid))
            goes_on(step)
            tracer.kill()
        elif step == "pause":
            rig.nodes[n].send_signal(signal.SIGSTOP), goes_on(step), rig.nodes[n].send_signal(signal.SIGCONT)
        elif step in ("kill", "wipe"):
            rig.nodes[n].kill(), rig.nodes[n].wait(), goes_on(step)
            if step == "wipe":
                shutil.rmtree(rig.path("prod/node%d/data" % n))
            rig.serve(n)
        elif step == "split":
            rig.ok("cluster", "split")
        elif step == "add":
            newcomer("add")
        elif step == "drain":
            rig.ok("cluster", "drain", str(n), "--no-wait"), goes_on(step), rig.settle()
            rig.ok("cluster", "remove", str(n)), rig.nodes.pop(n).kill()
        elif step == "replace":
            rig.nodes.pop(n).kill(), time.sleep(3), newcomer("replace", str(n))
        goes_on("after " + step)
        rig.settle()
    say("backup_stale" in rig.run("status", "--json").stdout, scheduler.poll(), *[l for l in rig.log("scheduler-prod").splitlines() if "stored a" not in l][-10:])
    return broken or scheduler.poll() is not None, "failed: %s" % broken


main(test, 900)
