# The main job after the glimpse and the short rows

| main job, 27M `full`, seeds 72911 to 72913, in turn | ca0658d6 | 10ce3c17 | goal |
|---|---|---|---|
| CPU for a report, µs | 63, 58, 69 | 40, 42, 44 (0.66) | 0.5: missed |
| A node's memory, GB | 9.7 | 6.5 | 4.5: missed |
| Delivery p99, ms | 534, 204, 432 | 189, 191, 193 | 200: met |
| Failover, ms | 545, 472, 478 | 437, 403, 388 | 300: missed |
| Recovered, % | 98.95, 99.04, 98.94 | 99.08, 99.06, 99.06 | No less: met |

All audits were clean. The host was busy in ca0658d6's first run. On the other two seeds the whole command, with its import, took 10% more CPU than ca0658d6's, untraced.
