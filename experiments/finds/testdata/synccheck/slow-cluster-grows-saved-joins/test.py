"""Each packet from `sync` to the cluster is held up for DELAY seconds, while meters join and rounds follow each other. The saved file must not keep all that the cluster has stored.
In the control the link is fast."""
import contextlib
from servers import *

delay = [0]


def pump(source, sink, delay):
    waiting = queue.Queue()

    def send():
        with contextlib.suppress(OSError):
            for due, data in iter(waiting.get, None):
                time.sleep(max(0, due - time.time())), sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    threading.Thread(target=send, daemon=True).start()
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            waiting.put((time.time() + delay[0], data))
    waiting.put(None)


def proxy(listener, port):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for args in (near, far, delay), (far, near, [0]):
            threading.Thread(target=pump, args=args, daemon=True).start()


def test(rig):
    rig.init("--shards", "3")
    meters = rig.add_meters(500, ("full",))
    server = ThingsStack(rig, meters)
    for address in rig.addresses:
        port, own = int(address.split(":")[1]), rig.port()
        threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.1", own)), port), daemon=True).start()
        rule = "table ip sync { chain out { type nat hook output priority -100; meta skgid 5001 tcp dport %d redirect to :%d; }; }" % (port, own)
        need(subprocess.run(["nft", rule]).returncode == 0, "nft failed")
    rig.start("sync", *server.sync, "--profile", "full", "--state", "sync.json", "--every", "1s", group=5001)
    need(until(lambda: "round is over" in rig.log("sync") and server.streams, 60), "sync made no round")
    delay[0] = 0 if CONTROL else float(os.environ.get("DELAY", 0.8))
    most = 0
    for n in range(int(os.environ.get("SECONDS_", 90)) * 4):
        server.join(meters[n % len(meters)]), time.sleep(0.25)
        try:
            lines = open(rig.path("sync.json.joins"), "rb").read().count(b"\n")
        except FileNotFoundError:
            lines = 0
        most = max(most, lines)
        n % 20 or say(lines, "lines")
        if most > 3 * len(meters):
            break
    return most > 3 * len(meters), "the file had up to %d lines for %d meters, in %d rounds" % (most, len(meters), rig.log("sync").count("round is over"))


main(test)
