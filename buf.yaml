version: v2
modules:
  - path: api
  - path: internal/control
  - path: internal/ops/metersync/chirpstack
