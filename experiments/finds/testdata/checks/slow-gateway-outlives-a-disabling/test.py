"""Devices are disabled in ChirpStack, and go on sending. A gateway with no link spools those frames. Its clock is then set back
an hour, and is right again after a reboot. The agent is shown that by an uptime and a boot id in namespaces of its own.
In the control its clock stays right."""
from servers import *


def test(rig):
    gateway = "00800000a0000001"

    def program(name, command):
        os.chmod(rig.write(name, """#!/bin/sh\nexec %s '%s' "$@"\n""" % (command, rig.binary)), 0o700)
        return rig.path(name)

    def unlinked(program, meters):
        rig.agent(gateway, "--server", "127.0.0.1:%d" % rig.port(), program=program)
        for m in meters:
            rig.send(m)
        time.sleep(2)
        need(stop(rig.agents[gateway][1]) == 0, "the agent did not stop in good order")

    rig.init("--shards", "3")
    meters = rig.add_meters(10)
    server = ChirpStack(rig, meters)
    server.disabled = {m.eui for m in meters[:5]}
    rig.ok(*server.sync, "--once")
    time.sleep(5)
    unlinked(None, meters * 10)
    unlinked(None if CONTROL else program("slow", "unshare --time --boottime 3600"), [])
    boot = rig.write("boot_id", "0f1e2d3c-4b5a-4978-8695-a4b3c2d1e0f1\n")
    rig.agent(gateway, program=program("rebooted", """unshare --mount sh -ec 'mount --bind "$0" /proc/sys/kernel/random/boot_id; exec "$@"' '%s'""" % boot))
    need(until(lambda: len(rig.delivered()) >= 50, 30, 1), "the backlog did not come")
    until(lambda: len(rig.delivered()) == 100, 15, 1)
    late = [r for r in rig.readings() if r["dev_eui"].lower() in server.disabled]
    return late, "%d of 50 readings that were heard after their devices were disabled are delivered" % len(late)


main(test)
