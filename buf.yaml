version: v2
modules:
  - path: api
  - path: internal/shard/commandpb
  - path: internal/cluster/peerpb
  - path: internal/cluster/backuppb
  - path: internal/ops/metersync/chirpstack
