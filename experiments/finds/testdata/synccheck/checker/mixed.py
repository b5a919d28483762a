"""Runs another script with some nodes of an earlier release."""
import os, runpy
from rig import Rig

old, nodes, mode = os.environ.get("OLD"), os.environ.get("OLD_NODES", ""), os.environ.get("MODE", "returns")
init, serve = Rig.init, Rig.serve
if nodes:
    Rig.init = lambda rig, *flags: init(rig, *flags, program=old)
    Rig.serve = lambda rig, n, program=None, *flags: serve(rig, n, old if str(n) in nodes else None, *flags)
runpy.run_path(mode if "/" in mode else os.path.join(os.path.dirname(__file__), mode + ".py"))
