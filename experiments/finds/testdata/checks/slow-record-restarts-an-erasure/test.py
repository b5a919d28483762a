"""One node is down, the scheduler's disk is slow, and a meter keeps joining. 6,000 meters with external ids are erased.
The control has no joins."""
from rig import *


def test(rig):
    rig.init("--shards", "3")
    joining, gone = rig.add_meters(1)[0], [Meter(n) for n in range(1, 6001)]
    rows = "".join("%s,customer-%d\n" % (m.row().strip(), m.number) for m in gone)
    rig.ok("meters", "import", rig.write("gone.csv", "dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt,profile,external_id\n" + rows))
    scheduler = rig.schedule()
    need(until(rig.backups, 30), "no backup was taken")
    stop(rig.nodes[3])
    rig.spawn("strace", "strace", "-f", "-o", "/dev/null", "-e", "trace=fsync", "-e", "inject=fsync:delay_enter=2500000", "-p", str(scheduler.pid))
    need(until(lambda: "attached" in rig.log("strace"), 10), "strace did not attach")
    time.sleep(5)
    done = threading.Event()

    def join():
        while not CONTROL and not done.wait(0.5):
            joining.join()
            rig.load_list([joining])

    threading.Thread(target=join, daemon=True).start()
    began = time.time()
    erasure = rig.run("meters", "erase", "--yes", *[m.eui for m in gone], timeout=300)
    done.set()
    print(erasure.all[-400:])
    return erasure.returncode != 0, "the erasure exited with %d after %.0f s" % (erasure.returncode, time.time() - began)


main(test)
