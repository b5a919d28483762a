"""Additions to targets/lib/rig.py: three Kafka brokers, certificates, and cut links. All keys and passwords are invented."""
from rig import *

OWN = os.path.dirname(os.path.abspath(__file__))


def aid(rig):
    if not os.path.exists(rig.path("aid")):
        overlay = rig.write("aid.json", json.dumps({"Replace": {os.path.join(rig.source, "cmd/connectoraid/main.go"): os.path.join(OWN, "aid.go")}}))
        built = subprocess.run(["go", "build", "-overlay", overlay, "-o", rig.path("aid"), "./cmd/connectoraid"], cwd=rig.source, capture_output=True, text=True)
        need(built.returncode == 0, "the aid did not build: " + built.stderr[-300:])
    return rig.path("aid")


class Brokers:
    """Three of franz-go's stand-ins for a Kafka broker, in one process."""

    def __init__(self, rig, *defaults, **env):
        self.rig, self.ports, self.env = rig, [rig.port() for _ in range(3)], {**rig.env, **env}
        self.addresses = ["127.0.0.1:%d" % port for port in self.ports]
        self.process = rig.spawn("kafka", aid(rig), "brokers", ",".join(map(str, self.ports)), *defaults, env=self.env)
        need(until(lambda: all(map(listens, self.ports)), 20), "the brokers did not start: " + rig.log("kafka")[-200:])

    def call(self, command, *args):
        done = subprocess.run([aid(self.rig), command, self.addresses[0], *args], env=self.env, capture_output=True, text=True)
        need(done.returncode == 0, "the aid failed: " + done.stderr[-200:])
        return done.stdout

    def values(self, topic="reweave.readings"):
        return [json.loads(line) for line in self.call("topic", topic).splitlines()]


def openssl(rig, line):
    done = subprocess.run(["openssl", *line.split()], cwd=rig.dir, capture_output=True, text=True)
    need(done.returncode == 0, "openssl failed: " + done.stderr[-200:])


NEW_KEY = "-newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes"


def certificate(rig, name, subject="localhost", names="DNS:localhost,IP:127.0.0.1"):
    """Makes NAME.crt and NAME.key under the authority ca.crt, and that too if need be."""
    if not os.path.exists(rig.path("ca.crt")):
        openssl(rig, "req -x509 %s -days 2 -subj /CN=authority -keyout ca.key -out ca.crt" % NEW_KEY)
    openssl(rig, "req -new %s -subj /CN=%s -keyout %s.key -out %s.csr" % (NEW_KEY, subject, name, name))
    rig.write(name + ".ext", "basicConstraints=CA:FALSE\n" + ("subjectAltName=%s\n" % names if names else ""))
    openssl(rig, "x509 -req -in %s.csr -CA ca.crt -CAkey ca.key -CAcreateserial -days 2 -extfile %s.ext -out %s.crt" % (name, name, name))
    return rig.path(name + ".crt"), rig.path(name + ".key")


def secure_postgres(rig, cert, key):
    if os.getuid() == 0:
        shutil.chown(key, "nobody")
    return Postgres(rig, "ssl=on", "ssl_cert_file=" + cert, "ssl_key_file=" + key)


def cut(rig, *rules):
    """Drops the packets that match any of some nftables rules, until the function that it returns is called."""
    need(shutil.which("nft"), "nftables is not installed")
    table = "table inet cut%d { chain out { type filter hook output priority 0; %s\n}\n}" % (os.getpid(), "".join(rule + " drop;" for rule in rules))
    need(subprocess.run(["nft", "-f", "-"], input=table, text=True).returncode == 0, "nft failed")
    mend = lambda: subprocess.run(["nft", "delete", "table", "inet", "cut%d" % os.getpid()], capture_output=True)
    rig.last.append(mend)
    return mend


def shell(*words):
    done = subprocess.run(words, capture_output=True, text=True)
    need(done.returncode == 0, "%s failed: %s" % (words[0], done.stderr[-200:]))


class ThinDisk:
    """A thinly provisioned disk: ext4 on a loop device, whose pool is a small tmpfs. When the pool is full, writes succeed and fsync fails."""

    def __init__(self, rig):
        self.pool, self.path, self.image = rig.path("pool"), rig.path("disk"), rig.path("pool/image")
        os.mkdir(self.pool), os.mkdir(self.path)
        shell("mount", "-t", "tmpfs", "-o", "size=16m", "pool", self.pool)
        rig.last.append(lambda: [subprocess.run(["umount", "-l", place], capture_output=True) for place in (self.path, self.pool)])
        shell("truncate", "-s", "64m", self.image)
        shell("mkfs.ext4", "-q", "-b", "4096", "-O", "^has_journal", "-E", "lazy_itable_init=0,nodiscard", self.image)
        shell("mount", "-o", "loop", self.image, self.path)

    def exhaust(self):
        subprocess.run(["dd", "if=/dev/zero", "of=" + self.pool + "/others", "bs=4k"], capture_output=True)

    def enlarge(self):
        os.unlink(self.pool + "/others")

    def remount(self):
        """Empties the cache in good order, as a reboot does."""
        shell("umount", self.path)
        shell("mount", "-o", "loop", self.image, self.path)
