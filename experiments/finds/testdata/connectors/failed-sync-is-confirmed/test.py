"""A Go subscriber appends to a file, and gives the file's Sync as SubscribeOptions.Sync, as docs/api.md says. The file is on a thinly provisioned disk
whose pool runs out: here ext4 on a loop device, over a small tmpfs. The kernel fails one fsync, drops those pages, and lets the next fsync succeed.
In the control the program itself remembers the failure, as `tail` does, and returns it from each later call."""
from more import *


def test(rig):
    rig.cluster(meters=1000, shards=1)
    thin = ThinDisk(rig)
    disk = thin.path
    start = lambda: rig.spawn("subscriber", aid(rig), "append", "consumer-ops.pem", "ops", disk + "/out", env={**rig.env, "STICKY": "1" * CONTROL})
    subscriber = start()
    rig.send()
    need(until(lambda: rig.consumer("ops") == (0, 0) and os.path.getsize(disk + "/out") > 80_000, 10), "the first readings were not confirmed")
    thin.exhaust()
    total = rig.send(rounds=2, Rate=2000)
    need(until(lambda: subscriber.poll() is not None, 40), "no sync failed")
    rig.show("subscriber", 3)
    thin.enlarge()
    thin.remount()
    subscriber = start()
    need(until(lambda: rig.consumer("ops")[0] == 0, 10), "the subscriber did not go on")
    subscriber.terminate()
    subscriber.wait()
    stored = set(map(int, re.findall(rb"0:(\d+) [0-9a-f]{80}\n", open(disk + "/out", "rb").read())))
    doubted = {offset for _, a, b in rig.doubts("ops") for offset in range(a, b)}
    lost = total - len(stored | doubted)
    return lost > 0, "of %d readings the file has %d, %d are in doubt, and %d are confirmed but gone" % (total, len(stored), len(doubted), lost)


main(test)
