"""Two makers' lists are merged with `sort -u`, which puts the header between the EUIs that begin with 7 and those that begin with f.
The import must store all 60 meters, or refuse the file. The control joins the lists with `cat`."""
from rig import *


def test(rig):
    rig.init("--shards", "3")
    rig.stations(1)
    meters = rig.add_meters(60, load=False)
    for m in meters[40:]:
        m.eui = "f80dac" + m.eui[6:]
    for name, some in ("a.csv", meters[:40]), ("b.csv", meters[40:]):
        rig.write(name, "dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt,profile\n" + "".join(m.row().removeprefix("0x") for m in some))
    subprocess.run("%s a.csv b.csv >all.csv" % ("cat" if CONTROL else "LC_ALL=C sort -u"), shell=True, cwd=rig.dir, check=True)
    done = rig.run("meters", "import", "all.csv")
    say(done.returncode, " ".join(done.all.split()))
    if done.returncode:
        return False, "the list was refused"
    for m in meters:
        rig.send(m)
    count = lambda: len(rig.ok("tail", "--no-follow").splitlines())
    until(lambda: count() == 60, 15)
    return count() < 60, "the import exited with 0, and %d of 60 meters delivered" % count()


main(test)
