# Fewer threads and receipts

A report cost about 41 µs in the main job, and 45% of that went in moving and storing bytes. This entry has what was tried on that part.
