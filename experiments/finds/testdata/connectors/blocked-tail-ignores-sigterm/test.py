"""`tail --cursors` prints to a pipe whose reader has paused, and gets SIGTERM, SIGINT and SIGHUP. After 20 s it is killed, as a supervisor would do.
In the control the reader keeps reading."""
from more import *


def test(rig):
    rig.cluster(meters=1000)
    rig.send(rounds=3)
    tail = rig.spawn("tail", rig.binary, "tail", "--cursors", "place.json", stdout=subprocess.PIPE)
    if CONTROL:
        threading.Thread(target=tail.stdout.read, daemon=True).start()
    time.sleep(3)
    for number in signal.SIGTERM, signal.SIGINT, signal.SIGHUP:
        if tail.poll() is None:
            tail.send_signal(number)
            time.sleep(1)
    ended = until(lambda: tail.poll() is not None, 17)
    tail.kill()
    tail.wait()
    after = rig.run("tail", "--no-follow", "--cursors", "place.json")
    print("  the next run exits with %d: %s" % (after.returncode, after.stderr.strip()))
    return not ended or after.returncode != 0, "tail %s, and the next run %s" % ("ended" if ended else "was still there after 20 s", "refuses to start" if after.returncode else "goes on")


main(test)
