"""Two network-server forwarders run with --standby, under steady traffic. The active one's machine is lost: its process freezes, and never wakes.
The control kills it, which closes its connections. With FAULT=link it only loses its way to the server, by a rule of nftables."""
from rig import *

RATE = 1000
ANY_RATE = ["--gateway-rate", "10000"]  # one gateway hears all, and the server takes any rate


def test(rig):
    rig.cluster(meters=2000)
    server = OrderlyServer(rig)
    active = rig.spawn("a", rig.binary, "forward", "network-server", server.address, "--standby", *ANY_RATE, "--credential", "consumer-ops.pem", group=5001)
    need(until(lambda: "forwarding" in rig.log("a"), 20), "the forwarder did not start")
    rig.forward("b", "network-server", server.address, "--standby", *ANY_RATE)
    need(until(lambda: "standing by" in rig.log("b"), 10), "the standby did not start")
    total = rig.send(rounds=8, Rate=RATE, wait=False)
    time.sleep(5)
    if os.environ.get("FAULT") == "link" and not CONTROL:
        table = "table inet cut { chain out { type filter hook output priority 0; meta skgid 5001 udp dport %d drop;\n}\n}" % server.port
        need(subprocess.run(["nft", "-f", "-"], input=table, text=True).returncode == 0, "nft failed")
        rig.last.append(lambda: subprocess.run("nft delete table inet cut".split()))
    else:
        active.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    rig.sent()
    need(until(lambda: "taking over" in rig.log("b") and rig.consumer("ops/network-server")[0] == 0, 30), "the standby did not clear the backlog")
    doubted, unsent = rig.consumer("ops/network-server")[1], total - len(set(server.frames))
    rig.forward("replay", "network-server", server.address, "--replay", *ANY_RATE).wait()
    return doubted > RATE, "the takeover left %d readings in doubt, which is %.1f s of traffic; %d had never been sent, and after a replay the server lacks %d" % (
        doubted, doubted / RATE, unsent, total - len(server.taken))


main(test)
