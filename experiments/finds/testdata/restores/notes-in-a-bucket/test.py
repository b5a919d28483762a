"""Scheduled backups in a SeaweedFS bucket are restored for each purpose, and with a key that can only read. The last restore is started."""
from rig import *

KEYS = dict(writer=["Admin", "Read", "Write", "List"], reader=["Read", "List"])


def test(rig):
    ports = {flag: rig.port() for flag in "master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc s3.port.grpc s3.port".split()}
    rig.write("s3.json", json.dumps(dict(identities=[dict(name=n, credentials=[dict(accessKey=n, secretKey="invented")], actions=a) for n, a in KEYS.items()])))
    weed = need(shutil.which("weed"), "SeaweedFS is not installed")
    os.mkdir(rig.path("s3"))
    rig.spawn("weed", weed, "-logtostderr", "server", "-dir", "s3", "-ip", "127.0.0.1", "-s3", "-s3.config", "s3.json", "-master.telemetry=false", "-s3.port.iceberg=0",
              "-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=1MiB", *("-%s=%d" % port for port in ports.items()))
    server = "http://127.0.0.1:%d/backups" % ports["s3.port"]
    place = server + "/prod"

    def s3(*args):
        done = subprocess.run(["curl", "-sf", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", "writer:invented", *args], env=rig.env, capture_output=True, text=True)
        return done.returncode == 0 and (done.stdout or "{}")

    def restore(home, *args, key="writer"):
        rig.env["AWS_ACCESS_KEY_ID"] = key
        said = rig.ok("restore", place, home, "--backup-key", "backup.key", "--accept-repeats", *args)
        rig.env["AWS_ACCESS_KEY_ID"] = "writer"
        return json.loads(s3(place + "/restored.json") or "{}").get("era"), os.path.exists(rig.path(home + "/backup.pem")), "cannot be noted" in said

    need(until(lambda: s3("-X", "PUT", server), 90), "no bucket: " + rig.log("weed")[-300:])
    rig.env.update(AWS_ACCESS_KEY_ID="writer", AWS_SECRET_ACCESS_KEY="invented")
    rig.init()
    rig.stations(1)
    rig.add_meters(30)
    rig.ok("credential", "issue", "consumer", "billing")
    scheduler = rig.schedule(place)
    need(until(lambda: rig.backups(place), 60), "no backup was stored")
    stop(scheduler)
    for m in rig.meters:
        rig.send(m)
    time.sleep(2)
    rig.lose()
    elsewhere = ["127.0.0.1:%d" % rig.port() for _ in range(3)]
    got = [restore("drill", "--rehearsal"), restore("unsaid", *elsewhere), restore("reader", key="reader"), restore("first", *elsewhere, "--replace"), restore("second")]
    rig.up("second")
    rig.open()
    rig.all_resent()
    rig.scheduler(place)
    taken = until(lambda: len(rig.backups(place)) == 2, 60)
    lines = [json.loads(line) for line in rig.ok("tail", "--no-follow").splitlines()]
    lacking, twice = rig.judge(name_of(bytes.fromhex(line["payload"])) for line in lines)
    want = [(None, False, False), (1, False, False), (1, True, True), (2, True, False), (3, True, False)]
    return got != want or not taken or lacking or twice, "the noted era, the credential and the warning are %s. The last cluster took the place: %s. It lacks %d readings, and has %d twice" % (
        got, taken, len(lacking), len(twice))


main(test)
