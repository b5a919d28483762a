"""Additions to connectors/lib/more.py: credentials that end in seconds, and a broker with TLS and passwords."""
from more import *


def shorten(rig, seconds, *files):
    if not os.path.exists(rig.path("shorten")):
        built = subprocess.run(["go", "build", "-o", rig.path("shorten"), os.path.join(os.path.dirname(os.path.abspath(__file__)), "shorten.go")], cwd=rig.source, capture_output=True, text=True)
        need(built.returncode == 0, "shorten did not build: " + built.stderr[-300:])
    if files:
        shell(rig.path("shorten"), rig.path("c/authority.pem"), str(seconds), *map(rig.path, files))
    return time.time() + seconds


def serial(rig, file):
    return re.search(r"serial (\w+)", open(rig.path(file)).readline())[1]


def secure_broker(rig, cert, key, more=""):
    """Its subscriber uses the plain port. The user rw has the password `invented` at the port `secure`."""
    broker = Mosquitto(rig)
    broker.stop()
    broker.secure = rig.port()
    shell("mosquitto_passwd", "-b", "-c", rig.path("passwords"), "rw", "invented")
    os.chmod(rig.path("passwords"), 0o644), os.chmod(key, 0o644)
    rig.write("broker.conf", "per_listener_settings true\n%slistener %d 127.0.0.1\npassword_file %s\ncafile %s\ncertfile %s\nkeyfile %s\n%s" % (
        open(broker.conf).read(), broker.secure, rig.path("passwords"), rig.path("ca.crt"), cert, key, more))
    broker.start()
    rig.env["REWEAVE_MQTT_PASSWORD"] = "invented"
    return broker
