version: "2"
run:
  build-tags: [integration, faults, finds]
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, forbidigo, intrange, misspell, nilerr, revive, unconvert, unparam, usestdlibvars, wastedassign]
  settings:
    # The packages that decide have no clock, thread or file. test/structure checks what these two cannot.
    depguard:
      rules:
        core:
          files: ["**/internal/base/admit/**", "**/internal/base/timing/**", "**/internal/cluster/**", "**/internal/derived/**", "**/internal/leader/**", "**/internal/meters/**", "**/internal/repair/**", "**/internal/shard/**", "**/internal/verify/**", "!**/internal/meters/fanout/**", "!$test"]
          deny:
            - {pkg: os, desc: the core does no I/O}
            - {pkg: syscall, desc: the core does no I/O}
            - {pkg: fernmoor.example/reweave/internal/base/loop, desc: the core is given the time}
            - {pkg: fernmoor.example/reweave/internal/node, desc: the shell depends on the core}
            - {pkg: golang.org/x/sync, desc: the core starts no goroutine}
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$
          msg: take the time as an argument, or from a loop.Process
        - pattern: ^(context\.(WithTimeout|WithDeadline|AfterFunc)|sync\.(WaitGroup|Cond))$
          msg: use package loop, outside the core
        - pattern: ^rand\.(Int|Uint|Float|N$|Perm|Shuffle|Read)
          msg: use a seeded source
    misspell:
      ignore-rules: [mosquitto]
  exclusions:
    generated: strict
    presets: [std-error-handling]
    rules:
      # forbidigo is for the core and for all that the simulation runs.
      - linters: [forbidigo]
        path-except: internal/((cluster|derived|leader|meters|repair|shard|verify|replica|base/(admit|sparetime|timing)|store/(feed|tablefile)|node/(layout|peers|searcher|hosted|steering|admin|routing|pulse|mesh|intake|feedserver|predictor))/|node/\w+\.go$)
      - linters: [forbidigo]
        path: (_test\.go|intake/(framed|poll_linux)\.go)$
formatters:
  enable: [gofmt]
