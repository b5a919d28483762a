"""A list of gateways has the manual's column `address`, and a second one for their backup link, named `IP 2`. The gateway sends from its first address.
A list that the agent refuses would be true too. The control names the second column `address 2`."""
from rig import *

GATEWAY = "00800000a0001234"


def test(rig):
    rig.init("--shards", "3")
    meters, port = rig.add_meters(10), rig.port()
    listed = rig.write("gateways.csv", "gateway_eui,address,%s\n%s,127.0.0.1,127.0.0.9\n" % ("address 2" if CONTROL else "IP 2", GATEWAY))
    if rig.run("credential", "issue", "agent", "north", "--gateways", listed).returncode:
        return False, "the list was refused"
    agent = rig.start("agent", "shared-agent", "--credential", "agent-north.pem", "--gateways", listed, "--listen", "127.0.0.1:%d" % port, "--spool", "spool", "--network-server", "none")
    need(until(lambda: "listening" in rig.log("agent"), 20), "the agent did not start")
    rig.agents[GATEWAY] = port, agent
    for m in meters[:3]:
        try:
            rig.send(m)
        except TimeoutError:
            pass
    count = lambda: len(rig.ok("tail", "--no-follow").splitlines())
    until(lambda: count() == 3, 10)
    say(rig.log("agent"))
    return count() < 3, "%d of 3 frames from a listed address gave a reading" % count()


main(test)
