"""After the backup, a list gives six meters wrong AppSKeys, and the right list follows. One table's forwarder is down from the backup
to the loss. The restored cluster gets the right list. In the control the meters send nothing while their keys are wrong."""
from rig import *


def test(rig):
    pg = Postgres(rig)
    rig.init("--shards", "3")
    rig.stations(1)
    meters = rig.add_meters(6)
    for name in "ab":
        rig.ok("consumers", "register", "billing/" + name)
    rig.table(pg, "a")
    lagging = rig.table(pg, "b")

    def all_send():
        for m in meters * 2:
            rig.send(m)
        need(until(lambda: len(pg.rows("a")) == len(rig.sent), 40), "the readings did not come")

    all_send()
    need(until(lambda: not rig.judge(pg.rows("b"))[0], 40), "the first readings did not come")
    stop(lagging)
    rig.ok("backup", "prod.backup")
    right = [m.app for m in meters]
    for m in meters:
        m.app = key("a slip " + m.app)
    rig.load_list()
    for m, app in zip(meters, right):
        m.app = app
    if not CONTROL:
        all_send()
    rig.load_list()
    all_send()
    rig.lose()

    rig.ok("restore", "prod.backup", "prod2", "--postgres", pg.url, "--table", "a", "--table", "b")
    rig.up("prod2")
    rig.open()
    rig.table(pg, "b")
    rig.all_resent()
    until(lambda: pg.query("SELECT count(*) FROM b") == str(len(rig.sent)), 30)
    corrections = [json.loads(line) for line in rig.ok("meters", "correct", "--wrong-key", "unknown").splitlines()]
    encrypted = int(pg.query("SELECT count(*) FROM b WHERE no_app_s_key"))
    got = pg.rows("b WHERE NOT no_app_s_key") + [name_of(bytes.fromhex(c["payload"])) for c in corrections]
    lacking, twice = rig.judge(got)
    return lacking or twice or len(got) != len(rig.sent) or encrypted != len(corrections), "the table that lagged has %d as ciphertext, and with their corrections lacks %d of %d readings" % (
        encrypted, len(lacking), len(rig.sent))


main(test)
