"""The scheduler reaches its bucket over a sound link of 2 Mbit/s. The backup of 400,000 meters has about 22 MB, which that link carries in 90 s.
One must be stored within six minutes, or two tries. The control's link has 4 Mbit/s."""
import os, socket, threading, time
from peers import Bucket
from rig import CONTROL, main, until

BYTES_A_SECOND = (4e6 if CONTROL else 2e6) / 8


def thin_link(rig, upstream):
    port, listener = rig.port(), socket.socket()
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    listener.bind(("127.0.0.1", port))
    listener.listen(64)

    def move(source, sink):
        try:
            while data := source.recv(1 << 15):
                sink.sendall(data)
                time.sleep(len(data) / BYTES_A_SECOND)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            source.close(), sink.close()

    def accept():
        while True:
            ends = listener.accept()[0], socket.create_connection(("127.0.0.1", upstream))
            for pair in ends, ends[::-1]:
                threading.Thread(target=move, args=pair, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return port


def test(rig):
    rig.cluster()
    rig.fleet(400_000)
    bucket = Bucket(rig)
    place = "http://127.0.0.1:%d/backups/prod" % thin_link(rig, bucket.port)
    rig.ok("backups", "setup", place, "--new-key", "backup.key")
    rig.start("scheduler", "backups", "run", place, "--credential", "c/backup.pem")
    began = time.time()
    until(lambda: bucket.backups() or rig.log("scheduler").count("no backup can be taken") > 1, 360)
    print(rig.log("scheduler"))
    sizes = [len(bucket.objects[name][0]) for name in bucket.backups()]
    return not sizes, "%d backups were stored in %d s, with %d bytes" % (len(sizes), time.time() - began, sum(sizes))


main(test, 480)
