"""Two nodes of five are cut off together while an admin is revoked. Its later changes wait on them, and are committed when the network heals.

CONTROL=1 cuts off only one. It needs nft, and a network namespace of its own.
"""
from rig import *


def nft(text):
    need(subprocess.run(["nft", text]).returncode == 0, "nft")


def test(r):
    for n in range(1, 6):
        r.addresses[n], r.http[n] = "127.0.0.1%d:21000" % n, r.port()
    r.ok("cluster", "init", "c", *r.addresses.values(), "--shards", "5")
    for n in r.addresses:
        r.serve(n)
    r.settle()
    away = [5] if CONTROL else [4, 5]
    inside, outside = ("{%s}" % ",".join("127.0.0.1%d" % n for n in r.addresses if (n in away) == side) for side in (True, False))
    nft("add table ip f; add chain ip f in { type filter hook input priority 0; }")
    changes = 0
    for rounds in 1, 2, 3:
        name = "former%d" % rounds
        r.ok("credential", "issue", "admin", name)
        nft("add rule ip f in ip saddr %s ip daddr %s drop; add rule ip f in ip saddr %s ip daddr %s drop" % (inside, outside, outside, inside))
        r.ok("credential", "revoke", "admin", name, "--server", r.addresses[1])
        need("revoked" in r.run("report", "--credential", "admin-%s.pem" % name, "--server", r.addresses[1]).stderr, "the revocation did not hold")
        calls = [r.start("call", "credential", "revoke", "consumer", "victim%d-%d" % (rounds, n), "--credential", "admin-%s.pem" % name, "--server", r.addresses[away[n % len(away)]]) for n in range(4)]
        time.sleep(1.5)
        nft("flush chain ip f in")
        for call in calls:
            call.wait()
        r.settle()
        changes = sum("victim" in x.get("identity", "") for x in r.json("credential", "list")["revocations"])
    return changes, "of 12 changes that an admin asked for after its revocation, the cluster committed %d" % changes


main(test)
