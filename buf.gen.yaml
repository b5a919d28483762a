version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: module=fernmoor.example/reweave
  - local: protoc-gen-go-grpc
    out: .
    opt: module=fernmoor.example/reweave
  - local: protoc-gen-go-vtproto
    out: .
    opt: [module=fernmoor.example/reweave, features=marshal+unmarshal+size+pool, pool=fernmoor.example/reweave/internal/cluster/peerpb.Candidates, pool=fernmoor.example/reweave/internal/cluster/peerpb.Candidate]
    exclude_types: [reweave.chirpstack]
