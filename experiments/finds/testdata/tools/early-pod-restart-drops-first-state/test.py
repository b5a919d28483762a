"""The steps of docs/kubernetes.md start a restored cluster, with the real start script. All three pods are given their first state.
One pod's container then restarts before the others have been stopped. In the control all three stop before any starts."""
from rig import *


def test(rig):
    script = os.path.join(rig.source, "deploy/kubernetes/start.sh")
    os.mkdir(rig.path("bin"))
    os.symlink(rig.binary, rig.path("bin/reweave"))
    rig.init("--shards", "3")
    rig.stations(1)
    for m in rig.add_meters(30):
        rig.send(m)
    need(until(lambda: len(rig.ok("tail", "--no-follow").splitlines()) == 30, 20), "the readings did not come")
    rig.ok("backup", "prod.backup")
    rig.lose()
    rig.ok("restore", "prod.backup", "prod2", "--accept-repeats")
    rig.env["REWEAVE_CREDENTIAL"] = rig.path("prod2/admin.pem")
    os.mkdir(rig.path("secret"))
    env = lambda n: dict(rig.env, HOSTNAME="reweave-%d" % n, CREDENTIALS="secret", VOLUME="volume%d" % n, PATH=rig.path("bin") + ":" + rig.env["PATH"])
    pod = lambda n: rig.spawn("pod%d" % n, "sh", script, "--listen", rig.addresses[n], env=env(n))
    for n in range(3):
        os.mkdir(rig.path("volume%d" % n))
        shutil.copy(rig.path("prod2/node%d/credential.pem" % (101 + n)), rig.path("secret/node%d.pem" % (n + 1)))
    pods = [pod(n) for n in range(3)]
    time.sleep(2)
    for n in range(3):
        need(subprocess.run("tar -cz -C prod2/node%d/data . | sh '%s' --first-state" % (101 + n, script), shell=True, cwd=rig.dir, env=env(n)).returncode == 0, "a pod refused its first state")
    if not CONTROL:
        stop(pods[0])
        pods[0] = pod(0)
    time.sleep(2)
    late = [0, 1, 2] if CONTROL else [1, 2]
    for n in late:
        stop(pods[n])
    for n in late:
        pods[n] = pod(n)
    ready = until(lambda: rig.run("status", "--nodes-only").returncode == 0, 60)
    said = rig.run("status", "--nodes-only").stdout.split("NODE")[0]
    left = [n for n in range(3) if os.path.exists(rig.path("volume%d/first-state" % n))]
    return not ready, "the pods %s, with %d first states left on the volumes: %s" % ("serve" if ready else "do not serve after 60 s", len(left), " ".join(said.split())[:260])


main(test)
