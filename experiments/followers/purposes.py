#!/usr/bin/env python3
"""Prints where the replicated state's time goes, by purpose, in percent of all samples.

    perf record -g -p NODES -o FILE -- sleep 8
    experiments/followers/purposes.py FILE

See journal/the-followers-work.md.
"""
import collections
import re
import subprocess
import sys

# A sample within an entry has the first purpose that any of its frames shows.
IN_ENTRIES = [
    ("Lessons for the models", r"Scribe\)\.Learn"),
    ("Index of senders", r"Scribe\)|teacher|learner\)|Lesson"),
    ("Traces", r"memory\.remember"),
    ("Arrivals", r"arrivals|Replica\)\.Delivered"),
    ("Garble", r"garble|Replica\)\.Decrypted"),
    ("Telling the leader", r"leader\."),
    ("The worst served", r"Overview"),
    ("Ledgers and rescues", r"Ledgers|RescuedCounters|Sparse"),
    ("Retries", r"Retries"),
    ("Schedule and losses", r"BeforeTake|Schedule"),
    ("Daily accounts and notes", r"stats\.\(\*Accounts|heardClean"),
    ("Finding the accounts' places", r"Lookahead|prefetchCopy|prefetchUnnoted"),
    ("Waiting for memory", r"prefetch|Sweep"),
    ("Decoding", r"entry\."),
    ("Counters and digests", r"counters\."),
    ("Standard frames, decrypting", r"frame\.|\)\.decrypt"),
    ("Records, held copies", r"feed\.|Reading\)\.Append|Finding\)|storeVerdict|held\."),
    ("The rest", r"."),
]
BESIDE = [
    ("Checkpoints", r"Group\)\.checkpoint"),
    ("Fits", r"Models\)\.Fit"),
    ("Packing traces, surveys", r"ShrinkToFit|shard\.(Worst|StandByForWorst)"),
]


def purpose(among, frames):
    return next((name for name, shown in among if any(re.search(shown, f) for f in frames)), None)


script = subprocess.check_output(["perf", "script", "-i", sys.argv[1], "-F", "ip,sym", "--no-inline"], text=True)
samples = [s.split("\n")[::-1] for s in script.strip().split("\n\n")]
counts = collections.Counter()
for sample in samples:
    frames = [re.sub(r".*/", "", line.split("[")[0]) for line in sample]
    at = next((i for i, f in enumerate(frames) if "State).Follow" in f), None)
    if at is None:
        counts[purpose(BESIDE, frames), False] += 1
    else:
        for name in purpose(IN_ENTRIES, frames[at:]), "All of Apply":
            counts[name, "State).Apply" in frames[at - 1]] += 1

print(f"{len(samples)} samples: all replicas, and followers")
for name, _ in IN_ENTRIES + [("All of Apply", "")] + BESIDE:
    followers, leaders = (100 * counts[name, leads] / len(samples) for leads in (False, True))
    print(f"{name:30} {followers + leaders:5.1f} {followers:5.1f}")
